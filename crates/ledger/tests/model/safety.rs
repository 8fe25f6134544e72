//! One number never gets certificates for two values, and no threshold is higher than that needs.

use harrow_charter::QUORUM;
use harrow_ledger::rules::Thresholds;

use crate::search::World;

/// The key cheats freely, and claims a split to get the lower thresholds.
fn one_faulty() -> World {
    World { rounds: 3, faulty: 1, quorum: QUORUM, thresholds: Thresholds::given(true) }
}

/// The key admits no split. It may still sign two values a round, which is more than is promised.
fn two_faulty() -> World {
    World { faulty: 2, thresholds: Thresholds::given(false), ..one_faulty() }
}

fn is_safe(world: World) {
    match world.check() {
        Ok(states) => println!("{world:?}: safe in {states} states"),
        Err(story) => panic!("{world:?} certifies two values: {story:#?}"),
    }
}

fn is_unsafe(world: World) {
    let story = world.check().expect_err("the search should find two certificates");
    println!("{world:?}: two certificates after {} requests: {story:?}", story.len());
}

#[test]
fn one_liar_or_amnesiac_cannot_help_a_cheat_to_spend_twice() {
    is_safe(one_faulty());
}

#[test]
fn nor_can_two_where_the_key_admits_no_split() {
    is_safe(two_faulty());
}

#[test]
fn two_can_where_it_does_and_so_can_three_anywhere() {
    is_unsafe(World { faulty: 2, ..one_faulty() });
    is_unsafe(World { faulty: 3, ..two_faulty() });
}

#[test]
fn one_oath_fewer_is_unsafe() {
    for mut world in [one_faulty(), two_faulty()] {
        world.thresholds.oaths -= 1;
        is_unsafe(world);
    }
}

#[test]
fn one_backer_fewer_is_unsafe() {
    for mut world in [one_faulty(), two_faulty()] {
        world.thresholds.backers -= 1;
        is_unsafe(world);
    }
}

#[test]
fn a_quorum_of_four_is_unsafe() {
    for world in [one_faulty(), two_faulty()] {
        is_unsafe(World { quorum: QUORUM - 1, ..world });
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_third_recovery_round_does_not_help_two_liars() {
    is_safe(World { rounds: 4, ..two_faulty() });
}
