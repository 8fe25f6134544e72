//! Whole runs of a small valley.

use harrow_base::radio::{Command, Purpose};
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_node::Node;
use harrow_scenario::draft::{HandsetRow, Line, MemberRow, Verb};
use harrow_scenario::draw::Recipe;
use harrow_scenario::fates::Fates;
use harrow_scenario::spending::Spending;
use harrow_scenario::{Draft, Figures, NodeId, Scenario, Seen, Usage, promises};
use harrow_sim::mischief::{Mischief, Prank, Trip};
use harrow_sim::{Happening, Run, Simulation, Watcher};

mod known;

const QUIET: Recipe = Recipe { handsets: 3, members: 3, payments: 0, texts: 0, ..Recipe::HAMLET };

fn play(draft: &Draft) -> (Scenario, Run) {
    let scenario = Scenario::found(draft).unwrap();
    let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
    (scenario, run)
}

/// The stallholder pays a neighbour at 100 s, and these things happen too.
fn one_payment(mut events: Vec<Line>) -> Draft {
    let verb =
        Verb::Pay { id: "p".into(), payer: "m0".into(), payee: "m1".into(), amount: 500, handset: None };
    events.push(Line { t: 100.0, verb });
    let mut draft = Draft { events, ..QUIET.draw(1) };
    draft.sort_events();
    draft
}

fn paid_at(scenario: &Scenario, run: &Run) -> Time {
    assert_eq!(promises::check(scenario, &run.record), []);
    Fates::of(scenario, &run.record).payments[0].arrived.unwrap()
}

#[test]
fn a_text_in_the_valleys_own_language_arrives_in_fewer_bytes() {
    let body = |hour| format!("Встретимся завтра на рынке у сырной лавки, около {hour} часов");
    let sent = |sample: Option<String>| {
        let verb = Verb::Text { id: "t".into(), sender: "m0".into(), recipient: "m1".into(), body: body(7) };
        let (scenario, run) =
            play(&Draft { events: vec![Line { t: 3600.0, verb }], sample, ..QUIET.draw(1) });
        assert_eq!(promises::check(&scenario, &run.record), []);
        let frames = run.record.frames.iter().filter(|it| (3600..3605).contains(&it.at.as_secs()));
        frames.map(|it| it.bytes).max().unwrap()
    };
    let (english, own) = (sent(None), sent(Some(String::from_iter((8..200).map(|it| body(it) + "\n")))));
    assert!(own < english / 2, "{own} bytes for {english}");
}

/// Two seats are off while the stallholder pays. The ward then loses power, some of the five that signed are wiped, and
/// the others come back an hour late. Meanwhile an old backup of the handset pays at the same number.
#[test]
fn wiped_relays_wait_for_those_that_remember_a_payment() {
    for wiped in [2, 3, 4] {
        let at = |t: f64, verb: fn(String) -> Verb, nodes: &[String]| {
            Vec::from_iter(nodes.iter().map(|node| Line { t, verb: verb(node.clone()) }))
        };
        let seats = Vec::from_iter((1..=7).map(|seat| format!("m0.w{seat}")));
        let handset = [QUIET.draw(1).members[0].handset.clone()];
        let again =
            Verb::Pay { id: "q".into(), payer: "m0".into(), payee: "m2".into(), amount: 500, handset: None };
        let events = [
            at(50.0, |node| Verb::Off { node }, &seats[5..]),
            at(50.0, |node| Verb::Backup { node }, &handset),
            at(3000.0, |node| Verb::Off { node }, &[&seats[..5], &handset].concat()),
            at(3001.0, |node| Verb::Wipe { node }, &seats[..wiped]),
            at(3001.0, |node| Verb::Restore { node }, &handset),
            at(3100.0, |node| Verb::On { node }, &[&seats[..wiped], &seats[5..], &handset].concat()),
            vec![Line { t: 3400.0, verb: again }],
            at(6700.0, |node| Verb::On { node }, &seats[wiped..5]),
        ];
        let mut draft = one_payment(events.concat());
        draft.settings.end_s = 9.0 * 3600.0;
        // The ward must be awake before the two go, or the five would wait for them and sign nothing.
        let scenario = Scenario::found(&draft).unwrap();
        let run = Simulation::new(&scenario, Mischief { is_warm: true, ..Mischief::default() }, ()).finish();
        assert!(paid_at(&scenario, &run) < Time::from_secs(3000));
        assert_eq!((run.troubles, run.unsettled), (vec![], vec![]), "{wiped} wiped");
    }
}

