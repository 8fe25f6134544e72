//! Admission control: a payment that there is no room for waits on its payer's handset, where it costs nothing and the next
//! can be chained to it.
//!
//! At a market it waits while its ward's queue is long, and for the end of a rush if it needs evidence of takings. A *late* payment, which its payer has taken away from the market, needs
//! a batch of its own and so ranks below fresh trade. Under congestion it waits for a time slot that all who live at one spot
//! share. The worse the congestion, the further apart the slots, and the fuller their batches.

use harrow_base::Time;
use harrow_ledger::wallet::Keyed;
use rand::Rng;

use super::attempt::{Attempt, ask_nearby};
use super::bustle::Bustle;
use super::purse::Purse;
use super::purse::shared_fence::{beginning_after, has_large_market};
use crate::parameters::admission::{
    AGE_SHARE, DRY_SHORTFALL, DRY_WAIT_MAX, GATHERING, LATE_AGE, LEVEL_MAX, LEVELS_PER_STEP, LOOK,
    LULL_WAIT_MAX, NARROW_QUEUE_MAX, OFFERING, QUEUE_MAX, SLOT, SLOT_PERIOD, STALLHOLDERS_SHARE,
};
use crate::parameters::visit::ASK_NEIGHBOURS;
use crate::turn::Turn;

/// Why the next payment in line does not go ahead, and when to look again.
#[derive(Clone, Copy)]
pub struct Hold {
    pub until: Time,
    reason: Reason,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    Queue,
    Neighbours,
    Slot,
}

impl Purse {
    pub(super) fn review_hold(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let reason = self.reason_to_hold(turn, bustle);
        // Those who wait for the same thing must not all go at the moment that it comes.
        let is_kept = |hold: Hold| {
            let may_go_early = hold.reason == Reason::Neighbours || !self.may_hold();
            turn.now < hold.until && reason.map_or(!may_go_early, |it| it == hold.reason)
        };
        if self.hold.is_some_and(is_kept) {
            return;
        }
        if let (Some(Reason::Neighbours | Reason::Slot), Some(order)) = (reason, self.payer.account().signed)
        {
            ask_nearby(turn, &order);
        }
        if reason.is_none() && self.hold.is_some_and(|hold| hold.reason != Reason::Queue) {
            self.attempt.iter_mut().for_each(|attempt| attempt.resume(turn.now));
        }
        self.hold = reason.map(|reason| {
            let until = match reason {
                Reason::Queue => turn.now + LOOK.mul_f32(turn.dice.random_range(0.2..1.8)),
                Reason::Neighbours => turn.after_about(ASK_NEIGHBOURS),
                Reason::Slot => {
                    beginning_after(turn, self.member, SLOT_PERIOD, turn.now)
                        + OFFERING.mul_f32(turn.dice.random())
                }
            };
            Hold { until, reason }
        });
    }

    /// A member who asks to release a payment is never kept waiting. Numbers are settled in order, so the payments before it
    /// go ahead too.
    fn may_hold(&self) -> bool {
        let payments = self.payer.payments();
        payments.first_in_line().is_some()
            && !self.payer.is_curbed()
            && !payments.line().any(|(_, keyed)| keyed.wants_release)
    }

    fn reason_to_hold(&self, turn: &Turn, bustle: &Bustle) -> Option<Reason> {
        let (_, keyed) = self.payer.payments().first_in_line()?;
        let reason = if !self.is_late(turn, bustle) {
            self.is_queue_too_long(turn, keyed, bustle).then_some(Reason::Queue)
        } else if self.is_most_likely_paid() && bustle.visit.awaits_neighbours(turn) {
            Some(Reason::Neighbours)
        } else {
            let level = self.congestion(turn, keyed, bustle);
            let awaits_slot = level > 0 && self.slot_began(turn, level).is_none();
            (awaits_slot || bustle.visit.awaits_close(turn)).then_some(Reason::Slot)
        };
        reason.filter(|_| self.may_hold())
    }

    fn is_queue_too_long(&self, turn: &Turn, keyed: &Keyed, bustle: &Bustle) -> bool {
        let longest = if turn.is_narrow() { NARROW_QUEUE_MAX } else { QUEUE_MAX };
        let from_takings = i128::from(keyed.purchase.amount) - self.credit_left(turn);
        let longest = match from_takings > 0 {
            true => longest.mul_f32(STALLHOLDERS_SHARE),
            false => longest + turn.now.since(keyed.keyed_at).mul_f32(AGE_SHARE),
        };
        // Evidence costs the relays as much as ten to thirty payments, and a rush may bring takings that need none.
        let (waited, queue_wait) = (turn.now.since(keyed.keyed_at), bustle.queue_wait(turn, self.ward));
        let is_dry = bustle.lane(self.ward).shortfall(turn.now) > DRY_SHORTFALL && !queue_wait.is_zero();
        let awaits_lull = (bustle.is_rush(turn.now) && waited < LULL_WAIT_MAX
            || is_dry && waited < DRY_WAIT_MAX)
            && self.evidence.falls_short(&self.till, self.ward, from_takings);
        turn.carrier.is_in_crowd()
            && self.payer.account().signed.is_none()
            && (queue_wait > longest || awaits_lull)
    }

    /// A device that is catching up with its account asks only for certificates, and may have many to ask for.
    fn is_late(&self, turn: &Turn, bustle: &Bustle) -> bool {
        let is_late = |(_, keyed): (_, &Keyed)| {
            bustle.visit.has_left_over(turn, keyed.keyed_at)
                || turn.now.since(keyed.keyed_at) > LATE_AGE
                    && !turn.carrier.is_in_crowd()
                    && !turn.carrier.is_in_square()
        };
        self.payer.payments().first_in_line().is_some_and(is_late)
            && has_large_market(turn, self.member)
            && !self.is_walking()
    }

    /// Whether every payment in line went into a market's batch, so that only the payer is still waiting.
    fn is_most_likely_paid(&self) -> bool {
        self.attempt.as_ref().is_some_and(Attempt::is_entrusted)
            && self.payer.in_hand().is_some_and(|order| !order.is_claim())
            && self.payer.payments().line().len() <= self.payer.chain().count()
    }

    /// A payee may still be waiting for a young payment, so only heavy strain holds that up.
    fn congestion(&self, turn: &Turn, keyed: &Keyed, bustle: &Bustle) -> u32 {
        let is_awaited = turn.now.since(keyed.keyed_at) <= LATE_AGE && !self.is_most_likely_paid();
        let steps =
            bustle.visit.strain(turn) + if is_awaited { -1.0 } else { f32::from(turn.carrier.is_jammed()) };
        (libm::ceilf(steps * LEVELS_PER_STEP) as u32).min(LEVEL_MAX)
    }

    /// When the spot's slot began, if one is open at this level of congestion.
    fn slot_began(&self, turn: &Turn, level: u32) -> Option<Time> {
        let began = beginning_after(turn, self.member, SLOT_PERIOD, turn.now - SLOT);
        let home = turn.charter.handset(turn.charter.member(self.member).handset).home;
        let number = turn.carrier.date(began).as_secs() / SLOT_PERIOD.as_secs() + u64::from(home.0);
        (began <= turn.now && number.trailing_zeros() >= level).then_some(began)
    }

    /// Until when a late order waits for the neighbours' to share its batch.
    pub(super) fn gathers_until(&self, turn: &Turn, bustle: &Bustle) -> Option<Time> {
        self.slot_began(turn, 0)
            .map(|at| at + GATHERING)
            .filter(|&at| turn.now < at && self.is_late(turn, bustle))
    }
}
