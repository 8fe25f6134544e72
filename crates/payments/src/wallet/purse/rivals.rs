//! Another of the member's own handsets has taken the account over, and this one, which was thought lost, is back.
//!
//! The other handset showed the member a balance without the payments that were pending here, so the member may have
//! made them again. They are released. But an old backup also meets orders that it does not know: its own, from a life
//! that it has forgotten. A payment that is keyed in on it must go ahead. No date is used to tell the two apart:
//!
//! - A device that was at the head of the account has no forgotten life ahead of it. Any marked order is a rival's.
//! - Any other cannot be sure of that. But a device that knows that it is behind, as every replacement does, says so in
//!   its marks. A lost handset meets such an order first of all, and an old backup meets its own forgotten ones first.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Purse;
use super::shared_fence::is_large_with_market;
use crate::papers::{Batch, Mark, Order};
use crate::turn::Turn;
use crate::wallet::payments::{Keyed, Payments};
use crate::wallet::sales::SaleOpening;

const RIVALS: Table<MemberId, Rivals> = Table::new(0x2e);

/// A member cannot give a handset up for lost, pay from another and find the first again in less than this.
const TAKEOVER_MIN: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Rivals {
    /// From this place in line on, requests were keyed in on a disk that is known to be behind the account.
    behind_from: Option<usize>,
    /// This handset has replaced another, or has met another's order.
    pub may_exist: bool,
}

impl Rivals {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let saved = RIVALS.load::<Vec<_>>(disk)?.into_iter().find(|(of, _)| *of == member);
        Ok(saved.map(|(_, rivals)| rivals).unwrap_or_default())
    }

    /// For a disk that is blank or is being restored. The requests that it holds were keyed in before that.
    pub fn of_replacement(member: MemberId, disk: &Disk, writes: &mut Writes) -> Result<Self, Damaged> {
        let behind_from =
            Self::load(member, disk)?.behind_from.or(Some(Payments::load(member, disk)?.count()));
        let rivals = Self { behind_from, may_exist: true };
        RIVALS.put(writes, &member, &rivals);
        Ok(rivals)
    }
}

/// Whether the member's own handset signed the order while it knew that it was behind. It then reads before it writes.
pub fn is_takeover(order: &Order) -> bool {
    order.mark.is_some_and(Mark::takes_over)
}

impl Purse {
    pub(super) fn draw_mark(&self, turn: &mut Turn) -> u32 {
        let random: u32 = turn.dice.random();
        if self.rivals.behind_from.is_some() { random | Mark::KEPT } else { random & !Mark::KEPT }
    }

    pub(in crate::wallet) fn open_sale(&mut self, turn: &mut Turn) -> SaleOpening {
        let is_at_large_market =
            turn.carrier.is_in_crowd() && turn.charter.wards.iter().any(is_large_with_market);
        let spares_marks = is_at_large_market && !self.lookout.is_alert(turn.now);
        self.till.open_sale(turn, self.rivals.may_exist, spares_marks)
    }

    /// Whether the number before was settled by a takeover of this device's own. A lost handset meets that one first.
    pub(in crate::wallet) fn has_taken_over(&self) -> bool {
        let last = self.account.last.as_ref().filter(|_| !self.account.last_was_foreign);
        let order = last.and_then(|it| it.order_of(self.member, self.account.next.checked_sub(1)?));
        self.has_ordered && order.is_some_and(|(_, order)| is_takeover(order))
    }

    /// An order that was marked since the start has been settled.
    pub(super) fn note_caught_up(&mut self, turn: &mut Turn) {
        if self.rivals.behind_from.take().is_some() {
            RIVALS.put(turn.writes(), &self.member, &self.rivals);
        }
    }

    /// The device is about to skip orders, and any of them may be a rival's.
    pub(super) fn note_unseen_orders(&mut self, turn: &mut Turn) {
        if !self.is_guest {
            self.rivals.may_exist = true;
            RIVALS.put(turn.writes(), &self.member, &self.rivals);
        }
    }

    /// Whether a takeover, if the device met one now, would release the request.
    pub(super) fn fears_takeover(&self, turn: &Turn, keyed: &Keyed) -> bool {
        let is_from_before = self.rivals.behind_from.is_none_or(|place| keyed.place < place);
        !self.is_guest && is_from_before && !self.is_recent(turn, keyed)
    }

    fn is_recent(&self, turn: &Turn, keyed: &Keyed) -> bool {
        self.payments.is_fresh(keyed) && turn.now.since(keyed.keyed_at) < TAKEOVER_MIN
    }

    /// The account has spent more on another device, perhaps from takings that came after this one's upper bound.
    /// A guest sees no takings, so it always asks again.
    pub(super) fn note_spending_elsewhere(&mut self, turn: &mut Turn, is_by_guest: bool) {
        if self.is_guest {
            self.till.forget_ceilings();
        } else {
            self.has_guest_paid |= is_by_guest;
            self.doubt_takings_if_short(turn, 0);
        }
    }

    /// The member's own handset asks again only once its known funds do not cover what is pending, and so much more.
    pub(super) fn doubt_takings_if_short(&mut self, turn: &mut Turn, more: i128) {
        let pending = || self.payments.line().map(|(_, it)| i128::from(it.purchase.amount)).sum::<i128>();
        if self.has_guest_paid && pending() + more > self.credit_left(turn) + self.till.at_least() {
            self.has_guest_paid = false;
            self.till.forget_ceilings();
            self.till.prove_all(turn);
        }
    }

    /// The open number has been settled by an order that this device does not know.
    pub(super) fn meet_foreign_order(&mut self, turn: &mut Turn, order: &Order, batch: &Batch) {
        // A guest works beside the member's own handset, and replaces nothing.
        if self.is_guest || order.is_from_guest() {
            return;
        }
        let behind_from = self.rivals.behind_from.replace(0).unwrap_or(usize::MAX);
        // A replacement reads before it writes, so its first order is in a later round.
        let takes_over = batch.round > 0 && is_takeover(order);
        // Nor is it from a forgotten life if the disk had been found current.
        let is_rivals = order.mark.is_some() && (!self.is_unfenced || self.is_checked());
        self.rivals.may_exist |= takes_over || is_rivals;
        RIVALS.put(turn.writes(), &self.member, &self.rivals);
        if is_rivals {
            // Payers may have given their certificates to that other handset.
            self.till.forget_ceilings();
            self.till.prove_all(turn);
            self.lookout.note_rival(turn.now);
        }

        let is_overtaken = |keyed: &Keyed| {
            let was_at_head = !keyed.must_mark;
            !self.is_recent(turn, keyed)
                && (was_at_head && order.mark.is_some() || takes_over && keyed.place < behind_from)
        };
        let overtaken = self.payable().filter(|(_, keyed)| is_overtaken(keyed));
        for request in Vec::from_iter(overtaken.map(|(request, _)| request)) {
            self.payments.overtake(turn, request);
        }
    }
}
