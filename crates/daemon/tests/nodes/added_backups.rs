//! A backup is added to a handset that is in use.

use harrow_base::Time;
use harrow_base::disk::{Disk, Table};
use harrow_charter::MemberId;
use harrow_charter::signature::Signature;
use harrow_daemon::{Client, backup, run_handset};
use harrow_node::{Handset, Node, rows};
use harrow_steward::desk::{AUDITS, Audit};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{folder, get, rows_of, sealed_by_ann, shared_with_ann, start, steward, unpack};

/// The payee's handset with a new disk, and the rows of its old one.
async fn emptied_payee(valley: &TempDir) -> (Client, Disk) {
    let folder = folder(valley, "payee");
    let rows = rows_of(&folder);
    std::fs::remove_file(folder.database()).unwrap();
    (start(folder, run_handset).await, rows)
}

/// The answer to a backup of these rows, which that member has sealed.
async fn add(handset: &Client, name: &str, rows: &Disk) -> Value {
    let (charter, seed) = (handset.0.charter().unwrap(), handset.0.keys().unwrap().seeds().next().unwrap());
    let file = backup::seal(rows, charter.id, &[(charter.named(name).unwrap(), seed)].into()).unwrap();
    handset.visit().upload("/v1/backup", file).await.unwrap()
}

#[tokio::test]
async fn a_backup_that_adds_to_the_lists_makes_the_feed_skip_a_number() {
    let valley = unpack("14");
    let (payee, rows) = emptied_payee(&valley).await;
    let before = payee.feed(0, 0).await.unwrap().last;
    add(&payee, "Bruno", &rows).await;
    assert_eq!(get(&payee, "/v1/inbox").await[0]["body"], "Any cheddar left?");
    let feed = payee.feed(0, 0).await.unwrap();
    assert_eq!((feed.last, feed.notices.len()), (before + 1, 0));
}

#[test]
fn a_households_backup_with_any_bit_flipped_is_refused_whoever_has_given_their_words() {
    let seeds = [(MemberId(1), [1; 32]), (MemberId(2), [2; 32])];
    let file = backup::seal(&Disk::new(), [9; 16], &seeds.into()).unwrap();
    for present in [&seeds[..], &seeds[1..]] {
        let present = present.iter().map(|&(member, seed)| (member, vec![seed])).collect();
        assert!(backup::open(file.clone(), [9; 16], &present).is_ok());
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(backup::open(damaged, [9; 16], &present).is_err(), "bit {bit}");
        }
    }
}

/// It has no checksum.
#[test]
fn a_damaged_part_of_a_backup_of_format_14_is_not_taken_for_an_absent_housemates() {
    let seeds = [(MemberId(1), [1; 32]), (MemberId(2), [2; 32])];
    let file = backup::seal(&Disk::new(), [9; 16], &seeds.into()).unwrap();
    let heading = b"harrow backup in parts 14\n";
    // The exchange, the count of members, and three empty parts.
    let mut file = [heading, &file[heading.len()..][..16 + 1 + 3 * 42]].concat();
    let seeds = seeds.map(|(member, seed)| (member, vec![seed])).into();
    assert!(backup::open(file.clone(), [9; 16], &seeds).unwrap().is_whole);
    file[heading.len() + 20] ^= 1;
    assert!(backup::open(file, [9; 16], &seeds).is_err());
}

/// A desk's rows with an audit as of each of these seconds.
fn audited(seconds: &[u64]) -> Disk {
    let mut rows = Disk::new();
    for (number, &second) in (1..).zip(seconds) {
        let (brought_forward, payments, balances, findings, witnesses) = Default::default();
        let (as_of, is_finished, is_complete) = (Time::from_secs(second), true, true);
        let audit = Audit {
            as_of,
            is_finished,
            is_complete,
            brought_forward,
            payments,
            balances,
            findings,
            witnesses,
            basis: None,
        };
        AUDITS.insert(&mut rows, &number, &audit);
    }
    rows
}

#[test]
fn a_desk_that_is_in_use_gains_a_backups_audits_and_notices_once_and_in_order() {
    const ISSUED: Table<u32, (u32, Option<()>, String, Signature)> = Table::new(0x72);
    let notice = (5, None, "No market".into(), steward().sign(b""));
    let (mut disk, mut backup, mut both) = (audited(&[20, 30]), audited(&[10, 20]), audited(&[10, 20, 30]));
    ISSUED.insert(&mut backup, &5, &notice);
    ISSUED.insert(&mut both, &5, &notice);
    for _ in 0..2 {
        rows::add_backup(&mut disk, backup.clone(), false).unwrap();
        assert!(disk.iter_from(&[ISSUED.prefix]).eq(both.iter()));
    }
}

#[test]
fn a_damaged_desk_keeps_every_audit_that_can_be_read() {
    for broken in [0x74, AUDITS.prefix] {
        let mut kept = Handset::salvage(audited(&[10, 20]), &[broken].into(), true);
        assert_eq!(kept.take_table(AUDITS.prefix), audited(&[10, 20]));
    }
}

#[tokio::test]
async fn audits_that_the_steward_did_not_seal_are_said_to_be_left_out() {
    let valley = unpack("14");
    let (_ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let answer: Value = ann.upload("/v1/backup", sealed_by_ann(&audited(&[10]), &charter)).await.unwrap();
    assert!(answer["loss"].as_str().is_some_and(|loss| loss.contains("have Ada restore it")), "{answer}");
}

#[tokio::test]
async fn a_backup_brings_its_days_though_the_handset_has_rung_up_a_sale() {
    let valleys = ["1"; 3].map(unpack);
    let lost = start(folder(&valleys[0], "payee"), run_handset).await;
    let ended: Value = lost.post("/v1/till/end-day", &()).await.unwrap();
    let (rows, day) = (rows_of(&lost.0), format!("/v1/till?day={}", ended["days"][0]["id"]));
    let (idle, busy) = (emptied_payee(&valleys[1]).await.0, emptied_payee(&valleys[2]).await.0);
    add(&idle, "Bruno", &rows).await;
    assert_eq!(get(&idle, &day).await["days"][0]["ended"], true);
    busy.post::<Value>("/v1/sales", &serde_json::json!({ "id": 9, "amount": 2000 })).await.unwrap();
    let day = format!("{day}&shelf={}", add(&busy, "Bruno", &rows).await["shelves"][0]);
    assert_eq!(get(&busy, &day).await["days"][0]["ended"], true, "the backup's day is left out");
}
