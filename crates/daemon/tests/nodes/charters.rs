//! A handset is given a charter's file that goes against what it holds.

use std::fs;

use harrow_base::disk::Writes;
use harrow_charter::Charter;
use harrow_charter::signature::Pairings;
use harrow_daemon::{Snapshot, Store, run_handset};
use serde_json::{Value, json};

use crate::support::{AMENDMENTS, claim, folder, freeze, handover, join, start, unpack, with_steward};

/// A copy of the old key signs a freeze under the handover's number. One handset has heard that, and one the handover.
#[tokio::test]
async fn todays_charter_puts_right_a_handset_that_a_retired_key_misled_and_no_file_undoes_a_handover() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let (handover, rival) = (handover(&charter), freeze(&charter));
    for (name, heard, offered) in [("payer", &rival, &handover), ("payee", &handover, &rival)] {
        let (folder, mut writes) = (folder(&valley, name), Writes::default());
        fs::remove_file(folder.database()).unwrap();
        AMENDMENTS.put(&mut writes, &1, heard);
        Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
        let client = start(folder.clone(), run_handset).await;
        let file = charter.amended(offered, &Pairings).unwrap().to_file();
        let answer = client.visit().upload::<Value>("/v1/household/charter", file).await;
        assert_eq!(answer.is_ok(), *offered == handover, "{name}: {answer:?}");
        let disk = Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap();
        assert_eq!(AMENDMENTS.load::<Vec<_>>(&disk).unwrap(), [(1, handover.clone())], "{name}");
    }
}

/// The rival came in a file, as it does too when a misled handset takes a lodger's words.
#[tokio::test]
async fn todays_charter_takes_the_place_of_a_file_that_a_retired_key_signed_but_not_the_other_way_round() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), freeze(&charter)].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    for (offered, is_taken, held) in [
        (&false_one, true, &false_one),
        (&today, true, &today),
        (&false_one, false, &today),
        (&charter, true, &today),
    ] {
        let answer = client.visit().upload::<Value>("/v1/household/charter", offered.to_file()).await;
        assert_eq!(answer.is_ok(), is_taken, "{answer:?}");
        assert_eq!(client.0.charter().unwrap().amendments(), held.amendments());
    }
}

/// A handset does not start with a key that its charter does not list.
#[tokio::test]
async fn no_charter_is_taken_that_would_leave_a_handset_with_a_strangers_key() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), join(&charter, "Ann")].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let offer =
        async |it: &Charter| client.visit().upload::<Value>("/v1/household/charter", it.to_file()).await;
    offer(&false_one).await.unwrap();
    client.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let answer = offer(&today).await;
    assert!(answer.as_ref().is_err_and(|it| it.to_string().contains("the key of Ann")), "{answer:?}");
    assert_eq!(client.0.charter().unwrap().amendments(), false_one.amendments());
}

/// The handset would not start with a payment to a vacancy, and would make one to whoever has the number.
#[tokio::test]
async fn no_charter_is_taken_that_would_undo_the_admission_of_someone_whom_the_handset_has_paid() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let [false_one, others @ ..] = [join(&charter, "Ann"), handover(&charter), join(&charter, "Joe")]
        .map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let offer =
        async |it: &Charter| client.visit().upload::<Value>("/v1/household/charter", it.to_file()).await;
    offer(&false_one).await.unwrap();
    client.post::<Value>("/v1/payments", &json!({ "id": 71, "payee": "Ann", "amount": 1 })).await.unwrap();
    for other in &others {
        let answer = offer(other).await;
        assert!(answer.as_ref().is_err_and(|it| it.to_string().contains("admission of Ann")), "{answer:?}");
        assert_eq!(client.payments().await.unwrap().last().unwrap().payee, "Ann");
    }
}
