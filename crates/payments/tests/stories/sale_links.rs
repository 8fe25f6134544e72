//! A payer ties an order to a sale, and the till learns of it whatever is lost on the way.

use harrow_base::disk::Disk;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Deed, Mark, Memo, Order, Record, SaleLink, SaleNumber, Stamp, Wire};
use harrow_payments::message::{Message, Request};
use harrow_payments::wallet::Outcome::Completed;
use harrow_payments::wallet::{Memory, PaidFor, Purchase, SaleOpening, mark_as_restored};

use crate::exchange::*;
use crate::kinds::*;
use crate::market::{announce, market};
use crate::restarting_handsets::first_disk;

fn anns_order(seq: u32) -> Order {
    let deed = Deed::Pay { payee: VENDOR, amount: amount(450) };
    Order::plain(ANN, seq, deed)
}

fn memo(sale: u16, note: &str) -> Memo {
    Memo { paid_for: PaidFor::Sale(SaleNumber(sale)), note: note.into() }
}

fn buy(exchange: &mut Exchange, device: Address, sale: u16) -> RequestId {
    exchange.key_in(device, purchase(ANN, VENDOR, 450, PaidFor::Sale(SaleNumber(sale)))).unwrap()
}

/// Ann's handset says what it likes.
fn tell(exchange: &mut Exchange, order: Order, sale: u16) {
    let link = SaleLink::make(&order, &memo(sale, ""), &secret(ANN), &exchange.charter).unwrap();
    exchange.say(handset(ANN), handset(VENDOR), Message::Link { order, link, wants_receipt: false });
    exchange.wait_s(1);
}

/// Of each link at the vendor's till: the order's number, the sale, and whether the order is certified.
fn links(exchange: &mut Exchange) -> Vec<(u32, u16, bool)> {
    let linked = exchange.wallet(VENDOR).linked_orders(VENDOR).into_iter();
    linked.map(|it| (it.order.seq, it.sale().unwrap().0, it.certified.is_some())).collect()
}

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
    let link = SaleLink::make(&order, &memo(u16::MAX, ""), &secret(ANN), &charter).unwrap();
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
fn a_restored_payers_old_certificate_is_not_tied_to_the_new_sale_of_a_blank_till() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 1);
    exchange.wait_s(60);
    let backup = exchange.disks[&handset(ANN)].clone();
    buy(&mut exchange, handset(ANN), 2);
    exchange.wait_s(600);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.restart_from(handset(ANN), backup);

    let is_new_order = |message: &Message| matches!(message, Message::Submit { submission } if submission.batch.order_of(ANN, 2).is_some());
    exchange.lose(move |_, _, message| is_new_order(message));
    buy(&mut exchange, handset(ANN), 3);
    exchange.wait_s(900);
    assert_eq!(exchange.wallet(VENDOR).takings().len(), 2, "the old certificates have come back");
    assert_eq!(links(&mut exchange), [(2, 3, false)]);
    exchange.settle();
    assert_eq!(links(&mut exchange), [(2, 3, true)]);
}

