//! A handset starts on a damaged database.

use std::sync::Arc;
use std::{fs, thread};

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{Start, Time};
use harrow_charter::signature::Pairings;
use harrow_charter::{Amount, Charter, MemberId};
use harrow_daemon::{Client, ClientError, Folder, Remains, Snapshot, Store, run_handset};
use harrow_ledger::papers::{Certificate, ClosedBooks, Deed, Order, Record, Totals};
use harrow_node::pairing::{SALES, Sale};
use harrow_node::{Atlas, Boot, Handset, Owner};
use tempfile::TempDir;

use crate::deadline::Deadline;
use crate::support::{
    assert_the_payees_feed_is_kept, claim, folder, get, join, rows_of, start, steward, unpack, with_steward,
};

/// With one bit of its database flipped.
pub async fn start_damaged(folder: Folder) -> Client {
    let mut file = fs::read(folder.database()).unwrap();
    file[0] ^= 1;
    fs::write(folder.database(), file).unwrap();
    start_mending(folder).await
}

async fn start_mending(folder: Folder) -> Client {
    let client = Client(folder.clone());
    thread::spawn(move || run_handset(&folder));
    let deadline = Deadline::start();
    while let Err(error) = client.status().await {
        assert!(matches!(error, ClientError::Unreachable(_)), "{error}");
        deadline.pause().await;
    }
    client
}

