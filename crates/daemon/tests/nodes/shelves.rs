//! A backup that cannot become live is kept whole, to be read.

use std::fs;

use harrow_base::Time;
use harrow_base::disk::{Disk, Shelf, Table, Writes};
use harrow_daemon::format::{self, FORMAT, Step};
use harrow_daemon::{Client, ClientError, Store, Visit, run_handset};
use harrow_ledger::papers::{Deed, Order};
use serde_json::{Value, json};

use crate::exchanges::Exchange;
use crate::support::start;

/// That handset with a new disk, and the backup that 0.5.0 made of its old one.
async fn emptied(exchange: &Exchange, name: &str) -> (Client, Vec<u8>) {
    let folder = exchange.folder(name);
    let file = fs::read(folder.path().join("backup.harrow")).unwrap();
    fs::remove_file(folder.database()).unwrap();
    (start(folder, run_handset).await, file)
}

async fn get(visit: &Visit, path: &str) -> Value {
    visit.get(path).await.unwrap()
}

fn sums(statement: &Value) -> Vec<(&Value, &Value)> {
    statement["lines"].as_array().unwrap().iter().map(|line| (&line["amount"], &line["note"])).collect()
}

fn status<T: std::fmt::Debug>(answer: Result<T, ClientError>) -> u16 {
    match answer {
        Err(ClientError::Refused { status, .. }) => status,
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_backup_is_shelved_for_the_member_who_has_keyed_something_in_and_live_for_her_housemate() {
    let sale = ("/v1/sales", json!({ "id": 900_001, "amount": 5 }));
    let text =
        ("/v1/texts", json!({ "id": 900_001, "sender": "eve", "recipient": "bob", "body": "I am back" }));
    for (path, request) in [sale, text] {
        let exchange = Exchange::unpack("15-market");
        let ((farm, file), shown) = (emptied(&exchange, "farm").await, &exchange.shown["handsets"]["farm"]);
        let name = shown.as_object().unwrap().keys().find(|name| *name != "eve").unwrap();
        let (eve, housemate) = (exchange.unlock(&farm, "eve").await, exchange.unlock(&farm, name).await);
        eve.post::<Value>(path, &request).await.unwrap();
        let answer: Value = eve.upload("/v1/backup", file).await.unwrap();
        assert!(answer["loss"].as_str().unwrap().contains("of eve are on the shelf"), "{answer}");

        let shelved = format!("/v1/statement?shelf={}", answer["shelves"][0]);
        assert_eq!(sums(&get(&eve, &shelved).await), sums(&shown["eve"]["statement"]));
        assert_eq!(get(&eve, "/v1/payments").await, json!([]));
        assert_eq!(sums(&get(&housemate, "/v1/statement").await), sums(&shown[name]["statement"]));
        assert_eq!(get(&housemate, "/v1/shelves").await, json!([]));
        assert_eq!(status(housemate.get::<Value>(&shelved).await), 404);
    }
}

#[tokio::test]
async fn a_shelved_till_is_in_no_live_total_never_changes_and_goes_into_later_backups() {
    let exchange = Exchange::unpack("15-market");
    let ((handset, file), saved) =
        (emptied(&exchange, "bob").await, &exchange.shown["handsets"]["bob"]["bob"]);
    let bob = exchange.unlock(&handset, "bob").await;
    bob.post::<Value>("/v1/sales", &json!({ "id": 900_001, "amount": 5 })).await.unwrap();
    let answer: Value = bob.upload("/v1/backup", file.clone()).await.unwrap();
    assert_eq!(bob.upload::<Value>("/v1/backup", file).await.unwrap(), answer);
    let query = format!("since_s=0&shelf={}", answer["shelves"][0]);
    assert_eq!(status(bob.post::<Value>(&format!("/v1/till/end-day?{query}"), &()).await), 422);
    assert_eq!(get(&bob, "/v1/till?since_s=0").await["total"], 0);

    let next = Exchange::unpack("15-market");
    let successor = next.unlock(&emptied(&next, "bob").await.0, "bob").await;
    successor
        .upload::<Value>("/v1/backup", bob.download("/v1/backup").await.unwrap().to_vec())
        .await
        .unwrap();
    for bob in [bob, successor] {
        let till = get(&bob, &format!("/v1/till?{query}")).await;
        for field in ["count", "total", "refunded", "by_server"] {
            assert_eq!(till[field], saved["till?since_s=0"][field], "{field}");
        }
        assert!(till["total"].as_i64() > Some(0));
        assert_eq!(get(&bob, "/v1/shelves").await.as_array().unwrap().len(), 1);
        assert_eq!(
            get(&bob, "/v1/takings").await.as_array().map(Vec::len),
            saved["takings"].as_array().map(Vec::len)
        );
    }
}

/// The handset had read a payment from the account's history, which the witnesses may no longer have.
#[tokio::test]
async fn an_older_backup_drops_no_line_of_a_recovered_handsets_statement() {
    let exchange = Exchange::unpack("15-market");
    let folder = exchange.folder("bob");
    let (file, charter) = (fs::read(folder.path().join("backup.harrow")).unwrap(), folder.charter().unwrap());
    let ([bob, payee], mut writes) =
        (["bob", "eve"].map(|name| charter.named(name).unwrap()), Writes::default());
    let order = Order::plain(bob, 90, Deed::Pay { payee, amount: 4711.try_into().unwrap() });
    Table::new(0x47).put(&mut writes, &(bob, order.seq), &(order, Time::ZERO));
    fs::remove_file(folder.database()).unwrap();
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let bob = exchange.unlock(&start(folder, run_handset).await, "bob").await;
    let answer: Value = bob.upload("/v1/backup", file).await.unwrap();
    let shelved = get(&bob, &format!("/v1/statement?shelf={}", answer["shelves"][0])).await;
    assert_eq!((&answer["loss"], &shelved["lines"][0]["amount"]), (&Value::Null, &json!(-4711)));
}

#[test]
fn a_later_format_rewrites_the_shelves_too() {
    let step = Step {
        from: FORMAT,
        to: FORMAT + 1,
        rewrites: &[|rows| {
            rows.insert([0x20], [2]);
            Ok(())
        }],
    };
    let (shelf, mut rows) = (Shelf { rank: 0, owner: 1, id: 7 }, Disk::new());
    shelf.put(&mut rows, &Disk::from_iter([([0x20], [1])]));
    let upgraded = format::upgrade(rows, FORMAT, &[step]).unwrap();
    assert_eq!(shelf.rows(&upgraded), Disk::from_iter([([0x20], [2])]));
}
