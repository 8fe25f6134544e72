//! When a device may refuse a request, and how it heeds a lowered limit.
//!
//! A refusal is final, and the device may have missed a taking, a higher limit, a thaw or a member's return. So it refuses a
//! request only on what its own witnesses have said since that request was made: five know of no amendment that it lacks and
//! of no takings that would cover the payment, or they have turned the order down for a curb. For want of funds it also takes
//! the other wards' totals from since then. Until it has those, the request is pending.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{Amount, Charter, MemberId};

use super::{Payer, Phase};
use crate::papers::{Deed, Order};
use crate::wallet::checks::Testimony;
use crate::wallet::{Context, Keyed, Takings, Views};

/// The last amendment that each account was seen to heed, and its limit.
const HEEDED: Table<MemberId, (u32, Amount)> = Table::new(0x2f);

pub(super) fn load_heeded(member: MemberId, disk: &Disk) -> Result<Option<(u32, Amount)>, Damaged> {
    Ok(HEEDED.load::<BTreeMap<_, _>>(disk)?.remove(&member))
}

/// All that the member has been paid, as far as the device knows. It spends by the lower bound, and refuses by the upper.
#[derive(Clone, Copy, Debug)]
pub struct TakingsBounds {
    pub at_least: i128,
    pub at_most: Option<i128>,
}

/// Which requests a relay and the witnesses have answered for. Requests are counted in the order in which they were keyed in.
#[derive(Default)]
pub struct Inquiry {
    /// The last of these would be refused.
    pub wanted: usize,
    /// These were made before a relay was last asked,
    pub asked: usize,
    /// and these before it was asked and answered.
    pub answered: usize,
    /// These were made before the witnesses were asked and answered.
    witnessed: usize,
    /// These were made before the other wards gave the totals in that answer,
    totalled: usize,
    /// which was no earlier than this.
    totals_from: Option<Time>,
    testimony: Option<Testimony>,
    /// When a client last made a request that was to be keyed in after the answers.
    announced_at: Option<Time>,
    /// The first amendment that the member's witnesses are known to lack. They cannot vote to heed it yet.
    pub ward_lacks: Option<u32>,
}

impl Inquiry {
    /// Whether the request at this place waits for the answer.
    pub fn holds_up(&self, place: usize) -> bool {
        (self.answered.min(self.witnessed)..self.wanted).contains(&place)
    }

    pub fn want(&mut self, place: usize) {
        self.wanted = self.wanted.max(place + 1);
    }

    pub fn announce(&mut self, now: Time) {
        self.announced_at = Some(now);
    }

    pub fn is_announcement_answered(&self) -> bool {
        self.testimony.zip(self.announced_at).is_some_and(|(it, announced_at)| it.at >= announced_at)
    }

    /// The request at this place was announced, and a relay has since said that the charter lacks nothing.
    pub fn vouch_for(&mut self, place: usize) {
        self.answered = self.answered.max(place + 1);
        if self.is_announcement_answered() {
            self.witnessed = self.witnessed.max(place + 1);
            if self.totals_from >= self.announced_at {
                self.totalled = self.totalled.max(place + 1);
            }
        }
    }
}

impl Payer {
    pub(super) fn credit_limit(&self, charter: &Charter) -> i128 {
        charter.credit_limit(self.member).into()
    }

    /// What may be spent without any takings.
    pub fn credit_left(&self, charter: &Charter) -> i128 {
        self.credit_limit(charter) + self.balance_before_takings()
    }

    pub fn balance_before_takings(&self) -> i128 {
        self.opening_balance - self.account.spent
    }

