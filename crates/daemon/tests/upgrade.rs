//! Real nodes, started on the folders that earlier versions left in `formats/`.
//!
//! If a change to a saved type has made this fail, add a step to `src/format.rs`. For a format that has never been
//! released, replace its archive instead: remove it, and run `scripts/keep-format`.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{Start, Time};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Amendment, Change, Membership, Move, Slip, Steward, Successor};
use harrow_charter::{Amount, Charter, HandsetId, MemberId, RelayId, WardId};
use harrow_daemon::format::{FORMAT, STEPS, upgrade};
use harrow_daemon::{
    Client, ClientError, Clock, Folder, Snapshot, Store, Visit, backup, run_handset, run_relay, words,
    write_charter,
};
use harrow_ledger::papers::{Certificate, ClosedBooks, Closing, Deed, Order, Record, Stamp, Totals};
use harrow_node::pairing::{SALES, Sale, refund_of};
use harrow_node::{Atlas, Boot, Handset, Node, Owner, SALES_KEPT, Taking};
use harrow_payments::audit::audit;
use redb::TableDefinition;
use serde_json::{Value, json};
use tempfile::TempDir;

const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats");
/// The witness's log of certificates.
const LOG_TABLE: u8 = 0x10;
/// How many texts of each conversation came back with a backup.
const RESTORED_TEXTS_TABLE: u8 = 0x36;
/// Each member's count of takings and sales.
const TICKS: Table<MemberId, u64> = Table::new(0x28);
const AMENDMENTS: Table<u32, Amendment> = Table::new(0x70);
/// The first amendment that a desk withholds.
const WITHHELD: Table<(), u32> = Table::new(0x77);

fn unpack(archive: &Path) -> TempDir {
    let scratch = tempfile::tempdir().unwrap();
    assert!(
        Command::new("tar")
            .arg("-xzf")
            .arg(archive)
            .arg("-C")
            .arg(scratch.path())
            .status()
            .unwrap()
            .success()
    );
    scratch
}

fn archives() -> Vec<TempDir> {
    let all: Vec<_> = fs::read_dir(FORMATS).unwrap().map(|entry| unpack(&entry.unwrap().path())).collect();
    assert!(!all.is_empty());
    all
}

/// With its clock set to an hour after the folder was made.
fn folder(valley: &TempDir, name: &str) -> Folder {
    let folder = Folder::at(valley.path().join("nodes").join(name));
    let mut settings = folder.settings().unwrap();
    (settings.clock.start_unix_s, settings.clock.speed) = (Clock::unix_now().as_secs() - 3600, 1.0);
    fs::write(folder.path().join("settings.toml"), toml::to_string(&settings).unwrap()).unwrap();
    folder
}

async fn start(folder: Folder, run: fn(&Folder) -> anyhow::Result<()>) -> Client {
    let client = Client(folder.clone());
    let node = thread::spawn(move || run(&folder));
    while client.status().await.is_err() {
        assert!(!node.is_finished(), "the node did not start: {:?}", node.join());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let mut names = fs::read_dir(client.0.path()).unwrap().map(|entry| entry.unwrap().file_name());
    let is_set_aside = names.any(|name| name.to_string_lossy().contains("damaged"));
    assert!(!is_set_aside, "the old rows cannot be read: see the head of this file");
    client
}

async fn get(client: &Client, path: &str) -> Value {
    client.get(path).await.unwrap()
}

#[tokio::test]
async fn an_upgrade_keeps_texts_payments_takings_sales_and_a_witness_log() {
    for valley in archives() {
        let payer = start(folder(&valley, "payer"), run_handset).await;
        let paid = &get(&payer, "/v1/payments").await[0];
        assert_eq!([&paid["payee"], &paid["note"], &paid["state"]], ["Bruno", "cheddar", "completed"]);
        assert_eq!(get(&payer, "/v1/account").await["balance"], -320);
        assert_eq!(get(&payer, "/v1/texts").await[0]["body"], "Any cheddar left?");

        let payee = start(folder(&valley, "payee"), run_handset).await;
        let text = &get(&payee, "/v1/inbox").await[0];
        assert_eq!([&text["sender"], &text["body"]], ["Ada", "Any cheddar left?"]);
        assert_eq!(get(&payee, "/v1/takings").await[0]["amount"], 320);
        assert_eq!(get(&payee, "/v1/till").await["waiting"][0]["note"], "a whole cheese");

        let relay = start(folder(&valley, "relay"), run_relay).await;
        let store = Snapshot::take(&relay.0.database()).unwrap().open().unwrap();
        assert!(!store.table(LOG_TABLE).unwrap().is_empty());
    }
}

/// The day's total and its count of lines, so many days after the till's only taking came under a date that was so many ahead.
async fn today_with(days_ahead: u64, days_later: u64) -> [Value; 2] {
    type Held = (Taking, u32, u64, Time, bool, bool);
    const TAKINGS: Table<(MemberId, MemberId, u32), Held> = Table::new(0x23);
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let payee = folder(&valley, "payee");
    let (rows, mut writes) = (rows_of(&payee), Writes::default());
    for (key, mut row) in TAKINGS.load::<Vec<_>>(&rows).unwrap() {
        row.3 += Duration::from_secs(days_ahead * 86_400);
        TAKINGS.put(&mut writes, &key, &row);
    }
    Store::open(&payee.database()).unwrap().keep(&writes).unwrap();
    let mut settings = payee.settings().unwrap();
    settings.clock.start_unix_s -= days_later * 86_400;
    fs::write(payee.path().join("settings.toml"), toml::to_string(&settings).unwrap()).unwrap();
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
        assert_eq!(today_with(days_ahead, 0).await, today);
    }
}

#[tokio::test]
#[should_panic(expected = "an old taking is counted again")]
async fn nor_again_when_that_date_truly_comes() {
    assert_eq!(today_with(3, 3).await, [0, 0], "an old taking is counted again");
}

/// The archive has one witness as two earlier versions left it, the night after each had closed the books on 44 of
/// 48 payments. Five signed the totals as those versions wrote them.
#[tokio::test]
async fn an_upgrade_keeps_closed_books_and_their_closing_still_verifies() {
    let valley = unpack(&Path::new(FORMATS).join("../closed-books.tar.gz"));
    for name in ["format-1", "format-6"] {
        let relay = start(folder(&valley, name), run_relay).await;
        let rows = Snapshot::take(&relay.0.database()).unwrap().open().unwrap().disk().unwrap();
        let audit = audit(&relay.0.charter().unwrap(), &Pairings, [(RelayId(6), &rows)]);
        assert_eq!((audit.findings, audit.payments), (vec![], 4), "{name}");
        assert_eq!(Vec::from_iter(audit.balances.into_values()), [-160, 480, -160, 0, -160, 0], "{name}");
    }
}

#[tokio::test]
async fn an_upgrade_keeps_the_feed() {
    for valley in archives() {
        assert_the_payees_feed_is_kept(&start(folder(&valley, "payee"), run_handset).await).await;
    }
}

async fn assert_the_payees_feed_is_kept(payee: &Client) {
    let feed = get(payee, "/v1/feed").await;
    let has =
        |field: &str, value: Value| feed["notices"].as_array().unwrap().iter().any(|it| it[field] == value);
    assert!(has("body", "Any cheddar left?".into()) && has("amount", 320.into()), "{feed}");
}

