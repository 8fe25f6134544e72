//! A household's address is on the air twice: on a handset that has been replaced, and on its replacement.

mod valley;

use harrow_air::RadioId;
use harrow_base::Start;
use harrow_charter::stewardship::{Change, Move};
use harrow_charter::{MemberId, SiteId, Tenancy};
use harrow_node::Outcome;
use harrow_node::calls::Progress;
use harrow_steward::desk::Task;
use rayon::prelude::*;

use self::valley::{HOUR, MINUTE, Valley};

const STEWARD: MemberId = MemberId(0);

/// Ann's first handset is `old`. Bea has one of her own, and lives as far from Ann as any such member does.
#[derive(Clone, Copy)]
struct Cast {
    ann: MemberId,
    bea: MemberId,
    old: RadioId,
    beas: RadioId,
    home: SiteId,
    away: SiteId,
}

impl Cast {
    /// With Ann in a household of this size, if the valley has one.
    fn of(valley: &Valley, household: usize) -> Option<Self> {
        let housemates = |it| valley.charter().handset(valley.charter().member(it).handset).members;
        let members = (0..valley.charter().members.len()).map(MemberId::at);
        let members = members.filter(|&it| !housemates(it).contains(&STEWARD));
        let ann = members.clone().find(|&it| housemates(it).len() == household)?;
        let km = |&it: &MemberId| valley.charter().survey.km(valley.home(ann), valley.home(it));
        let others = members.filter(|&it| it != ann && housemates(it).len() == 1);
        let bea = others.max_by(|one, other| km(one).total_cmp(&km(other)))?;
        let [old, beas] = [ann, bea].map(|it| valley.first_handset(it));
        Some(Self { ann, bea, old, beas, home: valley.home(ann), away: valley.home(bea) })
    }
}

/// Plays a story in several valleys.
fn always(household: usize, story: impl Fn(&mut Valley, Cast) + Sync) {
    let fails = |&seed: &u64| {
        let valley = &mut Valley::new(seed);
        let cast = Cast::of(valley, household)?;
        Some((seed, std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| story(valley, cast))).is_err()))
    };
    let played: Vec<_> = (1..=6).into_par_iter().filter_map(|seed| fails(&seed)).collect();
    assert!(played.len() >= 4, "too few valleys have such a household");
    assert_eq!(
        Vec::from_iter(played.iter().filter(|it| it.1).map(|it| it.0)),
        [0; 0],
        "it fails on these seeds"
    );
}

/// Returns the replacement.
fn replace(valley: &mut Valley, cast: Cast, old_at: SiteId, new_at: SiteId) -> RadioId {
    valley.carry(cast.old, old_at);
    valley.run(HOUR);
    valley.recover(cast.ann, valley.secret(cast.ann, 0), new_at)
}

fn has_stood_down(valley: &Valley, cast: Cast) -> bool {
    valley.handset(cast.old).tenancy(cast.ann) == Tenancy::StoodDown
}

/// The same, once the old one has been restarted and has stood down.
fn stand_down(valley: &mut Valley, cast: Cast, old_at: SiteId, new_at: SiteId) -> RadioId {
    let new = replace(valley, cast, old_at, new_at);
    valley.switch_off(cast.old);
    valley.switch_on(cast.old, Start::Restart);
    assert!(valley.within(3 * HOUR, |it| has_stood_down(it, cast)));
    valley.run(30 * MINUTE);
    new
}

/// A text and a payment get there, and their sender hears so.
fn assert_reaches(
    valley: &mut Valley,
    (from, sender): (RadioId, MemberId),
    (to, recipient): (RadioId, MemberId),
) {
    let body = format!("from {sender:?}");
    valley.text(from, sender, recipient, &body);
    valley.pay(from, sender, recipient);
    let state = |it: &Valley| {
        let is_paid = it.handset(from).payments().iter().all(|it| it.outcome == Some(Outcome::Completed));
        let is_taken = it.handset(to).takings().iter().any(|it| (it.payer, it.payee) == (sender, recipient));
        [
            it.inbox(to).contains(&body),
            it.handset(from).outbox().iter().all(|it| it.delivered),
            is_taken,
            is_paid,
        ]
    };
    assert!(valley.within(3 * HOUR, |it| state(it) == [true; 4]), "{:?}", state(valley));
}

fn housemate(valley: &Valley, ann: MemberId) -> MemberId {
    let charter = valley.charter();
    *charter.handset(charter.member(ann).handset).members.iter().find(|&&it| it != ann).unwrap()
}

#[test]
fn a_handset_that_has_stood_down_beside_the_sender_keeps_nothing_from_its_replacement() {
    always(1, |valley, cast| {
        let new = stand_down(valley, cast, cast.away, cast.home);
        assert_reaches(valley, (cast.beas, cast.bea), (new, cast.ann));
    });
}

