//! How a link reaches the till.

use harrow_base::Duration;
use harrow_base::disk::Disk;
use harrow_charter::Address;
use harrow_ledger::papers::{Deed, Mark, Memo, Order, SaleLink, SaleNumber, Stamp, Wire};
use harrow_payments::message::Message;
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::{Origin, PaidFor, Purchase};

use super::{anns_order, buy, links, memo, open_four_sales, open_untagged_sale, tell};
use crate::exchange::*;
use crate::market::{announce, market};

fn is_link(message: &Message) -> bool {
    matches!(message, Message::Link { .. })
}

#[test]
fn a_link_opens_only_for_its_payee_beside_its_own_order_and_unaltered() {
    let (charter, order, said) = (charter(), anns_order(3), memo(7, "goat's cheese"));
    let link = SaleLink::make(&order, &said, &secret(ANN), &charter).unwrap();
    assert_eq!(link.check(&order, &secret(VENDOR), &charter), Some((said.clone(), order.seq)));
    assert_eq!(link.check(&order, &secret(BEN), &charter), None);
    let forged = SaleLink::make(&order, &said, &secret(BEN), &charter).unwrap();
    assert_eq!(forged.check(&order, &secret(VENDOR), &charter), None);
    for other in [
        anns_order(4),
        Order { mark: Some(Mark::new(1)), ..order },
        Order { deed: Deed::Pay { payee: VENDOR, amount: amount(451) }, ..order },
    ] {
        assert_eq!(link.check(&other, &secret(VENDOR), &charter), None);
    }
    let back = Order { payer: VENDOR, deed: Deed::Pay { payee: ANN, amount: amount(450) }, ..order };
    assert_eq!(link.check(&back, &secret(ANN), &charter), None, "it cannot be reflected");

    let bytes = link.to_bytes(&charter);
    for bit in 0..8 * bytes.len() {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        let parsed = SaleLink::from_bytes(&altered, &charter).ok();
        assert_eq!(parsed.and_then(|it| it.check(&order, &secret(VENDOR), &charter)), None);
    }
}

#[test]
fn a_link_with_no_note_takes_seven_bytes_and_its_whole_message_thirteen() {
    let (charter, order) = (charter(), anns_order(20));
    let link = SaleLink::make(&order, &memo(u16::MAX.into(), ""), &secret(ANN), &charter).unwrap();
    assert_eq!(link.to_bytes(&charter).len(), 7);
    assert_eq!(Message::Link { order, link, wants_receipt: false }.to_bytes(&charter).len(), 13);
}

#[test]
fn the_order_is_in_hand_at_once_and_certified_only_with_its_certificate() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    let request = buy(&mut exchange, handset(ANN), 7);
    exchange.wait_s(60);
    exchange.switch_on(handset(VENDOR));
    assert_eq!(links(&mut exchange), [(0, 7, false)]);
    exchange.settle();
    assert_eq!((links(&mut exchange), exchange.outcome(request)), (vec![(0, 7, true)], Some(Completed)));
    // It is said again only while the order is pending. The receipt covers it, so nothing follows.
    let said = |exchange: &Exchange| exchange.said.iter().filter(|(.., message)| is_link(message)).count();
    let while_pending = said(&exchange);
    exchange.wait_s(3600);
    assert!(while_pending <= 5 && said(&exchange) == while_pending);
}

#[test]
fn a_till_that_missed_a_link_still_shows_the_order_in_hand_while_the_ward_is_out_of_reach() {
    let (mut exchange, mut said) = (Exchange::new(), 0);
    exchange.lose(move |_, _, message| {
        said += u32::from(is_link(message));
        said == 1 || !is_link(message)
    });
    buy(&mut exchange, handset(ANN), 7);
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, 7, false)]);
}

#[test]
fn and_does_so_though_the_payer_had_no_airtime_for_a_repeat_at_first() {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, _| true);
    exchange.dry = Some(handset(ANN));
    buy(&mut exchange, handset(ANN), 7);
    exchange.wait_s(600);
    exchange.dry = None;
    exchange.lose(|_, _, message| !is_link(message));
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, 7, false)]);
}

#[test]
fn a_tagged_payment_needs_no_link_once_it_is_receipted_whatever_its_sum() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|_, _, message| is_link(message));
    let requests = [0; 2].map(|_| buy(&mut exchange, handset(ANN), sale.1.0));
    exchange.wait_s(600);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Completed); 2]);
    let since = exchange.said.len();
    exchange.wait_s(7200);
    assert!(!exchange.said[since..].iter().any(|(.., it)| is_link(it)));
    assert_eq!(exchange.verdict_on(VENDOR, sale, 800), Some(true));
}

