//! Days, statements and exports keep to the valley's civil dates.

use harrow_base::Time;
use harrow_base::disk::{Table, Writes};
use harrow_charter::MemberId;
use harrow_daemon::{Clock, Store, run_handset};
use harrow_ledger::papers::Stamp;
use harrow_ledger::wallet::Held;
use harrow_node::pairing;
use jiff::civil::date;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use crate::support::{folder, get, rows_of, start, unpack};

const ZONE: &str = "Australia/Adelaide";

/// One of the two foundings is in the other season, whenever this runs.
#[tokio::test]
async fn today_began_at_the_valleys_midnight_whichever_season_the_exchange_was_founded_in() {
    for month in [1, 7] {
        let (valley, founded) = (unpack("15"), date(2025, month, 1).in_tz(ZONE).unwrap().timestamp());
        let payee = folder(&valley, "payee");
        let (mut settings, start_unix_s) = (payee.settings().unwrap(), founded.as_second() as u64);
        settings.clock = Clock { start_unix_s, start_reading_s: 0.0, speed: 1.0, slowdown: None };
        payee.set_settings(&settings).unwrap();
        std::fs::remove_file(payee.database()).unwrap();
        let payee = start(payee, run_handset).await;
        payee.post::<Value>("/v1/zone", &json!({ "zone": ZONE })).await.unwrap();
        let since_s = get(&payee, "/v1/till").await["since_s"].as_f64().unwrap().round();
        let began = (founded + SignedDuration::from_secs_f64(since_s)).in_tz(ZONE).unwrap();
        assert_eq!(began.time(), jiff::civil::Time::midnight(), "founded in month {month}");
    }
}

#[tokio::test]
async fn a_recovered_taking_is_in_the_export_of_the_date_that_it_bears() {
    const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);
    const DAY_S: u64 = 86_400;
    let valley = unpack("15");
    let (payee, mut writes) = (folder(&valley, "payee"), Writes::default());
    let (key, mut held) = TAKINGS.load::<Vec<_>>(&rows_of(&payee)).unwrap().remove(0);
    let (made, came) = (Time::from_secs(50 * DAY_S), Time::from_secs(52 * DAY_S));
    (held.stamp, held.received_on, held.taking.received_at) = (Stamp::at(made), came, came);
    held.is_recovered = true;
    TAKINGS.put(&mut writes, &key, &held);
    // A blank handset has no sales.
    writes.0.extend(rows_of(&payee).take_table(pairing::TABLE).into_iter().map(|(key, _)| (key, None)));
    Store::open(&payee.database()).unwrap().keep(&writes).unwrap();
    let clock = payee.settings().unwrap().clock;
    let payee = start(payee, run_handset).await;
    payee.post::<Value>("/v1/zone", &json!({ "zone": ZONE })).await.unwrap();
    for (time, lines) in [(made, 1), (came, 0)] {
        let date = Timestamp::try_from(clock.date(time.as_secs_f64())).unwrap().in_tz(ZONE).unwrap().date();
        let export = payee.visit().download(&format!("/v1/statement.csv?date={date}")).await.unwrap();
        let export = String::from_utf8_lossy(&export);
        let dated = export.lines().filter(|line| line.contains(&format!("\"{date} ")));
        assert_eq!((export.lines().count() - 1, dated.count()), (lines, lines), "{export}");
    }
}
