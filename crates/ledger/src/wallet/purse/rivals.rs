//! Another of the member's own handsets has taken the account over, and this one, which was thought lost, is back.
//!
//! The other handset showed the member a balance without the payments that were pending here, so the member may have
//! made them again. They are released. A handset always begins with a marked order, and that is how it is recognised.
//!
//! An old backup also meets marked orders that it does not know: its own, from a life that it has forgotten. A payment
//! that is keyed in on it must go ahead. The two differ only in which came first, the request or the order. Where the
//! device cannot know that, the radio's date decides. A date can thus stop a payment, and never causes one.

use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;

use super::Purse;
use crate::papers::{Order, Stamp};
use crate::turn::Turn;
use crate::wallet::payments::Keyed;

const DATED: Table<MemberId, Dated> = Table::new(0x2e);

/// So many of the member's requests had been keyed in by this date.
pub(super) type Dated = (usize, Time);

/// An order from a forgotten life can be stamped this long after it was handed to a clerk.
const STAMP_SLACK: Duration = Duration::from_secs(300);

pub(super) fn load_dated(member: MemberId, disk: &Disk) -> Result<Dated, Damaged> {
    let saved = DATED.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member);
    Ok(saved.map(|(_, dated)| dated).unwrap_or_default())
}

impl Purse {
    /// Notes the date, once the radio has given it, if a request has been keyed in since that was last done.
    pub(super) fn date_requests(&mut self, turn: &mut Turn) {
        let keyed = self.payments.last_in_line().map_or(0, |keyed| keyed.place + 1);
        if keyed > self.dated.0 && turn.carrier.has_time() {
            self.save_dated(turn, keyed);
        }
    }

    /// The device puts another's order forward, in a batch whose stamp says nothing of when it was signed.
    pub(in crate::wallet) fn note_finishing(&mut self, turn: &mut Turn) {
        self.save_dated(turn, self.dated.0);
    }

    fn save_dated(&mut self, turn: &mut Turn, keyed: usize) {
        self.dated = (keyed, turn.date());
        DATED.put(turn.writes(), &self.member, &self.dated);
    }

    /// The open number has been settled by an order that this device does not know.
    pub(super) fn meet_foreign_order(&mut self, turn: &mut Turn, order: &Order, stamp: Stamp) {
        if order.mark.is_none_or(|mark| mark.is_guest) {
            return;
        }
        let (dated, date) = self.dated;
        let came_first = |keyed: &Keyed| match self.payments.is_fresh(keyed) {
            // It was keyed in while the device knew that it was at the head of the account.
            false if !keyed.must_mark => true,
            // The member's own handset goes on working beside a guest that is in use.
            true if self.is_guest => false,
            _ => keyed.place < dated && date + STAMP_SLACK < stamp.time(),
        };
        let overtaken = self.payments.line().filter(|(_, keyed)| came_first(keyed));
        for request in Vec::from_iter(overtaken.map(|(request, _)| request)) {
            self.payments.ask_release(turn, request);
        }
    }
}
