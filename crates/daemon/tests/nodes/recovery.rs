//! Recovery words on a blank handset, and whom they let at the desk.

mod offices;

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Membership, Move, Successor};
use harrow_charter::{Charter, HandsetId, MemberId, WardId};
use harrow_daemon::{Client, ClientError, Snapshot, Visit, backup, expected};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::deadline::Deadline;
use crate::support::{
    AMENDMENTS, blank_payee, claim, folder, freeze, get, join, join_household, planted_by_ann, proceed,
    sealed_by_ann, steward, unlock, unpack, with_steward,
};

/// Ann is of another household than the payee, and then of the same.
#[tokio::test]
async fn whoever_is_recovered_on_a_used_handset_is_shown_nothing_of_its_last_owner() {
    for host in ["Ada", "Bruno"] {
        let valley = unpack("1");
        let charter = with_steward(&valley);
        let household = charter.member(charter.named(host).unwrap()).handset;
        let joined = charter.amended(&join_household(&charter, "Ann", household), &Pairings).unwrap();
        let client = blank_payee(&valley, &joined).await;
        client.post::<Value>("/v1/recovery/words", &claim(7)).await.unwrap();
        let mut visit = client.visit();
        visit.upload::<Value>("/v1/recovery/finish", Vec::new()).await.unwrap();
        let deadline = Deadline::start();
        while client.status().await.is_err() {
            deadline.pause().await;
        }
        let unlocked: Value = client.post("/v1/unlock", &json!({ "pin": "2580" })).await.unwrap();
        visit.session = unlocked["session"].as_str().map(String::from);
        let rows = Snapshot::take(&client.0.database()).unwrap().open().unwrap().disk().unwrap();
        let has_sales = rows.keys().any(|key| key[0] == harrow_node::pairing::TABLE);
        assert_eq!(has_sales, host == "Bruno", "only a housemate's rows stay in use");
        assert_eq!(visit.get::<Value>("/v1/feed").await.unwrap()["notices"], json!([]), "{host}");
    }
}

/// `harrow recover --charter FILE` says "now the same for Joe".
#[tokio::test]
async fn a_blank_handset_keeps_the_words_that_it_has_when_it_is_given_the_charter_again() {
    let valley = unpack("1");
    let admit = |charter: Charter, name| charter.amended(&join(&charter, name), &Pairings).unwrap();
    let charter = admit(with_steward(&valley), "Ann");
    let client = blank_payee(&valley, &charter).await;
    let before: Value = client.post("/v1/recovery/words", &claim(7)).await.unwrap();
    let give =
        async |it: &Charter| client.visit().upload::<Value>("/v1/recovery/charter", it.to_file()).await;
    assert_eq!(give(&charter).await.unwrap(), before);

    let moved = Move::sign(charter.named("Ann").unwrap(), 1, &Words([7; 32]), &charter);
    let moved = charter.amended(&Amendment::sign(Change::Move(moved), &steward(), &charter), &Pairings);
    assert_eq!(give(&moved.unwrap()).await.unwrap()["members"], json!([]), "a retired key is kept");
}

/// A blank handset that has the steward's key, on which Ann is recovered alone. She is of the household of `host`.
/// The steward is Cy, who has the words `[8; 32]`, and is the first member of Ada's handset since Ada left.
async fn desk_recovered_by_ann(valley: &TempDir, host: &str) -> (Client, Visit, Charter) {
    let amended = |charter: &Charter, it: Amendment| charter.amended(&it, &Pairings).unwrap();
    let mut charter = with_steward(valley);
    let home = charter.handset(HandsetId(0)).home;
    let room = Change::MakeRoom { home, ward: WardId(0), count: 1 };
    charter = amended(&charter, Amendment::sign(room, &steward(), &charter));
    charter = amended(&charter, join(&charter, "Cy"));
    let household = charter.member(charter.named(host).unwrap()).handset;
    charter = amended(&charter, join_household(&charter, "Ann", household));
    for membership in [Membership::Leaving, Membership::Left] {
        let change = Change::Membership { member: MemberId(0), membership };
        charter = amended(&charter, Amendment::sign(change, &steward(), &charter));
    }
    folder(valley, "payee").set_steward_key(&[100; 32]).unwrap();
    let client = blank_payee(valley, &charter).await;
    client.post::<Value>("/v1/recovery/words", &claim(7)).await.unwrap();
    client.visit().upload::<Value>("/v1/recovery/finish", Vec::new()).await.unwrap();
    let deadline = Deadline::start();
    while client.status().await.is_err() {
        deadline.pause().await;
    }
    let ann = unlock(&client, "Ann").await;
    (client, ann, charter)
}

/// The status with which the desk refuses to be looked at, and to sign without waiting for the wards.
async fn refusals_of_desk(visit: &Visit) -> [Option<u16>; 2] {
    let answers = [visit.get::<Value>("/v1/steward").await, proceed(visit).await];
    answers.map(|answer| match answer.err()? {
        ClientError::Refused { status, .. } => Some(status),
        error => panic!("{error}"),
    })
}

#[tokio::test]
async fn the_desk_is_the_stewards_though_a_housemate_is_recovered_first() {
    let valley = unpack("1");
    let (client, ann, _) = desk_recovered_by_ann(&valley, "Ada").await;
    assert_eq!(refusals_of_desk(&ann).await, [Some(423); 2]);

    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    assert_eq!(refusals_of_desk(&ann).await, [Some(423); 2]);
    assert_eq!(refusals_of_desk(&unlock(&client, "Cy").await).await, [None; 2]);
    // `harrow keys steward` asks for the PIN of whoever is listed first.
    assert_eq!(get(&client, "/v1/household").await["members"][0]["member"], "Cy");
}

