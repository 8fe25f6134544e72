//! A stallholder's till: sales, their codes, refunds and receipts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::disk::Writes;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_node::pairing::{SALES, Sale, TABLE, Till, free_number, refund_of};
use harrow_node::{
    Handset, NOTE_BYTES_MAX, Outcome, PaidFor, Payment, Purchase, SALES_KEPT, Taking, Terms, Text, Tick,
};
use serde::Deserialize;

use super::forms::{self, NewRefund, NewSale, State};
use super::handset::{amount, key_in_payment, taken};
use super::texts::key_in_text;
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::{Client, money};

const DAY: Duration = Duration::from_secs(86_400);

/// Whose lines to list, and which of them.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Listing {
    pub member: Option<String>,
    pub since_s: Option<f64>,
    /// For the till alone, in place of `since_s`.
    pub since_tick: Option<u64>,
    /// For the statement alone: only the lines of the till's day.
    pub today: bool,
    pub search: String,
    pub limit: Option<usize>,
}

impl Listing {
    pub fn finds(&self, name: &str) -> bool {
        name.to_lowercase().contains(&self.search.to_lowercase())
    }
}

/// The relays' day. What falls in it goes by the date by radio, since this handset's own clock may be wrong, or have been so.
pub(super) struct Today<'a> {
    node: &'a Handset,
    elapsed: Duration,
    dates: Range<Time>,
}

impl<'a> Today<'a> {
    pub fn new(node: &'a Handset, now: Time) -> Self {
        let elapsed = Duration::from_micros(node.date(now).as_micros() % DAY.as_micros() as u64);
        let began_on = node.date(now) - elapsed;
        Self { node, elapsed, dates: began_on..began_on + DAY }
    }

    pub fn has_taking(&self, taking: &Taking) -> bool {
        self.dates.contains(&self.node.arrival(taking).1)
    }

    pub fn has_payment(&self, payment: &Payment) -> bool {
        self.dates.contains(&payment.keyed_on.unwrap_or_else(|| self.node.date(payment.keyed_at)))
    }
}

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/till", get(till))
        .route("/v1/sales", post(sell))
        .route("/v1/sales/{id}", get(async |caller, id| look_up(caller, id, false).await))
        .route("/v1/sales/{id}/cancel", post(async |caller, id| look_up(caller, id, true).await))
        .route("/v1/code", get(code))
        .route("/v1/refunds", post(refund))
        .route("/v1/receipt", get(receipt))
}

fn load_sales(turn: &Turn<Handset>) -> Result<BTreeMap<RequestId, Sale>, Problem> {
    Ok(SALES.load(&turn.store.table(TABLE)?).map_err(anyhow::Error::from)?)
}

pub(super) fn load_till(turn: &Turn<Handset>, seller: MemberId) -> Result<Till, Problem> {
    Ok(turn.node.till(seller, load_sales(turn)?.into_values().collect()))
}

fn payments_by_id(handset: &Handset) -> BTreeMap<RequestId, Payment> {
    handset.payments().into_iter().map(|payment| (payment.request, payment)).collect()
}

