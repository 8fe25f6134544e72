//! Whole exchanges that a release left in mid-trade, as `tests/outside/keep_exchange.py` keeps them. Each handset must
//! show all that the release showed. `crates/cli/tests/real_processes/upgrades.rs` has them carry on.

use std::fs;

use harrow_charter::MemberId;
use harrow_charter::signature::Pairings;
use harrow_daemon::{Client, Clock, Folder, Visit, run_handset, run_relay};
use harrow_radio::kiss::Port;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{rows_of, start, unpack};

/// Fields that tell of the running process, and not of what was saved. `unlisted` follows from the balance and the lines,
/// and `local_time` from a line's saved time and the clock's setting, which [`Exchange::folder`] replaces.
const VOLATILE: [&str; 7] = ["unlisted", "local_time", "now_s", "clock", "awaited", "outdated", "on_its_way"];

pub struct Exchange {
    files: TempDir,
    /// The archive's `shown.json`.
    pub shown: Value,
    /// Its tills and statements are to be found on shelves.
    is_read_only: bool,
}

impl Exchange {
    pub fn unpack(name: &str) -> Self {
        let files = unpack(name);
        let shown = serde_json::from_slice(&fs::read(files.path().join("shown.json")).unwrap()).unwrap();
        Self { files, shown, is_read_only: false }
    }

    /// With no radio, and its clock where the exchange stopped.
    pub fn folder(&self, name: &str) -> Folder {
        let folder = Folder::at(self.files.path().join("nodes").join(name));
        // Or an unpacked database would count as one that was put back.
        fs::write(folder.path().join("moved-here"), "").unwrap();
        let mut settings = folder.settings().unwrap();
        let start_reading_s = self.shown["stopped_s"].as_f64().unwrap();
        settings.clock =
            Clock { start_unix_s: Clock::unix_now().as_secs(), start_reading_s, speed: 1.0, slowdown: None };
        settings.handset.iter_mut().for_each(|own| own.modem = Port::Serial("no-modem".into()));
        settings.relay.iter_mut().for_each(|own| own.listen.set_port(0));
        folder.set_settings(&settings).unwrap();
        folder
    }

    pub async fn unlock(&self, handset: &Client, member: &str) -> Visit {
        let knock = json!({ "member": member, "pin": self.shown["pin"] });
        let unlocked: Value = handset.post("/v1/unlock", &knock).await.unwrap();
        Visit { session: unlocked["session"].as_str().map(String::from), ..handset.visit() }
    }

    /// Where the handset's answers to the wanted requests fall short of the release's.
    async fn losses(&self, name: &str, handset: &Client, is_wanted: impl Fn(&str) -> bool) -> Vec<String> {
        let mut found = Vec::new();
        for (member, answers) in self.shown["handsets"][name].as_object().unwrap() {
            let visit = self.unlock(handset, member).await;
            for (path, then) in answers.as_object().unwrap().iter().filter(|(path, _)| is_wanted(path)) {
                let mut query = String::new();
                if self.is_read_only && ["till?since_s=0", "statement"].contains(&path.as_str()) {
                    let shelves: Value = visit.get("/v1/shelves").await.unwrap();
                    query =
                        format!("{}shelf={}", if path.contains('?') { '&' } else { '?' }, shelves[0]["id"]);
                }
                let now = visit.get(&format!("/v1/{path}{query}")).await.unwrap();
                found.extend(differences(&format!("{member}: {path}"), then, &now));
            }
        }
        found
    }
}

/// A field that is new is no difference.
fn differences(place: &str, then: &Value, now: &Value) -> Vec<String> {
    match (then, now) {
        (Value::Object(fields), Value::Object(_)) => (fields.iter())
            .filter(|(name, _)| !VOLATILE.contains(&name.as_str()))
            .flat_map(|(name, then)| differences(&format!("{place}.{name}"), then, &now[name]))
            .collect(),
        (Value::Array(then), Value::Array(now)) if then.len() == now.len() => (0..then.len())
            .flat_map(|at| differences(&format!("{place}[{at}]"), &then[at], &now[at]))
            .collect(),
        _ if then == now => Vec::new(),
        // A time is saved in microseconds, and below that shows only how the running clock rounds.
        (Value::Number(then), Value::Number(now))
            if then.is_f64()
                && then.as_f64().zip(now.as_f64()).is_some_and(|(a, b)| (a - b).abs() < 1e-6) =>
        {
            Vec::new()
        }
        _ => vec![format!("{place} was {then}, and is {now}")],
    }
}

