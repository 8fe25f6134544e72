//! An exchange founded from files, with keys that their holders made.

use std::fs;
use std::path::Path;

use harrow_daemon::{Folder, read_charter, relay_of, words};
use harrow_scenario::draw::Recipe;
use serde_json::Value;

use crate::{fails, harrow, succeeds};

const EXCHANGE: &str = r#"
name = "Fell Exchange"
currency = "Fells"
steward = "Ann"
vacancies_per_spot = 3
nearby_km = 6.0
radio = { channels = 8, max_frame_bytes = 200, duty_cycle = 0.01, duty_window_s = 3600, fading_db = 3.0 }
"#;

fn keys(arguments: &[&str]) -> Value {
    serde_json::from_str(&succeeds(harrow(&["keys", "--json"]).args(arguments))).unwrap()
}

#[test]
fn a_steward_founds_an_exchange_from_slips_and_is_told_which_row_is_wrong() {
    let (scratch, draft) = (tempfile::tempdir().unwrap(), Recipe::HAMLET.draw(1));
    let at = |name: &str| scratch.path().join(name).to_str().unwrap().to_string();
    draft.write(scratch.path()).unwrap();
    fs::write(at("exchange.toml"), EXCHANGE).unwrap();
    let mut relays = String::from("relay,card\n");
    for name in (0..Recipe::HAMLET.relays).map(|relay| format!("r{relay}")) {
        fs::create_dir(at(&name)).unwrap();
        fs::write(
            at(&format!("{name}/settings.toml")),
            include_str!("../../../../deploy/relay/settings.toml"),
        )
        .unwrap();
        relays += &format!("{name},{}\n", keys(&["relay", &at(&name), &name])["slip"]);
    }
    fs::write(at("relays.csv"), relays).unwrap();
    let (ann, ben, home) = (keys(&["apply"]), keys(&["apply"]), &draft.handsets[0].home);
    let found = |bens: &Value| {
        let rows = format!("Ann,farm,{home},5000,{}\nBen,farm,{home},0,{bens}\n", ann["slip"]);
        fs::write(at("members.csv"), format!("member,handset,home,credit_limit,application\n{rows}"))
            .unwrap();
        harrow(&["steward", "found", &at(""), "--out", &at("desk")])
    };

    assert!(
        fails(&mut found(&"apply:00".into())).contains("members.csv, line 3: it should begin with `apply:`")
    );
    assert!(fails(&mut found(&ann["slip"])).contains("members.csv, line 3: that key is"));
    assert!(succeeds(&mut found(&ben["slip"])).contains("2 members, 3 vacancies"));
    assert!(fails(&mut found(&ben["slip"])).contains("belongs to an exchange already"));

    let charter = read_charter(Path::new(&at("desk/charter.bin"))).unwrap();
    let bens_words = words::read(ben["words"].as_str().unwrap()).unwrap();
    assert_eq!(words::holder(&bens_words, &charter).map(|(member, _)| member), charter.named("Ben"));
    assert_eq!(relay_of(&Folder::at(at("r3")), &charter).unwrap().0.0, 3);
    let steward = Folder::at(at("desk")).steward_key().unwrap().unwrap();
    assert_eq!(charter.steward().unwrap().key, steward.enrol().key);
}
