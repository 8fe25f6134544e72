//! Exchanges that a release left in mid-trade carry on. `crates/daemon/tests/nodes/exchanges.rs` has them open whole.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use harrow_cluster::Layout;
use harrow_daemon::{Clock, Folder};
use harrow_radio::kiss::Port;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{Running, eventually, harrow, succeeds};

const FORMATS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../daemon/tests/formats");
const SPEED: f64 = 100.0;
/// The relays, the households and a spare.
const RADIOS: usize = 13;

fn unpack(archive: &str) -> TempDir {
    let files = tempfile::tempdir().unwrap();
    succeeds(
        Command::new("tar")
            .arg("-xzf")
            .arg(format!("{FORMATS}/{archive}.tar.gz"))
            .arg("-C")
            .arg(files.path()),
    );
    files
}

struct Exchange {
    _processes: Vec<Running>,
    files: TempDir,
    shown: Value,
}

impl Exchange {
    /// Starts the air and every node, with the clocks where the release stopped.
    fn resume(archive: &str) -> Self {
        let files = unpack(archive);
        let shown: Value =
            serde_json::from_slice(&fs::read(files.path().join("shown.json")).unwrap()).unwrap();
        let start_reading_s = shown["stopped_s"].as_f64().unwrap();
        let clock = Clock {
            start_unix_s: Clock::unix_now().as_secs(),
            start_reading_s,
            speed: SPEED,
            slowdown: None,
        };
        let (nodes, first_port) = (files.path().join("nodes"), Layout::free_ports(RADIOS).unwrap());
        let old_first_port = Folder::at(nodes.join("r0")).settings().unwrap().relay.unwrap().listen.port();

        let mut air = harrow(&["air", "--speed", &SPEED.to_string(), "--port", &first_port.to_string()]);
        air.arg("--start-at").arg(clock.start_unix_s.to_string());
        air.arg("--diary").arg(files.path().join("air.diary")).arg(files.path().join("air"));
        let mut processes = vec![Running::start(&mut air)];
        for path in fs::read_dir(nodes).unwrap().map(|entry| entry.unwrap().path()) {
            let folder = Folder::at(path.clone());
            let mut settings = folder.settings().unwrap();
            settings.clock = clock;
            if let Some(own) = &mut settings.relay {
                // By its name, since the story may have left it behind a tap.
                let number: u16 = path.file_name().unwrap().to_str().unwrap()[1..].parse().unwrap();
                own.listen.set_port(first_port + number);
            }
            if let Some(own) = &mut settings.handset {
                let Port::Tcp(address) = &own.modem else { panic!("its modem was the air") };
                let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
                own.modem = Port::Tcp(format!("127.0.0.1:{}", port - old_first_port + first_port));
            }
            folder.set_settings(&settings).unwrap();
            fs::write(path.join("moved-here"), "").unwrap();
            let kind = if settings.relay.is_some() { "relay" } else { "handset" };
            processes.push(Running::start(harrow(&[kind]).arg(path)));
        }
        Self { _processes: processes, files, shown }
    }

    fn node(&self, name: &str) -> PathBuf {
        self.files.path().join("nodes").join(name)
    }

    fn as_member(&self, handset: &str, member: &str, arguments: &[&str]) -> Command {
        let mut command = harrow(arguments);
        command.args(["--member", member, "--handset"]).arg(self.node(handset));
        command.env("HARROW_PIN", self.shown["pin"].as_str().unwrap());
        command
    }

    /// Waits until the account is checked, with this balance and nothing pending.
    fn comes_to_rest(&self, handset: &str, member: &str, balance: i64) {
        eventually(&format!("{member} is checked at {balance}"), || {
            let output = self.as_member(handset, member, &["account", "--json"]).output().unwrap();
            let account: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            [&account["checked"], &account["balance"], &account["pending"]]
                == [&json!(true), &json!(balance), &json!(0)]
        });
    }

    fn assert_audit(&self, balances: &[(&str, i64)]) {
        let relays = (0..7).map(|number| self.node(&format!("r{number}")));
        let audit: Value =
            serde_json::from_str(&succeeds(harrow(&["audit", "--json"]).args(relays))).unwrap();
        assert_eq!(audit["findings"], json!([]));
        balances
            .iter()
            .for_each(|&(member, balance)| assert_eq!(audit["balances"][member], balance, "{member}"));
    }
}

/// Ann's payment to Cat is certified and undelivered. Bob's three have four votes, and Eve's is signed and has none.
#[test]
fn each_payment_that_a_release_left_half_done_is_made_once() {
    for archive in ["2-market", "12-market", "13-market", "14-market", "15-market", "16-market"] {
        let exchange = Exchange::resume(archive);
        let changes = [
            ("ann", "ann", 1570),
            ("bob", "bob", -4500),
            ("cat", "cat", 0),
            ("sam", "sam", 1500),
            ("farm", "eve", 1430),
        ];
        let balances = changes.map(|(handset, member, change)| {
            let balance = exchange.shown["audit"]["balances"][member].as_i64().unwrap() + change;
            exchange.comes_to_rest(handset, member, balance);
            (member, balance)
        });
        exchange.assert_audit(&balances);
    }
}

/// The larger of the two sums at the bypassed number stays held back.
#[test]
fn an_account_pays_on_past_a_bypass_of_format_12() {
    let exchange = Exchange::resume("12-bypass");
    exchange.comes_to_rest("ann", "ann", -400);
    succeeds(&mut exchange.as_member("ann", "ann", &["pay", "sam", "0.50", "--wait"]));
    exchange.comes_to_rest("ann", "ann", -450);
    exchange.assert_audit(&[("ann", -150), ("sam", 150)]);
}

/// Eve's handset was recovered after the first closing, and knows her takings only as a sum.
#[test]
fn takings_in_books_that_were_closed_under_a_false_date_can_be_spent() {
    for archive in ["12-closings", "13-closings", "14-closings", "15-closings", "16-closings"] {
        let exchange = Exchange::resume(archive);
        exchange.comes_to_rest("farm", "eve", 700);
        succeeds(&mut exchange.as_member("farm", "eve", &["pay", "bob", "7", "--wait"]));
        exchange.assert_audit(&[("eve", 0)]);
    }
}

#[test]
fn an_audit_refuses_the_folders_of_two_exchanges() {
    let exchanges = ["13-market", "14-market"].map(unpack);
    let refusal =
        crate::fails(harrow(&["audit"]).args(exchanges.iter().map(|it| it.path().join("nodes/r0"))));
    assert!(refusal.contains("of another exchange"), "{refusal}");
}