    /// `takings` has every ward's payments to the member, and the device started at `start`.
    pub fn hear_witnesses<'a>(
        &mut self,
        views: &Views,
        takings: impl Iterator<Item = &'a Takings> + Clone,
        start: Time,
        charter: &Charter,
    ) {
        let edition = self.deciding_curb(charter).unwrap_or(charter.edition());
        let weigh = |totals_from| views.testimony(takings.clone(), start, totals_from, edition, charter);
        let Some(mut testimony) = weigh(None) else { return };
        let Self { payments, inquiry, .. } = self;
        let line = || payments.line().map(|(_, it)| (it.place, payments.pending_since(it, start)));
        let made_by = |moment| line().filter(|&(_, at)| at <= moment).map(|(place, _)| place + 1).max();
        inquiry.witnessed = inquiry.witnessed.max(made_by(testimony.at).unwrap_or(0));

        let moments = line().map(|(_, at)| at).chain(inquiry.announced_at);
        if let Some(from) = moments.filter(|&at| at <= testimony.at && Some(at) <= views.totals_at()).max()
            && let Some(takings) = weigh(Some(from)).and_then(|it| it.takings)
        {
            testimony.takings = testimony.takings.max(Some(takings));
            inquiry.totalled = inquiry.totalled.max(made_by(from).unwrap_or(0));
            inquiry.totals_from = inquiry.totals_from.max(Some(from));
        }
        inquiry.testimony = Some(testimony);
    }

    /// The number of a curb that has come ahead of the log, if no amendment before it could save a request that is in line.
    fn deciding_curb(&self, charter: &Charter) -> Option<u32> {
        let curb = charter.curbs_ahead().filter(|it| it.member == self.member).max_by_key(|it| it.number)?;
        let is_any_barred = self.payments.line().any(|(_, it)| charter.bars(self.member, it.purchase.payee));
        let decides = curb.limit.is_none_or(|it| it == charter.credit_limit(self.member) && !is_any_barred);
        decides.then_some(curb.number)
    }

    /// The upper bound, with whatever more the witnesses last told of.
    pub fn takings_at_most(&self, takings: TakingsBounds) -> Option<i128> {
        Some(takings.at_most?.max(self.inquiry.testimony.map_or(Some(0), |it| it.takings)?))
    }

    /// Whether this charter bars the payment, or no takings that the member can have would cover it.
    pub fn is_surely_refused(
        &self,
        payee: MemberId,
        amount: i128,
        takings: TakingsBounds,
        charter: &Charter,
    ) -> bool {
        charter.bars(self.member, payee)
            || self.takings_at_most(takings).is_some_and(|most| amount > self.credit_left(charter) + most)
    }

    /// Whether the request at this place may be refused by this charter. No amendment brings a retired key back.
    pub fn knows_terms_for(&self, place: usize, charter: &Charter) -> bool {
        let is_answered = charter.steward().is_none()
            || place < self.inquiry.answered
            || self.deciding_curb(charter).is_some();
        self.is_retired() || is_answered && place < self.inquiry.witnessed
    }

    /// Whether it is known that no taking from before the request at this place has been missed, or none could save it.
    pub fn knows_takings_for(&self, place: usize, payee: MemberId, charter: &Charter) -> bool {
        place < self.inquiry.totalled || self.is_retired() || charter.bars(self.member, payee)
    }

    /// Whether the request ends, if it is [surely refused](Self::is_surely_refused).
    pub fn may_refuse(&self, keyed: &Keyed, charter: &Charter) -> bool {
        self.knows_terms_for(keyed.place, charter)
            && self.knows_takings_for(keyed.place, keyed.purchase.payee, charter)
    }

    /// As [`Self::knows_terms_for`], and if not it wants a relay asked.
    pub(super) fn seek_terms_for(&mut self, place: usize, charter: &Charter) -> bool {
        let is_known = self.knows_terms_for(place, charter);
        if !is_known {
            self.inquiry.want(place);
        }
        is_known
    }

    /// A payment that was signed before a curb was heard of, or under a higher limit that has been taken back, is refused
    /// if the witnesses still allow that. Says whether the open number now has to be unlocked for it.
    pub fn refuse_if_curbed(&mut self, takings: TakingsBounds, charter: &Charter) -> bool {
        let Some((payee, amount)) = self.account.signed.and_then(|order| order.payment()) else {
            return false;
        };
        let place = self.payments.first_in_line().map(|(_, keyed)| keyed.place);
        let is_refused = self.wish() == self.account.signed
            && self.is_surely_refused(payee, amount.into(), takings, charter)
            && place.is_none_or(|place| self.seek_terms_for(place, charter));
        if is_refused {
            self.refuse_signed();
        }
        is_refused
    }

    /// An honest witness has found no funds for the signed order. If no edition that this device holds would forbid it, that
    /// witness heeds a later curb, whose amendment can be a day behind in the log. The payment is refused without waiting.
    pub(super) fn hear_lack_of_funds(&mut self, charter: &Charter) {
        let Some((payee, amount)) = self.account.signed.and_then(|order| order.payment()) else { return };
        let limits = charter.limits(self.member).iter().map(|&(_, limit)| limit);
        let lowest = limits.fold(charter.member(self.member).credit_limit, Amount::min);
        if i128::from(amount)
            <= i128::from(lowest) + charter.lowest_opening_balance(self.member) - self.account.spent
            && !charter.has_ever_barred(self.member, payee)
            && self.wish() == self.account.signed
        {
            self.refuse_signed();
        }
    }

    fn refuse_signed(&mut self) {
        (self.curbed_at, self.phase) = (Some(self.account.next), Some(Phase::Unlocking(None)));
    }

    pub fn is_curbed(&self) -> bool {
        self.curbed_at == Some(self.account.next)
    }

    /// A lowered limit that does not bind yet, and its amendment. The witnesses vote to heed it once the balance is within it.
    pub fn limit_to_heed(&self, charter: &Charter) -> Option<(u32, Amount)> {
        charter.limits(self.member).last().copied().filter(|&(amendment, limit)| {
            self.is_holder()
                && self.inquiry.ward_lacks.is_none_or(|first| amendment < first)
                && charter.binding_limit(self.member, self.heeded) > limit
                && self.heeded.is_none_or(|(heeded, _)| heeded < amendment)
        })
    }

    pub(super) fn note_heeded(&mut self, cx: &mut Context, order: &Order) {
        if let Some(heeded) = order.heeded().filter(|&heeded| Some(heeded) > self.heeded) {
            self.heeded = Some(heeded);
            HEEDED.put(cx.writes, &self.member, &heeded);
        }
    }

    /// How much more than the charter's limit asks the witnesses must see, to vote for this order.
    pub fn cost_of(&self, order: Order, charter: &Charter) -> i128 {
        match order.deed {
            Deed::Heed { limit, .. } => self.credit_limit(charter) - i128::from(limit),
            _ => order.amount(),
        }
    }

    /// A desk can take back an amendment that never left it, and no witness would vote to heed that one. The deed moves
    /// nothing, is never chained and is marked, so another order may take its place. Only at a start.
    pub(super) fn drop_baseless_heed(&mut self, charter: &Charter) {
        let limits = charter.limits(self.member);
        self.account.signed.take_if(|order| order.heeded().is_some_and(|it| !limits.contains(&it)));
    }
}
