//! The payments whose payers have asked for a receipt in earshot, and whose certificates the till lacks.
//!
//! A till that has been off or deaf lacks many, and has the least airtime of anyone. So it names them in one list, their
//! payers call the certificates out, and its receipts share a bulletin. Nothing here is saved, since a payer asks until it
//! is answered.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency};

use super::receipts::time_to_earn;
use crate::message::Message;
use crate::parameters::receipts::{
    AMPLE_RESERVE, BULLETIN_LIFE, BULLETINS, LISTED_MAX, PER_FRAME, REPEAT_GAP,
};
use crate::rules::Seq;
use crate::turn::Turn;

struct Asked {
    at: Time,
    /// In how many more lists it is named, unless it comes.
    lists: u8,
}

#[derive(Default)]
pub struct Unseen {
    payments: BTreeMap<(MemberId, Seq), Asked>,
    /// The less airtime the till has, the longer it lets them gather.
    next_at: Time,
}

impl Unseen {
    pub fn add(&mut self, now: Time, payment: (MemberId, Seq)) {
        self.payments.retain(|_, it| now.since(it.at) < BULLETIN_LIFE);
        // Anyone can ask after payments that there are not.
        if self.payments.len() >= LISTED_MAX
            && let Some((&oldest, _)) = self.payments.iter().min_by_key(|(_, it)| it.at)
        {
            self.payments.remove(&oldest);
        }
        self.payments.insert(payment, Asked { at: now, lists: BULLETINS });
    }

    /// The till has stored this payment. Says whether its payer had asked after it, and so is at no reading.
    pub fn note_arrival(&mut self, payment: (MemberId, Seq)) -> bool {
        self.payments.remove(&payment).is_some()
    }

    pub fn due(&self) -> Option<Time> {
        self.payments.values().any(|it| it.lists > 0).then_some(self.next_at)
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        let mut unsaid = Vec::from_iter(self.payments.iter_mut().filter(|(_, it)| it.lists > 0));
        unsaid.sort_by_key(|(_, it)| (Reverse(it.lists), it.at));
        unsaid.truncate(PER_FRAME);
        let gap = AMPLE_RESERVE.saturating_sub(turn.carrier.reserve()).max(REPEAT_GAP);
        self.next_at = turn.after_about(gap + time_to_earn(turn, unsaid.len()));
        unsaid.iter_mut().for_each(|(_, it)| it.lists -= 1);
        let payments = unsaid.into_iter().map(|(&payment, _)| payment).collect();
        turn.send(Address::Nearby, Urgency::Payment, &Message::Unseen { payments });
    }
}