#[test]
fn a_cheat_cannot_move_a_payment_to_another_sale_nor_pass_an_old_one_off_as_new() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 1);
    exchange.wait_s(600);
    tell(&mut exchange, anns_order(0), 2);
    tell(&mut exchange, Order { all_receipted: false, ..anns_order(0) }, 2);
    assert_eq!(links(&mut exchange), [(0, 1, true)]);

    let shown =
        exchange.said.iter().find(|(_, to, it)| *to == handset(VENDOR) && matches!(it, Message::Show { .. }));
    let (from, to, certificate) = shown.unwrap().clone();
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.settle();
    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(from, to, certificate);
    exchange.settle();
    assert_eq!(links(&mut exchange), [(0, sale.1.0, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
    let till = exchange.wallet(VENDOR);
    assert!(till.is_recovered(&till.takings()[0]));
}

/// Witnesses allow a stamp up to a day ahead.
#[test]
fn a_certificate_that_was_stamped_ahead_does_not_pay_a_blank_tills_new_sale() {
    for (hours_ahead, blank_for_s) in [(0, 3600), (20, 3600), (20, 0), (1, 3600)] {
        let mut exchange = Exchange::new();
        exchange.switch_off(handset(ANN));
        let stamp = Stamp::at(exchange.now + Duration::from_secs(hours_ahead * 3600));
        let show = exchange.certify_as_ann(anns_order(0), stamp);
        // It is the cheat who shows it, after the sale has been opened.
        exchange.lose(|_, _, it| matches!(it, Message::Listed { .. }));
        exchange.restart_from(handset(VENDOR), Disk::new());
        exchange.wait_s(blank_for_s);

        let sale = exchange.open_sale(VENDOR);
        tell(&mut exchange, anns_order(0), sale.1.0);
        exchange.say(handset(ANN), handset(VENDOR), show);
        exchange.wait_s(3600);
        assert_eq!((exchange.balance(VENDOR), links(&mut exchange)), (450, vec![(0, sale.1.0, true)]));
        assert!(!exchange.is_sale_paid(VENDOR, sale), "with a stamp {hours_ahead} h ahead");
        let till = exchange.wallet(VENDOR);
        assert_eq!(
            till.is_recovered(&till.takings()[0]),
            hours_ahead != 1,
            "the day's total goes by the stamp"
        );
    }
}

/// A busy till is in a crowd.
fn open_sale_among(exchange: &mut Exchange, seller: MemberId, is_busy: bool) -> (SaleOpening, SaleNumber) {
    exchange.market = is_busy.then_some(0.0);
    let sale = exchange.open_sale(seller);
    exchange.market = None;
    sale
}

/// The till's disk is put back to before Ann's payment, and nobody tells it. She then ties that payment to a new sale.
fn cheat_an_unchecked_old_disk(stamp_ahead_s: u64, is_busy: bool) -> (Exchange, (SaleOpening, SaleNumber)) {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.pay(BEN, VENDOR, 1);
    exchange.wait_s(60);
    exchange.pay(VENDOR, BEN, 1);
    exchange.wait_s(60);
    let copy = exchange.disks[&handset(VENDOR)].clone();
    let show =
        exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(stamp_ahead_s)));
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.restart_from(handset(VENDOR), copy);
    exchange.wait_s(600);

    let sale = open_sale_among(&mut exchange, VENDOR, is_busy);
    assert!(sale.1.is_challenge());
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, sale.1.0, true)]);
    (exchange, sale)
}

fn does_an_unchecked_old_disk_take_an_old_payment(stamp_ahead_s: u64, is_busy: bool) -> bool {
    let (mut exchange, sale) = cheat_an_unchecked_old_disk(stamp_ahead_s, is_busy);
    exchange.is_sale_paid(VENDOR, sale)
}

