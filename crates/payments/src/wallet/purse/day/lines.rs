//! What a till's takings and refunds are to its days.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::Table;
use harrow_base::{RequestId, Time};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::{Binding, Held, Purchase, Taking, Tick};
use serde::{Deserialize, Serialize};

use super::book::{Booking, DayLine, Entry};
use super::{Purse, midnight_before};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::pairing::order_of;
use crate::wallet::today::STAMP_LEAD_MAX;

pub(super) const REFUND_TICKS: Table<(MemberId, Source), RefundTicks> = Table::new(0x62);

/// Where the wallet keeps a refund.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Source {
    Request(RequestId),
    /// Another device made it at this number, or a forgotten life did.
    Past(Seq),
}

/// A refund's place among the till's events.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RefundTicks {
    pub asked: Tick,
    /// When the till learned that it was final, with the date by radio. One that is older than the day book has tick 0.
    pub moved: Option<(Tick, Time)>,
}

/// A refund that has moved money, or still may.
#[derive(Clone, Copy, Debug)]
pub struct GivenBack {
    pub source: Source,
    pub entry: Entry,
    pub ticks: RefundTicks,
}

impl Entry {
    pub fn of(&Taking { payer, seq, amount, .. }: &Taking) -> Self {
        Self { customer: payer, seq, amount, refund: None }
    }
}

impl Purse {
    /// Gives each refund a tick when it is asked for, and another when its money moves.
    pub(super) fn note_refunds(&mut self, turn: &mut Turn) {
        let (payments, noted) = (self.payer.payments(), &self.days.refunds);
        let counted = self.days.payments_noted.replace(payments.count());
        // What a start finds with no ticks, an earlier release has saved. That put a refund in the day when it was keyed in.
        let (is_start, current) = (counted.is_none(), self.days.recent.last());
        let last = Tick(self.till.first_tick().0.saturating_sub(1));
        let is_last_today = is_start && current.is_some_and(|it| it.first_tick <= last);
        let mut news = Vec::new();
        if counted != Some(payments.count()) && self.till.drawers.iter().any(|it| !it.held.is_empty()) {
            for (request, keyed) in payments.oldest_first() {
                let is_old =
                    is_start && keyed.is_paid() && current.is_none_or(|it| keyed.place < it.payments_before);
                let date =
                    is_old.then(|| keyed.keyed_on.unwrap_or_else(|| turn.carrier.date(keyed.keyed_at)));
                news.extend(keyed.purchase.paid_for.refund_of().and(Some((Source::Request(request), date))));
            }
        }
        let past = self.payer.past_payments().filter(|(order, _)| order.paid_for.refund_of().is_some());
        news.extend(past.map(|(order, date)| (Source::Past(order.seq), is_start.then_some(*date))));
        news.retain(|(source, _)| !noted.contains_key(source));
        for (source, old_date) in news {
            let asked = if is_start { last } else { self.till.tick(turn) };
            let moved = old_date.map(|date| (Tick::default(), date));
            REFUND_TICKS.put(turn.writes(), &(self.member, source), &RefundTicks { asked, moved });
            self.days.refunds.insert(source, RefundTicks { asked, moved });
        }
        for (&source, ticks) in self.days.refunds.iter_mut().filter(|(_, ticks)| ticks.moved.is_none()) {
            let has_moved = match source {
                Source::Request(request) => self.payer.payments().get(request).is_some_and(|it| it.is_paid()),
                Source::Past(_) => true,
            };
            if has_moved {
                ticks.moved = Some((if is_last_today { last } else { self.till.tick(turn) }, turn.date()));
                REFUND_TICKS.put(turn.writes(), &(self.member, source), ticks);
            }
        }
    }

