//! How the API tells of a payment.

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::api::forms::State;
use harrow_node::{Outcome, PaidFor, Payment, Purchase, Waiting};

fn state(outcome: Option<Outcome>, waiting: Option<Waiting>) -> String {
    let amount = 100u64.try_into().unwrap();
    let purchase = Purchase {
        payer: MemberId(0),
        payee: MemberId(1),
        amount,
        note: String::new(),
        paid_for: PaidFor::Anything,
    };
    let payment = Payment { request: RequestId(1), purchase, keyed_at: Time::ZERO, outcome, waiting };
    serde_json::to_string(&State::of(&payment)).unwrap()
}

#[test]
fn a_lapsed_payment_is_called_neither_pending_nor_unpaid() {
    assert_eq!(state(None, Some(Waiting::Lapsed)), r#""lapsed""#);
    assert_eq!(state(None, Some(Waiting::Witnesses)), r#""pending""#);
    assert_eq!(state(Some(Outcome::Released), None), r#""released""#);
}