async fn assert_it_opens_whole(archive: &str) {
    let (exchange, mut losses) = (Exchange::unpack(archive), Vec::new());
    for name in exchange.shown["handsets"].as_object().unwrap().keys() {
        let handset = start(exchange.folder(name), run_handset).await;
        losses.extend(exchange.losses(name, &handset, |_| true).await);
    }
    // 0.5.0 listed Eve's recovered payment in the open day. It has a day of its own date now.
    losses.retain(|it| archive != "15-closings" || !it.starts_with("eve: till?since_s=0.days was"));
    // The desk's last change had not left it. It now waits in the queue, where no relay is behind for lacking it.
    let queued = [
        ".report.behind was 1, and is 0",
        r#".health.tone was "waiting", and is "quiet""#,
        r#".health.words was "Report awaited", and is "No news yet""#,
        r#"answered.", and is "It cannot leave the desk until five relays of the steward's ward have noted it.""#,
    ];
    losses.retain(|it| !(it.starts_with("sam: steward") && queued.iter().any(|end| it.ends_with(end))));
    assert!(losses.is_empty(), "{losses:#?}");

    let (charter, mut disks) = (exchange.folder("r0").charter().unwrap(), Vec::new());
    for &relay in charter.witnesses(MemberId(0)) {
        disks.push((relay, rows_of(&start(exchange.folder(charter.relay_name(relay)), run_relay).await.0)));
    }
    let charter = harrow_node::latest_charter(&charter, &Pairings, [&disks[0].1]).unwrap_or(charter);
    let audit = harrow_node::audit(&charter, &Pairings, disks.iter().map(|(relay, disk)| (*relay, disk)));
    assert_eq!((audit.findings, &json!(audit.payments)), (vec![], &exchange.shown["audit"]["payments"]));
    for (name, balance) in exchange.shown["audit"]["balances"].as_object().unwrap() {
        assert_eq!(&json!(audit.balances[&charter.named(name).unwrap()]), balance, "{name}");
    }
}

#[tokio::test]
async fn a_market_of_format_12_opens_whole() {
    assert_it_opens_whole("12-market").await;
}

#[tokio::test]
async fn a_market_of_format_2_opens_whole() {
    assert_it_opens_whole("2-market").await;
}

#[tokio::test]
async fn books_that_format_12_closed_under_a_false_date_open_whole() {
    assert_it_opens_whole("12-closings").await;
}

#[tokio::test]
async fn a_bypass_that_format_12_left_standing_opens_whole() {
    assert_it_opens_whole("12-bypass").await;
}

#[tokio::test]
async fn a_market_and_closed_books_of_formats_13_and_14_open_whole() {
    for archive in ["13-market", "13-closings", "14-market", "14-closings"] {
        assert_it_opens_whole(archive).await;
    }
}

#[tokio::test]
async fn a_market_and_closed_books_of_format_15_open_whole() {
    for archive in ["15-market", "15-closings"] {
        assert_it_opens_whole(archive).await;
    }
}

#[tokio::test]
async fn a_market_and_closed_books_of_format_16_open_whole() {
    for archive in ["16-market", "16-closings"] {
        assert_it_opens_whole(archive).await;
    }
}

/// A backup has no feed, and the account counts the feed's notices. An open sale may have been paid since, and the day may lack takings.
#[tokio::test]
async fn backups_of_a_till_and_a_household_from_each_release_restore_whole() {
    let mut losses = Vec::new();
    for archive in ["2-market", "12-market", "13-market", "14-market", "15-market", "16-market"] {
        // Its backups name no exchange. The statement has each of the payments.
        let exchange = Exchange { is_read_only: archive == "2-market", ..Exchange::unpack(archive) };
        let is_wanted = |path: &str| {
            !(["feed", "account"].contains(&path) || exchange.is_read_only && path == "payments")
        };
        for name in ["bob", "farm"] {
            let folder = exchange.folder(name);
            let file = fs::read(folder.path().join("backup.harrow")).unwrap();
            fs::remove_file(folder.database()).unwrap();
            let handset = start(folder, run_handset).await;
            let members = Vec::from_iter(exchange.shown["handsets"][name].as_object().unwrap().keys());
            for member in &members {
                let answer: Value =
                    exchange.unlock(&handset, member).await.upload("/v1/backup", file.clone()).await.unwrap();
                // Only the first is told that the other has a part of it to restore.
                let due = members.iter().skip_while(|&other| other != member).nth(1).map(|it| {
                    format!("The backup has texts, payments or audits of {it}. Those were left out: have {it} restore it.")
                });
                if exchange.is_read_only {
                    assert!(answer["loss"].is_string(), "{answer}");
                } else {
                    assert_eq!(answer["loss"].as_str(), due.as_deref(), "{archive}");
                }
            }
            losses.extend(exchange.losses(name, &handset, is_wanted).await);
        }
    }
    let doubts = ["may_be_paid", "may_be_incomplete"].map(|field| format!("{field} was false, and is true"));
    losses.retain(|it| !doubts.iter().any(|doubt| it.ends_with(doubt)));
    assert!(losses.is_empty(), "{losses:#?}");
}
