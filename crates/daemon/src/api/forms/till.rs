//! The JSON of the till.

use std::collections::BTreeMap;

use harrow_base::RequestId;
use harrow_charter::{Charter, MemberId};
use harrow_node::pairing::{self, Booking, DayLine, GivenBack, Paid, Source, Sums, Unpaid};
use harrow_node::{Day, Handset, Refunds};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Payment, Taking, name};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSale {
    pub id: u64,
    pub seller: Option<String>,
    pub amount: u64,
    /// Whom to ask by radio.
    pub customer: Option<String>,
    #[serde(default)]
    pub note: String,
    /// The status's `start` from before the first try. Without it, a lost disk may have made this request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRefund {
    pub payer: String,
    pub seq: u32,
    /// All that is left of it, unless this says less.
    pub amount: Option<u64>,
    /// Tells a further refund from a repeat of an earlier one.
    pub id: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Refund {
    #[serde(flatten)]
    pub payment: Payment,
    /// It had been asked for before, and nothing more is paid.
    pub repeated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum SaleState {
    Waiting,
    Paid,
    /// The till holds a final payment for it, and cannot prove that the account had not had that payment before.
    Received,
    Cancelled,
}

/// One of the payments that were made for a sale.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct SalePayment {
    pub customer: String,
    pub seq: u32,
    pub amount: u64,
    pub refunded: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Sale {
    /// `None` for a payment that the till did not ask for.
    pub id: Option<u64>,
    /// What the payer gives as `sale`.
    pub number: Option<u64>,
    /// The price, but in the till's list of payments the sum of that payment.
    pub amount: u64,
    pub price: Option<u64>,
    /// The number of the sale that this payment was made for, even if it was too little or came second.
    pub for_sale: Option<u64>,
    /// All that were made for that sale, oldest first.
    pub payments: Vec<SalePayment>,
    /// What is still to pay of a sale that is not paid, or of the sale of which this is a part payment.
    #[serde(default)]
    pub owed: u64,
    /// How much more than its price the stall holds of that sale.
    #[serde(default)]
    pub over: u64,
    /// It was cancelled or had lapsed while it was unpaid, whether or not it has been paid since.
    pub was_cancelled: bool,
    /// The name of the phone that rang the sale up.
    pub server: Option<String>,
    /// Who paid, or else who was asked.
    pub customer: Option<String>,
    pub note: String,
    /// When it was paid, or else opened.
    pub at_s: f64,
    pub state: SaleState,
    /// Whose order for it is in hand, while it is not paid.
    pub order_from: Option<String>,
    /// It is not shown as paid, but the till cannot tell that it was not.
    #[serde(default)]
    pub may_be_paid: bool,
    /// It may be an old payment, which a day that the handset has forgotten has counted.
    pub recovered: bool,
    /// When it was made, if that was before the handset started and it is for no sale.
    pub made_s: Option<f64>,
    pub seq: Option<u32>,
    #[serde(flatten)]
    pub refunding: Refunding,
}

/// How much of a taking has been given back.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
#[serde(default)]
pub struct Refunding {
    /// Those that were not refused or released, oldest first.
    pub refunds: Vec<Payment>,
    /// The latest of them.
    pub refund: Option<Payment>,
    /// The sum of those whose money has moved, and of any that another handset made.
    pub refunded: u64,
    /// The sum of those that another handset made, which are not in the list.
    pub refunded_elsewhere: u64,
    /// What none of them covers.
    pub refundable: u64,
}

/// The refunds of one member's takings.
struct TillRefunds {
    requests: Refunds,
    /// By the taking's payer and number.
    sums: BTreeMap<(MemberId, u32), RefundSums>,
}

#[derive(Clone, Copy, Default)]
struct RefundSums {
    asked: u64,
    moved: u64,
    elsewhere: u64,
}

/// What other handsets have given back of the customer's payment at this number.
pub(crate) fn refunded_elsewhere(handset: &Handset, seller: MemberId, customer: MemberId, seq: u32) -> u64 {
    let refunds = TillRefunds::new(handset, &handset.given_back(seller));
    refunds.sums.get(&(customer, seq)).map_or(0, |it| it.elsewhere)
}

impl TillRefunds {
    fn new(handset: &Handset, given_back: &[GivenBack]) -> Self {
        let mut sums = BTreeMap::<_, RefundSums>::new();
        for GivenBack { source, entry, ticks, .. } in given_back {
            let (sums, amount) =
                (sums.entry((entry.customer, entry.seq)).or_default(), entry.amount.hundredths());
            sums.asked += amount;
            sums.moved += ticks.moved.map_or(0, |_| amount);
            sums.elsewhere += if matches!(source, Source::Past(_)) { amount } else { 0 };
        }
        Self { requests: Refunds::among(handset.payments()), sums }
    }

    fn sums_of(&self, Paid { taking, .. }: &Paid) -> RefundSums {
        self.sums.get(&(taking.payer, taking.seq)).copied().unwrap_or_default()
    }

    /// What the stall holds of the taking, and is not giving back.
    fn left_of(&self, paid: &Paid) -> u64 {
        paid.taking.amount.hundredths().saturating_sub(self.sums_of(paid).asked)
    }

    fn form(&self, charter: &Charter, paid: &Paid) -> Refunding {
        let made = self.requests.of(&paid.taking);
        let forms = Vec::from_iter(made.iter().map(|refund| Payment::new(charter, refund.clone())));
        Refunding {
            refund: forms.last().cloned(),
            refunds: forms,
            refunded: self.sums_of(paid).moved,
            refunded_elsewhere: self.sums_of(paid).elsewhere,
            refundable: if paid.is_trade() { self.left_of(paid) } else { 0 },
        }
    }
}

pub(crate) fn made_s(handset: &Handset, paid: &Paid) -> Option<f64> {
    let received_on = handset.arrival(&paid.taking).1;
    paid.made_on.map(|date| (paid.taking.received_at - received_on.since(date)).as_secs_f64())
}

/// The time on a taking's certificate, if it came as long after that as a text that is called late.
pub(crate) fn stamped_s(handset: &Handset, paid: &Paid) -> Option<f64> {
    let late_by = handset.arrival(&paid.taking).1.since(paid.stamped_on);
    let received_s = paid.taking.received_at.as_secs_f64();
    (late_by >= harrow_node::LATE_ARRIVAL).then_some(received_s - late_by.as_secs_f64())
}

/// Makes the forms of one till's sales and payments.
pub struct SaleForms<'a> {
    charter: &'a Charter,
    /// The payments that were made for a sale, sorted by its id.
    by_sale: Vec<(RequestId, &'a Paid)>,
    refunds: TillRefunds,
    hides_payers_notes: bool,
}

impl<'a> SaleForms<'a> {
    pub fn new(
        charter: &'a Charter,
        till: &'a pairing::Till,
        handset: &Handset,
        hides_payers_notes: bool,
    ) -> Self {
        let mut by_sale = Vec::from_iter(till.paid.iter().filter_map(|paid| Some((paid.for_id?, paid))));
        by_sale.sort_by_key(|(id, _)| *id);
        Self { charter, by_sale, refunds: TillRefunds::new(handset, &till.refunds), hides_payers_notes }
    }

    fn takings_for(&self, sale: RequestId) -> impl Iterator<Item = &Paid> {
        let from = self.by_sale[self.by_sale.partition_point(|(id, _)| *id < sale)..].iter();
        from.take_while(move |(id, _)| *id == sale).map(|&(_, paid)| paid)
    }

    fn held_of(&self, sale: RequestId) -> u64 {
        self.takings_for(sale).map(|paid| self.refunds.left_of(paid)).sum()
    }

    fn payments_for(&self, sale: RequestId) -> Vec<SalePayment> {
        let form = |paid @ Paid { taking, .. }: &Paid| SalePayment {
            customer: name(self.charter, taking.payer),
            seq: taking.seq,
            amount: taking.amount.hundredths(),
            refunded: self.refunds.sums_of(paid).moved,
        };
        self.takings_for(sale).map(form).collect()
    }

    pub fn day(day: &Day, since_s: f64) -> TillDay {
        let Sums { count, total, refunded, .. } = day.sums();
        TillDay {
            id: day.began_on.as_micros(),
            since_s,
            ended: day.ended_on.is_some(),
            count,
            total,
            refunded,
        }
    }

    /// `paid` is the taking that it gives back, if the till holds that.
    pub fn refund(&self, line: &DayLine, paid: Option<&Paid>, at_s: Option<f64>) -> TillRefund {
        TillRefund {
            customer: name(self.charter, line.entry.customer),
            seq: line.entry.seq,
            amount: line.entry.amount.hundredths(),
            for_sale: paid.and_then(|paid| paid.for_sale).map(|number| number.0),
            server: paid.and_then(|paid| paid.server.clone()),
            at_s,
            recovered: line.booking == Booking::Earlier,
        }
    }

    pub fn unpaid(&self, Unpaid { sale, order_from, may_be_paid }: &Unpaid) -> Sale {
        Sale {
            id: Some(sale.id.0),
            number: Some(sale.number.0),
            amount: sale.amount.hundredths(),
            price: Some(sale.amount.hundredths()),
            for_sale: None,
            payments: self.payments_for(sale.id),
            owed: sale.amount.hundredths().saturating_sub(self.held_of(sale.id)),
            over: 0,
            was_cancelled: !sale.is_open(),
            server: sale.server.clone(),
            customer: sale.customer.map(|customer| name(self.charter, customer)),
            note: sale.note.clone(),
            at_s: sale.opened_at.as_secs_f64(),
            state: if sale.is_open() { SaleState::Waiting } else { SaleState::Cancelled },
            order_from: order_from.map(|payer| name(self.charter, payer)),
            may_be_paid: *may_be_paid,
            recovered: false,
            made_s: None,
            seq: None,
            refunding: Refunding::default(),
        }
    }

    pub fn paid(&self, handset: &Handset, paid: &Paid) -> Sale {
        let (taking, sale) = (&paid.taking, paid.sale.as_ref());
        let is_settled = paid.for_id.is_some_and(|id| self.takings_for(id).any(|it| it.sale.is_some()));
        let (held, price) =
            paid.for_id.zip(paid.price).map_or((0, 0), |(id, price)| (self.held_of(id), price.hundredths()));
        Sale {
            id: sale.map(|sale| sale.id.0),
            number: sale.map(|sale| sale.number.0),
            amount: taking.amount.hundredths(),
            price: sale.map(|sale| sale.amount.hundredths()),
            for_sale: paid.for_sale.map(|number| number.0),
            payments: paid.for_id.map(|id| self.payments_for(id)).unwrap_or_default(),
            owed: if is_settled || paid.is_late() { 0 } else { price.saturating_sub(held) },
            over: held.saturating_sub(price),
            was_cancelled: paid.is_late(),
            server: paid.server.clone(),
            customer: Some(name(self.charter, taking.payer)),
            note: if self.hides_payers_notes {
                sale.map(|it| it.note.clone()).unwrap_or_default()
            } else {
                paid.note()
            },
            at_s: taking.received_at.as_secs_f64(),
            state: if paid.is_only_received { SaleState::Received } else { SaleState::Paid },
            order_from: None,
            may_be_paid: paid.is_only_received,
            recovered: paid.is_recovered,
            made_s: made_s(handset, paid),
            seq: Some(taking.seq),
            refunding: self.refunds.form(self.charter, paid),
        }
    }
}

/// What has come for the sales that one phone rang up. `None` has all the rest.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct ServerTotal {
    pub server: Option<String>,
    pub count: usize,
    pub total: i128,
    #[serde(default)]
    pub refunded: i128,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, JsonSchema)]
