//! A raise of Ada's limit is written to the relays' databases while they are off, so her handset hears no cry of it.

use harrow_base::disk::{Table, Writes};
use harrow_charter::stewardship::{Amendment, Change};
use harrow_daemon::{Folder, Store};

use crate::demo::Demo;
use crate::{harrow, succeeds};

/// What her handset says of a payment that needs the raise, with the relays on again or still off.
fn pay_after_a_missed_raise(is_in_reach: bool) -> String {
    let demo = Demo::start("60");
    let nodes = &demo.nodes;
    let ada = |arguments: &[&str]| {
        let mut command = harrow(arguments);
        command.env("HARROW_HANDSET", nodes.join("handset-1"));
        command
    };
    assert!(succeeds(&mut ada(&["pay", "Hugo", "1", "--wait"])).contains("completed"));

    let desk = Folder::at(nodes.join("handset-3"));
    let charter = desk.charter().unwrap();
    let raise = Change::Limit { member: charter.named("Ada").unwrap(), limit: 90_000.try_into().unwrap() };
    let (raise, mut writes) =
        (Amendment::sign(raise, &desk.steward_key().unwrap().unwrap(), &charter), Writes::default());
    Table::new(0x70).put(&mut writes, &raise.number, &raise);
    let relays = Vec::from_iter(charter.relays_in_service().map(|relay| charter.relay_name(relay)));
    for name in &relays {
        demo.mischief("kill", name);
        Store::open(&Folder::at(nodes.join(name)).database()).unwrap().keep(&writes).unwrap();
    }
    if is_in_reach {
        relays.iter().for_each(|name| demo.mischief("start", name));
        // Once they vote again they have the airtime to answer.
        succeeds(harrow(&["pay", "Hugo", "1", "--wait"]).env("HARROW_HANDSET", desk.path()));
    }
    succeeds(&mut ada(&["pay", "Hugo", "800"]));
    succeeds(&mut ada(&["payments"]))
}

#[test]
fn a_handset_asks_for_amendments_before_it_refuses_a_payment() {
    assert!(!pay_after_a_missed_raise(true).contains("refused"));
}

#[test]
fn and_refuses_none_by_an_old_limit_though_no_relay_answers() {
    assert!(!pay_after_a_missed_raise(false).contains("refused"), "refused by the old limit");
}