/// A request that has them is taken for one whose takeover any closed books would show.
#[test]
fn an_upgrade_leaves_no_pending_request_its_means() {
    let rows = upgrade([(vec![0x2a, 1], vec![0, 0])].into(), 11, STEPS).unwrap();
    assert_eq!(rows, Disk::new());
}

/// Even one in whose ward nothing was ever paid.
#[test]
fn a_relay_from_before_the_set_up_mark_is_not_taken_for_a_wiped_one() {
    let (mut mark, mut marked) = (Writes::default(), Disk::new());
    harrow_node::open_seats(&mut mark);
    mark.apply_to(&mut marked);
    let is_marked = |rows: Disk| marked.keys().all(|key| rows.contains_key(key));
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let rows_in = |path: &Path| Snapshot::take(path).unwrap().open().unwrap().disk().unwrap();
    assert!(is_marked(rows_in(&folder(&valley, "relay").database())));
    assert!(is_marked(upgrade(Disk::new(), 2, STEPS).unwrap()));
    assert!(!is_marked(rows_in(&valley.path().join("wiped.redb"))));
}

/// After a second founding the old database is refused, and is moved away. A power cut in the first start leaves an empty one.
#[tokio::test]
async fn a_new_relay_is_not_taken_for_a_wiped_one_after_a_first_start_that_failed() {
    let valley = archives().remove(0);
    let folder = folder(&valley, "relay");
    fs::remove_file(folder.database()).unwrap();
    Store::open(&folder.database()).unwrap().dedicate([7; 16]).unwrap();
    folder.mark_as_new_relay().unwrap();
    assert!(format!("{:#}", run_relay(&folder).unwrap_err()).contains("another exchange"));

    fs::write(folder.database(), "").unwrap();
    start(folder.clone(), run_relay).await;
    let rows = Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap();
    assert!(harrow_node::remembers(&rows, WardId(0), false));
    assert!(!folder.path().join("new-relay").exists());
}

/// The survivor sits in a second ward, which has its records, and in which the copy must not count as one that remembers.
#[tokio::test]
async fn another_relays_database_counts_only_in_the_ward_that_it_was_copied_for() {
    const OWNER: Table<(), RelayId> = Table::new(0x6f);
    const IS_WHOLE: Table<WardId, bool> = Table::new(0x15);
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (folder, mut writes) = (folder(&valley, "relay"), Writes::default());
    OWNER.put(&mut writes, &(), &RelayId(99));
    [0, 1].into_iter().for_each(|ward| IS_WHOLE.put(&mut writes, &WardId(ward), &true));
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    let (client, copied) = (Client(folder.clone()), rows_of(&folder));

    let own = folder.clone();
    thread::spawn(move || run_relay(&own));
    loop {
        match client.status().await {
            Ok(_) => panic!("it has started on another relay's database"),
            Err(error) if error.to_string().contains("copied-for") => break,
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
    fs::write(folder.path().join("copied-for"), "Ada\n").unwrap();
    while client.status().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let rows = rows_of(&folder);
    assert_eq!([0, 1].map(|ward| harrow_node::remembers(&rows, WardId(ward), false)), [true, false]);
    assert!(copied.keys().filter(|key| key[0] == LOG_TABLE).all(|key| rows.contains_key(key)));
    assert!(!folder.path().join("copied-for").exists());
}

#[test]
fn a_newer_database_is_refused_and_left_as_it_is() {
    let valley = archives().remove(0);
    let folder = folder(&valley, "payer");
    let stamp = |number: u32| {
        let database = redb::Database::open(folder.database()).unwrap();
        let transaction = database.begin_write().unwrap();
        transaction
            .open_table(TableDefinition::<(), u32>::new("format"))
            .unwrap()
            .insert((), number)
            .unwrap();
        transaction.commit().unwrap();
    };
    let rows = || Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap();
    stamp(FORMAT);
    let before = rows();
    stamp(FORMAT + 1);

    let refusal = format!("{:#}", run_handset(&folder).unwrap_err());
    assert!(
        refusal.contains(&format!("format {}", FORMAT + 1)) && refusal.contains("install the newer"),
        "{refusal}"
    );
    stamp(FORMAT);
    assert!(!before.is_empty() && rows() == before);
}

/// A handset with no database, and what it answers to the backup that an earlier version made of it.
async fn restore_old_backup(folder: Folder, name: &str) -> (Client, Result<Value, ClientError>) {
    fs::remove_file(folder.database()).unwrap();
    let client = start(folder, run_handset).await;
    let file = fs::read(format!("{FORMATS}/../backups/{name}.harrow")).unwrap();
    let answer = client.visit().upload("/v1/backup", file).await;
    (client, answer)
}

#[tokio::test]
async fn a_backup_of_one_part_still_opens() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (payee, answer) = restore_old_backup(folder(&valley, "payee"), "payee").await;
    assert!(answer.unwrap()["loss"].is_null());
    assert_eq!(get(&payee, "/v1/inbox").await[0]["body"], "Any cheddar left?");
    assert_eq!(get(&payee, "/v1/takings").await[0]["amount"], 320);
    assert_eq!(get(&payee, "/v1/till").await["waiting"][0]["note"], "a whole cheese");
}

/// The same members, with other relays' keys, and an id as this version or an earlier one would give it.
fn founded_again(is_by_this_version: bool) -> TempDir {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let mut charter = folder(&valley, "payee").charter().unwrap();
    charter.id[0] ^= 1;
    if is_by_this_version {
        charter.mark_as_newly_founded();
    }
    (0..)
        .zip(&mut charter.relays)
        .for_each(|(seed, relay)| relay.key = Secret::from_seed(&[seed; 32]).enrol().key);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    valley
}

#[tokio::test]
async fn a_backup_of_one_part_is_refused_in_another_exchange_for_its_certificates() {
    let valley = founded_again(false);
    for name in ["payee", "payer"] {
        let (_, answer) = restore_old_backup(folder(&valley, name), name).await;
        assert!(answer.unwrap_err().to_string().contains("another exchange"), "{name}");
    }
}

#[tokio::test]
async fn no_backup_of_one_part_opens_in_an_exchange_that_this_version_founded() {
    let valley = founded_again(true);
    let (_, answer) = restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await;
    assert!(answer.unwrap_err().to_string().contains("another exchange"));
}

#[tokio::test]
async fn a_backup_of_one_part_is_refused_where_its_owner_has_another_number() {
    let valley = founded_again(false);
    let mut charter = folder(&valley, "payer").charter().unwrap();
    let [payer, payee] = ["payer", "payee"].map(|name| {
        let keys = folder(&valley, name).keys().unwrap();
        charter.named(keys.secrets().next().unwrap().0).unwrap().index()
    });
    let [payer, payee] = charter.members.get_disjoint_mut([payer, payee]).unwrap();
    std::mem::swap(&mut payer.key, &mut payee.key);
    std::mem::swap(&mut payer.name, &mut payee.name);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let (_, answer) = restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await;
    assert!(answer.unwrap_err().to_string().contains("another exchange"));
}

fn steward() -> Secret {
    Secret::from_seed(&[100; 32])
}

fn with_steward(valley: &TempDir) -> Charter {
    let mut charter = folder(valley, "payer").charter().unwrap();
    charter.appoint(Steward { key: steward().enrol().key, handset: HandsetId(0) }, 1);
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    charter
}

fn freeze(charter: &Charter) -> Amendment {
    Amendment::sign(Change::Freeze { member: MemberId(1), is_frozen: true }, &steward(), charter)
}

fn handover(charter: &Charter) -> Amendment {
    let heir = Successor::sign(HandsetId(1), &Secret::from_seed(&[101; 32]), charter);
    Amendment::sign(Change::HandOver(heir), &steward(), charter)
}

#[test]
fn an_amendment_tells_the_rows_of_another_exchange_though_the_steward_is_the_same() {
    let [own, other] =
        [unpack(&Path::new(FORMATS).join("1.tar.gz")), founded_again(false)].map(|it| with_steward(&it));
    let (mut writes, mut rows) = (Writes::default(), Disk::new());
    AMENDMENTS.put(&mut writes, &1, &freeze(&own));
    writes.apply_to(&mut rows);
    let is_foreign =
        |charter| harrow_node::rows::are_foreign(&rows, MemberId(0), charter, &Pairings).unwrap();
    assert_eq!([&own, &other].map(is_foreign), [false, true]);
}

/// A copy of the old key signs a freeze under the handover's number. One handset has heard that, and one the handover.
#[tokio::test]
async fn todays_charter_puts_right_a_handset_that_a_retired_key_misled_and_no_file_undoes_a_handover() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let (handover, rival) = (handover(&charter), freeze(&charter));
    for (name, heard, offered) in [("payer", &rival, &handover), ("payee", &handover, &rival)] {
        let (folder, mut writes) = (folder(&valley, name), Writes::default());
        fs::remove_file(folder.database()).unwrap();
        AMENDMENTS.put(&mut writes, &1, heard);
        Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
        let client = start(folder.clone(), run_handset).await;
        let file = charter.amended(offered, &Pairings).unwrap().to_file();
        let answer = client.visit().upload::<Value>("/v1/household/charter", file).await;
        assert_eq!(answer.is_ok(), *offered == handover, "{name}: {answer:?}");
        let disk = Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap();
        assert_eq!(AMENDMENTS.load::<Vec<_>>(&disk).unwrap(), [(1, handover.clone())], "{name}");
    }
}