#[test]
fn a_busy_till_whose_rollback_is_noticed_takes_no_old_payment_whatever_its_stamp() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    exchange.pay(BEN, VENDOR, 1);
    exchange.wait_s(60);
    exchange.pay(VENDOR, BEN, 1);
    exchange.wait_s(60);
    let copy = exchange.disks[&handset(VENDOR)].clone();
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(300)));
    exchange.lose(|_, _, message| answers_check(message));
    exchange.restart_from(handset(VENDOR), noticed(copy));
    exchange.wait_s(600);

    let sale = open_sale_among(&mut exchange, VENDOR, true);
    tell(&mut exchange, anns_order(0), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    assert_eq!(links(&mut exchange), [(0, sale.1.0, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn an_unchecked_till_takes_no_payment_from_before_its_start_nor_from_the_future_for_a_new_sale() {
    assert_eq!([0, 20 * 3600].map(|it| does_an_unchecked_old_disk_take_an_old_payment(it, true)), [false; 2]);
}

#[test]
fn while_the_air_is_quiet_an_unchecked_till_takes_no_old_payment_whatever_its_stamp() {
    let is_taken = [0, 300, 20 * 3600].map(|it| does_an_unchecked_old_disk_take_an_old_payment(it, false));
    assert_eq!(is_taken, [false; 3]);
}

#[test]
fn a_busy_unchecked_till_does_not_call_a_sale_paid_by_an_old_payment_stamped_just_after_its_start() {
    let (mut exchange, sale) = cheat_an_unchecked_old_disk(300, true);
    assert!(!exchange.is_sale_proven(VENDOR, sale, 450), "an old payment paid a new sale");
}

/// Ben's till has been on for ten minutes, and is not checked. Ann pays its sale, and the certificate is held up while
/// the date by radio moves. The dates are in hours behind: at the opening, at the stamping, at the arrival, and later.
fn verdict_while_the_date_moves(hours_behind: [u64; 4], is_busy: bool) -> Option<bool> {
    let [opening, stamping, arrival, later] = hours_behind.map(|hours| Duration::from_secs(hours * 3600));
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(BEN, CAT, 1);
    exchange.wait_s(3 * 3600);
    exchange.switch_off(handset(ANN));
    exchange.date_set_back = opening;
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.switch_on(handset(BEN));
    exchange.wait_s(600);
    let sale = open_sale_among(&mut exchange, BEN, is_busy);
    assert_eq!(sale.0.memory, Memory::InDoubt);

    let paid_for = if sale.1.is_challenge() { PaidFor::Sale(sale.1) } else { PaidFor::Anything };
    let order = Order { deed: Deed::Pay { payee: BEN, amount: amount(450) }, paid_for, ..anns_order(0) };
    let link = SaleLink::make(&order, &memo(sale.1.0, ""), &secret(ANN), &exchange.charter).unwrap();
    exchange.say(handset(ANN), handset(BEN), Message::Link { order, link, wants_receipt: false });
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now - stamping));
    exchange.date_set_back = arrival;
    exchange.say(handset(ANN), handset(BEN), show);
    exchange.wait_s(60);
    exchange.date_set_back = later;
    exchange.heal();
    exchange.wait_s(4 * 3600);
    assert!(!exchange.till_with(BEN, sale, 450).paid[0].is_recovered, "it is not counted");
    exchange.verdict_on(BEN, sale, 450)
}

#[test]
fn an_unchecked_till_shows_a_paid_sale_as_paid_though_the_date_moves_meanwhile() {
    // The till learns of the move first, or the clerk does.
    let moves = [[0, 0, 1, 1], [1, 1, 0, 0], [0, 1, 0, 1], [1, 0, 1, 0]];
    assert_eq!(moves.map(|it| verdict_while_the_date_moves(it, true)), [Some(true); 4]);
}

#[test]
fn a_paid_sale_is_not_called_unpaid_though_its_clerk_goes_by_a_date_that_the_till_never_hears() {
    assert_eq!(verdict_while_the_date_moves([0, 1, 0, 0], false), Some(true));
    assert_ne!(verdict_while_the_date_moves([0, 1, 0, 0], true), Some(false));
}

#[test]
fn a_busy_unchecked_till_shows_such_a_sale_as_paid_in_the_end() {
    assert_eq!(verdict_while_the_date_moves([0, 1, 0, 0], true), Some(true), "the till cannot tell");
}

#[test]
fn a_sale_that_was_paid_after_the_backup_does_not_come_back_as_unpaid() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    let mut backup = exchange.disks[&handset(VENDOR)].clone();
    buy(&mut exchange, handset(ANN), sale.1.0);
    exchange.settle();
    mark_as_restored(&mut backup).unwrap();
    exchange.restart_from(handset(VENDOR), backup);
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
    let new = exchange.open_sale(VENDOR);
    exchange.settle();
    assert_eq!(exchange.verdict_on(VENDOR, sale, 450), None);
    // Too little is missing for a dearer sale, and a new one was open on no other disk.
    assert_eq!(
        [(sale, 451), (new, 450)].map(|(it, price)| exchange.verdict_on(VENDOR, it, price)),
        [Some(false); 2]
    );
}

/// Ann has orders in hand for four sales of one price when `upset` takes the first one's number. She then pays for as
/// many of them as `paid` says, and makes so many payments of that price with no sale. Returns which sales are shown as paid.
fn after_a_dead_chain(upset: impl Fn(&mut Exchange), paid: usize, unlinked: usize) -> [bool; 4] {
    let mut exchange = Exchange::new();
    let sales = [1, 2, 3, 4].map(|number| (exchange.open_sale(VENDOR).0, SaleNumber(number)));
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    sales.iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
    exchange.wait_s(600);
    assert_eq!(links(&mut exchange).len(), 4);
    upset(&mut exchange);
    exchange.settle();
    sales[..paid].iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
    (0..unlinked).for_each(|_| _ = exchange.pay(ANN, VENDOR, 450));
    exchange.settle();
    assert_eq!(exchange.takings(VENDOR).len(), paid + unlinked);
    sales.map(|sale| exchange.is_sale_paid(VENDOR, sale))
}

#[test]
fn the_link_of_a_lost_handsets_order_ties_no_payment_of_its_replacement_to_a_sale() {
    let lose = |exchange: &mut Exchange| exchange.restart_from(handset(ANN), Disk::new());
    assert_eq!(after_a_dead_chain(lose, 2, 0), [true, true, false, false]);
    assert_eq!(after_a_dead_chain(lose, 0, 3), [false; 4]);
}

#[test]
fn nor_any_that_is_made_from_an_old_disk() {
    let put_back = |exchange: &mut Exchange| exchange.restart_from(handset(ANN), first_disk(ANN));
    assert_eq!(after_a_dead_chain(put_back, 3, 0), [true, true, true, false]);
    assert_eq!(after_a_dead_chain(put_back, 0, 4), [false; 4]);
}

/// Ann's handset has caught up from that disk, and she pays while there is word of a jam.
fn in_a_jam_from(disk: Disk) -> [bool; 4] {
    let upset = |exchange: &mut Exchange| {
        exchange.restart_from(handset(ANN), disk.clone());
        exchange.heal();
        exchange.pay(ANN, BEN, 1);
        exchange.settle();
        exchange.is_jammed = true;
    };
    after_a_dead_chain(upset, 0, 3)
}

#[test]
fn nor_any_of_a_replacements_in_a_jam() {
    assert_eq!(in_a_jam_from(Disk::new()), [false; 4]);
}

#[test]
fn nor_any_from_a_disk_that_was_put_back_by_hand_in_a_jam() {
    assert_eq!(in_a_jam_from(first_disk(ANN)), [false; 4], "a payment with no sale has paid one");
}

#[test]
fn nor_any_after_the_till_has_restarted() {
    let upset = |exchange: &mut Exchange| {
        exchange.switch_on(handset(VENDOR));
        exchange.restart_from(handset(ANN), first_disk(ANN));
        exchange.is_jammed = true;
    };
    assert_eq!(after_a_dead_chain(upset, 2, 1), [true, true, false, false]);
}

/// A guest takes the head's number and is killed. Ann's own handset, which never stopped, signs each request one number on.
#[test]
fn nor_any_of_a_chain_that_a_guest_has_broken_in_a_jam() {
    let mut exchange = Exchange::new();
    let sales = [1, 2, 3, 4].map(|number| (exchange.open_sale(VENDOR).0, SaleNumber(number)));
    exchange.is_jammed = true;
    exchange.lose(|from, to, _| from == handset(ANN) && matches!(to, Address::Relay(_)));
    let requests = sales.map(|sale| buy(&mut exchange, handset(ANN), sale.1.0));
    exchange.wait_s(300);
    assert_eq!(links(&mut exchange).len(), 4);
    exchange.switch_on(GUEST);
    exchange.pay_from(GUEST, ANN, BEN, 1);
    exchange.wait_s(120);
    exchange.switch_off(GUEST);
    exchange.release(ANN, requests[3]);
    exchange.settle();
    assert_eq!(sales.map(|sale| exchange.is_sale_paid(VENDOR, sale)), [true, true, true, false]);
}

#[test]
fn a_chain_that_is_certified_whole_needs_no_link_again() {
    let mut exchange = Exchange::new();
    let sales = [1, 2, 3, 4].map(|number| (exchange.open_sale(VENDOR).0, SaleNumber(number)));
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    sales.iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
    exchange.wait_s(600);
    exchange.lose(|_, _, message| is_link(message));
    exchange.wait_s(3600);
    assert_eq!(sales.map(|sale| exchange.is_sale_paid(VENDOR, sale)), [true; 4]);
}

/// The till cannot tell any more whether they were made in a chain.
#[test]
fn links_that_were_in_hand_when_the_till_restarted_come_again() {
    let mut exchange = Exchange::new();
    let sales = [1, 2, 3, 4].map(|number| (exchange.open_sale(VENDOR).0, SaleNumber(number)));
    exchange.lose(|_, to, _| matches!(to, Address::Relay(_)));
    sales.iter().for_each(|sale| _ = buy(&mut exchange, handset(ANN), sale.1.0));
    exchange.wait_s(1800);
    exchange.switch_on(handset(VENDOR));
    assert_eq!(links(&mut exchange).len(), 4);
    exchange.settle();
    assert_eq!(sales.map(|sale| exchange.is_sale_paid(VENDOR, sale)), [true; 4]);
}

#[test]
fn a_sale_whose_link_was_lost_with_its_payers_handset_is_not_called_unpaid() {
    for is_challenge in [false, true] {
        let mut exchange = Exchange::new();
        if is_challenge {
            exchange.switch_on(handset(VENDOR));
        }
        let sale = exchange.open_sale(VENDOR);
        let other = (sale.0, SaleNumber(sale.1.0 + 1));
        exchange.lose(|_, _, message| is_link(message));
        buy(&mut exchange, handset(ANN), sale.1.0);
        exchange.wait_s(600);
        exchange.restart_from(handset(ANN), Disk::new());
        exchange.settle();
        let later = exchange.open_sale(VENDOR);
        let verdicts = [sale, other, later].map(|it| exchange.verdict_on(VENDOR, it, 450));
        assert_eq!(verdicts, [None, is_challenge.then_some(false), Some(false)]);
    }
}

#[test]
fn only_its_own_customers_payment_puts_a_sale_in_doubt_once_their_order_is_in_hand() {
    let mut exchange = Exchange::new();
    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, anns_order(7), sale.1.0);
    let verdicts = [BEN, ANN].map(|payer| {
        exchange.pay(payer, VENDOR, 450);
        exchange.wait_s(60);
        exchange.verdict_on(VENDOR, sale, 450)
    });
    assert_eq!(verdicts, [Some(false), None]);
}

