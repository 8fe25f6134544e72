//! Changes that wait in a desk's queue.

use std::fs;
use std::time::Duration;

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Move, Slip, Successor};
use harrow_charter::{Amount, Charter, HandsetId, MemberId};
use harrow_daemon::format::{STEPS, upgrade};
use harrow_daemon::{Client, ClientError, Store, backup, run_handset, run_relay, words, write_charter};
use harrow_steward::desk::QUEUE;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{
    AMENDMENTS, claim, folder, freeze, hurried, join, proceed, rows_of, shared_with_ann, start, steward,
    unpack, with_steward,
};

/// A desk whose release 0.5.0 withheld Ann's admission, and the charter as it was before that.
async fn desk_that_waits(valley: &TempDir, admit: fn(&Charter, &str) -> Amendment) -> (Client, Charter) {
    let (charter, folder, mut rows) = (with_steward(valley), folder(valley, "payer"), Disk::new());
    folder.set_steward_key(&[100; 32]).unwrap();
    AMENDMENTS.insert(&mut rows, &1, &admit(&charter, "Ann"));
    Table::<(), u32>::new(0x77).insert(&mut rows, &(), &1);
    let rows = upgrade(rows, 15, STEPS).unwrap().into_iter().map(|(key, row)| (key, Some(row)));
    Store::open(&folder.database()).unwrap().keep(&Writes(rows.collect())).unwrap();
    (start(hurried(folder), run_handset).await, charter)
}

#[tokio::test]
async fn an_amendment_that_the_last_release_withheld_waits_in_the_queue_and_is_the_same_once_it_is_decided() {
    let valley = unpack("1");
    let (client, charter) = desk_that_waits(&valley, join).await;
    let waiting = &client.get::<Value>("/v1/steward").await.unwrap()["amendments"][0]["waiting"];
    assert!(waiting.as_str().unwrap().contains("cannot leave the desk"), "{waiting}");
    proceed(&client.visit()).await.unwrap();
    let file = client.visit().download("/v1/charter").await.unwrap();
    assert_eq!(Charter::from_file(&file).unwrap().amendments(), [join(&charter, "Ann")]);
}

/// Ann's admission and then her limit are on an old disk. Her number has since gone to Joe, on a disk or in a charter's file.
#[tokio::test]
async fn an_amendment_does_not_follow_one_that_has_taken_its_predecessors_number() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let [ann, joe] = ["Ann", "Joe"].map(|name| join(&charter, name));
    let [withheld, today] = [&ann, &joe].map(|it| charter.amended(it, &Pairings).unwrap());
    let limit = Change::Limit { member: withheld.named("Ann").unwrap(), limit: 900.try_into().unwrap() };
    let (mut writes, mut old, mut disk) = (Writes::default(), Disk::new(), Disk::new());
    AMENDMENTS.put(&mut writes, &1, &joe);
    writes.apply_to(&mut disk);
    let mut writes = Writes::default();
    AMENDMENTS.put(&mut writes, &1, &ann);
    AMENDMENTS.put(&mut writes, &2, &Amendment::sign(limit, &steward(), &withheld));
    writes.clone().apply_to(&mut old);
    let log = |rows: &Disk| AMENDMENTS.load::<Vec<_>>(rows).unwrap();

    harrow_node::rows::add_backup(&mut disk, old, true).unwrap();
    assert_eq!(log(&disk), [(1, joe.clone())]);

    write_charter(&valley.path().join("charter.bin"), &today).unwrap();
    let [handset, relay] = ["payer", "relay"].map(|name| folder(&valley, name));
    for folder in [&handset, &relay] {
        Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    }
    assert_eq!(log(&rows_of(&start(handset, run_handset).await.0)), [(1, joe)]);
    assert_eq!(log(&rows_of(&start(relay, run_relay).await.0)), []);
}

/// A ruined page took the first amendment. The second was waiting, and must not follow whichever is signed in its place.
#[tokio::test]
async fn nor_does_one_that_a_repair_has_left_beyond_a_gap() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    let (desk, mut writes) = (folder(&valley, "payer"), Writes::default());
    desk.set_steward_key(&[100; 32]).unwrap();
    AMENDMENTS.put(&mut writes, &2, &freeze(&charter));
    QUEUE.put(&mut writes, &2, &freeze(&charter));
    Store::open(&desk.database()).unwrap().keep(&writes).unwrap();
    let rows = rows_of(&start(desk, run_handset).await.0);
    assert!(!rows.keys().any(|key| [AMENDMENTS.prefix, QUEUE.prefix].contains(&key[0])));
}

/// An answer that never came proves nothing.
fn unless_refused<T>(answer: Result<T, ClientError>) -> Option<T> {
    answer.inspect_err(|it| assert!(matches!(it, ClientError::Refused { .. }), "{it}")).ok()
}

/// Ann's admission is dropped, and her number goes to Joe. A request that is later than this is turned away too.
async fn displace(client: &Client, charter: &Charter) {
    tokio::time::sleep(Duration::from_millis(550)).await;
    let file = charter.amended(&join(charter, "Joe"), &Pairings).unwrap().to_file();
    client.visit().upload::<Value>("/v1/household/charter", file).await.unwrap();
    proceed(&client.visit()).await.unwrap();
}