/// The rival came in a file, as it does too when a misled handset takes a lodger's words.
#[tokio::test]
async fn todays_charter_takes_the_place_of_a_file_that_a_retired_key_signed_but_not_the_other_way_round() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), freeze(&charter)].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    for (offered, is_taken, held) in [
        (&false_one, true, &false_one),
        (&today, true, &today),
        (&false_one, false, &today),
        (&charter, true, &today),
    ] {
        let answer = client.visit().upload::<Value>("/v1/household/charter", offered.to_file()).await;
        assert_eq!(answer.is_ok(), is_taken, "{answer:?}");
        assert_eq!(client.0.charter().unwrap().amendments(), held.amendments());
    }
}

/// The newcomer joins the payer's household, and has the words `[7; 32]` if it is Ann.
fn join(charter: &Charter, name: &str) -> Amendment {
    join_household(charter, name, HandsetId(0))
}

fn join_household(charter: &Charter, name: &str, household: HandsetId) -> Amendment {
    let home = charter.handset(household).home;
    let (member, _) = charter.vacancies().find(|&(_, spot)| spot == home).unwrap();
    let application = Words([if name == "Ann" { 7 } else { 8 }; 32]).apply();
    let change = Change::Join { member, household, name: name.into(), limit: Amount::ZERO, application };
    Amendment::sign(change, &steward(), charter)
}

/// A handset does not start with a key that its charter does not list.
#[tokio::test]
async fn no_charter_is_taken_that_would_leave_a_handset_with_a_strangers_key() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), join(&charter, "Ann")].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let offer =
        async |it: &Charter| client.visit().upload::<Value>("/v1/household/charter", it.to_file()).await;
    offer(&false_one).await.unwrap();
    client.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let answer = offer(&today).await;
    assert!(answer.as_ref().is_err_and(|it| it.to_string().contains("the key of Ann")), "{answer:?}");
    assert_eq!(client.0.charter().unwrap().amendments(), false_one.amendments());
}

/// The handset would not start with a payment to a vacancy, and would make one to whoever has the number.
#[tokio::test]
async fn no_charter_is_taken_that_would_undo_the_admission_of_someone_whom_the_handset_has_paid() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let [false_one, others @ ..] = [join(&charter, "Ann"), handover(&charter), join(&charter, "Joe")]
        .map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let offer =
        async |it: &Charter| client.visit().upload::<Value>("/v1/household/charter", it.to_file()).await;
    offer(&false_one).await.unwrap();
    client.post::<Value>("/v1/payments", &json!({ "id": 71, "payee": "Ann", "amount": 1 })).await.unwrap();
    for other in &others {
        let answer = offer(other).await;
        assert!(answer.as_ref().is_err_and(|it| it.to_string().contains("admission of Ann")), "{answer:?}");
        assert_eq!(client.payments().await.unwrap().last().unwrap().payee, "Ann");
    }
}

/// A desk that withholds Ann's admission, and the charter as it was before that.
async fn desk_that_withholds(valley: &TempDir, admit: fn(&Charter, &str) -> Amendment) -> (Client, Charter) {
    let (charter, folder, mut writes) = (with_steward(valley), folder(valley, "payer"), Writes::default());
    folder.set_steward_key(&[100; 32]).unwrap();
    AMENDMENTS.put(&mut writes, &1, &admit(&charter, "Ann"));
    WITHHELD.put(&mut writes, &(), &1);
    Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    (start(folder, run_handset).await, charter)
}

/// Ann's admission and then her limit were withheld. Her number has since gone to Joe, on a disk or in a charter's file.
#[tokio::test]
async fn an_amendment_that_was_withheld_does_not_follow_one_that_has_taken_its_predecessors_number() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let [ann, joe] = ["Ann", "Joe"].map(|name| join(&charter, name));
    let [withheld, today] = [&ann, &joe].map(|it| charter.amended(it, &Pairings).unwrap());
    let limit = Change::Limit { member: withheld.named("Ann").unwrap(), limit: 900.try_into().unwrap() };
    let (mut writes, mut old, mut disk) = (Writes::default(), Disk::new(), Disk::new());
    AMENDMENTS.put(&mut writes, &1, &joe);
    writes.apply_to(&mut disk);
    let mut writes = Writes::default();
    AMENDMENTS.put(&mut writes, &1, &ann);
    AMENDMENTS.put(&mut writes, &2, &Amendment::sign(limit, &steward(), &withheld));
    WITHHELD.put(&mut writes, &(), &1);
    writes.clone().apply_to(&mut old);
    let log =
        |rows: &Disk| (AMENDMENTS.load::<Vec<_>>(rows).unwrap(), WITHHELD.load::<Vec<_>>(rows).unwrap());

    harrow_node::rows::add_backup(&mut disk, old, true).unwrap();
    assert_eq!(log(&disk), (vec![(1, joe.clone())], vec![]));

    write_charter(&valley.path().join("charter.bin"), &today).unwrap();
    let [handset, relay] = ["payer", "relay"].map(|name| folder(&valley, name));
    for folder in [&handset, &relay] {
        Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
    }
    assert_eq!(log(&rows_of(&start(handset, run_handset).await.0)), (vec![(1, joe)], vec![]));
    assert_eq!(log(&rows_of(&start(relay, run_relay).await.0)), (vec![], vec![]));
}

