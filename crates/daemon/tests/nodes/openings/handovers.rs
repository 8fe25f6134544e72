//! The records that a former steward hands to the next.

use harrow_base::Time;
use harrow_base::disk::Table;
use harrow_charter::signature::Signature;
use harrow_charter::{RelayId, SiteId};
use harrow_steward::desk::{AUDITS, Audit, Entry, reckon};

use super::*;
use crate::support::{handover, rows_of};

const ISSUED: Table<u32, (u32, Option<SiteId>, String, Signature)> = Table::new(0x72);
const RECORDS: &str = "/v1/steward/records";

/// Dates go by each handset's clock, so they are left out. The audit's own time is in `as_of_s`.
async fn records(desk: &Client) -> [Value; 5] {
    let journal = desk.visit().download("/v1/steward/journal").await.unwrap_or_default();
    let journal = String::from_utf8(journal.to_vec()).unwrap();
    let mut audits = get(desk, "/v1/steward/audits").await;
    audits.as_array_mut().unwrap().iter_mut().for_each(|it| it["as_of"] = Value::Null);
    [
        get(desk, "/v1/steward/expected").await,
        get(desk, "/v1/steward").await["notices"].take(),
        audits,
        get(desk, "/v1/steward/audit").await,
        journal.lines().skip(1).map(|line| line.split_once(" * ").map_or(line, |it| it.1)).collect(),
    ]
}

/// Ada has an audit, a notice to a village and the list of an earlier release, and hands over to Bruno.
async fn handed_over() -> (Desk, Client, [Value; 5]) {
    handed_over_with(|charter, rows| {
        let (at, amount) = (Time::from_secs(3600), 250u64.try_into().unwrap());
        let payments = vec![Entry { at, payer: MemberId(0), seq: 0, payee: MemberId(1), amount }];
        let blank = reckon(charter, true, &[], &[].into(), [].into_iter());
        AUDITS.put(rows, &1, &Audit { as_of: at, is_finished: true, payments, ..blank });
        ISSUED.put(rows, &5, &(5, Some(SiteId(0)), "market".into(), Signature::NONE));
    })
    .await
}

async fn handed_over_with(add_rows: fn(&Charter, &mut Writes)) -> (Desk, Client, [Value; 5]) {
    let ada = Desk::open_with(add_rows).await;
    let charter = ada.client.0.charter().unwrap();
    let before = records(&ada.client).await;
    assert!(ada.client.visit().download(RECORDS).await.is_err());

    let heir = folder(&ada.valley, "payee");
    heir.set_steward_key(&[101; 32]).unwrap();
    let (bruno, today) =
        (start(heir, run_handset).await, charter.amended(&handover(&charter), &Pairings).unwrap());
    for client in [&ada.client, &bruno] {
        client.visit().upload::<Value>("/v1/household/charter", today.to_file()).await.unwrap();
    }
    (ada, bruno, before)
}

async fn add(desk: &Client, from: &str, file: &[u8]) -> Result<(), ClientError> {
    desk.visit().upload(&format!("{RECORDS}?from={from}"), file.to_vec()).await
}

#[tokio::test]
async fn a_handover_keeps_the_audits_the_notices_and_those_yet_to_join() {
    let (ada, bruno, before) = handed_over().await;
    assert!(records(&bruno).await.iter().zip(&before).all(|(now, then)| now != then));
    let file = ada.client.visit().download(RECORDS).await.unwrap();
    for _ in 0..2 {
        add(&bruno, "Ada", &file).await.unwrap();
        assert_eq!(records(&bruno).await, before);
    }
}

#[tokio::test]
async fn only_whole_records_from_the_member_who_is_named_are_added() {
    let (ada, bruno, _) = handed_over().await;
    let (file, before) = (ada.client.visit().download(RECORDS).await.unwrap(), records(&bruno).await);
    let backup = ada.client.visit().download("/v1/backup").await.unwrap();
    for (from, file) in
        [("Bruno", &file[..]), ("Ada", &file[..file.len() - 1]), ("Ada", &backup), ("Ada", b"")]
    {
        assert!(matches!(add(&bruno, from, file).await, Err(ClientError::Refused { status: 422, .. })));
    }
    assert!(add(&ada.client, "Bruno", &file).await.is_err());
    assert_eq!(records(&bruno).await, before);
}

#[tokio::test]
async fn a_former_stewards_backup_has_those_yet_to_join() {
    let (ada, ..) = handed_over().await;
    // As the handset leaves it, once the handover has spread.
    std::fs::write(ada.client.0.path().join("steward.key"), "").unwrap();
    let list = || harrow_daemon::expected::read(&ada.client.0).unwrap_or_default();
    let (before, backup) = (list(), ada.client.visit().download("/v1/backup").await.unwrap());
    std::fs::remove_file(ada.client.0.path().join("expected.json")).unwrap();
    ada.client.visit().upload::<Value>("/v1/backup", backup.to_vec()).await.unwrap();
    assert_eq!((before.len(), list()), (LISTED.len(), before));
}

/// Relays take a notice only under the present key.
#[tokio::test]
async fn a_waiting_notice_in_the_records_is_signed_by_the_successor() {
    const UNNOTED: Table<(u32, RelayId), ()> = Table::new(0x7c);
    let (ada, bruno, _) = handed_over_with(|_, rows| {
        ISSUED.put(rows, &5, &(5, Some(SiteId(0)), "market".into(), Signature::NONE));
        UNNOTED.put(rows, &(5, RelayId(0)), &());
    })
    .await;
    add(&bruno, "Ada", &ada.client.visit().download(RECORDS).await.unwrap()).await.unwrap();
    // It answers once it has restarted.
    records(&bruno).await;
    let (_, (.., signature)) = ISSUED.load::<Vec<_>>(&rows_of(&bruno.0)).unwrap().remove(0);
    assert!(signature != Signature::NONE, "it is not signed again");
}
