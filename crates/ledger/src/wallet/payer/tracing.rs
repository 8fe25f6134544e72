//! Looking for a request's order at numbers that the device has already passed.
//!
//! A client may repeat a request that only a lost disk knew. So unless a request is known to be new, its mark is worked out from
//! the client's id, its order always bears it, and it is signed only once no earlier order can bear it too.
//!
//! A pending request is traced in the same way if the witnesses who hold its numbers were out of reach as the device passed them.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use serde::{Deserialize, Serialize};

use super::catching_up::IDS_MAX;
use super::{Payer, TakingsBounds};
use crate::papers::{HistoryAnswer, HistoryQuery, Nonce, Order};
use crate::rules::Seq;
use crate::wallet::history::{Agreed, Gap};
use crate::wallet::{Binding, Context, Epoch, HistoryReader, Keyed, Outcome, Purchase, Stage};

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

impl Payer {
    /// The order of an earlier try at this request and its date, if the device has seen one.
    pub fn first_try(&self, request: RequestId, purchase: &Purchase) -> Option<(Order, Time)> {
        let mark = purchase.mark(request);
        let fits = |order: &Order| order.payment().is_none_or(|it| it == purchase.payment());
        self.past.orders().find(|(it, _)| it.mark.is_some_and(|it| it.names(mark)) && fits(it)).copied()
    }

    /// As [`Self::key_in`], for a request that may be a repeat.
    pub fn key_in_repeatable(
        &mut self,
        cx: &mut Context,
        request: RequestId,
        purchase: Purchase,
        takings: TakingsBounds,
    ) {
        let (first_try, unseen) = (self.first_try(request, &purchase), self.past.unlisted_span());
        let is_doubtful = self.past.orders().any(|(order, _)| may_be_first_try(order, &purchase));
        // A refusal takes a void, which the next try must find. A retired key can neither sign one nor pay that try.
        let is_refused = self.is_retired && self.refuses_at_once(&purchase, takings, cx.charter);
        let mark = self.flag_takeover(purchase.mark(request));
        self.take(cx, request, purchase, mark, Binding::Id);
        if let Some((order, date)) = first_try {
            self.payments.backdate(cx, request, date);
            self.adopt(cx, request, &order);
        } else if is_refused {
            self.payments.move_to(cx, request, Stage::Done(Outcome::Refused));
        } else if let Some((from, until)) = unseen {
            let trace = Trace { was_pending: false, from, until, epoch: Epoch::Unknown, is_doubtful };
            self.payments.move_to(cx, request, Stage::Tracing(trace));
        } else if is_doubtful {
            self.hold(cx, request);
        }
    }

    /// The stage of a request that may have ended between the open number and this one, which the device is about to skip.
    pub(super) fn traced_until(&self, keyed: &Keyed, until: Seq) -> Stage {
        let (from, epoch) = match keyed.stage {
            Stage::Tracing(trace) => (trace.from, trace.epoch),
            _ => (self.account.next, self.account.epoch),
        };
        let until = until.max(keyed.bound_until());
        Stage::Tracing(Trace { was_pending: true, from, until, epoch, is_doubtful: true })
    }

    fn traces(&self) -> impl Iterator<Item = (RequestId, &Keyed, Trace)> {
        self.payments.aside().filter_map(|(request, keyed)| match keyed.stage {
            Stage::Tracing(trace) => Some((request, keyed, trace)),
            _ => None,
        })
    }

    /// Those that share the next query. Any that wait for absent witnesses come last.
    fn next_traced(&self) -> impl Iterator<Item = (RequestId, &Keyed, Trace)> {
        let rank = |(.., trace): &(_, _, Trace)| (trace.was_pending, trace.from);
        let first = self.traces().map(|it| rank(&it)).min();
        self.traces().filter(move |it| Some(rank(it)) == first).take(IDS_MAX)
    }

    pub fn is_tracing(&self) -> bool {
        self.traces().next().is_some()
    }

