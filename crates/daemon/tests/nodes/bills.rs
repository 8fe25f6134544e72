//! The bills that an earlier release kept only as texts.

use harrow_base::disk::{Table, Writes};
use harrow_base::{Duration, Time};
use harrow_charter::{MemberId, Tenure};
use harrow_daemon::{Store, run_handset};
use serde_json::{Value, json};

use crate::exchanges::Exchange;
use crate::support::{rows_of, start};

/// Its reader and writer, when it came, its folder and words, and what orders it, as format 16 has them.
type Stored = ([MemberId; 2], Time, u8, String, Option<()>, Tenure, Option<Duration>, Option<()>);
const INBOX: Table<u64, Stored> = Table::new(0x32);

#[tokio::test]
async fn bills_that_are_only_texts_become_records_which_outlast_them() {
    let exchange = Exchange::unpack("16-market");
    let (folder, mut writes) = (exchange.folder("bob"), Writes::default());
    let pair = ["bob", "sam"].map(|name| folder.charter().unwrap().named(name).unwrap());
    let texts = [
        "Bill: please pay 30.00 for Firewood (sale 281474976710701)",
        "Bill: please pay 7.00 for A slip (sale 281474976710702)",
        "Someone else has paid 5.00 of 30.00 (sale 281474976710701)",
        "Someone else has paid 12.00 of 30.00 (sale 281474976710701)",
        "Cancelled: do not pay 7.00 (sale 281474976710702)",
    ];
    for (number, body) in (9000..).zip(texts) {
        INBOX.put(
            &mut writes,
            &number,
            &(pair, Time::ZERO, 0, body.into(), None, Tenure::default(), None, None),
        );
    }
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let handset = start(folder, run_handset).await;
    let bob = exchange.unlock(&handset, "bob").await;
    let deletion = json!({ "to": "deleted", "received": Vec::from_iter(9000..9005) });
    assert_eq!(bob.post::<Value>("/v1/texts/move", &deletion).await.unwrap()["moved"], 5);

    let bills = bob.get::<Value>("/v1/bills").await.unwrap()["to_pay"].take();
    assert_eq!(
        [&bills[0]["owed"], &bills[0]["note"], &bills[1]],
        [&json!(1800), &json!("Firewood"), &Value::Null]
    );
    let is_saved =
        |note: &str| rows_of(&handset.0).iter().any(|(_, row)| String::from_utf8_lossy(row).contains(note));
    assert_eq!(["Firewood", "A slip"].map(is_saved), [true, false]);
}
