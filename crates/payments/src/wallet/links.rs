//! The sale links that one member's till holds. A link may come before its certificate, after it, or never.
//!
//! The link of a certified order is kept for as long as the taking, and can only gain its note. Any other can safely be
//! dropped, since the payer sends it again until a receipt covers it.
//!
//! A chain can break after its links were sent, and a later request can then make the same order as one of them. But whoever
//! signs on after a break begins with an order that bears an id or a round. So the link of a chained order counts only if
//! the certificate also has the chain from its head, with no such order in it.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, MemberId};
use harrow_ledger::wallet::{Held, Tick};
use serde::{Deserialize, Serialize};

use super::pairing::number_borne_by;
use super::sales::SALES_KEPT;
use crate::papers::{Certificate, Memo, Order, PaidFor, SaleNumber};
use crate::rules::Seq;

/// By payee, payer and number.
pub const LINKS: Table<(MemberId, MemberId, Seq), LinkedOrder> = Table::new(0x26);

/// Of one payer's orders that are not certified. It is two whole chains, and bounds what a cheat can make a till store.
const UNCERTIFIED_MAX: usize = 8;

/// An order that its payer has told the payee of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkedOrder {
    pub order: Order,
    pub memo: Memo,
    pub heard: Tick,
    /// When the till stored the certificate of this very order. Until then the order is only in hand, and may never be paid.
    pub certified: Option<Tick>,
}

impl LinkedOrder {
    /// What a taking's own order says that it is for.
    pub(super) fn implied_by(order: Order, arrived: Tick) -> Self {
        let memo = Memo { paid_for: order.paid_for, note: String::new() };
        Self { order, memo, heard: arrived, certified: Some(arrived) }
    }

    pub fn sale(&self) -> Option<SaleNumber> {
        self.memo.paid_for.sale()
    }

    /// The last [`SALES_KEPT`] that name a sale and are certified, newest first. A till drops none of these.
    pub fn latest_for_sales<'a>(all: impl Iterator<Item = &'a Self>) -> Vec<&'a Self> {
        let mut latest: Vec<_> = all.filter(|it| it.sale().is_some() && it.certified.is_some()).collect();
        latest.sort_by_cached_key(|it| Reverse(it.certified));
        latest.truncate(SALES_KEPT);
        latest
    }
}

pub struct Links {
    payee: MemberId,
    all: BTreeMap<(MemberId, Seq), LinkedOrder>,
    /// Where the chain began, for each link that has come since the start and is not certified.
    heads: BTreeMap<(MemberId, Seq), Seq>,
}

/// Whether a link that was made in a chain from `head` is that of the request which this certificate pays.
pub fn is_borne_out(certificate: &Certificate, order: &Order, head: Seq) -> bool {
    (head..order.seq).all(|seq| certificate.order_of(order.payer, seq).is_some_and(|(_, it)| !it.is_unique()))
}

impl Links {
    /// It leaves out those of payers whom the charter lacks. If one is certified, its taking stops the start.
    pub fn load(payee: MemberId, disk: &Disk, charter: &Charter) -> Result<Self, Damaged> {
        let own = LINKS
            .load::<Vec<_>>(disk)?
            .into_iter()
            .filter(|((to, payer, _), _)| *to == payee && charter.is_member(*payer));
        let all = own.map(|((_, payer, seq), linked)| ((payer, seq), linked)).collect();
        Ok(Self { payee, all, heads: BTreeMap::new() })
    }

    pub fn iter(&self) -> impl Iterator<Item = &LinkedOrder> {
        self.all.values()
    }

    pub fn get(&self, payer: MemberId, seq: Seq) -> Option<&LinkedOrder> {
        self.all.get(&(payer, seq))
    }

    pub fn memo_of(&self, order: &Order) -> Option<&Memo> {
        self.get(order.payer, order.seq).filter(|linked| linked.order == *order).map(|linked| &linked.memo)
    }

    /// Whether another order is in hand at this one's number. It can never be paid if this one is certified.
    pub fn holds_rival_of(&self, order: &Order) -> bool {
        !order.is_claim()
            && self
                .all
                .get(&(order.payer, order.seq))
                .is_some_and(|it| it.certified.is_none() && it.order != *order)
    }

