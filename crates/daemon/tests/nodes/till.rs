//! Sales, takings and refunds.

use std::time::Duration;

use harrow_base::Time;
use harrow_base::disk::{Table, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Move};
use harrow_daemon::{Store, run_handset, write_charter};
use harrow_node::pairing::SALES;
use harrow_node::{SALES_KEPT, Taking, Trouble};
use serde_json::{Value, json};

use crate::support::{
    AMENDMENTS, claim, folder, get, handover, join, join_household, rows_of, start, steward, unlock, unpack,
    with_steward,
};

/// The day's total and its count of lines, just after an upgrade, if the till's only taking came under a date so many days ahead.
async fn today_with(days_ahead: u64) -> [Value; 2] {
    type Held = (Taking, u32, u64, Time, bool, bool);
    const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);
    let valley = unpack("1");
    let payee = folder(&valley, "payee");
    let (rows, mut writes) = (rows_of(&payee), Writes::default());
    for (key, mut row) in TAKINGS.load::<Vec<_>>(&rows).unwrap() {
        row.3 += Duration::from_secs(days_ahead * 86_400);
        TAKINGS.put(&mut writes, &key, &row);
    }
    Store::open(&payee.database()).unwrap().keep(&writes).unwrap();
    let payee = start(payee, run_handset).await;
    [
        get(&payee, "/v1/till").await["total"].take(),
        get(&payee, "/v1/statement?today=true").await["count"].take(),
    ]
}

/// The relays' date was ahead when it came, and has been put right.
#[tokio::test]
async fn a_taking_that_is_dated_ahead_is_not_counted_on_every_day_until_then() {
    for (days_ahead, today) in [(0, [320, 1]), (3, [0, 0])] {
        assert_eq!(today_with(days_ahead).await, today);
    }
}

/// As a refusal of a charter advises, a key is taken out of the file, and the machine is then built afresh.
#[tokio::test]
async fn a_sale_for_a_member_whose_key_has_been_taken_out_does_not_stop_the_handset() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), join(&charter, "Ann")].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let keys = client.0.keys().unwrap();
    client.visit().upload::<Value>("/v1/household/charter", false_one.to_file()).await.unwrap();
    client.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let visit = unlock(&client, "Ann").await;
    client.0.recover(&keys).unwrap();
    visit.upload::<Value>("/v1/household/charter", today.to_file()).await.unwrap();
    assert!(visit.post::<Value>("/v1/sales", &json!({ "id": 1, "amount": 1 })).await.is_err());
    client.status().await.unwrap();
}

