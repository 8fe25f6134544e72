//! A housemate seals a backup that she has made up.

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_charter::stewardship::{Amendment, Change, Membership};
use harrow_daemon::backup;
use serde_json::{Value, json};

use crate::support::{
    AMENDMENTS, freeze, get, planted_by_ann, rows_of, sealed_by_ann, shared_with_ann, steward, unpack,
};

/// Each member's count of takings and sales.
const TICKS: Table<MemberId, u64> = Table::new(0x28);

/// Ann knows only her own words. Ada's rows stand for whatever Ann might make up, such as a payment to herself.
#[tokio::test]
async fn a_housemate_cannot_pay_or_write_for_another_by_a_backup_that_she_has_sealed_herself() {
    let valley = unpack("1");
    let (ada, ann, charter, rows) = shared_with_ann(&valley, &[]).await;

    // Ada's rows are in Ann's own part of the first, and among the rest in the second.
    let files = ["Ada", "Ann"].map(|name| {
        backup::seal(&rows, charter.id, &[(charter.named(name).unwrap(), Words([7; 32]).seed(0))].into())
            .unwrap()
    });
    for (file, is_among_the_rest) in files.clone().into_iter().zip([false, true]) {
        let answer: Value = ann.upload("/v1/backup", file).await.unwrap();
        assert_eq!([get(&ada, "/v1/payments").await, get(&ada, "/v1/texts").await], [json!([]), json!([])]);
        assert!(!is_among_the_rest || answer["loss"].as_str().unwrap().contains("Ada"), "{answer}");
    }
    // Such a backup is honest if it was made while Ada had left, so she can restore it herself.
    ada.visit().upload::<Value>("/v1/backup", files[1].clone()).await.unwrap();
    assert_eq!(get(&ada, "/v1/payments").await[0]["note"], "cheddar");
    assert_eq!(get(&ada, "/v1/texts").await[0]["body"], "Any cheddar left?");
}

/// The handset still holds Ada's key, and would send whatever was pending in her name.
#[tokio::test]
async fn a_backup_does_not_speak_for_one_who_has_left_but_still_gives_its_maker_her_own_wallet() {
    let valley = unpack("1");
    let leave = |membership| Change::Membership { member: MemberId(0), membership };
    let (ada, ann, charter, mut rows) =
        shared_with_ann(&valley, &[Membership::Leaving, Membership::Left].map(leave)).await;
    let mut ticks = Writes::default();
    TICKS.put(&mut ticks, &charter.named("Ann").unwrap(), &700);
    ticks.apply_to(&mut rows);

    let answer: Value = ann.upload("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    assert_eq!([get(&ada, "/v1/payments").await, get(&ada, "/v1/texts").await], [json!([]), json!([])]);
    assert!(answer["loss"].as_str().unwrap().contains("Ada"), "{answer}");
    assert!(TICKS.load::<Vec<_>>(&rows_of(&ada.0)).unwrap().iter().any(|&(_, tick)| tick >= 700));
}

/// One row stands for each: a table of Ada's wallet that holds no payment, the desk, and the steward's notices.
#[tokio::test]
async fn a_made_up_backup_plants_nothing_in_a_housemates_wallet_or_desk_and_no_notice() {
    let valley = unpack("1");
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let signature = Amendment::sign(freeze(&charter).change, &steward(), &charter).signature;
    let mut forged = Writes::default();
    TICKS.put(&mut forged, &MemberId(0), &700);
    Table::new(0x79).put(&mut forged, &(), &u32::MAX);
    Table::new(0x71).put(&mut forged, &1_u32, &(1_u32, None::<u16>, "Pay Ann".to_owned(), signature));
    assert_eq!(planted_by_ann(forged, &ann, &ada, &charter).await, Disk::new());
}

/// The rows say that a change waits in the desk, and that a request which Ada has yet to make was overtaken.
#[tokio::test]
async fn a_made_up_backup_plants_no_mark_on_amendments_or_on_a_request_to_come() {
    let valley = unpack("1");
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let mut forged = Writes::default();
    AMENDMENTS.put(&mut forged, &9, &freeze(&charter));
    harrow_steward::desk::QUEUE.put(&mut forged, &(charter.edition() + 1), &freeze(&charter));
    Table::new(0x2b).put(&mut forged, &71_u64, &());
    assert_eq!(planted_by_ann(forged, &ann, &ada, &charter).await, Disk::new());
}

/// Ann has guessed the id of Ada's text, and gives it to one of her own.
#[tokio::test]
async fn a_made_up_backup_moves_no_text_of_a_housemates_whose_id_it_has_guessed() {
    const WRITTEN_AFTER: Table<u64, u64> = Table::new(0x35);
    let valley = unpack("1");
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let restore = async |forged: Writes| {
        let mut rows = Disk::new();
        forged.apply_to(&mut rows);
        ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    };
    // As if five texts had arrived before hers.
    let mut count = Writes::default();
    Table::new(0x34).put(&mut count, &(), &5_u64);
    restore(count).await;
    ada.post::<Value>("/v1/texts", &json!({ "id": 71, "sender": "Ada", "recipient": "Bruno", "body": "No" }))
        .await
        .unwrap();
    let places = || WRITTEN_AFTER.load::<Vec<_>>(&rows_of(&ada.0)).unwrap();
    assert_eq!(places(), [(71, 5)]);

    let (mut key, row) = rows_of(&ada.0).into_iter().find(|(key, _)| key[0] == 0x30).unwrap();
    key[1] = charter.named("Ann").unwrap().0 as u8;
    let mut forged = Writes([(key, Some(row))].into());
    WRITTEN_AFTER.put(&mut forged, &71, &0);
    restore(forged).await;
    assert!(places().contains(&(71, 5)), "a housemate has moved her text");
    assert_eq!(get(&ada, "/v1/texts").await[0]["written_after"], 5);
}
