//! Between the scenario's numbers and the API's names.

use anyhow::{Context, Result, bail};
use harrow_base::{RequestId, Time};
use harrow_charter::{Charter, MemberId, RelayId};
use harrow_daemon::api::forms::{self, NewPayment, NewSale, NewText, State};
use harrow_daemon::{Client, ClientError, Dated};
use harrow_node::{Notice, Outcome, PaidFor, Purchase, Request, SaleNumber, Taking, Text, Waiting};

const NOT_FOUND: u16 = 404;

/// Does what a member would do.
pub async fn key_in(client: &Client, charter: &Charter, request: &Request) -> Result<(), ClientError> {
    let name = |member| charter.member(member).name.to_owned();
    match request.clone() {
        Request::Text(RequestId(id), Text { sender, recipient, body }) => {
            let start = Some(client.status().await?.start);
            let text = NewText { id, sender: Some(name(sender)), recipient: name(recipient), body, start };
            client.text(&text).await.map(drop)
        }
        Request::Pay(RequestId(id), purchase) => {
            let (payer, payee) = (Some(name(purchase.payer)), name(purchase.payee));
            let (amount, sale) = (purchase.amount.hundredths(), purchase.sale().map(|sale| sale.0));
            let start =
                Some(client.status().await?.start).filter(|_| !harrow_scenario::is_remittance(&purchase));
            client
                .pay(&NewPayment { id, payer, payee, amount, note: purchase.note, sale, start })
                .await
                .map(drop)
        }
        Request::Confirm(RequestId(id)) => client.confirm(id).await.map(drop),
        Request::ConfirmText(RequestId(id)) => client.confirm_text(id).await.map(drop),
        Request::TakeBack(member) => client.take_back(&name(member)).await.map(drop),
        Request::Release(RequestId(id)) => match client.release(id).await {
            // The handset has forgotten the payment, so nothing happens.
            Err(ClientError::Refused { status: NOT_FOUND, .. }) => Ok(()),
            released => released.map(drop),
        },
    }
}

/// Does what the payee would do. The sale has the payment's id.
pub async fn ring_up(
    till: &Client,
    charter: &Charter,
    id: RequestId,
    purchase: &Purchase,
) -> Option<PaidFor> {
    let (seller, amount) = (Some(charter.member(purchase.payee).name.into()), purchase.amount.hundredths());
    let form = NewSale { id: id.0, seller, amount, customer: None, note: String::new(), start: None };
    let sale: forms::Sale = till.post("/v1/sales", &form).await.ok()?;
    Some(PaidFor::Sale(SaleNumber(sale.number?)))
}

/// No payment of a scenario is a second try at another, so the member confirms each that is held. Says whether any is pending.
pub async fn confirm_held(client: &Client) -> Result<bool, ClientError> {
    let payments: Vec<forms::Payment> = client.get("/v1/payments").await?;
    for held in payments.iter().filter(|it| it.waiting == Some(Waiting::Confirmation)) {
        client.confirm(held.id).await?;
    }
    Ok(payments.iter().any(|it| it.state == State::Pending))
}

/// The member still means a text that is held, unless it is one of the `old`, which they wrote on a handset that they have
/// since lost.
pub async fn confirm_held_texts(client: &Client, old: &[RequestId]) -> Result<(), ClientError> {
    let mut texts: Vec<forms::Outgoing> = client.get("/v1/texts").await?;
    texts.retain(|it| !it.delivered && !it.overtaken && !old.contains(&RequestId(it.id)));
    for held in texts.iter().filter(|it| it.held) {
        client.confirm_text(held.id).await?;
    }
    Ok(())
}

/// A handset stands down if it is put back to before its own takeover. It is its members' only one, so they take it back.
pub async fn take_back(client: &Client) -> Result<(), ClientError> {
    for balance in client.balances().await?.iter().filter(|it| it.amount.is_none()) {
        client.take_back(&balance.member).await?;
    }
    Ok(())
}

pub fn member(charter: &Charter, name: &str) -> Result<MemberId> {
    let found = charter.members.iter().position(|member| member.name == name);
    found.map(MemberId::at).with_context(|| format!("a handset spoke of {name}, who is no member"))
}

fn relay(charter: &Charter, name: &str) -> Result<RelayId> {
    let found = (0..charter.relays.len()).map(RelayId::at).find(|&relay| charter.relay_name(relay) == name);
    found.with_context(|| format!("a handset spoke of {name}, which is no relay"))
}

pub fn dated(charter: &Charter, entry: forms::Entry) -> Result<Dated> {
    let notice = match entry.notice {
        forms::Notice::Stored { text: forms::Text { sender, recipient, body }, .. } => Notice::Stored(Text {
            sender: member(charter, &sender)?,
            recipient: member(charter, &recipient)?,
            body,
        }),
        forms::Notice::Acked { id } => Notice::Acked(RequestId(id)),
        forms::Notice::Signed { id, seq } => Notice::Signed { request: RequestId(id), seq },
        forms::Notice::Received(taking) => Notice::Received(Taking {
            payer: member(charter, &taking.payer)?,
            seq: taking.seq,
            payee: member(charter, &taking.payee)?,
            amount: taking.amount.try_into()?,
            signers: taking.signers.iter().map(|name| relay(charter, name)).collect::<Result<_>>()?,
            certificate: hex::decode(taking.certificate)?,
            received_at: Time::from_secs_f64(taking.received_s),
        }),
        forms::Notice::Shown { id, state } => {
            let outcome = match state {
                State::Completed => Outcome::Completed,
                State::Refused => Outcome::Refused,
                State::Released => Outcome::Released,
                State::Pending | State::Lapsed | State::Unreceipted => {
                    bail!("a handset gave {state:?} as the outcome of payment {id}")
                }
            };
            Notice::Shown { request: RequestId(id), outcome }
        }
    };
    Ok(Dated { number: entry.number, at: Time::from_secs_f64(entry.at_s), notice })
}
