//! A blank handset that keeps a mark, in a file that stands for its clock's RAM.

use std::fs;

use harrow_base::disk::Table;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Amount, HandsetId, MemberId};
use harrow_daemon::{run_relay, words};
use harrow_ledger::continuity::{RunTable, run_table};
use harrow_ledger::wallet::Epoch;
use serde_json::{Value, json};

use crate::deadline::Deadline;
use crate::support::{blank_payee, folder, rows_of, steward, unpack, with_steward};

const HELD: Table<MemberId, (Epoch, u32)> = run_table(RunTable::HeldEpochs);

/// Ann joins with words that the handset draws. Says whether it then runs with the account's first epoch.
async fn joins_with_no_claim(is_put_back: bool) -> bool {
    let valley = unpack("15");
    let (charter, folder) = (with_steward(&valley), folder(&valley, "payee"));
    let mut settings = folder.settings().unwrap();
    settings.mark_memory = Some("nvmem".into());
    folder.set_settings(&settings).unwrap();
    fs::write(folder.path().join("nvmem"), [0; 64]).unwrap();
    fs::remove_file(folder.database()).unwrap();
    let handset = blank_payee(&valley, &charter).await;
    let draw = async || handset.post::<Value>("/v1/recovery/application", &json!({})).await.unwrap();

    let drawn = draw().await["words"].clone();
    if is_put_back {
        let image = fs::read(folder.database()).unwrap();
        draw().await;
        fs::write(folder.database(), image).unwrap();
    }
    let (household, application) = (HandsetId(1), words::read(drawn.as_str().unwrap()).unwrap().apply());
    let (member, _) = charter.vacancies().find(|&(_, spot)| spot == charter.handset(household).home).unwrap();
    let change = Change::Join { member, household, name: "Ann".into(), limit: Amount::ZERO, application };
    let charter = charter.amended(&Amendment::sign(change, &steward(), &charter), &Pairings).unwrap();
    handset.visit().upload::<Value>("/v1/recovery/charter", charter.to_file()).await.unwrap();
    handset.post::<Value>("/v1/recovery/words", &json!({ "words": drawn, "new_pin": "2580" })).await.unwrap();
    handset.visit().upload::<Value>("/v1/recovery/finish?first=true", Vec::new()).await.unwrap();
    let deadline = Deadline::start();
    while handset.status().await.is_err() {
        deadline.pause().await;
    }
    HELD.load::<Vec<_>>(&rows_of(&folder)).unwrap() == [(member, (Epoch::NATIVE, 0))]
}

#[tokio::test]
async fn the_handset_that_drew_the_words_opens_the_account_unless_its_card_was_put_back() {
    assert!(joins_with_no_claim(false).await);
    assert!(!joins_with_no_claim(true).await);
}

#[test]
fn a_memory_that_is_missing_or_is_on_the_nodes_own_disk_is_refused() {
    let valley = unpack("15");
    let folder = folder(&valley, "relay");
    let mut settings = folder.settings().unwrap();
    settings.mark_memory = Some("nvmem".into());
    folder.set_settings(&settings).unwrap();
    assert!(format!("{:#}", run_relay(&folder).unwrap_err()).contains("name the kernel's file"));

    fs::write(folder.path().join("nvmem"), [0; 64]).unwrap();
    settings.plan = harrow_radio::Plan::eu868();
    settings.relay.as_mut().unwrap().power_min_dbm = 12;
    folder.set_settings(&settings).unwrap();
    let error = format!("{:#}", run_relay(&folder).unwrap_err());
    assert!(error.contains("would be put back with it"), "{error}");
}
