//! One folder is planned, played and founded from the command line. The pages are tested in a browser.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

use harrow_daemon::{Folder, relay_of, words};
use harrow_radio::kiss::Port;
use serde_json::Value;
use tempfile::TempDir;

use crate::{Running, eventually, fails, harrow, succeeds};

const TERMS: &str =
    "name = 'Fell Exchange'\ncurrency = 'Fell Pounds'\nsteward = 'Ann Lee'\nroom_per_village = 2";
const PLACES: &str = "name,kind,east_km,north_km,card
Fell Foot,village,0,0
The Green,market,0.5,0.5
Old Mill,relay,0,0.4
Church,relay,0.5,-0.4
The Ram's Head,relay,1,0.4
High Barn,relay,1.5,-0.4
School,relay,-0.5,-0.4
Quarry,relay,-1,0.4
";
const SEVENTH: &str = "Far End,relay,2,0.4";
const MEMBERS: &str =
    "name,village,limit,household,application\nAnn Lee,Fell Foot,50\nCy Twombly,Fell Foot,20\n";

struct Exchange(TempDir);

impl Exchange {
    fn with(more_places: &str, more_members: &str) -> Self {
        let exchange = Self(tempfile::tempdir().unwrap());
        fs::write(exchange.at("exchange.toml"), TERMS).unwrap();
        fs::write(exchange.at("places.csv"), format!("{PLACES}{more_places}")).unwrap();
        fs::write(exchange.at("members.csv"), format!("{MEMBERS}{more_members}")).unwrap();
        exchange
    }

    fn at(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().into()
    }

    fn run(&self, command: &str, options: &[&str]) -> std::process::Command {
        harrow(&[&[command, &self.at("")], options].concat())
    }
}

fn keys(arguments: &[&str]) -> Value {
    serde_json::from_str(&succeeds(harrow(&["keys", "--json"]).args(arguments))).unwrap()
}

#[test]
fn days_turn_at_the_founders_midnight() {
    let exchange = Exchange::with(SEVENTH, "");
    succeeds(exchange.run("found", &["--now"]).env("TZ", "Etc/GMT+8"));
    let clock = Folder::at(exchange.at("founded/steward-handset")).settings().unwrap().clock;
    assert_eq!(clock.start_unix_s % 86_400, 8 * 3600);
}

