//! What the desk's audits say of a moment, and of the exchange's whole life.

use harrow_steward::desk::{Books, PERIODS, Transaction};

use super::*;

#[test]
fn an_audit_during_trade_gives_the_balances_of_its_moment() {
    const ASKED: u64 = 4 * HOUR;
    let times = Vec::from_iter((0..20).map(|number| ASKED - 630 + 60 * number));
    let scenario = scenario((1..).zip(&times).map(|(id, &at)| (at, pay(id, MemberId(2), BEN, 1))));
    let audit = audit_at(&scenario, ASKED);
    assert!(audit.is_in_order(), "{audit:?}");
    assert_eq!((audit.balances[&BEN], audit.payments.len()), (11, 11));
    assert!(audit.payments.iter().all(|it| it.at < audit.as_of));
}

#[test]
fn the_books_list_each_payment_once_long_after_the_wards_have_dropped_it() {
    let payments = (0..9).map(|day| (day * DAY + 2 * HOUR, pay(day + 1, MemberId(2), BEN, 1 + day)));
    let scenario = scenario(payments.chain([(9 * DAY, Verb::Audit)]));
    let simulation = play(&scenario, &[(8 * DAY + 4 * HOUR, Task::Audit)], 9 * DAY);
    let audit = handset(&scenario, &simulation, STEWARD).desk().unwrap().audit(&scenario.charter).unwrap();
    assert!(audit.is_in_order() && audit.payments.len() < 9, "{audit:?}");

    let periods = PERIODS.sorted(simulation.disk(scenario.handset_of(STEWARD))).unwrap();
    let books = Books::until(&audit, periods.map(|it| it.unwrap().1).collect(), &scenario.charter);
    let sums = books.transactions.iter().map(|(_, transaction)| match transaction {
        Transaction::Payment(payment) => payment.amount.hundredths(),
        other => panic!("{other:?}"),
    });
    assert_eq!(Vec::from_iter(sums), Vec::from_iter(1..=9));
}
