//! A member at the command line, in a valley where nothing else happens.

use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};

use crate::{Rehearsal, Running, eventually, fails, harrow, succeeds};

struct Valley {
    cluster: Option<Running>,
    rehearsal: Rehearsal,
}

impl Valley {
    fn start() -> Self {
        let rehearsal = Rehearsal::of(&[(1e6, json!({"do": "audit"}))]);
        let mut cluster = Running::start(&mut rehearsal.cluster("run", &["--speed", "20"]));
        cluster.says("processes were up");
        Self { cluster: Some(cluster), rehearsal }
    }

    fn folder(&self, node: &str) -> PathBuf {
        self.rehearsal.0.path().join("run/nodes").join(node)
    }

    fn on(&self, handset: &str, arguments: &[&str]) -> Command {
        let mut command = harrow(arguments);
        command.env("HARROW_HANDSET", self.folder(handset));
        command
    }
}

#[test]
fn a_member_pays_once_texts_is_refused_and_the_audit_agrees() {
    let valley = Valley::start();
    let own = |arguments: &[&str]| valley.on("h1", arguments);
    for _ in 0..2 {
        let paid = succeeds(&mut own(&["pay", "m2", "3.2", "--id", "77", "--wait"]));
        assert_eq!(paid, "payment 77: 3.20 from m1 to m2: completed\n");
    }
    assert!(succeeds(&mut own(&["release", "77"])).contains("completed"));
    assert!(succeeds(&mut own(&["pay", "m2", "500", "--wait"])).contains("refused"));
    succeeds(&mut own(&["text", "m3", "Très bon \u{1b}[2J"]));
    eventually("m3 has the text", || {
        succeeds(&mut valley.on("h3", &["inbox"])) == "m1 to m3: Très bon  [2J\n"
    });
    let h3 = |arguments: &[&str]| succeeds(&mut valley.on("h3", arguments));
    assert_eq!(h3(&["archive", "m1"]), "texts archived: 1\n");
    assert_eq!(h3(&["inbox"]), "nothing yet\n");
    assert!(h3(&["inbox", "--archived"]).contains("Très bon"));
    assert_eq!(h3(&["archive", "m1", "--undo"]), "texts brought back: 1\n");
    assert_eq!(h3(&["delete-texts", "m2"]), "texts deleted: 0\n");
    assert_eq!(h3(&["delete-texts", "m1"]), "texts deleted: 1\n");
    assert_eq!([h3(&["inbox"]), h3(&["inbox", "--archived"])], ["nothing yet\n"; 2]);

    let json = |command: &mut Command| serde_json::from_str::<Value>(&succeeds(command)).unwrap();
    let balance = || json(&mut valley.on("h2", &["balance", "--json"]))[0]["amount"].clone();
    eventually("the witnesses have borne the balance out", || !balance().is_null());
    assert_eq!(balance(), 320);
    eventually("the audit has the payment", || {
        let folders = std::fs::read_dir(valley.folder("")).unwrap().map(|entry| entry.unwrap().path());
        let audit = json(harrow(&["audit", "--json"]).args(folders));
        audit["sum"] == 0 && audit["balances"]["m1"] == -320
    });
    assert!(fails(harrow(&["audit"]).arg(valley.folder("r0"))).contains("not in order"));

    for (arguments, cure) in [
        (&["pay", "m2", "4", "--id", "77"][..], "use a new one"),
        (&["pay", "n2", "4"], "no member is called \"n2\""),
        (&["pay", "m2", "4.125"], "like 12.50"),
        (&["pay", "m2", "-4"], "leave out the minus sign"),
        (&["pay", "m2", "4", "--from", "m3"], "name a member of this handset: m1"),
        (&["text", "m2", &"a".repeat(1001)], "shorten it"),
        (&["release", "78"], "no payment 78"),
    ] {
        let said = fails(&mut own(arguments));
        assert!(said.contains(cure), "{said}");
    }
}

#[test]
fn with_a_full_disk_a_handset_promises_nothing_and_says_so_and_has_lost_nothing() {
    let mut valley = Valley::start();
    succeeds(&mut valley.on("h1", &["pay", "m2", "5", "--id", "1", "--wait"]));
    valley.cluster = None;
    eventually("all has stopped", || valley.rehearsal.processes().is_empty());
    let own = |arguments: &[&str]| valley.on("h1", arguments).output().unwrap();

    // No file may be written beyond its first block.
    let cramped = [
        "-c",
        r#"trap "" XFSZ; ulimit -f 1; exec "$0" handset "$1" 2>/dev/null"#,
        env!("CARGO_BIN_EXE_harrow"),
    ];
    let handset = Running::start(Command::new("sh").args(cramped).arg(valley.folder("h1")));
    eventually("it says that the disk is full", || {
        let paid = own(&["pay", "m2", "7"]);
        assert!(!paid.status.success());
        String::from_utf8_lossy(&paid.stderr).contains("the disk is full")
    });
    drop(handset);

    let _handset = Running::start(harrow(&["handset"]).arg(valley.folder("h1")));
    eventually("it answers", || own(&["payments"]).status.success());
    assert_eq!(own(&["payments"]).stdout, b"payment 1: 5.00 from m1 to m2: completed\n");
}