/// The payee keeps its text and its taking, though its disk is damaged and has these rows that cannot be used.
/// Its feed names a member whom it no longer knows.
async fn assert_it_is_salvaged(unusable: Writes) {
    let valley = unpack("1");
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
    let valley = unpack("1");
    let folder = folder(&valley, "payee");
    fs::write(folder.path().join("loss"), "Some texts may be lost.").unwrap();
    let acked = Writes((0..9).map(|own| (vec![0x31, own, 0x84, 0x07], Some(vec![0]))).collect());
    Store::open(&folder.database()).unwrap().keep(&acked).unwrap();
    let mut file = fs::read(folder.database()).unwrap();
    file[0] ^= 1;
    fs::write(folder.database(), file).unwrap();
    let (client, own) = (Client(folder.clone()), folder.clone());
    thread::spawn(move || run_handset(&own));
    let deadline = Deadline::start();
    while let Err(ClientError::Unreachable(_)) = client.status().await {
        deadline.pause().await;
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
    let valley = unpack("1");
    let (charter, own, payees) = (with_steward(&valley), MemberId(0), rows_of(&folder(&valley, "payee")));
    let paid = harrow_ledger::audit::certificates(&rows_of(&folder(&valley, "relay"))).unwrap();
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
        let closed = |totals: Totals| ClosedBooks::unsigned(ward, totals);
        let sale = SALES.load::<Vec<_>>(&payees).unwrap().remove(0).1;
        let sale = Sale { seller: own, customer: Some(member), ..sale };
        let taking = payees.iter().find(|(key, _)| key[0] == 0x23).unwrap().1;
        let account = |last: &Certificate| (1, 0, 0, Some(last.clone()), 0, 0, 0, 0, 0);
        let delivery = |order: Order, certificate: &Certificate| (order, certificate.clone(), 0, 0);
        let accounts = Totals { accounts: [(member, Default::default())].into(), ..Totals::default() };
        let rows: [&dyn Fn(&mut Writes); 9] = [
            &|it| SALES.put(it, &sale.id, &sale),
            &|it| drop(it.0.insert(vec![0x23, 0, member.0 as u8, 0], Some(taking.to_vec()))),
            &|it| Table::new(0x31).put(it, &(own, member), &0),
            &|it| Table::new(0x74).put(it, &key, &paying),
            &|it| Table::new(0x75).put(it, &ward, &closed(accounts.clone())),
            &|it| Table::new(0x74).put(it, &key, &paid),
            &|it| {
                Table::new(0x75).put(
                    it,
                    &ward,
                    &closed(Totals { paid: [(member, Default::default())].into(), ..Totals::default() }),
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

#[tokio::test]
async fn a_repair_that_finds_every_text_leaves_their_rows_alone() {
    let valley = unpack("1");
    let texts = |mut rows: Disk| {
        rows.retain(|key, _| (0x30..=0x3f).contains(&key[0]));
        Vec::from_iter(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())))
    };
    let payer = start_damaged(folder(&valley, "payer")).await;
    assert!(payer.status().await.unwrap().troubles.concat().contains("nothing lost"));
    let rows = rows_of(&payer.0);
    let before = texts(rows.clone());
    assert!(!before.is_empty());

    let salvage = <harrow_node::Handset as harrow_node::Node>::salvage;
    assert_eq!(texts(salvage(rows, &[0x20].into(), true)), before, "only payments are missing");
}

/// Its database does not say what format it is.
#[tokio::test]
async fn a_database_of_the_first_format_is_mended_as_it_is_upgraded() {
    let valley = unpack("1");
    let payee = start_damaged(folder(&valley, "payee")).await;
    assert!(payee.status().await.unwrap().troubles.concat().contains("nothing lost"));
    assert_eq!(get(&payee, "/v1/inbox").await[0]["body"], "Any cheddar left?");
}

/// A client that gets fewer than 500 asks next for those after `last`.
#[tokio::test]
async fn a_page_of_the_feed_is_full_though_a_notice_is_left_out() {
    let valley = unpack("1");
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

#[tokio::test]
async fn a_handset_whose_database_is_cut_to_nothing_says_so_and_one_that_has_none_does_not() {
    let valley = unpack("1");
    let [cut, new] = ["payer", "payee"].map(|name| folder(&valley, name));
    fs::write(cut.database(), "").unwrap();
    assert!(start_mending(cut).await.status().await.unwrap().troubles.concat().contains("may be lost"));

    // A power cut in the first start leaves only this.
    fs::write(new.database().with_added_extension("new"), [0; 9]).unwrap();
    fs::remove_file(new.database()).unwrap();
    assert!(!start(new, run_handset).await.0.path().join("loss").exists());
}

/// The link to that page has its checksum, which only one number fits.
#[test]
fn a_ruined_page_in_any_released_format_is_noticed_and_does_not_hide_the_format() {
    for valley in crate::support::archives() {
        for name in ["payer", "payee"] {
            let folder = folder(&valley, name);
            let (file, rows) = (fs::read(folder.database()).unwrap(), rows_of(&folder));
            let format = Remains::of(&file).format;
            for page in (0..file.len()).step_by(4096).filter(|&page| file[page] != 0) {
                let mut ruined = Snapshot(file.clone());
                ruined.0[page..page + 4096].fill(0);
                let case = format!("{name} in format {format:?}, at {page}");
                if let Ok(store) = ruined.open() {
                    assert!(store.disk().unwrap() == rows, "{case}: rows are lost in silence");
                } else {
                    let remains = Remains::of(&ruined.0);
                    assert!(remains.rows.is_empty() || remains.format == format, "{case}");
                }
            }
        }
    }
}

#[tokio::test]
async fn a_handset_starts_though_its_small_files_are_empty_and_then_only_words_open_it() {
    let valley = unpack("14");
    let (charter, folder) = (with_steward(&valley), folder(&valley, "payer"));
    let charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    harrow_daemon::write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    for name in ["token", "phones.json", "pins.json", "muted.json", "later-charter.bin"] {
        fs::write(folder.path().join(name), "").unwrap();
    }
    let client = Client(folder.clone());
    let node = thread::spawn(move || run_handset(&folder));
    let deadline = Deadline::start();
    while client.get::<serde_json::Value>("/v1/household").await.is_err() {
        assert!(!node.is_finished(), "{:?}", node.join());
        deadline.pause().await;
    }
    let unlocked = client.get::<serde_json::Value>("/v1/account?member=Ada").await;
    assert!(matches!(unlocked, Err(ClientError::Refused { .. })), "{unlocked:?}");
    client.post::<serde_json::Value>("/v1/household/words", &claim(7)).await.unwrap();
    let ann = crate::support::unlock(&client, "Ann").await;
    let account: serde_json::Value = ann.get("/v1/account?member=Ann").await.unwrap();
    assert!(account["loss"].as_str().unwrap().contains("pair each phone again"), "{account}");
    assert_eq!(ann.get::<Vec<String>>("/v1/muted").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn no_waiting_text_is_lost_with_any_one_page_of_either_file() {
    let valley = unpack("1");
    let sound = folder(&valley, "payee");
    let bruno = start(sound.clone(), run_handset).await;
    for id in 70..76 {
        let text = serde_json::json!({ "id": id, "recipient": "Ada", "body": id.to_string().repeat(400) });
        bruno.post::<serde_json::Value>("/v1/texts", &text).await.unwrap();
    }
    let waiting = async |client: &Client| {
        let texts = get(client, "/v1/texts").await.as_array().unwrap().clone().into_iter();
        Vec::from_iter(
            texts
                .filter(|it| it["id"].as_u64() >= Some(70) && it["overtaken"] == false)
                .map(|it| it["body"].clone()),
        )
    };
    let (written, names) = (waiting(&bruno).await, ["node.redb", "waiting.redb"]);
    assert_eq!(written.len(), 6);
    let files = names.map(|name| Snapshot::take(&sound.path().join(name)).unwrap().0);
    for (name, file) in names.into_iter().zip(&files) {
        for page in (0..file.len()).step_by(4096).filter(|&page| file[page] != 0) {
            let mut ruined = Snapshot(file.clone());
            ruined.0[page..page + 4096].fill(0x55);
            // The latest commit has no use for it.
            if ruined.open().is_ok() {
                continue;
            }
            let copy = unpack("1");
            let damaged = folder(&copy, "payee");
            names
                .iter()
                .zip(&files)
                .for_each(|(name, file)| fs::write(damaged.path().join(name), file).unwrap());
            fs::write(damaged.path().join(name), ruined.0).unwrap();
            assert_eq!(waiting(&start_mending(damaged).await).await, written, "{name} at {page}");
        }
    }
}

#[tokio::test]
async fn a_waiting_text_outlasts_a_missing_database_unless_that_was_erased() {
    let valley = unpack("1");
    let sound = folder(&valley, "payee");
    let text = serde_json::json!({ "id": 70, "recipient": "Ada", "body": "Still waiting" });
    start(sound.clone(), run_handset).await.post::<serde_json::Value>("/v1/texts", &text).await.unwrap();
    let second_copy = Snapshot::take(&sound.path().join("waiting.redb")).unwrap().0;
    for is_erased in [false, true] {
        let copy = unpack("1");
        let folder = folder(&copy, "payee");
        fs::write(folder.path().join("waiting.redb"), &second_copy).unwrap();
        if is_erased { Store::erase(&folder) } else { fs::remove_file(folder.database()) }.unwrap();
        let bruno = start_mending(folder).await;
        assert_eq!(get(&bruno, "/v1/texts").await.to_string().contains("Still waiting"), !is_erased);
        assert_eq!(bruno.status().await.unwrap().troubles.concat().contains("may be lost"), !is_erased);
    }
}
