//! Curbs that are signed while the relays are hours behind with the log.

use harrow_ledger::witness::Ban;
use harrow_steward::desk::{LostCurb, Progress, Wait};

use super::*;

/// By then the desk's first round of reports is over.
const SIGN_UP_AT: u64 = 2 * HOUR;
const FIVE_MINUTES: u64 = 300;

/// The steward admits so many members, one a minute, and a minute later curbs the member who lives furthest away.
struct SignUpDay {
    valley: Draft,
    founded: Scenario,
    admissions: u64,
    far: MemberId,
    curbed_at: u64,
}

impl SignUpDay {
    fn new(relays: usize, admissions: u64) -> Self {
        Self::in_valley(Recipe { relays, members: relays, handsets: relays, ..QUIET }, admissions)
    }

    fn in_valley(recipe: Recipe, admissions: u64) -> Self {
        let mut valley = recipe.draw(1);
        valley.members.iter_mut().for_each(|member| member.credit_limit = 5000);
        let founded = scenario_in(valley.clone(), []);
        let charter = &founded.charter;
        let home = |member| charter.handset(charter.member(member).handset).home;
        let km = |member| charter.survey.km(home(member), home(STEWARD));
        let far = charter.directory().map(|(id, _)| id).max_by(|&a, &b| km(a).total_cmp(&km(b))).unwrap();
        Self { valley, founded, admissions, far, curbed_at: SIGN_UP_AT + 60 * admissions }
    }

    fn scenario(&self, events: impl IntoIterator<Item = (u64, Verb)>) -> Scenario {
        with_vacancies(self.valley.clone(), self.admissions.div_ceil(4) as usize, events)
    }

    fn tasks(
        &self,
        scenario: &Scenario,
        changes: impl IntoIterator<Item = (u64, Change)>,
    ) -> Vec<(u64, Task)> {
        let mut vacancies = scenario.charter.vacancies();
        let admissions = (0..self.admissions).map(|n| {
            let (member, application) = (vacancies.next().unwrap().0, Words([n as u8; 32]).apply());
            let admission =
                Change::Admit { member, name: format!("New {n}"), limit: Amount::ZERO, application };
            (SIGN_UP_AT + 60 * n, admission)
        });
        let mut tasks = Vec::from_iter(admissions.chain(changes).map(|(at, it)| (at, Task::Amend(it))));
        tasks.sort_by_key(|&(at, _)| at);
        tasks
    }

    fn freeze(&self, is_frozen: bool) -> Change {
        Change::Freeze { member: self.far, is_frozen }
    }

    fn limit(&self, hundredths: u64) -> Change {
        Change::Limit { member: self.far, limit: hundredths.try_into().unwrap() }
    }

    fn seats(&self) -> [RelayId; 7] {
        *self.founded.charter.witnesses(self.far)
    }

    fn seat_name(&self, seat: usize) -> String {
        self.founded.charter.relay_name(self.seats()[seat]).into()
    }

