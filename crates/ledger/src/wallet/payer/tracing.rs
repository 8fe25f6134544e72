//! Looking for a request's order at numbers that the device has already passed.
//!
//! A client may repeat a request that only a lost disk knew. So unless a request is known to be new, its mark is worked out from
//! the client's id, its order always bears it, and it is signed only once no earlier order can bear it too.
//!
//! A payment that names a sale is traced too, and held if that sale has been paid. A pending request is traced in the same way if the
//! witnesses who hold its numbers were out of reach as the device passed them.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use serde::{Deserialize, Serialize};

use super::catching_up::IDS_MAX;
use super::holding::Elsewhere;
use super::{Payer, TakingsBounds};
use crate::papers::{HistoryAnswer, HistoryQuery, Nonce, Order, Stamp};
use crate::rules::Seq;
use crate::wallet::history::{Agreed, Gap};
use crate::wallet::{Binding, Context, Epoch, HistoryReader, Keyed, Novelty, Outcome, Purchase, Stage};

/// How far the search for one request has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// It was on this disk when the numbers were skipped, so it may well have ended there.
    was_pending: bool,
    /// The numbers that are left to read.
    from: Seq,
    until: Seq,
    /// That of the order before `from`.
    epoch: Epoch,
    /// If it is not found, it is held.
    pub(super) is_doubtful: bool,
}

impl Trace {
    /// For a request that was pending on a disk which had not passed these numbers.
    pub(super) fn of_pending(numbers: core::ops::Range<Seq>, epoch: Epoch, is_doubtful: bool) -> Self {
        Self { was_pending: true, from: numbers.start, until: numbers.end, epoch, is_doubtful }
    }

    /// For a request that came after the device had skipped these numbers.
    fn of_new((from, until): (Seq, Seq), is_doubtful: bool) -> Self {
        Self { was_pending: false, from, until, epoch: Epoch::Unknown, is_doubtful }
    }

    /// Whether the request is most likely new, and is to be paid.
    fn is_urgent(self) -> bool {
        !self.was_pending || !self.is_doubtful
    }

    /// The first number that is left to read, and the epoch before it.
    pub(super) fn start(self) -> (Seq, Epoch) {
        (self.from, self.epoch)
    }
}

impl Payer {
    /// The order of an earlier try at this request and its date, if the device has seen one.
    pub fn first_try(&self, request: RequestId, purchase: &Purchase) -> Option<(Order, Time)> {
        self.past.orders().find(|(it, _)| purchase.was_tried_by(request, it)).copied()
    }

    /// Whether an order of this date, which stands for the request, is older than this disk's record of it.
    pub(super) fn is_repeat_of(&self, request: RequestId, date: Time) -> bool {
        let is_older = |keyed: &Keyed| keyed.keyed_on.is_none_or(|on| date + Stamp::UNIT <= on);
        self.payments.get(request).is_some_and(|it| it.may_be_repeat(request) && is_older(it))
    }

    /// As [`Self::key_in`], for a request that may be a repeat.
    pub fn key_in_repeatable(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        purchase: Purchase,
        novelty: Novelty,
        takings: TakingsBounds,
    ) {
        let (first_try, stage) =
            (self.first_try(request, &purchase), self.first_stage(&purchase, Some(request)));
        // A refusal takes a void, which the next try must find. A retired key can neither sign one nor pay that try.
        let is_refused = self.is_retired() && self.refuses_at_once(&purchase, takings, cx.charter);
        // A client's id says nothing of its age. A refund, a month's instalment and a sheet each have a guard of their own.
        let may_be_lost = novelty == Novelty::MayBeRepeat
            && purchase.paid_for.refund_of().is_none()
            && self.has_lost_past();
        let mark = purchase.mark(request, novelty);
        self.take(cx, request, purchase, mark, Binding::Id);
        if let Some((order, date)) = first_try {
            return self.adopt(cx, request, &order, date);
        } else if let Some(stage) = is_refused.then_some(Stage::Done(Outcome::Refused)).or(stage) {
            self.payments.move_to(cx, request, stage);
        }
        if may_be_lost {
            self.hold(cx, request);
        }
    }

    /// That of a new request which cannot join the line: an order that the device has passed may duplicate it, or the
    /// handset has stood down. `repeated` is its id, if it may be a repeat.
    pub(super) fn first_stage(&self, purchase: &Purchase, repeated: Option<RequestId>) -> Option<Stage> {
        #[cfg(feature = "lying")]
        if self.skips_claims {
            return None;
        }
        let is_doubtful = self.has_stood_down()
            || self.past.orders().any(|(order, _)| may_duplicate(order, purchase, repeated));
        let unseen = self.past.unlisted_span().filter(|_| repeated.is_some() || purchase.tag().is_some());
        unseen
            .map(|span| Stage::Tracing(Trace::of_new(span, is_doubtful)))
            .or(is_doubtful.then_some(Stage::Held))
    }

