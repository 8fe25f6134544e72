//! A payer's side of the rendezvous channel: offer the order until an aggregator acks it, or become one.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Channel, Class, Key, MemberId};
use rand::Rng;

use super::{Aggregator, Lease};
use crate::message::{BlockAck, Message, Subject};
use crate::papers::SignedOrder;
use crate::params::{
    ACK_DELAY, LEASE_MAX, OFFER_GAP, OFFER_WAIT, OFFERS_UNANSWERED, STALL_OFFERS_UNANSWERED,
};
use crate::turn::Turn;
use crate::wallet::pacing::Pacing;

/// A rival that keeps acking others and never this order is a cheat, or out of this handset's range.
const OFFERS_MAX: u32 = 24;
/// An offer that has not found the channel clear by then is queued afresh.
const QUEUE_WAIT: Duration = Duration::from_secs(60);

pub struct Offer {
    order: SignedOrder,
    is_stall: bool,
    stage: Stage,
    due: Time,
    /// In all, and since an aggregator was last heard.
    sent: u32,
    unanswered: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Resting,
    Queued,
    AwaitingAck,
}

impl Offer {
    pub fn due(&self) -> Time {
        self.due
    }

    /// A stall is on the rendezvous channel only for as long as an ack takes.
    pub fn is_listening(&self) -> bool {
        self.stage == Stage::AwaitingAck || !self.is_stall
    }

    fn key(&self) -> Key {
        Subject::Offer(self.order.order.payer).key()
    }

    fn patience(&self) -> u32 {
        if self.is_stall { STALL_OFFERS_UNANSWERED } else { OFFERS_UNANSWERED }
    }
}

/// What an ack says of an order: enough to tell it from the same payer's last.
pub fn ack_of(order: &SignedOrder) -> (MemberId, u8) {
    let last = order.ahead.iter().flatten().last().unwrap_or(&order.order);
    (last.payer, (last.seq % (1 << BlockAck::SEQ_BITS)) as u8)
}

impl Aggregator {
    pub(super) fn offer(&mut self, turn: &mut Turn, order: SignedOrder, is_stall: bool) {
        self.withdraw(turn, order.order.payer);
        self.offers.push(Offer {
            order,
            is_stall,
            stage: Stage::Resting,
            due: turn.now,
            sent: 0,
            unanswered: 0,
        });
    }

    /// Stops offering this payer's order.
    pub fn withdraw(&mut self, turn: &mut Turn, payer: MemberId) {
        self.offers
            .extract_if(.., |offer| offer.order.order.payer == payer)
            .for_each(|offer| turn.cancel(offer.key()));
    }

    /// The parcel with this key has gone on the air.
    pub fn handle_sent(&mut self, now: Time, key: Key) {
        for offer in self.offers.iter_mut().filter(|offer| offer.key() == key) {
            (offer.stage, offer.due) = (Stage::AwaitingAck, now + OFFER_WAIT);
            (offer.sent, offer.unanswered) = (offer.sent + 1, offer.unanswered + 1);
        }
    }

    pub(super) fn tend_offers(&mut self, turn: &mut Turn, pacing: &Pacing) {
        let (now, to) = (turn.now, Address::Broadcast(Channel::Rendezvous(self.ward)));
        let is_in_vain =
            |it: &Offer| it.due <= now && (it.unanswered >= it.patience() || it.sent >= OFFERS_MAX);
        // A handset has one receiver, and on the rendezvous channel it would miss the reply.
        let awaits_reply = self.awaits_reply();
        self.offers.iter_mut().for_each(|offer| offer.is_stall |= awaits_reply);
        if self.offers.iter().any(is_in_vain) && !awaits_reply {
            self.open_collection(turn, pacing, self.offers.iter().any(|it| it.sent >= OFFERS_MAX));
        }
        if self.collection.is_some() {
            for offer in core::mem::take(&mut self.offers) {
                turn.cancel(offer.key());
                if !self.collect(turn, offer.order) {
                    self.offers.push(Offer { stage: Stage::Resting, ..offer });
                }
            }
        }
        for offer in self.offers.iter_mut().filter(|offer| offer.due <= now) {
            // An aggregator that is heard and does not ack is short of channel, and offering sooner would not help.
            let is_crowded = offer.sent > offer.unanswered;
            if offer.stage == Stage::AwaitingAck && (offer.is_stall || is_crowded) {
                (offer.stage, offer.due) = (
                    Stage::Resting,
                    turn.after_about(
                        OFFER_GAP.after(offer.sent - offer.unanswered.min(STALL_OFFERS_UNANSWERED)),
                    ),
                );
            } else {
                turn.send(to, Class::Standard, &Message::Offer { order: offer.order });
                (offer.stage, offer.due) = (Stage::Queued, now + QUEUE_WAIT);
            }
        }
    }

    pub(super) fn hear_ack(&mut self, turn: &mut Turn, ack: &BlockAck) -> bool {
        let was_offering = !self.offers.is_empty();
        let until = turn.now + Duration::from_secs(ack.lease_s.into()).min(LEASE_MAX);
        for offer in
            self.offers.extract_if(.., |offer| offer.sent > 0 && ack.taken.contains(&ack_of(&offer.order)))
        {
            turn.cancel(offer.key());
            self.leases.push(Lease { payer: offer.order.order.payer, until });
        }
        for offer in &mut self.offers {
            offer.unanswered = 0;
            // The post is vacant, and whoever speaks first has it.
            if ack.is_closed && !offer.is_stall {
                (offer.unanswered, offer.due) =
                    (offer.patience(), turn.now + ACK_DELAY.mul_f32(turn.dice.random()));
            } else if offer.stage == Stage::Queued {
                offer.due = turn.now + QUEUE_WAIT;
            }
        }
        was_offering
    }
}