/// A ruined page took the first amendment. The second was withheld, and must not follow whichever is signed in its place.
#[tokio::test]
async fn nor_does_one_that_a_repair_has_left_beyond_a_gap() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    let (desk, mut writes) = (folder(&valley, "payer"), Writes::default());
    AMENDMENTS.put(&mut writes, &2, &freeze(&charter));
    WITHHELD.put(&mut writes, &(), &1);
    Store::open(&desk.database()).unwrap().keep(&writes).unwrap();
    let rows = rows_of(&start(desk, run_handset).await.0);
    assert!(!rows.keys().any(|key| [AMENDMENTS.prefix, WITHHELD.prefix].contains(&key[0])));
}

/// The amendment may never have left, and a second desk may have used its number. Bruno's handset has signed nothing.
#[tokio::test]
async fn a_desk_whose_repair_may_have_lost_the_mark_withholds_its_whole_log() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    for (name, marks) in [("payer", vec![((), 1)]), ("payee", vec![])] {
        let (folder, mut writes, mut rows) = (folder(&valley, name), Writes::default(), Disk::new());
        AMENDMENTS.put(&mut writes, &1, &freeze(&charter));
        writes.apply_to(&mut rows);
        let rows = Handset::salvage(rows, &[WITHHELD.prefix].into(), true);
        let writes = Writes(rows.into_iter().map(|(key, row)| (key, Some(row))).collect());
        Store::open(&folder.database()).unwrap().keep(&writes).unwrap();
        let rows = rows_of(&start(folder, run_handset).await.0);
        assert_eq!(WITHHELD.load::<Vec<_>>(&rows).unwrap(), marks);
    }
}

/// Ann's admission is taken back, and her number goes to Joe. A request that is later than this is turned away too.
async fn displace(client: &Client, charter: &Charter) {
    tokio::time::sleep(Duration::from_millis(550)).await;
    let file = charter.amended(&join(charter, "Joe"), &Pairings).unwrap().to_file();
    client.visit().upload::<Value>("/v1/household/charter", file).await.unwrap();
    client.post::<Value>("/v1/steward/proceed", &()).await.unwrap();
}

#[tokio::test]
async fn no_file_or_lodger_that_waits_for_an_amendment_carries_it_off_once_it_is_taken_back() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (client, charter) = desk_that_withholds(&valley, join).await;
    let (visit, claim) = (client.visit(), json!({ "words": words::of(&Words([7; 32])), "new_pin": "2580" }));
    let (file, lodged, ()) = tokio::join!(
        visit.download("/v1/charter"),
        client.post::<Value>("/v1/household/words", &claim),
        displace(&client, &charter)
    );
    let has_ann = |charter: Charter| charter.named("Ann").is_some();
    assert!(!file.is_ok_and(|file| has_ann(Charter::from_file(&file).unwrap())));
    assert!(lodged.is_err() && !has_ann(client.0.charter().unwrap()), "{lodged:?}");
}

/// Only a newcomer with a handset of their own is shown a code. One that is asked for too late finds nobody admitted.
#[tokio::test]
async fn nor_does_a_welcome_code() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let admit = |charter: &Charter, name: &str| {
        let (member, _) = charter.vacancies().next().unwrap();
        let (name, application) = (name.into(), Words([7; 32]).apply());
        Amendment::sign(Change::Admit { member, name, limit: Amount::ZERO, application }, &steward(), charter)
    };
    let (client, charter) = desk_that_withholds(&valley, admit).await;
    let shown = json!({ "application": Words([7; 32]).apply().to_slip(), "edition": 0 });
    let welcome = || client.post::<Value>("/v1/steward/welcome", &shown);
    let (waited, ()) = tokio::join!(welcome(), displace(&client, &charter));
    assert!(!waited.is_ok_and(|it| !it.is_null()), "a code carries the admission off");
    assert_eq!(welcome().await.unwrap(), Value::Null);
}

/// Relays take nothing under the retired key, so the freeze can leave only once the words are in.
#[tokio::test]
async fn a_desk_takes_a_moved_members_words_though_it_withholds_a_later_amendment() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (ada, _, charter, _) = shared_with_ann(&valley, &[]).await;
    let moved = Move::sign(charter.named("Ann").unwrap(), 1, &Words([7; 32]), &charter);
    let moved = Amendment::sign(Change::Move(moved), &steward(), &charter);
    let (charter, mut writes) = (charter.amended(&moved, &Pairings).unwrap(), Writes::default());
    AMENDMENTS.put(&mut writes, &2, &moved);
    AMENDMENTS.put(&mut writes, &3, &freeze(&charter));
    WITHHELD.put(&mut writes, &(), &3);
    let desk = folder(&valley, "payee");
    desk.recover(&ada.0.keys().unwrap()).unwrap();
    desk.set_steward_key(&[100; 32]).unwrap();
    fs::remove_file(desk.database()).unwrap();
    Store::open(&desk.database()).unwrap().keep(&writes).unwrap();

    let desk = start(desk, run_handset).await;
    desk.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    assert_eq!(desk.0.charter().unwrap().amendments(), charter.amendments());
    let rows = rows_of(&desk.0);
    assert_eq!(AMENDMENTS.load::<Vec<_>>(&rows).unwrap().len(), 3);
    assert_eq!(WITHHELD.load::<Vec<_>>(&rows).unwrap(), [((), 3)]);
}

#[tokio::test]
async fn a_payment_and_a_text_that_wait_for_an_admission_do_not_go_to_whoever_takes_its_place() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (client, charter) = desk_that_withholds(&valley, join).await;
    let (payment, text) = (
        json!({ "id": 71, "payee": "Ann", "amount": 1 }),
        json!({ "id": 72, "recipient": "Ann", "body": "Hi" }),
    );
    let (paid, written, ()) = tokio::join!(
        client.post::<Value>("/v1/payments", &payment),
        client.post::<Value>("/v1/texts", &text),
        displace(&client, &charter)
    );
    assert!(paid.is_err() && written.is_err(), "{paid:?} {written:?}");
}

/// No relay is in reach, so a handset that asks for amendments waits all of this.
const ANSWER_WAIT: Duration = Duration::from_secs(8);

/// It has just started, so it cannot yet tell that the payment will be refused.
#[tokio::test]
async fn a_handset_with_an_unchecked_balance_asks_for_amendments_too() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    with_steward(&valley);
    let ada = start(folder(&valley, "payer"), run_handset).await;
    assert_eq!(get(&ada, "/v1/account").await["checked"], false);
    let (began, payment) = (Instant::now(), json!({ "id": 71, "payee": "Bruno", "amount": 9_000_000 }));
    assert_eq!(ada.post::<Value>("/v1/payments", &payment).await.unwrap()["state"], "pending");
    assert!(began.elapsed() >= ANSWER_WAIT);
}

/// Bruno is frozen, as far as his handset knows. Each repeat overtakes a new payment that was begun before it.
#[tokio::test]
async fn a_repeated_refund_or_payment_has_its_first_answer_and_waits_for_no_relay() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let charter = charter.amended(&freeze(&charter), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let refund = json!({ "payer": "Ada", "seq": get(&bruno, "/v1/takings").await[0]["seq"] });
    let [old, new] = [71, 72].map(|id| json!({ "id": id, "payee": "Ada", "amount": 1 }));
    let make = async || {
        let (refund, old) = tokio::join!(
            bruno.post::<Value>("/v1/refunds", &refund),
            bruno.post::<Value>("/v1/payments", &old)
        );
        [refund, old].map(|it| it.map(|it| [it["id"].clone(), it["state"].clone()]).unwrap())
    };
    let first = make().await;
    assert!(first.iter().all(|[_, state]| state == "pending"), "{first:?}");
    let repeat = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        make().await
    };
    tokio::select! {
        again = repeat => assert_eq!(again, first),
        _ = bruno.post::<Value>("/v1/payments", &new) => panic!("a repeat has waited for a relay"),
    }
}

