//! Which payment turns which sale green.

use std::collections::BTreeMap;

use harrow_base::disk::{Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::MemberId;
use harrow_daemon::format::{STEPS, upgrade};
use harrow_ledger::papers::{Deed, Mark, Order, Stamp};
use harrow_ledger::wallet::Held;
use harrow_node::pairing::{Entry, GivenBack, RefundTicks, Run, SALES, Sale, Source, Till};
use harrow_node::{
    LinkedOrder, Memo, Origin, Outcome, PaidFor, Payment, Purchase, Refunds, SALES_KEPT, SaleNumber,
    SaleOpening, Taking, Tick,
};

const STALL: MemberId = MemberId(0);
const ADA: MemberId = MemberId(1);
const BEN: MemberId = MemberId(2);

/// For 4.50. Its id, its number and its tick are the second at which it was opened.
fn sale(at_s: u64) -> Sale {
    Sale {
        id: RequestId(at_s),
        number: SaleNumber(at_s),
        seller: STALL,
        amount: 450.try_into().unwrap(),
        customer: None,
        note: String::new(),
        opening: SaleOpening {
            tick: Tick(at_s),
            origin: Origin::Untagged { proven_until: Tick(u64::MAX), may_be_paid: false },
        },
        opened_at: Time::from_secs(at_s),
        cancelled_at: None,
        opened_on: None,
        server: None,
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

fn pair(sales: Vec<Sale>, takings: Vec<Taking>, links: Vec<LinkedOrder>) -> Till {
    pair_with_refunds(sales, takings, links, Vec::new())
}

fn pair_with_refunds(
    sales: Vec<Sale>,
    takings: Vec<Taking>,
    links: Vec<LinkedOrder>,
    refunds: Vec<GivenBack>,
) -> Till {
    let held = |taking: Taking| Held {
        stamp: Default::default(),
        arrived: Tick(taking.received_at.as_secs()),
        received_on: taking.received_at,
        is_recovered: false,
        may_be_refunded: false,
        taking,
    };
    let takings = Vec::from_iter(takings.into_iter().map(held));
    Till::pair(sales, &Vec::from_iter(&takings), links.iter().collect(), (refunds, &|_| false), |_, _| true)
}

/// It comes with the certificate.
fn link(Taking { payer, seq, payee, amount, received_at, .. }: &Taking, sale: u64) -> LinkedOrder {
    let deed = Deed::Pay { payee: *payee, amount: *amount };
    LinkedOrder {
        order: Order::plain(*payer, *seq, deed),
        memo: Memo { paid_for: PaidFor::Sale(SaleNumber(sale)), note: String::new() },
        heard: Tick(received_at.as_secs()),
        certified: Some(Tick(received_at.as_secs())),
    }
}

#[test]
fn a_sale_is_paid_only_by_a_new_certificate_that_its_payer_tied_to_it() {
    let (adas, bens, short, early) =
        (taking(30, 450, ADA), taking(40, 450, BEN), taking(30, 449, ADA), taking(15, 450, ADA));
    let overdue = taking(9000, 450, ADA);
    let late = |linked| LinkedOrder { heard: Tick(50), ..linked };
    let marked = |linked: LinkedOrder, random| LinkedOrder {
        order: Order { mark: Some(Mark { is_legacy: true, ..Mark::new(random) }), ..linked.order },
        ..linked
    };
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
        ("not with one that may be recovered", vec![&adas], vec![link(&adas, 0x8017)], vec![None]),
        ("nor by any other mark", vec![&adas], vec![marked(link(&adas, 0x8017), 0x5_8018)], vec![None]),
        (
            "but by one that bears its number",
            vec![&adas],
            vec![marked(link(&adas, 0x8017), 0x5_8017)],
            vec![Some(23)],
        ),
        ("even after a long outage", vec![&overdue], vec![link(&overdue, 20)], vec![Some(20)]),
        ("even after it was cancelled", vec![&adas], vec![link(&adas, 22)], vec![Some(22)]),
    ] {
        let cancelled = Sale { cancelled_at: Some(Time::from_secs(23)), ..sale(22) };
        let unsure = Sale {
            number: SaleNumber(0x8017),
            opening: SaleOpening { tick: Tick(23), origin: Origin::MayBeRepeat },
            ..sale(23)
        };
        // Its clock was far ahead.
        let sales =
            vec![Sale { opened_at: Time::from_secs(99_999), ..sale(20) }, sale(21), cancelled, unsure];
        let till = pair(sales, takings.into_iter().cloned().collect(), links);
        let paired: Vec<_> = till.paid.iter().map(|paid| paid.sale.as_ref().map(|sale| sale.id.0)).collect();
        assert_eq!(paired, settled, "{story}");
        assert_eq!(till.unpaid.len(), 4 - settled.iter().flatten().count(), "{story}");
        assert!(till.unpaid.iter().all(|unpaid| unpaid.order_from.is_none()), "{story}");
    }
}

#[test]
fn an_order_in_hand_is_shown_on_its_own_sale_and_pays_nothing() {
    let in_hand = LinkedOrder { certified: None, ..link(&taking(30, 450, ADA), 21) };
    let till = pair(vec![sale(20), sale(21)], vec![], vec![in_hand]);
    assert_eq!(till.unpaid.iter().map(|unpaid| unpaid.order_from).collect::<Vec<_>>(), [None, Some(ADA)]);
}

#[test]
fn a_sale_so_old_that_its_taking_may_have_been_dropped_is_not_called_unpaid() {
    for (later, known) in [(SALES_KEPT - 1, vec![20, 40]), (SALES_KEPT, vec![40])] {
        let takings: Vec<_> = (30..).take(later).map(|at_s| taking(at_s, 1, ADA)).collect();
        let links = takings.iter().map(|taking| link(taking, 7)).collect();
        let till = pair(vec![sale(20), sale(40)], takings, links);
        assert_eq!(till.unpaid.iter().map(|unpaid| unpaid.sale.id.0).collect::<Vec<_>>(), known);
    }
}

#[test]
fn an_upgrade_leaves_each_sale_as_paid_or_unpaid_as_the_clock_had_it() {
    let (mut writes, mut disk, at) = (Writes::default(), Disk::new(), Time::from_secs);
    // The till started at 10. Each has its number, when its payment came, and when that was taken to be certified.
    let stories = [(20, 30, 30), (21, 31, 12), (22, 32, 9), (23, 15, 15)];
    for (number, received_s, certified_s) in stories {
        let (Sale { id, number, seller, amount, customer, note, opened_at, .. }, taking) =
            (sale(number), taking(received_s, 450, ADA));
        let (key, LinkedOrder { order, memo, .. }) = ((STALL, ADA, taking.seq), link(&taking, number.0));
        let sale = (id, number, seller, amount, customer, note, at(10), opened_at, None::<Time>);
        Table::new(0x60).put(&mut writes, &id, &sale);
        Table::new(0x23).put(&mut writes, &key, &(taking, 0u32, at(certified_s), false));
        Table::new(0x26).put(&mut writes, &key, &(order, memo, at(40), Some(at(certified_s))));
    }
    writes.apply_to(&mut disk);

    let disk = upgrade(disk, 2, STEPS).unwrap();
    let sales: BTreeMap<_, _> = SALES.load(&disk).unwrap();
    let links: BTreeMap<(MemberId, MemberId, u32), _> = Table::new(0x26).load(&disk).unwrap();
    let takings = stories.map(|(_, received_s, _)| taking(received_s, 450, ADA)).into();
    let till = pair(sales.into_values().collect(), takings, links.into_values().collect());
    assert_eq!(till.unpaid.iter().map(|unpaid| unpaid.sale.id.0).collect::<Vec<_>>(), [22, 23]);
    assert_eq!(Table::new(0x28).load::<Vec<_>>(&disk), Ok(vec![(STALL, Tick(at(40).as_micros() + 1))]));
}

fn hour(count: u64) -> Time {
    Time::from_secs(count * 3600)
}

/// At a till that has just restarted.
fn is_open(sale: &Sale, now: Time, date: Option<Time>) -> bool {
    let mut sale = sale.clone();
    sale.review(Run { first_tick: Tick(21), started_at: now }, now, date);
    sale.is_open()
}

#[test]
fn a_sale_lapses_across_a_start_only_if_the_relays_and_the_tills_clock_both_say_so() {
    let dated = Sale { opened_on: Some(hour(100)), ..sale(20) };
    assert!(is_open(&dated, hour(24), Some(hour(101))), "the clock was set forward");
    assert!(is_open(&dated, hour(1), Some(hour(1900))), "the relays' date is ahead, or was behind");
    assert!(!is_open(&dated, hour(13), Some(hour(113))));
    assert_eq!([11, 13].map(|at| is_open(&sale(20), hour(at), Some(hour(100)))), [true, false]);
}

#[test]
fn with_no_date_a_sale_lapses_only_by_the_time_that_the_till_has_run() {
    let mut dated = Sale { opened_on: Some(hour(100)), ..sale(20) };
    assert!(is_open(&dated, hour(24), None), "a new sale is shown as cancelled");
    let run = Run { first_tick: Tick(21), started_at: hour(24) };
    assert_eq!([35, 37].map(|at| dated.review(run, hour(at), None)), [false, true]);
    assert!(!is_open(&dated, hour(1), Some(hour(101))), "a lapse has been undone");
}

#[test]
fn no_date_lapses_a_sale_that_was_opened_since_the_start() {
    let (mut sale, run) = (sale(20), Run { first_tick: Tick(20), started_at: Time::ZERO });
    assert!(sale.review(run, sale.opened_at, Some(hour(100))));
    assert!(!sale.review(run, hour(1), Some(hour(200))));
    assert_eq!((sale.is_open(), sale.opened_on), (true, Some(hour(100))));
}

#[test]
fn a_refund_can_be_tried_again_only_once_the_last_try_has_failed() {
    let paid = taking(1, 450, ADA);
    let left_after = |payer, seq, outcome| {
        let (note, paid_for) = (String::new(), PaidFor::Refund(seq));
        let refund = Payment {
            is_sum_known: true,
            seq: None,
            request: RequestId(1),
            purchase: Purchase { payer, payee: ADA, amount: paid.amount, note, paid_for },
            keyed_at: Time::ZERO,
            keyed_on: None,
            outcome,
            waiting: None,
            is_overtaken: false,
            is_release_asked: false,
            is_unsigned: false,
            obstacle: None,
        };
        Refunds::among(vec![refund]).left_of(&paid).hundredths()
    };
    let outcomes = [Some(Outcome::Refused), Some(Outcome::Released), None, Some(Outcome::Completed)];
    assert_eq!(outcomes.map(|outcome| left_after(STALL, 1, outcome)), [450, 450, 0, 0]);
    assert_eq!(left_after(STALL, 2, None), 450, "another taking's refund is counted");
    assert_eq!(left_after(MemberId(99), 1, None), 450, "a housemate's payment is taken for the refund");
}

#[test]
fn a_payment_that_was_made_before_a_lapse_is_in_time_but_not_before_a_bills_withdrawal() {
    let came = taking(25 * 3600, 450, ADA);
    let links = [link(&came, 20)];
    let held = Held {
        stamp: Stamp::at(hour(23)),
        arrived: Tick(25 * 3600),
        received_on: came.received_at,
        is_recovered: true,
        may_be_refunded: false,
        taking: came,
    };
    let ended = Sale { cancelled_at: Some(hour(24)), opened_on: Some(hour(0)), ..sale(20) };
    let mut till =
        Till::pair(vec![ended], &[&held], links.iter().collect(), (Vec::new(), &|_| false), |_, _| true);
    assert!(till.paid[0].sale.is_some() && !till.paid[0].is_late());
    till.note_bills(&[RequestId(20)].into());
    assert!(till.paid[0].is_late());
}

#[test]
fn a_part_is_late_if_it_comes_after_its_sale_was_cancelled() {
    let takings = vec![taking(30, 100, ADA), taking(50, 100, ADA)];
    let links = takings.iter().map(|it| link(it, 20)).collect();
    let till = pair(vec![Sale { cancelled_at: Some(Time::from_secs(40)), ..sale(20) }], takings, links);
    assert_eq!(Vec::from_iter(till.paid.iter().map(|it| it.is_late())), [false, true]);
}

#[test]
fn a_part_counts_for_nothing_only_if_it_was_refunded_before_the_price_was_made_up() {
    // Ben pays a third twice, and Ada, who was asked, pays the rest. His first is refunded at this tick.
    for (asked, is_paid, by_others) in [(35, false, 150), (45, false, 150), (55, true, 300)] {
        let takings = vec![taking(30, 150, BEN), taking(40, 150, BEN), taking(50, 150, ADA)];
        let refund = GivenBack {
            source: Source::Request(RequestId(1)),
            entry: Entry { refund: Some(0), ..Entry::of(&takings[0]) },
            ticks: RefundTicks { asked: Tick(asked), moved: Some((Tick(70), hour(1))), made_on: None },
            asked_on: None,
        };
        for adas_parts in [1, 2] {
            let mut takings = takings.clone();
            takings.extend((adas_parts == 2).then(|| taking(60, 150, ADA)));
            let links = Vec::from_iter(takings.iter().map(|it| link(it, 20)));
            let till = pair_with_refunds(vec![sale(20)], takings, links, vec![refund]);
            assert_eq!(till.unpaid.is_empty(), is_paid || adas_parts == 2);
            assert_eq!(till.tallies(|_| Some(ADA))[&RequestId(20)].by_others, Some(by_others), "{asked}");
            assert_eq!(
                till.tallies(|_| Some(BEN))[&RequestId(20)].owed_again,
                Some(300 - by_others),
                "{asked}"
            );
        }
    }
}