/// Five are wiped, and start at 3,100 s.
fn relays_that_say_why_they_cannot_wake(end_s: f64) -> usize {
    let seats = || (1..=5).map(|seat| format!("m0.w{seat}"));
    let verbs = seats().flat_map(|it| [Verb::Wipe { node: it.clone() }, Verb::On { node: it }]);
    let off = seats().map(|node| Line { t: 3000.0, verb: Verb::Off { node } });
    let mut draft = one_payment(off.chain(verbs.map(|verb| Line { t: 3100.0, verb })).collect());
    draft.settings.end_s = end_s;
    let scenario = Scenario::found(&draft).unwrap();
    let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
    while simulation.advance() {}
    let relays = scenario.node_ids().filter_map(|node| simulation.relay(node));
    let troubles =
        relays.flat_map(|relay| relay.troubles(scenario.clock_at_start + scenario.end.since(Time::ZERO)));
    let said = troubles.filter(|it| it.to_string().contains("4 of the six other witnesses have lost"));
    said.count()
}

#[test]
fn a_relay_that_cannot_wake_says_why() {
    assert_eq!(relays_that_say_why_they_cannot_wake(4.0 * 3600.0), 5);
}

#[test]
fn it_does_not_wait_half_an_hour_to_say_so_once_it_has_heard_all_its_peers() {
    assert!(relays_that_say_why_they_cannot_wake(3100.0 + 900.0) > 0);
}

#[test]
fn relays_that_start_with_two_seats_dead_name_those_that_they_wait_for() {
    let dead = [6, 7].map(|seat| Line { t: 0.0, verb: Verb::Off { node: format!("m0.w{seat}") } });
    let mut draft = one_payment(dead.into());
    draft.settings.end_s = 2.0 * 3600.0;
    let scenario = Scenario::found(&draft).unwrap();
    let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
    while simulation.advance() {}
    let seats = scenario.charter.witnesses(scenario.charter.named("m0").unwrap());
    let [.., sixth, seventh] = seats.map(|it| scenario.charter.relay_name(it));
    for &seat in &seats[..5] {
        let troubles = simulation.relay(seat.into()).unwrap().troubles(simulation.clock(seat.into()));
        let words = format!("It waits for {sixth}, {seventh}.");
        assert!(troubles.iter().any(|it| it.to_string().contains(&words)), "{troubles:?}");
    }
}

#[test]
fn a_calm_hour_keeps_every_promise_and_stops_once_all_is_settled() {
    let (scenario, run) = play(&Recipe::HAMLET.draw(1));
    assert_eq!(promises::check(&scenario, &run.record), []);
    assert_eq!((run.troubles, run.unsettled), (vec![], vec![]));
    assert!(run.ended < scenario.end);
    assert!(run.busiest_handset.is_some_and(|(_, work)| work.pairings >= 2 * work.checks && work.checks > 0));
}