/// Both foundings were by an earlier version, and the owner has the same number in each.
#[tokio::test]
#[should_panic(expected = "it was taken")]
async fn a_backup_of_one_part_with_no_certificate_is_refused_in_another_exchange() {
    let valley = founded_again(false);
    assert!(
        restore_old_backup(folder(&valley, "payer"), "payer-with-one-text").await.1.is_err(),
        "it was taken"
    );
}

/// With one bit of its database flipped.
async fn start_damaged(folder: Folder) -> Client {
    let mut file = fs::read(folder.database()).unwrap();
    file[0] ^= 1;
    fs::write(folder.database(), file).unwrap();
    start_mending(folder).await
}

async fn start_mending(folder: Folder) -> Client {
    let client = Client(folder.clone());
    thread::spawn(move || run_handset(&folder));
    while let Err(error) = client.status().await {
        assert!(matches!(error, ClientError::Unreachable(_)), "{error}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    client
}

/// The payee keeps its text and its taking, though its disk is damaged and has these rows that cannot be used.
/// Its feed names a member whom it no longer knows.
async fn assert_it_is_salvaged(unusable: Writes) {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let folder = folder(&valley, "payee");
    let text = harrow_node::Text { sender: MemberId(900), recipient: MemberId(1), body: String::new() };
    let notices = [harrow_node::Notice::Stored(text)];
    Store::open(&folder.database()).unwrap().save(&unusable, harrow_base::Time::ZERO, &notices).unwrap();
    let client = start_damaged(folder).await;
    assert!(client.status().await.unwrap().troubles.concat().contains("may be lost"));
    assert_eq!(get(&client, "/v1/inbox").await[0]["body"], "Any cheddar left?");
    assert_eq!(get(&client, "/v1/takings").await[0]["amount"], 320);
    assert_the_payees_feed_is_kept(&client).await;
}

#[tokio::test]
async fn a_damaged_handset_starts_even_if_its_rows_name_a_member_whose_amendment_is_lost() {
    // How many texts member 900 has acknowledged, from each of the founding members.
    let acked = (0..9).map(|own| (vec![0x31, own, 0x84, 0x07], Some(vec![0])));
    assert_it_is_salvaged(Writes(acked.collect())).await;
}

/// An earlier repair has lost the amendment, and the handset is still waiting to fetch it.
#[tokio::test]
async fn a_second_repair_keeps_the_rows_that_still_wait_for_that_amendment() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let folder = folder(&valley, "payee");
    fs::write(folder.path().join("loss"), "Some texts may be lost.").unwrap();
    let acked = Writes((0..9).map(|own| (vec![0x31, own, 0x84, 0x07], Some(vec![0]))).collect());
    Store::open(&folder.database()).unwrap().keep(&acked).unwrap();
    let mut file = fs::read(folder.database()).unwrap();
    file[0] ^= 1;
    fs::write(folder.database(), file).unwrap();
    let (client, own) = (Client(folder.clone()), folder.clone());
    thread::spawn(move || run_handset(&own));
    while let Err(ClientError::Unreachable(_)) = client.status().await {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let rows = rows_of(&folder);
    assert!(acked.0.keys().all(|key| rows.contains_key(key)), "sound rows were dropped");
}

#[tokio::test]
async fn a_damaged_handset_keeps_its_takings_though_the_rest_of_its_wallet_is_lost() {
    let payment = (vec![0x20, 0], Some(Vec::new()));
    assert_it_is_salvaged(Writes([payment].into())).await;
}

/// Whether a handset and its desk start from the payer's rows and these.
fn starts_with(valley: &TempDir, charter: &Charter, added: impl FnOnce(&mut Writes)) -> bool {
    let (folder, mut writes) = (folder(valley, "payer"), Writes::default());
    let (mut disk, secret) = (rows_of(&folder), folder.keys().unwrap().secrets().next().unwrap().1);
    added(&mut writes);
    writes.apply_to(&mut disk);
    let (atlas, start, now) = (Atlas::new(charter.clone().into()).into(), Start::Restart, Time::ZERO);
    let boot = Boot { atlas, verifier: Arc::new(Pairings), disk: &disk, start, entropy: [0; 32], now };
    let owner = Owner::Household { members: vec![(MemberId(0), secret)], forwards: false };
    Handset::new(boot, owner).and_then(|mut it| it.open_desk(now, steward(), &disk, start)).is_ok()
}

/// It then waits for the amendments that it has lost. A certificate that it has only passed on may name a vacancy.
#[test]
fn a_handset_does_not_start_from_a_row_that_names_a_member_whom_its_charter_lacks() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (charter, own, payees) = (with_steward(&valley), MemberId(0), rows_of(&folder(&valley, "payee")));
    let paid = harrow_payments::audit::certificates(&rows_of(&folder(&valley, "relay"))).unwrap();
    let paid = paid.into_iter().find(|it| it.batch.orders[0].payment().is_some()).unwrap();
    let (order, ward) = (paid.batch.orders[0], paid.batch.ward);
    let with = |order: Order| {
        let mut certificate = paid.clone();
        certificate.batch.orders.push(order);
        certificate
    };
    let starts = |member: MemberId| {
        let payment = Order { deed: Deed::Pay { payee: member, amount: Amount::ZERO }, ..order };
        let (paying, paid) = (with(Order { payer: member, ..order }), with(payment));
        let key = (ward, Record::Certificate(with(order)).key());
        let closed = |totals: Totals| {
            let bytes = totals.to_bytes();
            ClosedBooks::read(&Closing::unsigned(ward, Stamp(0), &bytes), &bytes).unwrap()
        };
        let sale = SALES.load::<Vec<_>>(&payees).unwrap().remove(0).1;
        let sale = Sale { seller: own, customer: Some(member), ..sale };
        let taking = payees.iter().find(|(key, _)| key[0] == 0x23).unwrap().1;
        let account = |last: &Certificate| (1, 0, 0, 0, Some(last.clone()), 0, 0, 0);
        let delivery = |order: Order, certificate: &Certificate| (order, certificate.clone(), 0, 0);
        let accounts = Totals { accounts: [(member, Default::default())].into(), ..Totals::default() };
        let rows: [&dyn Fn(&mut Writes); 9] = [
            &|it| SALES.put(it, &sale.id, &sale),
            &|it| drop(it.0.insert(vec![0x23, 0, member.0 as u8, 0], Some(taking.clone()))),
            &|it| Table::new(0x31).put(it, &(own, member), &0),
            &|it| Table::new(0x74).put(it, &key, &paying),
            &|it| Table::new(0x75).put(it, &ward, &closed(accounts.clone())),
            &|it| Table::new(0x74).put(it, &key, &paid),
            &|it| {
                Table::new(0x75).put(
                    it,
                    &ward,
                    &closed(Totals { paid: [(member, 0)].into(), ..Totals::default() }),
                )
            },
            &|it| Table::new(0x21).put(it, &own, &account(&paying)),
            &|it| Table::new(0x22).put(it, &(own, 0), &delivery(payment, &paid)),
        ];
        rows.map(|row| starts_with(&valley, &charter, row))
    };
    assert_eq!(starts(MemberId(1)), [true; 9]);
    let vacancy = charter.vacancies().next().unwrap().0;
    assert_eq!(starts(vacancy), [false, false, false, false, false, true, true, true, true]);
    assert_eq!(starts(MemberId(120)), [false; 9]);
}

/// The new key was only on the handset that is lost. A handover to another handset loses no key.
#[tokio::test]
async fn a_backup_does_not_bring_back_a_withheld_change_of_the_stewards_own_key() {
    for (handset, kept) in [(0, 1), (1, 2)] {
        let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
        let (charter, desk, mut writes) =
            (with_steward(&valley), folder(&valley, "payer"), Writes::default());
        let frozen = charter.amended(&freeze(&charter), &Pairings).unwrap();
        let heir = Successor::sign(HandsetId(handset), &Secret::from_seed(&[101; 32]), &frozen);
        AMENDMENTS.put(&mut writes, &1, &freeze(&charter));
        AMENDMENTS.put(&mut writes, &2, &Amendment::sign(Change::HandOver(heir), &steward(), &frozen));
        WITHHELD.put(&mut writes, &(), &1);
        let (mut rows, seed) = (Disk::new(), desk.keys().unwrap().seeds().next().unwrap());
        writes.apply_to(&mut rows);
        let file = backup::seal(&rows, charter.id, &[(MemberId(0), seed)].into()).unwrap();

        desk.set_steward_key(&[100; 32]).unwrap();
        let desk = start(desk, run_handset).await;
        desk.visit().upload::<Value>("/v1/backup", file).await.unwrap();
        let rows = rows_of(&desk.0);
        assert_eq!(AMENDMENTS.load::<Vec<_>>(&rows).unwrap().len(), kept);
        assert_eq!(WITHHELD.load::<Vec<_>>(&rows).unwrap(), [((), 1)]);
    }
}

/// A recipient turns down a waiting text that came back with a backup, if it has one from another history of that disk.
#[tokio::test]
async fn a_repair_that_finds_every_text_does_not_mark_them_as_a_backups() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let is_marked = |rows: &Disk| rows.keys().any(|key| key[0] == RESTORED_TEXTS_TABLE);
    let payer = start_damaged(folder(&valley, "payer")).await;
    assert!(payer.status().await.unwrap().troubles.concat().contains("nothing lost"));
    let rows = rows_of(&payer.0);
    assert!(!is_marked(&rows));

    let salvage = <harrow_node::Handset as harrow_node::Node>::salvage;
    assert!(!is_marked(&salvage(rows.clone(), &[0x20].into(), true)), "only payments are missing");
    assert!(is_marked(&salvage(rows.clone(), &[0x30].into(), true)), "texts are missing");
    assert!(is_marked(&salvage(rows, &[].into(), false)), "the last write is missing");
}

