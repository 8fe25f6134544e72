//! Whole scenarios under `harrow cluster`.

use std::process::Command;

use harrow_cluster::Layout;
use harrow_daemon::{Clock, Folder};
use harrow_scenario::Scenario;
use serde_json::{Value, json};

use crate::{Rehearsal, Running, eventually, harrow, succeeds};

fn pay(id: &str, payer: &str, payee: &str) -> Value {
    json!({"do": "pay", "id": id, "payer": payer, "payee": payee, "amount": 250})
}

fn text(id: &str, sender: &str, recipient: &str) -> Value {
    json!({"do": "text", "id": id, "sender": sender, "recipient": recipient, "body": id})
}

fn befall(verb: &str, node: &str) -> Value {
    json!({"do": verb, "node": node})
}

#[test]
fn every_promise_is_kept_through_every_kind_of_event() {
    let rehearsal = Rehearsal::of(&[
        (1.0, befall("backup", "h1")),
        (2.0, pay("first", "m1", "m0")),
        (3.0, text("hello", "m2", "m1")),
        (40.0, befall("lie", "m1.w1")),
        (50.0, json!({"do": "clone", "member": "m3", "handset": "spare", "spot": "market"})),
        (
            60.0,
            json!({"do": "pay", "id": "cloned", "payer": "m3", "payee": "m2", "amount": 99, "handset": "spare"}),
        ),
        (70.0, befall("pause", "h4")),
        (80.0, pay("put-off", "m4", "m0")),
        (90.0, json!({"do": "cut", "sites": ["r0", "r1"]})),
        (95.0, pay("regretted", "m5", "m2")),
        (95.0, json!({"do": "release", "id": "regretted"})),
        (100.0, befall("off", "h1")),
        (100.0, befall("restore", "h1")),
        (110.0, befall("destroy", "h0")),
        (120.0, befall("off", "m1.w1")),
        (120.0, befall("wipe", "m1.w1")),
        (130.0, json!({"do": "audit"})),
        (140.0, json!({"do": "fade", "db": 1})),
        (150.0, json!({"do": "heal"})),
        (160.0, befall("on", "m1.w1")),
        (160.0, befall("on", "h1")),
        (160.0, befall("resume", "h4")),
        (170.0, json!({"do": "recover", "handset": "h0"})),
        (180.0, json!({"do": "move", "handset": "h2", "spot": "market"})),
        (190.0, pay("again", "m1", "m2")),
        (200.0, text("back", "m1", "m0")),
    ]);
    let summary = succeeds(&mut rehearsal.cluster("run", &["--speed", "60"]));
    assert!(summary.contains("all was settled") && summary.contains("every promise was kept"), "{summary}");
    assert_eq!(rehearsal.processes(), []);
}

#[test]
fn the_nodes_and_the_air_keep_one_time_through_a_stretch_in_real_time() {
    let rehearsal = Rehearsal::of(&[(101.0, pay("during", "m1", "m0")), (200.0, pay("after", "m2", "m0"))]);
    let summary = succeeds(&mut rehearsal.cluster("run", &["--speed", "60", "--real-time", "100..104"]));
    assert!(summary.contains("every promise was kept") && summary.contains("turnaround"), "{summary}");
    let clock = Folder::at(rehearsal.0.path().join("run/nodes/h0")).settings().unwrap().clock;
    let date = |second: f64| clock.date(clock.start_reading_s + second);
    let lasts_s = |from, until| date(until).duration_since(date(from)).unwrap().as_secs_f64().round();
    assert_eq!([lasts_s(40.0, 100.0), lasts_s(100.0, 104.0), lasts_s(104.0, 224.0)], [1.0, 4.0, 2.0]);
}

