//! How often a till shows a certificate to those who say that they have missed it. The question is short and anyone can
//! forge it. The answer goes to all in earshot or to the payer's ward, so one that a poser draws serves the true asker too.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;

use super::receipts::has_ample_airtime;
use crate::rules::Seq;
use crate::turn::{TokenBucket, Turn};

/// Each payment has a token bucket of this size and pace. While airtime is short, all first showings share
/// one more, and all repeats another.
const BURST: u32 = 8;
const INTERVAL: Duration = Duration::from_secs(300);
const PAYMENTS_MAX: usize = 32;

#[derive(Default)]
pub struct Showings {
    payments: BTreeMap<(MemberId, Seq), TokenBucket>,
    firsts: TokenBucket,
    repeats: TokenBucket,
}

fn token_at(bucket: &TokenBucket) -> Time {
    bucket.next_token_at(INTERVAL, BURST)
}

impl Showings {
    /// Says whether the certificate may be shown now, and counts that.
    pub fn draw(&mut self, turn: &Turn, payment: (MemberId, Seq)) -> bool {
        let now = turn.now;
        self.payments.retain(|_, it| it.next_token_at(INTERVAL, 1) > now);
        let is_repeat = self.payments.contains_key(&payment);
        let has_place = is_repeat || self.payments.len() < PAYMENTS_MAX;
        let shared = if is_repeat { &mut self.repeats } else { &mut self.firsts };
        let own = has_place.then(|| self.payments.entry(payment).or_default());
        let shared = (!has_place || !has_ample_airtime(turn)).then_some(shared);
        let buckets = [own, shared];
        let is_allowed = buckets.iter().flatten().all(|it| token_at(it) <= now);
        if is_allowed {
            buckets.into_iter().flatten().for_each(|it| it.draw(now, INTERVAL, BURST));
        }
        is_allowed
    }
}
