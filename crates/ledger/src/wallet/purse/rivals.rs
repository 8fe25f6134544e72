//! Another of the member's own handsets has taken the account over, and this one, which was thought lost, is back.
//!
//! The other handset showed the member a balance without the payments that were pending here, so the member may have
//! made them again. They are released. A handset always begins with a marked order, and that is how it is recognised.
//!
//! An old backup also meets marked orders that it does not know: its own, from a life that it has forgotten. A payment
//! that is keyed in on it must go ahead. The two differ only in which came first, the request or the order. Where the
//! device cannot know that, the radio's date decides. A date can thus stop a payment, and never causes one.
//!
//! The witnesses cannot tell two such handsets apart, and so nudge neither. One that may have a rival asks them now and then.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, Urgency};
use serde::{Deserialize, Serialize};

use super::Purse;
use super::checking::{ASK_SPREAD, spread};
use crate::message::Message;
use crate::papers::{Batch, Order};
use crate::turn::Turn;
use crate::wallet::payments::Keyed;

const RIVALS: Table<MemberId, Rivals> = Table::new(0x2e);

/// An order from a forgotten life can be stamped this long after it was handed to a clerk.
const STAMP_SLACK: Duration = Duration::from_secs(300);
/// Between two questions about the open number, beside a share for each member of the ward.
const LOOKOUT_GAP: Duration = Duration::from_secs(1800);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rivals {
    /// So many of the member's requests had been keyed in by `date`.
    dated: usize,
    date: Time,
    /// This handset has replaced another, or has met another's order.
    may_exist: bool,
}

impl Rivals {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let saved = RIVALS.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member);
        Ok(saved.map(|(_, rivals)| rivals).unwrap_or_default())
    }
}

impl Purse {
    /// Notes the date, once the radio has given it, if a request has been keyed in since that was last done.
    /// A device that knows that it is behind does not, since it expects old orders, and they may be finished late.
    pub(super) fn date_requests(&mut self, turn: &mut Turn) {
        let keyed = self.payments.last_in_line().map_or(0, |keyed| keyed.place + 1);
        if keyed > self.rivals.dated && !self.account.must_read_first && turn.carrier.has_time() {
            self.save_dated(turn, keyed);
        }
    }

    /// The device puts another's order forward, in a batch whose stamp says nothing of when it was signed.
    pub(in crate::wallet) fn note_finishing(&mut self, turn: &mut Turn, order: Order) {
        self.finishing = Some(order);
        self.save_dated(turn, self.rivals.dated);
    }

    fn save_dated(&mut self, turn: &mut Turn, keyed: usize) {
        (self.rivals.dated, self.rivals.date) = (keyed, turn.date());
        RIVALS.put(turn.writes(), &self.member, &self.rivals);
    }

    pub(super) fn expect_rival(&mut self, turn: &mut Turn) {
        if !self.is_guest && !core::mem::replace(&mut self.rivals.may_exist, true) {
            RIVALS.put(turn.writes(), &self.member, &self.rivals);
        }
    }

    /// Asks the seats in turn for the certificate of the open number. One that has none does not answer.
    pub(super) fn tend_lookout(&mut self, turn: &mut Turn) {
        if !self.rivals.may_exist || self.lookout.is_some_and(|(due, _)| turn.now < due) {
            return;
        }
        let mut asks = self.lookout.map_or(0, |(_, asks)| asks);
        if self.lookout.is_some() && self.is_checked() && self.account.signed.is_none() && !turn.is_queueing()
        {
            let seat = Address::Relay(turn.charter.ward(self.ward).seats[asks % SEATS]);
            turn.send(seat, Urgency::Errand, &Message::Missed { payer: self.member, seq: self.account.next });
            asks += 1;
        }
        self.lookout = Some((turn.after_about(LOOKOUT_GAP + spread(turn, self.ward, ASK_SPREAD)), asks));
    }

    /// The open number has been settled by an order that this device does not know.
    pub(super) fn meet_foreign_order(&mut self, turn: &mut Turn, order: &Order, batch: &Batch) {
        // A guest works beside the member's own handset, and replaces nothing.
        if self.is_guest || order.mark.is_none_or(|mark| mark.is_guest) {
            return;
        }
        self.expect_rival(turn);
        // The order is not from a forgotten life, so payers may have given their certificates to that other handset.
        if !self.is_unfenced {
            self.till.forget_ceilings();
            self.till.prove_all(turn);
        }
        let Rivals { dated, date, .. } = self.rivals;
        // A replacement reads before it writes, so its order is in a later round. A mere restart's is in the first.
        let is_later = batch.round > 0 && date + STAMP_SLACK < batch.stamp.time();
        let came_first = |keyed: &Keyed| {
            // It was keyed in while the device knew that it was at the head of the account.
            let is_certain = !keyed.must_mark && !self.payments.is_fresh(keyed);
            is_certain || keyed.place < dated && is_later
        };
        let overtaken = self.payments.line().filter(|(_, keyed)| came_first(keyed));
        for request in Vec::from_iter(overtaken.map(|(request, _)| request)) {
            self.payments.ask_release(turn, request);
        }
    }
}