    /// The stage of a request that may be a repeat, once its release is asked for. A void would say that no money moved,
    /// which nobody knows if an order with no id looks like it. So it lapses if there is one, and is traced again to see.
    pub(super) fn stage_for_release(&self, request: RequestId, keyed: &Keyed) -> Option<Stage> {
        let is_unproven = match keyed.stage {
            Stage::Tracing(trace) => !trace.was_pending,
            stage => stage == Stage::Held,
        };
        if !is_unproven || keyed.wants_release || !self.may_be_repeat(request, keyed) {
            None
        } else if self.past.orders().any(|(order, _)| may_be_first_try(order, &keyed.purchase)) {
            Some(Stage::Lapsing)
        } else {
            self.past.unlisted_span().map(|span| Stage::Tracing(Trace::of_new(span, false)))
        }
    }

    pub(super) fn is_released_repeat(&self, request: RequestId, keyed: &Keyed) -> bool {
        keyed.wants_release && self.may_be_repeat(request, keyed)
    }

    /// For an order that the disk does not know, unless the member has said that the request is wanted all the same.
    pub(super) fn may_be_duplicate(&self, request: RequestId, keyed: &Keyed, order: &Order) -> bool {
        !self.confirmed.contains(&request)
            && may_duplicate(order, &keyed.purchase, keyed.may_be_repeat(request).then_some(request))
    }

    /// Has the query seek every such order.
    pub(super) fn seek_duplicates(&self, request: RequestId, keyed: &Keyed, query: &mut HistoryQuery) {
        let Purchase { payee, amount, .. } = keyed.purchase;
        query.alike.extend(self.may_be_repeat(request, keyed).then_some((payee, amount.into())));
        query.sales.extend(keyed.purchase.tag().map(|sale| (payee, sale)));
    }

    /// The stage of a request that may have ended between the open number and this one, which the device is about to skip.
    pub(super) fn traced_until(&self, keyed: &Keyed, until: Seq, is_doubtful: bool) -> Stage {
        let (from, epoch) = match keyed.stage {
            Stage::Tracing(trace) => (trace.from, trace.epoch),
            _ => (self.account.next, self.account.epoch),
        };
        let until = until.max(keyed.bound_until());
        Stage::Tracing(Trace::of_pending(from..until, epoch, is_doubtful))
    }

    fn traces(&self) -> impl Iterator<Item = (RequestId, &Keyed, Trace)> {
        self.payments.aside().filter_map(|(request, keyed)| match keyed.stage {
            Stage::Tracing(trace) => Some((request, keyed, trace)),
            _ => None,
        })
    }

    /// Those of the first so many requests that share the next query. Any that wait for absent witnesses come last.
    fn next_traced(&self, named: usize) -> impl Iterator<Item = (RequestId, &Keyed, Trace)> {
        let traces = move || self.traces().filter(move |(_, keyed, _)| keyed.place < named);
        let rank = |(.., trace): &(_, _, Trace)| (!trace.is_urgent(), trace.from);
        let first = traces().map(|it| rank(&it)).min();
        traces().filter(move |it| Some(rank(it)) == first).take(IDS_MAX)
    }

    pub fn is_tracing(&self) -> bool {
        self.traces().next().is_some()
    }

    /// Whether a request that is most likely new waits for the answer.
    pub fn is_trace_urgent(&self) -> bool {
        self.traces().any(|(.., trace)| trace.is_urgent())
    }

    /// The next query, if any request is being traced.
    pub fn trace(&mut self) -> Option<&mut HistoryReader> {
        let standing = self.tracer.as_ref().and_then(|it| it.standing(|named| self.trace_query(named)));
        let named = standing.unwrap_or(self.payments.count());
        let query = self.trace_query(named)?;
        Some(HistoryReader::of(&mut self.tracer, query, named))
    }

    fn trace_query(&self, named: usize) -> Option<HistoryQuery> {
        let mut query = HistoryQuery::new(self.member, self.next_traced(named).next()?.2.from);
        for (request, keyed, trace) in self.next_traced(named) {
            query.until = query.until.max(Some(trace.until.min(self.account.next)));
            query.all_until = query.all_until.max(keyed.bound_until());
            query.ids.push(Nonce(keyed.mark));
            if !trace.is_doubtful {
                self.seek_duplicates(request, keyed, &mut query);
                query.payees.extend(trace.was_pending.then_some(keyed.purchase.payee));
            }
        }
        Some(query)
    }