/// Ann opens a sale at the vendor's first handset and at its replacement, and links one order to both. It bears the number
/// of the sale at one of them, or none. Returns what each till says.
fn cheat_two_tills(borne: Option<usize>) -> [Option<bool>; 2] {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let first_sale = exchange.open_sale(VENDOR);
    let first = exchange.pause(till);
    exchange.restart_from(till, Disk::new());
    exchange.wait_s(3600);
    let sales = [first_sale, exchange.open_sale(VENDOR)];
    let replacement = exchange.pause(till);
    let paid_for = borne.map_or(PaidFor::Anything, |at| PaidFor::Sale(sales[at].1));
    let order = Order { paid_for, ..anns_order(0) };
    let show = exchange.certify_as_ann(order, Stamp::at(exchange.now));
    [(first, sales[0]), (replacement, sales[1])].map(|(handset_in_use, sale)| {
        exchange.resume(handset_in_use);
        tell(&mut exchange, order, sale.1.0);
        exchange.say(handset(ANN), till, show.clone());
        exchange.wait_s(60);
        exchange.verdict_on(VENDOR, sale, 450)
    })
}

#[test]
fn one_payment_does_not_pay_a_sale_at_a_handset_and_another_at_its_replacement() {
    let at_the_first = [Some(true), Some(false)];
    assert_eq!(
        [None, Some(0), Some(1)].map(cheat_two_tills),
        [at_the_first, at_the_first, [None, Some(true)]]
    );
}