#[test]
fn nodes_get_the_survey_and_their_own_clocks_and_the_record_keeps_true_time() {
    let rehearsal = Rehearsal::of(&[
        (0.0, json!({"do": "clock", "node": "h0", "error_s": -25})),
        (0.0, befall("off", "h1")),
        (30.0, json!({"do": "clock", "node": "h1", "error_s": -20})),
        (40.0, befall("on", "h1")),
        (300.0, pay("one", "m1", "m0")),
    ]);
    let path = |name: &str| rehearsal.0.path().join(name);
    std::fs::write(path("scenario/survey.csv"), "from,to,snr_db,loss\n").unwrap();
    let summary = succeeds(&mut rehearsal.cluster("run", &["--speed", "60"]));
    assert!(summary.contains("every promise was kept"), "{summary}");

    let folder = |node: &str| Folder::at(path("run/nodes").join(node));
    let reading_s = |node| folder(node).settings().unwrap().clock.start_reading_s;
    assert_eq!(["h0", "h1"].map(|node| reading_s(node) - reading_s("h2")), [-25.0, -20.0]);
    let (scenario, given) =
        (Scenario::load(&path("scenario"), None).unwrap(), folder("r0").charter().unwrap());
    assert!(given.survey == scenario.charter.survey && given.survey != scenario.terrain);
    let history = std::fs::read_to_string(path("run/history.jsonl")).unwrap();
    let rows = history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let signed: Vec<_> = rows.filter(|row| row["saw"] == "signed").collect();
    assert!(!signed.is_empty() && signed.iter().all(|row| row["t"].as_f64() >= Some(300.0)), "{history}");
}

#[test]
fn no_process_outlives_a_rehearsal_that_is_interrupted_or_killed() {
    for signal in ["-INT", "-KILL"] {
        let rehearsal = Rehearsal::of(&[(0.0, befall("pause", "r0")), (1e6, befall("resume", "r0"))]);
        let cluster = Running::start(&mut rehearsal.cluster("run", &[]));
        eventually("a relay is frozen", || rehearsal.processes().contains(&'T'));
        succeeds(Command::new("sh").arg("-c").arg(format!("kill {signal} {}", cluster.0.id())));
        eventually("no process is left", || rehearsal.processes().is_empty());
    }
}

#[test]
fn a_machine_that_dies_carries_on_from_its_disk_and_the_diaries_make_one_record() {
    let rehearsal = Rehearsal::of(&[(0.0, pay("one", "m1", "m0")), (0.0, pay("two", "m2", "m0"))]);
    let (port, start) =
        (Layout::free_ports(32).unwrap().to_string(), (Clock::unix_now().as_secs() + 1).to_string());
    // A run is over by the clock, so the first ones are given for ever, and the last ones no time at all.
    let machine = |number: u8, until: &str| {
        let me = format!("127.0.0.{number}");
        let shared =
            ["--machines=127.0.0.1,127.0.0.2,127.0.0.3", "--speed=60", "--port", &port, "--start-at", &start];
        let mut command = rehearsal.cluster(&me, &shared);
        command.args(["--me", &me, "--until", until]);
        command
    };
    let asks = |handset: &str, what: &str| {
        let folders =
            [2, 3].map(|number| rehearsal.0.path().join(format!("127.0.0.{number}/nodes/{handset}")));
        let answers = folders.iter().map(|folder| harrow(&[what, "--handset"]).arg(folder).output().unwrap());
        String::from_utf8(answers.flat_map(|answer| answer.stdout).collect()).unwrap()
    };
    let mut running = Vec::from([1, 2, 3].map(|number| Running::start(&mut machine(number, "2000000"))));
    eventually("both are keyed in", || {
        asks("h1", "payments").contains("2.50") && asks("h2", "payments").contains("2.50")
    });
    eventually("the third machine's nodes are up", || rehearsal.processes_in("127.0.0.3").len() >= 11);
    running.pop();
    eventually("its nodes are dead", || rehearsal.processes_in("127.0.0.3").is_empty());
    running.push(Running::start(&mut machine(3, "2000000")));
    eventually("both are completed", || {
        ["h1", "h2"].iter().all(|payer| asks(payer, "payments").contains("completed"))
    });
    drop(running);
    eventually("all is stopped", || rehearsal.processes().is_empty());

    let diaries = [1, 2, 3].map(|number| {
        succeeds(&mut machine(number, "0"));
        rehearsal.0.path().join(format!("127.0.0.{number}/diaries"))
    });
    // The handsets were given no time after their restart to check their balances. Nothing else may be amiss.
    let merged = rehearsal.cluster("merged", &["--merge"]).args(diaries).output().unwrap();
    let summary = String::from_utf8(merged.stdout).unwrap();
    assert!(summary.contains("every promise was kept"), "{summary}");
    assert_eq!(merged.status.success(), !summary.contains("UNCHECKED"), "{summary}");
    let history = std::fs::read_to_string(rehearsal.0.path().join("merged/history.jsonl")).unwrap();
    assert_eq!(
        (history.matches("\"received\"").count(), history.matches("\"completed\"").count()),
        (2, 2),
        "{history}"
    );
}

