//! An open batch: the aggregator's side of a rendezvous channel. It takes offers, answers them by roll calls, and says when it
//! is to close. The batch's votes cost the relays the same however long it is, and its way out goes by the frame.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use crate::message::{Message, Queue, RollCall};
use crate::papers::{SignedOrder, Stamp, Submission, Wire};
use crate::parameters::pacing::Band;
use crate::parameters::rooms::*;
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
    /// When the batch is to join the ward's queue, if that is later. It is with a custodian meanwhile.
    pub kept_until: Option<Time>,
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

/// The orders that are to go to the ward.
pub struct Closed {
    pub orders: Vec<SignedOrder>,
    pub kept_until: Option<Time>,
}

/// The signatures that have been checked for one batch.
pub struct Checks {
    since: Time,
    count: u32,
}

impl Checks {
    pub fn new(since: Time) -> Self {
        Self { since, count: 0 }
    }

    /// Signatures are not checked as a rule, but a forged offer must not be able to push out a true one.
    pub fn may_replace(&mut self, turn: &Turn, held: &SignedOrder, offer: &SignedOrder) -> bool {
        let reach = |signed: &SignedOrder| (signed.order.seq, signed.last().seq);
        if reach(offer) <= reach(held) || CHECK_GAP * self.count > turn.now.since(self.since) {
            return false;
        }
        self.count += 1;
        turn.verifier.verify(&[offer.claim(turn.charter)], &offer.signature)
    }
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
    pub fn add_own(&mut self, turn: &Turn, order: SignedOrder) {
        if !self.has_room(turn, order) {
            self.plan.leaves_at = turn.now;
        }
        self.orders.retain(|held| held.order.payer != order.order.payer);
        self.orders.push(order);
    }

    /// A payer who `may_succeed` can be named the next aggregator.
    pub fn hear_offer(&mut self, turn: &mut Turn, offer: SignedOrder, may_succeed: bool) -> Option<Close> {
        let payer = offer.order.payer;
        if turn.charter.member(payer).ward != self.ward || !offer.signature.is_point() {
            return None;
        }
        let last_call = Band::of(turn).call_gap * LAST_CALLS;
        let is_busy = self.orders.len() >= BUSY_ORDERS
            && turn.now.since(self.opened_at) < last_call * self.orders.len() as u32;
        // In a rush it is full before long, and the channels have no room for a handover.
        if let Some(until) = self.plan.kept_until.take_if(|_| is_busy) {
            self.plan.leaves_at = self.plan.leaves_at.max(until);
        }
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

    pub fn close(mut self, turn: &mut Turn, bustle: &Bustle, close: Close) -> Closed {
        self.plan.leaves_at = turn.now;
        self.plan.kept_until.take_if(|until| *until <= turn.now);
        self.call_roll(turn, bustle, Some(close));
        Closed { orders: self.orders, kept_until: self.plan.kept_until }
    }

    fn call_roll(&mut self, turn: &mut Turn, bustle: &Bustle, close: Option<Close>) {
        let is_last = close.is_some();
        let own_gaps =
            if is_last && self.plan.kept_until.is_none() { gaps_for(self.orders.len()) } else { 0.0 };
        let call = RollCall {
            ward: self.ward,
            clerk: self.name,
            orders: self.orders.len() as u8,
            leaves_in_s: self.plan.leaves_in_s(turn.now),
            is_last,
            taken: self.taken.keys().copied().collect(),
            successor: close.and_then(|it| it.successor),
            queue: Queue::of(bustle.queue(turn, self.ward).gaps() + own_gaps),
        };
        // Whoever misses the last goes on to be in two batches, so it is said twice.
        for _ in 0..=usize::from(is_last) {
            turn.send(Address::Room(self.ward), Urgency::Payment, &Message::Roll { call: call.clone() });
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
        let is_worth_it =
            self.plan.kept_until.is_some() || self.plan.leaves_at.since(turn.now) * gathered as u32 >= wanted;
        frames(before) >= Some(needed)
            || is_worth_it && turn.carrier.reserve() >= FRAME_AIRTIME * needed as u32
    }
}

/// Of the batch of these orders, in bytes. `None` if the ward would not take it.
fn length(turn: &Turn, orders: &[SignedOrder]) -> Option<usize> {
    let submission = Submission::unsigned(orders, Stamp::at(turn.date()), turn.charter)?;
    (!submission.batch.is_too_long(turn.charter)).then(|| submission.to_bytes(turn.charter).len())
}
