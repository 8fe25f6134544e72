//! What a handset says of its texts.

use harrow_base::Time;
use harrow_base::disk::{Table, Writes};
use harrow_charter::MemberId;
use harrow_daemon::{Store, run_handset};
use harrow_node::{Notice, Text};
use serde_json::{Value, json};

use crate::support::{folder, get, start, unpack};

#[tokio::test]
async fn no_text_is_on_its_way_while_the_modem_is_unplugged() {
    let valley = unpack("1");
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let text = json!({ "id": 71, "recipient": "Ada", "body": "Plenty" });
    let written = bruno.post::<Value>("/v1/texts", &text).await.unwrap();
    assert_eq!(get(&bruno, "/v1/account").await["radio_answering"], false);
    let listed = get(&bruno, "/v1/texts?last=1").await;
    assert_eq!([&written["on_its_way"], &listed[0]["on_its_way"]], [false, false]);
}

#[tokio::test]
async fn the_feed_marks_the_texts_that_the_inbox_does() {
    let valley = unpack("1");
    let (folder, mut writes) = (folder(&valley, "payee"), Writes::default());
    let (pair, origin, at, body) = ((1u32, 0u32), (7u32, 0u64), Time::from_secs(5), String::from("Old"));
    Table::new(0x32).put(&mut writes, &9u64, &(pair, at, 0u8, body.clone(), Some(origin), [0u8; 4]));
    Table::new(0x38).put(&mut writes, &(pair, origin), &());
    let notice = Notice::Stored(Text { sender: MemberId(0), recipient: MemberId(1), body });
    Store::open(&folder.database()).unwrap().save(&writes, at, &[notice]).unwrap();
    let bruno = start(folder, run_handset).await;
    for list in [get(&bruno, "/v1/inbox").await, get(&bruno, "/v1/feed").await["notices"].take()] {
        let texts = list.as_array().unwrap().iter().filter(|it| it["body"].is_string());
        assert_eq!(Vec::from_iter(texts.map(|it| &it["unordered"])), [false, true], "{list}");
    }
}