/// Upkeep never ends, and nor do its acks. Most runs have one in any quarter of an hour.
#[test]
fn a_run_stops_after_a_quarter_of_an_hour_of_nothing_but_upkeep_and_its_acks() {
    let recipe = Recipe { handsets: 20, members: 20, minutes: 5, payments: 3, texts: 3, ..Recipe::HAMLET };
    let runs = (1..=12).map(|seed| play(&recipe.draw(seed)));
    let stops_among_acks = runs.filter(|(scenario, run)| run.ended < scenario.end).any(|(_, run)| {
        let last = run.record.frames.iter().filter(|frame| run.ended.since(frame.at).as_secs() < 900);
        let used = Vec::from_iter(last.flat_map(|frame| &frame.purposes).map(|(it, _)| it.purpose));
        let upkeep = [Purpose::Upkeep, Purpose::Routing, Purpose::HopAcks];
        assert!(run.unsettled.is_empty() && used.iter().all(|it| upkeep.contains(it)), "{used:?}");
        used.contains(&Purpose::HopAcks)
    });
    assert!(stops_among_acks, "the acks of upkeep keep a run going");
}

#[test]
fn a_crowd_leaves_the_same_record_on_any_number_of_threads() {
    let mut draft =
        Recipe { handsets: 400, members: 400, minutes: 5, payments: 60, ..Recipe::HAMLET }.draw(1);
    draft.events.retain(|line| line.t < 600.0);
    draft.settings.end_s = 600.0;
    let on = |threads| {
        rayon::ThreadPoolBuilder::new()
            .num_threads(threads)
            .build()
            .unwrap()
            .install(|| play(&draft).1.record)
    };
    assert!(on(1) == on(3));
}

#[test]
fn one_seed_gives_one_record_and_another_seed_another() {
    let mut draft = Recipe { faults: 20, ..Recipe::HAMLET }.draw(2);
    let record = play(&draft).1.record;
    assert!(play(&draft).1.record == record);
    draft.settings.seed += 1;
    assert!(play(&draft).1.record != record);
}

#[test]
fn a_request_waits_for_its_handset_to_come_back() {
    let node = || String::from("h0");
    for (down, up) in [
        (Verb::Off { node: node() }, Verb::On { node: node() }),
        (Verb::Pause { node: node() }, Verb::Resume { node: node() }),
        (Verb::Destroy { node: node() }, Verb::Recover { handset: node() }),
    ] {
        let (scenario, run) =
            play(&one_payment(vec![Line { t: 50.0, verb: down }, Line { t: 500.0, verb: up }]));
        let (payer, outage) =
            (scenario.events[0].action.node().unwrap(), Time::from_secs(50)..Time::from_secs(500));
        assert!(paid_at(&scenario, &run) > outage.end);
        assert!(!run.record.frames.iter().any(|frame| frame.node == payer && outage.contains(&frame.at)));
    }
}

#[test]
fn no_payment_completes_while_three_witnesses_are_cut_off() {
    let cut = Verb::Cut { sites: ["m0.w1", "m0.w2", "m0.w3"].map(String::from).into() };
    let (scenario, run) =
        play(&one_payment(vec![Line { t: 50.0, verb: cut }, Line { t: 900.0, verb: Verb::Heal }]));
    assert!(paid_at(&scenario, &run) > Time::from_secs(900));
}

#[test]
fn a_handset_that_trips_before_a_write_does_nothing_more_until_it_reboots() {
    struct Outputs(NodeId, Vec<Time>);
    impl Watcher for Outputs {
        fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
            let is_output = matches!(
                happening,
                Happening::Saved(_) | Happening::Showed(_) | Happening::Commanded(Command::Send(_))
            );
            self.1.extend((is_output && node == Some(self.0)).then_some(now));
        }
    }
    let scenario = Scenario::found(&one_payment(Vec::new())).unwrap();
    let (asked, payer) = (scenario.events[0].at, scenario.events[0].action.node().unwrap());
    let back = asked + Duration::from_secs(200);
    let pranks = vec![(asked, payer, Prank::Trip(Trip::BeforeSave(0))), (back, payer, Prank::Reboot)];
    let mut outputs = Outputs(payer, Vec::new());
    let run = Simulation::new(&scenario, Mischief { pranks, ..Mischief::default() }, &mut outputs).finish();
    assert!(!outputs.1.iter().any(|at| (asked..back).contains(at)));
    assert!(paid_at(&scenario, &run) > back);
}

