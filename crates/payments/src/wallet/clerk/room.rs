//! The payer's side of a rendezvous channel. It offers its order, and leaves when a roll call names it. If nobody answers, it
//! stays and opens the next batch. So a batch has one handset in the room for its whole interval, and the others for a second each.
//!
//! An aggregator is not trusted. It can only make a payer try again.

use alloc::vec::Vec;
use core::mem::{replace, take};

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use super::desk::{Close, Closed, Desk, Plan};
use crate::message::{Message, RollCall};
use crate::papers::SignedOrder;
use crate::parameters::custody::SHOPPERS_STAY;
use crate::parameters::pacing::{Band, INTERVAL_MAX};
use crate::parameters::rooms::*;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;

enum Duty {
    Away,
    /// A stallholder between two offers.
    Outside(Offers),
    Offering(Offers),
    Clerk(Desk),
}

#[derive(Clone, Copy, Default)]
struct Offers {
    made: u32,
    /// Those since an aggregator was last heard, its own and others', and when that was.
    in_silence: u32,
    silent_since: Time,
    /// The offers that others were heard to make.
    rivals: u32,
    /// When the last was made, while its answer may still come.
    made_at: Option<Time>,
    due: Time,
}

pub struct Room {
    ward: WardId,
    duty: Duty,
    /// The orders that are on offer. They go in this handset's own batch, if it has to make one.
    tray: Vec<SignedOrder>,
    /// Longer chains for orders that another aggregator has taken. They are offered too, and go in no other batch.
    addenda: Vec<SignedOrder>,
    /// For that batch.
    plan: Plan,
    /// In the room a stallholder is deaf to its customers, so it leaves being the aggregator to others.
    is_reluctant: bool,
}

impl Room {
    pub fn new(ward: WardId) -> Self {
        let (tray, addenda, plan) = Default::default();
        Self { ward, duty: Duty::Away, tray, addenda, plan, is_reluctant: false }
    }

    pub fn is_inside(&self) -> bool {
        matches!(self.duty, Duty::Offering(_) | Duty::Clerk(_))
    }

    pub fn is_clerk(&self) -> bool {
        matches!(self.duty, Duty::Clerk(_))
    }

    pub fn holds(&self, payer: MemberId) -> bool {
        let orders = if let Duty::Clerk(desk) = &self.duty { &desk.orders } else { &self.tray };
        orders.iter().any(|held| held.order.payer == payer)
    }

    pub fn due(&self) -> Option<Time> {
        match &self.duty {
            Duty::Away => None,
            Duty::Outside(offers) | Duty::Offering(offers) => Some(offers.due),
            Duty::Clerk(desk) => Some(desk.due()),
        }
    }

    pub fn enter(
        &mut self,
        turn: &mut Turn,
        order: SignedOrder,
        leaves_at: Time,
        is_reluctant: bool,
        bustle: &Bustle,
    ) {
        let kept_until = bustle.needs_custodian(turn, self.ward).then_some(leaves_at);
        let leaves_at = if kept_until.is_some() { turn.now + SHOPPERS_STAY } else { leaves_at };
        let interval = leaves_at.since(turn.now);
        let stay = if is_reluctant { Duration::ZERO } else { interval.mul_f32(Band::of(turn).stay_share) };
        (self.plan, self.is_reluctant) = (Plan { leaves_at, interval, stay, kept_until }, is_reluctant);
        self.put(turn, order, false);
    }

    /// Puts a longer chain in the place of its beginning, on this handset or with the aggregator who has taken it.
    pub fn lengthen(&mut self, turn: &mut Turn, order: SignedOrder) {
        self.put(turn, order, !self.holds(order.order.payer));
    }

    fn put(&mut self, turn: &mut Turn, order: SignedOrder, is_addendum: bool) {
        match &mut self.duty {
            Duty::Clerk(_) if is_addendum => {}
            Duty::Clerk(desk) => desk.add_own(turn, order),
            _ => {
                self.withdraw(order.order.payer);
                if is_addendum { &mut self.addenda } else { &mut self.tray }.push(order);
                self.offer(turn, Offers::new(turn.now));
            }
        }
    }

