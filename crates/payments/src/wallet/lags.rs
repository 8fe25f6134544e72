//! Flow control for a payee whom many pay from home at once, as with dues.
//!
//! The way to one handset carries about a hundred showings an hour, however few payments each has. The relays at the payers'
//! end are idle, and word of a jam takes most of an hour. But neighbours hear each shared certificate called out, and later its
//! receipts, so they can all time the payee's *lag*. A village then sends that payee its batches further apart than that, so
//! it has about one showing in flight. The slower the payee, the fuller the batches. Nothing here is verified: a cheat can only delay.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;

use super::gossip::are_neighbours;
use super::purse::shared_fence::phase;
use crate::message::Paid;
use crate::papers::{Certificate, Reference};
use crate::parameters::lags::{LAG_MIN, LAG_RETAINED, MEMORY, PERIOD_LAGS, PERIOD_MAX, SHOWINGS_MAX};
use crate::turn::Turn;

/// The showings that neighbours have lately shared, oldest first.
#[derive(Default)]
pub struct Lags(VecDeque<Showing>);

struct Showing {
    batch: Reference,
    payee: MemberId,
    payers: Vec<MemberId>,
    heard_at: Time,
    /// Once its receipts have come, how long that took, smoothed.
    lag: Option<Duration>,
}

impl Lags {
    /// The certificate has been called out away from any market.
    pub fn hear_certificate(&mut self, turn: &Turn, certificate: &Certificate) {
        let mut payers_of = BTreeMap::<_, Vec<_>>::new();
        for (_, order) in certificate.backed() {
            order.payment().inspect(|(payee, _)| payers_of.entry(*payee).or_default().push(order.payer));
        }
        payers_of.values_mut().for_each(Vec::dedup);
        // A lone payer's receipt is not said aloud, and a neighbour reads its receipts out on another channel.
        payers_of.retain(|&payee, it| it.len() > 1 && !are_neighbours([payee, it[0]], turn.charter));
        for (payee, payers) in payers_of {
            let batch = certificate.batch.reference();
            if !self.0.iter().any(|it| (it.batch, it.payee) == (batch, payee)) {
                self.0.drain(..(self.0.len() + 1).saturating_sub(SHOWINGS_MAX));
                self.0.push_back(Showing { batch, payee, payers, heard_at: turn.now, lag: None });
            }
        }
    }

    pub fn hear_receipts(&mut self, now: Time, paid: &[Paid]) {
        let is_answered = |it: &Showing| paid.iter().any(|paid| it.payers.contains(&paid.payer));
        let Some(place) = self.0.iter().rposition(is_answered).filter(|&it| self.0[it].lag.is_none()) else {
            return;
        };
        let before = self.of_payee(now, self.0[place].payee).find_map(|it| it.lag).unwrap_or_default();
        let showing = &mut self.0[place];
        showing.lag = Some(now.since(showing.heard_at).max(before.mul_f32(LAG_RETAINED)));
    }

    /// Newest first.
    fn of_payee(&self, now: Time, payee: MemberId) -> impl Iterator<Item = &Showing> {
        self.0.iter().rev().filter(move |it| it.payee == payee && now.since(it.heard_at) < MEMORY)
    }

    /// How long the payee takes to answer, if it has fallen behind. One showing is no evidence of that: it may have been lost,
    /// or its receipts missed. Nor is one that a later one has passed.
    pub fn of(&self, now: Time, payee: MemberId) -> Option<Duration> {
        let unanswered = || self.of_payee(now, payee).take_while(|it| it.lag.is_none());
        let answered = self.of_payee(now, payee).find_map(|it| it.lag).filter(|&it| it >= LAG_MIN);
        let is_behind =
            self.of_payee(now, payee).count() > 1 && answered.is_some() || unanswered().count() > 1;
        let silence = unanswered().last().map(|it| now.since(it.heard_at));
        answered.max(silence).filter(|&it| is_behind && it >= LAG_MIN)
    }
}

/// When the member's village next begins a batch for a payee with this lag. The periods are powers of two apart, so neighbours
/// who have timed it differently still meet.
pub fn slot_after(turn: &Turn, member: MemberId, lag: Duration, earliest: Time) -> Time {
    let (charter, sites) = (turn.charter, &turn.charter.survey.sites);
    let home = &sites[charter.handset(charter.member(member).handset).home.index()];
    let village = sites.iter().position(|it| it.village == home.village).expect("the home is a site");
    let halvings = (PERIOD_MAX.as_secs() / (lag * PERIOD_LAGS).as_secs()).max(1).ilog2();
    let period = PERIOD_MAX / (1 << halvings);
    let date = turn.carrier.date(earliest) + phase(PERIOD_MAX, village as u16);
    earliest + Time::from_secs((date.as_secs() + 1).next_multiple_of(period.as_secs())).since(date)
}
