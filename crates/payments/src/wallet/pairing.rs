//! A stallholder's sales, and which payment pays which.
//!
//! A sale is paid only by a certificate that its payer has tied to it with a sale link. The pairing is worked out
//! afresh each time from the sales, the links and the certificates, so no crash can leave it disagreeing with them.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::Table;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{LinkedOrder, SALES_KEPT, SaleOpening, Taking, Tick, Wallet};
use crate::papers::{Certificate, SaleNumber, Stamp};
use crate::rules::Seq;

pub const TABLE: u8 = 0x60;
pub const SALES: Table<RequestId, Sale> = Table::new(TABLE);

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
    pub fn is_open(&self) -> bool {
        self.cancelled_at.is_none()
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
            // The till's clock may have been set since, so it never decides alone.
            let by_date = date.map(|date| match self.opened_on {
                Some(opened_on) => date.since(opened_on),
                None => date.min(now).since(self.opened_at),
            });
            now.since(run.started_at).max(by_date.unwrap_or_default())
        };
        self.cancelled_at = self.cancelled_at.or((age_min >= LAPSE).then_some(now));
        before != (self.opened_on, self.cancelled_at)
    }

    /// A link can name only a sale that was open to be named.
    fn is_named_by(&self, linked: &LinkedOrder) -> bool {
        linked.order.payment().is_some_and(|(payee, _)| payee == self.seller)
            && self.opening.tick <= linked.heard
    }

    /// Sorts the oldest first. The clock only parts those between which the till heard nothing.
    pub fn age(&self) -> impl Ord + use<> {
        (self.opening.tick, self.opened_at)
    }
}

/// A number that none of the till's sales has. It is drawn at random, since a restored handset that counted upwards would
/// give out the very numbers that it has forgotten.
pub fn free_number<'a>(
    sales: impl Iterator<Item = &'a Sale>,
    mut draw: impl FnMut() -> SaleNumber,
) -> SaleNumber {
    let taken: BTreeSet<_> = sales.map(|sale| sale.number).collect();
    loop {
        let number = draw();
        if !taken.contains(&number) {
            return number;
        }
    }
}

pub struct Paid {
    pub taking: Taking,
    /// The sale whose price it has paid, or has made up with earlier parts.
    pub sale: Option<Sale>,
    /// The sale that it was made for, even if it was too little or the sale was paid already.
    pub for_sale: Option<SaleNumber>,
    /// Only its stamp says that it is newer than that sale, so the till must not call the sale paid.
    pub is_only_received: bool,
    /// It gives back the member's own payment at this number.
    pub refund_of: Option<Seq>,
    pub payers_note: String,
    /// It is for no sale, and may be an old payment that the handset had forgotten and an earlier day has counted.
    pub is_recovered: bool,
    /// The date on its certificate, if it is for no sale and was made before the handset started.
    pub made_on: Option<Time>,
}

