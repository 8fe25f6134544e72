//! Every route of the API, against every kind of caller.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use harrow_charter::signature::Pairings;
use harrow_charter::{HandsetId, MemberId};
use harrow_daemon::pins::Pins;
use harrow_daemon::{Client, Folder, run_handset, run_relay, write_charter};
use serde_json::{Value, json};
use tempfile::TempDir;

use self::Needs::*;
use crate::browser::{Browser, give_wifi};
use crate::routes::routes_under;
use crate::support::{blank_payee, claim, folder, join, start, unlock, unpack, with_steward};

/// What a caller must have shown, beyond the token or a phone's cookie. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Needs {
    NoPin,
    /// A session that has gone idle will do.
    Till,
    OwnPin,
    StewardsPin,
}

type Table = &'static [(Needs, &'static str, &'static str)];

/// Paths that do not begin with a slash are under `/v1/`.
const HANDSET: Table = &[
    (NoPin, "GET", "household status openapi.json calls/waiting"),
    (NoPin, "POST", "unlock pin household/application household/words household/charter"),
    (Till, "GET", "till code directory sales/{id}"),
    (Till, "POST", "sales sales/{id}/cancel directory/refresh"),
    (OwnPin, "GET", "account balances statement statement.csv payments payments/{id} takings receipt"),
    (OwnPin, "GET", "inbox inbox/changes texts texts/changes muted recent member feed notices witnesses"),
    (OwnPin, "GET", "bills requests standing-orders"),
    (OwnPin, "POST", "bills bills/dismiss"),
    (OwnPin, "POST", "pay-sheet standing-orders standing-orders/{id}/keep standing-orders/{id}/stop"),
    (OwnPin, "GET", "offers village groups calls"),
    (OwnPin, "POST", "offers village lines/{id}/withdraw groups calls calls/wardens calls/close"),
    (StewardsPin, "POST", "steward/lines/{id}/remove"),
    (OwnPin, "GET", "backup shelves charter phones upgrade"),
    (OwnPin, "POST", "payments payments/{id}/release payments/{id}/confirm refunds till/end-day zone"),
    (OwnPin, "POST", "texts texts/{id}/confirm texts/move muted account/check witnesses/call"),
    (OwnPin, "POST", "shelves/{shelf}/payments/{id}/again account/take-back"),
    (OwnPin, "POST", "hand-back"),
    (OwnPin, "POST", "backup loss/dismiss phones/invitation phones/{number}/unpair upgrade"),
    (StewardsPin, "GET", "steward steward/members steward/members.csv steward/expected steward/relays"),
    (StewardsPin, "GET", "steward/readiness steward/audit steward/audits steward/journal succession"),
    (StewardsPin, "GET", "steward/records steward/report steward/report.csv steward/dues"),
    (StewardsPin, "GET", "steward/countersign"),
    (StewardsPin, "POST", "steward/countersign"),
    (StewardsPin, "POST", "steward/admit steward/import steward/welcome steward/limit steward/freeze"),
    (
        StewardsPin,
        "POST",
        "steward/mover steward/move steward/replace steward/proceed steward/notice steward/relays",
    ),
    (StewardsPin, "POST", "steward/audit steward/rename steward/opening steward/room steward/join"),
    (StewardsPin, "POST", "steward/closure steward/close steward/relocate succession/consent"),
    (StewardsPin, "POST", "steward/add-relay steward/leave steward/successor steward/hand-over"),
    (StewardsPin, "POST", "steward/deputy steward/records succession succession/take-over"),
    // Last, since it ends the caller's session.
    (NoPin, "POST", "lock"),
];

const BLANK: Table = &[
    (NoPin, "GET", "household joining phones"),
    (NoPin, "POST", "joining joining/welcome joining/pin phones/invitation phones/{number}/unpair"),
    (NoPin, "POST", "recovery/words recovery/application recovery/move recovery/charter recovery/finish"),
];

const RELAY: Table = &[(NoPin, "GET", "status health /metrics")];

/// Pairing comes before any cookie. A relay lies only in a rehearsal. The last is the answer to all other paths.
const APART: [&str; 3] = ["/v1/pair", "/v1/faults/lie", "/v1/{*rest}"];

