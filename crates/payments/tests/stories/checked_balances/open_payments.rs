//! Payments that have some votes, and whose payers have gone.

use harrow_charter::MemberId;
use harrow_charter::keys::{Secret, Words};
use harrow_charter::stewardship::Change;
use harrow_ledger::papers::{SignedOrder, Stamp, Submission};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Refused;

use super::checked_balance;
use crate::cheats::order;
use crate::dead_witnesses::submit_only_to;
use crate::exchange::*;
use crate::stewards_word::{self, amend};

const PAYERS: u8 = 12;
const CHAIN: u32 = SignedOrder::AHEAD_MAX as u32 + 1;

/// The steward admits someone to the ward of this neighbour.
pub fn admit(exchange: &mut Exchange, neighbour: MemberId) -> (MemberId, Secret) {
    let (charter, member) = (&exchange.charter, MemberId::at(exchange.charter.members.len()));
    let (neighbour, words) = (charter.member(neighbour), Words([100 + member.0 as u8; 32]));
    let room =
        Change::MakeRoom { home: charter.handset(neighbour.handset).home, ward: neighbour.ward, count: 1 };
    amend(exchange, room, &[]);
    let name = format!("Newcomer {}", member.0);
    amend(exchange, Change::Admit { member, name, limit: amount(LIMIT), application: words.apply() }, &[]);
    (member, Secret::from_seed(&words.seed(0)))
}

/// Twelve of Ann's neighbours each leave a full chain of payments of 10 with four votes.
fn leave_half_done(exchange: &mut Exchange, payee: MemberId) {
    for _ in 0..PAYERS {
        let (payer, key) = admit(exchange, ANN);
        let orders = Vec::from_iter((0..CHAIN).map(|seq| order(payer, seq, payee, 10)));
        let signed = orders[0].sign_with(&orders[1..], &key, &exchange.charter);
        let submission = Submission::gather(&[signed], Stamp::at(exchange.now), &exchange.charter).unwrap();
        submit_only_to(exchange, &submission, &[3, 4, 5, 6]);
    }
    exchange.heal();
}

#[test]
fn any_number_of_half_done_payments_to_a_neighbour_keep_no_balance_unchecked() {
    let mut exchange = stewards_word::exchange();
    exchange.pay(ANN, VENDOR, 50);
    exchange.wait_s(300);
    let (neighbour, _) = admit(&mut exchange, VENDOR);
    leave_half_done(&mut exchange, neighbour);
    exchange.switch_on(handset(VENDOR));
    let request = exchange.pay(VENDOR, ANN, 51);
    exchange.wait_s(3600);
    assert_eq!(
        (checked_balance(&mut exchange, VENDOR), exchange.outcome(request)),
        (Some(50), Some(Refused))
    );
}

#[test]
fn the_payee_of_more_than_can_be_listed_is_checked_only_once_they_have_ended() {
    let mut exchange = stewards_word::exchange();
    leave_half_done(&mut exchange, VENDOR);
    // The voters cannot finish them.
    exchange.lose(|_, _, it| matches!(it, Message::Tour { .. } | Message::Call { .. }));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3600);
    assert_eq!(checked_balance(&mut exchange, VENDOR), None);
    exchange.heal();
    exchange.wait_s(86_400);
    assert_eq!(checked_balance(&mut exchange, VENDOR), Some(10 * i128::from(PAYERS) * i128::from(CHAIN)));
}
