//! An open batch: the aggregator's side of a rendezvous channel. It takes offers, answers them by roll calls, and says when it
//! is to close. The batch's votes cost the relays the same however long it is, and its way out goes by the frame.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use super::checks::Checks;
use crate::message::{Message, Queue, RollCall};
use crate::papers::{SignedOrder, Stamp, Submission, Wire};
use crate::parameters::pacing::{Band, INTERVAL_MAX};
use crate::parameters::rooms::*;
use crate::parameters::standbys::{EARLIER_MAX, STANDBYS};
use crate::parts::capacity;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;
use crate::wallet::line::gaps_for;

/// How long a batch stays open.
#[derive(Clone, Copy, Default)]
pub struct Plan {
    pub leaves_at: Time,
    /// In a busy room, however long its aggregator took to open it. With less, a rush would end in tiny batches.
    pub interval: Duration,
    /// The least in any.
    pub stay: Duration,
}

impl Plan {
    fn leaves_in_s(self, now: Time) -> u8 {
        self.leaves_at.since(now).as_secs().try_into().unwrap_or(u8::MAX)
    }
}

/// The batch is to close now.
pub struct Close {
    pub successor: Option<MemberId>,
}

/// Orders that are ready to go to the ward.
pub struct Gathered {
    pub orders: Vec<SignedOrder>,
    /// Whether another handset will send them if this one falls silent.
    pub has_standby: bool,
}

pub struct Desk {
    ward: WardId,
    /// Picked by chance, to break a tie between two aggregators.
    name: u8,
    pub orders: Vec<SignedOrder>,
    pub plan: Plan,
    opened_at: Time,
    called_at: Time,
    call_at: Option<Time>,
    checks: Checks,
    /// The payers who keep a replica, and whether they are yet to hear the orders that came before them.
    standbys: Vec<MemberId>,
    is_replica_owed: bool,
    wants_standbys: bool,
    /// The payers who have offered lately, and in how many more calls to name each.
    taken: BTreeMap<MemberId, u8>,
}

impl Desk {
    pub fn open(
        turn: &mut Turn,
        ward: WardId,
        orders: Vec<SignedOrder>,
        plan: Plan,
        bustle: &Bustle,
    ) -> Self {
        tracing::debug!(ward = ward.0, stay_s = plan.leaves_in_s(turn.now), "gathering a batch");
        let (name, now, taken) = (turn.dice.random(), turn.now, BTreeMap::new());
        let mut desk = Self {
            ward,
            name,
            orders,
            plan,
            opened_at: now,
            called_at: now,
            call_at: None,
            checks: Checks::new(now),
            standbys: Vec::new(),
            is_replica_owed: false,
            wants_standbys: bustle.is_at_market(turn) && !turn.is_narrow(),
            taken,
        };
        desk.call_roll(turn, bustle, None);
        desk
    }

    pub fn due(&self) -> Time {
        self.call_at.map_or(self.plan.leaves_at, |at| at.min(self.plan.leaves_at))
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) -> Option<Close> {
        if self.plan.leaves_at <= turn.now {
            return Some(Close { successor: None });
        } else if self.due() <= turn.now {
            self.call_roll(turn, bustle, None);
        }
        None
    }

    /// The household's own order always has a place.
    pub fn add_own(&mut self, turn: &mut Turn, order: SignedOrder) {
        if !self.has_room(turn, order) {
            self.plan.leaves_at = turn.now;
        }
        self.orders.retain(|held| held.order.payer != order.order.payer);
        self.orders.push(order);
        if self.has_standby() {
            self.copy_to_standbys(turn, order);
        }
    }

    /// As an offer it would wait for its turn in a crush, and hold up the roll calls behind it.
    fn copy_to_standbys(&self, turn: &mut Turn, order: SignedOrder) {
        turn.send(Address::Room(self.ward), Urgency::Payment, &Message::Copy { order });
    }

    pub fn has_standby(&self) -> bool {
        !self.standbys.is_empty()
    }

    /// Batches that queue for dry relays would each cost those a round of votes, so this one takes the orders of all that would
    /// follow it. It says so a little at a time, since a roll call looks only so far ahead.
    pub fn stay_behind_queue(&mut self, turn: &Turn, bustle: &Bustle) {
        if self.has_standby() && bustle.lane(self.ward).shortfall(turn.now) > 0.0 {
            let wait = bustle.queue_wait(turn, self.ward).saturating_sub(FOLLOW_QUEUE_MAX);
            self.plan.leaves_at = self.plan.leaves_at.max(turn.now + wait.min(INTERVAL_MAX));
        }
    }