#[test]
fn the_folder_that_is_founded_is_the_one_that_was_planned_and_played() {
    let exchange = Exchange::with(SEVENTH, "");
    assert!(succeeds(&mut exchange.run("plan", &[])).contains("No single relay's loss"));
    let wards = succeeds(&mut exchange.run("wards", &[]));
    succeeds(&mut exchange.run("sim", &["--out", &exchange.at("run")]));
    let history = fs::read_to_string(exchange.at("run/history.jsonl")).unwrap();
    assert!(history.contains(r#""state":"completed""#) && history.contains("Cy Twombly"));

    let said = succeeds(&mut exchange.run("found", &["--now"]));
    assert!(fails(&mut exchange.run("found", &["--now"])).contains("founded already"));
    let desk = Folder::at(exchange.at("founded/steward-handset"));
    let charter = desk.charter().unwrap();
    assert!(charter.is_newly_founded());
    let seats = charter.wards[0].seats.map(|relay| charter.relay_name(relay)).join(", ");
    assert_eq!(wards, format!("ward 0: 4 members, witnessed by {seats}\n"));
    assert_eq!((charter.directory().count(), charter.vacancies().count()), (1, 3));

    let words = words::read(said.lines().last().unwrap()).unwrap();
    let (steward, seed) = words::holder(&words, &charter).unwrap();
    assert!(charter.steward_seed_from(steward, &words).is_some(), "the words must bring back the desk");
    assert!(desk.keys().unwrap().seeds().eq([seed]));
    assert_eq!(charter.steward().unwrap().key, desk.steward_key().unwrap().unwrap().enrol().key);
    assert!(Folder::at(exchange.at("founded/blank-handset")).is_blank().unwrap());
}

#[test]
fn an_error_that_quotes_a_file_cannot_steer_the_terminal() {
    let exchange = Exchange::with(SEVENTH, "");
    fs::write(exchange.at("members.csv"), "name,village\n\x1b[2JAnn,Foot\n").unwrap();
    let said = fails(&mut exchange.run("found", &["--now"]));
    assert!(said.contains("[2JAnn” cannot name a member") && !said.contains('\x1b'), "{said:?}");
}

#[test]
fn an_exchange_learns_its_language_from_a_sample_however_that_was_saved() {
    let sample = String::from_iter((0..500).map(|it| format!("Nos vemos mañana a las {it}\n")));
    let found = |file: &[u8]| {
        let exchange = Exchange::with(SEVENTH, "");
        fs::write(exchange.at("sample-texts.txt"), file).unwrap();
        succeeds(&mut exchange.run("found", &["--now"]));
        Folder::at(exchange.at("founded/blank-handset")).charter().unwrap().language
    };
    let language = found(sample.as_bytes());
    assert_ne!(language, Default::default());
    let from_notepad = format!("\u{feff}{}", sample.replace('\n', "\r\n"));
    assert_eq!(found(&Vec::from_iter(from_notepad.encode_utf16().flat_map(u16::to_le_bytes))), language);

    let latin_1 = Vec::from_iter(sample.chars().map(|it| it as u8));
    for (file, cause) in [(&latin_1[..], "UTF-8"), (b"Hola", "too little")] {
        let exchange = Exchange::with(SEVENTH, "");
        fs::write(exchange.at("sample-texts.txt"), file).unwrap();
        let said = fails(&mut exchange.run("found", &["--now"]));
        assert!(said.contains("sample-texts.txt") && said.contains(cause), "{said}");
    }
}

#[test]
fn a_burst_from_one_village_is_gathered_and_the_plan_passes() {
    let exchange = Exchange::with(SEVENTH, "");
    fs::write(exchange.at("exchange.toml"), TERMS.replace("= 2", "= 38")).unwrap();
    let plan = succeeds(&mut exchange.run("plan", &[]));
    assert!(
        plan.starts_with("This plan can work") && plan.contains("50 payments were made from home"),
        "{plan}"
    );
    assert!(plan.contains("Room to grow"), "{plan}");
}

/// Seven relays cope with a market of 40 members. At home these are out of each other's earshot, and so share few batches.
#[test]
fn a_plan_that_a_burst_from_home_would_jam_is_not_passed() {
    let farms = ["2.2,0", "-1.4,0", "1,-1.1", "0,1.3", "-0.6,-1.2", "1.6,1.2", "2.2,-1"];
    let farms = (1..).zip(farms).map(|(number, place)| format!("\nFarm {number},village,{place}"));
    let exchange = Exchange::with(&(SEVENTH.to_owned() + &farms.collect::<String>()), "");
    fs::write(exchange.at("exchange.toml"), TERMS.replace("= 2", "= 5")).unwrap();
    let run = succeeds(&mut exchange.run("sim", &["--out", &exchange.at("run")]));
    assert!(run.contains("This plan can work"), "{run}");
    let plan = succeeds(&mut exchange.run("plan", &[]));
    assert!(
        plan.starts_with("This plan is tight") && plan.contains("50 payments were made from home"),
        "{plan}"
    );
}

#[test]
fn a_plan_adds_as_many_relays_as_are_asked_for() {
    let exchange = Exchange::with(SEVENTH, "");
    succeeds(&mut exchange.run("plan", &["--add-relay", &exchange.at("more"), "--relays", "2"]));
    let sites = fs::read_to_string(exchange.at("more/sites.csv")).unwrap();
    assert_eq!(sites.matches(",relay,").count(), 9, "{sites}");
    succeeds(&mut harrow(&["sim", &exchange.at("more"), "--out", &exchange.at("run")]));
}

#[test]
fn a_plan_that_cannot_work_is_refused_by_every_command_with_the_reason() {
    for (places, reason) in [
        ("", "the plan has 6: add 1 more"),
        ("Far End,relay,9,0", "Far End would be out of reach of the other relays"),
        ("Far End,relay,2,0\nOver Yonder,village,6,0", "a handset at Over Yonder would be out of reach"),
        ("Far End,relay,2,0\nMart,market,0,5", "a handset at market (Mart) would be out of reach"),
        ("Far End,relay,two,0", "places.csv: line 10: “two” is no number: write “east_km” like 1.25"),
        ("Church,relay,2,0", "two places are called “Church”"),
        ("church,relay,2,0", "two places are called “church”"),
        ("../up,relay,2,0", "cannot name a folder"),
    ] {
        let exchange = Exchange::with(places, "");
        let out = ["--out", &exchange.at("run")];
        let commands =
            [("plan", &[][..]), ("wards", &[]), ("sim", &out), ("cluster", &out), ("found", &["--now"])];
        for (command, options) in commands {
            let said = fails(&mut exchange.run(command, options));
            assert!(said.contains(reason), "{command}: {said}");
        }
        assert!(!fs::exists(exchange.at("founded")).unwrap());
    }
}

#[test]
fn members_whose_names_differ_only_in_capitals_or_look_alike_are_refused() {
    for name in ["ann lee", "Ann L\u{435}e"] {
        let exchange = Exchange::with(SEVENTH, &format!("{name},Fell Foot,0\n"));
        assert!(
            fails(&mut exchange.run("found", &["--now"]))
                .contains(&format!("two members are called “{name}”"))
        );
    }
}

#[test]
fn an_audit_of_folders_that_hold_no_database_or_a_wiped_one_clears_nothing() {
    let exchange = Exchange::with(SEVENTH, "");
    succeeds(&mut exchange.run("found", &["--now"]));
    let relays =
        Vec::from_iter(fs::read_dir(exchange.at("founded/relays")).unwrap().map(|it| it.unwrap().path()));
    relays.iter().for_each(|relay| drop(fs::remove_file(Folder::at(relay).database())));
    assert!(fails(harrow(&["audit"]).args(&relays)).contains("no relay's disk could be read"));
    relays.iter().for_each(|relay| fs::write(Folder::at(relay).database(), "").unwrap());
    assert!(fails(harrow(&["audit"]).args(&relays)).contains("is incomplete"));
}

#[test]
fn a_wrong_setting_is_blamed_on_the_file_that_holds_it() {
    let exchange = Exchange::with(SEVENTH, "");
    fs::write(exchange.at("exchange.toml"), format!("{TERMS}\nnearby_km = -1")).unwrap();
    assert!(fails(&mut exchange.run("wards", &[])).contains("exchange.toml: set `nearby_km`"));
}

#[test]
fn a_pocket_handsets_file_is_made_only_from_legal_settings_and_replaces_no_other_file() {
    let exchange = Exchange::with(SEVENTH, "");
    succeeds(&mut exchange.run("found", &["--now"]));
    let (blank, file) = (exchange.at("founded/blank-handset"), exchange.at("exchange.bin"));
    let make = |out: &str| harrow(&["pocket-file", &blank, "--out", out]);
    succeeds(&mut make(&file));
    succeeds(&mut make(&file));
    let loaded = harrow_pocket::Exchange::in_place(fs::read(&file).unwrap().leak()).unwrap();
    assert_eq!(**loaded.atlas.charter(), Folder::at(&blank).charter().unwrap());

    let path = format!("{blank}/settings.toml");
    assert!(fails(&mut make(&path)).contains("left as it is"));
    let settings = fs::read_to_string(&path).unwrap();
    for (old, new, why) in
        [("power_dbm = 14", "power_dbm = 20", "plan.power_dbm"), ("eu868", "simulated", "no limits")]
    {
        fs::write(&path, settings.replace(old, new)).unwrap();
        assert!(fails(&mut make(&file)).contains(why), "{new}");
    }
}

#[test]
fn a_mistyped_folder_is_said_to_hold_no_plan() {
    let nowhere = tempfile::tempdir().unwrap();
    for command in [&["plan"][..], &["wards"], &["found", "--now"]] {
        let said = fails(harrow(command).arg(nowhere.path().join("fel-valley")));
        assert!(said.contains("fel-valley holds no plan") && said.contains("check its name"), "{said}");
    }
}

#[test]
fn a_duty_cycle_that_is_illegal_is_not_founded() {
    let exchange = Exchange::with(SEVENTH, "");
    let radio =
        "channels = 8\nmax_frame_bytes = 200\nduty_cycle = 0.1\nduty_window_s = 3600\nfading_db = 3.0";
    fs::write(exchange.at("exchange.toml"), format!("{TERMS}\n[radio]\n{radio}")).unwrap();
    assert!(fails(&mut exchange.run("found", &["--now"])).contains("allows 0.01"));
    assert!(!fs::exists(exchange.at("founded")).unwrap());
}

#[test]
fn founding_members_and_relays_can_bring_keys_that_the_steward_never_sees() {
    let relay = tempfile::tempdir().unwrap();
    fs::write(relay.path().join("settings.toml"), include_str!("../../../../deploy/relay/settings.toml"))
        .unwrap();
    let seventh =
        format!("{SEVENTH},{}", keys(&["relay", relay.path().to_str().unwrap(), "Far End"])["slip"]);
    let (ben, di) = (keys(&["apply"]), keys(&["apply"]));
    let with = |dis: &Value| {
        Exchange::with(
            &seventh,
            &format!("Ben,Fell Foot,0,farm,{}\nDi,Fell Foot,0,farm,{dis}\n", ben["slip"]),
        )
    };
    let refusal = |dis: &Value| fails(&mut with(dis).run("found", &["--now"]));
    assert!(refusal(&"apply:00".into()).contains("the application of Di: it has been cut short"));
    assert!(refusal(&ben["slip"]).contains("the application of Di: that key is"));

    let exchange = with(&di["slip"]);
    succeeds(&mut exchange.run("found", &["--now"]));
    let far_end = Folder::at(exchange.at("founded/relays/Far End"));
    let charter = far_end.charter().unwrap();
    assert!(far_end.is_blank().unwrap());
    assert_eq!(charter.relay_name(relay_of(&Folder::at(relay.path()), &charter).unwrap().0), "Far End");
    let holder =
        |made: &Value| words::holder(&words::read(made["words"].as_str().unwrap()).unwrap(), &charter);
    let [ben, di] = [&ben, &di].map(|made| charter.member(holder(made).unwrap().0));
    assert_eq!((ben.name, ben.handset), ("Ben", di.handset));
}

#[test]
fn three_hundred_balances_are_founded_and_wait_for_their_members() {
    let exchange = Exchange::with(SEVENTH, "");
    let balance = |n: i32| if n % 2 == 0 { n } else { 1 - n };
    let rows = String::from_iter((0..300).map(|n| format!("Member {n},Fell Foot,300,{}\n", balance(n))));
    let write = |own| {
        fs::write(
            exchange.at("members.csv"),
            format!("name,village,limit,balance\nAnn Lee,Fell Foot,0,{own}\n{rows}"),
        )
    };
    write("0.05").unwrap();
    assert!(fails(&mut exchange.run("found", &["--now"])).contains("the balances sum to 0.05"));
    write("0").unwrap();
    succeeds(&mut exchange.run("found", &["--now"]));

    let charter = Folder::at(exchange.at("founded/blank-handset")).charter().unwrap();
    let audit = harrow_node::audit(&charter, &harrow_charter::signature::Pairings, []);
    let (member, _) = charter.kept_vacancies().find(|it| it.1 == "Member 299").unwrap();
    assert_eq!((audit.balances[&member], audit.findings), (-29_800, vec![]));
    assert!(charter.vacancies().all(|(free, _)| charter.opening_balance(free) == 0));

    // Any handset may become the desk, and must then know the limit of someone who brings no balance.
    let awaited =
        harrow_daemon::expected::Awaited::read(&Folder::at(exchange.at("founded/blank-handset")), &charter)
            .unwrap();
    assert_eq!((awaited.iter().count(), awaited.find("Member 0").unwrap().unwrap().limit), (300, 30_000));
}

#[test]
fn the_statement_lists_an_opening_balance() {
    let exchange = Exchange::with(SEVENTH, "");
    let members = "name,village,limit,balance\nAnn Lee,Fell Foot,200,-130.50\nCy,Fell Foot,0,130.50\n";
    fs::write(exchange.at("members.csv"), members).unwrap();
    succeeds(&mut exchange.run("found", &["--now"]));
    let (own, silent_modem) =
        (exchange.at("founded/steward-handset"), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut settings = Folder::at(&own).settings().unwrap();
    let handset = settings.handset.as_mut().unwrap();
    (handset.modem, handset.wifi) = (Port::Tcp(silent_modem.local_addr().unwrap().to_string()), None);
    handset.modem_preamble_symbols = Folder::at(&own).charter().unwrap().band.preamble_symbols;
    Folder::at(&own).set_settings(&settings).unwrap();
    let _handset = Running::start(&mut harrow(&["handset", &own]));
    let statement = || harrow(&["statement", "--handset", &own]);
    eventually("it answers", || statement().output().unwrap().status.success());
    let said = succeeds(&mut statement());
    assert!(said.ends_with("-130.50  opening balance\n"), "{said}");
}

#[test]
fn a_relay_tells_its_keeper_of_a_silent_forwarder_a_wrong_address_and_an_earlier_foundings_database() {
    let exchanges = [(); 2].map(|()| Exchange::with(SEVENTH, ""));
    let [earlier, later] = exchanges.each_ref().map(|exchange| {
        succeeds(&mut exchange.run("found", &["--now"]));
        exchange.at("founded/relays/Church")
    });
    let relay = |folder: &str, listen: &str| {
        let mut settings = Folder::at(folder).settings().unwrap();
        settings.relay.as_mut().unwrap().listen = listen.parse().unwrap();
        Folder::at(folder).set_settings(&settings).unwrap();
        harrow(&["relay", folder])
    };
    assert!(fails(&mut relay(&earlier, "192.0.2.1:1700")).contains("an address of this machine"));

    let mut running = Running::start(relay(&earlier, "127.0.0.1:0").stderr(Stdio::piped()));
    let said = BufReader::new(running.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.contains("check that the packet forwarder is running"), "{said}");
    drop(running);

    fs::copy(Folder::at(&earlier).database(), Folder::at(&later).database()).unwrap();
    let mut running = Running::start(relay(&later, "127.0.0.1:0").stderr(Stdio::piped()));
    let said = BufReader::new(running.0.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    assert!(said.ends_with("move node.redb away"), "{said}");
    assert!(!running.0.wait().unwrap().success());
}
