//! A crowd that takes turns on one channel.

use harrow_base::Duration;
use harrow_base::radio::{Band, Purpose};
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, Class, Parcel, WardId};
use harrow_mesh::Port;

use crate::valley::*;

const PAYERS: std::ops::Range<usize> = RELAYS..RELAYS + 20;
const ROOM: WardId = WardId(0);

fn square(channels: u8) -> Valley {
    let mut valley = Valley::of(atlas_of(Band { channels, ..BAND }, survey(), &[MARKET; 100]), 1);
    for payer in PAYERS {
        valley.with(payer, |mesh, now| mesh.enter_room(now, Some(ROOM), false));
    }
    valley
}

#[test]
fn a_stallholder_who_is_paying_still_gives_receipts_if_the_room_is_on_the_common_channel() {
    for (channels, is_given) in [(1, true), (2, true), (8, false)] {
        let mut valley = square(channels);
        let parcel = Parcel {
            to: Address::Nearby,
            urgency: Payment,
            class: Class::Ack,
            purpose: Purpose::Acks,
            bytes: b"paid".into(),
        };
        valley.with(PAYERS.start, |mesh, now| mesh.send(now, Port::Ledger, parcel));
        valley.run(10);
        assert_eq!((PAYERS.end..PAYERS.end + 5).any(|it| valley.has(it, b"paid")), is_given, "{channels}");
    }
}

/// Long frames keep many slots after them for payments, and those are not part of the load.
#[test]
fn offers_go_promptly_while_certificates_fill_a_third_of_the_channel() {
    let mut valley = square(1);
    for second in 0..120 {
        valley.send(PAYERS.end + second % 80, Address::Nearby, Payment, &[second as u8; 170]);
        if let Some(payer) =
            second.checked_sub(30).filter(|it| it % 4 == 0).and_then(|it| PAYERS.clone().nth(it / 4))
        {
            valley.send(payer, Address::Room(ROOM), Payment, &[payer as u8; 55]);
        }
        valley.run(1);
    }
    let began = valley.now.as_secs() - 120;
    let is_prompt = |&(place, payer): &(usize, usize)| {
        let offers = valley.frames.iter().filter(|(_, node, frame)| *node == payer && frame.bytes.len() > 55);
        offers.map(|(at, ..)| at.as_secs()).any(|at| at < began + 30 + 4 * place as u64 + 4)
    };
    let prompt = PAYERS.enumerate().filter(is_prompt).count();
    assert!(prompt >= 18, "{prompt} of 20");
}

/// Six come in a second, and back to back the channel would carry seven.
#[test]
fn a_backlog_of_offers_drains_within_seconds_and_most_are_heard() {
    let (mut valley, payers) = (square(8), PAYERS.end..PAYERS.end + 60);
    for payer in payers.clone() {
        valley.with(payer, |mesh, now| mesh.enter_room(now, Some(ROOM), false));
        valley.send(payer, Address::Room(ROOM), Payment, &[payer as u8; 55]);
        valley.run_for(Duration::from_millis(160));
    }
    valley.run(10);
    let has_spoken = |payer| valley.frames.iter().any(|(_, node, it)| *node == payer && it.bytes.len() > 55);
    assert!(payers.clone().all(has_spoken));
    let heard = payers.filter(|&payer| valley.has(PAYERS.start, &[payer as u8; 55])).count();
    assert!(heard >= 30, "{heard}");
}
