//! An opening balance that the steward gives to another account, while its members trade.

use harrow_charter::keys::Application;
use harrow_charter::stewardship::{AmendmentError, Closure};
use harrow_charter::{MemberId, NewMember, OpeningBalance};

use super::*;

/// The two ways in which Ann's balance falls by 3,000 and Ben's rises: she has his credit, or he has her debt.
fn mistakes() -> [(Exchange, Change); 2] {
    [(ANN, BEN, 3000), (BEN, ANN, -3000)].map(|(from, to, hundredths)| {
        let mut exchange = exchange();
        exchange.charter.openings.insert(from, OpeningBalance { hundredths, kept_for: Some("Pat".into()) });
        exchange.charter.openings.insert(DAN, OpeningBalance { hundredths: -hundredths, kept_for: None });
        [ANN, BEN].into_iter().for_each(|member| admit_afresh(&mut exchange, member));
        (exchange, Change::Reassign { from, to })
    })
}

/// Makes a founding member one who joined later, with the same key.
fn admit_afresh(exchange: &mut Exchange, member: MemberId) {
    let row = exchange.charter.members.at_mut(member.index());
    let name = std::mem::take(&mut row.name);
    row.key = NewMember::vacancy(row.handset).enrolment.key;
    let (card, recovery) = (Card::of(&secret(member)), WORDS.fingerprint());
    let signature = secret(member).sign(&[&b"harrow application\0"[..], &card.0, &recovery.0].concat());
    let application = Application { card, recovery, signature };
    amend(exchange, Change::Admit { member, name, limit: amount(LIMIT), application }, &[]);
}

fn room(exchange: &Exchange, member: MemberId) -> u64 {
    (i128::from(LIMIT) + exchange.charter.opening_balance(member)) as u64
}

#[test]
fn a_balance_that_was_spent_by_the_wrong_member_becomes_their_lawful_debt() {
    for (mut exchange, correction) in mistakes() {
        exchange.pay(ANN, CAT, room(&exchange, ANN));
        exchange.settle();
        amend(&mut exchange, correction, &[]);
        let (anns, bens) = (exchange.pay(ANN, CAT, 1), exchange.pay(BEN, CAT, room(&exchange, BEN)));
        exchange.settle();
        assert_eq!([anns, bens].map(|it| exchange.outcome(it)), [Some(Refused), Some(Completed)]);
        assert_eq!([ANN, BEN].map(|it| exchange.balance(it)), [-13_000, -10_000]);
        assert!(!has_heeded(&exchange));

        exchange.pay(CAT, ANN, 3500);
        exchange.settle();
        assert!(has_heeded(&exchange));
        let (within, beyond) = (exchange.pay(ANN, CAT, 500), exchange.pay(ANN, CAT, 1));
        exchange.settle();
        assert_eq!([within, beyond].map(|it| exchange.outcome(it)), [Some(Completed), Some(Refused)]);
    }
}

#[test]
fn a_payment_that_the_correction_catches_half_done_is_finished_or_refused() {
    for (voters, outcome) in [(0, Refused), (2, Refused), (3, Completed), (4, Completed)] {
        for (mut exchange, correction) in mistakes() {
            let all = room(&exchange, ANN);
            let request = half_done(&mut exchange, voters, all);
            amend(&mut exchange, correction, &[]);
            exchange.settle();
            assert_eq!(exchange.outcome(request), Some(outcome), "with {voters} votes");
        }
    }
}

#[test]
fn two_liars_and_two_witnesses_that_lack_the_correction_cannot_spend_the_old_balance() {
    for (mut exchange, correction) in mistakes() {
        let witnesses = exchange.witnesses(ANN);
        amend(&mut exchange, correction, &witnesses[2..4]);
        exchange.wait_s(3600);
        assert!(has_heeded(&exchange));
        exchange.switch_off(handset(ANN));
        witnesses[..2].iter().for_each(|&liar| exchange.start_lying(liar));
        let beyond = pays_ben(1, room(&exchange, ANN) + 1);
        press(&mut exchange, beyond, &secret(ANN));
        assert_eq!(exchange.audit().payments, 0);
    }
}

#[test]
fn a_payment_from_the_new_balance_waits_for_witnesses_that_lack_the_correction() {
    for (mut exchange, correction) in mistakes() {
        let witnesses = exchange.witnesses(BEN);
        amend(&mut exchange, correction, &witnesses);
        let request = exchange.pay(BEN, CAT, room(&exchange, BEN));
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(request), None);
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.settle();
        assert_eq!(exchange.outcome(request), Some(Completed));
    }
}

#[test]
fn a_debt_goes_to_no_member_whose_limit_is_too_low_for_it() {
    let [_, (mut exchange, correction)] = mistakes();
    amend(&mut exchange, Change::Limit { member: ANN, limit: amount(2999) }, &[]);
    let signed = Amendment::sign(correction, &Secret::from_seed(&[200; 32]), &exchange.charter);
    assert_eq!(exchange.charter.amended(&signed, &Pairings).err(), Some(AmendmentError::LimitBelowDebt));
}

#[test]
fn a_handset_that_starts_without_the_correction_calls_no_balance_checked() {
    for (mut exchange, correction) in mistakes() {
        amend(&mut exchange, correction, &[handset(ANN)]);
        exchange.switch_on(handset(ANN));
        exchange.wait_s(600);
        assert!(!exchange.is_balance_checked(handset(ANN), ANN));
        exchange.adopt(exchange.charter.clone(), &[]);
        exchange.wait_s(3600);
        assert!(exchange.is_balance_checked(handset(ANN), ANN));
    }
}

/// Ann dies with 3,000, which goes to Ben. These nodes do not hear of that.
fn bequest(unaware: &[Address]) -> Exchange {
    let (mut exchange, deputy) = (exchange(), Secret::from_seed(&[201; 32]));
    exchange.pay(CAT, ANN, 3000);
    exchange.settle();
    let appointment = Successor::sign(HandsetId(CAT.0), &deputy, &exchange.charter);
    amend(&mut exchange, Change::Deputy(Some(appointment)), &[]);
    amend(&mut exchange, Change::Membership { member: ANN, membership: Membership::Leaving }, &[]);
    let closure = Closure::sign(ANN, BEN, amount(3000), &deputy, &exchange.charter).unwrap();
    amend(&mut exchange, Change::Close { closure, date_s: 0 }, unaware);
    exchange
}

#[test]
fn an_heir_who_starts_without_the_closure_calls_no_balance_checked() {
    let mut exchange = bequest(&[handset(BEN)]);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(600);
    assert!(!exchange.is_balance_checked(handset(BEN), BEN));
    exchange.adopt(exchange.charter.clone(), &[]);
    exchange.wait_s(3600);
    assert!(exchange.is_balance_checked(handset(BEN), BEN));
    assert_eq!(exchange.balance(BEN), 3000);
}

#[test]
fn a_closure_holds_up_no_check_of_another_members_account() {
    let mut exchange = bequest(&[handset(CAT)]);
    exchange.switch_on(handset(CAT));
    exchange.wait_s(600);
    assert!(exchange.is_balance_checked(handset(CAT), CAT));
}

#[test]
fn an_heir_is_checked_by_witnesses_of_whom_some_lack_the_closure() {
    let mut exchange = bequest(&exchange().witnesses(BEN)[..3]);
    exchange.switch_on(handset(BEN));
    exchange.wait_s(600);
    assert!(exchange.is_balance_checked(handset(BEN), BEN));
}