pub struct TillDay {
    /// What `day` takes.
    pub id: u64,
    pub since_s: f64,
    pub ended: bool,
    pub count: usize,
    pub total: i128,
    pub refunded: i128,
}

/// A refund whose money has moved, of the customer's payment at `seq`.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct TillRefund {
    pub customer: String,
    pub seq: u32,
    pub amount: u64,
    pub for_sale: Option<u64>,
    pub server: Option<String>,
    pub at_s: Option<f64>,
    /// Another handset made it, of a payment that no day here counts.
    pub recovered: bool,
}

/// The trade of some days. Its sales, payments and refunds are newest first.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Till {
    /// Oldest first.
    #[serde(default)]
    pub days: Vec<TillDay>,
    pub since_s: f64,
    /// As `since_tick`, it lists what has come after this answer, whatever the clock does.
    #[serde(default)]
    pub next_tick: u64,
    /// As `since_tick`, it lists what has come since the disk was blank or restored.
    #[serde(default)]
    pub first_tick: u64,
    pub count: usize,
    pub total: i128,
    pub refunded: i128,
    /// What the lines that are `recovered` come to. It is in neither of those sums.
    #[serde(default)]
    pub earlier: i128,
    pub by_server: Vec<ServerTotal>,
    /// The handset may have no record of some of the day's takings or refunds.
    pub may_be_incomplete: bool,
    /// How many payments have come that are neither counted nor listed: refunds to the member, and their own.
    pub not_trade: usize,
    pub waiting: Vec<Sale>,
    pub paid: Vec<Sale>,
    #[serde(default)]
    pub refunds: Vec<TillRefund>,
}

