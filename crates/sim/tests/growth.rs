//! An exchange that changes its shape while it runs, over the simulated radio.

use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Closure, Membership, Successor};
use harrow_charter::{Charter, HandsetId, MemberId, OpeningBalance, RelayId};
use harrow_node::{Handset, Node, Outcome, Waiting};
use harrow_scenario::draft::{HandsetRow, Line, MemberRow, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, NodeId, Scenario};
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::swarm::{Business, Trial, replay_command};
use harrow_sim::{Happening, Simulation, Watcher};
use harrow_steward::desk::{Departure, Task};
use rayon::prelude::*;

mod known;

const STEWARD: MemberId = MemberId(0);
const BEN: MemberId = MemberId(1);
const CAT: MemberId = MemberId(2);
const QUIET: Recipe = Recipe { relays: 7, handsets: 4, members: 4, payments: 0, texts: 0, ..Recipe::HAMLET };

fn draft(events: impl IntoIterator<Item = (u64, Verb)>) -> Draft {
    let events = events.into_iter().map(|(t, verb)| Line { t: t as f64, verb }).collect();
    let mut draft = Draft { events, ..QUIET.draw(1) };
    draft.members.iter_mut().for_each(|member| member.credit_limit = 1000);
    draft.sort_events();
    draft.settings.end_s = 86_400.0;
    draft
}

fn found(draft: &Draft, vacancies_per_spot: usize) -> Scenario {
    let mut scenario = Scenario::found(draft).unwrap();
    scenario.appoint_steward(HandsetId(0), vacancies_per_spot);
    scenario
}

fn amendments(scenario: &Scenario, changes: impl IntoIterator<Item = (u64, Change)>) -> Mischief {
    let mut mischief = Mischief { is_warm: true, ..Mischief::default() };
    for (at, change) in changes {
        mischief.pranks.push((
            Time::from_secs(at),
            scenario.handset_of(STEWARD),
            Prank::Task(mischief.tasks.len()),
        ));
        mischief.tasks.push(Task::Amend(change));
    }
    mischief
}

fn play_until(simulation: &mut Simulation<impl Watcher>, seconds: u64) {
    while simulation.now() < Time::from_secs(seconds) {
        simulation.advance();
    }
}

fn handset<'a>(scenario: &Scenario, simulation: &'a Simulation<()>, member: MemberId) -> &'a Handset {
    simulation.handset(scenario.handset_of(member)).unwrap()
}

fn pay(payer: &str, payee: &str) -> Verb {
    let (id, payer, payee) = (format!("{payer}-pays-{payee}"), payer.into(), payee.into());
    Verb::Pay { id, payer, payee, amount: 300, handset: None }
}

fn text(sender: &str, recipient: &str) -> Verb {
    let id = format!("{sender}-to-{recipient}");
    Verb::Text { body: id.clone(), id, sender: sender.into(), recipient: recipient.into() }
}

/// It misses what is broadcast meanwhile, and has no restart to make it ask.
fn deaf(node: &str, from: u64, until: u64) -> [(u64, Verb); 2] {
    [(from, Verb::Pause { node: node.into() }), (until, Verb::Resume { node: node.into() })]
}

fn ben_is(membership: Membership) -> Change {
    Change::Membership { member: BEN, membership }
}

