//! A handset is given a charter's file that goes against what it holds.

use std::fs;

use harrow_base::disk::Writes;
use harrow_charter::Charter;
use harrow_charter::signature::Pairings;
use harrow_daemon::{Snapshot, Store, run_handset};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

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

#[tokio::test]
async fn a_sound_charter_that_cannot_be_written_is_not_called_wrong() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let in_use = start(folder(&valley, "payer"), run_handset).await;
    let blank = crate::support::blank_payee(&valley, &charter).await;
    for (client, path) in [(in_use, "/v1/household/charter"), (blank, "/v1/recovery/charter")] {
        fs::create_dir(client.0.path().join("later-charter.bin.new")).unwrap();
        let answer = client.visit().upload::<Value>(path, charter.to_file()).await;
        assert!(matches!(answer, Err(harrow_daemon::ClientError::Refused { status: 507, .. })), "{answer:?}");
    }
}

#[tokio::test]
async fn words_pair_a_phone_though_the_charter_has_a_move_for_which_they_have_not_been_entered() {
    use harrow_charter::stewardship::{Amendment, Change, Move};
    let (valley, words) = (unpack("1"), harrow_charter::keys::Words([7; 32]));
    let (ada, _, charter, _) = crate::support::shared_with_ann(&valley, &[]).await;
    let moved = Change::Move(Move::sign(charter.named("Ann").unwrap(), 1, &words, &charter));
    let moved = charter.amended(&Amendment::sign(moved, &crate::support::steward(), &charter), &Pairings);
    ada.visit().upload::<Value>("/v1/household/charter", moved.unwrap().to_file()).await.unwrap();

    let wifi = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, phones) =
        (wifi.local_addr().unwrap(), harrow_daemon::phones::Phones::load(&ada.0).unwrap());
    let pairing = harrow_daemon::api::phones::Pairing {
        folder: ada.0,
        phones: phones.into(),
        address: Some(address),
        identity: None,
    };
    tokio::spawn(harrow_daemon::connections::serve(
        wifi,
        harrow_daemon::api::for_phones(axum::Router::new(), pairing.into()),
        None,
    ));
    for (whose, status) in [(7, 200), (8, 403)] {
        let body = json!({ "name": "mine", "words": claim(whose)["words"] }).to_string();
        let request = format!(
            "POST /v1/pair HTTP/1.1\r\nHost: {address}\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let (mut phone, mut answer) = (tokio::net::TcpStream::connect(address).await.unwrap(), [0; 12]);
        phone.write_all(request.as_bytes()).await.unwrap();
        phone.read_exact(&mut answer).await.unwrap();
        assert_eq!(String::from_utf8_lossy(&answer), format!("HTTP/1.1 {status}"));
    }
}

#[test]
fn damaged_pins_are_not_replaced_while_the_charter_lacks_one_of_the_household() {
    let valley = unpack("14");
    let folder = folder(&valley, "payer");
    let [keys, pins] = ["keys.toml", "pins.json"].map(|name| folder.path().join(name));
    fs::write(&keys, format!("{}Lou = \"{}\"\n", fs::read_to_string(&keys).unwrap(), "07".repeat(32)))
        .unwrap();
    fs::write(&pins, "").unwrap();
    let refusal = format!("{:#}", run_handset(&folder).unwrap_err());
    assert!(refusal.contains("the key of Lou"), "{refusal}");
    assert_eq!(fs::read_to_string(&pins).unwrap(), "", "Lou would have no PIN");
}