/// Its database does not say what format it is.
#[tokio::test]
async fn a_database_of_the_first_format_is_mended_as_it_is_upgraded() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let payee = start_damaged(folder(&valley, "payee")).await;
    assert!(payee.status().await.unwrap().troubles.concat().contains("nothing lost"));
    assert_eq!(get(&payee, "/v1/inbox").await[0]["body"], "Any cheddar left?");
}

#[test]
fn the_journal_of_an_incomplete_audit_says_so() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let folder = folder(&valley, "payer");
    for is_complete in [false, true] {
        let audit = harrow_steward::desk::Audit {
            as_of: harrow_base::Time::ZERO,
            is_finished: true,
            is_complete,
            brought_forward: [].into(),
            payments: Vec::new(),
            balances: [].into(),
            findings: Vec::new(),
            witnesses: Vec::new(),
        };
        let (charter, clock) = (folder.charter().unwrap(), folder.settings().unwrap().clock);
        assert_eq!(
            harrow_daemon::journal::journal(&audit, &charter, &clock).contains("INCOMPLETE"),
            !is_complete
        );
    }
}

/// A client that gets fewer than 500 asks next for those after `last`.
#[tokio::test]
async fn a_page_of_the_feed_is_full_though_a_notice_is_left_out() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let folder = folder(&valley, "payee");
    let own = folder.charter().unwrap().named("Bruno").unwrap();
    let from = |sender| {
        harrow_node::Notice::Stored(harrow_node::Text { sender, recipient: own, body: String::new() })
    };
    let notices = [vec![from(MemberId(900))], vec![from(own); 600]].concat();
    Store::open(&folder.database())
        .unwrap()
        .save(&Writes::default(), harrow_base::Time::ZERO, &notices)
        .unwrap();
    assert_eq!(start(folder, run_handset).await.feed(0, 0).await.unwrap().notices.len(), 500);
}

/// The payee's handset, with its keys moved away and this charter.
async fn blank_payee(valley: &TempDir, charter: &Charter) -> Client {
    let client = Client(folder(valley, "payee"));
    fs::remove_file(client.0.path().join("keys.toml")).unwrap();
    thread::spawn({
        let folder = client.0.clone();
        move || run_handset(&folder)
    });
    while let Err(error) = client.visit().upload::<Value>("/v1/recovery/charter", charter.to_file()).await {
        assert!(matches!(error, ClientError::Unreachable(_)), "{error}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    client
}

fn claim(words: u8) -> Value {
    json!({ "words": words::of(&Words([words; 32])), "new_pin": "2580" })
}

/// Ann is of another household than the payee, and then of the same.
#[tokio::test]
async fn whoever_is_recovered_on_a_used_handset_is_shown_nothing_of_its_last_owner() {
    for host in ["Ada", "Bruno"] {
        let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
        let charter = with_steward(&valley);
        let household = charter.member(charter.named(host).unwrap()).handset;
        let joined = charter.amended(&join_household(&charter, "Ann", household), &Pairings).unwrap();
        let client = blank_payee(&valley, &joined).await;
        client.post::<Value>("/v1/recovery/words", &claim(7)).await.unwrap();
        let mut visit = client.visit();
        visit.upload::<Value>("/v1/recovery/finish", Vec::new()).await.unwrap();
        while client.status().await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let unlocked: Value = client.post("/v1/unlock", &json!({ "pin": "2580" })).await.unwrap();
        visit.session = unlocked["session"].as_str().map(String::from);
        let rows = Snapshot::take(&client.0.database()).unwrap().open().unwrap().disk().unwrap();
        let has_sales = rows.keys().any(|key| key[0] == harrow_node::pairing::TABLE);
        assert_eq!(has_sales, host == "Bruno", "only a housemate's rows stay in use");
        assert_eq!(visit.get::<Value>("/v1/feed").await.unwrap()["notices"], json!([]), "{host}");
    }
}

/// `harrow recover --charter FILE` says "now the same for Joe".
#[tokio::test]
async fn a_blank_handset_keeps_the_words_that_it_has_when_it_is_given_the_charter_again() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let admit = |charter: Charter, name| charter.amended(&join(&charter, name), &Pairings).unwrap();
    let charter = admit(with_steward(&valley), "Ann");
    let client = blank_payee(&valley, &charter).await;
    let before: Value = client.post("/v1/recovery/words", &claim(7)).await.unwrap();
    let give =
        async |it: &Charter| client.visit().upload::<Value>("/v1/recovery/charter", it.to_file()).await;
    assert_eq!(give(&charter).await.unwrap(), before);

    let moved = Move::sign(charter.named("Ann").unwrap(), 1, &Words([7; 32]), &charter);
    let moved = charter.amended(&Amendment::sign(Change::Move(moved), &steward(), &charter), &Pairings);
    assert_eq!(give(&moved.unwrap()).await.unwrap()["members"], json!([]), "a retired key is kept");
}

/// As a refusal of a charter advises, a key is taken out of the file, and the machine is then built afresh.
#[tokio::test]
async fn a_sale_for_a_member_whose_key_has_been_taken_out_does_not_stop_the_handset() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let [today, false_one] =
        [handover(&charter), join(&charter, "Ann")].map(|it| charter.amended(&it, &Pairings).unwrap());
    let client = start(folder(&valley, "payer"), run_handset).await;
    let (keys, mut visit) = (client.0.keys().unwrap(), client.visit());
    visit.upload::<Value>("/v1/household/charter", false_one.to_file()).await.unwrap();
    client.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let unlocked: Value =
        client.post("/v1/unlock", &json!({ "member": "Ann", "pin": "2580" })).await.unwrap();
    client.0.recover(&keys).unwrap();
    visit.upload::<Value>("/v1/household/charter", today.to_file()).await.unwrap();
    visit.session = unlocked["session"].as_str().map(String::from);
    assert!(visit.post::<Value>("/v1/sales", &json!({ "id": 1, "amount": 1 })).await.is_err());
    client.status().await.unwrap();
}

