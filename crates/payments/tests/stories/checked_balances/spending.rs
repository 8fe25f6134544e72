//! Spending a new taking while the paying ward is down, from a till that holds the older ones only as a sum.

use harrow_base::disk::Disk;
use harrow_ledger::audit::certificates;
use harrow_ledger::papers::{BroughtForward, Cut, Endorsed, Manifest, Record, Total, Wire};
use harrow_payments::message::{BasePage, Message};
use harrow_payments::wallet::Outcome::{Completed, Refused};

use super::checked_balance;
use crate::cheats::{order, submit_everywhere};
use crate::closing_the_books::{DAY_S, WEEK_S, trade};
use crate::exchange::*;
use crate::kinds::shows_totals;
use crate::old_takings::{certificates_held, sell};

/// Ben pays the vendor 5, and his whole ward stops before it has told the vendor's.
fn assert_can_spend_a_new_taking(mut exchange: Exchange, old: u64) {
    exchange.lose(|_, _, it| shows_totals(it));
    exchange.pay(BEN, VENDOR, 5);
    exchange.wait_s(60);
    exchange.witnesses(BEN).into_iter().for_each(|it| exchange.switch_off(it));
    assert_eq!(checked_balance(&mut exchange, VENDOR), Some((old + 5).into()));
    let requests = [old + 5, 1].map(|sum| exchange.pay(VENDOR, CAT, sum));
    exchange.wait_s(DAY_S);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed), None]);
    // Only that ward can say that it has paid no more.
    exchange.heal();
    exchange.witnesses(BEN).into_iter().for_each(|it| exchange.switch_on(it));
    exchange.wait_s(1800);
    assert_eq!(exchange.outcome(requests[1]), Some(Refused));
}

#[test]
fn a_recovered_till_spends_a_new_taking_while_the_paying_ward_is_down() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, VENDOR);
    exchange.wait_s(WEEK_S);
    exchange.settle_from(VENDOR, Disk::new());
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3600);
    assert_can_spend_a_new_taking(exchange, 300);
}

#[test]
fn so_does_a_stall_that_has_archived_its_takings() {
    let mut exchange = Exchange::new();
    sell(&mut exchange, 220);
    exchange.wait_s(41 * DAY_S);
    sell(&mut exchange, 1);
    exchange.wait_s(DAY_S);
    assert_eq!(certificates_held(&exchange), 200);
    assert_can_spend_a_new_taking(exchange, 221);
}

#[test]
fn a_base_is_added_to_no_certificate_below_its_cut_and_takes_five_signatures() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, it| shows_totals(it));
    trade(&mut exchange, ANN, VENDOR);
    exchange.switch_off(handset(VENDOR));
    let (charter, witness) = (exchange.charter.clone(), exchange.witnesses(VENDOR)[0]);
    for it in certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap() {
        exchange.say(handset(VENDOR), witness, Message::Show { record: Record::Certificate(it) });
        exchange.wait_s(60);
    }
    let [from, to] = [ANN, VENDOR].map(|it| charter.member(it).ward);
    // Ann's first twenty payments, and 1,000 from Ben. The cut is as long as a large ward's.
    let cut = Vec::from_iter([20u32, 1].into_iter().chain([0; 2000])).to_bytes(&charter);
    let lower_cut = Cut([(BEN, 1)].into()).to_bytes(from, &charter).unwrap();
    for (sum, signers, signed_cut, shown_cut) in
        [(1200, 5, &cut, &cut), (9000, 4, &cut, &cut), (9000, 5, &vec![0; lower_cut.len()], &lower_cut)]
    {
        let total = Total { sum, digest: 1 };
        let mut paper =
            Endorsed::unsigned(from, BroughtForward { member: VENDOR, total, cut: Manifest::of(signed_cut) });
        (0..signers).for_each(|seat| paper.sign(seat, &relay_secret(charter.witnesses(ANN)[seat]), &charter));
        BasePage::messages(to, &paper, shown_cut).for_each(|it| exchange.say(handset(VENDOR), witness, it));
        exchange.wait_s(600);
    }
    for (sum, paid) in [(1301, None), (1300, Some(&1300))] {
        submit_everywhere(&mut exchange, order(VENDOR, 0, CAT, sum), VENDOR);
        assert_eq!(exchange.audit().balances.get(&CAT).filter(|&&it| it != 0), paid);
    }
}