#[test]
fn but_its_note_is_sent_until_the_till_has_it() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|_, _, message| is_link(message));
    let noted = Purchase { note: "eggs".into(), ..purchase(ANN, VENDOR, 450, PaidFor::Sale(sale.1)) };
    let request = exchange.key_in(handset(ANN), noted).unwrap();
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.switch_on(handset(VENDOR));
    exchange.settle();
    exchange.switch_on(handset(VENDOR));
    assert_eq!(exchange.till_with(VENDOR, sale, 450).paid[0].payers_note, "eggs");
}

/// Ann has paid the lost handset for a sale with the same number, and anyone can show that certificate again.
#[test]
fn a_tag_from_before_a_blank_tills_start_does_not_stand_for_a_link() {
    for seconds_before in [60, 7200] {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let order =
            Order { paid_for: PaidFor::Sale(exchange.open_tagged_sale(Origin::Alone, 7).1), ..anns_order(0) };
        let show = exchange.certify_as_ann(order, Stamp::at(exchange.now));
        exchange.wait_s(seconds_before);
        exchange.restart_from(handset(VENDOR), Disk::new());
        let sale = exchange.open_tagged_sale(Origin::MayBeRepeat, 7);
        exchange.say(handset(ANN), handset(VENDOR), show);
        exchange.wait_s(600);
        assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
    }
}

/// Another handset with the vendor's key has taken it.
#[test]
fn nor_does_one_that_a_witness_shows_it() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.restart_from(handset(VENDOR), Disk::new());
    let sale = exchange.open_tagged_sale(Origin::MayBeRepeat, 7);
    exchange.lose(|_, to, _| to == handset(VENDOR));
    exchange.wait_s(60);
    let order = Order { paid_for: PaidFor::Sale(sale.1), ..anns_order(0) };
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now));
    exchange.heal();
    exchange.say(exchange.witnesses(ANN)[0], handset(VENDOR), show);
    exchange.wait_s(600);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
}

#[test]
fn a_lost_link_holds_up_no_payment_and_arrives_in_the_end_through_restarts() {
    for device in [handset(ANN), GUEST] {
        let mut exchange = Exchange::new();
        exchange.switch_on(device);
        exchange.lose(|_, _, message| is_link(message));
        let request = buy(&mut exchange, device, 7);
        exchange.wait_s(600);
        assert_eq!((links(&mut exchange), exchange.outcome(request)), (vec![], Some(Completed)));
        exchange.switch_on(device);
        exchange.switch_on(handset(VENDOR));
        exchange.settle();
        assert_eq!(links(&mut exchange), [(0, 7, true)]);
    }
}

#[test]
fn a_note_reaches_the_payee_and_a_payment_with_nothing_to_say_sends_no_link() {
    let mut exchange = Exchange::new();
    exchange.pay(ANN, VENDOR, 5);
    exchange.wait_s(60);
    assert!(!exchange.said.iter().any(|(.., message)| is_link(message)));
    let noted = Purchase { note: "for the eggs".into(), ..purchase(ANN, VENDOR, 5, PaidFor::Anything) };
    exchange.key_in(handset(ANN), noted).unwrap();
    exchange.settle();
    let linked = exchange.wallet(VENDOR).linked_orders(VENDOR);
    assert_eq!(linked[0].memo, Memo { paid_for: PaidFor::Anything, note: "for the eggs".into() });
}

#[test]
fn a_chain_that_is_certified_whole_needs_no_link_again() {
    for is_tagged in [false, true] {
        let mut exchange = Exchange::new();
        let sales = open_four_sales(&mut exchange, is_tagged);
        exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
        sales.iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
        exchange.wait_s(600);
        exchange.lose(|_, _, message| is_link(message));
        exchange.wait_s(3600);
        assert_eq!(sales.map(|sale| exchange.is_sale_paid(VENDOR, sale)), [true; 4]);
    }
}

/// The till cannot tell any more whether they were made in a chain.
#[test]
fn links_that_were_in_hand_when_the_till_restarted_come_again() {
    for is_tagged in [false, true] {
        let mut exchange = Exchange::new();
        let sales = open_four_sales(&mut exchange, is_tagged);
        exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
        sales.iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
        exchange.wait_s(1800);
        exchange.switch_on(handset(VENDOR));
        assert_eq!(links(&mut exchange).len(), 4);
        exchange.settle();
        assert_eq!(sales.map(|sale| exchange.is_sale_paid(VENDOR, sale)), [true; 4]);
    }
}