    /// Those that have moved come first, oldest first.
    pub(in crate::wallet) fn given_back(&self) -> Vec<GivenBack> {
        let past = BTreeMap::from_iter(self.payer.past_payments().map(|(order, _)| (order.seq, order)));
        let terms = |source| match source {
            Source::Request(request) => {
                let keyed = self.payer.payments().get(request)?;
                let Purchase { payee, amount, paid_for, .. } = keyed.purchase;
                let stands = keyed.is_paid() || !matches!(keyed.stage, harrow_ledger::wallet::Stage::Done(_));
                stands.then_some((payee, amount)).zip(paid_for.refund_of())
            }
            Source::Past(seq) => past.get(&seq).and_then(|it| it.payment().zip(it.paid_for.refund_of())),
        };
        let (mut noted, mut alike) = (Vec::from_iter(&self.days.refunds), BTreeMap::new());
        noted.sort_by_key(|(_, ticks)| (ticks.moved.is_none(), ticks.moved));
        let describe = |(&source, &ticks)| {
            let key @ ((customer, amount), seq) = terms(source)?;
            let refund = Some(*alike.entry(key).and_modify(|count| *count += 1).or_insert(0));
            Some(GivenBack { source, entry: Entry { customer, seq, amount, refund }, ticks })
        };
        noted.into_iter().filter_map(describe).collect()
    }

    /// The lines that no ended day lists and that are wanted for their tick and date, oldest first and each with its date.
    pub(super) fn open_lines(
        &self,
        charter: &Charter,
        is_wanted: impl Fn(Tick, Time) -> bool,
    ) -> Vec<(DayLine, Time)> {
        let is_open = |entry, tick, date| is_wanted(tick, date) && self.days.book.booking(entry).is_none();
        let mut lines = Vec::new();
        for held in self.till.drawers.iter().flat_map(|drawer| drawer.held.values()) {
            let (entry, tick) = (Entry::of(&held.taking), held.arrived);
            if is_open(entry, tick, held.received_on) {
                lines.push((
                    DayLine { entry, tick, booking: self.booking_of(held, charter) },
                    held.received_on,
                ));
            }
        }
        for GivenBack { source, entry, ticks } in self.given_back() {
            let Some((tick, date)) = ticks.moved.filter(|&(tick, date)| is_open(entry, tick, date)) else {
                continue;
            };
            // Another device's refund counts if its taking does.
            let is_own = |request| {
                self.payer.payments().get(request).is_some_and(|it| it.binding != Binding::FirstTry)
            };
            let is_counted = matches!(source, Source::Request(it) if is_own(it))
                || (self.till.held(entry.customer, entry.seq))
                    .is_some_and(|it| self.booking_of(it, charter) == Booking::Counted);
            let booking = if is_counted { Booking::Counted } else { Booking::Earlier };
            lines.extend(
                charter.is_member(entry.customer).then_some((DayLine { entry, tick, booking }, date)),
            );
        }
        lines.sort_by_key(|&(line, date)| (line.tick, date));
        lines
    }

    /// It can change until the taking's day has ended.
    pub(in crate::wallet) fn booking_of(&self, held: &Held, charter: &Charter) -> Booking {
        let taking = &held.taking;
        self.days.book.booking(Entry::of(taking)).unwrap_or_else(|| {
            let told = self.till.links.get(taking.payer, taking.seq).map(|linked| linked.memo.paid_for);
            let is_for_sale = told.and_then(|it| it.sale()).is_some_and(|it| self.days.sales.contains(&it));
            let paid_for = told.or_else(|| order_of(taking, charter).map(|order| order.paid_for));
            if paid_for.is_some_and(|it| it.refund_of().is_some())
                || taking.payer == taking.payee && !is_for_sale
            {
                Booking::NotTrade
            } else if !held.is_recovered
                || is_for_sale && held.arrived > Tick::default()
                || self.counts_late_taking(held)
            {
                Booking::Counted
            } else {
                Booking::Earlier
            }
        })
    }

    /// For a taking that seems to have been made before the start. It counts unless a day that the book is known to lack
    /// may have had it, or a forgotten refund may have undone it.
    fn counts_late_taking(&self, held: &Held) -> bool {
        let whole_from = self.days.whole_from.or(self.may_lack_days().then_some(held.received_on));
        let is_since = |date: Time| {
            (midnight_before(date.min(held.received_on))..=held.received_on + STAMP_LEAD_MAX)
                .contains(&held.stamp.time())
        };
        let may_be_undone = held.may_be_refunded || self.till.is_known_stale && self.payer.is_unfenced();
        whole_from.is_none_or(is_since) && !may_be_undone
    }
}