#[test]
fn the_promises_hold_while_the_exchange_changes_its_shape_in_a_storm() {
    let play = |seed| {
        let failures = Trial::draw_for(seed, Business::Growing, None).play(()).failures;
        (!failures.is_empty())
            .then(|| format!("{}\n  replay: {} --growth", failures.join("\n"), replay_command(seed)))
    };
    let failures: Vec<_> = (1..=40u64).into_par_iter().filter_map(play).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn a_member_does_not_leave_while_a_payment_to_them_is_half_done() {
    // Four vote, and the others are away until the tour has been given up.
    let away = ["r0", "r1", "r6"].into_iter().flat_map(|relay| deaf(relay, 10, 20_000));
    let cat = [
        (20, pay("m2", "m1")),
        (600, Verb::Off { node: "h2".into() }),
        (30_000, Verb::On { node: "h2".into() }),
    ];
    // A payee that hears the witnesses ask after the payment has them finish it.
    let scenario = found(&draft(away.chain(cat).chain(deaf("h1", 10, 30_000))), 0);
    let mischief = amendments(&scenario, [(20_100, ben_is(Membership::Leaving))]);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    let departure =
        |simulation: &Simulation<()>| handset(&scenario, simulation, STEWARD).desk().unwrap().departure(BEN);
    play_until(&mut simulation, 29_900);
    assert_eq!(departure(&simulation), Some(Departure::Checking { wards_left: 1 }));
    play_until(&mut simulation, 45_000);
    assert_eq!(departure(&simulation), Some(Departure::Settled { balance: 300 }));
}

#[test]
fn a_member_at_zero_leaves_on_the_word_of_six_witnesses_and_not_of_five_nor_of_the_steward() {
    let scenario = found(&draft([deaf("r0", 10, 5000), deaf("r6", 10, 80_000)].concat()), 0);
    let changes = [(100, ben_is(Membership::Leaving)), (4000, ben_is(Membership::Left))];
    let mut simulation = Simulation::new(&scenario, amendments(&scenario, changes), ());
    play_until(&mut simulation, 4900);
    assert!(!handset(&scenario, &simulation, STEWARD).charter().has_left(BEN));
    let troubles = simulation.take_stock().troubles;
    assert!(matches!(&troubles[..], [only] if only.contains("at rest at zero")), "{troubles:?}");
    play_until(&mut simulation, 15_000);
    assert!(handset(&scenario, &simulation, STEWARD).charter().has_left(BEN));
}

#[test]
fn a_handset_that_missed_the_making_of_room_is_paid_and_written_to_by_a_settler() {
    let settler = MemberId(4);
    let comes = (2000, Verb::Recover { handset: "h4".into() });
    let deeds = [comes, (2001, pay("m4", "m1")), (2002, text("m4", "m2"))];
    let mut draft = draft([&deaf("h1", 1, 1999)[..], &deaf("h2", 1, 1999), &deeds].concat());
    let founding = found(&Draft { events: Vec::new(), ..draft.clone() }, 0).charter;
    draft.handsets.push(HandsetRow { handset: "h4".into(), home: draft.handsets[1].home.clone() });
    draft.members.push(MemberRow { member: "m4".into(), handset: "h4".into(), credit_limit: 1000 });
    draft.events.insert(0, Line { t: 0.0, verb: Verb::Destroy { node: "h4".into() } });
    let scenario = found(&draft, 0);

    let (home, ward) = (founding.handset(HandsetId(1)).home, founding.member(BEN).ward);
    let (limit, application) = (1000.try_into().unwrap(), scenario.member_words(settler).apply());
    let admit = Change::Admit { member: settler, name: "m4".into(), limit, application };
    let mut mischief = amendments(&scenario, [(10, Change::MakeRoom { home, ward, count: 1 }), (20, admit)]);
    mischief.pranks.push((Time::from_secs(30), scenario.handset_of(settler), Prank::Refit));
    let mut simulation = Simulation::new(&scenario, Mischief { founding: Some(founding), ..mischief }, ());
    play_until(&mut simulation, 1980);
    assert_eq!([BEN, CAT].map(|it| handset(&scenario, &simulation, it).charter().edition()), [0, 0]);
    play_until(&mut simulation, 6000);
    assert_eq!(handset(&scenario, &simulation, BEN).balance(BEN), Some(300));
    assert_eq!(handset(&scenario, &simulation, CAT).inbox().len(), 1);
}

#[test]
fn texts_to_and_from_a_household_that_has_been_joined_arrive_whichever_end_missed_that() {
    for (laggard, sender, recipient) in [("h1", 1, 2), ("h1", 2, 1), ("h2", 1, 2), ("h2", 2, 1)] {
        let writes = (40_100, text(&format!("m{sender}"), &format!("m{recipient}")));
        let scenario = found(&draft(deaf(laggard, 1, 40_000).into_iter().chain([writes])), 1);
        let charter = &scenario.charter;
        let household = charter.member(BEN).handset;
        let (member, _) = charter.vacancies().find(|it| it.1 == charter.handset(household).home).unwrap();
        let (limit, application) = (0.try_into().unwrap(), scenario.member_words(member).apply());
        let join = Change::Join { member, household, name: "lodger".into(), limit, application };
        let mut simulation = Simulation::new(&scenario, amendments(&scenario, [(10, join)]), ());
        play_until(&mut simulation, 40_080);
        let editions = [BEN, CAT].map(|it| handset(&scenario, &simulation, it).charter().edition());
        assert_eq!(editions, if laggard == "h1" { [0, 1] } else { [1, 0] });
        play_until(&mut simulation, 50_000);
        let inbox = handset(&scenario, &simulation, MemberId(recipient)).inbox();
        assert_eq!(inbox.len(), 1, "{laggard} lagged, and m{sender} wrote");
    }
}

/// Ben takes in a lodger, and writes to Cat. She then loses her handset, and sets up a blank one where no relay is in
/// reach for a while. Later each writes to the other, which works only if both know of the lodger.
#[test]
fn a_new_handset_that_starts_out_of_reach_learns_of_a_lodger_and_its_texts_arrive() {
    let play = |out_of_reach_s: u64| {
        let sites = vec![draft([]).handsets[2].home.clone()];
        let before = Verb::Text {
            id: "before".into(),
            body: "before".into(),
            sender: "m1".into(),
            recipient: "m2".into(),
        };
        let events = [
            (3600, before),
            (10_000, Verb::Destroy { node: "h2".into() }),
            (14_000, Verb::Cut { sites }),
            (14_001, Verb::Recover { handset: "h2".into() }),
            (14_002 + out_of_reach_s, Verb::Heal),
            (60_000, text("m1", "m2")),
            (60_000, text("m2", "m1")),
        ];
        let scenario = found(&draft(events), 1);
        let (charter, household) = (&scenario.charter, scenario.charter.member(BEN).handset);
        let (member, _) = charter.vacancies().find(|it| it.1 == charter.handset(household).home).unwrap();
        let (limit, application) = (0.try_into().unwrap(), scenario.member_words(member).apply());
        let join = Change::Join { member, household, name: "lodger".into(), limit, application };
        let mut simulation = Simulation::new(&scenario, amendments(&scenario, [(10, join)]), ());
        play_until(&mut simulation, 80_000);
        let [ben, cat] = [BEN, CAT].map(|it| handset(&scenario, &simulation, it));
        (cat.charter().edition(), ben.inbox().len(), cat.inbox().len())
    };
    assert_eq!([0, 1800, 3600, 3 * 3600, 8 * 3600].map(play), [(1, 1, 1); 5]);
}

#[test]
fn a_member_who_asks_the_network_is_heeded_however_often_they_have_asked_in_vain() {
    let scenario = found(&draft(deaf("h2", 9000, 9400)), 0);
    let mut mischief = amendments(&scenario, [(9010, Change::Freeze { member: BEN, is_frozen: true })]);
    let presses = [1000, 2000, 3000, 4500, 6500, 8900, 9500];
    mischief.pranks.extend(presses.map(|at| (Time::from_secs(at), scenario.handset_of(CAT), Prank::Refresh)));
    mischief.pranks.sort_by_key(|&(at, ..)| at);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_until(&mut simulation, 9900);
    assert_eq!(handset(&scenario, &simulation, CAT).charter().edition(), 1);
}

#[test]
fn a_steward_who_changes_only_the_key_and_restarts_at_once_gets_that_and_all_before_it_into_force() {
    // The cut keeps both amendments on the desk until it has restarted, so it must reserve them with the old key.
    let (node, sites) = (|| "h0".to_string(), vec![draft([]).handsets[0].home.clone()]);
    let events = [
        (90, Verb::Cut { sites }),
        (101, Verb::Off { node: node() }),
        (105, Verb::Heal),
        (110, Verb::On { node: node() }),
    ];
    let scenario = found(&draft(events), 0);
    let successor = Successor::sign(HandsetId(0), &Secret::from_seed(&[9; 32]), &scenario.charter);
    let changes = [(100, ben_is(Membership::Leaving)), (100, Change::HandOver(successor))];
    let heir = Some((scenario.handset_of(STEWARD), [9; 32]));
    let mut simulation = Simulation::new(&scenario, Mischief { heir, ..amendments(&scenario, changes) }, ());
    play_until(&mut simulation, 3600);
    let steward = handset(&scenario, &simulation, STEWARD);
    let (desk, charter) = (steward.desk().unwrap(), steward.charter());
    assert!(charter.has_left(BEN) && desk.progress(&charter.amendments()[1], charter).is_in_force);
}

/// Ben pays Cat and switches off for good. Cat pays him back and writes to him, and then he leaves.
fn after_ben_has_gone(leaves: bool) -> (Scenario, Mischief) {
    let deeds = [
        (20, pay("m1", "m2")),
        (600, Verb::Off { node: "h1".into() }),
        (700, pay("m2", "m1")),
        (701, text("m2", "m1")),
    ];
    let scenario = found(&draft(deeds), 0);
    let mischief = amendments(&scenario, leaves.then_some((2000, ben_is(Membership::Leaving))));
    (scenario, mischief)
}

#[test]
fn a_payment_and_a_text_to_a_member_who_has_left_do_not_stay_pending() {
    let (scenario, mischief) = after_ben_has_gone(true);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_until(&mut simulation, 60_000);
    let cat = handset(&scenario, &simulation, CAT);
    assert!(cat.charter().has_left(BEN));
    assert!(cat.is_settled(), "Cat still waits for Ben");
    let (payment, text) = (&cat.payments()[0], &cat.outbox()[0]);
    assert_eq!((payment.outcome, payment.waiting), (None, Some(Waiting::PayeeLeft)));
    assert!(text.recipient_left && !text.delivered);
}

/// Its payer must keep the certificate for them, and so must the witnesses, with all that payer's later ones.
#[test]
#[should_panic(expected = "Cat still waits for Ben")]
fn a_payment_to_a_member_who_is_gone_but_has_not_left_does_not_stay_pending() {
    let (scenario, mischief) = after_ben_has_gone(false);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_until(&mut simulation, 60_000);
    assert!(handset(&scenario, &simulation, CAT).is_settled(), "Cat still waits for Ben");
}

/// `m3` is no founder, and is admitted at once with this limit.
fn admitting_m3(scenario: &Scenario, limit: u64, later: impl IntoIterator<Item = (u64, Change)>) -> Mischief {
    let (member, mut founding) = (MemberId(3), (*scenario.charter).clone());
    let vacancy = founding.members.at_mut(member.index());
    (vacancy.name, vacancy.key) = (String::new(), Secret::from_seed(&[0; 32]).enrol().key);

    let (limit, application) = (limit.try_into().unwrap(), scenario.member_words(member).apply());
    let admit = Change::Admit { member, name: "m3".into(), limit, application };
    let mut mischief = amendments(scenario, [(20, admit)].into_iter().chain(later));
    mischief.pranks.push((Time::from_secs(30), scenario.handset_of(member), Prank::Refit));
    mischief.pranks.sort_by_key(|(at, ..)| *at);
    Mischief { founding: Some(founding.into()), ..mischief }
}

/// A newcomer with no credit is given Pat's 500, and spends 300 of it. Also gives a vacancy where that could wait again.
fn with_a_newcomer_who_has_spent_pats_balance(
    later: impl IntoIterator<Item = (u64, Verb)>,
) -> (Scenario, MemberId) {
    let comes = [(0, Verb::Destroy { node: "h3".into() }), (2000, Verb::Recover { handset: "h3".into() })];
    let mut scenario = found(&draft(comes.into_iter().chain([(2001, pay("m3", "m1"))]).chain(later)), 1);
    let charter = std::sync::Arc::make_mut(&mut scenario.charter);
    charter.openings.insert(MemberId(3), OpeningBalance { hundredths: 500, kept_for: Some("Pat".into()) });
    charter.openings.insert(CAT, OpeningBalance { hundredths: -500, kept_for: None });
    let free = charter.vacancies().next().unwrap().0;
    (scenario, free)
}

#[test]
fn a_correction_takes_nobody_below_their_limit() {
    for is_repaid in [false, true] {
        let member = MemberId(3);
        let (scenario, to) =
            with_a_newcomer_who_has_spent_pats_balance(is_repaid.then(|| (16_000, pay("m1", "m3"))));

        let tries =
            [8000, 10_001, 15_000, 25_000, 28_000].map(|at| (at, Change::Reassign { from: member, to }));
        let limit = |hundredths: u64| Change::Limit { member, limit: hundredths.try_into().unwrap() };
        let steps = [(10_000, Change::Freeze { member, is_frozen: true }), (12_000, limit(299))];
        let changes = tries.into_iter().chain(steps).chain((!is_repaid).then(|| (20_000, limit(300))));
        let mut simulation = Simulation::new(&scenario, admitting_m3(&scenario, 0, changes), ());
        let [spent, covered] = [19_000, 30_000].map(|at| {
            play_until(&mut simulation, at);
            handset(&scenario, &simulation, STEWARD).charter().opening_balance(member)
        });
        assert_eq!(handset(&scenario, &simulation, BEN).takings().len(), 1);
        assert_eq!(spent, 500, "she is below her limit");
        assert_eq!(covered, 0, "{:?}", simulation.take_stock().troubles);
    }
}

/// Her limit of 300 covers the correction only if she spends no more.
#[test]
fn nor_one_who_spends_while_the_desk_asks_and_a_witness_lacks_her_freeze() {
    let member = MemberId(3);
    let ends = [9_990, 10_000, 10_010, 10_060, 11_001].into_par_iter().map(|at| {
        let (id, payer, payee) = ("more".into(), "m3".into(), "m1".into());
        let more = (at, Verb::Pay { id, payer, payee, amount: 1, handset: None });
        let (scenario, to) =
            with_a_newcomer_who_has_spent_pats_balance(deaf("r6", 9_900, 11_000).into_iter().chain([more]));
        let tries = [10_001, 10_100, 10_500, 11_100, 15_000, 20_000]
            .map(|at| (at, Change::Reassign { from: member, to }));
        let limit = Change::Limit { member, limit: 300.try_into().unwrap() };
        let steps = [(8000, limit), (10_000, Change::Freeze { member, is_frozen: true })];
        let mut simulation =
            Simulation::new(&scenario, admitting_m3(&scenario, 0, steps.into_iter().chain(tries)), ());
        play_until(&mut simulation, 30_000);
        let spent = handset(&scenario, &simulation, BEN)
            .takings()
            .iter()
            .map(|it| i128::from(it.amount))
            .sum::<i128>();
        let balance = handset(&scenario, &simulation, STEWARD).charter().opening_balance(member) - spent;
        assert_eq!(handset(&scenario, &simulation, member).balance(member), Some(balance));
        assert!(balance >= -300, "she is below her limit after paying at {at} s");
        balance
    });
    assert_eq!(ends.collect::<std::collections::BTreeSet<_>>(), [-300, 199].into());
}

/// The newcomer pays Ben and writes to him.
#[test]
fn a_handset_that_missed_an_admission_names_the_newcomer_who_pays_it() {
    let newcomer = MemberId(3);
    let comes = [(0, Verb::Destroy { node: "h3".into() }), (2000, Verb::Recover { handset: "h3".into() })];
    let deeds = [(2001, pay("m3", "m1")), (2001, text("m3", "m1"))];
    let scenario = found(&draft([&deaf("h1", 1, 1900)[..], &comes, &deeds].concat()), 0);
    let mut simulation = Simulation::new(&scenario, admitting_m3(&scenario, 1000, []), Names);
    play_until(&mut simulation, 6000);
    let [ben, payer] = [BEN, newcomer].map(|it| simulation.handset(scenario.handset_of(it)).unwrap());
    assert_eq!((ben.takings().len(), ben.inbox().len(), ben.is_balance_checked(BEN)), (1, 1, true));
    assert_eq!(payer.payments()[0].outcome, Some(Outcome::Completed));
}

struct Names;

impl Watcher for Names {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}

    fn inspect(&mut self, _: Time, _: NodeId, handset: &Handset, _: Time) {
        let is_nameless = handset.takings().iter().any(|it| handset.charter().member(it.payer).is_vacant());
        assert!(!is_nameless, "a taking is listed with no payer's name");
        assert!(handset.inbox().iter().all(|it| handset.charter().is_member(it.text.sender)));
    }
}

