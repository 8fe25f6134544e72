//! What arrives late says when it was made.

use harrow_base::Duration;
use harrow_base::disk::{Table, Writes};
use harrow_daemon::{Store, run_handset};
use harrow_ledger::wallet::Held;

use crate::support::{folder, get, start, unpack};

const TAKINGS: Table<(u32, u32, u32), Held> = Table::new(0x23);

/// How long before its arrival the statement and the receipt date a taking that came so long after its stamp.
async fn lead_s(late_by: Duration) -> [Option<f64>; 2] {
    let valley = unpack("15");
    let (payee, mut writes) = (folder(&valley, "payee"), Writes::default());
    let store = Store::open(&payee.database()).unwrap();
    for (key, held) in TAKINGS.load::<Vec<_>>(&store.disk().unwrap()).unwrap() {
        TAKINGS.put(&mut writes, &key, &Held { received_on: held.stamp.time() + late_by, ..held });
    }
    store.keep(&writes).unwrap();
    drop(store);
    let bruno = start(payee, run_handset).await;
    let statement = get(&bruno, "/v1/statement").await;
    let line = statement["lines"].as_array().unwrap().iter().find(|it| it["seq"].is_u64()).unwrap();
    let receipt =
        get(&bruno, &format!("/v1/receipt?payer={}&seq={}", line["with"].as_str().unwrap(), line["seq"]))
            .await;
    [line, &receipt].map(|it| Some((line["at_s"].as_f64().unwrap() - it["stamped_s"].as_f64()?).round()))
}

#[tokio::test]
async fn a_late_taking_has_the_time_on_its_certificate_and_a_prompt_one_has_none() {
    assert_eq!(lead_s(Duration::from_secs(3 * 3600)).await, [Some(10_800.0); 2]);
    assert_eq!(lead_s(Duration::from_secs(600)).await, [None; 2]);
}

/// The date that the statement gives a taking after this edit, if it is among that date's lines and sums.
async fn date_after(edit: impl Fn(&mut Held)) -> String {
    let valley = unpack("15");
    let (payee, mut writes) = (folder(&valley, "payee"), Writes::default());
    let store = Store::open(&payee.database()).unwrap();
    for (key, mut held) in TAKINGS.load::<Vec<_>>(&store.disk().unwrap()).unwrap() {
        edit(&mut held);
        TAKINGS.put(&mut writes, &key, &held);
    }
    store.keep(&writes).unwrap();
    drop(store);
    let bruno = start(payee, run_handset).await;
    let whole = get(&bruno, "/v1/statement").await;
    let line = whole["lines"].as_array().unwrap().iter().find(|it| it["seq"].is_u64()).unwrap();
    let date = &line["local_time"].as_str().unwrap()[..10];
    let day = get(&bruno, &format!("/v1/statement?first_day={date}&last_day={date}")).await;
    assert!(day["lines"].as_array().unwrap().contains(line), "{day}");
    assert!(day["summary"]["paid_in"].as_i64() >= line["amount"].as_i64(), "{day}");
    date.into()
}

#[tokio::test]
async fn a_taking_stays_in_its_month_though_the_clock_was_wrong_or_it_was_fetched_again_later() {
    const YEARS: Duration = Duration::from_secs(9000 * 86_400);
    let date = date_after(|_| ()).await;
    assert_eq!(date_after(|held| held.taking.received_at += YEARS).await, date);
    let fetched_again = |held: &mut Held| {
        held.taking.received_at += YEARS;
        (held.received_on, held.is_recovered) = (held.received_on + YEARS, true);
    };
    assert_eq!(date_after(fetched_again).await, date);
}
