//! Passing many numbers at once, by the ward's history, as a device does that is blank or far behind.
//!
//! A forgotten life, or another copy of the disk, may have ended a pending request at any of them. So the query names every
//! request that is pending, and an answer counts only if it is tagged for that very query. One that is keyed in too late
//! for it is [traced](super::tracing) among the numbers that the answer skips.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::Table;
use harrow_base::{Duration, RequestId};
use harrow_charter::MemberId;

use super::holding::Elsewhere;
use super::{Account, DeviceState, Payer, Settled};
use crate::papers::{Certificate, HistoryAnswer, HistoryQuery, Nonce, Verified};
use crate::rules::Seq;
use crate::wallet::history::{Agreed, Gap};
use crate::wallet::{Context, Epoch, HistoryReader, Keyed, Passed, Stage};

pub(super) const FOUND: Table<(MemberId, Seq), Option<RequestId>> = Table::new(0x49);

/// With more requests pending, the device asks for every order.
pub(super) const IDS_MAX: usize = 16;
/// Beyond this age even a request of the present run is not carried over lost history.
const YOUNG: Duration = Duration::from_secs(86_400);

/// What a page has shown.
pub struct CaughtUp {
    pub settled: Vec<Settled>,
    /// Some numbers were passed unseen.
    pub has_skipped: bool,
    /// Those may hold a refund that the page could not list.
    pub may_hide_refunds: bool,
    /// Another page would take the device further.
    pub has_more: bool,
}

impl Payer {
    /// The query that would take the device to the head of the account.
    pub fn catch_up(&mut self) -> &mut HistoryReader {
        let may_be_traced = |&named: &usize| {
            let mut late = self.payments.unended().filter(|(_, it)| it.place >= named);
            self.chain().next().is_none() && late.all(|(_, it)| it.stage == Stage::InLine)
        };
        let standing = self.reader.as_ref().and_then(|it| it.standing(|named| Some(self.query_for(named))));
        let named = standing.filter(may_be_traced).unwrap_or(self.payments.count());
        let query = self.query_for(named);
        HistoryReader::of(&mut self.reader, query, named)
    }

    /// For the pending requests among the first so many.
    fn query_for(&self, named: usize) -> HistoryQuery {
        let sought = || self.payments.unended().filter(|(_, it)| it.place < named);
        let mut query = HistoryQuery::new(self.member, self.account.next);
        if sought().count() > IDS_MAX {
            return HistoryQuery { all_until: Seq::MAX, ..query };
        }
        query.ids = sought().map(|(_, it)| Nonce(it.mark)).collect();
        query.all_until = sought().map(|(_, it)| it.bound_until()).max().unwrap_or(0);
        // What would hold a request must not be skipped.
        let unheld = || sought().filter(|(_, it)| it.is_open() && it.stage != Stage::Held);
        query.payees = Vec::from_iter(BTreeSet::from_iter(unheld().map(|(_, it)| it.purchase.payee)));
        unheld().for_each(|(request, it)| self.seek_duplicates(request, it, &mut query));
        query
    }

