//! A backup, a repair or an upgrade does with each table what its fate says, and the member is told of what is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use harrow_base::Time;
use harrow_base::disk::fates::{Backup, Loss, Migration, Restore};
use harrow_base::disk::{Disk, Fate, Table, Writes};
use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::{Charter, MemberId, Tenure};
use harrow_daemon::format::{STEPS, upgrade};
use harrow_daemon::{Remains, Store, Visit, backup, run_handset};
use harrow_ledger::wallet::standing::{Consent, STANDING_ORDERS, StandingOrder, StandingTerms};
use harrow_node::{Handset, Node, rows};
use harrow_steward::desk::QUEUE;
use serde_json::{Value, json};

use crate::exchanges::Exchange;
use crate::repairs::start_damaged;
use crate::support::{
    FORMATS, folder, freeze, get, handover, join, rows_of, shared_with_ann, start, steward, unpack,
    with_steward,
};

const PAYMENTS: u8 = 0x20;
/// What a desk has heard from the relays.
const HEARD: u8 = 0x73;

fn tables(rows: &Disk) -> BTreeSet<u8> {
    rows.keys().map(|key| key[0]).collect()
}

/// Of each kept node of a released format: its name, format and rows, and whether it is a handset.
fn kept_disks() -> Vec<(String, u32, Disk, bool)> {
    let mut disks = Vec::new();
    for archive in fs::read_dir(FORMATS).unwrap() {
        let name = archive.unwrap().file_name().into_string().unwrap();
        let valley = unpack(name.trim_end_matches(".tar.gz"));
        for node in fs::read_dir(valley.path().join("nodes")).unwrap().map(|it| it.unwrap().path()) {
            let Ok(file) = fs::read(node.join("node.redb")) else { continue };
            let Remains { rows, format, .. } = Remains::of(&file);
            let is_handset = harrow_daemon::Folder::at(&node).settings().unwrap().relay.is_none();
            disks.push((format!("{name}: {:?}", node.file_name()), format.unwrap(), rows, is_handset));
        }
    }
    disks.retain(|&(_, format, ..)| STEPS.iter().any(|step| [step.from, step.to].contains(&format)));
    assert!(disks.len() > 100);
    disks
}

#[test]
fn an_upgrade_empties_only_the_retired_tables() {
    for (name, format, rows, _) in kept_disks() {
        let is_carried = |&table: &u8| Fate::of(table).is_some_and(|it| it.migration == Migration::Carried);
        let (before, after) = (tables(&rows), tables(&upgrade(rows, format, STEPS).unwrap()));
        assert_eq!(Vec::from_iter(after.iter().filter(|it| !is_carried(it))), [&0; 0], "{name}: left over");
        let emptied =
            before.difference(&after).filter(|&&it| is_carried(&it) && Fate::of_row(&[it]).loss.is_some());
        assert_eq!(Vec::from_iter(emptied), [&0; 0], "{name}: emptied");
    }
}

#[test]
fn a_backup_brings_back_every_table_that_it_is_stated_to_hold() {
    let seeds = BTreeMap::from_iter((0..12).map(|member| (MemberId(member), [member as u8; 32])));
    for (name, format, rows, _) in kept_disks().into_iter().filter(|&(.., is_handset)| is_handset) {
        let mut rows = upgrade(rows, format, STEPS).unwrap();
        let file = backup::seal(&rows, [9; 16], &seeds).unwrap();
        rows.retain(|key, _| Fate::of_row(key).backup != Backup::Never);
        let each = seeds.iter().map(|(&member, &seed)| (member, vec![seed])).collect();
        let (opened, mut restored) = (backup::open(file, [9; 16], &each).unwrap().rows, Disk::new());
        assert_eq!(opened, rows, "{name}");
        rows::add_backup(&mut restored, opened, true).unwrap();
        rows.retain(|key, _| Fate::of_row(key).restore != Restore::Merged && !restored.contains_key(key));
        assert_eq!(tables(&rows), [].into(), "{name}");
    }
}

/// A stall with a standing order, an open bill, a warden and a backup of them. Its disk is then gone.
async fn lost_stall() -> (Exchange, Vec<u8>, Disk) {
    let exchange = Exchange::unpack("16-market");
    let (folder, mut writes) = (exchange.folder("bob"), Writes::default());
    let [payer, payee] = ["bob", "sam"].map(|name| folder.charter().unwrap().named(name).unwrap());
    let (note, amount, set_on) = ("Top field".into(), 5000.try_into().unwrap(), Time::ZERO);
    let terms = StandingTerms { payer, payee, note, amount, day: Some(1), last_month: None, set_on };
    let order = StandingOrder::new(terms, 2099 * 12, Consent::In(Tenure::default()));
    STANDING_ORDERS.put(&mut writes, &(payer, order.terms.id()), &order);
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let handset = start(folder, run_handset).await;
    let bob = exchange.unlock(&handset, "bob").await;
    let bill = json!({ "id": 900_001, "customer": "sam", "amount": 3000, "note": "Firewood" });
    bob.post::<Value>("/v1/bills", &bill).await.unwrap();
    bob.post::<Value>("/v1/calls/wardens", &json!({ "wardens": ["eve"] })).await.unwrap();
    bob.post::<Value>("/v1/till/end-day", &()).await.unwrap();
    let file = bob.download("/v1/backup").await.unwrap().to_vec();
    bob.post::<Value>("/v1/texts", &json!({ "id": 900_002, "recipient": "sam", "body": "Hi" }))
        .await
        .unwrap();
    (Exchange::unpack("16-market"), file, rows_of(&handset.0))
}

