//! The payments that one member has keyed in on this handset.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use super::payer::Trace;
use super::{Binding, Context, Epoch, Notice, Outcome, Purchase};
use crate::papers::{Deed, Mark, Order, Reason};
use crate::rules::Seq;

pub(super) const PAYMENTS: Table<RequestId, Keyed> = Table::new(0x20);
/// The request of each member's that last went out of turn.
const OUT_OF_TURN: Table<MemberId, RequestId> = Table::new(0x2d);
/// The requests that an earlier release set out to release by itself, where this one would hold them.
pub(super) const OVERTAKEN: Table<RequestId, ()> = Table::new(0x2b);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    InLine,
    /// Final, and not yet receipted.
    Certified,
    Done(Outcome),
    /// Its number was bypassed, or the ward no longer holds the history that would say how it ended.
    Lapsed,
    /// Final, and its payee has left without a receipt.
    PayeeLeft,
    /// Lapsed, and its payee told an earlier release that it was not paid.
    LapsedUnpaid,
    /// Out of line, since it may have ended at a number that is bypassed or forgotten. It is pending until a void records its lapse.
    Lapsing,
    /// Out of line until the member confirms or releases it, since they may have made it again elsewhere.
    Held,
    /// It goes back in line once nothing is signed, since the signed orders stand for the first in line.
    Rejoining,
    /// Out of line while the device looks for its order among numbers that it has skipped.
    Tracing(Trace),
}

