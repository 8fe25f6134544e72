//! The program itself, as real processes. A slow machine makes these take longer, and never fail: each
//! waits for what should happen, however long in the valley's time that takes.

mod commands;
mod daily_use;
mod deadlock;
mod demo;
mod founding;
#[path = "../../../sim/tests/steward/idle.rs"]
mod idle;
mod link_test;
mod lost_answers;
mod lost_handset;
mod old_terms;
mod openings;
mod rehearsals;
mod upgrades;

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

use harrow_scenario::draw::Recipe;
use serde_json::Value;

/// Only so that a broken program fails, and does not hang.
const PATIENCE: Duration = Duration::from_secs(600);

fn harrow(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harrow"));
    command.args(arguments).env_remove("HARROW_HANDSET");
    command
}

fn succeeds(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

fn fails(command: &mut Command) -> String {
    let Output { status, stderr, .. } = command.output().unwrap();
    assert!(!status.success(), "{command:?} succeeded");
    String::from_utf8(stderr).unwrap()
}

/// What `harrow pay --wait` says of a payment that moved no money.
fn pays_nothing(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert_eq!(status.code(), Some(3), "{command:?}: {}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "it never came about that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A program that runs beside the test, and is killed when this is dropped.
struct Running(Child, Receiver<String>);

impl Running {
    fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), channel());
        std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|it| sender.send(it)));
        Self(child, lines)
    }

    /// All that it says, up to and with the line that holds `words`.
    fn says(&mut self, words: &str) -> String {
        let (mut said, began) = (String::new(), Instant::now());
        while !said.contains(words) {
            let line = self.1.recv_timeout(PATIENCE.saturating_sub(began.elapsed()));
            said += &(line.unwrap_or_else(|why| panic!("it never said {words:?} ({why}):\n{said}")) + "\n");
        }
        said
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A drawn hamlet with one member to a handset, these events, and a month to settle in.
struct Rehearsal(tempfile::TempDir);

impl Rehearsal {
    fn of(events: &[(f64, Value)]) -> Self {
        let (rehearsal, mut draft) =
            (Self(tempfile::tempdir().unwrap()), Recipe { members: 12, ..Recipe::HAMLET }.draw(1));
        let line = |(t, mut event): (f64, Value)| {
            event["t"] = t.into();
            serde_json::from_value(event).unwrap()
        };
        draft.events = events.iter().cloned().map(line).collect();
        draft.members.iter_mut().for_each(|member| member.credit_limit = 10_000);
        draft.settings.end_s = 30.0 * 86_400.0;
        draft.write(&rehearsal.0.path().join("scenario")).unwrap();
        rehearsal
    }

    fn cluster(&self, out: &str, options: &[&str]) -> Command {
        let mut command = harrow(&["cluster"]);
        command.arg(self.0.path().join("scenario")).arg("--out").arg(self.0.path().join(out)).args(options);
        command
    }

    /// The state of each process of this rehearsal, as `ps` gives it.
    fn processes(&self) -> Vec<char> {
        self.processes_in("")
    }

    /// The same, for those of one run.
    fn processes_in(&self, out: &str) -> Vec<char> {
        let all = succeeds(Command::new("ps").args(["-A", "-ww", "-o", "stat=,args="]));
        let ours = all.lines().filter(|line| line.contains(self.0.path().join(out).to_str().unwrap()));
        ours.filter_map(|line| line.trim().chars().next()).collect()
    }
}
