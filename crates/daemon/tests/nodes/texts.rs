//! What a handset says of its texts.

use harrow_daemon::run_handset;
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