    /// Whether a request that is most likely new waits for the answer.
    pub fn is_trace_urgent(&self) -> bool {
        self.traces().any(|(.., trace)| !trace.was_pending)
    }

    /// The next query, if any request is being traced.
    pub fn trace(&mut self) -> Option<&mut HistoryReader> {
        let mut query = HistoryQuery::new(self.member, self.next_traced().next()?.2.from);
        for (_, keyed, trace) in self.next_traced() {
            query.until = query.until.max(Some(trace.until.min(self.account.next)));
            query.all_until = query.all_until.max(keyed.bound_until());
            query.ids.push(Nonce(keyed.mark));
            query
                .alike
                .extend((!trace.is_doubtful).then(|| (keyed.purchase.payee, keyed.purchase.amount.into())));
        }
        Some(HistoryReader::of(&mut self.tracer, query))
    }

    /// Says whether three witnesses have now agreed on a page that takes some search further.
    pub fn hear_trace(&mut self, cx: &mut Context, answer: &HistoryAnswer, tag: Nonce) -> bool {
        let reader = self.trace().is_some().then_some(&mut self.tracer).and_then(Option::as_mut);
        let Some(agreed) = reader.and_then(|it| it.hear(answer, tag, &self.secret, cx.charter)) else {
            return false;
        };
        self.tracer = None;
        let mut has_moved = false;
        for (request, keyed, trace) in Vec::from_iter(self.next_traced().map(|it| (it.0, it.1.clone(), it.2)))
        {
            match self.read_page(cx, &keyed, trace, &agreed) {
                Reading::Found(order) => self.adopt(cx, request, &order),
                Reading::Next(stage) if stage == keyed.stage => continue,
                Reading::Next(stage) => self.payments.move_to(cx, request, stage),
            }
            has_moved = true;
        }
        self.rejoin(cx);
        has_moved
    }

    fn read_page(&self, cx: &Context, keyed: &Keyed, mut trace: Trace, agreed: &Agreed) -> Reading {
        let Agreed { gap, first, page, has_more, .. } = agreed;
        // A page that ends where it begins has met a bypassed number, whose order may have been this request's.
        let is_bypassed = page.until == *first && *has_more && *first < trace.until;
        let mut is_unknowable = is_bypassed;
        for order in &page.orders {
            trace.epoch = if order.seq == trace.from { trace.epoch } else { Epoch::Unknown }.after(order);
            trace.from = order.seq.saturating_add(1);
            if keyed.is_ended_by(order, trace.epoch) {
                return Reading::Found(*order);
            } else if self.past.is_foreign(order.seq) {
                trace.is_doubtful |= may_be_first_try(order, &keyed.purchase);
                is_unknowable |= self.may_stand_for(order, keyed, cx.charter);
            }
        }
        match gap {
            Gap::OutOfReach if trace.was_pending => return Reading::Next(keyed.stage),
            Gap::OutOfReach => trace.is_doubtful = true,
            Gap::Lost => is_unknowable |= trace.was_pending,
            Gap::Legacy => is_unknowable |= keyed.binding == Binding::LegacyId,
            Gap::None => {}
        }
        trace.is_doubtful |= is_unknowable;
        if trace.from != page.until {
            trace.epoch = Epoch::Unknown;
        }
        trace.from = page.until.saturating_add(is_bypassed.into());
        Reading::Next(if is_unknowable && trace.was_pending {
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
    fn adopt(&mut self, cx: &mut Context, request: RequestId, order: &Order) {
        self.past.forget(cx, order.seq);
        self.payments.end_by(cx, request, order);
        if order.payment().is_some() {
            self.note_found(cx, order.seq, Some(request));
        }
    }
}

enum Reading {
    Found(Order),
    Next(Stage),
}

/// For an order that the disk does not know: it pays just the same, and does not say under which id it was asked for.
pub(super) fn may_be_first_try(order: &Order, purchase: &Purchase) -> bool {
    order.payment() == Some(purchase.payment()) && !order.names_its_request()
}
