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
