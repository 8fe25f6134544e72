//! A desk is lost with changes that had got only so far, and a blank one takes its place.

use super::*;

/// The desk's log, which must be that of every relay and begin with that of every handset.
fn common_log(scenario: &Scenario, simulation: &Simulation<()>) -> Vec<Task> {
    let log = handset(scenario, simulation, STEWARD).charter().amendments();
    for id in scenario.node_ids() {
        let is_sound = match (simulation.relay(id), simulation.handset(id)) {
            (Some(relay), _) => relay.charter().amendments() == log,
            (_, handset) => handset.is_none_or(|it| log.starts_with(it.charter().amendments())),
        };
        assert!(is_sound, "the charter has forked, or has not reached {id:?}");
    }
    log.iter().map(|it| Task::Amend(it.change.clone())).collect()
}

/// The steward's village is cut off with so many of its seats, and the steward freezes Ben there. The handset is lost, and
/// on the other side a blank one is told to proceed and to change a limit. The cut heals a day later.
#[test]
fn a_blank_desk_that_proceeds_signs_over_no_amendment_that_was_decided_beyond_a_cut() {
    let play = |seats_beyond: usize| {
        let valley = Recipe { relays: 30, members: 30, handsets: 30, ..QUIET }.draw(1);
        let charter = Scenario::found(&valley).unwrap().charter;
        let home = |member| charter.handset(charter.member(member).handset).home;
        let name = |site| charter.survey.site(site).name.clone();
        let mut seats = *charter.witnesses(STEWARD);
        let km = |relay: &RelayId| charter.survey.km(home(STEWARD), (*relay).into());
        seats.sort_by(|a, b| km(a).total_cmp(&km(b)));
        let east_km = seats.map(|seat| charter.survey.site(seat.into()).x_km);
        let east_km = east_km.into_iter().fold(charter.survey.site(home(STEWARD)).x_km, f64::max);
        let outside = Vec::from_iter(seats[seats_beyond..].iter().map(|&seat| name(seat.into())));
        let sites = valley.sites.iter().filter(|it| it.x_km <= east_km && !outside.contains(&it.site));
        let sites = sites.map(|it| it.site.clone());
        let goes_to = |member| Verb::Move { handset: "h0".into(), spot: name(home(member)) };
        let events = [
            (20, Verb::Cut { sites: sites.collect() }),
            (2 * HOUR + 150, goes_to(stranger(&charter))),
            (DAY, Verb::Heal),
            (DAY, goes_to(STEWARD)),
            (3 * DAY, Verb::Audit),
        ];
        let scenario = scenario_in(valley, events.into_iter().chain(lose_desk(2 * HOUR)));
        let tasks =
            [(1800, freeze(BEN)), (19 * HOUR, Task::Proceed), (20 * HOUR, limit(1)), (2 * DAY, limit(2))];
        let mut simulation = play(&scenario, &tasks, HOUR);
        let was_decided = handset(&scenario, &simulation, STEWARD).charter().is_frozen(BEN);
        play_on(&mut simulation, 3 * DAY);
        let log = common_log(&scenario, &simulation);
        assert!(log.last() == Some(&limit(2)) && (log[0] == freeze(BEN)) == was_decided, "{log:?}");
        was_decided
    };
    let decided: Vec<_> = [0, 1, 2, 3, 4, 5, 7].into_par_iter().map(play).collect();
    assert_eq!(decided, [false, false, false, false, false, true, true]);
}

#[test]
fn a_blank_desk_needs_no_word_of_the_stewards_whenever_the_last_was_lost() {
    let founded = with_vacancies(QUIET.draw(1), 1, []);
    let vacancy = founded.charter.vacancies().next().unwrap().0;
    let cases = Vec::from_iter(
        [freeze(BEN), admit(vacancy)].into_iter().flat_map(|it| (1..40).map(move |at| (it.clone(), at))),
    );
    cases.into_par_iter().for_each(|(task, after_s)| {
        let scenario = with_vacancies(
            QUIET.draw(1),
            1,
            lose_desk(HOUR + after_s).into_iter().chain([(DAY, Verb::Audit)]),
        );
        let mut simulation = play(&scenario, &[(HOUR, task.clone()), (2 * HOUR, limit(1))], HOUR);
        let mut was_decided = false;
        while let Some(desk) = simulation.handset(scenario.handset_of(STEWARD)) {
            was_decided = desk.charter().edition() == 1;
            simulation.advance();
        }
        play_on(&mut simulation, 6 * HOUR);
        let log = common_log(&scenario, &simulation);
        assert!(log == [task, limit(1)] || !was_decided && log == [limit(1)], "after {after_s} s: {log:?}");
    });
}

/// The freeze is behind admissions that no relay has yet, so its curb alone has gone out, and Ben's handset has it early.
#[test]
fn a_second_proceed_does_not_freeze_a_thawed_member_again_and_they_can_pay() {
    let (mut valley, lost_at) = (QUIET.draw(1), HOUR + 600);
    valley.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    let events = [(30 * HOUR, pay(1, BEN, STEWARD, 500)), (2 * DAY, Verb::Audit)];
    let scenario = with_vacancies(
        valley,
        40,
        events.into_iter().chain(lose_desk(lost_at)).chain(restart_desk(20 * HOUR, 0.0)),
    );
    let admissions = scenario.charter.vacancies().zip(0..40).map(|((member, _), n)| {
        let (name, application) = (format!("New {n}"), Words([n; 32]).apply());
        (HOUR, Task::Amend(Change::Admit { member, name, limit: Amount::ZERO, application }))
    });
    let thaw = Task::Amend(Change::Freeze { member: BEN, is_frozen: false });
    let later = [
        (HOUR + 60, freeze(BEN)),
        (8 * HOUR, Task::Force),
        (12 * HOUR, thaw.clone()),
        (24 * HOUR, Task::Force),
    ];
    let mut simulation = play(&scenario, &Vec::from_iter(admissions.chain(later)), 7 * HOUR);
    let missing = handset(&scenario, &simulation, STEWARD).desk().unwrap().missing();
    assert!(missing.is_some(), "no admission was lost");
    play_on(&mut simulation, 32 * HOUR);
    assert_eq!(common_log(&scenario, &simulation)[39..], [Task::Amend(Change::Lapse), freeze(BEN), thaw]);
    let run = simulation.take_stock();
    assert_eq!(Fates::of(&scenario, &run.record).payments[0].told.map(|it| it.1), Some(Outcome::Completed));
    assert_eq!(run.troubles, [""; 0]);
}