#[tokio::test]
async fn a_housemate_who_is_recovered_first_plants_nothing_in_the_desk_by_a_backup() {
    let valley = unpack("1");
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    let mut forged = Writes::default();
    AMENDMENTS.put(&mut forged, &9, &freeze(&charter));
    harrow_steward::desk::QUEUE.put(&mut forged, &(charter.edition() + 1), &freeze(&charter));
    Table::new(0x79).put(&mut forged, &(), &u32::MAX);
    assert_eq!(planted_by_ann(forged, &ann, &client, &charter).await, Disk::new());
}

/// Ann is made the first member of Bruno's handset, so that no PIN stands in her way.
#[tokio::test]
async fn the_stewards_key_opens_no_desk_for_another_household() {
    let valley = unpack("1");
    let (client, ann, mut charter) = desk_recovered_by_ann(&valley, "Bruno").await;
    assert!(refusals_of_desk(&ann).await.iter().all(Option::is_some));
    for membership in [Membership::Leaving, Membership::Left] {
        let change = Change::Membership { member: charter.named("Bruno").unwrap(), membership };
        charter = charter.amended(&Amendment::sign(change, &steward(), &charter), &Pairings).unwrap();
    }
    client.visit().upload::<Value>("/v1/household/charter", charter.to_file()).await.unwrap();
    assert_eq!(refusals_of_desk(&ann).await, [Some(403); 2]);
}

/// Cy's key was made from their words, and their account has been moved since.
#[tokio::test]
async fn the_stewards_words_alone_bring_back_the_desk_on_a_blank_handset_or_a_housemates() {
    let (blank, shared) = (unpack("1"), unpack("1"));
    let (housemates, _, mut charter) = desk_recovered_by_ann(&shared, "Ada").await;
    let (cy, words) = (charter.named("Cy").unwrap(), Words([8; 32]));
    let key = Secret::from_seed(&charter.next_steward_seed(cy, &words));
    let handover = Change::HandOver(Successor::sign(HandsetId(0), &key, &charter));
    for (change, signer) in
        [(handover, &steward()), (Change::Move(Move::sign(cy, 1, &words, &charter)), &key)]
    {
        charter = charter.amended(&Amendment::sign(change, signer, &charter), &Pairings).unwrap();
    }
    assert_eq!(charter.steward_seed_from(charter.named("Ann").unwrap(), &Words([7; 32])), None);

    housemates.visit().upload::<Value>("/v1/household/charter", charter.to_file()).await.unwrap();
    housemates.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    assert_eq!(refusals_of_desk(&unlock(&housemates, "Cy").await).await, [None; 2]);
    assert_eq!(refusals_of_desk(&recover_cy(&blank, &charter, Vec::new()).await).await, [None; 2]);
}

/// With the words of each of these [claims](claim).
async fn recover(client: &Client, claims: &[u8], backup: Vec<u8>) {
    for &words in claims {
        client.post::<Value>("/v1/recovery/words", &claim(words)).await.unwrap();
    }
    client.visit().upload::<Value>("/v1/recovery/finish", backup).await.unwrap();
    let deadline = Deadline::start();
    while client.status().await.is_err() {
        deadline.pause().await;
    }
}

async fn recover_cy(valley: &TempDir, charter: &Charter, backup: Vec<u8>) -> Visit {
    with_steward(valley);
    let client = blank_payee(valley, charter).await;
    recover(&client, &[8], backup).await;
    unlock(&client, "Cy").await
}

#[tokio::test]
async fn a_backup_brings_back_a_random_stewards_key_for_the_steward_and_for_no_housemate() {
    let valley = unpack("1");
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    let list = r#"[{ "name": "Jo", "home": "farm", "limit": 5 }]"#;
    std::fs::write(client.0.path().join("expected.json"), list).unwrap();
    let has_key = |file: &[u8]| {
        let seeds = [(charter.named("Ann").unwrap(), vec![Words([7; 32]).seed(0)])].into();
        let rows = backup::open(file.to_vec(), charter.id, &seeds).unwrap().rows;
        rows.iter().any(|(_, row)| row.windows(32).any(|bytes| bytes == [100; 32]))
    };
    assert!(!has_key(&ann.download("/v1/backup").await.unwrap()));
    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    let file = ann.download("/v1/backup").await.unwrap().to_vec();
    assert!(!has_key(&file));

    let (at_once, later) = (unpack("1"), unpack("1"));
    let cy = recover_cy(&at_once, &charter, file.clone()).await;
    assert_eq!(refusals_of_desk(&cy).await, [None; 2]);
    assert_eq!(expected::read(&cy.folder).unwrap()[0].name, "Jo");

    let cy = recover_cy(&later, &charter, Vec::new()).await;
    let (mut planted, mut rows) = (Writes::default(), Disk::new());
    Table::new(0x6e).put(&mut planted, &charter.named("Cy").unwrap(), &(vec![[9u8; 32]], Vec::<u8>::new()));
    planted.apply_to(&mut rows);
    cy.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    cy.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    assert!(cy.folder.steward_keys().unwrap().is_empty());
    cy.upload::<Value>("/v1/backup", file).await.unwrap();
    assert_eq!(refusals_of_desk(&cy).await, [None; 2]);
}
