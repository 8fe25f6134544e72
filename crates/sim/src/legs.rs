//! Where in its journey a payment's wait is spent. The middle of that journey is read off the relays' disks.

use std::collections::BTreeMap;
use std::fmt;

use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_ledger::audit::{certificates, open_votes};
use harrow_ledger::rules::Seq;
use harrow_scenario::NodeId;
use harrow_scenario::fates::Fates;
use harrow_scenario::figures::{Seconds, Waits};

use crate::{Happening, Watcher, watcher};

const NAMES: [&str; 4] = ["  until signed", "  to the first vote", "  to the fifth vote", "  to the payee"];

/// When each number first had a vote, and a certificate.
#[derive(Default)]
pub struct Milestones {
    voted: BTreeMap<(MemberId, Seq), Time>,
    certified: BTreeMap<(MemberId, Seq), Time>,
}

impl Watcher for Milestones {
    #[inline]
    fn watch(&mut self, now: Time, _: Option<NodeId>, happening: Happening) {
        let Happening::Saved(writes) = happening else { return };
        let written = watcher::rows(writes);
        for (_, order) in open_votes(&written).into_iter().flatten() {
            self.voted.entry((order.payer, order.seq)).or_insert(now);
        }
        for certificate in certificates(&written).into_iter().flatten() {
            for (_, order) in certificate.certified() {
                self.certified.entry((order.payer, order.seq)).or_insert(now);
            }
        }
    }
}

/// The seconds that each completed payment spent on each leg, the slowest payment first.
pub struct Legs(Vec<[f64; NAMES.len()]>);

impl Milestones {
    pub fn legs(&self, fates: &Fates) -> Legs {
        let journeys = fates.certified.iter().filter_map(|(number, paid)| {
            let (asked, voted) = (fates.payments[paid.payment?].asked, *self.voted.get(number)?);
            let mut times = [asked, paid.signed?, voted, *self.certified.get(number)?, paid.received];
            // The first vote at this number may have been for a rival order, before this one was signed.
            times[2] = times[2].max(times[1]);
            Some(std::array::from_fn(|leg| times[leg + 1].since(times[leg]).as_secs_f64()))
        });
        let mut journeys: Vec<[f64; NAMES.len()]> = journeys.collect();
        journeys.sort_by(|one, other| other.iter().sum::<f64>().total_cmp(&one.iter().sum()));
        Legs(journeys)
    }
}

impl fmt::Display for Legs {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{:<30}{:>11}{:>11}{:>11}   mean in the slowest 1%",
            "legs of a completed payment", "p50", "p90", "p99"
        )?;
        let slowest = &self.0[..self.0.len().div_ceil(100)];
        for (leg, name) in NAMES.iter().enumerate() {
            let waits: Waits = self.0.iter().map(|legs| legs[leg]).collect();
            let [p50, p90, p99] = [50, 90, 99].map(|percent| Seconds(waits.percentile(percent)));
            let mean =
                Seconds(slowest.iter().map(|legs| legs[leg]).sum::<f64>() / slowest.len().max(1) as f64);
            write!(f, "\n{name:<30}{p50:>11}{p90:>11}{p99:>11}{mean:>25}")?;
        }
        Ok(())
    }
}
