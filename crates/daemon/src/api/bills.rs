//! A bill is a sale by radio that never lapses. The seller's till says when it is paid. The customer keeps a
//! [record](harrow_node::bills) of it, which `requests.rs` holds to the till's.

use std::collections::BTreeSet;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::http::StatusCode;
use harrow_base::RequestId;
use harrow_base::disk::Writes;
use harrow_charter::MemberId;
use harrow_member::requests::{Closed, Dealings, Standing};
use harrow_node::pairing::BILLS;
use harrow_node::{Handset, Novelty, Purchase};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::backups::shelves;
use super::forms::{self, NewSale, SaleForms, State};
use super::till::{Listing, load_till};
use super::{Caller, Household, Problem, Reply, sales};
use crate::driver::Turn;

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
    /// When the member has paid its sum by name since, which may have settled it.
    #[serde(default)]
    pub paid_by_name_s: Option<f64>,
}

/// A bill or another request by radio, as its customer has it.
#[derive(Serialize, JsonSchema)]
struct Request {
    /// That of its text in the inbox. A bill outlasts its text, and then has none.
    number: Option<u64>,
    sale: u64,
    note: String,
    given: i128,
    owed: u64,
    lapsed: bool,
    /// A new payment for it is then refused.
    closed: Option<Closed>,
    /// That of the member's payment of the whole price since it came.
    state: Option<State>,
    paid_before_s: Option<f64>,
    paid_by_name_s: Option<f64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Stall {
    member: Option<String>,
    with: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Dismissal {
    pub member: Option<String>,
    pub payee: String,
    pub sale: u64,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/bills", get(list).post(send))
        .api_route("/v1/bills/dismiss", post(dismiss))
        .api_route("/v1/requests", get(requests))
}

/// For a bill that the member does not owe, or has paid in another way, and that its sender does not withdraw.
async fn dismiss(caller: Caller, form: Result<Json<Dismissal>, JsonRejection>) -> Reply<Bills> {
    let Json(Dismissal { member, payee, sale }) = form?;
    let (own, payee) = (caller.own("member", member.as_deref())?, caller.anyone("payee", &payee)?);
    let ask = move |turn: Turn<Handset>| {
        let mut subjects = Vec::from_iter(turn.node.bills().to(own).into_iter().map(|(subject, _)| subject));
        subjects.retain(|it| (it.peer, it.sale.0) == (payee, sale));
        if subjects.is_empty() {
            let sentence = "sale: they have sent no bill with that number: pick one from the list of bills";
            return Err(Problem(StatusCode::NOT_FOUND, sentence.into()));
        }
        subjects.into_iter().for_each(|subject| turn.node.dismiss_bill(turn.now, subject));
        Ok(Json(Bills { sent: sent(&turn, own)?, to_pay: to_pay(&turn, own) }))
    };
    caller.handle.ask(ask).await?
}

async fn requests(caller: Caller, stall: Result<Query<Stall>, QueryRejection>) -> Reply<Vec<Request>> {
    let Query(Stall { member, with }) = stall?;
    let (own, stall) = (caller.own("member", member.as_deref())?, caller.anyone("with", &with)?);
    let form = |it: Standing| Request {
        number: it.number,
        sale: it.asked.sale.0,
        note: it.asked.note.into(),
        given: it.given,
        owed: it.owed.hundredths(),
        lapsed: it.has_lapsed,
        closed: it.closed,
        state: it.state,
        paid_before_s: it.paid_before_at.map(|at| at.as_secs_f64()),
        paid_by_name_s: it.paid_by_name_at.map(|at| at.as_secs_f64()),
    };
    let ask = move |turn: Turn<Handset>| {
        Ok(Json(Dealings::of(turn.node, turn.now, own, stall).requests().map(form).collect()))
    };
    caller.handle.ask(ask).await?
}

/// Refuses a payment for a request that its sender has closed. The repeat of one that a lost disk made moves no more money.
pub(super) fn check_is_open(
    turn: &Turn<Handset>,
    id: RequestId,
    purchase: &Purchase,
    novelty: Novelty,
) -> Result<(), Problem> {
    let dealings = Dealings::behind(turn.node, turn.now, purchase);
    match dealings.and_then(|it| it.request_for(purchase)?.closed) {
        None => Ok(()),
        Some(_) if turn.node.first_try(id, purchase).is_some() => Ok(()),
        Some(_) if novelty != Novelty::New && turn.node.may_lack_orders(purchase.payer) => {
            let sentence = "that request is closed, and this handset cannot tell yet whether this payment was made before: ask again later";
            Err(Problem(StatusCode::CONFLICT, sentence.into()))
        }
        Some(closed) => Err(Problem::invalid(format!("sale: {closed}"))),
    }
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
    let Query(Listing { member, shelf, .. }) = listing?;
    let own = caller.own("member", member.as_deref())?;
    let ask =
        move |turn: Turn<Handset>| Ok(Json(Bills { sent: sent(&turn, own)?, to_pay: to_pay(&turn, own) }));
    shelves::ask(&caller, own, shelf, ask).await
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

fn to_pay(turn: &Turn<Handset>, own: MemberId) -> Vec<Bill> {
    let (charter, dealings) = (turn.node.charter(), Dealings::with_billers(turn.node, turn.now, own));
    let mut owed = Vec::from_iter(dealings.iter().flat_map(Dealings::bills_to_pay));
    // A repair may have lost the amendment that admitted its sender.
    owed.retain(|(_, it)| charter.is_member(it.subject.peer));
    owed.sort_by_key(|(bill, _)| (bill.place, bill.came_at));
    let form = |(_, Standing { subject, came_at, asked, owed, paid_by_name_at, .. })| Bill {
        payee: charter.member(subject.peer).name.into(),
        sale: asked.sale.0,
        amount: asked.amount.hundredths(),
        owed: owed.hundredths(),
        note: asked.note.into(),
        at_s: came_at.as_secs_f64(),
        paid_by_name_s: paid_by_name_at.map(|at| at.as_secs_f64()),
    };
    owed.into_iter().map(form).collect()
}
