//! A stallholder's sales, and which payment pays which.
//!
//! A sale is paid only by a certificate whose order bears its number: see [`SaleOpening`]. The pairing is worked out
//! afresh each time from the sales, the links and the certificates, so no crash can leave it disagreeing with them.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;
use alloc::{format, vec};

use harrow_base::disk::Table;
use harrow_base::{Duration, Readings, RequestId, Time};
use harrow_charter::{Amount, Charter, MemberId};
use harrow_ledger::wallet::{Held, Tender};
use serde::{Deserialize, Serialize};

pub use super::purse::day::cursors::{CURSORS, Cursors, OLD_CURSORS};
pub use super::purse::day::{Booking, DayBook, DayLine, Entry, GivenBack, RefundTicks, Source, Sums};
pub use super::settlement::Tally;
use super::settlement::{IsRough, Part, Settlement};
use super::today::STAMP_LEAD_MAX;
use super::{LinkedOrder, Origin, SALES_KEPT, SaleOpening, Taking, Tick, Wallet};
use crate::papers::{Certificate, Order, SaleNumber, Stamp};
use crate::rules::Seq;

pub const TABLE: u8 = 0x60;
pub const SALES: Table<RequestId, Sale> = Table::new(TABLE);
/// The sales that are bills, by their sellers and ids.
pub const BILLS: Table<(MemberId, RequestId), ()> = Table::new(0x5d);