/// What the till says of a sale that Ann pays with this mark. The first release drew every bit of one at random.
fn verdict_on_an_old_mark(random: u32) -> Option<bool> {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(ANN));
    let sale = exchange.open_sale(VENDOR);
    let order = Order { mark: Some(Mark { is_legacy: true, ..Mark::new(random) }), ..anns_order(0) };
    tell(&mut exchange, order, sale.1.0);
    let show = Message::Show { record: Record::Certificate(crate::cheats::signed_by(&exchange, order, 5)) };
    exchange.say(handset(ANN), exchange.witnesses(ANN)[0], show.clone());
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(3600);
    exchange.verdict_on(VENDOR, sale, 450)
}

#[test]
fn a_sale_that_is_paid_with_a_mark_of_the_first_release_is_never_called_unpaid() {
    assert_eq!(verdict_on_an_old_mark(0x1234_7654), Some(true));
    assert_ne!(verdict_on_an_old_mark(0x1234_f654), Some(false));
}

#[test]
#[should_panic(expected = "the till cannot tell")]
fn and_is_shown_as_paid_though_that_mark_looks_like_a_challenge() {
    assert_eq!(verdict_on_an_old_mark(0x1234_f654), Some(true), "the till cannot tell");
}

/// The vendor's handset is lost with Ann's payment, whose stamp was set so far ahead. Its replacement has been on for two
/// hours, and may just have been restarted, when it opens a sale at a large market.
fn replace_a_market_stall(ahead_s: u64, restarts: bool) -> (Exchange, Message, (SaleOpening, SaleNumber)) {
    let mut exchange = Exchange::with_market(150);
    exchange.switch_off(handset(ANN));
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(ahead_s)));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(7200);
    assert!(exchange.open_sale(VENDOR).1.is_challenge(), "it can afford one at home");
    if restarts {
        exchange.lose(|_, to, _| to == handset(VENDOR));
        exchange.switch_on(handset(VENDOR));
        exchange.wait_s(600);
        exchange.heal();
    }
    let sale = open_sale_among(&mut exchange, VENDOR, true);
    (exchange, show, sale)
}