/// Seventeen relays stand in a row on one channel, a witness lies, and all lose power twice. The storm is over at 1,100 s.
/// One run can be in time by luck, so it is also played with its events some milliseconds later.
#[test]
#[should_panic(expected = "the jam outlasts the storm")]
fn a_long_valley_on_one_channel_finishes_its_payments_within_two_hours_of_a_storm() {
    for delay_ms in 0..6 {
        let mut trial = Trial::draw_for(20825, Business::Growing, None);
        trial.scenario.events.iter_mut().for_each(|it| it.at += std::time::Duration::from_millis(delay_ms));
        let verdict = trial.play(());
        let known = [known::PROGRESS, &[known::LEAVING]].concat();
        let is_jammed = known::delays_heir_or_breaks_only(&verdict.failures, &known);
        let run = verdict.run.expect("nothing panicked");
        let fates = Fates::of(&trial.scenario, &run.record);
        let of_the_storm = fates.payments.iter().filter(|it| it.asked < Time::from_secs(1100));
        let last = of_the_storm.filter_map(|it| it.arrived).max();
        assert!(last < Some(Time::from_secs(1100 + 7200)), "the jam outlasts the storm until {last:?}");
        assert!(!is_jammed, "the jam outlasts the storm");
    }
}

/// Sixteen relays share one channel, and the storm is over at 1,100 s. Their requests for amendments keep them dry.
#[test]
#[should_panic(expected = "relays still lack amendments")]
fn a_long_valley_on_one_channel_has_six_amendments_within_an_hour_of_a_storm() {
    for delay_ms in 0..4 {
        let Trial { mut scenario, mischief, .. } = Trial::draw_for(273, Business::Growing, None);
        scenario.events.iter_mut().for_each(|it| it.at += Duration::from_millis(delay_ms));
        let mut simulation = Simulation::new(&scenario, mischief, ());
        play_until(&mut simulation, 1100 + 3600);
        let relays = scenario.node_ids().filter_map(|id| simulation.relay(id));
        let oldest = relays.map(|it| it.charter().edition()).min();
        assert!(oldest >= Some(6), "relays still lack amendments: one has {oldest:?}");
    }
}

