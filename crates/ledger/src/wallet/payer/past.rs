//! The account's payments that stand for no request on this disk: another device made them, or a forgotten life.
//!
//! Every refund among them is noted as the device passes its number. The rest are only for the member to see, and those that
//! it has skipped are read afterwards, at leisure.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::Range;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::MemberId;

use super::Payer;
use crate::papers::{HistoryAnswer, HistoryQuery, Nonce, Order, PaidFor};
use crate::rules::Seq;
use crate::wallet::history::Gap;
use crate::wallet::standing::Spending;
use crate::wallet::{Context, HistoryReader};

/// The refusals and releases too, which a repeated request may find. Each has the date of its certificate's stamp.
const PAST: Table<(MemberId, Seq), (Order, Time)> = Table::new(0x47);
/// The stretches that were skipped and have not been read since, each by its end.
const UNLISTED: Table<(MemberId, Seq), Seq> = Table::new(0x48);
/// The payments whose payees left before this device knew of their receipts. A payer that gives up on a leaver calls the
/// payment receipted in its next order, so that shows nothing.
const FORSAKEN: Table<(MemberId, Seq), ()> = Table::new(0x4c);
/// The accounts for which some numbers that were skipped turned out to be older than the witnesses' history.
const LOST: Table<MemberId, ()> = Table::new(0x4a);

pub(super) fn own_rows<V>(member: MemberId, rows: Vec<((MemberId, Seq), V)>) -> BTreeMap<Seq, V> {
    rows.into_iter().filter(|((of, _), _)| *of == member).map(|((_, seq), value)| (seq, value)).collect()
}

pub(super) struct Past {
    member: MemberId,
    payments: BTreeMap<Seq, (Order, Time)>,
    unlisted: BTreeMap<Seq, Seq>,
    forsaken: BTreeMap<Seq, ()>,
    is_partly_lost: bool,
    reader: Option<HistoryReader>,
}

impl Past {
    pub fn load(member: MemberId, disk: &Disk) -> Result<Self, Damaged> {
        let (payments, unlisted) =
            (own_rows(member, PAST.load(disk)?), own_rows(member, UNLISTED.load(disk)?));
        let forsaken = own_rows(member, FORSAKEN.load(disk)?);
        let is_partly_lost = LOST.load::<BTreeMap<_, _>>(disk)?.contains_key(&member);
        Ok(Self { member, payments, unlisted, forsaken, is_partly_lost, reader: None })
    }

    /// `has_payee_left` by the witnesses' word, since the device's own charter may be old.
    pub fn note(&mut self, cx: &mut Context, order: Order, date: Time, has_payee_left: bool) {
        if order.is_for_request() {
            let date = date.min(cx.date);
            PAST.put(cx.writes, &(self.member, order.seq), &(order, date));
            let is_news = self.payments.insert(order.seq, (order, date)).is_none();
            if is_news
                && order.payment().is_some_and(|(payee, _)| has_payee_left || cx.charter.has_left(payee))
            {
                self.forsake(cx, order.seq);
            }
        }
    }

    pub fn forsake(&mut self, cx: &mut Context, seq: Seq) {
        FORSAKEN.put(cx.writes, &(self.member, seq), &());
        self.forsaken.insert(seq, ());
    }

    pub fn orders(&self) -> impl Iterator<Item = &(Order, Time)> {
        self.payments.values()
    }

    /// The first number that is unlisted, and the one after the last.
    pub fn unlisted_span(&self) -> Option<(Seq, Seq)> {
        Some((*self.unlisted.first_key_value()?.1, *self.unlisted.last_key_value()?.0))
    }

    fn unlisted_around(&self, seq: Seq) -> Option<Range<Seq>> {
        self.unlisted.iter().map(|(&end, &start)| start..end).find(|it| it.contains(&seq))
    }

    /// Whether a payment at this number stands for no request on the disk.
    pub fn is_foreign(&self, seq: Seq) -> bool {
        self.payments.contains_key(&seq) || self.unlisted_around(seq).is_some()
    }