#[test]
fn a_handset_that_has_stood_down_at_home_keeps_nothing_from_a_replacement_that_is_away() {
    always(1, |valley, cast| {
        valley.carry(cast.beas, cast.home);
        let new = stand_down(valley, cast, cast.home, cast.away);
        assert_reaches(valley, (cast.beas, cast.bea), (new, cast.ann));
    });
}

#[test]
fn a_handset_that_has_stood_down_at_a_stall_keeps_nothing_from_its_replacement() {
    always(1, |valley, cast| {
        let market = SiteId::at(valley.charter().survey.sites.iter().position(|it| it.is_market).unwrap());
        valley.carry(cast.beas, market);
        let new = stand_down(valley, cast, market, cast.home);
        assert_reaches(valley, (cast.beas, cast.bea), (new, cast.ann));
    });
}

#[test]
fn an_urgent_call_passes_a_wardens_handset_that_has_stood_down() {
    always(1, |valley, cast @ Cast { ann, bea, beas, .. }| {
        stand_down(valley, cast, cast.away, cast.home);
        valley.press(beas, |it, now| {
            it.set_wardens(now, bea, [ann].into()).and(it.call_wardens(now, bea, 1, "Fire".into())).unwrap()
        });
        assert!(
            valley.within(10 * MINUTE, |it| it.handset(beas).calls().of(bea)[0].wardens[&ann]
                == Progress::Stored)
        );
    });
}

#[test]
fn a_stolen_handset_whose_key_has_been_moved_keeps_nothing_from_its_replacement() {
    always(1, |valley, cast @ Cast { ann, .. }| {
        valley.carry(cast.old, cast.away);
        valley.run(HOUR);
        let change = Change::Move(Move::sign(ann, 1, &valley.scenario.member_words(ann), valley.charter()));
        valley.press(valley.first_handset(STEWARD), |it, now| {
            it.handle_task(now, Task::Amend(change)).unwrap()
        });
        valley.run(HOUR);
        let new = valley.recover(ann, valley.secret(ann, 1), cast.home);
        assert_reaches(valley, (cast.beas, cast.bea), (new, ann));
    });
}

fn assert_housemates_are_reached(valley: &mut Valley, cast: Cast, old_at: SiteId, new_at: SiteId) {
    let bobs = (cast.old, housemate(valley, cast.ann));
    let (anns, beas) = ((stand_down(valley, cast, old_at, new_at), cast.ann), (cast.beas, cast.bea));
    for (from, to) in [(anns, bobs), (bobs, anns), (beas, anns), (beas, bobs)] {
        assert_reaches(valley, from, to);
    }
}

#[test]
fn housemates_on_two_handsets_are_both_reached_side_by_side() {
    always(2, |valley, cast| assert_housemates_are_reached(valley, cast, cast.home, cast.home));
}

#[test]
fn housemates_on_two_handsets_are_both_reached_while_one_is_away() {
    always(2, |valley, cast| assert_housemates_are_reached(valley, cast, cast.away, cast.home));
}

#[test]
fn housemates_on_two_handsets_are_both_reached_while_they_are_away_together() {
    always(2, |valley, cast| assert_housemates_are_reached(valley, cast, cast.away, cast.away));
}

/// Bea writes beside the old handset, while the new one is off for half an hour.
fn assert_text_waits_for(valley: &mut Valley, cast: Cast, new: RadioId) {
    valley.switch_off(new);
    valley.text(cast.beas, cast.bea, cast.ann, "Come at six");
    valley.run(30 * MINUTE);
    assert!(!valley.handset(cast.beas).outbox()[0].delivered, "the old handset has acknowledged it");
    valley.switch_on(new, Start::Resume);
    assert!(valley.within(4 * HOUR, |it| it.inbox(new) == ["Come at six"]));
}

#[test]
fn a_replaced_handset_that_is_left_on_at_home_acknowledges_no_text() {
    always(1, |valley, cast| {
        valley.carry(cast.beas, cast.home);
        let new = replace(valley, cast, cast.home, cast.home);
        valley.run(10 * MINUTE);
        assert_text_waits_for(valley, cast, new);
    });
}

#[test]
fn a_replaced_handset_that_is_left_on_in_another_village_acknowledges_no_text() {
    always(1, |valley, cast| {
        let new = replace(valley, cast, cast.away, cast.home);
        valley.run(30 * MINUTE);
        assert_text_waits_for(valley, cast, new);
    });
}

