//! An office stays with the member who was given it, whoever else of their household comes or goes.

use harrow_daemon::Store;
use harrow_steward::desk::{AUDITS, reckon};

use super::*;

const RANDOM_SEED: [u8; 32] = [101; 32];

fn after(charter: Charter, signer: &Secret, changes: impl IntoIterator<Item = Change>) -> Charter {
    let amend = |it: Charter, change| it.amended(&Amendment::sign(change, signer, &it), &Pairings).unwrap();
    changes.into_iter().fold(charter, amend)
}

fn departure(charter: &Charter, name: &str) -> [Change; 2] {
    let member = charter.named(name).unwrap();
    [Membership::Leaving, Membership::Left].map(|membership| Change::Membership { member, membership })
}

fn handed_to(handset: u32, key: &Secret, charter: Charter) -> Charter {
    let handover = Change::HandOver(Successor::sign(HandsetId(handset), key, &charter));
    after(charter, &steward(), [handover])
}

async fn give(client: &Client, charter: &Charter) {
    client.visit().upload::<Value>("/v1/household/charter", charter.to_file()).await.unwrap();
}

#[tokio::test]
async fn a_housemate_who_comes_back_does_not_take_the_desk() {
    let (valley, key) = (unpack("1"), Secret::from_seed(&RANDOM_SEED));
    let (client, _, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    let ada_returns = Change::Membership { member: MemberId(0), membership: Membership::Staying };
    client.0.set_steward_key(&RANDOM_SEED).unwrap();
    give(&client, &after(handed_to(0, &key, charter), &key, [ada_returns])).await;
    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    let cy = unlock(&client, "Cy").await;
    assert_eq!(refusals_of_desk(&cy).await, [None; 2]);
    let log = cy.get::<Value>("/v1/steward").await.unwrap()["amendments"].take();
    let handover = log.as_array().unwrap().iter().find(|it| it["kind"] == "hand-over").unwrap();
    assert_eq!(handover["name"], "Cy");

    let slip = cy.post::<Value>("/v1/succession", &()).await.unwrap()["slip"].take();
    let heir: Value = cy.post("/v1/steward/successor", &json!({ "slip": slip })).await.unwrap();
    assert_eq!(heir["member"], "Cy", "a change of key would give the desk away");
}

#[tokio::test]
async fn the_housemate_of_a_deputy_who_has_left_cannot_take_over() {
    let valley = unpack("1");
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Bruno").await;
    let deputy = Successor::sign(HandsetId(1), &Secret::from_seed(&RANDOM_SEED), &charter);
    let changes = [Change::Deputy(Some(deputy))].into_iter().chain(departure(&charter, "Bruno"));
    client.0.set_steward_key(&RANDOM_SEED).unwrap();
    give(&client, &after(charter, &steward(), changes)).await;
    let answer = ann.post::<Value>("/v1/succession/take-over", &()).await;
    assert!(matches!(answer, Err(ClientError::Refused { status: 403, .. })), "{answer:?}");
}

/// Release 0.4.0 let a steward leave a shared handset with no handover.
#[tokio::test]
async fn a_steward_who_left_in_office_brings_the_key_back_by_their_backup_or_their_words() {
    for is_random in [true, false] {
        let (valley, blank) = (unpack("1"), unpack("1"));
        let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
        let from_words = charter.next_steward_seed(charter.named("Cy").unwrap(), &Words([8; 32]));
        let seed = if is_random { RANDOM_SEED } else { from_words };
        let charter = handed_to(0, &Secret::from_seed(&seed), charter);
        client.0.set_steward_key(&seed).unwrap();
        give(&client, &charter).await;
        client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
        let backup = if is_random { ann.download("/v1/backup").await.unwrap().to_vec() } else { Vec::new() };

        with_steward(&blank);
        let leaving = departure(&charter, "Cy");
        let client = blank_payee(&blank, &after(charter, &Secret::from_seed(&seed), leaving)).await;
        recover(&client, &[7, 8], backup).await;
        assert_eq!(refusals_of_desk(&unlock(&client, "Ann").await).await, [None; 2], "random: {is_random}");
    }
}

#[tokio::test]
async fn a_steward_who_is_leaving_hands_over_to_a_housemate() {
    let valley = unpack("1");
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    assert!(ann.post::<Value>("/v1/succession", &()).await.is_err());
    let [leaving, _] = departure(&charter, "Cy");
    give(&client, &after(charter, &steward(), [leaving])).await;
    let offer = json!({ "slip": ann.post::<Value>("/v1/succession", &()).await.unwrap()["slip"] });
    let cy = unlock(&client, "Cy").await;
    assert_eq!([refusals_of_desk(&cy).await, refusals_of_desk(&ann).await], [[None; 2], [Some(423); 2]]);
    assert_eq!(cy.post::<Value>("/v1/steward/hand-over", &offer).await.unwrap()["name"], "Ann");
    assert_eq!([refusals_of_desk(&cy).await, refusals_of_desk(&ann).await], [[Some(423); 2], [None; 2]]);
}

/// Whoever would be appointed when the backup is saved.
#[tokio::test]
async fn a_backup_seals_an_offered_key_for_the_member_who_made_it() {
    for steward_stays in [false, true] {
        let valley = unpack("1");
        let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
        client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
        let ([leaving, _], member) = (departure(&charter, "Cy"), charter.named("Cy").unwrap());
        let charter = after(charter, &steward(), [leaving]);
        give(&client, &charter).await;
        ann.post::<Value>("/v1/succession", &json!({ "words": claim(7)["words"] })).await.unwrap();
        let staying = Change::Membership { member, membership: Membership::Staying };
        give(&client, &after(charter.clone(), &steward(), steward_stays.then_some(staying))).await;

        let file = ann.download("/v1/backup").await.unwrap().to_vec();
        let keys = [[100; 32], charter.next_steward_seed(charter.named("Ann").unwrap(), &Words([7; 32]))];
        let opened_by = |(name, words)| {
            let seeds = [(charter.named(name).unwrap(), vec![Words([words; 32]).seed(0)])].into();
            let rows = backup::open(file.clone(), charter.id, &seeds).unwrap().rows;
            keys.map(|key| rows.iter().any(|(_, row)| row.windows(32).any(|it| it == key)))
        };
        assert_eq!([("Cy", 8), ("Ann", 7)].map(opened_by), [[true, false], [false, true]]);
    }
}

#[tokio::test]
async fn the_audits_stay_readable_to_the_steward_who_made_them_and_to_no_housemate() {
    assert_only_ada_reads_her_audits(false).await;
}

#[tokio::test]
async fn and_so_once_that_steward_has_left() {
    assert_only_ada_reads_her_audits(true).await;
}

/// The handset has erased the retired key, and has started again.
async fn assert_only_ada_reads_her_audits(has_left: bool) {
    let valley = unpack("1");
    let mut charter = with_steward(&valley);
    charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    let charter = handed_to(1, &Secret::from_seed(&RANDOM_SEED), charter);
    harrow_daemon::write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let (folder, mut audits) = (folder(&valley, "payer"), Writes::default());
    AUDITS.put(&mut audits, &1, &reckon(&charter, true, &[], &[].into(), [].into_iter()));
    Store::open(&folder.database()).unwrap().keep(&audits).unwrap();

    let client = crate::support::start(folder, harrow_daemon::run_handset).await;
    client.post::<Value>("/v1/pin", &json!({ "member": "Ada", "new_pin": "2580" })).await.unwrap();
    client.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let (ada, ann) = (unlock(&client, "Ada").await, unlock(&client, "Ann").await);
    assert_eq!(refusals_of_desk(&ada).await, [Some(403); 2]);
    if has_left {
        let leaving = departure(&charter, "Ada");
        give(&client, &after(charter, &Secret::from_seed(&RANDOM_SEED), leaving)).await;
    }
    assert_eq!(ada.get::<Value>("/v1/steward/audits").await.unwrap()[0]["number"], 1);
    assert!(!ada.download("/v1/steward/journal").await.unwrap().is_empty());
    assert!(ann.download("/v1/steward/journal").await.is_err());
}

#[tokio::test]
async fn housemates_never_offer_the_same_key() {
    let valley = unpack("1");
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    let last_key = || {
        let file = std::fs::read_to_string(client.0.path().join("steward.key")).unwrap();
        file.rsplit_once(':').unwrap().1.to_owned()
    };
    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    unlock(&client, "Cy").await.post::<Value>("/v1/succession", &()).await.unwrap();
    let (cys, [leaving, _]) = (last_key(), departure(&charter, "Cy"));
    give(&client, &after(charter, &steward(), [leaving])).await;
    ann.post::<Value>("/v1/succession", &()).await.unwrap();
    assert_ne!(last_key(), cys);
}