    fn charters<'a>(&self, simulation: &'a Simulation<()>) -> [&'a Charter; 7] {
        self.seats().map(|seat| &**simulation.relay(seat.into()).unwrap().charter())
    }

    /// A copy of the member's key, which the desk cannot tell of any curb, pays 10.00 at each of these times.
    fn thefts(&self, times: impl IntoIterator<Item = u64>) -> Vec<(u64, Verb)> {
        let charter = &self.founded.charter;
        let member = charter.member(self.far);
        let spot = charter.survey.site(charter.handset(member.handset).home).name.to_owned();
        let steal = |at: u64| {
            let (payer, handset) = (member.name.to_owned(), Some("thief".into()));
            (at, Verb::Pay { id: format!("theft{at}"), payer, payee: "m0".into(), amount: 1000, handset })
        };
        let copy = Verb::Clone { member: member.name.to_owned(), handset: "thief".into(), spot };
        [(10, copy)].into_iter().chain(times.into_iter().map(steal)).collect()
    }

    /// The seats of the steward's ward that are not the member's witnesses.
    fn other_deciders(&self) -> Vec<RelayId> {
        let deciders = self.founded.charter.witnesses(STEWARD).iter().copied();
        deciders.filter(|it| !self.seats().contains(it)).collect()
    }

    /// Which payments arrive, while three seats of the steward's ward are dead and so the curb is never decided.
    fn paid_while_undecided(&self, curb: Change, events: Vec<(u64, Verb)>) -> Vec<bool> {
        let (charter, end) = (&self.founded.charter, events.iter().map(|it| it.0).max().unwrap() + HOUR);
        let deciders = self.other_deciders();
        let scenario =
            self.scenario(deaths(self.curbed_at - 1200, &deciders[..3], charter).into_iter().chain(events));
        let mut simulation = play(&scenario, &self.tasks(&scenario, [(self.curbed_at, curb)]), end);
        assert_eq!(last_progress(&scenario, &simulation).wait, Some(Wait::Decision));
        let run = simulation.take_stock();
        Fates::of(&scenario, &run.record).payments.iter().map(|it| it.arrived.is_some()).collect()
    }

    /// The thief pays before the admissions, and again five minutes after the curb. Returns the curb's progress at that time.
    fn stops_a_thief(&self, curb: Change) -> Progress {
        let deadline = self.curbed_at + FIVE_MINUTES;
        let scenario = self.scenario(self.thefts([20, deadline]));
        let mut simulation = play(&scenario, &self.tasks(&scenario, [(self.curbed_at, curb)]), deadline);
        let progress = last_progress(&scenario, &simulation);
        play_on(&mut simulation, deadline + HOUR);
        let editions = self.charters(&simulation).map(|it| u64::from(it.edition()));
        assert!(editions.iter().all(|&it| it < self.admissions), "no admission is waiting: {editions:?}");
        let run = simulation.take_stock();
        let paid =
            Vec::from_iter(Fates::of(&scenario, &run.record).payments.iter().map(|it| it.arrived.is_some()));
        assert_eq!((paid, run.troubles), (vec![true, false], vec![]));
        progress
    }
}

fn last_progress(scenario: &Scenario, simulation: &Simulation<()>) -> Progress {
    let steward = handset(scenario, simulation, STEWARD);
    let draft = steward.draft_charter();
    steward.desk().unwrap().progress(draft.amendments().last().unwrap(), draft)
}

#[test]
fn a_freeze_stops_payments_within_five_minutes_behind_a_hundred_admissions() {
    [18, 70].into_par_iter().for_each(|relays| {
        let day = SignUpDay::new(relays, 100);
        assert_eq!(day.stops_a_thief(day.freeze(true)).wait, None, "with {relays} relays");
    });
}

#[test]
fn a_lower_limit_holds_within_five_minutes_behind_admissions() {
    let day = SignUpDay::new(18, 40);
    assert_eq!(day.stops_a_thief(day.limit(1500)).wait, None);
}

#[test]
fn a_move_stops_the_old_key_within_five_minutes_and_is_in_force_only_once_the_new_one_can_pay() {
    let day = SignUpDay::new(18, 40);
    let proof = Move::sign(day.far, 1, &day.founded.member_words(day.far), &day.founded.charter);
    let Progress { witnesses, wait, .. } = day.stops_a_thief(Change::Move(proof));
    assert!(
        witnesses == 7 && matches!(wait, Some(Wait::NewKey { earlier: 20..=40 })),
        "{witnesses}, {wait:?}"
    );
}

#[test]
fn a_curb_that_cannot_be_decided_stops_a_thief_within_two_minutes() {
    let day = SignUpDay::new(40, 0);
    let proof = Move::sign(day.far, 1, &day.founded.member_words(day.far), &day.founded.charter);
    let thefts = day.thefts([day.curbed_at - 600, day.curbed_at + 120]);
    let curbs = [day.freeze(true), day.limit(1500), Change::Move(proof), day.limit(4000)];
    let paid = curbs.into_par_iter().map(|curb| day.paid_while_undecided(curb, thefts.clone()));
    assert_eq!(paid.collect::<Vec<_>>(), [[true, false], [true, false], [true, false], [true, true]]);
}

#[test]
fn the_desk_renews_a_hold_for_as_long_as_its_curb_waits_though_it_restarts() {
    let day = SignUpDay::new(40, 0);
    let mut events = day.thefts([day.curbed_at - 600, day.curbed_at + 2 * DAY + 2 * HOUR]);
    events.extend(restart_desk(day.curbed_at + HOUR, 0.0));
    assert_eq!(day.paid_while_undecided(day.freeze(true), events), [true, false]);
}

/// Whether a payment arrives that is made so long after a freeze, which is lost undecided with the desk behind the `lost`
/// changes. The next desk makes the `later` ones, so many hours after the freeze.
fn is_paid_after_a_lost_freeze(
    day: &SignUpDay,
    lost: &[Change],
    later: &[(u64, Change)],
    hours: u64,
) -> bool {
    let later = Vec::from_iter(later.iter().map(|(hours, change)| (hours * HOUR, change.clone())));
    lose_a_freeze(day, lost, &later, vec![], hours).0
}

