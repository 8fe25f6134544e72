//! Tells a member's witnesses to [hold](Hold) their payments, from the moment that a curb is keyed in until it is decided.
//! A decision can take hours when airtime is short, and a hold is a few bytes that go ahead of all else.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::stewardship::Amendment;
use harrow_charter::{Charter, Class, MemberId, RelayId};
use harrow_ledger::witness::{Ban, Hold};
use harrow_payments::Turn;

use super::Asker;
use crate::message::Question;
use crate::pace::{EARNING, QUESTION_BYTES, RoutineBudget};
use crate::parameters::holds::*;

/// One hold, on its way to one witness.
struct Delivery {
    hold: Hold,
    due: Time,
    /// Since the witness last answered.
    tries: u32,
    /// Of the latest of those questions.
    serials: VecDeque<u64>,
}

/// Nothing of it is saved: a desk that starts sends the holds of its queue again.
#[derive(Default)]
pub struct Holds {
    /// By witness, and then by the curb's number.
    deliveries: BTreeMap<RelayId, BTreeMap<u32, Delivery>>,
}

impl Holds {
    /// For the amendment of the `draft` that has this number.
    pub fn add(&mut self, now: Time, number: u32, member: MemberId, ban: Ban, draft: &Charter) {
        let hold = Hold::until(number, member, ban, draft);
        let (due, wards) = match is_for_leaving(hold) {
            true => (now + LEAVING_WAIT, &draft.wards[..]),
            false => (now, core::slice::from_ref(draft.ward(draft.member(member).ward))),
        };
        for seat in wards.iter().flat_map(|it| it.seats) {
            let delivery = Delivery { hold, due, tries: 0, serials: VecDeque::new() };
            self.deliveries.entry(seat).or_default().insert(number, delivery);
        }
    }

    /// Forgets the holds whose curbs have left the queue. One that was decided is sent in its own right.
    pub fn follow(&mut self, waiting: &[Amendment]) {
        self.deliveries.retain(|_, holds| {
            holds.retain(|&number, _| waiting.iter().any(|it| it.number == number));
            !holds.is_empty()
        });
    }

    pub fn hear(&mut self, now: Time, relay: RelayId, serial: u64) {
        let deliveries = self.deliveries.get_mut(&relay).into_iter().flat_map(BTreeMap::values_mut);
        for delivery in deliveries.filter(|it| it.serials.contains(&serial)) {
            (delivery.due, delivery.tries) = (now + RENEWAL_GAP, 0);
            delivery.serials.clear();
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker, budget: &mut RoutineBudget) {
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        let (now, is_sending) = (turn.now, turn.carrier.is_sending_upkeep(Class::Sync));
        let rank = |it: &Delivery| (is_for_leaving(it.hold), it.tries);
        let first_due =
            |holds: &BTreeMap<_, Delivery>| holds.values().filter(|it| it.due <= now).map(rank).min();
        let mut seats = Vec::from_iter(
            self.deliveries.iter_mut().filter_map(|(&seat, it)| Some((first_due(it)?, seat, it))),
        );
        seats.sort_by_key(|&(rank, ..)| rank);
        for (place, ((is_leaving, tries), seat, holds)) in seats.into_iter().enumerate() {
            // A repeat would only queue behind the question that it repeats, and a leaving's many would keep a freeze waiting.
            if is_leaving && place > 0 || is_sending && (is_leaving || tries > 0) {
                holds.values_mut().filter(|it| it.due <= now).for_each(|it| it.due = now + EARNING);
                continue;
            }
            let again_at = turn.after_about(AGAIN.after(tries));
            // All that the witness has not answered go together.
            let mut unanswered =
                Vec::from_iter(holds.values_mut().filter(|it| it.due <= now || it.tries > 0));
            for page in unanswered.chunks_mut(PAGE_MAX) {
                let serial =
                    asker.ask_first(turn, seat, Question::Holds(page.iter().map(|it| it.hold).collect()));
                budget.charge(turn, QUESTION_BYTES);
                for delivery in page {
                    (delivery.due, delivery.tries) = (again_at, tries + 1);
                    delivery.serials.push_front(serial);
                    delivery.serials.truncate(OPEN_MAX);
                }
            }
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.deliveries.values().flat_map(BTreeMap::values).map(|it| it.due).min()
    }
}

fn is_for_leaving(hold: Hold) -> bool {
    hold.ban == Ban::PayingAndBeingPaid
}
