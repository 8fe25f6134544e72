//! For tests that are expected to fail, so that no other failure passes for the known one.

use std::fmt::Display;

/// The promises that something ends. A run that stops too soon breaks them, so a test that allows them needs a twin in
/// which the same run is given the time or the help that it lacks.
pub const PROGRESS: &[&str] = &[
    "nothing stays pending",
    "an affordable payment is paid",
    "every balance is checked in the end",
    "a payment that five witnesses voted for reaches its payee",
    "no text is lost",
    "a stored text is acknowledged",
    "an unchecked balance catches up in the end",
    "every node settles",
    "every account can pay again",
];

/// Only the tests of a growing exchange meet it.
#[allow(dead_code)]
pub const LEAVING: &str = "a member who is leaving has left if, and only if, they stand at zero";

/// Whether any of the `known` promises is broken. Any other failure panics, in words that no test expects.
#[track_caller]
pub fn breaks_only(failures: &[impl Display], known: &[&str]) -> bool {
    let is_known = |failure: &String| {
        let breach = failure.strip_prefix("broken: ").unwrap_or_default();
        known.contains(&breach) || breach.split_once(" (").is_some_and(|(it, _)| known.contains(&it))
    };
    let others = Vec::from_iter(failures.iter().map(ToString::to_string).filter(|it| !is_known(it)));
    assert!(others.is_empty(), "beyond the known bug: {others:?}");
    !failures.is_empty()
}

/// The same in a jam on one channel, which can keep the heir from signing. Their changes and their audit are then never made.
#[allow(dead_code)]
#[track_caller]
pub fn delays_heir_or_breaks_only(failures: &[String], known: &[&str]) -> bool {
    const REASONS: [&str; 2] = [
        "a task was turned away: this handset is not the steward's",
        "a task was turned away: the relays have yet to confirm that this desk knows every amendment",
    ];
    const UNMADE: [&str; 3] = [
        "the old steward's desk is closed",
        "the desk sees every amendment in force",
        "the audit over the radio matches the relays' disks",
    ];
    let is_heir_early =
        |it: &&String| REASONS.iter().any(|why| it.starts_with(why)) && it.contains("first heir at");
    let (early, others): (Vec<_>, Vec<_>) = failures.iter().partition(is_heir_early);
    breaks_only(&others, &[known, if early.is_empty() { &[] } else { &UNMADE }].concat()) || !early.is_empty()
}
