//! The link of an order that was never certified ties no other to a sale.

use harrow_base::disk::Disk;
use harrow_charter::Address;

use super::{buy, links, open_four_sales};
use crate::exchange::*;
use crate::restarting_handsets::first_disk;

/// Ann has orders in hand for four sales of one price when `upset` takes the first one's number. She then pays for as
/// many of them as `paid` says, and makes so many payments of that price with no sale. Returns which sales are shown as paid.
fn play_a_dead_chain(
    is_tagged: bool,
    upset: impl Fn(&mut Exchange),
    paid: usize,
    unlinked: usize,
) -> [bool; 4] {
    let mut exchange = Exchange::new();
    let sales = open_four_sales(&mut exchange, is_tagged);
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

/// The same sales must be shown as paid, whether or not they ask for a tag.
fn after_a_dead_chain(upset: impl Fn(&mut Exchange), paid: usize, unlinked: usize) -> [bool; 4] {
    let [untagged, tagged] =
        [false, true].map(|is_tagged| play_a_dead_chain(is_tagged, &upset, paid, unlinked));
    assert_eq!(tagged, untagged, "tagged sales end otherwise");
    tagged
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
    for is_tagged in [false, true] {
        let mut exchange = Exchange::new();
        let sales = open_four_sales(&mut exchange, is_tagged);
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
}
