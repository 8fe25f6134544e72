//! An aggregator's side of the rendezvous channel: ack offers, and close the batch when it is due or full.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Channel, Class};
use rand::Rng;

use super::offering::ack_of;
use super::{Aggregator, Lease};
use crate::message::{BlockAck, Message, Subject};
use crate::papers::{Batch, SignedOrder};
use crate::params::{ACK_DELAY, LEASE_SLACK};
use crate::turn::Turn;
use crate::wallet::pacing::{Pacing, departure};

/// An ack names those offered within this, so that one lost ack costs nobody a second offer.
const ACK_MEMORY: Duration = Duration::from_millis(6000);
const ACKED_MAX: usize = 8;

pub struct Collection {
    /// Each payer's order, when it first came, and when it was last offered.
    orders: Vec<(SignedOrder, Time, Time)>,
    tiebreak: u8,
    /// A rival has ignored this handset's offers, so it does not give way again.
    was_ignored: bool,
    patience: Duration,
    /// What is left of a lease once the batch has left.
    trip_allowance: Duration,
    leaves_at: Time,
    /// When it would have left, if it is being held back.
    ready_at: Option<Time>,
    ack_due: Option<Time>,
}

impl Collection {
    pub fn due(&self) -> Time {
        self.ack_due.map_or(self.leaves_at, |due| due.min(self.leaves_at))
    }

    fn rank(&self) -> (u8, u8) {
        (self.orders.len() as u8, self.tiebreak)
    }

    fn size(&self) -> usize {
        self.orders.iter().map(|(order, ..)| order.chain().len()).sum()
    }

    /// Whether another whole chain might not fit.
    fn is_full(&self) -> bool {
        self.size() + SignedOrder::AHEAD_MAX >= Batch::ORDERS_MAX.min(harrow_base::knob(4, 64.0) as usize)
    }
}

impl Aggregator {
    pub(super) fn open_collection(&mut self, turn: &mut Turn, pacing: &Pacing, was_ignored: bool) {
        let (to, patience) = (Address::Ward(self.ward), pacing.patience(turn, self.ward));
        let trip_allowance = turn.overdue_at(to, Class::Expedited, 0).since(turn.now).mul_f32(1.5)
            + LEASE_SLACK
            + patience / 2;
        self.collection.get_or_insert(Collection {
            orders: Vec::new(),
            tiebreak: turn.dice.random(),
            was_ignored,
            patience,
            trip_allowance,
            leaves_at: turn.now + patience,
            ready_at: None,
            // The first ack tells the others that the post is taken.
            ack_due: Some(turn.now),
        });
    }

    /// Offers are not checked, since each check takes a handset seconds. The ward says if their sum is false.
    pub(super) fn collect(&mut self, turn: &mut Turn, order: SignedOrder) -> bool {
        let (now, payer) = (turn.now, order.order.payer);
        let Some(collection) = &mut self.collection else { return false };
        match collection.orders.iter().position(|(other, ..)| other.order.payer == payer) {
            _ if collection.is_full() || !order.signature.is_point() => return false,
            Some(place) => collection.orders[place] = (order, collection.orders[place].1, now),
            None => collection.orders.push((order, now, now)),
        }
        let arrivals = collection.orders.iter().map(|&(_, at, _)| at);
        if collection.ready_at.is_none() {
            let patience = collection.patience.mul_f32(if collection.is_full() {
                harrow_base::knob(2, 0.25)
            } else {
                1.0
            });
            collection.leaves_at = collection.leaves_at.min(departure(now, arrivals, patience).max(now));
        }
        collection.ack_due.get_or_insert(now + ACK_DELAY.mul_f32(turn.dice.random_range(0.3..1.0)));
        self.leases.push(Lease { payer, until: collection.leaves_at + collection.trip_allowance });
        true
    }

    pub(super) fn tend_collection(&mut self, turn: &mut Turn, _pacing: &Pacing) {
        self.hold_collection(turn);
        let Some(collection) = &mut self.collection else { return };
        let (now, is_closed) = (turn.now, turn.now >= collection.leaves_at || collection.is_full());
        if collection.ack_due.take_if(|due| *due <= now || is_closed).is_some() {
            let mut latest: Vec<_> =
                collection.orders.iter().filter(|(.., at)| now.since(*at) < ACK_MEMORY).collect();
            latest.sort_by_key(|&&(.., at)| core::cmp::Reverse(at));
            let ack = BlockAck {
                ward: self.ward,
                rank: collection.rank(),
                lease_s: (collection.leaves_at + collection.trip_allowance).since(now).as_secs() as u32,
                is_closed,
                taken: latest.into_iter().take(ACKED_MAX).map(|(order, ..)| ack_of(order)).collect(),
            };
            turn.send(
                Address::Broadcast(Channel::Rendezvous(self.ward)),
                Class::Expedited,
                &Message::Taken { ack },
            );
        }
        if let Some(Collection { orders, leaves_at, ready_at, .. }) = self.collection.take_if(|_| is_closed) {
            self.close(
                turn,
                orders.into_iter().map(|(order, ..)| order).collect(),
                ready_at.unwrap_or(leaves_at),
                false,
            );
        }
    }

    fn hold_collection(&mut self, turn: &mut Turn) {
        let Some(it) = self.collection.as_ref().filter(|it| it.leaves_at <= turn.now) else { return };
        let (ready_at, allowance) = (it.ready_at.unwrap_or(turn.now), it.trip_allowance);
        let payers: Vec<_> = it.orders.iter().map(|(order, ..)| order.order.payer).collect();
        let (Some(until), Some(it)) = (self.held_until(turn, ready_at), &mut self.collection) else { return };
        (it.leaves_at, it.ready_at) = (until, Some(ready_at));
        self.leases.extend(payers.iter().map(|&payer| Lease { payer, until: until + allowance }));
        self.renew(turn, payers, until + allowance, None);
    }

    pub(super) fn release_collection(&mut self, turn: &mut Turn) -> bool {
        let Some(Collection { leaves_at, ready_at: Some(ready_at), .. }) = &mut self.collection else {
            return false;
        };
        *leaves_at = super::window::turn_to_leave(turn, turn.now, *ready_at);
        true
    }

    /// Of two aggregators that hear each other, one gives way and offers its orders to the other.
    pub(super) fn hear_rival(&mut self, turn: &mut Turn, ack: &BlockAck) -> bool {
        let key = Subject::Taken(self.ward).key();
        let is_unannounced = |it: &Collection| it.orders.len() <= 1 && turn.is_queued(key);
        let gives_way = |it: &mut Collection| {
            !ack.is_closed && !it.was_ignored && (it.rank() < ack.rank || is_unannounced(it))
        };
        let Some(collection) = self.collection.take_if(gives_way) else {
            let stays = self.collection.as_mut().filter(|_| !ack.is_closed);
            return stays.map(|it| it.ack_due.get_or_insert(turn.now)).is_some();
        };
        turn.cancel(key);
        for (order, ..) in
            collection.orders.into_iter().filter(|(order, ..)| !ack.taken.contains(&ack_of(order)))
        {
            self.offer(turn, order, false);
        }
        true
    }
}