async fn till(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Reply<forms::Till> {
    let Query(listing) = listing?;
    let (own, charter) = (caller.own("member", listing.member.as_deref())?, caller.charter());
    let ask = move |turn: Turn<Handset>| {
        let today = Today::new(turn.node, turn.now);
        let since_s = listing.since_s.unwrap_or((turn.now - today.elapsed).as_secs_f64());
        let is_today = |taking: &Taking| match (listing.since_tick, listing.since_s) {
            (Some(since), _) => turn.node.arrival(taking).0 >= Tick(since),
            (None, Some(since_s)) => taking.received_at.as_secs_f64() >= since_s,
            (None, None) => today.has_taking(taking),
        };
        let next_tick = turn.node.next_tick(own).map_or(0, |tick| tick.0);
        let till = load_till(&turn, own)?;
        let are_todays: Vec<_> = till.paid.iter().map(|paid| is_today(&paid.taking)).collect();
        let payments = payments_by_id(turn.node);
        let is_counted = |refund: &&Payment| match listing.since_s {
            _ if !State::of(refund).is_paid() => false,
            Some(since_s) => refund.keyed_at.as_secs_f64() >= since_s,
            None => today.has_payment(refund),
        };
        let refunds = till.paid.iter().filter_map(|paid| refund_of(&paid.taking, &payments).ok());
        let refunded = refunds.filter(is_counted).map(|refund| i128::from(refund.purchase.amount)).sum();
        Ok::<_, Problem>((
            till,
            are_todays,
            since_s,
            next_tick,
            payments,
            refunded,
            (turn.now, turn.node.known_date(turn.now)),
        ))
    };
    let (till, are_todays, since_s, next_tick, payments, refunded, (now, date)) =
        caller.handle.ask(ask).await??;

    let today =
        || till.paid.iter().zip(&are_todays).rev().filter(|(_, is_today)| **is_today).map(|(paid, _)| paid);
    let counted = || today().filter(|paid| !paid.is_recovered);
    let paid = today().filter(|paid| listing.finds(&charter.member(paid.taking.payer).name));
    let waiting = till.unpaid.iter().rev().filter(|unpaid| unpaid.sale.is_open(now, date));
    Ok(Json(forms::Till {
        since_s,
        next_tick,
        count: counted().count(),
        total: counted().map(|paid| i128::from(paid.taking.amount)).sum(),
        refunded,
        waiting: waiting.map(|sale| forms::Sale::unpaid(&charter, sale, true)).collect(),
        paid: (paid.take(listing.limit.unwrap_or(usize::MAX)))
            .map(|paid| forms::Sale::paid(&charter, paid, refund_of(&paid.taking, &payments).ok()))
            .collect(),
    }))
}

async fn sell(caller: Caller, form: Result<Json<NewSale>, JsonRejection>) -> Reply<forms::Sale> {
    let Json(form) = form?;
    let (id, seller) = (RequestId(form.id), caller.own("seller", form.seller.as_deref())?);
    let customer = form.customer.map(|name| caller.anyone("customer", &name)).transpose()?;
    let (amount, note) = (amount(form.amount)?, form.note);
    if caller.is_guest {
        return Err(Problem::invalid("a guest can only pay: open the sale on the member's own handset"));
    } else if amount == Amount::ZERO {
        return Err(Problem::invalid("amount: key in the price first"));
    } else if customer == Some(seller) {
        return Err(Problem::invalid("customer: members cannot pay themselves: pick another"));
    } else if note.len() > NOTE_BYTES_MAX {
        return Err(Problem::invalid(format!("note: a note holds up to {NOTE_BYTES_MAX} bytes: shorten it")));
    }
    let ask = move |turn: Turn<Handset>| {
        let mut sales = load_sales(&turn)?;
        // Each member has a till of their own, whose ticks say nothing of a housemate's. Only ids are shared.
        sales.retain(|&other, sale| sale.seller == seller || other == id);
        let sale = match sales.get(&id) {
            Some(it)
                if (it.seller, it.amount, it.customer, &it.note) == (seller, amount, customer, &note) =>
            {
                it.clone()
            }
            Some(_) => return Err(taken(id)),
            None => {
                let opening = turn.node.open_sale(seller, turn.now).ok_or_else(|| {
                    Problem::invalid("seller: this handset no longer holds that member's key: restart it")
                })?;
                let number = free_number(sales.values(), || opening.number(Client::fresh_id() as u16));
                let (opened_at, opened_on, cancelled_at) = (turn.now, turn.node.known_date(turn.now), None);
                Sale {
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
                }
            }
        };
        if sales.contains_key(&id) { ask_customer(turn, &sale) } else { open(turn, &sales, &sale) }
    };
    caller.handle.ask(ask).await??;
    look_up(caller, Ok(Path(id.0)), false).await
}

/// A request by radio is a text that anyone can read, and that a page knows to put a button on.
fn request(Sale { amount, note, number, .. }: &Sale) -> String {
    let joint = if note.is_empty() { "" } else { " for " };
    format!("Please pay {}{joint}{note} (sale {})", money::show(*amount), number.0)
}

fn ask_customer(turn: Turn<Handset>, sale: &Sale) -> Result<(), Problem> {
    let text = sale.customer.map(|recipient| Text { sender: sale.seller, recipient, body: request(sale) });
    text.map_or(Ok(()), |text| key_in_text(turn, sale.id, text).map(drop))
}

/// The sale is on the disk before its number can reach a customer, and is taken off again if its request is refused.
fn open(turn: Turn<Handset>, sales: &BTreeMap<RequestId, Sale>, sale: &Sale) -> Result<(), Problem> {
    let (store, mut writes) = (turn.store, Writes::default());
    SALES.put(&mut writes, &sale.id, sale);
    store.keep(&writes)?;
    let asked = ask_customer(turn, sale);
    // Forgetting the oldest loses its note, and never its payment.
    let oldest = sales.values().min_by_key(|sale| sale.age()).filter(|_| sales.len() >= SALES_KEPT);
    if let Some(dropped) = if asked.is_ok() { oldest } else { Some(sale) } {
        let mut writes = Writes::default();
        SALES.remove(&mut writes, &dropped.id);
        store.keep(&writes)?;
    }
    asked
}

async fn look_up(caller: Caller, id: Result<Path<u64>, PathRejection>, cancels: bool) -> Reply<forms::Sale> {
    let (id, sees, charter) = (RequestId(id?.0), caller.sees(), caller.charter());
    let ask = move |turn: Turn<Handset>| {
        let sale = load_sales(&turn)?.remove(&id).filter(|sale| sees(sale.seller));
        let unknown = || {
            Problem(
                StatusCode::NOT_FOUND,
                format!(
                    "the till has no sale with the id {}: use the id that `harrow till` shows in brackets, which is not the sale's number",
                    id.0
                ),
            )
        };
        let till = load_till(&turn, sale.ok_or_else(unknown)?.seller)?;
        if let Some(paid) = till.paid.iter().find(|paid| paid.sale.as_ref().is_some_and(|sale| sale.id == id))
        {
            let payments = payments_by_id(turn.node);
            return Ok(forms::Sale::paid(&charter, paid, refund_of(&paid.taking, &payments).ok()));
        }
        let mut unpaid = till.unpaid.into_iter().find(|unpaid| unpaid.sale.id == id).ok_or_else(unknown)?;
        let is_open = unpaid.sale.is_open(turn.now, turn.node.known_date(turn.now));
        if cancels && unpaid.sale.cancelled_at.is_none() {
            let mut writes = Writes::default();
            unpaid.sale.cancelled_at = Some(turn.now);
            SALES.put(&mut writes, &id, &unpaid.sale);
            turn.store.keep(&writes)?;
        }
        Ok(forms::Sale::unpaid(&charter, &unpaid, is_open && !cancels))
    };
    caller.handle.ask(ask).await?.map(Json)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Price {
    member: Option<String>,
    amount: Option<u64>,
    note: Option<String>,
    sale: Option<u16>,
}

/// The link opens the payer's own pages, since every handset has the same address on its own Wi-Fi.
async fn code(caller: Caller, price: Result<Query<Price>, QueryRejection>) -> Reply<forms::Code> {
    let Query(Price { member, amount, note, sale }) = price?;
    let payee = Some(caller.name(caller.own("member", member.as_deref())?));
    let values = [
        ("payee", payee),
        ("amount", amount.map(money::show)),
        ("note", note),
        ("sale", sale.map(|sale| sale.to_string())),
    ];
    let given =
        values.into_iter().filter_map(|(name, value)| Some((name, value.filter(|it| !it.is_empty())?)));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
    let code = super::code::code(&format!("/#/pay?{query}"));
    code.map(Json).ok_or_else(|| Problem::invalid("note: it does not fit a code: shorten it"))
}

async fn refund(caller: Caller, form: Result<Json<NewRefund>, JsonRejection>) -> Reply<forms::Payment> {
    let Json(form) = form?;
    let taking = find_taking(&caller, &form.payer, form.seq).await?;
    let amount = form.amount.map_or(Ok(taking.amount), amount)?;
    if amount > taking.amount {
        let paid = money::show(taking.amount);
        return Err(Problem::invalid(format!("amount: they paid {paid}: refund that much or less")));
    }
    let (payer, payee, paid_for) = (taking.payee, taking.payer, PaidFor::Refund(taking.seq));
    let purchase = Purchase { payer, payee, amount, note: "Refund".into(), paid_for };
    let payments = caller.handle.ask(|turn| payments_by_id(turn.node)).await?;
    let terms = match refund_of(&taking, &payments) {
        Ok(_) => Terms::MayBeOld,
        Err(id) => super::steward::await_terms(&caller, id, &purchase).await?,
    };
    let ask = move |turn: Turn<Handset>| {
        let payments = payments_by_id(turn.node);
        // One that went past an id of a housemate's is not found by its id while their key is away.
        let is_live = |it: &&Payment| matches!(it.outcome, None | Some(Outcome::Completed));
        let is_for_it = |it: &Purchase| (it.payer, it.payee, it.paid_for) == (payer, payee, paid_for);
        let made = payments.values().filter(is_live).find(|it| is_for_it(&it.purchase));
        match made.map_or_else(|| refund_of(&taking, &payments), Ok) {
            Ok(refund) if refund.purchase.amount == amount => Ok(refund.clone()),
            Ok(_) => Err(Problem::invalid("that has a refund already: pay any more by name")),
            Err(_) if amount == Amount::ZERO && amount < taking.amount => Err(Problem::invalid(
                "amount: a payment is refunded only once: give a sum above nothing, or leave it out to refund all",
            )),
            Err(id) => key_in_payment(turn, id, purchase, terms),
        }
    };
    let refund = caller.handle.ask(ask).await??;
    Ok(Json(forms::Payment::new(&caller.charter(), refund)))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Which {
    payer: String,
    seq: u32,
}

async fn receipt(caller: Caller, which: Result<Query<Which>, QueryRejection>) -> Reply<forms::Receipt> {
    let Query(Which { payer, seq }) = which?;
    let (taking, charter) = (find_taking(&caller, &payer, seq).await?, caller.charter());
    let asked = taking.clone();
    let ask = move |turn: Turn<Handset>| {
        (load_till(&turn, asked.payee), payments_by_id(turn.node), turn.node.may_have_refunded(&asked))
    };
    let (till, payments, may_be_refunded) = caller.handle.ask(ask).await?;
    let recovered = till?.paid.iter().any(|paid| paid.is_recovered && paid.taking == taking);
    let refund =
        refund_of(&taking, &payments).ok().map(|refund| forms::Payment::new(&charter, refund.clone()));
    Ok(Json(forms::Receipt {
        exchange: charter.name.clone(),
        taking: forms::Taking::new(&charter, taking),
        recovered,
        may_be_refunded: may_be_refunded && refund.is_none(),
        refund,
    }))
}

async fn find_taking(caller: &Caller, payer: &str, seq: u32) -> Result<Taking, Problem> {
    let (from, sees) = (caller.anyone("payer", payer)?, caller.sees());
    let mut takings = caller.handle.ask(|turn| turn.node.takings()).await?.into_iter();
    takings.find(|taking| (taking.payer, taking.seq) == (from, seq) && sees(taking.payee)).ok_or_else(|| {
        Problem(
            StatusCode::NOT_FOUND,
            format!("no payment number {seq} of {payer} came here: look its number up with `harrow takings`"),
        )
    })
}