fn verdict_on_anns(
    exchange: &mut Exchange,
    seq: u32,
    show: Message,
    sale: (SaleOpening, SaleNumber),
) -> Option<bool> {
    tell(exchange, anns_order(seq), sale.1.0);
    exchange.say(handset(ANN), handset(VENDOR), show);
    exchange.wait_s(60);
    exchange.verdict_on(VENDOR, sale, 450)
}

#[test]
fn and_takes_no_payment_that_the_lost_handset_took_whatever_its_stamp() {
    for (ahead_s, restarts) in
        [0, 3600, 7500, 8000, 86_400].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let (mut exchange, show, sale) = replace_a_market_stall(ahead_s, restarts);
        assert_ne!(verdict_on_anns(&mut exchange, 0, show, sale), Some(true), "{ahead_s} s, {restarts}");
    }
}

/// The vendor's handset is lost with Ann's payment, which is stamped ahead. The replacement starts from `disk`, has its fence
/// settled but gets no statement from Ann's ward, and is restarted. She then ties that payment to a new sale.
fn verdict_of_a_stall_restarted_too_soon(mut exchange: Exchange, disk: Disk) -> Option<bool> {
    exchange.switch_off(handset(ANN));
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now + Duration::from_secs(1500)));
    exchange.lose(move |_, _, it| match it {
        Message::AskHistory { query, .. } => query.member == ANN,
        _ => asks_check(it),
    });
    exchange.restart_from(handset(VENDOR), disk);
    exchange.wait_s(1200);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    let sale = open_sale_among(&mut exchange, VENDOR, true);
    verdict_on_anns(&mut exchange, 0, show, sale)
}

#[test]
fn nor_if_it_was_restarted_before_its_first_statements() {
    assert_ne!(verdict_of_a_stall_restarted_too_soon(Exchange::with_market(150), Disk::new()), Some(true));
}

fn back_up_a_stall_with_statements() -> (Exchange, Disk) {
    let mut exchange = Exchange::with_market(150);
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(7200);
    let mut backup = exchange.disks[&handset(VENDOR)].clone();
    mark_as_restored(&mut backup).unwrap();
    (exchange, backup)
}