    /// Moves on to the end of the page, once three witnesses agree on it.
    pub fn hear_history(&mut self, cx: &mut Context, answer: &HistoryAnswer, tag: Nonce) -> Option<CaughtUp> {
        let named = self.catch_up().requests;
        let Agreed { gap, first, page, has_more, claimed, dates } =
            self.reader.as_mut()?.hear(answer, tag, &self.secret, cx.charter)?;
        let mut news = CaughtUp {
            settled: Vec::new(),
            has_skipped: false,
            may_hide_refunds: gap != Gap::None,
            has_more: has_more && page.until > self.account.next,
        };
        self.mind_gap(cx, gap, first);
        self.skip_to(cx, first, &mut news);
        if gap >= Gap::Lost {
            self.leases.note_unseen(cx.writes);
            self.hold_doubtful(cx, Elsewhere::Unknown);
            self.note_passed(cx, Passed::Takeover, None);
        }
        if page.until.saturating_sub(first) as usize > page.orders.len() {
            let late = self.payments.open().filter(|(_, it)| it.place >= named);
            let traced = |(request, it): (_, &Keyed)| {
                (request, self.traced_until(it, page.until, it.stage != Stage::InLine))
            };
            for (request, stage) in Vec::from_iter(late.map(traced)) {
                self.payments.move_to(cx, request, stage);
            }
        }
        for (&order, date) in page.orders.iter().zip(dates) {
            self.skip_to(cx, order.seq, &mut news);
            let settled = self.pass(cx, order, None, date, page.paid_to_leavers.contains(&order.seq));
            if order.payment().is_some() && (settled.request.is_some() || order.seq >= page.unreceipted_from)
            {
                self.note_found(cx, order.seq, settled.request);
            }
            news.settled.push(settled);
        }
        self.skip_to(cx, page.until, &mut news);
        if self.in_hand().is_none() && self.lacks_epoch() {
            self.account.round = self.account.round.max(claimed);
        }
        (self.account.spent, self.reader) = (page.spent, None);
        if self.is_blank() {
            self.set_state(DeviceState::Behind);
        }
        self.save(cx);
        Some(news)
    }

    /// The numbers before this one are to be skipped with no witness's word on what they hold.
    fn mind_gap(&mut self, cx: &mut Context, gap: Gap, until: Seq) {
        let open = Vec::from_iter(self.payments.open().map(|(request, keyed)| (request, keyed.clone())));
        for (place, (request, keyed)) in open.into_iter().enumerate() {
            if self.may_have_ended_in(gap, place, &keyed, cx) {
                let stage = if gap == Gap::OutOfReach {
                    self.traced_until(&keyed, until, true)
                } else {
                    Stage::Lapsing
                };
                self.payments.move_to(cx, request, stage);
            }
        }
    }

    pub(super) fn note_found(&mut self, cx: &mut Context, seq: Seq, request: Option<RequestId>) {
        FOUND.put(cx.writes, &(self.member, seq), &request);
        self.found.insert(seq, request);
    }

    /// The payments that the history has shown, and whose certificates the device needs in order to get their receipts: those
    /// of its own requests, and any that no later order calls receipted.
    pub fn found_paid(&self) -> &BTreeMap<Seq, Option<RequestId>> {
        &self.found
    }

    /// Owes the certificate to the payee of each such payment that it certifies.
    pub fn deliver_found(&mut self, cx: &mut Context, certificate: Verified<&Certificate>) {
        for (_, &order) in certificate.certified() {
            if order.payer == self.member
                && let Some(request) = self.found.remove(&order.seq)
            {
                FOUND.remove(cx.writes, &(self.member, order.seq));
                self.owe(cx, request, order, &certificate);
            }
        }
    }

    /// Only a copy of this disk, made since the start, can have ended a request that this run keyed in and has not signed.
    fn may_have_ended_in(&self, gap: Gap, place: usize, keyed: &Keyed, cx: &Context) -> bool {
        let is_unsigned = self.payments.is_fresh(keyed) && place >= self.chain().count();
        match gap {
            Gap::None => false,
            Gap::Legacy => keyed.binding.slot_before_claims().is_some(),
            Gap::OutOfReach | Gap::Lost => !is_unsigned || cx.now.since(keyed.keyed_at) > YOUNG,
        }
    }

    /// Whatever was signed has lost its number.
    fn skip_to(&mut self, cx: &mut Context, next: Seq, news: &mut CaughtUp) {
        if next <= self.account.next {
            return;
        }
        // Before claims, a refund did not name its payment.
        news.may_hide_refunds |= self.account.epoch == Epoch::First;
        news.has_skipped = true;
        self.past.note_unlisted(cx, self.account.next..next);
        self.held.end(cx.writes);
        let (spent, epoch) = (self.account.spent, Epoch::Unknown);
        self.move_on(cx, Account { next, spent, epoch, last_was_foreign: true, ..Account::default() });
        self.suspect_lag();
    }
}
