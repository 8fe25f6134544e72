//! A bill is a sale by radio that never lapses. The seller's till says when it is paid. The customer has only its text, and
//! works out what is still owed from their own payments and the seller's later texts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use harrow_base::disk::{Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_member::requests::Asked;
use harrow_node::{Handset, InboxEntry, Payment, Text};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::account::payments_of;
use super::forms::{self, NewSale, SaleForms, State};
use super::till::{Listing, load_till};
use super::{Caller, Household, Problem, Reply, sales};
use crate::driver::Turn;

/// The sales that are bills, by their sellers and ids.
const BILLS: Table<(MemberId, RequestId), ()> = Table::new(0x5d);

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Bills {
    /// Those that the member has sent, and that are neither paid nor withdrawn. Each list is oldest first.
    pub sent: Vec<forms::Sale>,
    pub to_pay: Vec<Bill>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Bill {
    pub payee: String,
    /// What the payment gives as its `sale`.
    pub sale: u64,
    pub amount: u64,
    /// Less what has been paid or is pending.
    pub owed: u64,
    pub note: String,
    pub at_s: f64,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/bills", get(list).post(send))
}

pub(super) fn load(turn: &Turn<Handset>) -> Result<BTreeSet<RequestId>, Problem> {
    let bills: Vec<_> = BILLS.load(&turn.store.table(BILLS.prefix)?).map_err(anyhow::Error::from)?;
    Ok(bills.into_iter().map(|((_, id), ())| id).collect())
}

/// It comes before the sale is saved. If that then fails, the next sale with this id sets it right.
pub(super) fn mark(turn: &Turn<Handset>, key: (MemberId, RequestId), is_bill: bool) -> Result<(), Problem> {
    let mut writes = Writes::default();
    if is_bill {
        BILLS.put(&mut writes, &key, &())
    } else {
        BILLS.remove(&mut writes, &key)
    }
    Ok(turn.store.keep(&writes)?)
}

async fn send(caller: Caller, form: Result<Json<NewSale>, JsonRejection>) -> Reply<forms::Sale> {
    let Json(form) = form?;
    form.customer.as_ref().ok_or(Problem::invalid("customer: say who is to pay the bill"))?;
    sales::open(caller, form, true).await
}

async fn list(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<Bills> {
    let own = caller.own("member", listing?.member.as_deref())?;
    let ask =
        move |turn: Turn<Handset>| Ok(Json(Bills { sent: sent(&turn, own)?, to_pay: to_pay(&turn, own)? }));
    caller.handle.ask(ask).await?
}

fn sent(turn: &Turn<Handset>, own: MemberId) -> Result<Vec<forms::Sale>, Problem> {
    let bills = load(turn)?;
    if bills.is_empty() {
        return Ok(Vec::new());
    }
    let till = load_till(turn, own, |_| false)?;
    let forms = SaleForms::new(turn.node.charter(), &till, turn.node, false);
    let open = till.unpaid.iter().filter(|it| it.sale.is_open() && bills.contains(&it.sale.id));
    Ok(open.map(|it| forms.unpaid(it)).collect())
}

fn to_pay(turn: &Turn<Handset>, own: MemberId) -> Result<Vec<Bill>, Problem> {
    let mut inbox = turn.node.inbox();
    inbox.retain(|it| it.text.recipient == own && it.text.body.ends_with(')'));
    let (mut heard, mut seen) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    let mut bills = Vec::new();
    for InboxEntry { text: Text { sender, body, .. }, stored_at, .. } in &inbox {
        match Asked::read(body) {
            Some(it) => bills
                .extend((it.is_bill && seen.insert((sender, it.sale))).then_some((*sender, it, stored_at))),
            None => heard.entry(*sender).or_default().push(body.as_str()),
        }
    }
    if bills.is_empty() {
        return Ok(Vec::new());
    }
    let billers = BTreeSet::from_iter(bills.iter().map(|it| it.0));
    let mut refunded = BTreeMap::<_, i128>::new();
    for paid in load_till(turn, own, |held| billers.contains(&held.taking.payer))?.paid {
        *refunded.entry((paid.taking.payer, paid.refund_of)).or_default() += i128::from(paid.taking.amount);
    }
    let stands = |it: &Payment| State::of(it).is_paid() || State::of(it) == State::Pending;
    let made = payments_of(turn.node, own).into_iter().filter(stands);
    let made = made.map(|it| (it.purchase.payment(), it.purchase.sale(), it.seq));
    let past = turn.node.past_payments(own).into_iter();
    let past = past.filter_map(|(it, _)| Some((it.payment()?, it.paid_for.sale(), Some(it.seq))));
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for ((payee, amount), sale, seq) in past.chain(made) {
        let back = refunded.get(&(payee, seq)).filter(|_| seq.is_some()).unwrap_or(&0);
        parts.entry((payee, sale)).or_default().push((i128::from(amount), back));
    }
    let still_owed = |(payee, asked, stored_at): (MemberId, Asked, &Time)| {
        // A refund of the payment that made up the price is a return of goods, and leaves nothing owing.
        let add = |given: i128, &(part, back): &(i128, &i128)| {
            given + part - if given + part < asked.amount.into() { *back } else { 0 }
        };
        let given = parts.get(&(payee, Some(asked.sale))).into_iter().flatten().fold(0, add);
        let owed = asked.owed(heard.get(&payee).into_iter().flatten().copied(), given).hundredths();
        (owed > 0).then(|| Bill {
            payee: turn.node.charter().member(payee).name.into(),
            sale: asked.sale.0,
            amount: asked.amount.hundredths(),
            owed,
            note: asked.note.into(),
            at_s: stored_at.as_secs_f64(),
        })
    };
    Ok(bills.into_iter().filter_map(still_owed).collect())
}
