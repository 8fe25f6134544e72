//! A backup that cannot become live is kept whole, to be read.

use std::fs;

use harrow_base::disk::{Disk, Shelf, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::format::{self, FORMAT, Step};
use harrow_daemon::{Client, ClientError, Store, Visit, backup, run_handset};
use harrow_ledger::papers::{Deed, Order};
use harrow_ledger::wallet::Keyed;
use harrow_node::rows::{self, Placed};
use harrow_node::{Handset, Node};
use serde_json::{Value, json};

use crate::exchanges::Exchange;
use crate::support::{rows_of, start};

const PAYMENTS: u8 = 0x20;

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
    let day = ("/v1/till/end-day", Value::Null);
    for (path, request) in [sale, day] {
        let exchange = Exchange::unpack("15-market");
        let ((farm, file), shown) = (emptied(&exchange, "farm").await, &exchange.shown["handsets"]["farm"]);
        let name = shown.as_object().unwrap().keys().find(|name| *name != "eve").unwrap();
        let (eve, housemate) = (exchange.unlock(&farm, "eve").await, exchange.unlock(&farm, name).await);
        eve.post::<Value>(path, &request).await.unwrap();
        let answer: Value = eve.upload("/v1/backup", file.clone()).await.unwrap();
        housemate.upload::<Value>("/v1/backup", file).await.unwrap();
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
async fn a_backup_is_live_for_a_member_who_has_only_written_a_text_and_the_text_is_kept() {
    let exchange = Exchange::unpack("15-market");
    let ((farm, file), shown) = (emptied(&exchange, "farm").await, &exchange.shown["handsets"]["farm"]);
    let eve = exchange.unlock(&farm, "eve").await;
    let text = json!({ "id": 900_001, "sender": "eve", "recipient": "bob", "body": "I am back" });
    eve.post::<Value>("/v1/texts", &text).await.unwrap();
    for name in shown.as_object().unwrap().keys() {
        let member = exchange.unlock(&farm, name).await;
        let answer: Value = member.upload("/v1/backup", file.clone()).await.unwrap();
        assert!(!answer["loss"].to_string().contains("shelf"), "{answer}");
        assert_eq!(sums(&get(&member, "/v1/statement").await), sums(&shown[name]["statement"]));
        assert_eq!(get(&member, "/v1/shelves").await, json!([]));
    }
    let texts = get(&exchange.unlock(&farm, "eve").await, "/v1/texts").await;
    assert!(texts.as_array().unwrap().iter().any(|it| it["body"] == "I am back"), "{texts}");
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

#[test]
fn a_damaged_wallet_costs_no_shelf_and_a_damaged_shelf_no_wallet() {
    let mut rows = rows_of(&Exchange::unpack("15-market").folder("bob"));
    let (shelf, saved) = (Shelf { rank: 0, owner: 1, id: 7 }, rows.clone());
    shelf.put(&mut rows, &saved);
    for (broken, keeps_payments) in [(PAYMENTS, false), (Shelf::TABLES[1], true)] {
        let mut kept = Handset::salvage(rows.clone(), &[broken].into(), true);
        assert_eq!(
            (shelf.rows(&kept) == saved, !kept.take_table(PAYMENTS).is_empty()),
            (true, keeps_payments)
        );
    }
}

#[test]
fn a_members_own_words_open_their_wallet_and_not_a_housemates() {
    const TICKS: Table<MemberId, u64> = Table::new(0x28);
    let (seeds, mut rows) = ([(MemberId(1), [1; 32]), (MemberId(2), [2; 32])], Disk::new());
    seeds.iter().for_each(|(member, _)| TICKS.insert(&mut rows, member, &700));
    let file = backup::seal(&rows, [9; 16], &seeds.into()).unwrap();
    let opened = backup::open(file, [9; 16], &[(MemberId(2), vec![[2; 32]])].into()).unwrap();
    assert_eq!(TICKS.load(&opened.rows), Ok(vec![(MemberId(2), 700)]));
}

#[test]
fn a_wallet_whose_request_has_a_housemates_id_is_shelved_and_replaces_nothing() {
    const REQUESTS: Table<RequestId, Keyed> = Table::new(PAYMENTS);
    let backup = rows_of(&Exchange::unpack("15-market").folder("bob"));
    let (id, mut keyed) = REQUESTS.load::<Vec<_>>(&backup).unwrap().remove(0);
    let (bob, mut disk) = (keyed.purchase.payer, Disk::new());
    keyed.purchase.payer = MemberId(bob.0 + 1);
    REQUESTS.insert(&mut disk, &id, &keyed);
    let (housemates, placed) = (disk.clone(), rows::add_backup(&mut disk, backup, true).unwrap());
    assert!(matches!(placed[..], [(member, Placed::Shelved(Some(_)))] if member == bob), "{placed:?}");
    assert_eq!(disk.take_table(PAYMENTS), housemates);
}
