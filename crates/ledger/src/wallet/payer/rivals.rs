//! Whether the device knows that it is behind the account, as every replacement does. It then says so in its orders' ids,
//! which makes them *takeovers*.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, Tenancy, Tenure};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::Payer;
use crate::papers::{Mark, Order};
use crate::wallet::{Context, Payments};

const RIVALS: Table<MemberId, Rivals> = Table::new(0x2e);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::wallet) struct Rivals {
    /// From this place in line on, requests were keyed in on a disk that is known to be behind the account.
    behind_from: Option<usize>,
    /// This handset has replaced another, or has met another's order.
    pub may_exist: bool,
}

impl Rivals {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(RIVALS.load::<BTreeMap<_, _>>(disk)?.remove(&member).unwrap_or_default())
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

impl Payer {
    pub(super) fn draw_mark(&self, cx: &mut Context) -> u32 {
        self.flag_takeover(cx.dice.random())
    }

    pub(super) fn flag_takeover(&self, mark: u32) -> u32 {
        if self.is_behind() { mark | Mark::TAKEOVER } else { mark & !Mark::TAKEOVER }
    }

    /// The id of an order at the open number that stands for no request.
    pub(super) fn draw_fence_mark(&mut self, cx: &mut Context) -> u32 {
        let mark = self.draw_mark(cx);
        *self.fence_mark.insert(mark)
    }

    pub fn tenancy(&self) -> Tenancy {
        if self.is_guest || self.is_retired {
            Tenancy::StoodDown
        } else if self.is_behind() {
            Tenancy::TakingOver
        } else {
            Tenancy::Holds(Tenure::default())
        }
    }

    /// Whether it has yet to have a takeover certified.
    pub fn is_behind(&self) -> bool {
        self.rivals.behind_from.is_some()
    }

    /// An order whose id was drawn since the start has been settled, under a stamp of this date. A takeover that is dated
    /// before it was signed would not hold what a lost handset has pending, so another must follow it.
    pub(super) fn note_caught_up(&mut self, cx: &mut Context, date: Time) {
        self.is_unfenced = false;
        if !self.signed_at.is_some_and(|at| at.is_after(cx, date)) && self.rivals.behind_from.take().is_some()
        {
            RIVALS.put(cx.writes, &self.member, &self.rivals);
        }
    }

    /// For an order that this device does not know. A guest works beside the member's own handset, and replaces nothing.
    pub(super) fn may_be_rivals(&self, order: &Order) -> bool {
        !self.is_guest && !order.is_from_guest()
    }

    /// The open number has been settled by such an order.
    pub(super) fn meet_rival(&mut self, cx: &mut Context, order: &Order) {
        // Those who fence have met this run's takeover. To take over again would only have them answer again.
        if !self.rests_on_fence {
            self.rivals.behind_from = Some(0);
        }
        self.rivals.may_exist |= order.mark.is_some_and(Mark::takes_over);
        RIVALS.put(cx.writes, &self.member, &self.rivals);
    }

    /// Whether it has taken over by a fence, and knows of nothing but other fences since.
    pub fn has_met_only_answers(&self) -> bool {
        self.rests_on_fence && !self.is_guest && !self.is_behind()
    }

    /// There is some other sign that another of the member's handsets is in use.
    pub fn suspect_rival(&mut self, cx: &mut Context) {
        if !self.is_guest {
            self.rivals.may_exist = true;
            RIVALS.put(cx.writes, &self.member, &self.rivals);
        }
    }

    pub fn may_have_rival(&self) -> bool {
        self.rivals.may_exist
    }
}