#[test]
fn nor_if_it_was_restored_from_a_backup_that_held_older_statements() {
    let (exchange, backup) = back_up_a_stall_with_statements();
    assert_ne!(verdict_of_a_stall_restarted_too_soon(exchange, backup), Some(true));
}

/// The witnesses hold only votes for Ann's payment. The lost handset may have its certificate, and she can have another made.
#[test]
fn nor_if_it_was_restarted_while_a_payment_to_it_was_open() {
    let mut exchange = Exchange::with_market(150);
    let deaf = exchange.witnesses(ANN)[4..].to_vec();
    exchange.lose(move |_, to, _| deaf.contains(&to));
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(60);
    exchange.switch_off(handset(ANN));
    exchange.wait_s(600);
    exchange.lose(|_, _, it| matches!(it, Message::Ask { request: Request::Listing(_), .. }));
    exchange.restart_from(handset(VENDOR), Disk::new());
    exchange.wait_s(1200);
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(600);
    assert_eq!(exchange.balance(VENDOR), 0);
    assert!(open_sale_among(&mut exchange, VENDOR, true).1.is_challenge());
}

#[test]
fn a_lost_till_and_its_replacement_at_one_market_do_not_both_call_a_sale_paid_by_one_payment() {
    let (mut exchange, till) = (Exchange::with_market(150), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let lost = exchange.pause(till);
    exchange.restart_from(till, Disk::new());
    exchange.wait_s(7200);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    let verdicts = [exchange.pause(till), lost].map(|handset_in_use| {
        exchange.resume(handset_in_use);
        let sale = open_sale_among(&mut exchange, VENDOR, true);
        verdict_on_anns(&mut exchange, 0, show.clone(), sale);
        exchange.is_sale_proven(VENDOR, sale, 450)
    });
    assert_eq!(verdicts, [false, true], "one payment paid a sale at each");
}

#[test]
fn an_honest_order_that_is_marked_pays_a_sale_that_is_no_challenge() {
    let mut exchange = Exchange::new();
    for _ in 0..12 {
        exchange.switch_on(handset(ANN));
        let sale = exchange.open_sale(VENDOR);
        buy(&mut exchange, handset(ANN), sale.1.0);
        exchange.wait_s(300);
        assert!(!sale.1.is_challenge());
    }
    assert_eq!(links(&mut exchange), Vec::from_iter((0..12).map(|seq| (seq, 7, true))));
}

/// Each runs on a copy of the first disk, so neither knows of the other. They take turns on the air, and neither restarts.
#[test]
#[should_panic(expected = "one payment paid a sale at each")]
fn a_payment_that_one_of_two_tills_with_one_key_has_taken_pays_no_sale_at_the_other() {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let second = exchange.pause(till);
    exchange.restart_from(till, first_disk(VENDOR));
    exchange.wait_s(3600);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    let cheat = |exchange: &mut Exchange| {
        let sale = exchange.open_sale(VENDOR);
        tell(exchange, anns_order(0), sale.1.0);
        exchange.say(handset(ANN), till, show.clone());
        exchange.wait_s(60);
        exchange.is_sale_paid(VENDOR, sale)
    };
    assert!(cheat(&mut exchange));
    exchange.resume(second);
    assert!(!cheat(&mut exchange), "one payment paid a sale at each");
}

#[test]
fn nor_does_it_if_the_copy_is_noticed() {
    let (mut exchange, till) = (Exchange::new(), handset(VENDOR));
    exchange.switch_off(handset(ANN));
    let second = exchange.pause(till);
    exchange.restart_from(till, noticed(first_disk(VENDOR)));
    exchange.wait_s(3600);
    let show = exchange.certify_as_ann(anns_order(0), Stamp::at(exchange.now));
    let cheat = |exchange: &mut Exchange| {
        let sale = exchange.open_sale(VENDOR);
        tell(exchange, anns_order(0), sale.1.0);
        exchange.say(handset(ANN), till, show.clone());
        exchange.wait_s(60);
        exchange.is_sale_paid(VENDOR, sale)
    };
    let is_paid_at_the_copy = cheat(&mut exchange);
    exchange.resume(second);
    assert!(!(cheat(&mut exchange) && is_paid_at_the_copy), "one payment paid a sale at each");
}

#[test]
fn a_till_that_has_lost_the_date_does_not_take_an_old_payment_for_a_new_sale() {
    let mut exchange = Exchange::new();
    exchange.wait_s(86_400);
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(86_400);
    exchange.clock_lags.insert(handset(VENDOR), exchange.now.since(Time::ZERO));
    exchange.switch_on(handset(VENDOR));
    exchange.wait_s(3600);

    let sale = exchange.open_sale(VENDOR);
    tell(&mut exchange, anns_order(0), sale.1.0);
    assert_eq!(links(&mut exchange), [(0, sale.1.0, true)]);
    assert!(!exchange.is_sale_paid(VENDOR, sale));
}

#[test]
fn a_sale_is_paid_and_counted_whatever_the_tills_clock_says_and_however_sure_it_is_of_its_disk() {
    let hour = Duration::from_secs(3600);
    for (is_blank, started_s) in [(false, 3600), (false, 310), (false, 10), (true, 10), (true, 3600)] {
        for (lag_at_opening, lag_at_paying) in [(0, 0), (0, 4), (4, 0)] {
            let mut exchange = Exchange::with_neighbours(150);
            exchange.set_all_back(hour * 2);
            exchange.pay(ANN, BEN, 450);
            // Until it has paid someone, its disk cannot be told from a blank one.
            exchange.pay(BEN, CAT, 1);
            exchange.wait_s(3 * 3600);
            exchange.clock_lags.insert(handset(BEN), hour * lag_at_opening);
            let disk = if is_blank { Disk::new() } else { exchange.disks[&handset(BEN)].clone() };
            exchange.restart_from(handset(BEN), disk);
            exchange.wait_s(started_s);
            let sale = open_sale_among(&mut exchange, BEN, true);
            assert_eq!(sale.1.is_challenge(), is_blank);
            if lag_at_paying != lag_at_opening {
                exchange.clock_lags.insert(handset(BEN), hour * lag_at_paying);
                exchange.switch_on(handset(BEN));
                exchange.wait_s(10);
            }

            exchange.key_in(handset(ANN), purchase(ANN, BEN, 450, PaidFor::Sale(sale.1))).unwrap();
            exchange.wait_s(60);
            assert!(
                exchange.is_sale_paid(BEN, sale),
                "{is_blank} {started_s} {lag_at_opening} {lag_at_paying}"
            );
            let till = exchange.wallet(BEN);
            let last = till.takings().pop().unwrap();
            assert_eq!((last.seq, till.is_recovered(&last)), (1, false));
            assert_eq!(till.linked_orders(BEN)[0].order.paid_for.sale().is_some(), sale.1.is_challenge());
        }
    }
}

#[test]
fn a_payment_that_was_made_while_the_tills_disk_was_full_counts_in_the_days_total() {
    let mut exchange = Exchange::new();
    let running_since = exchange.now;
    exchange.switch_off(handset(VENDOR));
    exchange.pay(ANN, VENDOR, 450);
    exchange.wait_s(3600);
    exchange.lose(|_, _, message| answers_check(message) || matches!(message, Message::AskHistory { .. }));
    exchange.carry_on(handset(VENDOR), running_since);
    exchange.wait_s(4 * 3600);
    let till = exchange.wallet(VENDOR);
    assert!(!till.is_recovered(&till.takings()[0]));
}

#[test]
fn a_payer_cannot_fill_a_tills_disk_with_orders_that_are_never_paid() {
    let mut exchange = Exchange::new();
    buy(&mut exchange, handset(ANN), 0);
    exchange.wait_s(60);
    (1..100).for_each(|seq| tell(&mut exchange, anns_order(seq), 1));
    exchange.switch_on(handset(VENDOR));
    let links = links(&mut exchange);
    assert_eq!((links.len(), links[0]), (9, (0, 0, true)));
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
