//! The first few hundred seeds of the swarm. `harrow swarm` plays any number.

use harrow_sim::swarm::{Business, Trial, replay_command};
use rayon::prelude::*;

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
fn the_storms_split_the_witnesses_votes() {
    let splits = (1..=60u64).into_par_iter().map(|seed| Trial::draw(seed).play(()).coverage.split);
    assert!(splits.sum::<usize>() > 0);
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

/// In these the guess at a new relay's link to its neighbour is far better than the link.
#[test]
fn a_wrong_guess_at_a_new_relays_links_does_not_stop_its_neighbour_forwarding() {
    for seed in [236, 260, 622, 1083] {
        let failures = Trial::draw_for(seed, Business::Growing, None).play(()).failures;
        assert!(failures.is_empty(), "{failures:?}\n  replay: {} --growth", replay_command(seed));
    }
}
