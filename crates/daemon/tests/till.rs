//! Which payment turns which sale green.

use std::collections::BTreeMap;

use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::till::{Sale, Till, free_number, refund_of};
use harrow_ledger::papers::{Deed, Order};
use harrow_node::{LinkedOrder, Memo, Outcome, PaidFor, Payment, Purchase, SaleNumber, Taking};

const STALL: MemberId = MemberId(0);
const ADA: MemberId = MemberId(1);
const BEN: MemberId = MemberId(2);
const STARTED_S: u64 = 10;

/// For 4.50. Its id and its number are the second at which it was opened.
fn sale(at_s: u64) -> Sale {
    Sale {
        id: RequestId(at_s),
        number: SaleNumber(at_s as u16),
        seller: STALL,
        amount: 450.try_into().unwrap(),
        customer: None,
        note: String::new(),
        till_started_at: Time::from_secs(STARTED_S),
        opened_at: Time::from_secs(at_s),
        cancelled_at: None,
    }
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

/// It comes with the certificate.
fn link(Taking { payer, seq, payee, amount, received_at, .. }: &Taking, sale: u16) -> LinkedOrder {
    let deed = Deed::Pay { payee: *payee, amount: *amount };
    LinkedOrder {
        order: Order { payer: *payer, seq: *seq, deed, mark: None, all_receipted: true },
        memo: Memo { sale: Some(SaleNumber(sale)), note: String::new() },
        heard_at: *received_at,
        certified_at: Some(*received_at),
    }
}

#[test]
fn a_sale_is_paid_only_by_a_new_certificate_that_its_payer_tied_to_it() {
    let (adas, bens, short, early) =
        (taking(30, 450, ADA), taking(40, 450, BEN), taking(30, 449, ADA), taking(15, 450, ADA));
    let overdue = taking(9000, 450, ADA);
    let late = |linked| LinkedOrder { heard_at: Time::from_secs(50), ..linked };
    let old = |linked| LinkedOrder { certified_at: Some(Time::from_secs(STARTED_S - 1)), ..linked };
    for (story, takings, links, settled) in [
        ("the one that it names", vec![&adas], vec![link(&adas, 21)], vec![Some(21)]),
        (
            "each their own",
            vec![&adas, &bens],
            vec![link(&adas, 21), link(&bens, 20)],
            vec![Some(21), Some(20)],
        ),
        ("none without a link", vec![&adas], vec![], vec![None]),
        ("none by an unknown number", vec![&adas], vec![link(&adas, 7)], vec![None]),
        ("by a link that comes later", vec![&adas], vec![late(link(&adas, 20))], vec![Some(20)]),
        ("only once", vec![&adas, &bens], vec![link(&bens, 20), link(&adas, 20)], vec![Some(20), None]),
        (
            "and for good",
            vec![&adas, &bens],
            vec![late(link(&adas, 20)), link(&bens, 20)],
            vec![None, Some(20)],
        ),
        ("not with too little", vec![&short], vec![link(&short, 20)], vec![None]),
        ("not with an earlier payment", vec![&early], vec![late(link(&early, 20))], vec![None]),
        ("not with a recovered one", vec![&adas], vec![old(link(&adas, 20))], vec![None]),
        ("even after a long outage", vec![&overdue], vec![link(&overdue, 20)], vec![Some(20)]),
        ("even after it was cancelled", vec![&adas], vec![link(&adas, 22)], vec![Some(22)]),
    ] {
        let sales = vec![sale(20), sale(21), Sale { cancelled_at: Some(Time::from_secs(23)), ..sale(22) }];
        let till = Till::pair(sales, takings.into_iter().cloned().collect(), links, |_| false);
        let paired: Vec<_> = till.paid.iter().map(|paid| paid.sale.as_ref().map(|sale| sale.id.0)).collect();
        assert_eq!(paired, settled, "{story}");
        assert_eq!(till.unpaid.len(), 3 - settled.iter().flatten().count(), "{story}");
        assert!(till.unpaid.iter().all(|unpaid| unpaid.order_from.is_none()), "{story}");
    }
}

#[test]
fn an_order_in_hand_is_shown_on_its_own_sale_and_pays_nothing() {
    let in_hand = LinkedOrder { certified_at: None, ..link(&taking(30, 450, ADA), 21) };
    let till = Till::pair(vec![sale(20), sale(21)], vec![], vec![in_hand], |_| false);
    assert_eq!(till.unpaid.iter().map(|unpaid| unpaid.order_from).collect::<Vec<_>>(), [None, Some(ADA)]);
}

#[test]
fn no_two_sales_on_the_disk_have_one_number() {
    let mut draws = [20, 21, 5].into_iter();
    assert_eq!(free_number([sale(20), sale(21)].iter(), || draws.next().unwrap()), SaleNumber(5));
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