#[test]
fn the_edges_of_the_scenario_format_work_too() {
    const MOST: u64 = (1 << 53) - 1;
    let mut draft = Recipe { relays: 7, channels: 1, ..QUIET }.draw(1);
    draft.handsets.push(HandsetRow { handset: "nobody's".into(), ..draft.handsets[0].clone() });
    draft.members.push(MemberRow { member: "lodger".into(), handset: "h0".into(), credit_limit: 0 });
    draft.members[0].credit_limit = MOST;
    let text = |to: &str, body: String| Verb::Text {
        id: format!("{to}{}", body.len()),
        sender: "m0".into(),
        recipient: to.into(),
        body,
    };
    let pay = |payer: &str, payee: &str| Verb::Pay {
        id: payer.into(),
        payer: payer.into(),
        payee: payee.into(),
        amount: MOST,
        handset: None,
    };
    let verbs = [
        text("m1", String::new()),
        text("m1", "🧀".repeat(250)),
        text("lodger", "Supper!".into()),
        text("m0", "Buy rennet".into()),
        pay("m0", "lodger"),
        pay("lodger", "m1"),
    ];
    draft.events = (0..).zip(verbs).map(|(turn, verb)| Line { t: 300.0 * f64::from(turn), verb }).collect();
    let (scenario, run) = play(&draft);
    assert_eq!((promises::check(&scenario, &run.record), run.troubles), (vec![], vec![]));
    assert_eq!(Fates::of(&scenario, &run.record).certified.len(), 2);
}

#[test]
fn a_payment_to_oneself_or_of_nothing_or_behind_three_hundred_others_is_paid_like_any_other() {
    let pay = |(number, (payee, amount)): (usize, (&str, u64))| {
        let verb = Verb::Pay {
            id: format!("p{number}"),
            payer: "m0".into(),
            payee: payee.into(),
            amount,
            handset: None,
        };
        Line { t: 100.0, verb }
    };
    let purchases = [("m0", 100), ("m1", 0)].into_iter().chain([("m2", 1); 300]);
    let mut draft = Draft { events: purchases.enumerate().map(pay).collect(), ..QUIET.draw(1) };
    draft.settings.end_s = 86_400.0;
    let (scenario, run) = play(&draft);
    assert_eq!(promises::check(&scenario, &run.record), []);
    assert!(Fates::of(&scenario, &run.record).payments.iter().all(|it| it.arrived.is_some()));
}

#[test]
fn what_relays_forward_is_put_down_to_its_sources_purpose() {
    let (scenario, run) = play(&Recipe::HAMLET.draw(1));
    let relays: Spending = Figures::of(&scenario, &run.record).relays_by_hour.values().sum();
    let seconds = |purpose, is_repeat| relays.seconds(|it| it == Usage { purpose, is_repeat });
    for purpose in [Purpose::Orders, Purpose::Votes, Purpose::Certificates, Purpose::Texts] {
        assert!(seconds(purpose, false) > seconds(purpose, true), "{purpose:?}");
    }
    assert!(seconds(Purpose::Texts, true) > 0.0);
    assert!(seconds(Purpose::HopAcks, false) > 0.0 && seconds(Purpose::Routing, false) > 0.0);
}

/// Half an hour of more trade and texts than the relays can carry in half a day, and the promises that are broken by its end.
fn overload(channels: u8, end_s: Option<f64>) -> Vec<promises::Breach> {
    let (relays, handsets, members) = (14, 48, 60);
    let recipe = Recipe {
        relays,
        handsets,
        members,
        minutes: 30,
        channels,
        payments: 1500,
        texts: 2500,
        ..Recipe::HAMLET
    };
    let mut draft = recipe.draw(1);
    draft.settings.end_s = end_s.unwrap_or(draft.settings.end_s);
    let (scenario, run) = play(&draft);
    promises::check(&scenario, &run.record)
}

