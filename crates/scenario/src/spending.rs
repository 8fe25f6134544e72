//! Airtime by purpose, with repeats apart from first copies.

use std::collections::BTreeMap;
use std::iter::Sum;

use harrow_base::radio::{Band, Purpose};

use crate::{Sent, Usage};

/// Seconds on the air. A frame's are shared out by the bytes of its parts, so each bears its share of the header.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spending(BTreeMap<Usage, f64>);

impl Spending {
    pub fn add(&mut self, frame: &Sent, band: &Band) {
        let weight: f64 = frame.purposes.iter().map(|&(_, bytes)| f64::from(bytes)).sum();
        for &(usage, bytes) in frame.purposes.iter().filter(|(_, bytes)| *bytes > 0) {
            *self.0.entry(usage).or_default() +=
                frame.airtime(band).as_secs_f64() * f64::from(bytes) / weight;
        }
    }

    /// In the order of the purposes, each one's first copies before its repeats.
    pub fn iter(&self) -> impl Iterator<Item = (Usage, f64)> {
        self.0.iter().map(|(&usage, &seconds)| (usage, seconds))
    }

    pub fn purposes(&self) -> impl Iterator<Item = Purpose> {
        itertools::Itertools::dedup(self.0.keys().map(|usage| usage.purpose))
    }

    pub fn seconds(&self, counts: impl Fn(Usage) -> bool) -> f64 {
        self.iter().filter(|&(usage, _)| counts(usage)).fold(0.0, |sum, (_, seconds)| sum + seconds)
    }
}

impl<'a> Sum<&'a Self> for Spending {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.flat_map(Self::iter).for_each(|(usage, seconds)| *sum.0.entry(usage).or_default() += seconds);
        sum
    }
}

/// As reports print it.
pub fn name_of(purpose: Purpose) -> &'static str {
    match purpose {
        Purpose::Orders => "orders",
        Purpose::Votes => "votes",
        Purpose::Certificates => "certificates",
        Purpose::Texts => "texts",
        Purpose::Acks => "receipts",
        Purpose::Retries => "recovery",
        Purpose::Upkeep => "upkeep",
        Purpose::HopAcks => "hop acks",
        Purpose::Routing => "routing",
        Purpose::Forwarded => "unknown",
    }
}
