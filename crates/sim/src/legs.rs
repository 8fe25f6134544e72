//! Each payment's wait, cut into the phases of its journey, and why the slowest were last.

use std::fmt;

use harrow_base::{Duration, Time};
use harrow_node::{Purchase, Waiting};
use harrow_scenario::fates::Fate;
use harrow_scenario::figures::Waits;

use crate::journeys::{Journeys, Signing};

pub const PHASES: [&str; 9] =
    ["unsigned", "offering", "gathering", "queueing", "way out", "votes", "way back", "broadcast", "missed"];
const CAUSES: [&str; 7] = [
    "waited for takings",
    "behind the payer's own",
    "unsigned, awaiting witnesses",
    "held back for the market's queue",
    "payer left the market",
    "submitted more than once",
    "unpaid at the end",
];
/// A payee who lacks a certificate so long after a handset first passed it on has missed the broadcast.
const BROADCAST: Duration = Duration::from_secs(15);

pub struct Legs {
    pub asked: Time,
    /// For each of [`PHASES`]. A payment that never arrived stays in its last phase until the run ends.
    pub seconds: [f64; PHASES.len()],
    /// For each of [`CAUSES`].
    causes: [bool; CAUSES.len()],
}

impl Legs {
    /// `departures` are the times at which its handset left a place.
    pub fn of(fate: &Fate<Purchase>, journeys: &Journeys, departures: &[Time], ended: Time) -> Self {
        let (end, unseen) = (fate.arrived.unwrap_or(ended), Signing::default());
        let Signing { signed, waits } = journeys.signings.get(&fate.request).unwrap_or(&unseen);
        let order = signed.and_then(|(_, seq)| journeys.orders.get(&(fate.what.payer, seq)));
        let it = order.copied().unwrap_or_default();
        let (signed, missed) = (signed.map(|(at, _)| at), it.returned.map(|at| at + BROADCAST));
        let ends =
            [signed, it.taken, it.closed, it.submitted, it.voted, it.certified, it.returned, missed, None];
        let waited_for = |waiting| waits.iter().any(|&(_, it)| it == waiting);
        Self {
            asked: fate.asked,
            seconds: cut(fate.asked, ends, end),
            causes: [
                waited_for(Waiting::Funds),
                waited_for(Waiting::InLine),
                waited_for(Waiting::Witnesses),
                waited_for(Waiting::Market),
                departures.iter().any(|at| (fate.asked..end).contains(at)),
                it.submissions > 1,
                fate.arrived.is_none(),
            ],
        }
    }

    pub fn total(&self) -> f64 {
        self.seconds.iter().sum()
    }

    fn longest_phase(&self) -> usize {
        (0..PHASES.len())
            .max_by(|&one, &other| self.seconds[one].total_cmp(&self.seconds[other]))
            .unwrap_or(0)
    }
}

/// The phases' lengths, which add up to the whole wait. One whose end was not seen lasts until the next that was.
fn cut<const N: usize>(begin: Time, ends: [Option<Time>; N], end: Time) -> [f64; N] {
    let mut ends = ends.map(|at| at.unwrap_or(end));
    let mut next = end;
    for at in ends.iter_mut().rev() {
        next = next.min(*at).max(begin);
        *at = next;
    }
    let mut last = begin;
    ends.map(|at| at.since(std::mem::replace(&mut last, at)).as_secs_f64())
}

/// Some payments, the slowest first.
pub struct Group<'a>(Vec<&'a Legs>);

impl<'a> FromIterator<&'a Legs> for Group<'a> {
    fn from_iter<I: IntoIterator<Item = &'a Legs>>(legs: I) -> Self {
        let mut legs = Vec::from_iter(legs);
        legs.sort_by(|one, other| other.total().total_cmp(&one.total()));
        Self(legs)
    }
}

impl Group<'_> {
    pub fn waits(&self) -> Waits {
        self.0.iter().map(|legs| legs.total()).collect()
    }

    pub fn mean(&self, seconds: impl Fn(&Legs) -> f64) -> f64 {
        self.0.iter().fold(0.0, |sum, legs| sum + seconds(legs)) / self.0.len().max(1) as f64
    }

    pub fn slowest_hundredth(&self) -> Self {
        Self(self.0[..self.0.len().div_ceil(100)].to_vec())
    }

    fn percent(&self, counts: impl Fn(&Legs) -> bool) -> f64 {
        self.mean(|legs| if counts(legs) { 100.0 } else { 0.0 })
    }

    /// A row of seconds for each phase, and a column for each statistic.
    pub fn write_phases(&self, f: &mut fmt::Formatter, name: &str) -> fmt::Result {
        let title = format!("{name}: {} payments", self.0.len());
        write!(f, "{title:<34}{:>7}{:>7}{:>7}{:>7}{:>7}", "mean", "p50", "p90", "p99", "last")?;
        writeln!(f, "   slowest 1%: mean  longest in")?;
        let slowest = self.slowest_hundredth();
        for (phase, name) in PHASES.iter().chain(&["whole wait"]).enumerate() {
            let seconds = |legs: &Legs| legs.seconds.get(phase).copied().unwrap_or_else(|| legs.total());
            let waits: Waits = self.0.iter().map(|legs| seconds(legs)).collect();
            write!(f, "  {name:<32}{:>7.1}", self.mean(seconds))?;
            [50, 90, 99, 100].iter().try_for_each(|&it| write!(f, "{:>7.0}", waits.percentile(it)))?;
            write!(f, "{:>19.0}", slowest.mean(seconds))?;
            if phase < PHASES.len() {
                write!(f, "{:>11.0}%", slowest.percent(|legs| legs.longest_phase() == phase))?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    /// What befell the slowest hundredth, beside how often it befell any payment.
    pub fn write_causes(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<34}{:>12}{:>7}", "why the last were last", "slowest 1%", "all")?;
        let slowest = self.slowest_hundredth();
        CAUSES.iter().enumerate().try_for_each(|(cause, name)| {
            let [slowest, all] = [&slowest, self].map(|group| group.percent(|legs| legs.causes[cause]));
            writeln!(f, "  {name:<32}{slowest:>11.0}%{all:>6.1}%")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_add_up_to_the_wait_whatever_was_seen() {
        let cut = |ends: [Option<u64>; 4]| {
            cut(Time::from_secs(10), ends.map(|it| it.map(Time::from_secs)), Time::from_secs(50))
        };
        assert_eq!(cut([Some(12), Some(20), Some(45), None]), [2.0, 8.0, 25.0, 5.0]);
        assert_eq!(cut([Some(12), None, Some(45), None]), [2.0, 33.0, 0.0, 5.0], "one end was not seen");
        assert_eq!(cut([Some(12), None, None, None]), [2.0, 38.0, 0.0, 0.0], "it got no further");
        assert_eq!(cut([Some(3), Some(30), Some(20), Some(70)]), [0.0, 10.0, 0.0, 30.0], "out of order");
    }
}