fn put_in(folder: &harrow_daemon::Folder, rows: Disk) {
    fs::remove_file(folder.database()).unwrap();
    let writes = Writes(rows.into_iter().map(|(key, row)| (key, Some(row))).collect());
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
}

async fn bob_with(exchange: &Exchange, rows: Disk) -> Visit {
    let folder = exchange.folder("bob");
    put_in(&folder, rows);
    exchange.unlock(&start(folder, run_handset).await, "bob").await
}

/// Whether the order is paused, the bill's sum and the first warden.
async fn plans(bob: &Visit) -> Value {
    let get = async |path| bob.get::<Value>(path).await.unwrap();
    let noted = |list: &Value, note| list.as_array().unwrap().iter().find(|it| it["note"] == note).cloned();
    let order = noted(&get("/v1/standing-orders").await, "Top field").unwrap_or_default();
    let bill = noted(&get("/v1/bills").await["sent"], "Firewood").unwrap_or_default();
    json!([order["paused"], bill["amount"], get("/v1/calls").await["wardens"][0]])
}

#[tokio::test]
async fn a_backup_that_goes_on_a_shelf_brings_back_its_order_paused_its_bill_and_its_wardens() {
    let (exchange, file, _) = lost_stall().await;
    let bob = bob_with(&exchange, Disk::new()).await;
    // It takes the bill's id.
    bob.post::<Value>("/v1/sales", &json!({ "id": 900_001, "amount": 5 })).await.unwrap();
    let answer: Value = bob.upload("/v1/backup", file.clone()).await.unwrap();
    assert!(answer["loss"].as_str().unwrap().contains("on the shelf"), "{answer}");
    assert_eq!(plans(&bob).await, json!([true, 3000, "eve"]));

    for order in bob.get::<Vec<Value>>("/v1/standing-orders").await.unwrap() {
        bob.post::<Value>(&format!("/v1/standing-orders/{}/stop", order["id"]), &()).await.unwrap();
    }
    bob.upload::<Value>("/v1/backup", file).await.unwrap();
    assert_eq!(plans(&bob).await, json!([null, 3000, "eve"]));
    let shelved: Value = bob.get(&format!("/v1/bills?shelf={}", answer["shelves"][0])).await.unwrap();
    assert!(shelved["sent"].as_array().unwrap().iter().any(|it| it["id"] == 900_001), "{shelved}");
}

#[tokio::test]
async fn a_repair_of_the_wallet_keeps_its_order_and_its_bill_and_a_backup_then_still_becomes_live() {
    let (exchange, file, rows) = lost_stall().await;
    let bob = bob_with(&exchange, Handset::salvage(rows, &[PAYMENTS].into(), true)).await;
    assert_eq!(plans(&bob).await, json!([true, 3000, "eve"]));
    let answer: Value = bob.upload("/v1/backup", file).await.unwrap();
    assert_eq!((&answer["loss"], plans(&bob).await), (&Value::Null, json!([true, 3000, "eve"])));
}

#[tokio::test]
async fn a_repair_names_what_it_may_have_lost_and_nothing_else() {
    let (_, _, rows) = lost_stall().await;
    for (table, lost) in [(PAYMENTS, Loss::Payments), (STANDING_ORDERS.prefix, Loss::StandingOrders)] {
        let kept = Handset::salvage(rows.clone(), &[table].into(), true);
        assert_eq!(rows::losses(&tables(&rows), &[table].into(), &kept), [lost].into());
    }
}

#[test]
fn damage_to_another_of_the_desks_tables_leaves_its_waiting_changes() {
    let mut rows = Disk::new();
    QUEUE.insert(&mut rows, &1, &freeze(&with_steward(&unpack("1"))));
    assert_eq!(Handset::salvage(rows.clone(), &[HEARD].into(), true), rows);
}

#[tokio::test]
async fn a_desk_says_so_if_its_own_waiting_changes_keep_a_backups_out() {
    let valley = unpack("1");
    let (charter, desk, mut writes) = (with_steward(&valley), folder(&valley, "payer"), Writes::default());
    let (mut rows, seed) = (Disk::new(), desk.keys().unwrap().seeds().next().unwrap());
    QUEUE.insert(&mut rows, &1, &freeze(&charter));
    let file = backup::seal(&rows, charter.id, &[(MemberId(0), seed)].into()).unwrap();
    QUEUE.put(&mut writes, &1, &join(&charter, "Ann"));
    Store::open(&desk.database()).unwrap().keep(&writes).unwrap();
    desk.set_steward_key(&[100; 32]).unwrap();
    let answer: Value = start(desk, run_handset).await.visit().upload("/v1/backup", file).await.unwrap();
    assert!(answer["loss"].as_str().is_some_and(|it| it.contains("such as a freeze")), "{answer}");
}

