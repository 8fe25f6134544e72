//! The first few hundred seeds of the swarm. `harrow swarm` plays any number.

use harrow_base::{Duration, Time};
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::fates::Fates;
use harrow_scenario::{Draft, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::{Mischief, Prank};
use harrow_sim::swarm::{Business, Coverage, Trial, Verdict, replay_command};
use rayon::prelude::*;

use self::known::{LEAVING, PROGRESS, breaks_only, delays_heir_or_breaks_only};

mod known;

#[test]
fn the_promises_hold_through_every_storm() {
    let failures: Vec<_> = (1..=200u64)
        .into_par_iter()
        .filter_map(|seed| {
            let failures = Trial::draw(seed).play(()).failures;
            (!failures.is_empty())
                .then(|| format!("{}\n  replay: {}", failures.join("\n"), replay_command(seed)))
        })
        .collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn and_where_nodes_keep_marks() {
    let play = |seed| (seed, Trial::draw(seed).with_marks().with_tills().play(()).failures);
    let failures: Vec<_> = (1..=100u64).into_par_iter().map(play).filter(|(_, it)| !it.is_empty()).collect();
    assert!(
        failures.is_empty(),
        "{failures:#?}\n  replay: {} --tills --marks",
        replay_command(failures[0].0)
    );
}

/// In each, a payment by or to the leaver stays pending for hours, which holds the leaving up.
#[test]
#[should_panic(expected = "the leaving is held up")]
fn a_member_at_zero_has_left_by_the_end_of_a_storms_peace() {
    let cold = |seed| Trial::draw_cold(seed, Business::Growing).with_marks();
    let on_one_channel = Trial::draw_for(273, Business::Growing, None).play(()).failures;
    let is_jammed = delays_heir_or_breaks_only(&on_one_channel, &[LEAVING]);
    let held_up = [cold(97), cold(420)].map(|trial| breaks_only(&trial.play(()).failures, &[LEAVING]));
    assert_eq!((is_jammed, held_up), (false, [false; 2]), "the leaving is held up");
}

/// A second device claims before it signs. So among honest witnesses it finds a half-done order, and takes it to a later
/// round. Liars can hide that order from it.
#[test]
fn the_storms_reach_later_rounds_and_with_liars_split_the_witnesses_votes() {
    let plain = (1..=60u64).into_par_iter().map(|seed| Trial::draw(seed).play(()).coverage);
    assert!(plain.any(|coverage| coverage.unlocked > 0));
    let with_liars = (1..=60u64).into_par_iter().map(|seed| Trial::draw_with_liars(seed).play(()).coverage);
    assert!(with_liars.any(|coverage| coverage.split > 0));
}

#[test]
fn the_promises_hold_though_cheats_split_the_votes_of_honest_witnesses() {
    let verdicts: Vec<_> =
        (1..=60u64).into_par_iter().map(|seed| Trial::draw_with_splits(seed).play(())).collect();
    for (seed, Verdict { failures, .. }) in (1..).zip(&verdicts) {
        assert!(failures.is_empty(), "{failures:?}\n  replay: {} --splits", replay_command(seed));
    }
    let split = verdicts.iter().filter(|verdict| verdict.coverage.split > 0).count();
    assert!(split >= 30, "votes were split in {split} storms");
    let ended = verdicts
        .iter()
        .filter(|it| it.coverage.split > 0 && it.run.as_ref().unwrap().unsettled.is_empty())
        .count();
    assert!(ended >= 15 && ended < split, "{ended} of those {split} were unlocked");
}

#[test]
fn the_promises_hold_through_storms_in_which_wards_close_their_books() {
    let verdicts: Vec<_> =
        (1..=4u64).into_par_iter().map(|seed| Trial::draw_over(seed, false, Some(9)).play(())).collect();
    for (seed, verdict) in (1..).zip(&verdicts) {
        assert!(
            verdict.failures.is_empty(),
            "{:?}\n  replay: {} --days 9",
            verdict.failures,
            replay_command(seed)
        );
    }
    assert!(verdicts.iter().any(|verdict| verdict.coverage.closings > 0));
}

#[test]
fn the_promises_hold_though_witnesses_die_for_good_in_the_middle_of_a_payment() {
    let failed = |seed| {
        let failures = Trial::draw_with_deaths(seed).play(()).failures;
        (!failures.is_empty()).then(|| format!("{failures:?}\n  replay: {} --deaths", replay_command(seed)))
    };
    let failures: Vec<_> = (1..=200u64).into_par_iter().filter_map(failed).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

fn without_keepers(mut trial: Trial) -> Trial {
    trial.mischief.pranks.retain(|(.., prank)| !matches!(prank, Prank::Vouch));
    trial
}

/// Five seats cannot tell that three of them have only restarted. See `docs/known-issues.md`.
#[test]
#[should_panic(expected = "a ward waits for its keepers")]
fn and_though_no_keeper_comes_to_the_rest() {
    // A ward that waits leaves certificates on their way. The same seeds pass whole with keepers, above.
    let known = [PROGRESS, &["the last audit matches what payees hold"]].concat();
    let needs_keepers =
        |seed| breaks_only(&without_keepers(Trial::draw_with_deaths(seed)).play(()).failures, &known);
    let seeds: Vec<_> = (1..=200u64).into_par_iter().filter(|&seed| needs_keepers(seed)).collect();
    assert!(seeds.is_empty(), "a ward waits for its keepers in {seeds:?}");
}

#[test]
fn they_hold_too_with_old_copies_and_cheats_beside_dead_witnesses_and_for_a_steward_after_a_real_start() {
    let failed = |seed| {
        let trials = [
            ("--deaths --rivals", Trial::draw_with_deaths_and_rivals(seed)),
            ("--steward --cold", Trial::draw_cold(seed, Business::Keeping)),
            ("--growth --cold", Trial::draw_cold(seed, Business::Growing)),
        ];
        trials.into_iter().filter_map(move |(flags, trial)| {
            let failures = trial.play(()).failures;
            (!failures.is_empty())
                .then(|| format!("{failures:?}\n  replay: {} {flags}", replay_command(seed)))
        })
    };
    let failures: Vec<_> = (1..=8u64).into_par_iter().flat_map_iter(failed).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

/// One seat is dead. Others restart within minutes, and one of them is put back to a backup.
#[test]
fn a_ward_whose_keepers_vouch_goes_on_though_one_seat_is_dead_and_one_was_put_back() {
    let trial = || Trial::draw_with_deaths_and_rivals(920_954);
    assert_eq!(trial().with_marks().play(()).failures, [""; 0]);
    assert_eq!(trial().play(()).failures, [""; 0]);
}

/// Two seats are dead, and three others restart, one of them again after the keepers' first visit.
#[test]
fn and_though_two_seats_are_dead() {
    assert_eq!(Trial::draw_with_deaths_and_rivals(920_309).play(()).failures, [""; 0]);
}

/// One seat is dead, and handsets are lost and restored.
#[test]
fn an_affordable_payment_is_paid_among_deaths_and_rivals() {
    assert_eq!(Trial::draw_with_deaths_and_rivals(920_990).play(()).failures, [""; 0]);
}

#[test]
fn the_promises_hold_in_a_ward_that_is_large_enough_to_share_claims() {
    let verdicts: Vec<_> =
        (1..=8u64).into_par_iter().map(|seed| Trial::draw_in_a_crowd(seed).with_tills().play(())).collect();
    for (seed, Verdict { failures, .. }) in (1..).zip(&verdicts) {
        assert!(failures.is_empty(), "{failures:?}\n  replay: {} --crowd --tills", replay_command(seed));
    }
    // The bystanders pay nothing, and claim a round all the same.
    assert!(verdicts.iter().any(|verdict| verdict.coverage.claimed > 100));
}

/// Its seven relays stand in a line and share one channel. They start with no airtime in hand, and frames are played again.
#[test]
fn a_desk_is_ready_half_an_hour_after_a_whole_valley_has_started_on_one_channel() {
    let Trial { scenario, mut mischief, .. } = Trial::draw_cold(190, Business::Growing);
    let desk = scenario.handset_of(scenario.charter.named("steward").unwrap());
    // Each of these restarts the desk in its first seconds, which only throws the dice again.
    for second in 1..=16 {
        mischief.pranks = vec![(Time::from_secs(second), desk, Prank::Reboot)];
        let mut simulation = Simulation::new(&scenario, mischief.clone(), ());
        while simulation.now() < Time::from_secs(1800) && simulation.advance() {}
        let handset = simulation.handset(desk).unwrap();
        assert!(handset.desk().unwrap().is_ready(), "the desk is not ready");
    }
}

#[test]
fn the_promises_hold_though_two_witnesses_lie() {
    let failed = |seed| {
        let failures = Trial::draw_with_liars(seed).play(()).failures;
        (!failures.is_empty()).then(|| format!("{failures:?}\n  replay: {} --liars", replay_command(seed)))
    };
    let failures: Vec<_> = (1..=40u64).into_par_iter().filter_map(failed).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

/// In the last two, three of the ward's relays have clocks that are weeks ahead.
#[test]
fn the_promises_hold_though_several_relays_of_a_ward_forget_while_others_are_away_for_days() {
    let failed = |seed| {
        let failures = Trial::draw_with_calamity(seed).play(()).failures;
        (!failures.is_empty())
            .then(|| format!("{failures:?}\n  replay: {} --calamities", replay_command(seed)))
    };
    let failures: Vec<_> = (1..=8u64).into_par_iter().chain([201, 320]).filter_map(failed).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

/// In these the guess at a new relay's link to its neighbour is far better than the link.
#[test]
fn a_wrong_guess_at_a_new_relays_links_does_not_stop_its_neighbour_forwarding() {
    for seed in [236, 260, 622, 1083] {
        let failures = Trial::draw_for(seed, Business::Growing, None).play(()).failures;
        assert!(failures.is_empty(), "{failures:?}\n  replay: {} --growth", replay_command(seed));
    }
}

#[test]
fn the_storms_in_which_a_handset_could_send_and_was_never_reached_settle() {
    let deaths = [295, 728, 20037].map(|seed| (seed, Trial::draw_with_deaths(seed)));
    let steward = [192, 20416].map(|seed| (seed, Trial::draw_over(seed, true, None)));
    for (seed, trial) in deaths.into_iter().chain(steward) {
        let failures = trial.play(()).failures;
        assert!(failures.is_empty(), "seed {seed}: {failures:?}");
    }
}

/// In this valley `r3` keeps the market, and `r4` keeps `h2`'s home and is heard well at the market.
/// The handset takes itself to be at home, since it hears its home's keeper. A receipt that comes from the
/// other side is tried only by a relay that reaches the home and not the market, and never by that keeper.
#[test]
fn a_payer_who_hears_only_the_keeper_of_its_spot_gets_its_receipts() {
    let pay = |id: &str, payee: &str| Verb::Pay {
        id: id.into(),
        payer: "m2".into(),
        payee: payee.into(),
        amount: 100,
        handset: None,
    };
    let events = [
        (800.0, Verb::Off { node: "r3".into() }),
        (800.0, Verb::Off { node: "r5".into() }),
        (2000.0, Verb::Move { handset: "h2".into(), spot: "market".into() }),
        (20_000.0, pay("first", "m1")),
        (30_000.0, pay("second", "m3")),
        (40_000.0, pay("third", "m1")),
    ];
    let events = events.into_iter().map(|(t, verb)| Line { t, verb }).collect();
    let valley = Draft { events, ..Trial::draw_with_deaths(728).draft };
    let complaints = |seed| {
        let mut draft = valley.clone();
        (draft.settings.seed, draft.settings.end_s) = (seed, 2.0 * 86_400.0);
        let scenario = Scenario::found(&draft).unwrap();
        let run = Simulation::new(&scenario, Mischief::default(), ()).finish();
        let mut complaints = Vec::new();
        for payment in Fates::of(&scenario, &run.record).payments {
            let wait = payment.told.map(|(told, _)| told.since(payment.arrived.unwrap()));
            if wait.is_none_or(|wait| wait > Duration::from_secs(3600)) {
                complaints
                    .push(format!("seed {seed}: a payer saw pending for {wait:?} after the payee was paid"));
            }
        }
        complaints.extend(run.unsettled.iter().map(|node| format!("seed {seed}: {node:?} never settled")));
        complaints
    };
    let complaints: Vec<_> = (1..=8u64).into_par_iter().flat_map_iter(complaints).collect();
    assert!(complaints.is_empty(), "{complaints:#?}");
}

#[test]
fn the_promises_hold_among_clocks_that_are_never_put_right() {
    let failed = |seed| {
        let failures = Trial::draw_with_wrong_clocks(seed).play(()).failures;
        (!failures.is_empty())
            .then(|| format!("{failures:?}\n  replay: {} --wrong-clocks", replay_command(seed)))
    };
    let failures: Vec<_> = (1..=40u64).into_par_iter().filter_map(failed).collect();
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn tills_tell_the_truth_of_their_sales_and_refund_a_taking_once() {
    let verdicts = |seed| {
        let trials = [("", Trial::draw(seed)), (" --wrong-clocks", Trial::draw_with_wrong_clocks(seed))];
        trials.map(|(flag, trial)| {
            (format!("{}{flag} --tills", replay_command(seed)), trial.with_tills().play(()))
        })
    };
    let mut coverage = Coverage::default();
    for (replay, verdict) in (1..=24u64).into_par_iter().flat_map_iter(verdicts).collect::<Vec<_>>() {
        assert!(verdict.failures.is_empty(), "{:?}\n  replay: {replay}", verdict.failures);
        coverage += verdict.coverage;
    }
    assert!(coverage.sales_paid > 0 && coverage.refunds > 0, "{coverage:?}");
}

#[test]
fn a_payee_with_no_credit_can_soon_spend_a_payment_from_a_ward_with_dead_witnesses() {
    let failures = Trial::draw_with_deaths_and_rivals(1150).play(()).failures;
    assert!(failures.is_empty(), "{failures:?}");
}

/// In each the valley is so short of airtime that a curb takes over an hour to be decided.
#[test]
fn a_desk_that_is_short_of_airtime_has_its_curbs_heeded_within_two_hours() {
    for (seed, business) in [(393, Business::Keeping), (813_274, Business::Keeping), (229, Business::Growing)]
    {
        assert_eq!(Trial::draw_cold(seed, business).with_marks().play(()).failures, [""; 0], "{seed}");
    }
}

/// In each a payer who has been held up for hours signs while the audit runs.
#[test]
fn an_audit_gives_the_balances_of_its_moment_though_payments_are_made_while_it_runs() {
    assert_eq!(Trial::draw_cold(229, Business::Keeping).play(()).failures, [""; 0]);
    assert_eq!(Trial::draw_cold(289, Business::Keeping).with_marks().play(()).failures, [""; 0]);
}

/// A thief, a power cut and a move, with one seat that lies. The stories of bug 442 have the cases that wait for keepers.
#[test]
fn a_robbed_member_pays_with_the_new_key_after_a_power_cut() {
    assert_eq!(Trial::draw_cold(120, Business::Keeping).play(()).failures, [""; 0]);
}

#[test]
fn the_robbed_member_does_once_keepers_have_vouched() {
    let mut trial = Trial::draw_cold(120, Business::Keeping);
    let scenario = &trial.scenario;
    let sound = scenario.node_ids().filter(|&it| scenario.is_relay(it) && scenario.node(it).name != "r2");
    trial.mischief.pranks.extend(sound.map(|relay| (Time::from_secs(18_000), relay, Prank::VouchIfInDoubt)));
    trial.mischief.pranks.sort_by_key(|&(at, ..)| at);
    assert_eq!(trial.play(()).failures, [""; 0]);
}