/// After this an unpaid sale leaves the list of those that are waiting.
const LAPSE: Duration = Duration::from_secs(12 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sale {
    pub id: RequestId,
    pub number: SaleNumber,
    pub seller: MemberId,
    pub amount: Amount,
    /// Who was asked by radio.
    pub customer: Option<MemberId>,
    pub note: String,
    pub opening: SaleOpening,
    pub opened_at: Time,
    /// When it was cancelled, or found to have lapsed.
    pub cancelled_at: Option<Time>,
    /// The date by radio at which it was opened, if a relay had given that.
    pub opened_on: Option<Time>,
    /// The name of the phone that rang it up.
    pub server: Option<String>,
}

/// The time since a till's start, in which its clock has only run forward.
#[derive(Clone, Copy)]
pub struct Run {
    pub first_tick: Tick,
    pub started_at: Time,
}

impl Sale {
    /// One that is asked for by a code, and has no note or server.
    pub fn new(
        id: RequestId,
        number: SaleNumber,
        seller: MemberId,
        amount: Amount,
        opening: SaleOpening,
        opened_at: Time,
    ) -> Self {
        let (customer, note, cancelled_at, opened_on, server) = (None, String::new(), None, None, None);
        Self {
            id,
            number,
            seller,
            amount,
            customer,
            note,
            opening,
            opened_at,
            cancelled_at,
            opened_on,
            server,
        }
    }

    pub fn is_open(&self) -> bool {
        self.cancelled_at.is_none()
    }

    /// Its customer, if a lost disk may have sent them the same request.
    pub fn asked_before(&self) -> Option<MemberId> {
        self.customer.filter(|_| !matches!(self.opening.origin, Origin::New | Origin::Unchecked { .. }))
    }

    /// For an unpaid sale: lapses it if it is known to be old enough, and dates it if it has no date yet. Says whether it
    /// has changed, and must be saved. `date` is one that a relay has given.
    pub fn review(&mut self, run: Run, now: Time, date: Option<Time>) -> bool {
        let before = (self.opened_on, self.cancelled_at);
        let age_min = if self.opening.tick >= run.first_tick {
            let age = now.since(self.opened_at);
            self.opened_on = self.opened_on.or(date.map(|date| date - age));
            age
        } else {
            // Either clock may have been set since, so neither decides alone.
            let opened =
                Readings { by_clock: self.opened_at, by_relays: self.opened_on.unwrap_or(self.opened_at) };
            let by_both = date.map(|by_relays| Readings { by_clock: now, by_relays }.since(opened));
            now.since(run.started_at).max(by_both.unwrap_or_default())
        };
        self.cancelled_at = self.cancelled_at.or((age_min >= LAPSE).then_some(now));
        before != (self.opened_on, self.cancelled_at)
    }

    /// If it had ended when this payment came. One that `settles` it did come later, since a paid sale never ends.
    fn end_before(&self, held: &Held, settles: bool) -> Option<SaleEnd> {
        let ended_at = self.cancelled_at.filter(|&at| settles || at <= held.taking.received_at)?;
        let ended_on = held.received_on - held.taking.received_at.since(ended_at);
        Some(SaleEnd {
            opened: self.opening.tick,
            // A taking that came before the date did has its stamp for one, which says nothing of when the sale ended.
            follows_stamp: recovered_from(held)
                .is_some_and(|made_on| made_on < ended_on || made_on == held.received_on),
            may_be_lapse: ended_at.since(self.opened_at) >= LAPSE,
            is_disk_replaced: false,
        })
    }

    /// A link can name only a sale that was open to be named.
    fn is_named_by(&self, linked: &LinkedOrder) -> bool {
        linked.order.payment().is_some_and(|(payee, _)| payee == self.seller)
            && self.first_tick() <= linked.heard
    }

    /// For an order that bears its number.
    fn needs_no_link(&self, order: &Order) -> bool {
        self.opening.needs_no_link(self.number, order.amount() == i128::from(self.amount))
    }

    fn first_tick(&self) -> Tick {
        self.opening.first_tick(self.number)
    }

    /// Sorts the oldest first. The clock only parts those between which the till heard nothing.
    pub fn age(&self) -> impl Ord + use<> {
        (self.opening.tick, self.opened_at)
    }
}

/// The cancellation or lapse of a sale, before a payment for it came.
pub struct SaleEnd {
    opened: Tick,
    /// The payment is recovered, and was made first.
    follows_stamp: bool,
    may_be_lapse: bool,
    /// Since the sale was opened.
    is_disk_replaced: bool,
}

pub struct Paid {
    pub taking: Taking,
    pub arrived: Tick,
    /// The sale whose price it has paid, or has made up with earlier parts.
    pub sale: Option<Sale>,
    /// The sale that it was made for, even if it was too little or the sale was paid already.
    pub for_sale: Option<SaleNumber>,
    /// The id of that sale. Under an earlier release, another may have had its number.
    pub for_id: Option<RequestId>,
    /// Who rang that sale up.
    pub server: Option<String>,
    /// The price of that sale.
    pub price: Option<Amount>,
    /// See [`Self::is_late`].
    pub sale_end: Option<SaleEnd>,
    /// Nothing proves that it is newer than that sale, so the till must not call the sale paid.
    pub is_only_received: bool,
    /// The hundredths of it that have been refunded, and are owed again since that sale's price was not made up by then.
    pub undone: u64,
    /// It may have been made before the handset started, so another disk may have seen it.
    pub was_fetched: bool,
    /// It gives back the member's own payment at this number.
    pub refund_of: Option<Seq>,
    pub payers_note: String,
    /// It may be an old payment that the handset had forgotten and an earlier day has counted.
    pub is_recovered: bool,
    /// The date on its certificate, if it was made before the handset started, and is recovered or for no sale.
    pub made_on: Option<Time>,
    /// The date on its certificate, which is its aggregator's word.
    pub stamped_on: Time,
}

impl Paid {
    /// Whether it came after its sale had ended, unless the till ended that only because it had forgotten this payment. A
    /// sale that the seller cancelled on the disk that opened it was unpaid then, whenever its order was stamped.
    pub fn is_late(&self) -> bool {
        let was_in_error = |end: &SaleEnd| end.follows_stamp && (end.is_disk_replaced || end.may_be_lapse);
        self.sale_end.as_ref().is_some_and(|end| !was_in_error(end))
    }

    /// A refund to the member is none, nor is a payment to themselves.
    pub fn is_trade(&self) -> bool {
        (self.for_sale.is_some() || self.refund_of.is_none()) && self.taking.payer != self.taking.payee
    }

    /// The stallholder's note, and the payer's if that says something else.
    pub fn note(&self) -> String {
        match (self.sale.as_ref().map_or("", |sale| &sale.note), self.payers_note.as_str()) {
            ("", note) | (note, "") => note.into(),
            (own, payers) if own == payers => own.into(),
            (own, payers) => format!("{own} · {payers}"),
        }
    }
}

#[derive(Clone)]
pub struct Unpaid {
    pub sale: Sale,
    /// Who has signed an order for it, which has no certificate yet and may never have one.
    pub order_from: Option<MemberId>,
    /// The till cannot tell that it is unpaid, so the customer should not simply be asked again.
    pub may_be_paid: bool,
}

/// If the taking is recovered, the date that its stamp gives, or zero where that cannot be true.
fn recovered_from(held: &Held) -> Option<Time> {
    let date = Some(held.stamp.time()).filter(|&date| date <= held.received_on + STAMP_LEAD_MAX);
    held.is_recovered.then_some(date.unwrap_or_default())
}

pub(super) fn order_of(taking: &Taking, charter: &Charter) -> Option<Order> {
    let certificate = Certificate::from_stored(&taking.certificate, charter).ok()?;
    certificate.order_of(taking.payer, taking.seq).map(|(_, order)| *order)
}

/// The number of the sale that the taking's order bears.
pub fn number_borne_by(taking: &Taking, charter: &Charter) -> Option<SaleNumber> {
    SaleNumber::borne_by(&order_of(taking, charter)?)
}

/// Finds the place of a sale by its number. An earlier release may have merged two disks that gave out the same.
struct Numbers(BTreeSet<(SaleNumber, Tick, usize)>);

impl Numbers {
    fn of(sales: &[Sale]) -> Self {
        Self(sales.iter().enumerate().map(|(at, sale)| (sale.number, sale.first_tick(), at)).collect())
    }

    /// The last that had been opened by then.
    fn find(&self, number: Option<SaleNumber>, by: Tick) -> Option<usize> {
        let opened = self.0.range((number?, Tick::default(), 0)..=(number?, by, usize::MAX));
        opened.map(|&(.., at)| at).next_back()
    }
}

/// What a taking's own order says that it is for, while its link has not come.
fn implied_link(held: &Held, sales: &[Sale], numbers: &Numbers, charter: &Charter) -> Option<LinkedOrder> {
    let order = order_of(&held.taking, charter)?;
    let sale = numbers.find(order.paid_for.sale(), held.arrived).map(|at| &sales[at]);
    let pays_sale = sale.is_some_and(|sale| sale.needs_no_link(&order));
    (pays_sale || order.paid_for.refund_of().is_some()).then(|| LinkedOrder::implied_by(order, held.arrived))
}

/// One member's trade, each list oldest first.
pub struct Till {
    pub paid: Vec<Paid>,
    pub unpaid: Vec<Unpaid>,
    /// Of all the member's takings, listed or not.
    pub refunds: Vec<GivenBack>,
}

impl Till {
    /// `sales` are those on the wallet's disk.
    pub fn of(wallet: &Wallet, seller: MemberId, sales: Vec<Sale>, charter: &Charter) -> Self {
        Self::part(wallet, seller, sales, charter, |_, _| true)
    }

    /// The same with only some of the takings, which is far quicker at a busy stall. `is_wanted` is asked of each, with the
    /// sale that it was made for. Also listed are the others for the same sales, and those for the unpaid ones.
    pub fn part(
        wallet: &Wallet,
        seller: MemberId,
        mut sales: Vec<Sale>,
        charter: &Charter,
        is_wanted: impl Fn(&Held, Option<SaleNumber>) -> bool,
    ) -> Self {
        sales.retain(|sale| sale.seller == seller);
        let (own, mut takings) = (wallet.purse_of(seller), wallet.held_takings());
        takings.retain(|held| held.taking.payee == seller);
        let link_of = |it: &Taking| own.and_then(|purse| purse.till.links.get(it.payer, it.seq));
        let numbers = Numbers::of(&sales);
        let untold = takings.iter().filter(|held| link_of(&held.taking).is_none());
        let implied = Vec::from_iter(untold.filter_map(|held| implied_link(held, &sales, &numbers, charter)));
        let links = own.into_iter().flat_map(|purse| purse.till.links.iter()).chain(&implied).collect();
        let mut till = Self::pair(
            sales,
            &takings,
            links,
            (wallet.given_back(seller), &|it| it.has_rough_stamp(charter)),
            is_wanted,
        );

        for paid in &mut till.paid {
            let Some((purse, held)) = own.zip(wallet.held(&paid.taking)) else { continue };
            paid.is_recovered = purse.booking_of(held, charter) == Booking::Earlier;
            let is_dated = paid.is_recovered || paid.for_sale.is_none();
            paid.made_on = recovered_from(held).filter(|&date| date > Time::ZERO && is_dated);
            if let Some(end) = &mut paid.sale_end {
                end.is_disk_replaced = Some(end.opened) < purse.replaced_at();
            }
        }

        // An earlier release dropped the sale from the link of an order whose random mark looked like a tag.
        let is_clear = |it: &LinkedOrder| it.sale().is_some() || SaleNumber::borne_by(&it.order).is_none();
        let is_linked = |it: &Taking| link_of(it).is_some_and(is_clear);
        // A link may be late, or lost with its payer's handset. These are the takings with none, oldest first.
        let (mut unlinked, first) = (BTreeMap::<_, Vec<_>>::new(), till.unpaid.first());
        let may_matter = |held: &&&Held| first.is_some_and(|first| first.sale.opening.tick <= held.arrived);
        let (replaced_at, mut come_back) = (own.and_then(|purse| purse.replaced_at()), 0);
        for held in takings.iter().filter(may_matter).filter(|held| !is_linked(&held.taking)) {
            if held.is_recovered && replaced_at.is_some_and(|tick| tick <= held.arrived) {
                come_back += i128::from(held.taking.amount);
            }
            unlinked.entry(Clue::Sum(held.taking.amount)).or_default().push(held);
            if let Some(tag) = number_borne_by(&held.taking, charter) {
                unlinked.entry(Clue::Tag(tag)).or_default().push(held);
            }
        }
        let mut parts = BTreeMap::<_, i128>::new();
        till.paid.iter().for_each(|it| *parts.entry(it.for_id).or_default() += i128::from(it.taking.amount));
        for Unpaid { sale, order_from, may_be_paid } in &mut till.unpaid {
            // At the least, since a part may have been given back only after the last had come.
            let owed = (i128::from(sale.amount) - parts.get(&Some(sale.id)).unwrap_or(&0)).max(1);
            let clue = if sale.number.is_borne() { Clue::Tag(sale.number) } else { Clue::Sum(sale.amount) };
            let newest_first = unlinked.get(&clue).into_iter().flatten().rev();
            let since = newest_first.take_while(|held| sale.opening.tick <= held.arrived);
            // A busy stall always has such takings. Once an order names the sale, only that customer's count.
            let may_pay_it = |taking: &Taking| order_from.is_none_or(|customer| customer == taking.payer);
            // A request that an earlier release repeated after a restore has the tag of its first try.
            let may_have_paid_first_try = |held: &&Held| {
                Some(held.taking.payer) == sale.customer
                    && held.arrived <= sale.opening.tick
                    && number_borne_by(&held.taking, charter) == Some(sale.number)
            };
            // Nothing but their lost links told the parts of a sale that asked for no tag.
            *may_be_paid |=
                !sale.number.is_borne() && Some(sale.opening.tick) < replaced_at && come_back >= owed;
            *may_be_paid |= !sale.number.is_unique() && since.map(|held| &held.taking).any(may_pay_it)
                || sale.customer.is_some()
                    && !sale.number.is_unique()
                    && takings.iter().any(may_have_paid_first_try)
                || own.is_some_and(|purse| {
                    purse.till.may_have_forgotten(sale, owed, purse.whole_from(), replaced_at, charter)
                });
        }
        till
    }

    /// A bill never lapses, so at any age its end was its seller's word.
    pub fn note_bills(&mut self, bills: &BTreeSet<RequestId>) {
        let for_bills = self.paid.iter_mut().filter(|it| it.for_id.is_some_and(|id| bills.contains(&id)));
        for_bills.filter_map(|it| it.sale_end.as_mut()).for_each(|end| end.may_be_lapse = false);
    }

    /// By the id of each sale that has a listed part, and a customer.
    pub fn tallies(&self, customer_of: impl Fn(RequestId) -> Option<MemberId>) -> BTreeMap<RequestId, Tally> {
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        self.paid.iter().for_each(|paid| parts.entry(paid.for_id).or_default().push(paid));
        let tally = |(id, parts): (Option<_>, Vec<_>)| {
            Some((id?, Tally::of(&parts, &self.refunds, customer_of(id?)?)))
        };
        parts.into_iter().filter_map(tally).collect()
    }

    /// `takings` are oldest first.
    pub fn pair(
        sales: Vec<Sale>,
        takings: &[&Held],
        mut links: Vec<&LinkedOrder>,
        (refunds, is_rough): (Vec<GivenBack>, IsRough),
        is_wanted: impl Fn(&Held, Option<SaleNumber>) -> bool,
    ) -> Self {
        let mut accounts = Vec::from_iter(sales.iter().map(|_| Account::default()));
        let numbers = Numbers::of(&sales);
        let place_of = |it: &LinkedOrder| numbers.find(it.sale(), it.certified.unwrap_or(it.heard));
        let places: BTreeMap<_, _> =
            takings.iter().enumerate().map(|(place, it)| ((it.taking.payer, it.taking.seq), place)).collect();
        // Of two who pay one sale, it stays with the first whose payment the till could tie to it.
        let tied_at = |it: &LinkedOrder| {
            let sale = place_of(it).map(|at| &sales[at]);
            let certified = it.certified.unwrap_or(it.heard);
            if sale.is_some_and(|sale| sale.needs_no_link(&it.order)) {
                certified
            } else {
                certified.max(it.heard)
            }
        };
        // A merge of two disks can leave several events at one tick, and their dates then order them.
        let held_of = |it: &LinkedOrder| Some(takings[*places.get(&(it.order.payer, it.order.seq))?]);
        links.sort_by_cached_key(|it| (tied_at(it), held_of(it).map(|held| held.received_on)));
        let mut refunds_of = BTreeMap::<_, Vec<_>>::new();
        for refund in &refunds {
            refunds_of.entry((refund.entry.customer, refund.entry.seq)).or_default().push(refund);
        }
        let given_back =
            |it: &Held| refunds_of.get(&(it.taking.payer, it.taking.seq)).map_or(&[][..], Vec::as_slice);
        // The taking that paid an older sale than this may have been dropped.
        let latest = LinkedOrder::latest_for_sales(links.iter().copied());
        let whole_from = latest.get(SALES_KEPT - 1).and_then(|it| it.certified);

        let (mut ties, mut in_hand) = (vec![Tie::default(); takings.len()], Vec::new());
        for &linked in &links {
            let named = place_of(linked).filter(|&at| sales[at].is_named_by(linked));
            let Some((certified, &place)) =
                linked.certified.zip(places.get(&(linked.order.payer, linked.order.seq)))
            else {
                in_hand.extend(named.map(|at| (at, linked.order)));
                continue;
            };
            let (tie, held) = (&mut ties[place], takings[place]);
            tie.linked = Some(linked);
            let Some(at) = named else { continue };
            let (sale, account) = (&sales[at], &mut accounts[at]);
            let (order, recovered_from) = (&linked.order, recovered_from(held).map(Stamp::at));
            let tender = Tender { order, certified, recovered_from };
            let verdict = sale.opening.accepts(sale.number, sale.opened_on, &tender);
            account.may_be_paid |= verdict.is_none();
            if verdict == Some(true) {
                let part = Part { held, tied: tied_at(linked), refunds: given_back(held) };
                (tie.sale, tie.settles) = (Some(at), account.parts.add(part, sale.amount, is_rough));
                tie.is_only_received = sale.opening.is_only_received(tied_at(linked));
            }
        }
        // An order that would leave some of the price unpaid must not look like one that settles it.
        for (at, order) in in_hand {
            if accounts[at].parts.held() + order.amount() >= sales[at].amount.into() {
                accounts[at].order_from = Some(order.payer);
            }
        }

        let mut unpaid = Vec::new();
        for (sale, account) in sales.iter().zip(&mut accounts) {
            if !account.parts.is_paid() && whole_from <= Some(sale.opening.tick) {
                let Account { order_from, may_be_paid, .. } = *account;
                let may_be_paid = may_be_paid
                    || account.parts.may_be_paid(sale.amount)
                    || matches!(sale.opening.origin, Origin::Untagged { may_be_paid: true, .. });
                unpaid.push(Unpaid { sale: sale.clone(), order_from, may_be_paid });
                account.is_listed = true;
            }
        }
        unpaid.sort_by_key(|it| it.sale.age());
        for (tie, held) in ties.iter_mut().zip(takings) {
            tie.is_wanted = is_wanted(held, tie.sale.map(|at| sales[at].number));
            tie.sale.into_iter().for_each(|at| accounts[at].is_listed |= tie.is_wanted);
        }
        let is_listed = |tie: &Tie| tie.is_wanted || tie.sale.is_some_and(|at| accounts[at].is_listed);
        let listed = ties.iter().zip(takings).filter(|(tie, _)| is_listed(tie));
        let undone = |tie: &Tie, held| tie.sale.map_or(0, |at| accounts[at].parts.undone(given_back(held)));
        let paid = listed.map(|(tie, held)| tie.describe(held, &sales, undone(tie, held))).collect();
        Self { paid, unpaid, refunds }
    }
}

/// What suggests that a taking with no link is for a sale. The sum counts only if the sale asked for no tag.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Clue {
    Tag(SaleNumber),
    Sum(Amount),
}