/// While certificates are on their way, an audit and a checked balance count more than the payees hold.
fn is_backlog(breaches: &[promises::Breach]) -> bool {
    let ahead = ["the last audit matches what payees hold", "a handset shows the true balance"];
    known::breaks_only(breaches, &[known::PROGRESS, &ahead].concat())
}

#[test]
fn an_overload_drains_within_two_days() {
    assert_eq!(overload(8, Some(48.0 * 3600.0)), []);
}

#[test]
#[should_panic(expected = "the backlog has not cleared")]
fn an_overload_drains_in_the_six_hours_that_a_scenario_allows() {
    assert!(!is_backlog(&overload(8, None)), "the backlog has not cleared");
}

#[test]
#[should_panic(expected = "the backlog has not cleared")]
fn an_overload_drains_in_those_six_hours_on_one_channel() {
    assert!(!is_backlog(&overload(1, None)), "the backlog has not cleared");
}

/// A member with no credit is paid while their handset is off. The two wards exchange totals, and then the payer and their
/// ward go off for good, so the certificate never comes.
#[test]
fn a_taking_that_only_the_witnesses_know_of_can_be_spent_and_not_exceeded() {
    let mut draft = Recipe { relays: 28, handsets: 12, members: 12, ..QUIET }.draw(1);
    let founded = Scenario::found(&draft).unwrap();
    let seats = |member| founded.charter.witnesses(MemberId::at(member));
    let are_apart = |&(one, other): &(usize, usize)| seats(one).iter().all(|it| !seats(other).contains(it));
    let (ann, ben) = (0..12).flat_map(|one| (0..12).map(move |other| (one, other))).find(are_apart).unwrap();
    let cal = (0..12).find(|&it| it != ben && seats(it) == seats(ben)).unwrap();
    draft.members[ben].credit_limit = 0;
    let handset = |member: usize| draft.members[member].handset.clone();
    let pay = |id: &str, payer, payee, amount| {
        let [payer, payee] = [payer, payee].map(|it| format!("m{it}"));
        Verb::Pay { id: id.into(), payer, payee, amount, handset: None }
    };
    let story = [
        (50.0, Verb::Off { node: handset(ben) }),
        (100.0, pay("taking", ann, ben, 500)),
        (300.0, Verb::Off { node: handset(ann) }),
        (14_500.0, Verb::On { node: handset(ben) }),
        (15_000.0, pay("covered", ben, cal, 500)),
        (16_000.0, pay("beyond", ben, cal, 1)),
    ];
    let outage = (1..=7).map(|seat| (14_400.0, Verb::Off { node: format!("m{ann}.w{seat}") }));
    draft.events = story.into_iter().chain(outage).map(|(t, verb)| Line { t, verb }).collect();
    draft.sort_events();
    draft.settings.end_s = 8.0 * 3600.0;
    let scenario = Scenario::found(&draft).unwrap();
    let run = Simulation::new(&scenario, Mischief { is_warm: true, ..Mischief::default() }, ()).finish();

    let arrived = Fates::of(&scenario, &run.record).payments.into_iter().map(|it| it.arrived.is_some());
    assert_eq!(Vec::from_iter(arrived), [false, true, false]);
    let audit = run.record.history.iter().find_map(|(_, seen)| match seen {
        Seen::Audit(balances) => Some([ann, ben, cal].map(|it| balances[&MemberId::at(it)])),
        _ => None,
    });
    assert_eq!(audit, Some([-500, 0, 500]));
    let broken = Vec::from_iter(promises::check(&scenario, &run.record).into_iter().map(|it| it.promise));
    assert!(broken.contains(&"nothing stays pending"));
    assert!(!broken.iter().any(|it| it.contains("limit")), "{broken:?}");
}
