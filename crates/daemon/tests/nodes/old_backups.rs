//! Backups of format 2, which have one part and name no exchange.

use std::fs;

use harrow_base::disk::{Disk, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_daemon::{Client, ClientError, Folder, run_handset, write_charter};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{AMENDMENTS, FORMATS, folder, freeze, get, start, unpack, with_steward};

/// A handset with no database, and what it answers to the backup that an earlier version made of it.
async fn restore_old_backup(folder: Folder, name: &str) -> (Client, Result<Value, ClientError>) {
    fs::remove_file(folder.database()).unwrap();
    let client = start(folder, run_handset).await;
    let file = fs::read(format!("{FORMATS}/../backups/{name}.harrow")).unwrap();
    let answer = client.visit().upload("/v1/backup", file).await;
    (client, answer)
}

#[tokio::test]
async fn a_backup_of_one_part_opens_read_only() {
    let valley = unpack("1");
    let (payee, answer) = restore_old_backup(folder(&valley, "payee"), "payee").await;
    let answer = answer.unwrap();
    assert!(answer["loss"].as_str().unwrap().contains("can only be read"), "{answer}");
    assert_eq!(get(&payee, "/v1/inbox").await[0]["body"], "Any cheddar left?");
    assert_eq!(get(&payee, "/v1/takings").await[0]["amount"], 320);
    let shelved = get(&payee, &format!("/v1/till?shelf={}", answer["shelves"][0])).await;
    assert_eq!(shelved["waiting"][0]["note"], "a whole cheese");
    assert_eq!(get(&payee, "/v1/till").await["waiting"], json!([]));
}

/// The same members, with other relays' keys, and an id as this version or an earlier one would give it.
fn founded_again(is_by_this_version: bool) -> TempDir {
    let valley = unpack("1");
    let mut charter = folder(&valley, "payee").charter().unwrap();
    charter.id[0] ^= 1;
    if is_by_this_version {
        charter.mark_as_newly_founded();
    }
    (0..)
        .zip(charter.relays.to_mut())
        .for_each(|(seed, relay)| relay.key = Secret::from_seed(&[seed; 32]).enrol().key);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    valley
}

#[tokio::test]
async fn a_backup_of_one_part_is_refused_in_another_exchange_for_its_certificates() {
    let valley = founded_again(false);
    for name in ["payee", "payer"] {
        let (_, answer) = restore_old_backup(folder(&valley, name), name).await;
        assert!(answer.unwrap_err().to_string().contains("another exchange"), "{name}");
    }
}

#[tokio::test]
async fn no_backup_of_one_part_opens_in_an_exchange_that_this_version_founded() {
    let valley = founded_again(true);
    let (_, answer) = restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await;
    assert!(answer.unwrap_err().to_string().contains("another exchange"));
}

#[tokio::test]
async fn a_backup_of_one_part_is_refused_where_its_owner_has_another_number() {
    let valley = founded_again(false);
    let mut charter = folder(&valley, "payer").charter().unwrap();
    let [payer, payee] = ["payer", "payee"].map(|name| {
        let keys = folder(&valley, name).keys().unwrap();
        charter.named(keys.secrets().next().unwrap().0).unwrap().index()
    });
    let founded = charter.members.clone();
    for (own, other) in [(payer, payee), (payee, payer)] {
        let (own, other) = (charter.members.at_mut(own), founded.get(other).unwrap());
        (own.key, own.name) = (other.key.clone(), other.name.into());
    }
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let (_, answer) = restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await;
    assert!(answer.unwrap_err().to_string().contains("another exchange"));
}

#[test]
fn an_amendment_tells_the_rows_of_another_exchange_though_the_steward_is_the_same() {
    let [own, other] = [unpack("1"), founded_again(false)].map(|it| with_steward(&it));
    let (mut writes, mut rows) = (Writes::default(), Disk::new());
    AMENDMENTS.put(&mut writes, &1, &freeze(&own));
    writes.apply_to(&mut rows);
    let is_foreign =
        |charter| harrow_node::rows::are_foreign(&rows, MemberId(0), charter, &Pairings).unwrap();
    assert_eq!([&own, &other].map(is_foreign), [false, true]);
}

/// Both foundings were by an earlier version, and the owner has the same number in each.
#[tokio::test]
async fn a_backup_of_one_part_with_no_certificate_sends_nothing_in_another_exchange() {
    let valley = founded_again(false);
    let (payer, answer) = restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await;
    assert!(answer.unwrap()["loss"].as_str().unwrap().contains("can only be read"));
    assert_eq!(get(&payer, "/v1/texts").await[0]["overtaken"], true, "its text waits to go");
    assert_eq!(get(&payer, "/v1/payments").await, json!([]));
}
