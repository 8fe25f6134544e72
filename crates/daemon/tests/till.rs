//! Which payment turns which sale green.

use std::collections::BTreeMap;

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::till::{Sale, Till, refund_of};
use harrow_node::{Outcome, PaidFor, Payment, Purchase, Taking};

const STALL: MemberId = MemberId(0);
const ADA: MemberId = MemberId(1);
const BEN: MemberId = MemberId(2);

/// Its id is the second at which it was opened.
fn sale(at_s: u64, amount: u64, customer: Option<MemberId>) -> Sale {
    let (id, amount, opened_at) = (RequestId(at_s), amount.try_into().unwrap(), Time::from_secs(at_s));
    Sale { id, seller: STALL, amount, customer, note: String::new(), opened_at, cancelled_at: None }
}

fn taking(at_s: u64, amount: u64, payer: MemberId) -> Taking {
    let (amount, received_at) = (amount.try_into().unwrap(), Time::from_secs(at_s));
    Taking {
        payer,
        seq: at_s as u32,
        payee: STALL,
        amount,
        signers: vec![],
        certificate: vec![],
        received_at,
    }
}

#[test]
fn a_payment_settles_one_open_sale_of_its_own_amount() {
    let cancelled = |at_s, sale| Sale { cancelled_at: Some(Time::from_secs(at_s)), ..sale };
    let (anyones, adas) = (|at_s| sale(at_s, 450, None), |at_s| sale(at_s, 450, Some(ADA)));
    let (ada_pays, ben_pays) = (|at_s| taking(at_s, 450, ADA), |at_s| taking(at_s, 450, BEN));
    for (story, sales, takings, settled) in [
        (
            "the oldest first",
            vec![anyones(2), anyones(1)],
            vec![ada_pays(3), ben_pays(4)],
            vec![Some(1), Some(2)],
        ),
        ("only once", vec![anyones(1)], vec![ada_pays(2), ada_pays(3)], vec![Some(1), None]),
        ("not with too little", vec![anyones(1)], vec![taking(2, 449, ADA)], vec![None]),
        ("not with an earlier payment", vec![anyones(5)], vec![ada_pays(4)], vec![None]),
        ("not another's request", vec![adas(1)], vec![ben_pays(2)], vec![None]),
        ("their own request first", vec![anyones(1), adas(2)], vec![ada_pays(3)], vec![Some(2)]),
        (
            "not an abandoned one first",
            vec![anyones(1), anyones(3000)],
            vec![ada_pays(3010)],
            vec![Some(3000)],
        ),
        ("even after a long outage", vec![anyones(1)], vec![ada_pays(9000)], vec![Some(1)]),
        ("but not the next day", vec![anyones(1)], vec![ada_pays(90_000)], vec![None]),
        ("nor once it is cancelled", vec![cancelled(2, anyones(1))], vec![ada_pays(3)], vec![None]),
    ] {
        let (count, till) = (sales.len(), Till::pair(sales, takings));
        let paired: Vec<_> = till.paid.iter().map(|(_, sale)| sale.as_ref().map(|sale| sale.id.0)).collect();
        assert_eq!(paired, settled, "{story}");
        assert_eq!(till.unpaid.len(), count - settled.iter().flatten().count(), "{story}");
    }
}

#[test]
fn a_refund_can_be_tried_again_only_once_the_last_try_has_failed() {
    let (paid, mut payments) = (taking(1, 450, ADA), BTreeMap::new());
    for outcome in [Some(Outcome::Refused), Some(Outcome::Released), None] {
        let request = refund_of(&paid, &payments).unwrap_err();
        let purchase = Purchase {
            payer: STALL,
            payee: ADA,
            amount: paid.amount,
            note: String::new(),
            paid_for: PaidFor::Anything,
        };
        let refund = Payment { request, purchase, keyed_at: Time::ZERO, outcome, waiting: None };
        assert!(payments.insert(request, refund).is_none());
    }
    assert_eq!(refund_of(&paid, &payments).unwrap().outcome, None);
    assert!(refund_of(&taking(2, 450, ADA), &payments).is_err());
}