/// Ann has used the refund's first id, so it took the second. Without her key, the first looks free.
#[tokio::test]
async fn a_refund_is_not_made_again_while_the_housemate_who_took_its_id_is_away() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let charter = with_steward(&valley);
    let household = charter.member(charter.named("Bruno").unwrap()).handset;
    let charter = charter.amended(&join_household(&charter, "Ann", household), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    let bruno = start(folder(&valley, "payee"), run_handset).await;
    let keys = bruno.0.keys().unwrap();
    bruno.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    let takings = Table::<(MemberId, MemberId, u32), (Taking, u32, u64, Time, bool, bool)>::new(0x23);
    let (_, (taking, ..)) = takings.load::<Vec<_>>(&rows_of(&bruno.0)).unwrap().remove(0);
    let taken = refund_of(&taking, &[].into()).unwrap_err().0;
    let payment = json!({ "id": taken, "payer": "Ann", "payee": "Ada", "amount": 0 });
    unlock(&bruno, "Ann").await.post::<Value>("/v1/payments", &payment).await.unwrap();
    let refund = json!({ "payer": "Ada", "seq": taking.seq });
    let first: Value = bruno.post("/v1/refunds", &refund).await.unwrap();
    assert_ne!(first["id"], taken);

    // A later charter has the machine built afresh, from the keys in the file.
    bruno.0.recover(&keys).unwrap();
    let later = charter.amended(&handover(&charter), &Pairings).unwrap();
    bruno.visit().upload::<Value>("/v1/household/charter", later.to_file()).await.unwrap();
    assert_eq!(bruno.post::<Value>("/v1/refunds", &refund).await.unwrap()["id"], first["id"]);
}

/// Bruno has had 10,000 sales, and Ann none, so her count of ticks is far behind his.
#[tokio::test]
async fn a_full_till_forgets_its_own_oldest_sale_and_none_of_a_housemates() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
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
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let folder = folder(&valley, "payee");
    let mut settings = folder.settings().unwrap();
    settings.handset.as_mut().unwrap().guest = true;
    folder.set_settings(&settings).unwrap();
    let guest = start(folder, run_handset).await;
    let answer = guest.post::<Value>("/v1/sales", &json!({ "id": 1, "amount": 450 })).await;
    assert!(answer.unwrap_err().to_string().contains("guest"));
}

/// Ada's handset with a new disk and these further changes, which Ann has joined and unlocked. And the rows of the old disk.
async fn shared_with_ann(valley: &TempDir, changes: &[Change]) -> (Client, Visit, Charter, Disk) {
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

fn rows_of(folder: &Folder) -> Disk {
    Snapshot::take(&folder.database()).unwrap().open().unwrap().disk().unwrap()
}

fn sealed_by_ann(rows: &Disk, charter: &Charter) -> Vec<u8> {
    backup::seal(rows, charter.id, &[(charter.named("Ann").unwrap(), Words([7; 32]).seed(0))].into()).unwrap()
}

/// Ann knows only her own words. Ada's rows stand for whatever Ann might make up, such as a payment to herself.
#[tokio::test]
async fn a_housemate_cannot_pay_or_write_for_another_by_a_backup_that_she_has_sealed_herself() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (ada, ann, charter, rows) = shared_with_ann(&valley, &[]).await;

    // Ada's texts are in Ann's own part of the first, and among the rest in the second.
    let files = ["Ada", "Ann"].map(|name| {
        backup::seal(&rows, charter.id, &[(charter.named(name).unwrap(), Words([7; 32]).seed(0))].into())
            .unwrap()
    });
    for file in files.clone() {
        let answer: Value = ann.upload("/v1/backup", file).await.unwrap();
        assert_eq!([get(&ada, "/v1/payments").await, get(&ada, "/v1/texts").await], [json!([]), json!([])]);
        assert!(answer["loss"].as_str().unwrap().contains("Ada"), "{answer}");
    }
    // Such a backup is honest if it was made while Ada had left, so she can restore it herself.
    ada.visit().upload::<Value>("/v1/backup", files[1].clone()).await.unwrap();
    assert_eq!(get(&ada, "/v1/payments").await[0]["note"], "cheddar");
    assert_eq!(get(&ada, "/v1/texts").await[0]["body"], "Any cheddar left?");
}

/// The handset still holds Ada's key, and would send whatever was pending in her name.
#[tokio::test]
async fn a_backup_does_not_speak_for_one_who_has_left_but_still_gives_its_maker_her_own_wallet() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let leave = |membership| Change::Membership { member: MemberId(0), membership };
    let (ada, ann, charter, mut rows) =
        shared_with_ann(&valley, &[Membership::Leaving, Membership::Left].map(leave)).await;
    let mut ticks = Writes::default();
    TICKS.put(&mut ticks, &charter.named("Ann").unwrap(), &700);
    ticks.apply_to(&mut rows);

    let answer: Value = ann.upload("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    assert_eq!([get(&ada, "/v1/payments").await, get(&ada, "/v1/texts").await], [json!([]), json!([])]);
    assert!(answer["loss"].as_str().unwrap().contains("Ada"), "{answer}");
    assert!(TICKS.load::<Vec<_>>(&rows_of(&ada.0)).unwrap().iter().any(|&(_, tick)| tick >= 700));
}

/// One row stands for each: a table of Ada's wallet that holds no payment, the desk, and the steward's notices.
#[tokio::test]
async fn a_made_up_backup_plants_nothing_in_a_housemates_wallet_or_desk_and_no_notice() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let signature = Amendment::sign(freeze(&charter).change, &steward(), &charter).signature;
    let mut forged = Writes::default();
    TICKS.put(&mut forged, &MemberId(0), &700);
    Table::new(0x79).put(&mut forged, &(), &u32::MAX);
    Table::new(0x71).put(&mut forged, &1_u32, &(1_u32, None::<u16>, "Pay Ann".to_owned(), signature));
    let mut rows = Disk::new();
    forged.apply_to(&mut rows);

    ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    let disk = rows_of(&ada.0);
    rows.retain(|key, value| disk.get(key) == Some(value));
    assert_eq!(rows, Disk::new());
}

