//! The JSON that the API takes and gives. Members and relays go by name, amounts are in hundredths, and
//! times are seconds since the exchange was founded.

mod till;

use harrow_base::Time;
use harrow_charter::{Charter, MemberId};
pub use harrow_member::account::State;
use harrow_node::{InboxEntry, Obstacle, OutboxEntry, PaidFor, Waiting};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
pub use till::{
    Code, NewRefund, NewSale, Receipt, Refund, Sale, SaleForms, SaleState, ServerTotal, Till, TillDay,
};
pub(crate) use till::{made_s, refunded_elsewhere, stamped_s};

use crate::{Dated, Lag};

fn name(charter: &Charter, member: MemberId) -> String {
    charter.member(member).name.to_owned()
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Refusal {
    pub error: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Status {
    pub now_s: f64,
    pub settled: bool,
    pub radio_answering: bool,
    /// What its keeper should put right, in sentences.
    pub troubles: Vec<String>,
    pub lag: Lag,
    /// It changes whenever the node may have forgotten something. See [`NewPayment::start`].
    #[serde(default)]
    pub start: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewText {
    pub id: u64,
    pub sender: Option<String>,
    pub recipient: String,
    pub body: String,
    /// The status's `start` from before the first try. With it, a repeat is not sent again even on another disk.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewPayment {
    pub id: u64,
    pub payer: Option<String>,
    pub payee: String,
    pub amount: u64,
    #[serde(default)]
    pub note: String,
    /// The number of the sale at the payee's till that it pays.
    pub sale: Option<u64>,
    /// The status's `start` from before the first try. Without it the order must bear the id, which takes more airtime.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Balance {
    pub member: String,
    /// `None` while the handset does not know it.
    pub amount: Option<i128>,
    /// It has every payment that was final by then.
    pub checked_s: Option<f64>,
    pub credit_limit: u64,
}

impl Balance {
    pub fn new(charter: &Charter, member: MemberId, checked: Option<(i128, Time)>) -> Self {
        let (amount, checked_s) = checked.map(|(amount, at)| (amount, at.as_secs_f64())).unzip();
        let credit_limit = charter.credit_limit(member).hundredths();
        Self { member: name(charter, member), amount, checked_s, credit_limit }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Text {
    pub sender: String,
    pub recipient: String,
    pub body: String,
}

impl Text {
    fn new(charter: &Charter, text: harrow_node::Text) -> Self {
        Self { sender: name(charter, text.sender), recipient: name(charter, text.recipient), body: text.body }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Incoming {
    pub number: u64,
    #[serde(flatten)]
    pub text: Text,
    pub stored_s: f64,
    /// About when it was written, if that was an hour or more before and is known.
    #[serde(default)]
    pub written_s: Option<f64>,
    /// An earlier release stored it, though it may have been written before a text that is listed ahead of it.
    #[serde(default)]
    pub unordered: bool,
    /// The id of the group that it was written to, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<u64>,
}

impl Incoming {
    pub fn new(charter: &Charter, entry: InboxEntry) -> Self {
        Self {
            group: harrow_member::groups::Group::read(&entry.text).map(|(group, _)| group.id()),
            number: entry.number,
            text: Text::new(charter, entry.text),
            stored_s: entry.stored_at.as_secs_f64(),
            written_s: entry.late_by.map(|it| entry.stored_at.as_secs_f64() - it.as_secs_f64()),
            unordered: entry.unordered,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Outgoing {
    pub id: u64,
    #[serde(flatten)]
    pub text: Text,
    pub written_s: f64,
    /// It was written after the texts of the inbox whose numbers are below this, and before the others.
    pub written_after: u64,
    /// It has been handed to the radio, and has not come back.
    pub on_its_way: bool,
    pub delivered: bool,
    /// It will not be sent: the recipient has stored a later text, or it waited in a backup that was added late.
    pub overtaken: bool,
    /// It may be older than a text that the recipient has, so it waits to be confirmed.
    #[serde(default)]
    pub held: bool,
    /// Its recipient has left the exchange without acknowledging it.
    #[serde(default)]
    pub recipient_left: bool,
}

impl Outgoing {
    pub fn new(charter: &Charter, entry: OutboxEntry) -> Self {
        let (text, written_s) = (Text::new(charter, entry.text), entry.written_at.as_secs_f64());
        Self {
            id: entry.request.0,
            text,
            written_s,
            written_after: entry.written_after,
            overtaken: entry.overtaken,
            held: entry.held,
            recipient_left: entry.recipient_left,
            on_its_way: entry.on_its_way,
            delivered: entry.delivered,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Payment {
    pub id: u64,
    pub payer: String,
    pub payee: String,
    /// `None` for a refund that a lost disk released or refused, since nothing has kept its sum.
    pub amount: Option<u64>,
    /// The payer's number for it, once it is paid. A refund names it so.
    pub seq: Option<u32>,
    pub note: String,
    pub sale: Option<u64>,
    /// The payee's number for the payment that it gives back.
    pub refund_of: Option<u32>,
    pub keyed_s: f64,
    pub state: State,
    /// Why it is pending.
    #[schemars(with = "Option<String>")]
    pub waiting: Option<Waiting>,
    /// It has lapsed, and its payee says that it was not paid.
    #[serde(default)]
    pub said_unpaid: bool,
    /// It was released unasked, since the member may have made it again on another handset.
    #[serde(default)]
    pub taken_over: bool,
    /// Its release has been asked for. If it is paid, that failed.
    #[serde(default)]
    pub release_asked: bool,
    /// What would come of releasing it, while it is pending.
    pub release: Option<Release>,
    /// Why it was refused, if the handset knew that then.
    pub refused_for: Option<RefusedFor>,
    /// What was left to spend when it was refused for want of funds.
    pub left_then: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum RefusedFor {
    Funds,
    Frozen,
    Leaving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Release {
    Sure,
    /// It is signed, or another disk may have signed it. Three votes would force it to be finished.
    Unsure,
    /// It is final.
    Impossible,
}

impl Payment {
    pub fn new(charter: &Charter, payment: harrow_node::Payment) -> Self {
        let state = State::of(&payment);
        let (refused_for, left_then) = match payment.obstacle {
            Some(Obstacle::Funds { left }) => (Some(RefusedFor::Funds), left.try_into().ok()),
            Some(Obstacle::UnknownFunds) => (Some(RefusedFor::Funds), None),
            Some(Obstacle::Frozen) => (Some(RefusedFor::Frozen), None),
            Some(Obstacle::Leaving) => (Some(RefusedFor::Leaving), None),
            None => (None, None),
        };
        Self {
            id: payment.request.0,
            payer: name(charter, payment.purchase.payer),
            payee: name(charter, payment.purchase.payee),
            amount: payment.is_sum_known.then_some(payment.purchase.amount.hundredths()),
            seq: payment.seq,
            sale: payment.purchase.sale().map(|sale| sale.0),
            refund_of: if let PaidFor::Refund(seq) = payment.purchase.paid_for { Some(seq) } else { None },
            note: payment.purchase.note,
            keyed_s: payment.keyed_at.as_secs_f64(),
            state,
            waiting: payment.waiting.filter(|_| state == State::Pending),
            said_unpaid: payment.waiting == Some(Waiting::LapsedUnpaid),
            taken_over: payment.is_overtaken,
            release_asked: payment.is_release_asked,
            release: (state == State::Pending).then_some(match payment.waiting {
                Some(Waiting::Receipt) => Release::Impossible,
                _ if payment.is_unsigned => Release::Sure,
                _ => Release::Unsure,
            }),
            refused_for,
            left_then,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Taking {
    pub payer: String,
    pub seq: u32,
    pub payee: String,
    pub amount: u64,
    pub signers: Vec<String>,
    /// In hex.
    pub certificate: String,
    pub received_s: f64,
}

impl Taking {
    pub fn new(charter: &Charter, taking: harrow_node::Taking) -> Self {
        Self {
            payer: name(charter, taking.payer),
            seq: taking.seq,
            payee: name(charter, taking.payee),
            amount: taking.amount.hundredths(),
            signers: taking.signers.iter().map(|&relay| charter.relay_name(relay).into()).collect(),
            certificate: hex::encode(taking.certificate),
            received_s: taking.received_at.as_secs_f64(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "saw", rename_all = "lowercase")]
pub enum Notice {
    Stored {
        #[serde(flatten)]
        text: Text,
        #[serde(default)]
        unordered: bool,
    },
    Acked {
        id: u64,
    },
    Signed {
        id: u64,
        seq: u32,
    },
    Received(Taking),
    Shown {
        id: u64,
        state: State,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Entry {
    pub number: u64,
    pub at_s: f64,
    #[serde(flatten)]
    pub notice: Notice,
}

impl Entry {
    pub fn new(charter: &Charter, dated: Dated, unordered: &[InboxEntry]) -> Self {
        use harrow_node::Notice as Own;
        let notice = match dated.notice {
            Own::Stored(text) => Notice::Stored {
                unordered: unordered.iter().any(|it| it.stored_at == dated.at && it.text == text),
                text: Text::new(charter, text),
            },
            Own::Acked(request) => Notice::Acked { id: request.0 },
            Own::Signed { request, seq } => Notice::Signed { id: request.0, seq },
            Own::Received(taking) => Notice::Received(Taking::new(charter, taking)),
            Own::Shown { request, outcome } => Notice::Shown { id: request.0, state: outcome.into() },
        };
        Self { number: dated.number, at_s: dated.at.as_secs_f64(), notice }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Feed {
    /// The number of the newest notice. It goes back if the disk was put back.
    pub last: u64,
    pub notices: Vec<Entry>,
}