/// Ann has used the id that the refund is first given. Without her key, that id looks free.
#[tokio::test]
async fn a_refund_is_not_made_again_while_the_housemate_who_took_its_id_is_away() {
    let valley = unpack("1");
    let charter = with_steward(&valley);
    let household = charter.member(charter.named("Bruno").unwrap()).handset;
    let charter = charter.amended(&join_household(&charter, "Ann", household), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let keys = bruno.0.keys().unwrap();
    bruno.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let takings = Table::<(MemberId, MemberId, u32), (Taking, u32, u64, Time, bool, bool)>::new(0x23);
    let (_, (taking, ..)) = takings.load::<Vec<_>>(&rows_of(&bruno.0)).unwrap().remove(0);
    let taken = 71;
    let payment = json!({ "id": taken, "payer": "Ann", "payee": "Ada", "amount": 0 });
    unlock(&bruno, "Ann").await.post::<Value>("/v1/payments", &payment).await.unwrap();
    let refund = json!({ "payer": "Ada", "seq": taking.seq });
    let clash = json!({ "id": taken, "payer": "Ada", "seq": taking.seq });
    assert!(bruno.post::<Value>("/v1/refunds", &clash).await.is_err());
    let first: Value = bruno.post("/v1/refunds", &refund).await.unwrap();
    assert_ne!(first["id"], taken);

    // A later charter has the machine built afresh, from the keys in the file.
    bruno.0.recover(&keys).unwrap();
    let later = charter.amended(&handover(&charter), &Pairings).unwrap();
    bruno.visit().upload::<Value>("/v1/household/charter", later.to_file()).await.unwrap();
    assert_eq!(bruno.post::<Value>("/v1/refunds", &refund).await.unwrap()["id"], first["id"]);
    assert!(bruno.post::<Value>("/v1/refunds", &clash).await.is_err());
}

/// Bruno has had 10,000 sales, and Ann none, so her count of ticks is far behind his.
#[tokio::test]
async fn a_full_till_forgets_its_own_oldest_sale_and_none_of_a_housemates() {
    let valley = unpack("1");
    let (charter, folder, mut writes) = (with_steward(&valley), folder(&valley, "payee"), Writes::default());
    let household = charter.member(charter.named("Bruno").unwrap()).handset;
    let joined = charter.amended(&join_household(&charter, "Ann", household), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &joined).unwrap();
    let (oldest, mut sale) = SALES.load::<Vec<_>>(&rows_of(&folder)).unwrap().remove(0);
    for id in 1..SALES_KEPT as u64 {
        (sale.id.0, sale.number.0) = (id, sale.number.0.wrapping_add(1));
        sale.opened_at += Duration::from_millis(1);
        SALES.put(&mut writes, &sale.id, &sale);
    }
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let bruno = start(folder, run_handset).await;
    bruno.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let ann = unlock(&bruno, "Ann").await;

    ann.post::<Value>("/v1/sales", &json!({ "id": 20_001, "amount": 450 })).await.unwrap();
    bruno.post::<Value>("/v1/sales", &json!({ "id": 20_002, "seller": "Bruno", "amount": 1 })).await.unwrap();
    assert_eq!(ann.get::<Value>("/v1/sales/20001").await.unwrap()["state"], "waiting");
    assert_eq!(get(&bruno, "/v1/sales/1").await["state"], "waiting");
    assert!(bruno.get::<Value>(&format!("/v1/sales/{}", oldest.0)).await.is_err());
}

#[tokio::test]
async fn a_guest_opens_no_sale_since_nobody_can_pay_there() {
    let valley = unpack("1");
    let folder = folder(&valley, "payee");
    let mut settings = folder.settings().unwrap();
    settings.handset.as_mut().unwrap().guest = true;
    folder.set_settings(&settings).unwrap();
    let guest = start(folder, run_handset).await;
    let answer = guest.post::<Value>("/v1/sales", &json!({ "id": 1, "amount": 450 })).await;
    assert!(answer.unwrap_err().to_string().contains("guest"));
}

#[tokio::test]
async fn a_refund_on_a_retired_key_is_turned_away_and_not_recorded() {
    let valley = unpack("1");
    let (mut charter, words) = (with_steward(&valley), Words([7; 32]));
    let member = charter.named("Bruno").unwrap();
    charter.stewardship.recovery.insert(member, words.apply().recovery);
    let moved = Amendment::sign(Change::Move(Move::sign(member, 1, &words, &charter)), &steward(), &charter);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let (folder, mut writes) = (folder(&valley, "payee"), Writes::default());
    AMENDMENTS.put(&mut writes, &1, &moved);
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let bruno = start(folder, run_handset).await;
    let (takings, before) = (get(&bruno, "/v1/takings").await, get(&bruno, "/v1/payments").await);
    for id in [None, Some(71)] {
        let refund = json!({ "id": id, "payer": "Ada", "seq": takings[0]["seq"] });
        let refusal = bruno.post::<Value>("/v1/refunds", &refund).await.unwrap_err().to_string();
        assert!(refusal.contains(&Trouble::KeyRetired { name: "Bruno".into() }.to_string()), "{refusal}");
    }
    assert_eq!(get(&bruno, "/v1/payments").await, before);
}
