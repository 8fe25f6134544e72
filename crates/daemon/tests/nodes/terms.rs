//! A handset that may have missed an amendment.

use std::time::{Duration, Instant};

use harrow_charter::signature::Pairings;
use harrow_daemon::{run_handset, write_charter};
use serde_json::{Value, json};

use crate::support::{folder, freeze, get, start, unpack, with_steward};

/// No relay is in reach, so a handset that asks for amendments waits all of this.
const ANSWER_WAIT: Duration = Duration::from_secs(8);

/// It has just started, so it cannot yet tell that the payment will be refused.
#[tokio::test]
async fn a_handset_with_an_unchecked_balance_asks_for_amendments_too() {
    let valley = unpack("1");
    with_steward(&valley);
    let ada = start(folder(&valley, "payer"), run_handset).await;
    assert_eq!(get(&ada, "/v1/account").await["checked"], false);
    let (began, payment) = (Instant::now(), json!({ "id": 71, "payee": "Bruno", "amount": 9_000_000 }));
    assert_eq!(ada.post::<Value>("/v1/payments", &payment).await.unwrap()["state"], "pending");
    assert!(began.elapsed() >= ANSWER_WAIT);
}

/// Bruno is frozen, as far as his handset knows. Each repeat overtakes a new payment that was begun before it.
#[tokio::test]
async fn a_repeated_refund_or_payment_has_its_first_answer_and_waits_for_no_relay() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let charter = charter.amended(&freeze(&charter), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let refund = json!({ "payer": "Ada", "seq": get(&bruno, "/v1/takings").await[0]["seq"] });
    let [old, new] = [71, 72].map(|id| json!({ "id": id, "payee": "Ada", "amount": 1 }));
    let make = async || {
        let (refund, old) = tokio::join!(
            bruno.post::<Value>("/v1/refunds", &refund),
            bruno.post::<Value>("/v1/payments", &old)
        );
        [refund, old].map(|it| it.map(|it| [it["id"].clone(), it["state"].clone()]).unwrap())
    };
    let first = make().await;
    assert!(first.iter().all(|[_, state]| state == "pending"), "{first:?}");
    let repeat = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        make().await
    };
    tokio::select! {
        again = repeat => assert_eq!(again, first),
        _ = bruno.post::<Value>("/v1/payments", &new) => panic!("a repeat has waited for a relay"),
    }
}

#[tokio::test]
async fn a_payment_that_waits_for_its_terms_can_be_released() {
    let valley = unpack("1");
    with_steward(&valley);
    let ada = start(folder(&valley, "payer"), run_handset).await;
    let payment = json!({ "id": 71, "payee": "Bruno", "amount": 9_000_000 });
    let release = async {
        tokio::time::sleep(ANSWER_WAIT / 2).await;
        ada.post::<Value>("/v1/payments/71/release", &()).await
    };
    let (made, released) = tokio::join!(ada.post::<Value>("/v1/payments", &payment), release);
    let released = released.unwrap();
    // With no `start` it may repeat a request that a lost disk has signed.
    assert_eq!((&released["release_asked"], &released["release"]), (&json!(true), &json!("unsure")));
    assert_eq!(made.unwrap()["id"], 71);
    assert_eq!(get(&ada, "/v1/payments/71").await["release_asked"], true);
}