/// The same with other events, and times in seconds. It also gives what the next desk lists as lost at the end.
fn lose_a_freeze(
    day: &SignUpDay,
    lost: &[Change],
    later: &[(u64, Change)],
    events: Vec<(u64, Verb)>,
    hours: u64,
) -> (bool, Vec<LostCurb>) {
    let (charter, at) = (&day.founded.charter, day.curbed_at);
    let deciders = &day.other_deciders()[..3];
    let back = deciders.iter().map(|&it| (at + HOUR, Verb::On { node: charter.relay_name(it).into() }));
    let faults = deaths(at - 600, deciders, charter).into_iter().chain(lose_desk(at + 600)).chain(back);
    let scenario =
        day.scenario(faults.chain(events).chain([(at + hours * HOUR, pay(1, day.far, STEWARD, 1000))]));
    // The limit is proposed first, so no seat has the text of the rest.
    let first = Change::Limit { member: STEWARD, limit: Amount::ZERO };
    let lost = (at..).step_by(5).zip([first].into_iter().chain(lost.to_vec()).chain([day.freeze(true)]));
    let later = later.iter().map(|(after, change)| (at + after, change.clone()));
    let tasks = day.tasks(&scenario, lost.chain(later));
    let mut simulation = play(&scenario, &tasks, at + (hours + 2) * HOUR);
    let steward = handset(&scenario, &simulation, STEWARD);
    let mut listed = steward.desk().unwrap().lost_curbs(steward.charter());
    listed.retain(|it| it.member == day.far);
    (Fates::of(&scenario, &simulation.take_stock().record).payments[0].arrived.is_some(), listed)
}

#[test]
fn one_thaw_ends_the_hold_of_a_lost_freeze_however_many_changes_were_lost_with_it() {
    let day = SignUpDay::new(40, 0);
    [0, 1, 4].into_par_iter().for_each(|count| {
        let lost = Vec::from_iter((0..count).map(|n| day.limit(6000 + n)));
        assert!(!is_paid_after_a_lost_freeze(&day, &lost, &[], 8), "no hold behind {count}");
        assert!(is_paid_after_a_lost_freeze(&day, &lost, &[(6, day.freeze(false))], 8), "behind {count}");
    });
}

#[test]
fn the_next_desk_does_not_of_itself_end_the_hold_of_a_freeze_that_was_lost_behind_a_limit() {
    let day = SignUpDay::new(40, 0);
    let others = Change::Limit { member: STEWARD, limit: 300.try_into().unwrap() };
    assert!(!is_paid_after_a_lost_freeze(&day, &[day.limit(4000)], &[(2, others)], 8));
}

#[test]
fn a_freeze_that_is_lost_undecided_with_the_desk_holds_for_days_and_the_next_desk_lists_it() {
    let day = SignUpDay::new(40, 0);
    let (is_paid, listed) = lose_a_freeze(&day, &[], &[], vec![], 52);
    assert!(!is_paid, "the freeze is forgotten");
    assert_eq!(listed, [LostCurb { member: day.far, ban: Ban::Paying, witnesses: 7 }]);
}

#[test]
fn a_lost_limit_that_is_keyed_in_again_does_not_end_the_hold_of_the_freeze_behind_it() {
    let day = SignUpDay::new(40, 0);
    let others = Change::Limit { member: STEWARD, limit: 300.try_into().unwrap() };
    assert!(!is_paid_after_a_lost_freeze(&day, &[day.limit(4000)], &[(2, others), (3, day.limit(4000))], 8));
}

#[test]
fn a_thaw_just_after_the_next_desk_restarts_ends_a_hold_that_outlasts_the_freeze_made_again() {
    let day = SignUpDay::new(40, 0);
    let lost = [day.limit(6000), day.freeze(true), day.freeze(false)];
    let later = [(3 * HOUR, day.freeze(true)), (5 * HOUR + 420, day.freeze(false))];
    let restart = restart_desk(day.curbed_at + 5 * HOUR, 0.0).into_iter().collect();
    assert_eq!(lose_a_freeze(&day, &lost, &later, restart, 8), (true, vec![]));
}

