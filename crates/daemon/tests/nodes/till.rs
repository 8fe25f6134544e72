//! Sales, takings and refunds.

use std::time::Duration;

use harrow_base::Time;
use harrow_base::disk::{Table, Writes};
use harrow_charter::MemberId;
use harrow_charter::keys::Words;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Move};
use harrow_daemon::{Store, run_handset, write_charter};
use harrow_node::pairing::{SALES, Sums};
use harrow_node::{Day, SALES_KEPT, Taking, Trouble};
use jiff::Timestamp;
use serde_json::{Value, json};

use crate::support::{
    AMENDMENTS, claim, folder, get, handover, join, join_household, rows_of, start, steward, unlock, unpack,
    with_steward,
};

/// With its stamp, tick and date, whether it was recovered, and whether it may be refunded already.
type Held = (Taking, u32, u64, Time, bool, bool);
const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);

/// The day's total and its count of lines, just after an upgrade, if the till's only taking came under a date so many days ahead.
async fn today_with(days_ahead: u64) -> [Value; 2] {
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

/// The till's one taking is repeated at each of these hours of the relays' time, and each may be an old one that a recovery
/// has just brought back. Gives their dates in that zone, and the till's answer for the date at 49 hours.
async fn date_with(ended: Option<Day>, takings: &[(u64, bool)], zone: &str) -> (Vec<String>, Value) {
    const WHOLE_FROM: Table<MemberId, Time> = Table::new(0x63);
    const ENDED_DAYS: Table<(MemberId, Time), Day> = Table::new(0x61);
    let valley = unpack("1");
    let (payee, mut writes) = (folder(&valley, "payee"), Writes::default());
    let ((own, payer, _), (taking, _, tick, ..)) =
        TAKINGS.load::<Vec<_>>(&rows_of(&payee)).unwrap().remove(0);
    // Its clock then reads 130 hours.
    let mut settings = payee.settings().unwrap();
    settings.clock.start_unix_s -= 4 * 86_400;
    payee.set_settings(&settings).unwrap();
    let date_at = |hours: u64| {
        let unix_s = settings.clock.start_unix_s + hours * 3600 - settings.clock.start_reading_s as u64;
        Timestamp::from_second(unix_s as i64).unwrap().in_tz(zone).unwrap().date().to_string()
    };
    ended.iter().for_each(|day| ENDED_DAYS.put(&mut writes, &(own, day.began_on), day));
    for (seq, &(hours, is_recovered)) in (0..).zip(takings) {
        let on = Time::from_secs(hours * 3600);
        let row = (Taking { seq, ..taking.clone() }, 0, tick - 9 + u64::from(seq), on, is_recovered, false);
        TAKINGS.put(&mut writes, &(own, payer, seq), &row);
        if is_recovered {
            WHOLE_FROM.put(&mut writes, &own, &on);
        }
    }
    Store::open(&payee.database()).unwrap().keep(&writes).unwrap();
    let day =
        get(&start(payee, run_handset).await, &format!("/v1/till?date={}&zone={zone}", date_at(49))).await;
    (takings.iter().map(|it| date_at(it.0)).collect(), day)
}

#[tokio::test]
async fn a_date_that_has_a_day_may_be_short_if_a_recovery_has_brought_takings_that_no_day_counts() {
    let on = Time::from_secs(49 * 3600);
    let ended = Day {
        began_on: on,
        dated_on: on,
        ended_on: Some(on),
        may_be_incomplete: false,
        lines: Vec::new(),
        dropped: [(on, Sums { count: 1, total: 100, ..Sums::default() })].into(),
    };
    for is_recovered in [false, true] {
        let (_, day) = date_with(Some(ended.clone()), &[(125, is_recovered)], "UTC").await;
        assert_eq!([&day["total"], &day["may_be_incomplete"]], [&json!(100), &json!(is_recovered)]);
    }
}

/// The till is unchecked, and its disk is known to be old.
#[tokio::test]
async fn a_date_with_no_day_may_be_short_though_an_old_disk_has_an_earlier_day() {
    let (on, (lines, dropped)) = (Time::from_secs(3600), Default::default());
    let ended =
        Day { began_on: on, dated_on: on, ended_on: Some(on), may_be_incomplete: false, lines, dropped };
    let (_, day) = date_with(Some(ended), &[(125, false)], "UTC").await;
    assert_eq!([&day["total"], &day["may_be_incomplete"]], [&json!(0), &json!(true)]);
}

/// Both takings are in one of the relays' days, and at least one of these zones has its midnight between them.
#[tokio::test]
async fn a_date_has_only_its_own_takings_in_a_zone_whose_midnight_is_not_the_exchanges() {
    for zone in ["UTC", "Etc/GMT-12"] {
        let (dates, day) = date_with(None, &[(49, false), (71, false)], zone).await;
        let listed = day["count"].as_u64().unwrap() as usize;
        let due = dates.iter().filter(|&it| *it == dates[0]).count();
        assert!(listed >= due);
        assert_eq!(listed, due, "a taking is listed under the date before");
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
async fn repeating_a_request_that_has_lapsed_sends_no_cancellation() {
    let valley = unpack("1");
    let (folder, mut writes) = (folder(&valley, "payee"), Writes::default());
    let (_, mut sale) = SALES.load::<Vec<_>>(&rows_of(&folder)).unwrap().remove(0);
    (sale.id.0, sale.number.0, sale.cancelled_at) = (9, 9, Some(sale.opened_at));
    sale.customer = folder.charter().unwrap().named("Ada");
    SALES.put(&mut writes, &sale.id, &sale);
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let bruno = start(folder, run_handset).await;
    let count = async || get(&bruno, "/v1/texts").await.as_array().unwrap().len();
    let before = count().await;
    let repeat = json!({ "id": 9, "amount": sale.amount.hundredths(), "customer": "Ada", "note": sale.note });
    assert_eq!(bruno.post::<Value>("/v1/sales", &repeat).await.unwrap()["state"], "cancelled");
    assert_eq!(count().await, before);
}

/// A file's name counts the commits. The handset makes some unasked, so the least of several tries is taken.
#[tokio::test]
async fn no_crash_can_part_a_request_or_its_cancellation_from_its_text() {
    let valley = unpack("1");
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let commits = || {
        let mut names = bruno.0.path().read_dir().unwrap().map(|it| it.unwrap().file_name());
        names.find_map(|name| name.to_str()?.strip_prefix("commit-")?.parse::<u64>().ok())
    };
    let mut counts = [Vec::new(), Vec::new()];
    for id in 1..10 {
        let sale = json!({ "id": id, "amount": 450, "customer": "Ada" });
        for (path, counts) in ["/v1/sales".into(), format!("/v1/sales/{id}/cancel")].iter().zip(&mut counts) {
            let before = commits();
            bruno.post::<Value>(path, &sale).await.unwrap();
            counts.extend(commits().zip(before).map(|(after, before)| after - before));
        }
    }
    assert_eq!(counts.map(|it| it.into_iter().min()), [Some(1); 2]);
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
