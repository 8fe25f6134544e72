//! Unpacks an archive, starts its nodes, and gives its exchange a steward and newcomers.

use std::collections::BTreeSet;
use std::process::Command;
use std::{fs, thread};

use harrow_base::disk::{Disk, Table, Writes};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Steward, Successor};
use harrow_charter::{Amount, Charter, HandsetId, MemberId};
use harrow_daemon::format::STEPS;
use harrow_daemon::{
    Client, ClientError, Clock, Folder, Snapshot, Visit, backup, run_handset, words, write_charter,
};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::deadline::Deadline;

const LAST_RELEASED: u32 = 16;
pub const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats");

/// The witness's log of certificates.
pub const LOG_TABLE: u8 = 0x10;

pub const AMENDMENTS: Table<u32, Amendment> = Table::new(0x70);

/// An archive in `formats/`, whose name begins with the number of its format.
pub fn unpack(name: &str) -> TempDir {
    let scratch = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar")
            .arg("-xzf")
            .arg(format!("{FORMATS}/{name}.tar.gz"))
            .arg("-C")
            .arg(scratch.path())
            .status()
            .unwrap()
            .success()
    );
    scratch
}

/// The same short story in each released format.
pub fn archives() -> impl Iterator<Item = TempDir> {
    let released = BTreeSet::from_iter(STEPS.iter().map(|step| step.from).chain([LAST_RELEASED]));
    released.into_iter().map(|format| unpack(&format.to_string()))
}

/// With its clock set to an hour after the folder was made.
pub fn folder(valley: &TempDir, name: &str) -> Folder {
    let folder = Folder::at(valley.path().join("nodes").join(name));
    let mut settings = folder.settings().unwrap();
    (settings.clock.start_unix_s, settings.clock.speed) = (Clock::unix_now().as_secs() - 3600, 1.0);
    fs::write(folder.path().join("settings.toml"), toml::to_string(&settings).unwrap()).unwrap();
    folder
}

/// For a desk with no radio, which must ask its relays in vain before it can [`proceed`].
pub fn hurried(folder: Folder) -> Folder {
    let mut settings = folder.settings().unwrap();
    (settings.clock.start_unix_s, settings.clock.speed) = (Clock::unix_now().as_secs() - 2, 2000.0);
    folder.set_settings(&settings).unwrap();
    folder
}

pub async fn proceed(desk: &Visit) -> Result<Value, ClientError> {
    let deadline = Deadline::start();
    loop {
        match desk.post("/v1/steward/proceed", &json!({ "force": true })).await {
            Err(ClientError::Refused { status: 409, .. }) => deadline.pause().await,
            answer => return answer,
        }
    }
}

pub async fn start(folder: Folder, run: fn(&Folder) -> anyhow::Result<()>) -> Client {
    let client = Client(folder.clone());
    let node = thread::spawn(move || run(&folder));
    let deadline = Deadline::start();
    while client.status().await.is_err() {
        assert!(!node.is_finished(), "the node did not start: {:?}", node.join());
        deadline.pause().await;
    }
    let mut names = fs::read_dir(client.0.path()).unwrap().map(|entry| entry.unwrap().file_name());
    let is_set_aside = names.any(|name| name.to_string_lossy().contains("damaged"));
    assert!(!is_set_aside, "the old rows cannot be read: see the head of this file");
    client
}

pub async fn get(client: &Client, path: &str) -> Value {
    client.get(path).await.unwrap()
}

pub async fn assert_the_payees_feed_is_kept(payee: &Client) {
    let feed = get(payee, "/v1/feed").await;
    let has =
        |field: &str, value: Value| feed["notices"].as_array().unwrap().iter().any(|it| it[field] == value);
    assert!(has("body", "Any cheddar left?".into()) && has("amount", 320.into()), "{feed}");
}

pub fn steward() -> Secret {
    Secret::from_seed(&[100; 32])
}

pub fn with_steward(valley: &TempDir) -> Charter {
    let mut charter = folder(valley, "payer").charter().unwrap();
    charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(0) }, 1);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    charter
}

pub fn freeze(charter: &Charter) -> Amendment {
    Amendment::sign(Change::Freeze { member: MemberId(1), is_frozen: true }, &steward(), charter)
}

pub fn handover(charter: &Charter) -> Amendment {
    let heir = Successor::sign(HandsetId(1), &Secret::from_seed(&[101; 32]), charter);
    Amendment::sign(Change::HandOver(heir), &steward(), charter)
}

/// The newcomer joins the payer's household, and has the words `[7; 32]` if it is Ann.
pub fn join(charter: &Charter, name: &str) -> Amendment {
    join_household(charter, name, HandsetId(0))
}

pub fn join_household(charter: &Charter, name: &str, household: HandsetId) -> Amendment {
    let home = charter.handset(household).home;
    let (member, _) = charter.vacancies().find(|&(_, spot)| spot == home).unwrap();
    let application = Words([if name == "Ann" { 7 } else { 8 }; 32]).apply();
    let change = Change::Join { member, household, name: name.into(), limit: Amount::ZERO, application };
    Amendment::sign(change, &steward(), charter)
}

/// The payee's handset, with its keys moved away and this charter.
pub async fn blank_payee(valley: &TempDir, charter: &Charter) -> Client {
    let client = Client(hurried(folder(valley, "payee")));
    fs::remove_file(client.0.path().join("keys.toml")).unwrap();
    thread::spawn({
        let folder = client.0.clone();
        move || run_handset(&folder)
    });
    let deadline = Deadline::start();
    while let Err(error) = client.visit().upload::<Value>("/v1/recovery/charter", charter.to_file()).await {
        assert!(matches!(error, ClientError::Unreachable(_)), "{error}");
        deadline.pause().await;
    }
    client
}

pub fn claim(words: u8) -> Value {
    json!({ "words": words::of(&Words([words; 32])), "new_pin": "2580" })
}

/// Ada's handset with a new disk and these further changes, which Ann has joined and unlocked. And the rows of the old disk.
pub async fn shared_with_ann(valley: &TempDir, changes: &[Change]) -> (Client, Visit, Charter, Disk) {
    let (charter, folder) = (with_steward(valley), folder(valley, "payer"));
    let mut charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    for change in changes {
        charter = charter.amended(&Amendment::sign(change.clone(), &steward(), &charter), &Pairings).unwrap();
    }
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let rows = rows_of(&folder);
    fs::remove_file(folder.database()).unwrap();
    let ada = start(folder, run_handset).await;
    ada.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let ann = unlock(&ada, "Ann").await;
    (ada, ann, charter, rows)
}

pub fn rows_of(folder: &Folder) -> Disk {
    Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap()
}

pub fn sealed_by_ann(rows: &Disk, charter: &Charter) -> Vec<u8> {
    backup::seal(rows, charter.id, &[(charter.named("Ann").unwrap(), Words([7; 32]).seed(0))].into()).unwrap()
}

pub async fn unlock(client: &Client, member: &str) -> Visit {
    let unlocked: Value =
        client.post("/v1/unlock", &json!({ "member": member, "pin": "2580" })).await.unwrap();
    Visit { session: unlocked["session"].as_str().map(String::from), ..client.visit() }
}

/// Ann restores a backup of these rows. Returns those that have reached the handset's disk.
pub async fn planted_by_ann(forged: Writes, ann: &Visit, handset: &Client, charter: &Charter) -> Disk {
    let mut rows = Disk::new();
    forged.apply_to(&mut rows);
    ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, charter)).await.unwrap();
    let disk = rows_of(&handset.0);
    rows.retain(|key, value| disk.get(key) == Some(value));
    rows
}