#[tokio::test]
async fn no_file_or_lodger_that_waits_for_an_amendment_carries_it_off_once_it_is_dropped() {
    let valley = unpack("1");
    let (client, charter) = desk_that_waits(&valley, join).await;
    let (visit, claim) = (client.visit(), json!({ "words": words::of(&Words([7; 32])), "new_pin": "2580" }));
    let (file, lodged, ()) = tokio::join!(
        visit.download("/v1/charter"),
        client.post::<Value>("/v1/household/words", &claim),
        displace(&client, &charter)
    );
    let has_ann = |charter: Charter| charter.named("Ann").is_some();
    assert!(!unless_refused(file).is_some_and(|file| has_ann(Charter::from_file(&file).unwrap())));
    assert_eq!(unless_refused(lodged), None);
    assert!(!has_ann(client.0.charter().unwrap()));
}

/// Only a newcomer with a handset of their own is shown a code. One that is asked for too late finds nobody admitted.
#[tokio::test]
async fn nor_does_a_welcome_code() {
    let valley = unpack("1");
    let admit = |charter: &Charter, name: &str| {
        let (member, _) = charter.vacancies().next().unwrap();
        let (name, application) = (name.into(), Words([7; 32]).apply());
        Amendment::sign(Change::Admit { member, name, limit: Amount::ZERO, application }, &steward(), charter)
    };
    let (client, charter) = desk_that_waits(&valley, admit).await;
    let shown = json!({ "application": Words([7; 32]).apply().to_slip(), "edition": 0 });
    let welcome = || client.post::<Value>("/v1/steward/welcome", &shown);
    let (waited, ()) = tokio::join!(welcome(), displace(&client, &charter));
    assert!(unless_refused(waited).is_none_or(|it| it.is_null()), "a code carries the admission off");
    assert_eq!(welcome().await.unwrap(), Value::Null);
}

/// Relays take nothing under the retired key, so the freeze can leave only once the words are in.
#[tokio::test]
async fn a_desk_takes_a_moved_members_words_though_a_later_change_waits() {
    let valley = unpack("1");
    let (ada, _, charter, _) = shared_with_ann(&valley, &[]).await;
    let moved = Move::sign(charter.named("Ann").unwrap(), 1, &Words([7; 32]), &charter);
    let moved = Amendment::sign(Change::Move(moved), &steward(), &charter);
    let (charter, mut writes) = (charter.amended(&moved, &Pairings).unwrap(), Writes::default());
    AMENDMENTS.put(&mut writes, &2, &moved);
    QUEUE.put(&mut writes, &3, &freeze(&charter));
    let desk = folder(&valley, "payee");
    desk.recover(&ada.0.keys().unwrap()).unwrap();
    desk.set_steward_key(&[100; 32]).unwrap();
    fs::remove_file(desk.database()).unwrap();
    Store::open(&desk.database()).unwrap().keep(&writes).unwrap();

    let desk = start(desk, run_handset).await;
    desk.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    assert_eq!(desk.0.charter().unwrap().amendments(), charter.amendments());
    let rows = rows_of(&desk.0);
    assert_eq!(QUEUE.load::<Vec<_>>(&rows).unwrap(), [(3, freeze(&charter))]);
}

#[tokio::test]
async fn a_payment_and_a_text_that_wait_for_an_admission_do_not_go_to_whoever_takes_its_place() {
    let valley = unpack("1");
    let (client, charter) = desk_that_waits(&valley, join).await;
    let (payment, text) = (
        json!({ "id": 71, "payee": "Ann", "amount": 1 }),
        json!({ "id": 72, "recipient": "Ann", "body": "Hi" }),
    );
    let (paid, written, ()) = tokio::join!(
        client.post::<Value>("/v1/payments", &payment),
        client.post::<Value>("/v1/texts", &text),
        displace(&client, &charter)
    );
    assert!(paid.is_err() && written.is_err(), "{paid:?} {written:?}");
}

/// The new key was only on the handset that is lost. A handover to another handset loses no key.
#[tokio::test]
async fn a_backup_does_not_bring_back_an_undecided_change_of_the_stewards_own_key() {
    for (handset, kept) in [(0, 1), (1, 2)] {
        let valley = unpack("1");
        let (charter, desk, mut writes) =
            (with_steward(&valley), folder(&valley, "payer"), Writes::default());
        let frozen = charter.amended(&freeze(&charter), &Pairings).unwrap();
        let heir = Successor::sign(HandsetId(handset), &Secret::from_seed(&[101; 32]), &frozen);
        QUEUE.put(&mut writes, &1, &freeze(&charter));
        QUEUE.put(&mut writes, &2, &Amendment::sign(Change::HandOver(heir), &steward(), &frozen));
        let (mut rows, seed) = (Disk::new(), desk.keys().unwrap().seeds().next().unwrap());
        writes.apply_to(&mut rows);
        let file = backup::seal(&rows, charter.id, &[(MemberId(0), seed)].into()).unwrap();

        desk.set_steward_key(&[100; 32]).unwrap();
        let desk = start(desk, run_handset).await;
        desk.visit().upload::<Value>("/v1/backup", file).await.unwrap();
        let waiting = desk.get::<Value>("/v1/steward").await.unwrap()["amendments"].as_array().unwrap().len();
        assert_eq!((waiting, AMENDMENTS.load::<Vec<_>>(&rows_of(&desk.0)).unwrap()), (kept, vec![]));
    }
}