/// A QR code, with `#` for each dark square.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Code {
    pub link: String,
    pub rows: Vec<String>,
}

/// What `harrow verify` reads.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Receipt {
    pub exchange: String,
    #[serde(flatten)]
    pub taking: Taking,
    /// It was made before the handset started and pays no sale, so `received_s` may be long after it was paid.
    #[serde(default)]
    pub recovered: bool,
    /// The handset has forgotten some of its payments, and one may have been the refund.
    #[serde(default)]
    pub may_be_refunded: bool,
    pub made_s: Option<f64>,
    /// The time on its certificate, if that is an hour or more before it came.
    #[serde(default)]
    pub stamped_s: Option<f64>,
    /// It is itself a refund, of the member's own payment at this number.
    pub refund_of: Option<u32>,
    /// The certificate does not cover it.
    #[serde(default)]
    pub note: String,
    #[serde(flatten)]
    pub refunding: Refunding,
}

impl Receipt {
    pub fn new(handset: &Handset, paid: Paid) -> Self {
        let charter = handset.charter();
        let refunding =
            TillRefunds::new(handset, &handset.given_back(paid.taking.payee)).form(charter, &paid);
        Self {
            exchange: charter.name.clone(),
            recovered: paid.is_recovered,
            may_be_refunded: refunding.refundable > 0 && handset.may_have_refunded(&paid.taking),
            made_s: made_s(handset, &paid),
            stamped_s: stamped_s(handset, &paid),
            refund_of: paid.refund_of,
            note: paid.note(),
            refunding,
            taking: Taking::new(charter, paid.taking),
        }
    }
}