impl Stage {
    /// Pending, and out of line.
    fn is_aside(self) -> bool {
        matches!(self, Self::Lapsing | Self::Held | Self::Rejoining | Self::Tracing(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Keyed {
    /// Payments are signed in the order in which they were keyed in, but for [`Payer::let_pass`](super::Payer::let_pass).
    pub place: usize,
    pub purchase: Purchase,
    pub keyed_at: Time,
    /// Its id, which its order bears unless that is signed just as the request was bound.
    pub mark: u32,
    pub binding: Binding,
    pub wants_release: bool,
    pub stage: Stage,
    /// The date by radio when it was keyed in or, if the handset had none then, when it was certified.
    pub keyed_on: Option<Time>,
    /// The account's number at which it was paid, by which a refund names it.
    pub seq: Option<Seq>,
}

impl Keyed {
    /// The mark of the void that records its lapse. A void under its own would say that it was not paid.
    pub fn lapse_mark(&self) -> u32 {
        self.mark ^ Mark::LAPSE
    }

    /// Whether this order of this epoch stands for it.
    pub(super) fn is_ended_by(&self, order: &Order, epoch: Epoch) -> bool {
        let is_bound = || order.payment().is_some() && self.binding == Binding::Slot(epoch, order.seq);
        self.purchase.fits(order) && order.mark.map_or_else(is_bound, |mark| mark.names(self.mark))
    }

    /// Whether this order of this epoch, which is not its own, has cost it its turn before claims. A release of that time
    /// could then sign it at any later number, still with no id.
    pub(super) fn is_put_off_by(&self, order: &Order, epoch: Epoch) -> bool {
        epoch == Epoch::First && !order.is_extended() && self.binding.slot_before_claims() >= Some(order.seq)
    }

    /// Its order may lack its id only before this number.
    pub(super) fn bound_until(&self) -> Seq {
        if let Binding::Slot(_, seq) = self.binding { seq.saturating_add(1) } else { 0 }
    }

    /// Whether it may have been keyed in on another disk first, which then gave it the same mark.
    pub(super) fn may_be_repeat(&self, request: RequestId) -> bool {
        self.purchase.is_named_by(request, Mark::new(self.mark))
    }

    /// Whether it may yet be signed.
    pub(super) fn is_open(&self) -> bool {
        self.stage == Stage::InLine || self.stage.is_aside() && self.stage != Stage::Lapsing
    }

    pub fn is_paid(&self) -> bool {
        matches!(self.stage, Stage::Certified | Stage::PayeeLeft | Stage::Done(Outcome::Completed))
    }

    /// A refund's mark leaves out its sum, and a void holds none. So one that another disk ended unpaid may have been for any.
    pub fn is_sum_known(&self) -> bool {
        let is_void = matches!(self.stage, Stage::Done(Outcome::Refused | Outcome::Released));
        !(is_void && self.binding == Binding::FirstTry && self.purchase.paid_for.refund_of().is_some())
    }

    fn is_lapsed_by(&self, order: &Order) -> bool {
        order.deed == Deed::Void(Reason::Released)
            && order.mark.is_some_and(|it| (it.random ^ self.mark) & Mark::LAPSE != 0)
    }

    fn stage_after(&self, order: &Order) -> Stage {
        match order.deed {
            _ if self.is_lapsed_by(order) => Stage::Lapsed,
            Deed::Pay { .. } => Stage::Certified,
            Deed::Void(Reason::Refused) => Stage::Done(Outcome::Refused),
            Deed::Void(Reason::Released | Reason::Fence)
            | Deed::Heed { .. }
            | Deed::Claim
            | Deed::Lease(_) => Stage::Done(Outcome::Released),
        }
    }
}

pub struct Payments {
    all: BTreeMap<RequestId, Keyed>,
    pub overtaken: BTreeMap<RequestId, ()>,
    line: VecDeque<RequestId>,
    aside: BTreeSet<RequestId>,
    out_of_turn: Option<RequestId>,
    /// How many were keyed in before this start.
    loaded: usize,
    /// Those that are new in this run, and that it has not signed. No disk can have an order that pays them.
    pub(super) unsigned: BTreeSet<RequestId>,
}

impl Payments {
    pub(super) fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let mut all: BTreeMap<_, _> = PAYMENTS.load(disk)?;
        all.retain(|_, keyed| keyed.purchase.payer == member);
        let overtaken = OVERTAKEN.load(disk)?;
        let (out_of_turn, loaded) = (OUT_OF_TURN.load::<BTreeMap<_, _>>(disk)?.remove(&member), all.len());
        let at = |is_so: fn(Stage) -> bool| all.iter().filter(move |(_, it)| is_so(it.stage)).map(|it| *it.0);
        let (line, aside) = (at(|it| it == Stage::InLine).collect(), at(Stage::is_aside).collect());
        let mut payments =
            Self { all, overtaken, line, aside, out_of_turn, loaded, unsigned: BTreeSet::new() };
        payments.sort_line();
        Ok(payments)
    }

    pub(super) fn key_in(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        purchase: Purchase,
        mark: u32,
        binding: Binding,
    ) {
        let (place, keyed_at) = (self.count(), cx.now);
        let (stage, keyed_on) = (Stage::InLine, cx.has_date.then_some(cx.date));
        let keyed = Keyed {
            place,
            purchase,
            keyed_at,
            mark,
            binding,
            wants_release: false,
            stage,
            keyed_on,
            seq: None,
        };
        PAYMENTS.put(cx.writes, &request, &keyed);
        self.unsigned.extend((!keyed.may_be_repeat(request)).then_some(request));
        self.all.insert(request, keyed);
        self.line.push_back(request);
    }

    /// Puts the request at this place in the line, if there is one, before all others.
    pub(super) fn move_to_front(&mut self, cx: &mut Context, place: usize) {
        let Some(&first) = self.line.get(place) else { return };
        OUT_OF_TURN.put(cx.writes, &self.all[&first].purchase.payer, &first);
        self.out_of_turn = Some(first);
        self.sort_line();
    }

    fn sort_line(&mut self) {
        self.line.make_contiguous().sort_by_key(|&it| (Some(it) != self.out_of_turn, self.all[&it].place));
    }

    /// Only while nothing is signed.
    pub(super) fn rejoin(&mut self, cx: &mut Context) {
        for request in Vec::from_iter(self.aside_at(Stage::Rejoining).map(|(request, _)| request)) {
            self.move_to(cx, request, Stage::InLine);
            self.line.push_back(request);
            self.sort_line();
        }
    }

    /// Whether a release cannot fail. Anyone can finish an order that has been signed.
    pub fn is_unsigned(&self, request: RequestId) -> bool {
        self.unsigned.contains(&request)
    }

    /// Notes the wish, and says whether it concerns the line.
    pub(super) fn ask_release(&mut self, cx: &mut Context, request: RequestId) -> bool {
        if self.get(request).is_some_and(|it| it.stage == Stage::Held) {
            self.move_to(cx, request, Stage::Rejoining);
        }
        let is_news = |keyed: &&mut Keyed| !keyed.wants_release && (keyed.is_open() || keyed.is_paid());
        let Some(keyed) = self.all.get_mut(&request).filter(is_news) else { return false };
        keyed.wants_release = true;
        PAYMENTS.put(cx.writes, &request, keyed);
        keyed.stage == Stage::InLine
    }

    pub(super) fn move_to(&mut self, cx: &mut Context, request: RequestId, stage: Stage) {
        let Some(keyed) = self.all.get_mut(&request) else { return };
        assert!(
            stage != Stage::InLine || keyed.stage == Stage::Rejoining,
            "no other request rejoins the line"
        );
        keyed.stage = stage;
        // No frame opens at a wrong date, so whoever has heard of a certificate knows it.
        keyed.keyed_on = keyed.keyed_on.or((stage == Stage::Certified).then_some(cx.date));
        PAYMENTS.put(cx.writes, &request, keyed);
        self.line.retain(|other| *other != request);
        self.aside.remove(&request);
        if stage.is_aside() {
            self.aside.insert(request);
        }
        if let Stage::Done(outcome) = stage {
            cx.notices.push(Notice::Shown { request, outcome });
        }
    }

    /// Another disk had the request by this date, so a repeat does not move it to a later day.
    pub(super) fn note_first_try(&mut self, cx: &mut Context, request: RequestId, date: Time) {
        let Some(keyed) = self.all.get_mut(&request) else { return };
        keyed.keyed_at = keyed.keyed_at.min(cx.now - cx.date.since(date));
        keyed.keyed_on = Some(keyed.keyed_on.map_or(date, |it| it.min(date)));
        keyed.binding = Binding::FirstTry;
        PAYMENTS.put(cx.writes, &request, keyed);
    }

    /// An order that stands for the request has been certified.
    pub(super) fn end_by(&mut self, cx: &mut Context, request: RequestId, order: &Order) {
        let Some(keyed) = self.all.get_mut(&request) else { return };
        keyed.purchase.amount = order.payment().map_or(keyed.purchase.amount, |(_, amount)| amount);
        keyed.seq = order.payment().map(|_| order.seq);
        let stage = keyed.stage_after(order);
        self.move_to(cx, request, stage);
    }

    pub fn get(&self, request: RequestId) -> Option<&Keyed> {
        self.all.get(&request)
    }

    /// Whether it was keyed in since the start.
    pub fn is_fresh(&self, keyed: &Keyed) -> bool {
        keyed.place >= self.loaded
    }

    /// When it was keyed in, or else the device's `start`, since an earlier run may have had another clock.
    pub fn pending_since(&self, keyed: &Keyed, start: Time) -> Time {
        if self.is_fresh(keyed) { keyed.keyed_at } else { start }
    }

    pub fn line(&self) -> impl ExactSizeIterator<Item = (RequestId, &Keyed)> {
        self.line.iter().map(|request| (*request, &self.all[request]))
    }

    pub(super) fn aside(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.aside.iter().map(|request| (*request, &self.all[request]))
    }

    /// Those that are out of line at this stage.
    pub fn aside_at(&self, stage: Stage) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.aside().filter(move |(_, keyed)| keyed.stage == stage)
    }

    pub fn lapsing(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.aside_at(Stage::Lapsing)
    }

    /// Those that an order may yet end, the line first.
    pub(super) fn unended(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.line().chain(self.aside())
    }

    /// Those that may yet be signed, the line first.
    pub fn open(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.unended().filter(|(_, keyed)| keyed.is_open())
    }

    pub fn first_in_line(&self) -> Option<(RequestId, &Keyed)> {
        self.line().next()
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn count_unended(&self) -> usize {
        self.line.len() + self.aside.len()
    }

    pub fn count_at_start(&self) -> usize {
        self.loaded
    }

    pub fn oldest_first(&self) -> Vec<(RequestId, &Keyed)> {
        let mut all: Vec<_> = self.all.iter().map(|(request, keyed)| (*request, keyed)).collect();
        all.sort_by_key(|(_, keyed)| keyed.place);
        all
    }
}