    /// The order at this number has turned out to stand for one.
    pub fn forget(&mut self, cx: &mut Context, seq: Seq) {
        PAST.remove(cx.writes, &(self.member, seq));
        self.payments.remove(&seq);
        if let Some(Range { start, end }) = self.unlisted_around(seq) {
            self.note_unlisted(cx, seq + 1..end);
            if start < seq {
                self.note_unlisted(cx, start..seq);
            }
        }
    }

    /// In place of any stretch with the same end.
    pub fn note_unlisted(&mut self, cx: &mut Context, Range { start, end }: Range<Seq>) {
        if start < end {
            UNLISTED.put(cx.writes, &(self.member, end), &start);
            self.unlisted.insert(end, start);
        } else {
            UNLISTED.remove(cx.writes, &(self.member, end));
            self.unlisted.remove(&end);
        }
    }
}

impl Payer {
    /// Oldest first, each with its date. A payee may be one whom the charter does not list yet.
    pub fn past_payments(&self) -> impl Iterator<Item = &(Order, Time)> {
        self.past.payments.values().filter(|(order, _)| order.payment().is_some())
    }

    /// Whether the payee of one of those left before this device knew of its receipt.
    pub fn is_forsaken(&self, seq: Seq) -> bool {
        self.past.forsaken.contains_key(&seq)
    }

    /// The orders of those that a disk holds.
    pub fn past_orders_on(member: MemberId, disk: &Disk) -> Result<Vec<Order>, Damaged> {
        Ok(Past::load(member, disk)?.payments.into_values().map(|(order, _)| order).collect())
    }

    /// Whether one of those gave back some of this member's payment at this number.
    pub fn has_past_refund(&self, customer: MemberId, seq: Seq) -> bool {
        let returns_it = |order: &Order| {
            order.paid_for == PaidFor::Refund(seq) && order.payment().unzip().0 == Some(customer)
        };
        self.past_payments().any(|(order, _)| returns_it(order))
    }

    pub fn has_unlisted_past(&self) -> bool {
        !self.past.unlisted.is_empty()
    }

    /// Whether another disk has made payments that this one will never list. While it is still listing it cannot tell that
    /// from the sum that is spent, and goes by what the witnesses have said.
    pub fn has_lost_past(&self) -> bool {
        if self.has_unlisted_past() {
            return self.past.is_partly_lost;
        }
        let Spending { head, listed } = self.spending();
        listed.iter().map(|it| i128::from(it.amount)).sum::<i128>() < head.spent
    }

    /// The query for the next of the skipped payments, if there are any.
    pub fn list_past(&mut self) -> Option<&mut HistoryReader> {
        let (&until, &from) = self.past.unlisted.last_key_value()?;
        let query =
            HistoryQuery { until: Some(until), all_until: until, ..HistoryQuery::new(self.member, from) };
        Some(HistoryReader::of(&mut self.past.reader, query, 0))
    }

    /// Says whether three witnesses have now agreed on a page of them.
    pub fn hear_past(&mut self, cx: &mut Context, answer: &HistoryAnswer, tag: Nonce) -> bool {
        let Some(end) = self.list_past().map(|it| it.query().all_until) else { return false };
        let heard = self.past.reader.as_mut().and_then(|it| it.hear(answer, tag, &self.secret, cx.charter));
        let Some(agreed) = heard else { return false };
        for (&order, &date) in agreed.page.orders.iter().zip(&agreed.dates) {
            self.past.note(cx, order, date, agreed.page.paid_to_leavers.contains(&order.seq));
        }
        if agreed.gap == Gap::OutOfReach {
            self.past.reader = None;
            return false;
        } else if agreed.gap == Gap::Lost {
            LOST.put(cx.writes, &self.member, &());
            self.past.is_partly_lost = true;
        }
        // A page that ends where it begins has met a bypassed number.
        self.past.note_unlisted(cx, agreed.page.until.max(agreed.first.saturating_add(1))..end);
        true
    }
}