/// The host's handset misses every broadcast, and texts wait an hour at its relay. The lodger's admission is the third amendment.
#[test]
fn a_lodger_can_pay_from_the_hosts_handset_after_a_storm() {
    // A relay that restarts in the first moments only throws the dice again.
    for restart_ms in [None].into_iter().chain((1..=7).map(Some)) {
        let mut trial = Trial::draw_for(312, Business::Growing, None);
        let restart =
            restart_ms.map(|ms| (Time::ZERO + Duration::from_millis(ms), RelayId(0).into(), Prank::Reboot));
        trial.mischief.pranks.extend(restart);
        trial.mischief.pranks.sort_by_key(|&(at, ..)| at);
        assert_eq!(trial.play(()).failures, [""; 0], "{restart_ms:?}");
    }
}

#[test]
fn a_vanished_members_credit_goes_to_an_heir_only_with_the_deputy_and_all_seven_witnesses() {
    let gone = [(20, pay("m2", "m1")), (600, Verb::Off { node: "h1".into() })];
    let scenario = found(&draft(gone.into_iter().chain(deaf("r6", 900, 20_000))), 0);
    let (steward, deputy) = (Secret::from_seed(&scenario.steward_seed()), Secret::from_seed(&[7; 32]));
    let appoint = Change::Deputy(Some(Successor::sign(HandsetId(3), &deputy, &scenario.charter)));
    let begun = [(800, appoint), (1000, ben_is(Membership::Leaving))];
    let amend = |charter: Charter, (_, change): &(_, Change)| {
        charter.amended(&Amendment::sign(change.clone(), &steward, &charter), &Pairings).unwrap()
    };
    let leaving = begun.iter().fold((*scenario.charter).clone(), amend);
    let close = |at: u64, amount: u64, key| {
        let closure = Closure::sign(BEN, CAT, amount.try_into().unwrap(), key, &leaving).unwrap();
        (at, Change::Close { closure, date_s: at as u32 })
    };
    let tries = [
        close(10_000, 300, &deputy),
        close(30_000, 300, &steward),
        close(30_001, 301, &deputy),
        close(30_002, 300, &deputy),
        close(31_000, 300, &deputy),
    ];
    let mut mischief = amendments(&scenario, begun.into_iter().chain(tries));
    mischief.pranks.push((
        Time::from_secs(32_000),
        scenario.handset_of(STEWARD),
        Prank::Task(mischief.tasks.len()),
    ));
    mischief.tasks.push(Task::Audit);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_until(&mut simulation, 40_000);

    let desk = handset(&scenario, &simulation, STEWARD);
    let audit = desk.desk().unwrap().audit(desk.charter()).unwrap();
    assert!(desk.charter().has_left(BEN) && audit.is_in_order(), "{audit:?}");
    assert!(audit.balances.values().all(|&it| it == 0), "{audit:?}");
    assert_eq!(handset(&scenario, &simulation, CAT).balance(CAT), Some(0));
    let troubles = simulation.take_stock().troubles;
    let reasons = ["all seven", "deputy has not signed", "another sum", "not leaving"];
    assert!(
        troubles.len() == 4 && reasons.iter().all(|why| troubles.iter().any(|it| it.contains(why))),
        "{troubles:?}"
    );
}

