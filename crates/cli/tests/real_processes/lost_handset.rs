//! A handset is lost with a text waiting, is replaced, and is later switched on again.

use std::fs;
use std::process::Command;

use serde_json::{Value, json};

use crate::demo::Demo;
use crate::{eventually, fails, harrow, succeeds};

#[test]
fn a_lost_handset_that_comes_back_stands_down_until_its_member_takes_the_account_back() {
    let (demo, ada) = (Demo::start("60"), "handset-1");
    let nodes = demo.valley()["nodes"].as_array().unwrap().clone();
    let name = |node: &Value| node["name"].as_str().unwrap().to_owned();
    let hugo = &name(nodes.iter().find(|it| it["members"][0]["name"] == "Hugo").unwrap());
    let command = |node: &str, arguments: &[&str]| {
        let mut command = harrow(arguments);
        command.current_dir(&demo.nodes).env("HARROW_HANDSET", node);
        command
    };
    let on = |node: &str, arguments: &[&str]| succeeds(&mut command(node, arguments));
    let shows = |wanted: Value| {
        eventually(&format!("her account shows {wanted}"), || {
            let said = command(ada, &["account", "--json"]).output().unwrap().stdout;
            let account: Value = serde_json::from_slice(&said).unwrap_or_default();
            json!([account["balance"], account["checked"], account["stood_down"]]) == wanted
        })
    };
    let (folder, drawer) = (demo.nodes.join(ada), demo.nodes.join("drawer"));

    on(ada, &["pay", "Hugo", "10", "--wait"]);
    demo.mischief("kill", hugo);
    on(ada, &["text", "Hugo", "meet at noon"]);
    demo.mischief("kill", ada);
    fs::rename(&folder, &drawer).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&drawer, &folder]));
    harrow_daemon::Store::erase(&harrow_daemon::Folder::at(&folder)).unwrap();
    // The relays forget their copies of the text.
    for relay in nodes.iter().filter(|it| it["members"].get(0).is_none()).map(name) {
        ["kill", "start"].into_iter().for_each(|what| demo.mischief(what, &relay));
    }
    [ada, hugo].into_iter().for_each(|node| demo.mischief("start", node));
    shows(json!([-1000, true, false]));
    on(ada, &["pay", "Hugo", "7", "--wait"]);
    on(ada, &["text", "Hugo", "not at noon"]);
    eventually("the second text is stored", || on(hugo, &["inbox"]).contains("not at noon"));

    demo.mischief("kill", ada);
    fs::remove_dir_all(&folder).unwrap();
    // The handset notices that it is a copy, which is no wish to take the account back.
    succeeds(Command::new("cp").arg("-r").args([&drawer, &folder]));
    demo.mischief("start", ada);
    shows(json!([-1700, false, true]));
    assert!(on(ada, &["account"]).contains("Another handset has taken over the account of Ada"));
    assert!(fails(&mut command(ada, &["sell", "2"])).contains("--take-back"));
    fails(&mut command(ada, &["text", "Hugo", "hello?"]));
    assert!(fails(&mut command(ada, &["pay", "Hugo", "1", "--wait"])).contains("it is held"));

    on(ada, &["account", "--take-back"]);
    shows(json!([-1700, true, false]));
    on(ada, &["text", "Hugo", "found it"]);
    eventually("the third text is stored", || on(hugo, &["inbox"]).contains("found it"));
    assert!(!on(hugo, &["inbox"]).contains("meet at noon"), "an old text came behind a newer one");
}
