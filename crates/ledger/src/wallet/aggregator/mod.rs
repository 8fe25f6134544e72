//! Batching. A ward's payers meet on its rendezvous channel, and one of them is the *aggregator* of each batch.
//!
//! 1. A payer offers its order (`offering`). If no aggregator answers, it becomes one.
//! 2. The aggregator acks offers, and closes the batch when `pacing` says so (`collecting`). Its ack is a lease:
//!    until that runs out, the aggregator owns the order's retries and the payer has none.
//! 3. It sends the batch to the ward, and makes the reply into a certificate, which it announces (`dispatch`).
//! 4. While a batch is overdue, the ward's other batches wait and grow (`window`).
//!
//! An aggregator is trusted with nothing. Orders and certificates are signed, so the worst that it can do is delay.

mod collecting;
mod dispatch;
mod offering;
mod window;

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{MemberId, WardId};

use self::collecting::Collection;
use self::dispatch::{Announcement, Batch};
use self::offering::Offer;
use super::pacing::Pacing;
use crate::message::Message;
use crate::papers::{SignedOrder, Submission};
use crate::params::PATIENCE_USEFUL;
use crate::turn::{Turn, earliest};

/// What a purse hands over to be put to the ward.
#[derive(Clone, Debug)]
pub enum Handover {
    /// An order that goes alone relies on no other handset.
    Order { order: SignedOrder, is_alone: bool, is_repeated: bool },
    /// An order for a round after the first, with its grounds. It always goes alone.
    Ballot(Submission),
}

/// Somebody answers for this payer's order until then.
pub struct Lease {
    pub payer: MemberId,
    pub until: Time,
}

/// One handset's part in one ward's batching.
pub struct Aggregator {
    pub ward: WardId,
    offers: Vec<Offer>,
    collection: Option<Collection>,
    batches: Vec<Batch>,
    announcements: Vec<Announcement>,
    /// Until then the ward has an overdue batch, and is sent no new one.
    paused_until: Time,
    /// For the wallet to pass on to its purses.
    pub leases: Vec<Lease>,
}

impl Aggregator {
    pub fn new(ward: WardId) -> Self {
        let (offers, batches, announcements, leases) = Default::default();
        Self { ward, offers, collection: None, batches, announcements, paused_until: Time::ZERO, leases }
    }

    pub fn take(&mut self, turn: &mut Turn, handover: Handover, pacing: &Pacing, is_stall: bool) {
        match handover {
            Handover::Ballot(submission) => self.dispatch(turn, Batch::of_ballot(turn.now, submission)),
            Handover::Order { order, is_alone, is_repeated } => {
                let patience = pacing.patience(turn, self.ward);
                #[rustfmt::skip] harrow_base::count("handover", u32::from(is_alone) + 2 * u32::from(patience < PATIENCE_USEFUL) + 10 * u32::from(turn.carrier.is_at_market()) + 100 * u32::from(is_repeated), 0.0); // PROBE
                if !is_alone && self.collect(turn, order) {
                } else if is_alone || patience < PATIENCE_USEFUL {
                    self.close(
                        turn,
                        [order].into(),
                        turn.now + if is_alone { patience } else { Default::default() },
                        is_repeated,
                    );
                } else {
                    self.offer(turn, order, is_stall);
                }
            }
        }
    }

    /// Says whether anything came of it.
    pub fn handle_message(&mut self, turn: &mut Turn, message: &Message) -> bool {
        match message {
            Message::Offer { order } if turn.charter.member(order.order.payer).ward == self.ward => {
                self.collection.is_some() && self.collect(turn, *order)
            }
            Message::Taken { ack } if ack.ward == self.ward => {
                self.hear_rival(turn, ack) | self.hear_ack(turn, ack)
            }
            Message::Delayed { renewal } if renewal.ward == self.ward => self.hear_renewal(turn, renewal),
            Message::Answered { ward, .. } if *ward == self.ward => {
                self.hear_answered(turn) | self.release_collection(turn)
            }
            // Only a certificate that has just been made is announced with the congestion.
            Message::Certified { certificate, congestion: Some(_) }
                if certificate.batch.ward == self.ward =>
            {
                self.hear_answered(turn)
            }
            Message::Spoiled { batch } => self.hear_spoiled(turn, *batch),
            _ => false,
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, pacing: &mut Pacing) {
        self.tend_offers(turn, pacing);
        self.tend_collection(turn, pacing);
        self.tend_batches(turn, pacing);
    }

    pub fn due(&self) -> Option<Time> {
        earliest([
            self.offers.iter().map(Offer::due).min(),
            self.collection.as_ref().map(Collection::due),
            self.batches.iter().map(Batch::due).min(),
            self.announcements.iter().map(Announcement::due).min(),
        ])
    }

    pub fn awaits_reply(&self) -> bool {
        self.batches.iter().any(|batch| batch.due() < Time::NEVER)
    }

    pub fn is_on_rendezvous(&self) -> bool {
        self.collection.is_some() || self.offers.iter().any(Offer::is_listening)
    }
}
