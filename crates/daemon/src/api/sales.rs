//! Opening a sale, asking for it by code or by radio, and cancelling it.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::{JsonRejection, PathRejection, QueryRejection};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use harrow_base::RequestId;
use harrow_charter::Amount;
use harrow_member::requests::Asked;
use harrow_node::pairing::Sale;
use harrow_node::{Handset, NOTE_BYTES_MAX, Novelty, SALES_KEPT, SaleTerms, Text};
use schemars::JsonSchema;
use serde::Deserialize;

use super::forms::{self, NewSale, SaleForms};
use super::handset::{amount, taken};
use super::texts::key_in_text;
use super::till::{key_is_gone, load_sales, repeats, sells_only, till_of};
use super::{Caller, Household, Problem, Reply, bills};
use crate::driver::Turn;
use crate::money;

/// The text that withdraws a request has the sale's id with these bits flipped, so that it is sent only once.
const WITHDRAWAL_BITS: u64 = 0x000a_5a5a_5a5a_5a5a;

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/sales", post(sell))
        .api_route("/v1/sales/{id}", get(async |caller, id| look_up(caller, id, false).await))
        .api_route("/v1/sales/{id}/cancel", post(async |caller, id| look_up(caller, id, true).await))
        .api_route("/v1/code", get(code))
}

async fn sell(caller: Caller, form: Result<Json<NewSale>, JsonRejection>) -> Reply<forms::Sale> {
    open(caller, form?.0, false).await
}

pub(super) async fn open(caller: Caller, form: NewSale, is_bill: bool) -> Reply<forms::Sale> {
    let (id, seller) = (RequestId(form.id), caller.own("seller", form.seller.as_deref())?);
    let customer = form.customer.map(|name| caller.anyone("customer", &name)).transpose()?;
    let (amount, note) = (amount(form.amount)?, form.note);
    let server = caller.phone.as_ref().map(|phone| phone.name.clone());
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
        let (mut sales, bills) = (load_sales(&turn)?, bills::load(&turn)?);
        // Each member has a till of their own, whose ticks say nothing of a housemate's. Only ids are shared.
        sales.retain(|sale| sale.seller == seller || sale.id == id);
        if let Some(it) = sales.iter().find(|sale| sale.id == id) {
            let is_same = (it.seller, it.amount, it.customer, &it.note) == (seller, amount, customer, &note);
            return if is_same && bills.contains(&id) == is_bill { Ok(()) } else { Err(taken(id)) };
        }
        super::tenure::check_holds(turn.node, seller)?;
        let novelty = if form.start == Some(turn.start) { Novelty::New } else { Novelty::MayBeRepeat };
        let terms = SaleTerms { id, seller, amount, customer: customer.map(|it| (it, novelty)), note };
        let sale = turn.node.open_sale(turn.now, terms).ok_or_else(|| key_is_gone("seller"))?;
        // Forgetting the oldest loses its note, and never its payment.
        let oldest = sales.iter().min_by_key(|sale| sale.age()).filter(|_| sales.len() >= SALES_KEPT);
        if bills.contains(&id) != is_bill {
            bills::mark(&turn, (seller, id), is_bill)?;
        }
        save(turn, &Sale { server, ..sale }, oldest.map(|it| it.id))
    };
    caller.handle.ask(ask).await??;
    look_up(caller, Ok(Path(id.0)), false).await
}

pub(super) fn wording(sale: &Sale, is_bill: bool) -> Asked<'_> {
    Asked { amount: sale.amount, note: &sale.note, sale: sale.number, is_bill }
}

/// Asks the customer, if the sale has one, to pay it. Once it is cancelled, asks them not to.
fn ask_customer(turn: Turn<Handset>, sale: &Sale) -> Result<(), Problem> {
    let Some(recipient) = sale.customer else { return Ok(()) };
    if !sale.is_open() && turn.node.charter().has_left(recipient) {
        // They cannot be told, and cannot pay it. For anyone else, a cancellation with no text is refused.
        return Ok(());
    }
    let (asked, key) = (wording(sale, bills::load(&turn)?.contains(&sale.id)), repeats::key_of(sale));
    let (id, body, key) = match sale.is_open() {
        true => (sale.id, asked.words(), key),
        false => (RequestId(sale.id.0 ^ WITHDRAWAL_BITS), asked.cancellation(), key.withdrawal()),
    };
    let (text, now) = (Text { sender: sale.seller, recipient, body }, turn.now);
    key_in_text(turn, id, text, |node, text| node.write_under(now, id, text, key)).map(drop)
}

/// A sale and its text reach the disk together, or neither does.
fn save(turn: Turn<Handset>, sale: &Sale, dropped: Option<RequestId>) -> Result<(), Problem> {
    let (node, now) = (turn.node, turn.now);
    ask_customer(Turn { node: &mut *node, ..turn }, sale)?;
    node.save_sale(now, sale, dropped);
    Ok(())
}

async fn look_up(caller: Caller, id: Result<Path<u64>, PathRejection>, cancels: bool) -> Reply<forms::Sale> {
    let (id, sees, charter) = (RequestId(id?.0), caller.sees(), caller.charter());
    let sells_only = sells_only(&caller);
    let ask = move |turn: Turn<Handset>| {
        let sales = load_sales(&turn)?;
        let is_hidden = sells_only && bills::load(&turn)?.contains(&id);
        let sale = sales.iter().find(|sale| sale.id == id && sees(sale.seller) && !is_hidden);
        let unknown = || {
            Problem(
                StatusCode::NOT_FOUND,
                format!(
                    "the till has no sale with the id {}: pick one from the till's list of sales. Its id is not its number",
                    id.0
                ),
            )
        };
        let &Sale { seller, number, .. } = sale.ok_or_else(unknown)?;
        let till = till_of(&turn, seller, sales, |_, sale| sale == Some(number))?;
        let forms = SaleForms::new(&charter, &till, turn.node, sells_only);
        if let Some(paid) = till.paid.iter().find(|paid| paid.sale.as_ref().is_some_and(|sale| sale.id == id))
        {
            let form = forms.paid(turn.node, paid);
            return Ok(forms::Sale { amount: form.price.unwrap_or(form.amount), ..form });
        }
        let mut unpaid =
            till.unpaid.iter().find(|unpaid| unpaid.sale.id == id).cloned().ok_or_else(unknown)?;
        unpaid.sale.cancelled_at = unpaid.sale.cancelled_at.or(cancels.then_some(turn.now));
        let form = forms.unpaid(&unpaid);
        if cancels {
            save(turn, &unpaid.sale, None)?;
        }
        Ok(form)
    };
    caller.handle.ask(ask).await?.map(Json)
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Price {
    member: Option<String>,
    amount: Option<u64>,
    note: Option<String>,
    sale: Option<u64>,
}

/// The link opens the payer's own pages, since every handset has the same address on its own Wi-Fi.
async fn code(caller: Caller, price: Result<Query<Price>, QueryRejection>) -> Reply<forms::Code> {
    let Query(Price { member, amount: sum, note, sale }) = price?;
    let payee = Some(caller.name(caller.own("member", member.as_deref())?));
    let values = [
        ("payee", payee),
        ("amount", sum.map(amount).transpose()?.map(money::show)),
        ("note", note),
        ("sale", sale.map(|sale| sale.to_string())),
    ];
    let given =
        values.into_iter().filter_map(|(name, value)| Some((name, value.filter(|it| !it.is_empty())?)));
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(given).finish();
    let code = super::code::code(&format!("/#/pay?{query}"));
    code.map(Json).ok_or_else(|| Problem::invalid("note: it does not fit a code: shorten it"))
}