/// What the pairing has found of one sale.
#[derive(Default)]
struct Account<'a> {
    /// The payments that were made for it.
    parts: Settlement<'a>,
    order_from: Option<MemberId>,
    may_be_paid: bool,
    /// Its takings are to be listed.
    is_listed: bool,
}

/// What the pairing has found of one taking.
#[derive(Clone, Default)]
struct Tie<'a> {
    linked: Option<&'a LinkedOrder>,
    /// The place of the sale that it was made for.
    sale: Option<usize>,
    /// It has made up that sale's price.
    settles: bool,
    is_only_received: bool,
    is_wanted: bool,
}

impl Tie<'_> {
    fn describe(&self, held: &Held, sales: &[Sale], undone: u64) -> Paid {
        let (sale, memo) = (self.sale.map(|at| &sales[at]), self.linked.map(|linked| &linked.memo));
        Paid {
            taking: held.taking.clone(),
            arrived: held.arrived,
            sale: sale.filter(|_| self.settles).cloned(),
            for_sale: sale.map(|sale| sale.number),
            for_id: sale.map(|sale| sale.id),
            server: sale.and_then(|sale| sale.server.clone()),
            price: sale.map(|sale| sale.amount),
            sale_end: sale.and_then(|sale| sale.end_before(held, self.settles)),
            is_only_received: self.is_only_received,
            undone,
            was_fetched: held.is_recovered,
            refund_of: memo.and_then(|memo| memo.paid_for.refund_of()),
            payers_note: memo.map(|memo| memo.note.clone()).unwrap_or_default(),
            is_recovered: held.is_recovered && sale.is_none(),
            made_on: None,
            stamped_on: held.stamp.time(),
        }
    }
}
