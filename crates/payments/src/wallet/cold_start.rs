//! A market that opens as its handsets start.
//!
//! A handset that has just started takes 25 minutes to earn what an aggregator spends. If all have, no offer is answered, each
//! payer spends what it earns on offering again, and none can ever afford the job. So such a handset keeps its payments to
//! itself, until it has saved enough or has heard that others are getting batches certified.

use alloc::collections::BTreeMap;

use harrow_base::Duration;

use super::MARKET_CLERKS_RESERVE;
use super::purse::shared_fence::is_in_large_crowd;
use crate::papers::{Certificate, Reference};
use crate::parameters::cold_start::{CERTIFIED_MIN, WAIT_MAX};
use crate::turn::Turn;

#[derive(Default)]
pub struct ColdStart {
    /// The first batches that have been called out since the start, and how many payments each has.
    certified: BTreeMap<Reference, usize>,
    has_saved: bool,
}

impl ColdStart {
    pub fn hear_certificate(&mut self, certificate: &Certificate) {
        if !self.has_heard_trade() && certificate.batch.payments() > 0 {
            self.certified.insert(certificate.batch.reference(), certificate.batch.payments());
        }
    }

    fn has_heard_trade(&self) -> bool {
        self.certified.values().sum::<usize>() >= CERTIFIED_MIN
    }

    pub fn note_reserve(&mut self, turn: &Turn) {
        self.has_saved |= turn.carrier.reserve() >= MARKET_CLERKS_RESERVE;
    }

    /// Whether a payment that has waited this long is to wait on.
    pub fn holds(&self, turn: &Turn, waited: Duration) -> bool {
        !self.has_saved && !self.has_heard_trade() && waited < WAIT_MAX && is_in_large_crowd(turn)
    }
}