#[test]
fn a_household_that_has_moved_house_is_reached_even_by_a_handset_that_missed_the_move() {
    let plain = draft([]);
    let far = plain.handsets.iter().position(|it| it.home != plain.handsets[1].home).unwrap();
    let moves = (100, Verb::Move { handset: "h1".into(), spot: plain.handsets[far].home.clone() });
    let deeds = [
        moves,
        (20_000, pay("m2", "m1")),
        (20_001, text("m2", "m1")),
        (20_002, pay("m1", "m3")),
        (20_003, text("m1", "m2")),
    ];
    let scenario = found(&draft(deeds.into_iter().chain(deaf("h2", 10, 19_999))), 0);
    let home = scenario.charter.handset(HandsetId::at(far)).home;
    let mischief = amendments(&scenario, [(3000, Change::Relocate { handset: HandsetId(1), home })]);
    let mut simulation = Simulation::new(&scenario, mischief, ());
    play_until(&mut simulation, 19_900);
    assert_eq!([BEN, CAT].map(|it| handset(&scenario, &simulation, it).charter().edition()), [1, 0]);
    play_until(&mut simulation, 20_600);
    for own in [BEN, CAT].map(|it| handset(&scenario, &simulation, it)) {
        assert_eq!((own.payments()[0].outcome, own.inbox().len()), (Some(Outcome::Completed), 1));
    }
    assert!(handset(&scenario, &simulation, BEN).mesh().is_at_home());
}