/// Ann's handset is lost before the link of her payment has come through.
fn pay_and_lose_the_link(exchange: &mut Exchange, sale: SaleNumber) {
    exchange.lose(|_, _, message| is_link(message));
    buy(exchange, handset(ANN), sale.0);
    exchange.wait_s(600);
    exchange.settle_from(ANN, Disk::new());
}

#[test]
fn a_sale_whose_link_was_lost_with_its_payers_handset_is_not_called_unpaid() {
    for (is_tagged, is_checked) in [(false, true), (true, false), (true, true)] {
        let mut exchange = Exchange::new();
        if !is_checked {
            exchange.switch_on(handset(VENDOR));
        }
        let sale = if is_tagged { exchange.open_sale(VENDOR) } else { open_untagged_sale(&mut exchange, 7) };
        let other = (sale.0, SaleNumber(sale.1.0 + 1));
        pay_and_lose_the_link(&mut exchange, sale.1);
        let later = exchange.open_sale(VENDOR);
        let verdicts = [sale, other, later].map(|it| exchange.verdict_on(VENDOR, it, 450));
        assert_eq!(verdicts, [is_tagged.then_some(true), is_tagged.then_some(false), Some(false)]);
    }
}

#[test]
fn and_is_shown_as_paid_though_it_was_opened_before_the_till_was_checked() {
    let mut exchange = Exchange::new();
    exchange.switch_on(handset(VENDOR));
    let sale = exchange.open_sale(VENDOR);
    pay_and_lose_the_link(&mut exchange, sale.1);
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 1);
    assert!(exchange.verdict_on(VENDOR, sale, 450).expect("the till cannot tell"));
}

#[test]
fn and_though_the_till_has_restarted_since_the_payment_was_certified() {
    let mut exchange = Exchange::new();
    exchange.switch_on(handset(VENDOR));
    let sale = exchange.open_sale(VENDOR);
    exchange.switch_off(handset(VENDOR));
    buy(&mut exchange, handset(ANN), sale.1.0);
    exchange.wait_s(600);
    exchange.switch_on(handset(VENDOR));
    exchange.settle_from(ANN, Disk::new());
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 1);
    assert!(exchange.verdict_on(VENDOR, sale, 450).expect("the till cannot tell"));
}

#[test]
fn only_its_own_customers_payment_puts_a_sale_in_doubt_once_their_order_is_in_hand() {
    let mut exchange = Exchange::new();
    let sale = open_untagged_sale(&mut exchange, 7);
    tell(&mut exchange, anns_order(7), sale.1.0);
    let verdicts = [BEN, ANN].map(|payer| {
        exchange.pay(payer, VENDOR, 450);
        exchange.wait_s(60);
        exchange.verdict_on(VENDOR, sale, 450)
    });
    assert_eq!(verdicts, [Some(false), None]);
}

#[test]
fn a_payment_without_its_tag_puts_no_tagged_sale_in_doubt() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, Order { paid_for: PaidFor::Sale(sale.1), ..anns_order(7) }, sale.1.0);
    assert_eq!(links(&mut exchange), [(7, sale.1.0, false)]);
    for payer in [BEN, ANN] {
        let request = exchange.pay(payer, VENDOR, 450);
        exchange.wait_s(600);
        assert_eq!(
            (exchange.outcome(request), exchange.verdict_on(VENDOR, sale, 450)),
            (Some(Completed), Some(false))
        );
    }
}

#[test]
fn at_a_market_a_missing_link_is_said_again_in_earshot_and_goes_by_relays_only_afterwards() {
    for lost in [2, usize::MAX] {
        let (mut exchange, mut links_said) = (market(0.0), 0);
        exchange.lose(move |_, to, message| {
            to == handset(VENDOR) && is_link(message) && {
                links_said += 1;
                links_said <= lost
            }
        });
        let request = buy(&mut exchange, handset(ANN), 7);
        for _ in 0..40 {
            announce(&mut exchange, VENDOR, 8);
            exchange.wait_s(30);
        }
        assert_eq!(exchange.outcome(request), Some(Completed));
        assert_eq!(links(&mut exchange).len(), usize::from(lost == 2));
        assert!(exchange.said.iter().all(|(_, to, it)| !is_link(it) || matches!(to, Address::InEarshot(_))));
        exchange.market = None;
        exchange.heal();
        exchange.wait_s(4 * 3600);
        assert_eq!(links(&mut exchange), [(0, 7, true)]);
    }
}

#[test]
fn a_sale_whose_link_was_lost_is_paid_soon_however_busy_the_relays_stay() {
    for (scarcity, hours) in [(0.0, 1), (0.2, 1), (0.9, 2)] {
        let mut exchange = Exchange::new();
        exchange.market = Some(scarcity);
        exchange.lose(|_, _, message| is_link(message));
        let request = buy(&mut exchange, handset(ANN), 7);
        exchange.wait_s(600);
        assert_eq!(exchange.outcome(request), Some(Completed));

        exchange.heal();
        exchange.wait_s(hours * 3600);
        assert_eq!(links(&mut exchange), [(0, 7, true)], "at a scarcity of {scarcity}");
    }
}