    /// A payer who `may_succeed` can be named a standby, or the next aggregator.
    pub fn hear_offer(&mut self, turn: &mut Turn, offer: SignedOrder, may_succeed: bool) -> Option<Close> {
        let payer = offer.order.payer;
        if turn.charter.member(payer).ward != self.ward || !offer.signature.is_point() {
            return None;
        }
        let last_call = Band::of(turn).call_gap * LAST_CALLS;
        let is_busy = self.orders.len() >= BUSY_ORDERS
            && turn.now.since(self.opened_at) < last_call * self.orders.len() as u32;
        let has_room = self.has_room(turn, offer);
        // A busy room must not be left without an aggregator, so the last to come is named the next.
        let is_last = !has_room || is_busy && self.plan.leaves_at < turn.now + last_call;
        match self.orders.iter().position(|held| held.order.payer == payer) {
            Some(place) if self.orders[place] == offer => {}
            Some(place) if has_room && self.checks.may_replace(turn, &self.orders[place], &offer) => {
                self.orders[place] = offer
            }
            Some(_) => return (!has_room && may_succeed).then_some(Close { successor: None }),
            None if is_last && may_succeed => return Some(Close { successor: Some(payer) }),
            None if has_room => self.orders.push(offer),
            None => return None,
        }
        if is_busy {
            self.plan.leaves_at = self.plan.leaves_at.max(self.opened_at + self.plan.interval);
        }
        if may_succeed
            && self.wants_standbys
            && self.standbys.len() < STANDBYS
            && !self.standbys.contains(&payer)
        {
            self.standbys.push(payer);
            self.is_replica_owed = true;
        }
        self.taken.insert(payer, NAMINGS);
        let at = turn.now.max(self.called_at + Band::of(turn).call_gap);
        self.call_at.get_or_insert(at + CALL_SPREAD.mul_f32(turn.dice.random()));
        None
    }

    /// Of two aggregators in one room, the one with fewer orders hands them over. The other says that it is there.
    pub fn yields_to(&mut self, turn: &mut Turn, call: &RollCall) -> bool {
        let yields = !call.is_last && (usize::from(call.orders), call.clerk) > (self.orders.len(), self.name);
        if !yields && !call.is_last {
            self.call_at = Some(turn.now + CALL_SPREAD.mul_f32(turn.dice.random()));
        }
        yields
    }

    pub fn close(mut self, turn: &mut Turn, bustle: &Bustle, close: Close) -> Gathered {
        self.plan.leaves_at = turn.now;
        self.call_roll(turn, bustle, Some(close));
        Gathered { has_standby: self.has_standby(), orders: self.orders }
    }

    fn call_roll(&mut self, turn: &mut Turn, bustle: &Bustle, close: Option<Close>) {
        let is_last = close.is_some();
        let own_gaps = if is_last { gaps_for(self.orders.len()) } else { 0.0 };
        let names_standby = self.standbys.iter().any(|it| self.taken.contains_key(it));
        let call = RollCall {
            ward: self.ward,
            clerk: self.name,
            orders: self.orders.len() as u8,
            leaves_in_s: self.plan.leaves_in_s(turn.now),
            is_last,
            taken: self.taken.keys().copied().collect(),
            successor: close.and_then(|it| it.successor),
            standbys: if names_standby { self.standbys.clone() } else { Vec::new() },
            queue: Queue::of(bustle.queue(turn, self.ward).gaps() + own_gaps),
        };
        // Whoever misses the last goes on to be in two batches, so it is said twice.
        for _ in 0..=usize::from(is_last) {
            turn.send(Address::Room(self.ward), Urgency::Payment, &Message::Roll { call: call.clone() });
        }
        if core::mem::take(&mut self.is_replica_owed) {
            let earlier = self.orders.iter().take_while(|it| Some(&it.order.payer) != self.standbys.last());
            for &order in earlier.take(EARLIER_MAX) {
                self.copy_to_standbys(turn, order);
            }
        }
        self.taken.retain(|_, namings| {
            *namings -= 1;
            *namings > 0
        });
        (self.called_at, self.call_at) = (turn.now, None);
    }

    /// It begins another frame only if, at its rate so far, it will use that well, and it has the airtime.
    fn has_room(&self, turn: &Turn, offer: SignedOrder) -> bool {
        let others = self.orders.iter().filter(|held| held.order.payer != offer.order.payer);
        let frames = |bytes| (1..=FRAMES_MAX).find(|&frames| bytes + CALL_BYTES <= capacity(turn, frames));
        let needed = length(turn, &Vec::from_iter(others.copied().chain([offer]))).and_then(frames);
        let (Some(needed), Some(before)) = (needed, length(turn, &self.orders)) else { return false };
        let gathered = before.saturating_sub(length(turn, &[offer]).unwrap_or(0));
        let wanted = turn.now.since(self.opened_at).mul_f32(LAST_FRAME_SHARE * capacity(turn, 1) as f32);
        let is_worth_it = self.plan.leaves_at.since(turn.now) * gathered as u32 >= wanted;
        frames(before) >= Some(needed)
            || is_worth_it && turn.carrier.reserve() >= FRAME_AIRTIME * needed as u32
    }
}

/// Of the batch of these orders, in bytes. `None` if the ward would not take it.
fn length(turn: &Turn, orders: &[SignedOrder]) -> Option<usize> {
    let submission = Submission::unsigned(orders, Stamp::at(turn.date()), turn.charter)?;
    (!submission.batch.is_too_long(turn.charter)).then(|| submission.to_bytes(turn.charter).len())
}
