//! A program follows a handset's feed or its till, and the handset's disk is replaced.

use std::fs;
use std::process::Command;

use harrow_daemon::{Client, Folder, Snapshot};
use serde_json::Value;

use super::Valley;
use crate::{Running, eventually, harrow, succeeds};

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(future)
}

impl Valley {
    /// Null while the handset does not answer.
    fn get(&self, handset: &str, path: &str) -> Value {
        block_on(Client(Folder::at(self.folder(handset))).get(path)).unwrap_or_default()
    }

    fn pay_m2(&self, amount: &str) {
        succeeds(&mut self.on("h1", &["pay", "m2", amount, "--wait"]));
    }
}

/// Reads a cursor after a taking of 10.00. The stall then loses its disk, and takes 0.30 and 0.04.
fn outlive_a_disk(path: &str, cursor: &str, is_put_back: bool) -> (Valley, Running, u64) {
    let valley = Valley::start();
    let old_disk = is_put_back.then(|| Snapshot::take(&valley.folder("h2/node.redb")).unwrap());
    valley.pay_m2("10");
    let cursor = valley.get("h2", path)[cursor].as_u64().unwrap();
    let handset = valley.replace("h2", old_disk);
    ["0.3", "0.04"].into_iter().for_each(|amount| valley.pay_m2(amount));
    (valley, handset, cursor)
}

#[test]
fn the_feed_of_a_new_or_an_old_disk_uses_no_number_again() {
    for is_put_back in [false, true] {
        let (valley, _handset, last) = outlive_a_disk("/v1/feed", "last", is_put_back);
        let feed = valley.get("old", &format!("/v1/feed?after={last}"));
        let notices = feed["notices"].as_array().unwrap();
        assert!([30, 4].iter().all(|amount| notices.iter().any(|it| it["amount"] == *amount)), "{feed}");
        assert_ne!(notices[0]["number"], last + 1, "nothing tells the program to read the lists afresh");
    }
}

#[test]
fn a_till_lists_nothing_since_a_tick_of_a_lost_disk_and_shows_that() {
    let (valley, _handset, tick) = outlive_a_disk("/v1/till", "next_tick", false);
    eventually("the first taking is back", || valley.get("old", "/v1/till")["paid"].get(2).is_some());
    let since = |tick: &Value| valley.get("old", &format!("/v1/till?since_tick={tick}"));
    let answer = since(&tick.into());
    assert!(answer["next_tick"].as_u64().unwrap() < tick, "{answer}");
    assert_eq!((&answer["total"], &answer["may_be_incomplete"]), (&0.into(), &true.into()));

    let all = since(&answer["first_tick"]);
    assert_eq!(all["paid"].as_array().unwrap().len(), 3);
    valley.pay_m2("2");
    assert_eq!(since(&all["next_tick"])["total"], 200);
}

#[test]
fn a_recovered_tills_own_tick_lists_nothing_again_once_a_backup_has_become_live() {
    let valley = Valley::start();
    valley.pay_m2("10");
    let backup = valley.folder("backup");
    succeeds(valley.on("h2", &["backup"]).arg(&backup));
    let _handset = valley.replace("h2", None);
    eventually("the taking is back", || valley.get("old", "/v1/till")["paid"].get(0).is_some());
    let tick = valley.get("old", "/v1/till")["next_tick"].clone();
    let client = Client(Folder::at(valley.folder("old")));
    let _: Value = block_on(client.visit().upload("/v1/backup", fs::read(backup).unwrap())).unwrap();
    let since = || valley.get("old", &format!("/v1/till?since_tick={tick}"));
    eventually("it answers", || !since().is_null());
    assert!(since()["next_tick"].as_u64() < tick.as_u64(), "it is not said to be a replaced disk's");
    let gained = valley.get("old", &format!("/v1/till?since_tick={}", since()["first_tick"]));
    assert_eq!((&since()["total"], &gained["total"]), (&0.into(), &0.into()));
}

#[test]
fn a_lost_disks_tick_lists_nothing_after_a_second_restore() {
    let valley = Valley::start();
    valley.pay_m2("10");
    let path = format!("/v1/till?since_tick={}", valley.get("h2", "/v1/till")["next_tick"]);
    let stand_in = valley.replace("h2", None);
    eventually("the taking is back", || valley.get("old", "/v1/till")["paid"].get(0).is_some());
    drop(stand_in);
    succeeds(Command::new("cp").arg("-a").args([valley.folder("old"), valley.folder("new")]));
    let _handset = Running::start(harrow(&["handset"]).arg(valley.folder("new")));
    eventually("it answers", || !valley.get("new", &path).is_null());
    assert!(valley.get("new", &path)["paid"].get(0).is_none(), "it lists old takings");
}