/// Ann has paid during a jam, and the till has the certificate but not the link.
fn miss_a_link_in_a_jam() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    exchange.lose(|_, _, message| is_link(message));
    let request = buy(&mut exchange, handset(ANN), 7);
    exchange.wait_s(600);
    assert_eq!(exchange.outcome(request), Some(Completed));
    exchange.heal();
    exchange
}

#[test]
fn a_link_does_not_add_to_a_jam_and_goes_as_soon_as_that_has_cleared() {
    let mut exchange = miss_a_link_in_a_jam();
    exchange.wait_s(12 * 3600);
    assert_eq!(links(&mut exchange), []);
    exchange.is_jammed = false;
    exchange.wait_s(1000);
    assert_eq!(links(&mut exchange), [(0, 7, true)]);
}

#[test]
fn word_of_a_jam_that_never_ends_only_delays_a_link() {
    let mut exchange = miss_a_link_in_a_jam();
    exchange.wait_s(25 * 3600);
    assert_eq!(links(&mut exchange), [(0, 7, true)]);
}

/// Anyone can claim a jam, so this is also what a cheat can do to a sale whose link was lost.
#[test]
fn a_sale_whose_link_waits_out_a_jam_is_never_called_unpaid_and_is_paid_though_its_payer_keeps_restarting() {
    let mut exchange = Exchange::new();
    exchange.is_jammed = true;
    let sale = exchange.open_sale(VENDOR);
    exchange.lose(|_, _, message| is_link(message));
    buy(&mut exchange, handset(ANN), sale.1.0);
    exchange.wait_s(600);
    exchange.heal();
    for _ in 0..6 {
        assert_ne!(exchange.verdict_on(VENDOR, sale, 450), Some(false));
        exchange.switch_on(handset(ANN));
        exchange.wait_s(5 * 3600);
    }
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), Some(true));
}

/// The payer hears just the same as in `a_link_does_not_add_to_a_jam…`, where the jam is real.
#[test]
#[should_panic(expected = "the till still cannot tell")]
fn a_false_claim_of_a_jam_does_not_hold_up_a_link() {
    let mut exchange = miss_a_link_in_a_jam();
    exchange.wait_s(2 * 3600);
    assert_eq!(links(&mut exchange), [(0, 7, true)], "the till still cannot tell");
}

#[test]
fn a_link_that_has_waited_out_a_jam_is_not_sent_again_within_minutes() {
    let mut exchange = miss_a_link_in_a_jam();
    exchange.lose(|_, _, message| matches!(message, Message::Receipt { .. }));
    let since = exchange.said.len();
    exchange.is_jammed = false;
    exchange.wait_s(3600);
    assert_eq!(exchange.said[since..].iter().filter(|(.., it)| is_link(it)).count(), 1);
}

#[test]
fn a_link_that_a_busy_till_missed_every_time_reaches_it_while_the_customer_is_still_at_the_market() {
    let mut exchange = market(0.0);
    exchange.lose(|_, _, message| is_link(message));
    buy(&mut exchange, handset(ANN), 7);
    for half_minutes in 0..60 {
        if half_minutes == 20 {
            exchange.heal();
        }
        announce(&mut exchange, VENDOR, 8);
        exchange.wait_s(30);
    }
    assert_eq!(links(&mut exchange), [(0, 7, true)]);
}

#[test]
fn on_one_channel_a_late_link_is_acknowledged_in_the_stalls_readings_and_not_said_again_meanwhile() {
    let (mut exchange, mut links_said) = (market(0.0), 0);
    (exchange.charter.band.channels, exchange.reserve) = (1, Duration::from_secs(14));
    // The first link is lost, and so is any receipt that is sent alone.
    exchange.lose(move |_, to, message| {
        links_said += usize::from(to == handset(VENDOR) && is_link(message));
        is_link(message) && links_said == 1 || matches!(message, Message::Receipt { .. })
    });
    buy(&mut exchange, handset(ANN), 7);
    exchange.wait_s(3600);
    assert_eq!(links(&mut exchange), [(0, 7, true)]);
    let count =
        |is_wanted: fn(&Message) -> bool| exchange.said.iter().filter(|(.., it)| is_wanted(it)).count();
    assert_eq!((count(is_link), count(|it| matches!(it, Message::Receipt { .. }))), (2, 0));
}