/// The marks say that amendments may not leave, and that a request which Ada has yet to make was overtaken.
#[tokio::test]
async fn a_made_up_backup_plants_no_mark_on_amendments_or_on_a_request_to_come() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let (mut forged, mut rows) = (Writes::default(), Disk::new());
    AMENDMENTS.put(&mut forged, &9, &freeze(&charter));
    WITHHELD.put(&mut forged, &(), &1);
    Table::new(0x2b).put(&mut forged, &71_u64, &());
    forged.apply_to(&mut rows);

    ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    let disk = rows_of(&ada.0);
    rows.retain(|key, value| disk.get(key) == Some(value));
    assert_eq!(rows, Disk::new());
}

/// A blank handset that has the steward's key, on which Ann is recovered alone. She is of the household of `host`.
/// The steward is Cy, who has the words `[8; 32]`, and is the first member of Ada's handset since Ada left.
async fn desk_recovered_by_ann(valley: &TempDir, host: &str) -> (Client, Visit, Charter) {
    let amended = |charter: &Charter, it: Amendment| charter.amended(&it, &Pairings).unwrap();
    let mut charter = with_steward(valley);
    let home = charter.handset(HandsetId(0)).home;
    let room = Change::MakeRoom { home, ward: WardId(0), count: 1 };
    charter = amended(&charter, Amendment::sign(room, &steward(), &charter));
    charter = amended(&charter, join(&charter, "Cy"));
    let household = charter.member(charter.named(host).unwrap()).handset;
    charter = amended(&charter, join_household(&charter, "Ann", household));
    for membership in [Membership::Leaving, Membership::Left] {
        let change = Change::Membership { member: MemberId(0), membership };
        charter = amended(&charter, Amendment::sign(change, &steward(), &charter));
    }
    folder(valley, "payee").set_steward_key(&[100; 32]).unwrap();
    let client = blank_payee(valley, &charter).await;
    client.post::<Value>("/v1/recovery/words", &claim(7)).await.unwrap();
    client.visit().upload::<Value>("/v1/recovery/finish", Vec::new()).await.unwrap();
    while client.status().await.is_err() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let ann = unlock(&client, "Ann").await;
    (client, ann, charter)
}

async fn unlock(client: &Client, member: &str) -> Visit {
    let unlocked: Value =
        client.post("/v1/unlock", &json!({ "member": member, "pin": "2580" })).await.unwrap();
    Visit { session: unlocked["session"].as_str().map(String::from), ..client.visit() }
}

/// The status with which the desk refuses to be looked at, and to sign without waiting for the wards.
async fn refusals_of_desk(visit: &Visit) -> [Option<u16>; 2] {
    let answers = [visit.get::<Value>("/v1/steward").await, visit.post("/v1/steward/proceed", &()).await];
    answers.map(|answer| match answer.err()? {
        ClientError::Refused { status, .. } => Some(status),
        error => panic!("{error}"),
    })
}

#[tokio::test]
async fn the_desk_is_the_stewards_though_a_housemate_is_recovered_first() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (client, ann, _) = desk_recovered_by_ann(&valley, "Ada").await;
    assert_eq!(refusals_of_desk(&ann).await, [Some(423); 2]);

    client.post::<Value>("/v1/household/words", &claim(8)).await.unwrap();
    assert_eq!(refusals_of_desk(&ann).await, [Some(423); 2]);
    assert_eq!(refusals_of_desk(&unlock(&client, "Cy").await).await, [None; 2]);
    // `harrow keys steward` asks for the PIN of whoever is listed first.
    assert_eq!(get(&client, "/v1/household").await["members"][0]["member"], "Cy");
}

#[tokio::test]
async fn a_housemate_who_is_recovered_first_plants_nothing_in_the_desk_by_a_backup() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (client, ann, charter) = desk_recovered_by_ann(&valley, "Ada").await;
    let (mut forged, mut rows) = (Writes::default(), Disk::new());
    AMENDMENTS.put(&mut forged, &9, &freeze(&charter));
    WITHHELD.put(&mut forged, &(), &1);
    Table::new(0x79).put(&mut forged, &(), &u32::MAX);
    forged.apply_to(&mut rows);

    ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    let disk = rows_of(&client.0);
    rows.retain(|key, value| disk.get(key) == Some(value));
    assert_eq!(rows, Disk::new());
}

/// Ann is made the first member of Bruno's handset, so that no PIN stands in her way.
#[tokio::test]
async fn the_stewards_key_opens_no_desk_for_another_household() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (client, ann, mut charter) = desk_recovered_by_ann(&valley, "Bruno").await;
    assert!(refusals_of_desk(&ann).await.iter().all(Option::is_some));
    for membership in [Membership::Leaving, Membership::Left] {
        let change = Change::Membership { member: charter.named("Bruno").unwrap(), membership };
        charter = charter.amended(&Amendment::sign(change, &steward(), &charter), &Pairings).unwrap();
    }
    client.visit().upload::<Value>("/v1/household/charter", charter.to_file()).await.unwrap();
    assert_eq!(refusals_of_desk(&ann).await, [Some(403); 2]);
}

/// Ann has guessed the id of Ada's text, and gives it to one of her own.
#[tokio::test]
async fn a_made_up_backup_moves_no_text_of_a_housemates_whose_id_it_has_guessed() {
    const WRITTEN_AFTER: Table<u64, u64> = Table::new(0x35);
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let (ada, ann, charter, _) = shared_with_ann(&valley, &[]).await;
    let restore = async |forged: Writes| {
        let mut rows = Disk::new();
        forged.apply_to(&mut rows);
        ann.upload::<Value>("/v1/backup", sealed_by_ann(&rows, &charter)).await.unwrap();
    };
    // As if five texts had arrived before hers.
    let mut count = Writes::default();
    Table::new(0x34).put(&mut count, &(), &5_u64);
    restore(count).await;
    ada.post::<Value>("/v1/texts", &json!({ "id": 71, "sender": "Ada", "recipient": "Bruno", "body": "No" }))
        .await
        .unwrap();
    let places = || WRITTEN_AFTER.load::<Vec<_>>(&rows_of(&ada.0)).unwrap();
    assert_eq!(places(), [(71, 5)]);

    let (mut key, row) = rows_of(&ada.0).into_iter().find(|(key, _)| key[0] == 0x30).unwrap();
    key[1] = charter.named("Ann").unwrap().0 as u8;
    let mut forged = Writes([(key, Some(row))].into());
    WRITTEN_AFTER.put(&mut forged, &71, &0);
    restore(forged).await;
    assert!(places().contains(&(71, 5)), "a housemate has moved her text");
    assert_eq!(get(&ada, "/v1/texts").await[0]["written_after"], 5);
}

#[tokio::test]
async fn a_handset_whose_database_is_cut_to_nothing_says_so_and_one_that_has_none_does_not() {
    let valley = unpack(&Path::new(FORMATS).join("1.tar.gz"));
    let [cut, new] = ["payer", "payee"].map(|name| folder(&valley, name));
    fs::write(cut.database(), "").unwrap();
    assert!(start_mending(cut).await.status().await.unwrap().troubles.concat().contains("may be lost"));

    // A power cut in the first start leaves only this.
    fs::write(new.database().with_added_extension("new"), [0; 9]).unwrap();
    fs::remove_file(new.database()).unwrap();
    assert!(!start(new, run_handset).await.0.path().join("loss").exists());
}
