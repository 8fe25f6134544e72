//! How brisk trade is within earshot, judged from the certificates that are overheard. It sets how long
//! a batch is gathered for: not at all on a quiet day.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::WardId;

use crate::papers::{Batch, Stamp};
use crate::turn::Turn;

/// Payments are counted over about this long.
const MEMORY: Duration = Duration::from_secs(120);
/// With fewer payments than this in memory, nobody is likely to join a batch.
const BRISK_PAYMENTS: f32 = 3.0;
const GATHERING: Duration = Duration::from_secs(25);
/// The scarcity above which batches are gathered for longer, however slow trade is.
const PINCH: f32 = 0.65;
const GATHERING_WHEN_SPENT: Duration = Duration::from_secs(35);
/// Receipts can wait and certificates cannot, so in a rush receipts are spread out by this much for
/// each payment in memory.
const RECEIPT_SPREAD_PER_PAYMENT: Duration = Duration::from_millis(40);
const RECEIPT_SPREAD_MAX: Duration = Duration::from_secs(45);

#[derive(Default)]
pub struct Bustle {
    payments: f32,
    counted_at: Time,
    /// Each ward's latest batch, to tell a repeat from news.
    latest: BTreeMap<WardId, (Stamp, usize)>,
}

impl Bustle {
    pub fn hear(&mut self, now: Time, batch: &Batch) {
        let (stamp, count) = (batch.stamp, batch.orders.len());
        let is_recent = now.since(stamp.time()).max(stamp.time().since(now)) < MEMORY;
        let is_news = |latest: &(Stamp, usize)| stamp >= latest.0 && (stamp, count) != *latest;
        if is_recent && self.latest.get(&batch.ward).is_none_or(is_news) {
            self.latest.insert(batch.ward, (stamp, count));
            (self.payments, self.counted_at) = (self.payments(now) + count as f32, now);
        }
    }

    fn payments(&self, now: Time) -> f32 {
        self.payments * libm::expf(-now.since(self.counted_at).div_duration_f32(MEMORY))
    }

    pub fn is_brisk(&self, now: Time) -> bool {
        self.payments(now) >= BRISK_PAYMENTS
    }

    /// Whether the ward has been heard to certify anything lately.
    pub fn is_answering(&self, now: Time, ward: WardId) -> bool {
        self.latest.get(&ward).is_some_and(|(stamp, _)| now.since(stamp.time()) < MEMORY)
    }

    /// Whether the relays nearby are too short of airtime for batches of one.
    pub fn is_pinched(&self, turn: &Turn) -> bool {
        turn.carrier.scarcity() > PINCH
    }

    pub fn gathering(&self, turn: &Turn) -> Duration {
        let for_company = if self.is_brisk(turn.now) { GATHERING } else { Duration::ZERO };
        let pinch = (turn.carrier.scarcity() - PINCH).max(0.0) / (1.0 - PINCH);
        for_company.max(GATHERING_WHEN_SPENT.mul_f32(pinch))
    }

    pub fn receipt_spread(&self, now: Time) -> Duration {
        RECEIPT_SPREAD_PER_PAYMENT.mul_f32(self.payments(now)).min(RECEIPT_SPREAD_MAX)
    }
}