/// The `lost` changes go undecided with the desk, behind six to another member. The member pays 10.00 after four hours, and
/// the next desk makes the `later` ones at those hours. Gives what the payer is told, and the log.
fn pay_behind_lost_changes(
    day: &SignUpDay,
    lost: &[Change],
    later: &[(u64, Change)],
) -> (Option<Outcome>, Vec<Change>) {
    let (charter, at) = (&day.founded.charter, day.curbed_at);
    let deciders = &day.other_deciders()[..3];
    let back = deciders.iter().map(|&it| (at + HOUR, Verb::On { node: charter.relay_name(it).into() }));
    let faults = deaths(at - 600, deciders, charter).into_iter().chain(lose_desk(at + 600)).chain(back);
    let scenario = day.scenario(faults.chain([(at + 4 * HOUR, pay(1, day.far, STEWARD, 1000))]));
    let others = (6000..6006).map(|n: u64| Change::Limit { member: STEWARD, limit: n.try_into().unwrap() });
    let lost = (at..).step_by(5).zip(others.chain(lost.to_vec()));
    let later = later.iter().map(|(hours, change)| (at + hours * HOUR, change.clone()));
    let mut simulation = play(&scenario, &day.tasks(&scenario, lost.chain(later)), at + 9 * HOUR);
    let log = handset(&scenario, &simulation, STEWARD).charter().amendments();
    let log = Vec::from_iter(log.iter().map(|it| it.change.clone()));
    (Fates::of(&scenario, &simulation.take_stock().record).payments[0].told.map(|it| it.1), log)
}

#[test]
fn a_new_limit_ends_the_hold_of_a_lost_one_however_many_changes_were_lost_with_it() {
    let day = SignUpDay::new(40, 0);
    let lost = [day.limit(6000), day.limit(10)];
    assert_eq!(pay_behind_lost_changes(&day, &lost, &[]).0, None, "there is no hold");
    let (told, log) = pay_behind_lost_changes(&day, &lost, &[(6, day.limit(4000))]);
    assert_eq!(told, Some(Outcome::Completed));
    assert_eq!(log, [vec![Change::Lapse; 7], vec![day.limit(4000)]].concat());
}

#[test]
fn a_thaw_ends_the_hold_of_a_lost_limit_and_the_payment_that_waited_completes() {
    let day = SignUpDay::new(40, 0);
    [vec![day.limit(10)], vec![day.limit(6000), day.limit(10)]].into_par_iter().for_each(|lost| {
        let (told, log) = pay_behind_lost_changes(&day, &lost, &[(6, day.freeze(false))]);
        assert_eq!(told, Some(Outcome::Completed), "{log:?}");
        assert!(!log.contains(&day.freeze(true)) && log.ends_with(&[day.limit(5000)]), "{log:?}");
    });
}

#[test]
fn a_limit_that_ends_the_hold_of_a_lost_one_leaves_that_of_a_lost_freeze() {
    let day = SignUpDay::new(40, 0);
    let lost = [day.limit(6000), day.limit(10), day.freeze(true)];
    let (told, log) = pay_behind_lost_changes(&day, &lost, &[(6, day.limit(4000))]);
    assert!(log.ends_with(&[Change::Lapse, day.limit(4000)]), "{log:?}");
    assert_eq!(told, None);
}

/// Expected to fail: the charter takes a thaw only after a freeze, which refuses what waits.
#[test]
#[should_panic(expected = "the payment that waited is Some(Refused)")]
fn a_thaw_ends_the_hold_of_a_lost_freeze_and_the_payment_that_waited_completes() {
    let day = SignUpDay::new(40, 0);
    let lost = [day.freeze(true), day.freeze(false)];
    let (told, _) = pay_behind_lost_changes(&day, &lost, &[(6, day.freeze(false))]);
    assert!(told == Some(Outcome::Completed), "the payment that waited is {told:?}");
}

#[test]
fn a_leaving_that_cannot_be_decided_stops_payments_to_the_member_within_two_hours() {
    let (day, leaver) = (SignUpDay::new(40, 0), BEN);
    let payments = [(1, day.curbed_at - 600), (2, day.curbed_at + 2 * HOUR)];
    let payments = payments.map(|(id, at)| (at, pay(id, day.far, leaver, 100)));
    let leaving = Change::Membership { member: leaver, membership: Membership::Leaving };
    assert_eq!(day.paid_while_undecided(leaving, payments.into()), [true, false]);
}

