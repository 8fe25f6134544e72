//! One number never gets certificates for two values, and no threshold is higher than that needs.

use harrow_charter::QUORUM;

use crate::more_rounds;
use crate::search::World;

const TWO_LIARS: World = World { rounds: 2, faulty: 2, votes: QUORUM, prevotes: QUORUM, oaths: QUORUM };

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
fn two_liars_or_amnesiacs_cannot_help_a_cheat_to_spend_twice() {
    is_safe(World { rounds: TWO_LIARS.rounds + more_rounds(), ..TWO_LIARS });
}

#[test]
fn three_can() {
    is_unsafe(World { faulty: 3, ..TWO_LIARS });
}

#[test]
fn one_oath_prevote_or_vote_fewer_is_unsafe() {
    is_unsafe(World { oaths: QUORUM - 1, ..TWO_LIARS });
    is_unsafe(World { prevotes: QUORUM - 1, ..TWO_LIARS });
    is_unsafe(World { votes: QUORUM - 1, ..TWO_LIARS });
}
