//! A balance that is called checked is true, and a check ends once the witnesses are in reach.

mod bases;
mod ending;
mod known_issues;
mod open_payments;
mod short_digests;
mod spending;

use harrow_charter::MemberId;
use harrow_ledger::papers::{Certificate, Record};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{order, signed_by};
use crate::exchange::*;
use crate::kinds::answers_check;

fn show(exchange: &mut Exchange, payee: MemberId, certificate: &Certificate) {
    exchange.say(GUEST, handset(payee), Message::Show { record: Record::Certificate(certificate.clone()) });
    exchange.wait_s(60);
}

fn checked_balance(exchange: &mut Exchange, member: MemberId) -> Option<i128> {
    exchange.is_balance_checked(handset(member), member).then(|| exchange.balance(member))
}

#[test]
fn one_liar_does_not_hide_a_forgotten_payment_from_a_backup_that_also_lacks_a_taking() {
    let mut exchange = Exchange::in_use();
    let (backup, witnesses) = (exchange.copy_disk(ANN), exchange.witnesses(ANN));
    exchange.pay(CAT, ANN, 50);
    exchange.wait_s(300);
    // Two seats hear nothing of Ann's next payment.
    let paused = [2, 3].map(|seat| exchange.pause(witnesses[seat]));
    let request = exchange.pay(ANN, BEN, 500);
    exchange.wait_s(300);
    assert_eq!(exchange.outcome(request), Some(Completed));
    paused.into_iter().for_each(|it| exchange.resume(it));
    let is_certificate = |it: &Message| matches!(it, Message::Show { record: Record::Certificate(_) });
    exchange.lose(move |_, to, it| witnesses[2..4].contains(&to) && is_certificate(it));
    exchange.wait_s(3 * 3600);

    exchange.start_lying(witnesses[4]);
    // Only the first answer to her check arrives.
    let mut answers = 0;
    exchange.lose(move |_, to, it| {
        answers += u32::from(to == handset(ANN) && answers_check(it));
        answers > 1 && answers_check(it) || witnesses[2..4].contains(&to) && is_certificate(it)
    });
    exchange.restart_from(handset(ANN), backup);
    exchange.wait_s(1800);
    exchange.heal();
    exchange.wait_s(86_400);
    assert_eq!(checked_balance(&mut exchange, ANN), Some(-451), "a stale balance is called checked");
}

#[test]
fn a_till_that_holds_more_than_the_ward_has_paid_it_is_not_checked() {
    let mut exchange = Exchange::new();
    exchange.pay(CAT, BEN, 50);
    exchange.wait_s(300);
    // No witness has a trace of it, as after the whole ward was put back to old disks.
    let lost = signed_by(&exchange, order(ANN, 0, BEN, 200), 5);
    show(&mut exchange, BEN, &lost);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(3600);
    assert_eq!(checked_balance(&mut exchange, BEN), None);

    // Its signers would halt on meeting it, unless keepers have accepted that the disks are old.
    for witness in exchange.witnesses(ANN) {
        exchange.restart_from(witness, crate::forgetful_wards::copy_for_revival(&exchange, witness));
    }
    exchange.wait_s(600);
    exchange.say(GUEST, exchange.witnesses(ANN)[0], Message::Show { record: Record::Certificate(lost) });
    exchange.wait_s(86_400);
    assert_eq!(checked_balance(&mut exchange, BEN), Some(250));
}