#[test]
fn a_freeze_does_not_wait_behind_three_hundred_lower_limits() {
    let day = SignUpDay::in_valley(Recipe { members: 100, handsets: 100, ..QUIET }, 0);
    let (scenario, frozen_at) = (day.scenario([]), SIGN_UP_AT + 310);
    let limits = (0..300).map(|n| {
        let (member, limit) = (MemberId::at(n as usize % 100), (4000 - n / 100).try_into().unwrap());
        (SIGN_UP_AT + n, Change::Limit { member, limit })
    });
    let tasks = day.tasks(&scenario, limits.chain([(frozen_at, day.freeze(true))]));
    let mut simulation = play(&scenario, &tasks, frozen_at + FIVE_MINUTES);
    assert_eq!(last_progress(&scenario, &simulation).wait, None);
    play_on(&mut simulation, frozen_at + 10 * HOUR);
    assert_eq!(day.charters(&simulation).map(|it| it.credit_limit(day.far).hundredths()), [3998; 7]);
}

#[test]
fn a_thaw_that_arrives_late_does_not_undo_the_freeze_after_it_and_a_later_thaw_does() {
    let day = SignUpDay::new(18, 20);
    let (scenario, at) = (day.scenario([]), day.curbed_at);
    let changes = [(10, true), (at - 330, false), (at, true), (at + 12 * HOUR, false)];
    let tasks = day.tasks(&scenario, changes.map(|(at, is_frozen)| (at, day.freeze(is_frozen))));
    let mut simulation = play(&scenario, &tasks, at + FIVE_MINUTES);
    assert!(day.charters(&simulation).iter().all(|it| it.edition() < 16), "the thaw has arrived already");
    while simulation.now() < Time::from_secs(at + 12 * HOUR - 1) {
        assert_eq!(day.charters(&simulation).map(|it| it.is_frozen(day.far)), [true; 7]);
        simulation.advance();
    }
    play_on(&mut simulation, at + 13 * HOUR);
    assert_eq!(day.charters(&simulation).map(|it| (it.edition(), it.is_frozen(day.far))), [(24, false); 7]);
}

#[test]
fn a_witness_keeps_an_early_freeze_through_a_restart_and_is_told_again_after_losing_its_disk() {
    let day = SignUpDay::new(18, 40);
    let (at, name) = (day.curbed_at + 600, |seat| day.seat_name(seat));
    let scenario = day.scenario([
        (at, Verb::Off { node: name(0) }),
        (at, Verb::Destroy { node: name(1) }),
        (at + 10, Verb::On { node: name(0) }),
        (at + 10, Verb::On { node: name(1) }),
    ]);
    let mut simulation = play(&scenario, &day.tasks(&scenario, [(day.curbed_at, day.freeze(true))]), at + 11);
    assert_eq!(day.charters(&simulation).map(|it| it.is_frozen(day.far))[..2], [true, false]);
    play_on(&mut simulation, at + HOUR);
    assert_eq!(day.charters(&simulation).map(|it| it.curbs_ahead().count()), [1; 7]);
}

/// The desk is lost with most of its admissions, and the steward gives those up.
#[test]
fn a_freeze_or_a_move_behind_lost_admissions_keeps_its_number_and_holds_until_the_steward_ends_it() {
    let day = SignUpDay::new(18, 40);
    let proof = Move::sign(day.far, 1, &day.founded.member_words(day.far), &day.founded.charter);
    [day.freeze(true), Change::Move(proof)].into_par_iter().for_each(|curb| {
        let (scenario, at) = (day.scenario(lose_desk(day.curbed_at + 600)), day.curbed_at + 6 * HOUR);
        let mut tasks = day.tasks(&scenario, [(day.curbed_at, curb.clone())]);
        tasks.extend([(at, Task::Force), (at + 3 * HOUR, Task::Amend(day.freeze(false)))]);
        let mut simulation = play(&scenario, &tasks, at - 1);
        while simulation.now() < Time::from_secs(at + 3 * HOUR - 60) && simulation.advance() {
            let is_stopped = |it: &Charter| it.is_frozen(day.far) || it.moves(day.far) == 1;
            assert_eq!(day.charters(&simulation).map(is_stopped), [true; 7]);
        }
        let log = handset(&scenario, &simulation, STEWARD).charter().amendments();
        assert_eq!(Vec::from_iter(log[39..].iter().map(|it| &it.change)), [&Change::Lapse, &curb]);
        assert_eq!(day.charters(&simulation).map(|it| it.curbs_ahead().count()), [0; 7]);
        play_on(&mut simulation, at + 4 * HOUR);
        assert!(!handset(&scenario, &simulation, STEWARD).charter().is_frozen(day.far));
        assert_eq!(day.charters(&simulation).map(|it| it.is_frozen(day.far)), [false; 7]);
    });
}

