//! A request of many parts is done whole, or not at all.

use harrow_daemon::{Client, run_handset};
use serde_json::{Value, json};

use crate::deadline::Deadline;
use crate::exchanges::Exchange;
use crate::openings::{Desk, slip};
use crate::support::{folder, get, start, unpack};

async fn count(client: &Client, path: &str) -> usize {
    get(client, path).await.as_array().unwrap().len()
}

#[tokio::test]
async fn a_groups_text_whose_id_is_taken_is_sent_to_nobody() {
    let exchange = Exchange::unpack("16-market");
    let charter = exchange.folder("bob").charter().unwrap();
    let bob = exchange.unlock(&start(exchange.folder("bob"), run_handset).await, "bob").await;
    let present = charter.directory().filter(|(id, _)| !charter.has_left(*id));
    let names = Vec::from_iter(present.map(|(_, it)| it.name.to_owned()));
    let (before, after) = names.split_at(names.iter().position(|it| it == "bob").unwrap());
    let write = async |members: &[&String]| {
        let text = json!({ "id": 7, "name": "Choir", "members": members, "body": "At six" });
        let is_taken = bob.post::<Value>("/v1/groups", &text).await.is_ok();
        (is_taken, bob.get::<Vec<Value>>("/v1/texts").await.unwrap().len())
    };
    // Bob comes first in the first group, so the id of the second's first copy is free.
    let (_, sent) = write(&[&after[1], &after[2]]).await;
    assert_eq!(write(&[&before[0], &after[1], &after[2]]).await, (false, sent));
}

#[tokio::test]
async fn a_sheet_that_the_line_of_pending_payments_has_no_room_for_pays_nobody() {
    let valley = unpack("1");
    let ada = start(folder(&valley, "payer"), run_handset).await;
    for sheet in 0..17 {
        let before = count(&ada, "/v1/payments").await;
        let lines = String::from_iter((0..499).map(|line| format!("Bruno,0.01,{sheet} {line}\n")));
        let path = format!("/v1/pay-sheet?name=S{sheet}&accept=true&again=true");
        let answer = ada.visit().upload::<Value>(&path, format!("name,amount,note\n{lines}").into()).await;
        let keyed = count(&ada, "/v1/payments").await - before;
        assert_eq!(
            (answer.is_ok(), keyed),
            if sheet < 16 { (true, 499) } else { (false, 0) },
            "{:?}",
            answer.err()
        );
    }
}

/// Whatever another request can see is on the disk, and is what a crash would leave.
#[tokio::test]
async fn no_crash_can_part_the_rows_of_an_import() {
    const ROWS: usize = 40;
    let desk = Desk::open().await;
    desk.post("room", json!({ "home": desk.home, "count": ROWS })).await.unwrap();
    let rows =
        String::from_iter((0..ROWS).map(|row| format!("Newcomer {row}x,{},50,{}\n", desk.home, slip())));
    let sheet = format!("name,village,limit,application\n{rows}");
    let admitted = async || {
        let log = get(&desk.client, "/v1/steward").await;
        log["amendments"].as_array().unwrap().iter().filter(|it| it["kind"] == "admit").count()
    };
    let first_seen = async {
        let deadline = Deadline::start();
        loop {
            match admitted().await {
                0 => deadline.pause().await,
                some => break some,
            }
        }
    };
    let (answer, first_seen) = tokio::join!(desk.import(sheet), first_seen);
    assert_eq!((answer.unwrap()["added"].as_u64(), first_seen), (Some(ROWS as u64), ROWS));
}
