//! A taking is refunded once, even by a handset that is blank or was restored from a backup.
//!
//! On the air a refund is a payment like any other, so a handset that has forgotten some of its payments cannot tell
//! which takings they gave back. It then refunds nothing from before its start. It need not know in advance that it
//! has forgotten: a new order is certified only once the device has passed every number before it, and so has found out.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;

use super::Purse;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::client::{PaidFor, Purchase};

/// The time before which each account made payments that this device has no record of.
const FORGOTTEN: Table<MemberId, Time> = Table::new(0x27);

pub fn load_forgotten_before(member: MemberId, disk: &Disk) -> Result<Time, Damaged> {
    let saved = FORGOTTEN.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member);
    Ok(saved.map_or(Time::ZERO, |(_, before)| before))
}

impl Purse {
    /// Whether a payment that this device has forgotten may have been the refund of this taking.
    pub(in crate::wallet) fn may_have_refunded(&self, payer: MemberId, seq: Seq) -> bool {
        self.till
            .held(payer, seq)
            .is_none_or(|held| !held.is_fresh && held.certified_at < self.forgotten_before)
    }

    pub(super) fn may_refund_twice(&self, purchase: &Purchase) -> bool {
        matches!(purchase.paid_for, PaidFor::Refund(seq) if self.may_have_refunded(purchase.payee, seq))
    }

    /// The account has made a payment that was keyed in on the member's own handset, and is not on this disk.
    pub(super) fn note_forgotten_payment(&mut self, turn: &mut Turn) {
        self.forgotten_before = self.forgotten_before.max(self.till.after_old_takings(turn));
        FORGOTTEN.put(turn.writes(), &self.member, &self.forgotten_before);
        let doubtful = self.payments.line().filter(|(_, keyed)| self.may_refund_twice(&keyed.purchase));
        for request in Vec::from_iter(doubtful.map(|(request, _)| request)) {
            self.payments.ask_release(turn, request);
        }
    }
}