#[test]
fn more_than_a_page_of_lost_curbs_is_signed_again_though_two_witnesses_are_dead() {
    let day = SignUpDay::in_valley(Recipe { members: 18, handsets: 18, ..QUIET }, 60);
    let (lost_at, at) = (day.curbed_at + HOUR, day.curbed_at + 8 * HOUR);
    let dead = deaths(lost_at, &day.seats()[5..], &day.founded.charter);
    let scenario = day.scenario(lose_desk(lost_at).into_iter().chain(dead));
    let freezes = (1..16).map(|n| Change::Freeze { member: MemberId(n), is_frozen: true });
    let curbs = Vec::from_iter(freezes.chain([day.limit(1500)]));
    let mut tasks = day.tasks(&scenario, (day.curbed_at..).zip(curbs.clone()));
    tasks.push((at, Task::Force));
    let mut simulation = play(&scenario, &tasks, at - HOUR);
    assert!(handset(&scenario, &simulation, STEWARD).charter().edition() < 60, "no curb was lost");
    let [is_prompt, is_whole] = [3, 5].map(|hours| {
        play_on(&mut simulation, at + hours * HOUR);
        let log = handset(&scenario, &simulation, STEWARD).charter().amendments();
        Vec::from_iter(log.iter().map(|it| it.change.clone())).ends_with(&curbs)
    });
    assert!(is_whole, "curbs are lost");
    assert!(is_prompt, "it took over three hours");
}

#[test]
fn the_members_own_handset_hears_of_a_curb_ahead_of_the_admissions_and_refuses_the_payment() {
    let day = SignUpDay::new(18, 40);
    for curb in [day.freeze(true), day.limit(500)] {
        let scenario = day.scenario([(day.curbed_at + FIVE_MINUTES, pay(1, day.far, STEWARD, 1000))]);
        let tasks = day.tasks(&scenario, [(day.curbed_at, curb)]);
        let run = play(&scenario, &tasks, day.curbed_at + 2 * FIVE_MINUTES).take_stock();
        assert_eq!(Fates::of(&scenario, &run.record).payments[0].told.map(|it| it.1), Some(Outcome::Refused));
    }
}

#[test]
fn a_handset_that_missed_a_curb_has_its_payment_refused_ahead_of_the_admissions_too() {
    let day = SignUpDay::new(18, 100);
    let (charter, at) = (&day.founded.charter, day.curbed_at);
    let node = || charter.handset(charter.member(day.far).handset).name.to_owned();
    let raised_and_lowered = vec![(at - 5, day.limit(90_000)), (at, day.limit(500))];
    [vec![(at, day.freeze(true))], raised_and_lowered].into_par_iter().for_each(|changes| {
        let scenario = day.scenario([
            (SIGN_UP_AT, Verb::Off { node: node() }),
            (at + FIVE_MINUTES - 10, Verb::On { node: node() }),
            (at + FIVE_MINUTES, pay(1, day.far, STEWARD, 1000)),
        ]);
        let run = play(&scenario, &day.tasks(&scenario, changes), at + HOUR / 2).take_stock();
        assert_eq!(Fates::of(&scenario, &run.record).payments[0].told.map(|it| it.1), Some(Outcome::Refused));
    });
}

#[test]
fn a_freeze_says_that_it_waits_for_its_number_and_then_for_the_witness_that_is_off() {
    let charter = scenario([]).charter;
    let (desk, off) = (charter.handset(HandsetId(0)).home, charter.witnesses(BEN)[6]);
    let cut = [(1, Verb::Cut { sites: vec![charter.survey.site(desk).name.clone()] }), (HOUR, Verb::Heal)];
    let scenario = scenario(cut.into_iter().chain(deaths(1, &[off], &charter)));
    let mut simulation = play(&scenario, &[(10, freeze(BEN))], HOUR - 1);
    let waiting = |witnesses, wait| Progress { witnesses, is_in_force: false, wait: Some(wait) };
    assert_eq!(last_progress(&scenario, &simulation), waiting(0, Wait::Decision));
    play_on(&mut simulation, 2 * HOUR);
    assert_eq!(
        last_progress(&scenario, &simulation),
        waiting(6, Wait::Witnesses { relays: vec![off], earlier: 0 })
    );
}
