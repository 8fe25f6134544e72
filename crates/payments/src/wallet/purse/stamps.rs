//! Fetching the exact stamp of a part payment, where a sale's [settlement](crate::wallet::settlement) turns on it.
//!
//! A reissued certificate bears the earliest stamp of its orders, which can put a part before a refund that it followed. One
//! that is reissued alone bears its own. So the till asks for those parts again, one at a time, and meanwhile cannot tell.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::Held;

use super::Purse;
use crate::message::Request;
use crate::parameters::backfill::STAMP_TRIES_MAX;
use crate::query::{self, Query};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::pairing::number_borne_by;

#[derive(Default)]
pub(in crate::wallet) struct Stamps {
    /// How many refunds there were, and how many takings had been recovered, when the parts were last sought.
    sought_at: Option<(usize, usize)>,
    /// The next is last.
    wanted: Vec<(MemberId, Seq)>,
    query: Option<Query>,
}

impl Stamps {
    pub fn due(&self) -> Option<Time> {
        self.query.map(|it| it.due)
    }

    /// The till holds this payment with its own stamp.
    pub fn note_arrival(&mut self, now: Time, payment: (MemberId, Seq)) {
        self.wanted.retain(|&it| it != payment);
        self.query = (!self.wanted.is_empty()).then(|| Query::at(now));
    }

    pub fn wants(&self, payment: (MemberId, Seq)) -> bool {
        self.wanted.contains(&payment)
    }
}

impl Purse {
    pub(super) fn tend_stamps(&mut self, turn: &mut Turn) {
        let counts = Some((self.count_refunds(), self.till.recovered_since_start));
        let is_backfilling = self.till.drawers.iter().any(|drawer| drawer.backfill.is_running());
        if self.till.stamps.sought_at != counts && !is_backfilling {
            let wanted = self.rough_parts(turn.charter);
            let query = (!wanted.is_empty()).then(|| Query::at(turn.now));
            self.till.stamps = Stamps { sought_at: counts, wanted, query };
        }
        let Stamps { wanted, query, .. } = &mut self.till.stamps;
        let Some(attempt) = query.as_mut().and_then(|it| it.poll(turn)) else { return };
        let payment @ (payer, _) = *wanted.last().expect("a query is for some payment");
        query::ask(
            turn,
            turn.charter.member(payer).ward,
            Request::Reissue(([payment].into(), None)),
            attempt,
        );
        // One that no witness can supply must not hide the rest.
        wanted.rotate_right(1);
        if attempt.number + 1 >= STAMP_TRIES_MAX {
            tracing::warn!(
                member = self.member.0,
                parts = wanted.len(),
                "no witness has dated some part payments"
            );
            *query = None;
        }
    }

    /// Those whose stamps may be too early, and whose sales have another part that was refunded.
    fn rough_parts(&self, charter: &Charter) -> Vec<(MemberId, Seq)> {
        let mut refunded = BTreeMap::<_, Vec<_>>::new();
        for entry in self.given_back().into_iter().map(|it| it.entry) {
            let held = self.till.held(entry.customer, entry.seq);
            let sale = held.and_then(|it| number_borne_by(&it.taking, charter));
            sale.into_iter().for_each(|it| refunded.entry(it).or_default().push((entry.customer, entry.seq)));
        }
        let is_wanted = |&(payment, held): &(&_, &Held)| {
            let mut parts =
                number_borne_by(&held.taking, charter).and_then(|it| refunded.get(&it)).into_iter().flatten();
            parts.any(|other| other != payment) && held.has_rough_stamp(charter)
        };
        let takings = self.till.drawers.iter().filter(|_| !refunded.is_empty()).flat_map(|it| it.held.iter());
        takings.filter(|(_, held)| held.is_recovered).filter(is_wanted).map(|(&payment, _)| payment).collect()
    }
}
