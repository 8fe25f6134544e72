//! What someone meets who tries the program without reading anything first.

use std::process::Command;

use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Candidacy, Slip, Successor};
use harrow_daemon::Folder;

use crate::demo::Demo;
use crate::{eventually, fails, harrow, succeeds};

#[test]
fn the_help_has_every_command_once_under_a_heading() {
    let help = succeeds(&mut harrow(&["--help"]));
    let names_under = |heading: &str| -> Vec<_> {
        let group =
            help.lines().skip_while(|line| *line != heading).skip(1).take_while(|line| !line.is_empty());
        group.filter_map(|line| line.split_whitespace().next()).collect()
    };
    assert!(names_under("Paying:").contains(&"pay") && names_under("Running a node:").contains(&"relay"));
    assert_eq!(names_under("Other:"), [""; 0]);
    let mut names: Vec<_> = help.lines().filter(|line| line.ends_with(':')).flat_map(names_under).collect();
    names.iter().for_each(|name| drop(succeeds(&mut harrow(&["help", name]))));
    let listed = names.len();
    names.sort_unstable();
    names.dedup();
    assert_eq!(names.len(), listed);
}

#[test]
fn a_command_that_cannot_be_parsed_is_told_the_likely_cure() {
    for (line, cure) in [
        ("pay Ann Lee 3 --handset h", "put it in quotation marks"),
        ("text Ann see you --handset h", "put it in quotation marks"),
        ("steward limit Ann -50 --handset h", "leave out the minus sign"),
        ("balance", "/var/lib/harrow"),
    ] {
        let said = fails(&mut harrow(&line.split(' ').collect::<Vec<_>>()));
        assert!(said.contains(cure), "{line}: {said}");
    }
}

#[test]
fn the_demos_suggestion_works_as_printed_and_each_mistake_is_told_its_own_cure() {
    let mut demo = Demo::start("10");
    let suggested = demo.said.split_once("another terminal:").unwrap().1;
    assert!(succeeds(Command::new("sh").args(["-ec", suggested])).ends_with("completed\n"));

    let nodes = &demo.nodes.clone();
    let on = |node: &str, arguments: &[&str]| {
        let mut command = harrow(arguments);
        command.current_dir(nodes).env("HARROW_HANDSET", node);
        command
    };
    let (ada, sam, farm) = ("handset-1", "handset-3", "handset-4");
    for (node, arguments, cure) in [
        ("nowhere", &["balance"][..], "name the folder of a relay or a handset\n"),
        ("mill", &["balance"], "this is a relay, which has no members: ask a handset\n"),
        ("spare", &["balance"], "with `harrow recover`\n"),
        (ada, &["handset", ada], "is running already: use it, or stop it first\n"),
        (ada, &["relay", "mill"], "is running already: use it, or stop it first\n"),
        (ada, &["handset", "mill"], "run `harrow relay`\n"),
        (ada, &["relay", ada], "run `harrow handset`\n"),
        (ada, &["pay", "bruno", "1"], "write it as \"Bruno\"\n"),
        (
            ada,
            &["pay", "Brun", "1"],
            "such as \"Bruno\". If they have just joined, press “Ask the network for new members” or run `harrow refresh`\n",
        ),
        (farm, &["account", "--member", "Cle"], "name a member of this handset: Cleo or Dan\n"),
        (sam, &["steward", "room", "farm", "0"], "one member at least\n"),
        (sam, &["steward", "admit", "Jo", "relay:00", "--home", "farm"], "that has “apply:” in it\n"),
        (ada, &["backup", "nowhere/file"], "check that its folder exists\n"),
        (ada, &["verify", "mill"], "name a file, and not a folder\n"),
        (farm, &["pay", "Bruno", "1"], "Cleo or Dan (say who with --member)\n"),
        (ada, &["keys", "relay", "spare", "Mine"], "use `harrow keys apply`\n"),
        (ada, &["public-keys", "mill"], "the charter.bin in a node's folder\n"),
        ("spare", &["recover", "--charter", "mill/token"], "is damaged: get a copy from the steward\n"),
        (sam, &["steward", "admit", "Jo", "apply:", "--home", "markt"], "one of cottages, farm, market\n"),
    ] {
        let said = fails(&mut on(node, arguments));
        assert!(said.ends_with(cure), "{arguments:?}: {said}");
    }
    // A stranger needs only the charter to make a key that names Bruno's handset.
    let (charter, stranger) = (Folder::at(nodes.join(ada)).charter().unwrap(), Secret::from_seed(&[66; 32]));
    let brunos = charter.member(charter.named("Bruno").unwrap()).handset;
    let forged = Candidacy::sign(Successor::sign(brunos, &stranger, &charter), &stranger, &charter).to_slip();
    assert!(fails(&mut on(sam, &["steward", "hand-over", "Bruno", &forged])).contains("has not signed it"));

    let slip = harrow_charter::keys::Words([7; 32]).apply().to_slip();
    let double = ["steward", "admit", "Brun\u{43e}", &slip, "--home", "cottages"];
    assert!(fails(&mut on(sam, &double)).contains("looks like it"));

    let strangers = harrow_daemon::words::of(&harrow_charter::keys::Words([7; 32]));
    let secrets = [("HARROW_NEW_PIN", "0000"), ("HARROW_WORDS", &strangers)];
    let first_pin = fails(on(farm, &["pin", "--member", "Cleo"]).envs(secrets));
    assert!(first_pin.contains("not the recovery words of Cleo"), "{first_pin}");

    // The key that a handover retires does not stay on the handset.
    let offered: serde_json::Value =
        serde_json::from_str(&succeeds(&mut on(sam, &["keys", "steward", "--json"]))).unwrap();
    let keys = || {
        Vec::from_iter(Folder::at(nodes.join(sam)).steward_keys().unwrap().iter().map(|it| it.enrol().key))
    };
    let new_key = keys().split_off(1);
    succeeds(&mut on(sam, &["steward", "hand-over", "Sam", offered["slip"].as_str().unwrap()]));
    eventually("only the new key is left", || keys() == new_key);

    // Starting it twice has not cut the running handset off.
    assert!(succeeds(&mut on(ada, &["directory", "--recent"])).starts_with("paid: Bruno\n"));

    demo.end();
}

#[test]
fn a_backup_that_is_given_before_the_last_housemates_words_is_not_dropped_in_silence() {
    let mut demo = Demo::start("1");
    let valley = demo.valley();
    let farm = valley["nodes"].as_array().unwrap().iter().find(|it| it["name"] == "handset-4").unwrap();
    let secrets =
        [("HARROW_WORDS", farm["members"][0]["words"].as_str().unwrap()), ("HARROW_NEW_PIN", "2468")];
    let nodes = &demo.nodes.clone();

    let mut recover = harrow(&["recover", "--handset", "spare", "--backup", "../charter.bin"]);
    let said = fails(recover.current_dir(nodes).envs(secrets));
    assert!(said.contains("now the same for Dan") && said.contains("give --backup again"), "{said}");

    demo.end();
}
