//! No real handset splits its witnesses, so the thief's votes are written to the relays' databases while they are off.

use harrow_base::disk::Disk;
use harrow_base::{Dice, Duration, Start};
use harrow_charter::signature::Pairings;
use harrow_charter::{Address, Charter};
use harrow_daemon::{Folder, Store, relay_of};
use harrow_ledger::papers::{Deed, Order, SignedOrder, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::{Effects, Turn, Witness};
use rand::SeedableRng;
use serde_json::{Value, json};

use crate::demo::Demo;
use crate::idle::Idle;
use crate::{eventually, harrow, pays_nothing, succeeds};

fn vote(relay: &Folder, seat: usize, order: SignedOrder, charter: &Charter) {
    let (payer, now) = (charter.member(order.order.payer), relay.settings().unwrap().clock.now());
    let submission = Submission::gather(&[order], Stamp::at(now), charter).unwrap();
    let (dice, mut effects) = (&mut Dice::seed_from_u64(1), Effects::default());
    let turn = &mut Turn { now, charter, verifier: &Pairings, carrier: &Idle, dice, effects: &mut effects };
    let secret = relay_of(relay, charter).unwrap().1;
    let mut witness = Witness::new(turn, payer.ward, seat, secret, &Disk::new(), Start::Founding).unwrap();
    witness.handle_message(turn, Address::Handset(payer.handset), &Message::Submit { submission });
    turn.now += Duration::from_secs(1);
    witness.handle_timeout(turn);
    Store::open(&relay.database()).unwrap().keep(&effects.writes).unwrap();
}

#[test]
fn a_deadlocked_account_says_so_and_pays_under_a_new_key_and_both_audits_agree() {
    let demo = Demo::start("60");
    let nodes = &demo.nodes;
    let (ada, sam, json) =
        ("handset-1", "handset-3", |said: &str| serde_json::from_str::<Value>(said).unwrap());
    let valley = demo.valley();
    let adas = valley["nodes"].as_array().unwrap().iter().find(|it| it["name"] == ada).unwrap();
    let command = |node: &str, arguments: &[&str]| {
        let secrets = [
            ("HARROW_WORDS", adas["members"][0]["words"].as_str().unwrap()),
            ("HARROW_NEW_PIN", "2468"),
            ("HARROW_PIN", "2468"),
        ];
        let mut command = harrow(arguments);
        command.current_dir(nodes).env("HARROW_HANDSET", node).envs(secrets);
        command
    };
    let on = |node: &str, arguments: &[&str]| succeeds(&mut command(node, arguments));

    let handset = Folder::at(nodes.join(ada));
    let (charter, keys) = (handset.charter().unwrap(), handset.keys().unwrap());
    let (payer, key) = (charter.named("Ada").unwrap(), keys.secrets().next().unwrap().1);
    let witnesses = charter.witnesses(payer).map(|relay| charter.relay_name(relay));
    witnesses.iter().for_each(|name| demo.mischief("kill", name));
    for (seat, name) in witnesses.iter().enumerate() {
        let (payee, sum) = if seat < 4 { ("Bruno", 300) } else { ("Ines", 200) };
        let deed = Deed::Pay { payee: charter.named(payee).unwrap(), amount: sum.try_into().unwrap() };
        let order = Order::plain(payer, 0, deed);
        vote(&Folder::at(nodes.join(name)), seat, order.sign(&key, &charter), &charter);
    }
    witnesses.iter().for_each(|name| demo.mischief("start", name));
    on(ada, &["pay", "Hugo", "1"]);
    eventually("she is told of the deadlock", || on(ada, &["payments"]).contains("deadlocked"));

    let slip = json(&on(ada, &["keys", "--json", "move", "--charter", "../charter.bin"]));
    on(sam, &["steward", "move", slip["slip"].as_str().unwrap()]);
    eventually("her handset has heard", || on(ada, &["account"]).contains("has been moved to a new key"));
    on(ada, &["recover"]);
    eventually("she has paid", || on(ada, &["payments"]).contains("completed"));

    // All of it is read back from the databases.
    for what in ["kill", "start"] {
        witnesses.iter().chain([&ada]).for_each(|name| demo.mischief(what, name));
    }
    assert!(pays_nothing(&mut command(ada, &["pay", "Hugo", "196.01", "--wait"])).contains("refused"));
    assert!(on(ada, &["pay", "Hugo", "196", "--wait"]).contains("completed"));
    let by_disks = json(&on(sam, &[&["audit", "--json"], &witnesses[..]].concat()));
    assert_eq!([&by_disks["sum"], &by_disks["balances"]["Ada"]], [0, -19_700]);
    let mut by_desk = Value::Null;
    eventually("the desk's audit is complete", || {
        let output =
            harrow(&["steward", "audit", "--json", "--handset"]).arg(nodes.join(sam)).output().unwrap();
        by_desk = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        by_desk["complete"] == true && by_desk["payments"] == 2
    });
    assert_eq!([&by_desk["findings"], &by_desk["balances"]["Ada"]], [&json!([]), &json!(-19_700)]);
}