fn rows(table: Table) -> impl Iterator<Item = (Needs, &'static str, String)> {
    let whole = |path: &str| if path.starts_with('/') { path.into() } else { format!("/v1/{path}") };
    (table.iter())
        .flat_map(move |&(needs, method, paths)| paths.split(' ').map(move |it| (needs, method, whole(it))))
}

#[derive(Clone, Copy, Debug)]
enum Rights {
    /// Refused everywhere, with this status.
    None(u16),
    UpTo(Needs),
    SellOnly,
}

impl Rights {
    fn refusal(self, needs: Needs, path: &str) -> Option<u16> {
        match self {
            Self::None(status) => Some(status),
            Self::UpTo(shown) => (needs > shown).then_some(423),
            Self::SellOnly => {
                (needs != Till && !["/v1/household", "/v1/status"].contains(&path)).then_some(403)
            }
        }
    }
}

/// No body can be read, so a handler that is reached refuses in some other way than a guard does.
fn hold_to(table: Table, who: &str, browser: &Browser, rights: Rights) {
    let wrong = rows(table).filter_map(|(needs, method, path)| {
        let status = browser.send(method, &filled(&path), "[").status;
        let refusal = [401, 403, 405, 423].contains(&status).then_some(status);
        (refusal != rights.refusal(needs, &path)).then(|| format!("{method} {path}: {status}"))
    });
    assert_eq!(Vec::from_iter(wrong), [""; 0], "{who}");
}

fn filled(path: &str) -> String {
    path.replace("{id}", "99").replace("{number}", "99")
}

fn assert_no_other_method(table: Table, owner: &Browser) {
    let listed = BTreeSet::from_iter(rows(table).map(|(_, method, path)| (method, path)));
    for (_, path) in &listed {
        for method in ["GET", "POST", "PUT", "PATCH", "DELETE"] {
            if !listed.contains(&(method, path.clone())) {
                let status = owner.send(method, &filled(path), "[").status;
                assert_eq!(status, 405, "the table lacks {method} {path}");
            }
        }
    }
}

fn hold_strangers_to(table: Table, node: &Client, ways_in: &[&Browser]) {
    let bare = Browser::at(&Browser::with_token(node).host);
    hold_to(table, "no token", &bare, Rights::None(401));
    hold_to(table, "a wrong token", &bare.with("Authorization", "Bearer 00"), Rights::None(401));
    for way in ways_in {
        hold_to(table, "another site", &way.with("Origin", "http://evil.example"), Rights::None(403));
    }
}

fn hold_unpaired_phones_to(table: Table, node: &Client, session: &str) {
    let owner = Browser::with_token(node).with("Harrow-Session", session);
    let phone = owner.pair_another(false);
    let phones: Value = serde_json::from_str(&owner.send("GET", "/v1/phones", "").body).unwrap();
    let number = &phones.as_array().unwrap().last().unwrap()["number"];
    assert_eq!(owner.send("POST", &format!("/v1/phones/{number}/unpair"), "").status, 200);
    let mut stranger = Browser::with_token(node);
    stranger.host.clone_from(&phone.host);
    for (who, browser) in [("an unpaired phone", phone), ("the token, on the Wi-Fi", stranger)] {
        hold_to(table, who, &browser.with("Harrow-Session", session), Rights::None(401));
    }
}

/// The steward's handset, which Ann shares. Both have PINs. And the steward's name.
async fn stewards_handset(valley: &TempDir) -> (Client, String) {
    let (charter, folder) = (with_steward(valley), folder(valley, "payer"));
    let charter = charter.amended(&join(&charter, "Ann"), &Pairings).unwrap();
    write_charter(&valley.path().join("charter.bin"), &charter).unwrap();
    fs::write(folder.path().join("steward.key"), hex::encode([100; 32])).unwrap();
    give_wifi(&folder, "127.0.0.1:0");
    let steward = charter.desk_holder(HandsetId(0));
    Pins::load(&folder).unwrap().set(steward, "2580").unwrap();
    let handset = start(folder, run_handset).await;
    handset.post::<Value>("/v1/household/words", &claim(7)).await.unwrap();
    (handset, charter.member(steward).name.into())
}