    /// Tells whether a taking may be all that shows a sale as paid, or puts it in doubt. It names that by its link or its order.
    pub fn of_sales(&self, charter: &Charter) -> impl Fn(&Held) -> bool {
        // No sale from before this is listed as unpaid.
        let from = LinkedOrder::latest_for_sales(self.iter()).get(SALES_KEPT - 1).and_then(|it| it.certified);
        move |Held { taking, arrived, .. }| {
            from <= Some(*arrived)
                && (self.get(taking.payer, taking.seq).is_some_and(|it| it.sale().is_some())
                    || number_borne_by(taking, charter).is_some())
        }
    }

    /// Where the chain began in which the link to this order was made. A start forgets that.
    fn head_of(&self, order: &Order) -> Option<Seq> {
        if order.may_have_twin() {
            self.heads.get(&(order.payer, order.seq)).copied()
        } else {
            Some(order.seq)
        }
    }

    /// Whether a link that was made in a chain from `head` comes too late. An order's first link stands, so that one
    /// payment cannot pay two sales in turn. Until it is certified, though, it gives way to that of a later chain.
    pub fn is_superseded(&self, order: &Order, head: Seq) -> bool {
        self.all.get(&(order.payer, order.seq)).is_some_and(|first| {
            first.certified.is_some() || first.order == *order && self.head_of(order) >= Some(head)
        })
    }

    /// Keeps a link that has been checked, and is not superseded.
    pub fn add(&mut self, writes: &mut Writes, linked: LinkedOrder, head: Seq) {
        let Order { payer, seq, .. } = linked.order;
        self.remove(writes, payer, seq);
        let others = self.all.range((payer, 0)..=(payer, Seq::MAX)).map(|(_, other)| other);
        let uncertified: Vec<_> = others.filter(|other| other.certified.is_none()).collect();
        if uncertified.len() >= UNCERTIFIED_MAX
            && let Some(oldest) = uncertified.into_iter().min_by_key(|other| other.heard)
        {
            self.remove(writes, payer, oldest.order.seq);
        }
        LINKS.put(writes, &(self.payee, payer, seq), &linked);
        self.heads.extend(linked.certified.is_none().then_some(((payer, seq), head)));
        self.all.insert((payer, seq), linked);
    }

    /// The till has stored this order's certificate. A link to any rival at its number is dead, and so is one that may be a twin's.
    pub fn certify(&mut self, writes: &mut Writes, order: &Order, certificate: &Certificate, at: Tick) {
        let is_true = self.head_of(order).is_some_and(|head| is_borne_out(certificate, order, head));
        self.heads.remove(&(order.payer, order.seq));
        match self.all.get_mut(&(order.payer, order.seq)) {
            Some(linked) if linked.order == *order && is_true => {
                linked.certified = Some(at);
                LINKS.put(writes, &(self.payee, order.payer, order.seq), linked);
            }
            Some(_) => self.remove(writes, order.payer, order.seq),
            None => {}
        }
    }

    /// Lets a certified order that says what it is for stand as its own link, if none has come.
    pub fn imply(&mut self, writes: &mut Writes, order: &Order, arrived: Tick) {
        if order.paid_for != PaidFor::Anything && self.memo_of(order).is_none() {
            self.add(writes, LinkedOrder::implied_by(*order, arrived), order.seq);
        }
    }

    /// An order that stands as its own link lacks only the payer's note.
    pub fn add_note(&mut self, writes: &mut Writes, order: &Order, note: String) {
        let lacks_it = |it: &&mut LinkedOrder| {
            it.certified.is_some_and(|arrived| **it == LinkedOrder::implied_by(*order, arrived))
        };
        if let Some(linked) = self.all.get_mut(&(order.payer, order.seq)).filter(lacks_it)
            && !note.is_empty()
        {
            linked.memo.note = note;
            LINKS.put(writes, &(self.payee, order.payer, order.seq), linked);
        }
    }

    pub fn remove(&mut self, writes: &mut Writes, payer: MemberId, seq: Seq) {
        self.heads.remove(&(payer, seq));
        if self.all.remove(&(payer, seq)).is_some() {
            LINKS.remove(writes, &(self.payee, payer, seq));
        }
    }
}