#[test]
fn a_simulation_that_prints_broken_fails() {
    let rehearsal = Rehearsal::of(&[(0.0, befall("off", "h1")), (1.0, text("stuck", "m2", "m1"))]);
    let mut sim = harrow(&["sim", "--stop", "600", "--out"]);
    let played = sim.args(["run", "scenario"]).current_dir(rehearsal.0.path()).output().unwrap();
    let summary = String::from_utf8_lossy(&played.stdout);
    assert!(summary.contains("BROKEN") && summary.contains("STOPPED early"), "{summary}");
    assert_eq!(played.status.code(), Some(1));
}

#[test]
fn a_simulation_that_ends_with_a_node_unsettled_fails_and_still_writes_its_record() {
    // A relay that has only just been switched on, with no mark, is still catching up, and has broken no promise.
    let rehearsal = Rehearsal::of(&[(86_000.0, befall("off", "m1.w1")), (86_399.0, befall("on", "m1.w1"))]);
    let mut sim = harrow(&["sim", "--no-marks", "--stop", "86400", "--out"]);
    let played = sim.args(["run", "scenario"]).current_dir(rehearsal.0.path()).output().unwrap();
    let summary = String::from_utf8_lossy(&played.stdout);
    assert!(summary.contains("every promise was kept") && summary.contains("UNSETTLED"), "{summary}");
    assert!(played.status.code() == Some(3) && !summary.contains("UNCHECKED"), "{summary}");
    let history = std::fs::read_to_string(rehearsal.0.path().join("run/history.jsonl")).unwrap();
    assert_eq!(history.matches(r#""checked":true"#).count(), 12);
}

#[test]
fn a_rehearsal_that_ends_with_a_node_unsettled_says_so() {
    let cut = json!({"do": "cut", "sites": ["r0", "r1", "r2", "r3", "r4", "r5", "r6"]});
    let rehearsal = Rehearsal::of(&[(0.0, cut)]);
    let folder = rehearsal.0.path().join("scenario");
    let mut draft = harrow_founding::read_draft(&folder).unwrap();
    draft.settings.end_s = 60.0;
    draft.write(&folder).unwrap();
    let played = rehearsal.cluster("run", &["--speed", "60"]).output().unwrap();
    let summary = String::from_utf8_lossy(&played.stdout);
    assert!(summary.contains("UNSETTLED"), "{summary}");
}

#[test]
fn a_balance_that_is_still_unchecked_at_the_end_of_a_rehearsal_is_not_called_wrong() {
    let cut = json!({"do": "cut", "sites": ["r0", "r1", "r2", "r3", "r4", "r5", "r6"]});
    let rehearsal = Rehearsal::of(&[(0.0, cut)]);
    let played = rehearsal.cluster("run", &["--speed", "60", "--until", "60"]).output().unwrap();
    let summary = String::from_utf8_lossy(&played.stdout);
    assert!(summary.contains("every promise was kept") && summary.contains("UNCHECKED"), "{played:?}");
    assert_eq!(played.status.code(), Some(3));
}

#[test]
fn a_rehearsal_with_no_marks_gives_no_node_one_and_keeps_every_promise_through_a_restart() {
    let events = [(100.0, befall("off", "h1")), (130.0, befall("on", "h1")), (300.0, pay("one", "m1", "m0"))];
    let rehearsal = Rehearsal::of(&events);
    let summary = succeeds(&mut rehearsal.cluster("run", &["--speed", "60", "--no-marks"]));
    assert!(summary.contains("all was settled") && summary.contains("every promise was kept"), "{summary}");
    let settings =
        |node: &str| Folder::at(rehearsal.0.path().join("run/nodes").join(node)).settings().unwrap();
    assert_eq!(["r0", "h0", "h1"].map(|node| settings(node).mark_memory), [None, None, None]);
}
