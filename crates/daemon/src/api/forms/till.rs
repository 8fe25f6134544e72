//! The JSON of the till.

use harrow_charter::Charter;
use harrow_node::pairing::{Paid, Unpaid};
use serde::{Deserialize, Serialize};

use super::{Payment, Taking, name};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewSale {
    pub id: u64,
    pub seller: Option<String>,
    pub amount: u64,
    /// Whom to ask by radio.
    pub customer: Option<String>,
    #[serde(default)]
    pub note: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewRefund {
    pub payer: String,
    pub seq: u32,
    /// All of it, unless this says less.
    pub amount: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SaleState {
    Waiting,
    Paid,
    Cancelled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sale {
    /// `None` for a payment that the till did not ask for.
    pub id: Option<u64>,
    /// What the payer gives as `sale`.
    pub number: Option<u16>,
    pub amount: u64,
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
    /// It was made before the handset started and pays no sale, so it may be an old payment that was forgotten.
    pub recovered: bool,
    pub seq: Option<u32>,
    pub refund: Option<Payment>,
}

impl Sale {
    pub fn unpaid(
        charter: &Charter,
        Unpaid { sale, order_from, may_be_paid }: &Unpaid,
        is_open: bool,
    ) -> Self {
        Self {
            id: Some(sale.id.0),
            number: Some(sale.number.0),
            amount: sale.amount.hundredths(),
            customer: sale.customer.map(|customer| name(charter, customer)),
            note: sale.note.clone(),
            at_s: sale.opened_at.as_secs_f64(),
            state: if is_open { SaleState::Waiting } else { SaleState::Cancelled },
            order_from: order_from.map(|payer| name(charter, payer)),
            may_be_paid: *may_be_paid,
            recovered: false,
            seq: None,
            refund: None,
        }
    }

    pub fn paid(charter: &Charter, paid: &Paid, refund: Option<&harrow_node::Payment>) -> Self {
        let (taking, sale) = (&paid.taking, paid.sale.as_ref());
        Self {
            id: sale.map(|sale| sale.id.0),
            number: sale.map(|sale| sale.number.0),
            amount: taking.amount.hundredths(),
            customer: Some(name(charter, taking.payer)),
            note: paid.note(),
            at_s: taking.received_at.as_secs_f64(),
            state: SaleState::Paid,
            order_from: None,
            may_be_paid: false,
            recovered: paid.is_recovered,
            seq: Some(taking.seq),
            refund: refund.map(|refund| Payment::new(charter, refund.clone())),
        }
    }
}

/// The day's trade. Both lists are newest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Till {
    pub since_s: f64,
    /// As `since_tick`, it lists what has come after this answer, whatever the clock does.
    #[serde(default)]
    pub next_tick: u64,
    pub count: usize,
    pub total: i128,
    pub refunded: i128,
    pub waiting: Vec<Sale>,
    pub paid: Vec<Sale>,
}

/// A QR code, with `#` for each dark square.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Code {
    pub link: String,
    pub rows: Vec<String>,
}

/// What `harrow verify` reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
    pub refund: Option<Payment>,
}
