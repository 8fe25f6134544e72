//! The regulars, who use the API as any member would.

use std::time::Duration;

use harrow_cluster::Live;
use harrow_daemon::api::forms::{NewPayment, NewSale, NewText, Sale};
use harrow_daemon::{Client, ClientError};
use rand::seq::IndexedRandom;

use crate::handset;
use crate::valley::{REGULARS, STALLHOLDER};

/// Something happens this often, and one time in so many it is a sale. That leaves most of the relays'
/// airtime to whoever is watching.
const GAP: Duration = Duration::from_secs(20);
const GAPS_PER_SALE: usize = 6;
/// From a sale's being rung up to its customer's paying.
const FUMBLING: Duration = Duration::from_secs(5);

const WARES: [(&str, u64); 4] = [("cheddar", 450), ("goat's cheese", 380), ("butter", 260), ("curds", 190)];
const CHAT: [&str; 5] = [
    "Are you coming to the market?",
    "The cheese is good this week",
    "Can I get a lift home at noon?",
    "Rain on the way, bring the washing in",
    "Thanks, see you later",
];

pub async fn keep_up(live: &Live) {
    for gaps in 0.. {
        // A handset that the watcher has locked or lost simply misses its turn.
        let _ = if gaps % GAPS_PER_SALE == 0 { buy(live).await } else { chat(live).await };
        tokio::time::sleep(GAP.div_f64(live.speed())).await;
    }
}

async fn buy(live: &Live) -> Result<(), ClientError> {
    let ([buyer], [(ware, amount)]) = (pick(&REGULARS), pick(&WARES));
    let (id, customer) = (Client::fresh_id(), Some(buyer.into()));
    let sale = NewSale { id, seller: None, amount, customer, note: ware.into(), start: None };
    let Sale { number: sale, .. } = handset(live, STALLHOLDER).post("/v1/sales", &sale).await?;
    tokio::time::sleep(FUMBLING.div_f64(live.speed())).await;
    let payment = NewPayment {
        id,
        payer: None,
        payee: STALLHOLDER.into(),
        amount,
        note: ware.into(),
        sale,
        start: None,
    };
    handset(live, buyer).pay(&payment).await.map(drop)
}

async fn chat(live: &Live) -> Result<(), ClientError> {
    let ([sender, recipient], [body]) = (pick(&REGULARS), pick(&CHAT));
    let text = NewText {
        id: Client::fresh_id(),
        sender: None,
        recipient: recipient.into(),
        body: body.into(),
        start: None,
    };
    handset(live, sender).text(&text).await.map(drop)
}

fn pick<T: Copy, const N: usize>(from: &[T]) -> [T; N] {
    from.choose_multiple_array(&mut rand::rng()).expect("there are enough to pick from")
}