#[test]
fn a_replaced_handset_that_is_found_and_switched_on_acknowledges_no_text() {
    for start in [Start::Resume, Start::Restart] {
        always(1, |valley, cast| {
            valley.carry(cast.beas, cast.home);
            valley.switch_off(cast.old);
            let new = replace(valley, cast, cast.home, cast.home);
            valley.switch_on(cast.old, start);
            assert_text_waits_for(valley, cast, new);
        });
    }
}

#[test]
fn a_replaced_handset_that_comes_back_into_reach_acknowledges_no_text() {
    always(1, |valley, cast| {
        valley.carry(cast.old, cast.away);
        valley.medium.cut(&[cast.away]);
        let new = replace(valley, cast, cast.away, cast.home);
        valley.switch_off(new);
        valley.run(HOUR);
        valley.medium.cut(&[]);
        valley.run(20 * MINUTE);
        valley.switch_on(new, Start::Resume);
        assert_text_waits_for(valley, cast, new);
    });
}

#[test]
fn a_replacement_goes_on_telling_the_old_handset_after_it_resumes() {
    always(1, |valley, cast| {
        // Beside the new one it may overhear the takeover, and need no telling.
        let new = replace(valley, cast, cast.away, cast.home);
        valley.switch_off(new);
        valley.carry(cast.old, cast.home);
        valley.run(HOUR);
        assert!(!has_stood_down(valley, cast));
        valley.switch_on(new, Start::Resume);
        assert!(valley.within(30 * MINUTE, |it| has_stood_down(it, cast)));
    });
}

#[test]
fn a_restarted_handset_that_is_cut_off_from_its_ward_still_takes_a_neighbours_text() {
    always(1, |valley, cast| {
        valley.carry(cast.beas, cast.home);
        valley.run(HOUR);
        valley.medium.cut(&[cast.home]);
        valley.switch_off(cast.old);
        valley.switch_on(cast.old, Start::Resume);
        valley.text(cast.beas, cast.bea, cast.ann, "Come at six");
        assert!(valley.within(30 * MINUTE, |it| it.handset(cast.beas).outbox()[0].delivered));
    });
}

/// The old handset cannot tell this from a day on which nobody has replaced it. Returns the new one.
fn acknowledge_behind_a_cut(valley: &mut Valley, cast: Cast) -> RadioId {
    valley.carry(cast.beas, cast.home);
    valley.text(cast.beas, cast.bea, cast.ann, "Read long ago");
    valley.run(HOUR);
    valley.medium.cut(&[cast.home]);
    let new = replace(valley, cast, cast.home, cast.away);
    valley.text(cast.beas, cast.bea, cast.ann, "Come at six");
    assert!(valley.within(30 * MINUTE, |it| it.handset(cast.beas).outbox()[1].delivered));
    assert_eq!(valley.inbox(cast.old), ["Read long ago", "Come at six"]);
    new
}

fn assert_gets(valley: &mut Valley, cast: Cast, new: RadioId, bodies: &[&str]) {
    let is_settled = |it: &Valley| it.handset(cast.beas).outbox().iter().all(|it| it.delivered);
    assert!(
        valley.within(4 * HOUR, |it| it.inbox(new) == bodies && is_settled(it)),
        "{:?}",
        valley.inbox(new)
    );
}

#[test]
fn a_text_that_a_replaced_handset_took_behind_a_cut_reaches_the_new_one_once_that_heals() {
    always(1, |valley, cast| {
        let new = acknowledge_behind_a_cut(valley, cast);
        valley.medium.cut(&[]);
        assert_gets(valley, cast, new, &["Come at six"]);
    });
}

#[test]
fn a_text_that_a_replaced_handset_took_and_died_with_comes_ahead_of_its_senders_next() {
    always(1, |valley, cast| {
        let new = acknowledge_behind_a_cut(valley, cast);
        valley.switch_off(cast.old);
        valley.medium.cut(&[]);
        for handset in [new, cast.beas] {
            valley.switch_off(handset);
            valley.switch_on(handset, Start::Restart);
        }
        valley.text(cast.beas, cast.bea, cast.ann, "Bring eggs");
        assert_gets(valley, cast, new, &["Come at six", "Bring eggs"]);
    });
}

/// Nothing tells the sender of the takeover. See `docs/known-issues.md`.
#[test]
#[should_panic(expected = "the text is only on the old handset")]
fn a_text_that_a_replaced_handset_took_and_died_with_comes_though_its_sender_writes_no_more() {
    let valley = &mut Valley::new(1);
    let cast = Cast::of(valley, 1).unwrap();
    let new = acknowledge_behind_a_cut(valley, cast);
    valley.switch_off(cast.old);
    valley.medium.cut(&[]);
    assert!(
        valley.within(8 * HOUR, |it| it.inbox(new) == ["Come at six"]),
        "the text is only on the old handset"
    );
}
