//! What an account and its statement say of payments that are pending, or that another disk made.

use harrow_base::Time;
use harrow_base::disk::{Table, Writes};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Membership};
use harrow_daemon::{Store, run_handset};
use harrow_ledger::papers::{Deed, Order};
use serde_json::{Value, json};

use crate::support::{AMENDMENTS, folder, get, start, steward, unpack, with_steward};

/// Ada's payment to Bruno was receipted before these changes to his membership.
async fn state_after(changes: &[Membership]) -> Value {
    let valley = unpack("12");
    let (mut charter, payer, mut writes) =
        (with_steward(&valley), folder(&valley, "payer"), Writes::default());
    let [ada, member] = ["Ada", "Bruno"].map(|name| charter.named(name).unwrap());
    let order = Order::plain(ada, 90, Deed::Pay { payee: member, amount: 4711.try_into().unwrap() });
    Table::new(0x47).put(&mut writes, &(ada, order.seq), &(order, Time::ZERO));
    for &membership in changes {
        let amendment = Amendment::sign(Change::Membership { member, membership }, &steward(), &charter);
        AMENDMENTS.put(&mut writes, &amendment.number, &amendment);
        charter = charter.amended(&amendment, &Pairings).unwrap();
    }
    Store::open(&payer.database()).unwrap().keep(&writes).unwrap();
    let statement = get(&start(payer, run_handset).await, "/v1/statement").await;
    statement["lines"].as_array().unwrap().iter().find(|it| it["amount"] == -4711).unwrap()["state"].clone()
}

#[tokio::test]
async fn a_recovered_payment_that_was_receipted_is_completed() {
    assert_eq!(state_after(&[Membership::Leaving]).await, "completed");
}

#[tokio::test]
async fn and_stays_so_once_its_payee_has_left() {
    let state = state_after(&[Membership::Leaving, Membership::Left]).await;
    assert_eq!(state, "completed", "it is no longer completed");
}

/// With no radio all three stay pending. The second is more than Ada has.
#[tokio::test]
async fn a_pending_payment_that_cannot_be_afforded_sets_nothing_aside() {
    let valley = unpack("15");
    let payer = start(folder(&valley, "payer"), run_handset).await;
    let room = get(&payer, "/v1/account").await["room"].as_i64().unwrap();
    for (id, amount) in [(71, 100), (72, room), (73, 50)] {
        payer
            .post::<Value>("/v1/payments", &json!({ "id": id, "payee": "Bruno", "amount": amount }))
            .await
            .unwrap();
    }
    let account = get(&payer, "/v1/account").await;
    assert_eq!([&account["room"], &account["set_aside"], &account["pending"]], [room - 150, 150, room + 150]);
}