impl Paid {
    /// A refund to the member is none, nor is a payment to themselves.
    pub fn is_trade(&self) -> bool {
        self.for_sale.is_some() || self.refund_of.is_none() && self.taking.payer != self.taking.payee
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

/// One member's trade, each list oldest first.
pub struct Till {
    pub paid: Vec<Paid>,
    pub unpaid: Vec<Unpaid>,
}

impl Till {
    pub fn servers(&self) -> impl Iterator<Item = (SaleNumber, &String)> {
        let paid = self.paid.iter().filter_map(|paid| paid.sale.as_ref());
        let sales = paid.chain(self.unpaid.iter().map(|unpaid| &unpaid.sale));
        sales.filter_map(|sale| Some((sale.number, sale.server.as_ref()?)))
    }

    /// `sales` are those on the wallet's disk.
    pub fn of(wallet: &Wallet, seller: MemberId, mut sales: Vec<Sale>, charter: &Charter) -> Self {
        sales.retain(|sale| sale.seller == seller);
        let takings = wallet.takings().into_iter().filter(|taking| taking.payee == seller).collect();
        let links = wallet.linked_orders(seller);
        // The till keeps no sale for an order that seems to bear another's challenge, as half of the marks that
        // were drawn before an upgrade do.
        let is_clear = |it: &&LinkedOrder| it.sale().is_some() || !SaleNumber::is_any_borne_by(&it.order);
        let linked: BTreeSet<_> =
            links.iter().filter(is_clear).map(|it| (it.order.payer, it.order.seq)).collect();
        let stamp_of = |taking: &Taking| wallet.held(taking).map(|held| held.stamp).unwrap_or_default();
        let mut till = Self::pair(sales, takings, links, |taking| wallet.recovered_from(taking), stamp_of);

        let own = wallet.purse_of(seller);
        for paid in till.paid.iter_mut().filter(|paid| paid.is_recovered) {
            paid.made_on = wallet.recovered_from(&paid.taking).filter(|&date| date > Time::ZERO);
            paid.is_recovered =
                !own.zip(wallet.held(&paid.taking)).is_some_and(|(it, held)| it.counts_late_taking(held));
        }

        // A link may be late, or lost with its payer's handset. These are the takings with none, by sum and oldest first.
        let mut unlinked = BTreeMap::<_, Vec<_>>::new();
        for Paid { taking, .. } in
            till.paid.iter().filter(|it| !linked.contains(&(it.taking.payer, it.taking.seq)))
        {
            unlinked.entry(taking.amount).or_default().push(taking);
        }
        let bears = |taking: &Taking, number: SaleNumber| {
            Certificate::from_stored(&taking.certificate, charter).is_ok_and(|it| {
                it.order_of(taking.payer, taking.seq).is_some_and(|(_, order)| number.is_borne_by(order))
            })
        };
        for Unpaid { sale, order_from, may_be_paid } in &mut till.unpaid {
            let newest_first = unlinked.get(&sale.amount).into_iter().flatten().rev();
            let mut since = newest_first.take_while(|taking| sale.opening.tick <= wallet.arrival(taking).0);
            // A busy stall always has such takings. Once an order names the sale, only that customer's count.
            let may_pay_it = |taking: &&Taking| {
                order_from.is_none_or(|customer| customer == taking.payer)
                    && (!sale.number.is_challenge() || bears(taking, sale.number))
            };
            *may_be_paid |= since.any(may_pay_it)
                || own.is_some_and(|purse| purse.till.may_have_forgotten(sale.opening, sale.amount));
        }
        till
    }

    pub fn pair(
        sales: Vec<Sale>,
        takings: Vec<Taking>,
        mut links: Vec<LinkedOrder>,
        recovered_from: impl Fn(&Taking) -> Option<Time>,
        stamp_of: impl Fn(&Taking) -> Stamp,
    ) -> Self {
        let mut unpaid: BTreeMap<_, _> = sales
            .into_iter()
            .map(|sale| (sale.number, Unpaid { sale, order_from: None, may_be_paid: false }))
            .collect();
        let places: BTreeMap<_, _> =
            takings.iter().enumerate().map(|(place, taking)| ((taking.payer, taking.seq), place)).collect();
        let place_of = |linked: &LinkedOrder| {
            linked.certified.and(places.get(&(linked.order.payer, linked.order.seq)).copied())
        };
        // Of two who pay one sale, it stays with the first whose link and certificate were both here.
        links.sort_by_key(|it| it.certified.unwrap_or_default().max(it.heard));
        // The taking that paid an older sale than this may have been dropped.
        let whole_from =
            LinkedOrder::latest_for_sales(links.iter()).get(SALES_KEPT - 1).and_then(|it| it.certified);

        let unlinked = |taking| Paid {
            is_recovered: recovered_from(&taking).is_some(),
            taking,
            sale: None,
            for_sale: None,
            is_only_received: false,
            refund_of: None,
            made_on: None,
            payers_note: String::new(),
        };
        let mut paid: Vec<_> = takings.into_iter().map(unlinked).collect();
        // What has come for each sale that any payment was made for.
        let mut sums = BTreeMap::<SaleNumber, i128>::new();
        let is_paid =
            |sums: &BTreeMap<_, _>, sale: &Sale| sums.get(&sale.number) >= Some(&i128::from(sale.amount));
        let mut in_hand = Vec::new();
        for linked in links {
            let named = linked.sale().and_then(|number| unpaid.get_mut(&number));
            let named = named.filter(|it| it.sale.is_named_by(&linked));
            if let Some(paid) = place_of(&linked).map(|place| &mut paid[place]) {
                let (date, stamp) = (recovered_from(&paid.taking), stamp_of(&paid.taking));
                match named {
                    Some(Unpaid { sale, .. }) if sale.opening.is_paid_by(&linked, date, stamp) => {
                        let was_paid = is_paid(&sums, sale);
                        *sums.entry(sale.number).or_default() += linked.order.amount();
                        paid.sale = (!was_paid && is_paid(&sums, sale)).then(|| sale.clone());
                        (paid.for_sale, paid.is_recovered) = (Some(sale.number), false);
                        paid.is_only_received = sale.opening.goes_by_stamps();
                    }
                    Some(it) => it.may_be_paid |= it.sale.opening.may_be_paid_by(&linked),
                    None => {}
                }
                (paid.refund_of, paid.payers_note) = (linked.memo.paid_for.refund_of(), linked.memo.note);
            } else if let Some(waiting) = named {
                in_hand.push((waiting.sale.number, linked.order));
            }
        }
        // An order that would leave some of the price unpaid must not look like one that settles it.
        for (number, order) in in_hand {
            let sum = sums.get(&number).unwrap_or(&0) + order.amount();
            if let Some(waiting) = unpaid.get_mut(&number).filter(|it| sum >= it.sale.amount.into()) {
                waiting.order_from = Some(order.payer);
            }
        }
        let mut unpaid: Vec<_> = unpaid.into_values().collect();
        unpaid.retain(|it| !is_paid(&sums, &it.sale) && whole_from <= Some(it.sale.opening.tick));
        unpaid.sort_by_key(|it| it.sale.age());
        Self { paid, unpaid }
    }
}
