//! Each payment's wait, cut into the phases of its journey, and why the slowest were last.

use std::collections::BTreeMap;
use std::fmt;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::rules::Seq;
use harrow_node::{Purchase, Waiting};
use harrow_scenario::fates::{Certified, Fate, Fates};
use harrow_scenario::figures::Waits;

use crate::journeys::{Journeys, Signing};

pub const PHASES: [&str; 10] = [
    "unfunded",
    "unsigned",
    "offering",
    "gathering",
    "queueing",
    "way out",
    "votes",
    "way back",
    "broadcast",
    "missed",
];
const CAUSES: [&str; 7] = [
    "waited for proof of takings",
    "behind the payer's own",
    "unsigned, awaiting witnesses",
    "held back for the market's queue",
    "payer left the market",
    "submitted more than once",
    "unpaid at the end",
];
/// A payee who lacks a certificate so long after a handset first passed it on has missed the broadcast.
const BROADCAST: Duration = Duration::from_secs(15);

/// What each member could spend, and from when.
pub struct Funds<'a> {
    fates: &'a Fates<'a>,
    /// For each member, the limit and then each taking as it came, added up.
    sums: BTreeMap<MemberId, Vec<(Time, i128)>>,
}

impl<'a> Funds<'a> {
    pub fn of(fates: &'a Fates<'a>, charter: &Charter) -> Self {
        let (mut takings, mut sums) = (Vec::from_iter(fates.certified.values()), BTreeMap::new());
        takings.sort_by_key(|it| it.received);
        for &Certified { taking, received, .. } in takings {
            let limit = || vec![(Time::ZERO, charter.member(taking.payee).credit_limit.into())];
            let sums: &mut Vec<_> = sums.entry(taking.payee).or_insert_with(limit);
            sums.push((received, sums[sums.len() - 1].1 + i128::from(taking.amount)));
        }
        Self { fates, sums }
    }

    /// When takings came to cover a payment at this number, or after all the payer's others.
    fn covered_at(&self, purchase: &Purchase, seq: Option<Seq>) -> Option<Time> {
        let earlier =
            self.fates.certified.range((purchase.payer, 0)..(purchase.payer, seq.unwrap_or(Seq::MAX)));
        let needed: i128 =
            earlier.map(|(_, it)| it.taking.amount).chain([purchase.amount]).map(i128::from).sum();
        self.sums.get(&purchase.payer)?.iter().find(|(_, sum)| *sum >= needed).map(|&(at, _)| at)
    }
}

pub struct Legs {
    pub asked: Time,
    /// For each of [`PHASES`]. A payment that never arrived stays in its last phase until the run ends.
    pub seconds: [f64; PHASES.len()],
    /// For each of [`CAUSES`].
    causes: [bool; CAUSES.len()],
}

impl Legs {
    /// `departures` are the times at which its handset left a place.
    pub fn of(
        fate: &Fate<Purchase>,
        journeys: &Journeys,
        funds: &Funds,
        departures: &[Time],
        ended: Time,
    ) -> Self {
        let (end, unseen) = (fate.arrived.unwrap_or(ended), Signing::default());
        let Signing { signed, waits } = journeys.signings.get(&fate.request).unwrap_or(&unseen);
        let order = signed.and_then(|(_, seq)| journeys.orders.get(&(fate.what.payer, seq)));
        let it = order.copied().unwrap_or_default();
        let funded = funds.covered_at(fate.what, signed.map(|(_, seq)| seq)).or(Some(fate.asked));
        let (signed, missed) = (signed.map(|(at, _)| at), it.returned.map(|at| at + BROADCAST));
        let ends = [
            funded,
            signed,
            it.taken,
            it.closed,
            it.submitted,
            it.voted,
            it.certified,
            it.returned,
            missed,
            None,
        ];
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

    /// The wait from when its payer could afford it.
    pub fn once_funded(&self) -> f64 {
        self.seconds[1..].iter().sum()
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

    pub fn waits_once_funded(&self) -> Waits {
        self.0.iter().map(|legs| legs.once_funded()).collect()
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