#[tokio::test]
async fn a_handset_lets_each_caller_do_only_what_is_theirs() {
    let valley = unpack("12");
    let (handset, steward) = stewards_handset(&valley).await;
    let session = async |member: &str| unlock(&handset, member).await.session.unwrap();
    let program = Browser::with_token(&handset);
    let owner = program.with("Harrow-Session", &session(&steward).await);
    let (phone, seller) = (owner.pair_another(false), owner.pair_another(true));

    assert_no_other_method(HANDSET, &owner);
    hold_strangers_to(HANDSET, &handset, &[&owner, &phone]);
    hold_unpaired_phones_to(HANDSET, &handset, &session(&steward).await);
    hold_to(HANDSET, "a sell-only phone", &seller, Rights::SellOnly);
    let seller = seller.with("Harrow-Session", &session(&steward).await);
    hold_to(HANDSET, "a sell-only phone with a session", &seller, Rights::SellOnly);

    for way in [program, phone] {
        let unlocked = async |member: &str| way.with("Harrow-Session", &session(member).await);
        let (ended, left) = (unlocked(&steward).await, unlocked(&steward).await);
        ended.send("POST", "/v1/lock", "");
        left.with("Harrow-Idle", "360").send("GET", "/v1/till", "");
        let touched = left.with("Harrow-Idle", "0");
        for (who, browser, shown) in [
            ("no session", way.clone(), NoPin),
            ("a made-up session", way.with("Harrow-Session", "00"), NoPin),
            ("a session that has ended", ended, NoPin),
            ("a till that was left, and is touched again", touched, Till),
            ("a housemate", unlocked("Ann").await, OwnPin),
            ("the steward", unlocked(&steward).await, StewardsPin),
            ("the steward's page", unlocked(&steward).await.with("Harrow-Idle", "20"), StewardsPin),
        ] {
            hold_to(HANDSET, who, &browser, Rights::UpTo(shown));
        }
        for path in ["/v1/unlock", "/v1/pin"] {
            let guess = json!({ "member": steward, "pin": "0000" }).to_string();
            assert_eq!(unlocked(&steward).await.send("POST", path, &guess).status, 403);
        }
    }
}

#[tokio::test]
async fn a_blank_handset_and_a_relay_keep_strangers_out() {
    let valley = unpack("12");
    give_wifi(&folder(&valley, "payee"), "127.0.0.1:0");
    let blank = blank_payee(&valley, &with_steward(&valley)).await;
    let phone = Browser::with_token(&blank).pair_another(false);
    hold_unpaired_phones_to(BLANK, &blank, "00");
    hold_to(BLANK, "a paired phone", &phone, Rights::UpTo(NoPin));

    let relay = start(folder(&valley, "relay"), run_relay).await;
    for (table, node) in [(BLANK, blank), (RELAY, relay)] {
        let program = Browser::with_token(&node);
        assert_no_other_method(table, &program);
        hold_strangers_to(table, &node, &[&program]);
        hold_strangers_to(&[(NoPin, "POST", "pair faults/lie anything")], &node, &[&program]);
        hold_to(table, "the token", &program, Rights::UpTo(NoPin));
    }
}

#[test]
fn the_tables_have_every_route() {
    let listed = [HANDSET, BLANK, RELAY].into_iter().flat_map(rows).map(|(.., path)| path);
    let listed = BTreeSet::from_iter(listed.chain(APART.map(String::from)));
    let served = BTreeSet::from_iter(routes_under(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src")));
    let odd = Vec::from_iter(served.symmetric_difference(&listed));
    assert!(odd.is_empty(), "say in this file's tables who may use {odd:?}");
}

#[test]
fn a_page_that_falls_silent_is_left_and_a_programs_session_is_not() {
    let scratch = tempfile::tempdir().unwrap();
    let (mut pins, member) = (Pins::load(&Folder::at(scratch.path())).unwrap(), MemberId(0));
    pins.set(member, "2580").unwrap();
    let [page, program] = [(); 2].map(|()| pins.open_session(member, 0));
    for (uptime_s, idle_s, is_left) in [
        (0, Some(0), false),
        (290, Some(10), false),
        (580, None, false),
        (581, Some(0), true),
        (582, Some(0), true),
    ] {
        assert_eq!(pins.note_idleness(page.as_bytes(), idle_s, uptime_s), is_left, "at {uptime_s}");
        assert!(!pins.note_idleness(program.as_bytes(), None, uptime_s));
    }
}