    /// Says whether three witnesses have now agreed on a page that takes some search further.
    pub fn hear_trace(&mut self, cx: &mut Context, answer: &HistoryAnswer, tag: Nonce) -> bool {
        let Some(named) = self.trace().map(|it| it.requests) else { return false };
        let Some(agreed) = self.tracer.as_mut().and_then(|it| it.hear(answer, tag, &self.secret, cx.charter))
        else {
            return false;
        };
        self.tracer = None;
        let mut has_moved = false;
        // All are read first, since an order that one request adopts may still be a duplicate of another.
        let read = |(request, keyed, trace): (_, &Keyed, _)| {
            (request, keyed.stage, self.read_page(cx, (request, keyed), trace, &agreed))
        };
        for (request, before, reading) in Vec::from_iter(self.next_traced(named).map(read)) {
            match reading {
                Reading::Found(order, date) => self.adopt(cx, request, &order, date),
                Reading::Next(stage) if stage == before => continue,
                Reading::Next(stage) => self.payments.move_to(cx, request, stage),
            }
            has_moved = true;
        }
        self.rejoin(cx);
        has_moved
    }

    fn read_page(
        &self,
        cx: &Context,
        (request, keyed): (RequestId, &Keyed),
        mut trace: Trace,
        agreed: &Agreed,
    ) -> Reading {
        let Agreed { gap, first, page, has_more, .. } = agreed;
        // A page that ends where it begins has met a bypassed number, whose order may have been this request's.
        let is_bypassed = page.until == *first && *has_more && *first < trace.until;
        let mut is_unknowable = is_bypassed;
        let is_released_repeat = self.is_released_repeat(request, keyed);
        for (order, &date) in page.orders.iter().zip(&agreed.dates) {
            trace.epoch = if order.seq == trace.from { trace.epoch } else { Epoch::Unknown }.after(order);
            trace.from = order.seq.saturating_add(1);
            if keyed.is_ended_by(order, trace.epoch) {
                return Reading::Found(*order, date);
            } else if self.past.is_foreign(order.seq) {
                if is_released_repeat && may_be_first_try(order, &keyed.purchase) {
                    return Reading::Next(Stage::Lapsing);
                }
                trace.is_doubtful |= self.may_be_duplicate(request, keyed, order)
                    || trace.was_pending && order.pays(keyed.purchase.payee);
                is_unknowable |=
                    self.may_stand_for(order, keyed, cx.charter) || keyed.is_put_off_by(order, trace.epoch);
            }
        }
        match gap {
            Gap::OutOfReach if trace.was_pending || is_released_repeat => return Reading::Next(keyed.stage),
            Gap::OutOfReach => trace.is_doubtful = true,
            Gap::Lost => is_unknowable |= trace.was_pending || self.may_be_repeat(request, keyed),
            Gap::Legacy => is_unknowable |= keyed.binding.slot_before_claims().is_some(),
            Gap::None => {}
        }
        trace.is_doubtful |= is_unknowable;
        if trace.from != page.until {
            trace.epoch = Epoch::Unknown;
        }
        trace.from = page.until.saturating_add(is_bypassed.into());
        Reading::Next(if is_unknowable && (trace.was_pending || is_released_repeat) {
            Stage::Lapsing
        } else if trace.from < trace.until.min(self.account.next) {
            Stage::Tracing(trace)
        } else if trace.is_doubtful && !keyed.wants_release {
            Stage::Held
        } else {
            Stage::Rejoining
        })
    }

    /// An order at a number that the device has passed turns out to stand for this request.
    fn adopt(&mut self, cx: &mut Context, request: RequestId, order: &Order, date: Time) {
        self.payments.note_first_try(cx, request, date);
        self.past.forget(cx, order.seq);
        self.payments.end_by(cx, request, order);
        self.hold_doubtful(cx, Elsewhere::FirstTry(order));
        if order.payment().is_some() {
            self.note_found(cx, order.seq, Some(request));
        }
    }
}

enum Reading {
    Found(Order, Time),
    Next(Stage),
}

/// For an order that the disk does not know.
fn may_duplicate(order: &Order, purchase: &Purchase, repeated: Option<RequestId>) -> bool {
    purchase.sale().is_some() && purchase.has_subject_of(order)
        || repeated
            .is_some_and(|id| may_be_first_try(order, purchase) || purchase.was_changed_since(id, order))
}

/// It pays just the same, and does not say under which id it was asked for.
pub(super) fn may_be_first_try(order: &Order, purchase: &Purchase) -> bool {
    order.payment() == Some(purchase.payment()) && !order.names_its_request()
}
