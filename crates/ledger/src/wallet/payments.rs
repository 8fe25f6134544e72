//! The payments that one member has keyed in on this handset.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use super::{Binding, Context, Notice, Outcome, Purchase};
use crate::papers::{Deed, Mark, Order, Reason};

pub(super) const PAYMENTS: Table<RequestId, Keyed> = Table::new(0x20);
/// The request of each member's that last went out of turn.
const OUT_OF_TURN: Table<MemberId, RequestId> = Table::new(0x2d);
/// The requests that the handset has set out to release by itself, since the member may have made them again on another.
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
}

impl Keyed {
    /// The mark of the void that records its lapse. A void under its own would say that it was not paid.
    pub fn lapse_mark(&self) -> u32 {
        self.mark ^ Mark::LAPSE
    }

    /// Whether the order pays just what was asked, or pays nothing.
    pub(super) fn fits(&self, order: &Order) -> bool {
        order.payment().is_none_or(|sum| sum == (self.purchase.payee, self.purchase.amount))
    }

    pub fn is_paid(&self) -> bool {
        matches!(self.stage, Stage::Certified | Stage::PayeeLeft | Stage::Done(Outcome::Completed))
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
            Deed::Void(Reason::Released | Reason::Fence) | Deed::Heed { .. } | Deed::Claim => {
                Stage::Done(Outcome::Released)
            }
        }
    }
}

pub struct Payments {
    all: BTreeMap<RequestId, Keyed>,
    pub overtaken: BTreeMap<RequestId, ()>,
    line: VecDeque<RequestId>,
    lapsing: BTreeSet<RequestId>,
    /// How many were keyed in before this start.
    loaded: usize,
}

impl Payments {
    pub(super) fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let mut all: BTreeMap<_, _> = PAYMENTS.load(disk)?;
        all.retain(|_, keyed| keyed.purchase.payer == member);
        let overtaken = OVERTAKEN.load(disk)?;
        let (first, loaded) = (OUT_OF_TURN.load::<BTreeMap<_, _>>(disk)?.remove(&member), all.len());
        let lapsing =
            all.iter().filter(|(_, it)| it.stage == Stage::Lapsing).map(|(request, _)| *request).collect();
        let mut payments = Self { all, overtaken, line: VecDeque::new(), lapsing, loaded };
        let in_line = payments.oldest_first().into_iter().filter(|(_, keyed)| keyed.stage == Stage::InLine);
        payments.line = in_line.map(|(request, _)| request).collect();
        payments.line.make_contiguous().sort_by_key(|&request| Some(request) != first);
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
        let keyed = Keyed { place, purchase, keyed_at, mark, binding, wants_release: false, stage, keyed_on };
        PAYMENTS.put(cx.writes, &request, &keyed);
        self.all.insert(request, keyed);
        self.line.push_back(request);
    }

    /// Puts the request at this place in the line, if there is one, before all others.
    pub(super) fn move_to_front(&mut self, cx: &mut Context, place: usize) {
        let Some(&first) = self.line.get(place) else { return };
        OUT_OF_TURN.put(cx.writes, &self.all[&first].purchase.payer, &first);
        self.line.make_contiguous().sort_by_key(|request| (*request != first, self.all[request].place));
    }

    /// Notes the wish, and says whether it comes in time to be tried.
    pub(super) fn ask_release(&mut self, cx: &mut Context, request: RequestId) -> bool {
        let is_news =
            |keyed: &&mut Keyed| !keyed.wants_release && (keyed.stage == Stage::InLine || keyed.is_paid());
        let Some(keyed) = self.all.get_mut(&request).filter(is_news) else { return false };
        keyed.wants_release = true;
        PAYMENTS.put(cx.writes, &request, keyed);
        keyed.stage == Stage::InLine
    }

    /// A release that nobody has asked for.
    pub(super) fn overtake(&mut self, cx: &mut Context, request: RequestId) {
        if self.ask_release(cx, request) {
            OVERTAKEN.put(cx.writes, &request, &());
            self.overtaken.insert(request, ());
        }
    }

    pub(super) fn move_to(&mut self, cx: &mut Context, request: RequestId, stage: Stage) {
        let Some(keyed) = self.all.get_mut(&request) else { return };
        assert_ne!(stage, Stage::InLine, "a request never rejoins the line");
        keyed.stage = stage;
        // No frame opens at a wrong date, so whoever has heard of a certificate knows it.
        keyed.keyed_on = keyed.keyed_on.or((stage == Stage::Certified).then_some(cx.date));
        PAYMENTS.put(cx.writes, &request, keyed);
        self.line.retain(|other| *other != request);
        self.lapsing.remove(&request);
        if stage == Stage::Lapsing {
            self.lapsing.insert(request);
        }
        if let Stage::Done(outcome) = stage {
            cx.notices.push(Notice::Shown { request, outcome });
        }
    }

    /// An order that stands for the request has been certified.
    pub(super) fn end_by(&mut self, cx: &mut Context, request: RequestId, order: &Order) {
        if let Some(stage) = self.get(request).map(|keyed| keyed.stage_after(order)) {
            self.move_to(cx, request, stage);
        }
    }

    pub fn get(&self, request: RequestId) -> Option<&Keyed> {
        self.all.get(&request)
    }

    /// Whether it was keyed in since the start.
    pub fn is_fresh(&self, keyed: &Keyed) -> bool {
        keyed.place >= self.loaded
    }

    pub fn line(&self) -> impl ExactSizeIterator<Item = (RequestId, &Keyed)> {
        self.line.iter().map(|request| (*request, &self.all[request]))
    }

    pub fn lapsing(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.lapsing.iter().map(|request| (*request, &self.all[request]))
    }

    /// Those that an order may yet end.
    pub(super) fn unended(&self) -> impl Iterator<Item = (RequestId, &Keyed)> {
        self.line().chain(self.lapsing())
    }

    pub fn first_in_line(&self) -> Option<(RequestId, &Keyed)> {
        self.line().next()
    }

    pub(super) fn oldest_in_line(&self) -> Option<(RequestId, &Keyed)> {
        self.line().min_by_key(|(_, keyed)| keyed.place)
    }

    pub fn count(&self) -> usize {
        self.all.len()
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
