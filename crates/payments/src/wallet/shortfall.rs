//! The payments whose payers have asked for a receipt by relays, and whose certificates the till lacks.
//!
//! A payer can only show its whole batch, which costs every relay on the way most of a frame for one payment. The paying
//! ward can reissue twenty in a frame. So in a jam the till lets such payments gather, and fetches them together.
//! Each that does not come so is asked of its payer after all. Nothing here is saved, since a payer asks until it is answered.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, WardId};

use super::purse::shared_fence::has_large_market;
use super::receipts::urgency_of_answer;
use crate::message::{Message, Request, Try};
use crate::papers::Stamp;
use crate::parameters::shortfall::{FETCHED_MAX, GATHERING, LOOK, TRIES_MAX, WANTED_MAX};
use crate::query::ask;
use crate::rules::Seq;
use crate::turn::Turn;

/// Whether a payee is now to fetch this member's late payments. Only a large market leaves enough of them.
pub fn are_fetched(turn: &Turn, payer: MemberId) -> bool {
    turn.is_any_jam_on() && has_large_market(turn, payer)
}

struct Wanted {
    since: Time,
    tries: u16,
}

/// Of one ward's payments.
#[derive(Default)]
pub struct Shortfall {
    wanted: BTreeMap<(MemberId, Seq), Wanted>,
    look_at: Time,
}

impl Shortfall {
    /// Says whether there is room for it.
    pub fn add(&mut self, now: Time, payment: (MemberId, Seq)) -> bool {
        let has_room = self.wanted.len() < WANTED_MAX;
        if has_room {
            self.wanted.entry(payment).or_insert(Wanted { since: now, tries: 0 });
        }
        has_room
    }

    pub fn has(&self, payment: (MemberId, Seq)) -> bool {
        self.wanted.contains_key(&payment)
    }

    /// The till has stored this payment. Says whether its payer had asked after it.
    pub fn note_arrival(&mut self, payment: (MemberId, Seq)) -> bool {
        self.wanted.remove(&payment).is_some()
    }

    pub fn due(&self) -> Option<Time> {
        (!self.wanted.is_empty()).then_some(self.look_at)
    }

    /// `since_start` is the first stamp after the till's start.
    pub fn handle_timeout(&mut self, turn: &mut Turn, payee: MemberId, ward: WardId, since_start: Stamp) {
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        self.look_at = turn.after_about(LOOK);
        let is_ripe = self.wanted.len() >= FETCHED_MAX
            || !turn.is_any_jam_on()
            || self.wanted.values().any(|it| it.tries > 0 || turn.now.since(it.since) >= GATHERING);
        let is_alone = is_ripe && self.wanted.values().filter(|it| it.tries < TRIES_MAX).count() == 1;
        for ((payer, seq), _) in self.wanted.extract_if(.., |_, it| is_alone || it.tries >= TRIES_MAX) {
            let to = Address::Handset(turn.charter.member(payer).handset);
            turn.send(to, urgency_of_answer(turn, payer, payee, to), &Message::Missed { payer, seq });
        }
        let mut oldest = Vec::from_iter(self.wanted.iter_mut().filter(|_| is_ripe));
        oldest.sort_by_key(|(_, it)| it.since);
        oldest.truncate(FETCHED_MAX);
        if let Some(number) = oldest.iter().map(|(_, it)| it.tries).max() {
            oldest.iter_mut().for_each(|(_, it)| it.tries += 1);
            let payments = oldest.into_iter().map(|(&payment, _)| payment).collect();
            ask(turn, ward, Request::Reissue((payments, Some(since_start))), Try { number, is_urgent: true });
        }
    }
}
