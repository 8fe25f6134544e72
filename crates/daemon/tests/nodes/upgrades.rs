//! Nodes start whole on the folders that each release wrote.
//!
//! If a change to a saved type has made these fail, add a rewrite to the last step in `src/format.rs`.

use std::fs;

use std::path::Path;

use harrow_base::disk::{Disk, Writes};
use harrow_charter::RelayId;
use harrow_charter::signature::Pairings;
use harrow_daemon::format::{FORMAT, FormatError, STEPS, upgrade};
use harrow_daemon::{Remains, Snapshot, run_handset, run_relay};
use harrow_ledger::audit::audit;
use redb::TableDefinition;

use crate::support::{
    LOG_TABLE, archives, assert_the_payees_feed_is_kept, folder, get, rows_of, start, unpack,
};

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

/// The archive has one witness, the night after it had closed the books on 44 of 48 payments. Five signed the totals
/// as format 1 wrote them. It still holds one of the 44, in a batch with a later payment.
#[tokio::test]
async fn an_upgrade_keeps_closed_books_and_their_closing_still_verifies() {
    let valley = unpack("1-closed-books");
    let relay = start(folder(&valley, "format-1"), run_relay).await;
    let audit = audit(&relay.0.charter().unwrap(), &Pairings, [(RelayId(6), &rows_of(&relay.0))]);
    assert_eq!((audit.findings, audit.payments), (vec![], 5));
    assert_eq!(Vec::from_iter(audit.balances.into_values()), [-160, 480, -160, 0, -160, 0]);
}

#[test]
fn a_database_of_an_unreleased_format_is_refused_and_left_as_it_is() {
    let valley = unpack("1-closed-books");
    let folder = folder(&valley, "format-6");
    let contents = || {
        let Remains { format, rows, .. } = Remains::of(&fs::read(folder.database()).unwrap());
        (format, rows)
    };
    let before = contents();
    let refusal = format!("{:#}", run_relay(&folder).unwrap_err());
    assert!(refusal.contains("format 6") && refusal.contains("never released"), "{refusal}");
    assert!(!before.1.is_empty() && contents() == before);
    for format in 3..=11 {
        assert_eq!(upgrade(Disk::new(), format, STEPS), Err(FormatError::Unreleased(format)));
    }
}

#[tokio::test]
async fn an_upgrade_keeps_the_feed() {
    for valley in archives() {
        assert_the_payees_feed_is_kept(&start(folder(&valley, "payee"), run_handset).await).await;
    }
}

/// Even one in whose ward nothing was ever paid.
#[test]
fn a_relay_from_before_the_set_up_mark_is_not_taken_for_a_wiped_one() {
    let (mut mark, mut marked) = (Writes::default(), Disk::new());
    harrow_node::open_seats(&mut mark);
    mark.apply_to(&mut marked);
    let is_marked = |rows: Disk| marked.keys().all(|key| rows.contains_key(key));
    let valley = unpack("1");
    let rows_in = |path: &Path| Snapshot::take(path).unwrap().open().unwrap().disk().unwrap();
    assert!(is_marked(rows_in(&folder(&valley, "relay").database())));
    assert!(is_marked(upgrade(Disk::new(), 2, STEPS).unwrap()));
    assert!(!is_marked(rows_in(&valley.path().join("wiped.redb"))));
}

#[test]
fn a_newer_database_is_refused_and_left_as_it_is() {
    let valley = unpack("1");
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