    pub fn close_early(&mut self, now: Time) {
        let plan = if let Duty::Clerk(desk) = &mut self.duty { &mut desk.plan } else { &mut self.plan };
        (plan.leaves_at, plan.kept_until) = (now, None);
    }

    /// Takes an order back, because its number is settled or it is being replaced.
    pub fn withdraw(&mut self, payer: MemberId) {
        let orders = if let Duty::Clerk(desk) = &mut self.duty { &mut desk.orders } else { &mut self.tray };
        orders.retain(|held| held.order.payer != payer);
        self.addenda.retain(|held| held.order.payer != payer);
        if orders.is_empty() && self.addenda.is_empty() {
            self.duty = Duty::Away;
        }
    }

    /// Returns the orders that are ready to go to the ward.
    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) -> Option<Closed> {
        self.due().filter(|&due| due <= turn.now)?;
        match &mut self.duty {
            Duty::Away => {}
            Duty::Clerk(desk) => {
                let close = desk.handle_timeout(turn, bustle)?;
                return self.close(turn, bustle, close);
            }
            &mut Duty::Outside(offers) => self.offer(turn, offers),
            &mut Duty::Offering(offers @ Offers { made_at: Some(at), .. }) => {
                self.miss_answer(turn, offers, at, bustle)
            }
            Duty::Offering(offers) if offers.made >= OFFERS_MAX + offers.rivals.min(CRUSH_OFFERS_MAX) => {
                (self.duty, self.addenda) = (Duty::Away, Vec::new());
                return Some(Closed { orders: take(&mut self.tray), kept_until: self.plan.kept_until });
            }
            &mut Duty::Offering(offers) if self.tray.is_empty() || !offers.is_room_empty(turn) => {
                self.offer(turn, offers)
            }
            &mut Duty::Offering(offers) => self.take_over(turn, offers, bustle),
        }
        None
    }

    fn offer(&mut self, turn: &mut Turn, before: Offers) {
        let addenda = self.addenda.iter().map(|order| (order, true));
        for (&order, is_addendum) in self.tray.iter().map(|order| (order, false)).chain(addenda) {
            let offer = Message::Offer { order, is_reluctant: self.is_reluctant, is_addendum };
            turn.send(Address::Room(self.ward), Urgency::Payment, &offer);
        }
        let (made, in_silence) = (before.made + 1, before.in_silence + 1);
        let (made_at, due) = (Some(turn.now), turn.now + before.answer_wait(turn));
        self.duty = Duty::Offering(Offers { made, in_silence, made_at, due, ..before });
    }

    fn miss_answer(&mut self, turn: &mut Turn, offers: Offers, made_at: Time, bustle: &Bustle) {
        // In a rush an offer can wait for seconds for a clear channel.
        let due = made_at.max(turn.carrier.spoke_in_room_at()) + offers.answer_wait(turn);
        if due > turn.now {
            self.duty = Duty::Offering(Offers { due, ..offers });
        } else if self.tray.is_empty() && offers.made >= ADDENDUM_OFFERS {
            (self.duty, self.addenda) = (Duty::Away, Vec::new());
        } else if self.tray.is_empty() {
            self.duty = Duty::Offering(offers.paused(turn));
        } else if self.is_reluctant && turn.now < self.plan.leaves_at {
            // It goes back to its customers meanwhile.
            let offers = offers.paused(turn);
            let (rivals, due) = (offers.rivals.min(1), offers.due + LOOK_AGAIN);
            self.duty = Duty::Outside(Offers { made: 1, rivals, due, ..offers });
        } else if offers.rivals > 1 && offers.is_room_empty(turn) {
            // The channel has put the payers in an order, so the first to find the room empty is alone in that.
            self.take_over(turn, offers, bustle);
        } else {
            self.duty = Duty::Offering(offers.paused(turn));
        }
    }

    /// Returns the batch, if this offer closes it. An addendum closes none.
    pub fn hear_offer(&mut self, turn: &mut Turn, message: &Message, bustle: &Bustle) -> Option<Closed> {
        let &Message::Offer { order, is_reluctant, is_addendum } = message else { return None };
        let is_stray = is_addendum && !self.holds(order.order.payer);
        match &mut self.duty {
            Duty::Offering(offers) if !is_addendum => {
                (offers.rivals, offers.in_silence) = (offers.rivals + 1, offers.in_silence + 1);
                None
            }
            Duty::Clerk(desk) if !is_stray => {
                let close = desk.hear_offer(turn, order, !is_reluctant && !is_addendum)?;
                self.close(turn, bustle, close)
            }
            _ => None,
        }
    }

    /// Returns those of this handset's orders that the caller has taken.
    pub fn hear_roll_call(&mut self, turn: &mut Turn, call: &RollCall, bustle: &Bustle) -> Vec<SignedOrder> {
        let mut offers = match &mut self.duty {
            Duty::Offering(offers) => *offers,
            Duty::Clerk(desk) => {
                if !desk.yields_to(turn, call) {
                    return Vec::new();
                }
                (self.tray, self.plan) = (take(&mut desk.orders), desk.plan);
                Offers { made: 1, rivals: self.tray.len() as u32, ..Offers::default() }.paused(turn)
            }
            _ => return Vec::new(),
        };
        let is_named = |held: &mut SignedOrder| call.taken.contains(&held.order.payer);
        let taken = self.tray.extract_if(.., is_named).chain(self.addenda.extract_if(.., is_named)).collect();
        self.addenda.retain(|_| !call.is_last);
        let is_empty = call.is_last && call.successor.is_none();
        offers.in_silence = if is_empty { Band::of(turn).silent_offers - 1 } else { 0 };
        offers.silent_since = turn.now;
        self.duty =
            if self.tray.is_empty() && self.addenda.is_empty() { Duty::Away } else { Duty::Offering(offers) };
        if call.successor.is_some_and(|successor| self.holds(successor)) {
            self.take_over(turn, offers, bustle);
        }
        taken
    }

    fn take_over(&mut self, turn: &mut Turn, offers: Offers, bustle: &Bustle) {
        let for_rivals = STAY_MIN * (1 + offers.rivals.min(STAY_RIVALS_MAX));
        let mut plan = self.plan;
        plan.leaves_at = plan.leaves_at.max(turn.now + plan.stay.max(for_rivals));
        // A batch had better fill than wait in the queue.
        let filled_at = turn.now + bustle.queue_wait(turn, self.ward).min(INTERVAL_MAX);
        if plan.kept_until.is_some() || bustle.needs_custodian(turn, self.ward) {
            plan.kept_until = plan.kept_until.max(Some(filled_at));
        } else {
            plan.leaves_at = plan.leaves_at.max(filled_at);
        }
        self.addenda.clear();
        self.duty = Duty::Clerk(Desk::open(turn, self.ward, take(&mut self.tray), plan, bustle));
    }

    fn close(&mut self, turn: &mut Turn, bustle: &Bustle, close: Close) -> Option<Closed> {
        let Duty::Clerk(desk) = replace(&mut self.duty, Duty::Away) else { return None };
        Some(desk.close(turn, bustle, close))
    }
}

impl Offers {
    fn new(now: Time) -> Self {
        Self { silent_since: now, ..Self::default() }
    }

    /// Among rivals a roll call is more often missed, and their offers would have drawn one too.
    fn is_room_empty(self, turn: &Turn) -> bool {
        let (band, doubt) = (Band::of(turn), self.rivals.min(RIVALS_DOUBT_MAX));
        self.in_silence >= band.silent_offers + doubt
            && turn.now.since(self.silent_since) >= band.call_gap * 2 * doubt
    }

    /// In a busy room it spans two roll calls, since a second offer costs more than they do.
    fn answer_wait(self, turn: &Turn) -> Duration {
        ANSWER_MARGIN + Band::of(turn).call_gap * if self.rivals > 0 { NAMINGS.into() } else { 1 }
    }

    fn paused(self, turn: &mut Turn) -> Self {
        Self { made_at: None, due: turn.now + PAUSE.mul_f32(turn.dice.random()), ..self }
    }
}