/// The desk of 0.5.0 had a change that had yet to leave it.
#[test]
fn a_backup_of_an_earlier_release_is_upgraded_as_its_disk_is() {
    let exchange = Exchange::unpack("15-market");
    let (folder, mut waiting) = (exchange.folder("sam"), 0);
    let (charter, file): (Charter, _) = (folder.charter().unwrap(), folder.path().join("backup.harrow"));
    let seeds = folder.keys().unwrap().by_member(&charter).into_iter().map(|(it, seed)| (it, vec![seed]));
    let mut opened = backup::open(fs::read(file).unwrap(), charter.id, &seeds.collect()).unwrap().rows;
    for row in QUEUE.rows(&rows_of(&folder)) {
        assert!(QUEUE.load::<Vec<_>>(&opened.take_table(QUEUE.prefix)).unwrap().contains(&row.unwrap()));
        waiting += 1;
    }
    assert_eq!(waiting, 1);
}

#[tokio::test]
async fn a_member_restores_only_their_own_part_of_a_backup_that_both_have_sealed() {
    let valley = unpack("1");
    let (ada, ann, charter, rows) = shared_with_ann(&valley, &[]).await;
    let file = backup::seal(&rows, charter.id, &ada.0.keys().unwrap().by_member(&charter)).unwrap();
    let answer: Value = ann.upload("/v1/backup", file.clone()).await.unwrap();
    assert!(answer["loss"].as_str().is_some_and(|it| it.contains("have Ada restore it")), "{answer}");
    assert_eq!([get(&ada, "/v1/payments").await, get(&ada, "/v1/texts").await], [json!([]), json!([])]);
    ada.visit().upload::<Value>("/v1/backup", file).await.unwrap();
    assert_eq!(get(&ada, "/v1/texts").await[0]["body"], "Any cheddar left?");
}

#[tokio::test]
async fn an_old_copy_that_is_mended_with_nothing_lost_has_its_standing_order_paused_and_says_so() {
    let (exchange, _, rows) = lost_stall().await;
    let folder = exchange.folder("bob");
    put_in(&folder, rows);
    let bob = exchange.unlock(&start_damaged(folder).await, "bob").await;
    let loss = bob.get::<Value>("/v1/account").await.unwrap()["loss"].to_string();
    assert!(loss.contains("nothing lost") && loss.contains("Standing orders are paused"), "{loss}");
    assert_eq!(plans(&bob).await, json!([true, 3000, "eve"]));
}

#[tokio::test]
async fn the_backup_that_a_handset_began_as_brings_back_an_order_that_a_repair_has_lost() {
    let (exchange, file, _) = lost_stall().await;
    let bob = bob_with(&exchange, Disk::new()).await;
    bob.upload::<Value>("/v1/backup", file.clone()).await.unwrap();
    bob.post::<Value>("/v1/sales", &json!({ "id": 900_003, "amount": 5 })).await.unwrap();
    let mut rows = rows_of(&exchange.folder("bob"));
    assert!(!rows.take_table(STANDING_ORDERS.prefix).is_empty());
    let repaired = Exchange::unpack("16-market");
    let bob = bob_with(&repaired, Handset::salvage(rows, &[STANDING_ORDERS.prefix].into(), true)).await;
    bob.upload::<Value>("/v1/backup", file).await.unwrap();
    assert_eq!(plans(&bob).await, json!([true, 3000, "eve"]));
}

#[tokio::test]
async fn a_release_is_no_longer_sure_once_a_backup_holds_the_payment() {
    let valley = unpack("1");
    let ada = start(folder(&valley, "payer"), run_handset).await;
    let start = ada.status().await.unwrap().start;
    let payment = json!({ "id": 71, "payee": "Bruno", "amount": 1, "start": start });
    let before: Value = ada.post("/v1/payments", &payment).await.unwrap();
    ada.visit().download("/v1/backup").await.unwrap();
    assert_eq!([&before["release"], &get(&ada, "/v1/payments/71").await["release"]], ["sure", "unsure"]);
}

#[test]
fn a_backup_brings_back_the_notices_of_an_earlier_steward() {
    const NOTICES: Table<u32, (u32, Option<u16>, String, Signature)> = Table::new(0x71);
    let charter = with_steward(&unpack("1"));
    let (gist, mut rows) = ((5_u32, None::<u16>, "No market"), Disk::new());
    let message = postcard::to_extend(&gist, [&b"harrow notice\0"[..], &charter.id].concat()).unwrap();
    NOTICES.insert(&mut rows, &5, &(gist.0, gist.1, gist.2.into(), steward().sign(&message)));
    let (charter, mut kept) = (charter.amended(&handover(&charter), &Pairings).unwrap(), rows.clone());
    rows::keep_vouched(&mut kept, &[].into(), MemberId(0), &charter, &Pairings).unwrap();
    assert_eq!(kept, rows);
}
