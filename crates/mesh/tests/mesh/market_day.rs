//! A large village lies four hops from a market in full trade.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::radio::{Frame, Portion, Purpose};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{Address, HandsetId, Parcel, RelayId, WardId};
use harrow_mesh::wire::{self, Body, End, Hop, Piece, Place, Pocket, Speaker};
use harrow_mesh::{Atlas, Port};

use crate::valley::*;

/// They live by the square, and call things out all day.
const STALLS: Range<usize> = RELAYS..RELAYS + 20;
const VILLAGERS: Range<usize> = STALLS.end..RELAYS + 120;
const SHOPPERS: Range<usize> = VILLAGERS.start..VILLAGERS.start + 8;
const SHOPPER: usize = SHOPPERS.start;
const FRIEND: usize = SHOPPER + 1;
const WALKER: usize = SHOPPERS.end;
const STAYER: usize = WALKER + 1;
const LETTER: &[u8] = &[7; 40];

static TWO_VILLAGES: LazyLock<Arc<Atlas>> = LazyLock::new(|| {
    let mut survey = survey();
    for (number, site) in survey.sites.iter_mut().enumerate() {
        site.village = if [6, 7, EAST.index()].contains(&number) { "east" } else { "town" }.into();
    }
    (survey.sites[EAST.index()].x_km, survey.sites[MARKET.index()].x_km) = (9.0, 2.0);
    let homes: Vec<_> = STALLS.map(|_| MARKET).chain(VILLAGERS.map(|_| EAST)).collect();
    atlas_of(BAND, survey, &homes)
});

/// The first shoppers came before trade began.
fn market_day(seed: u64) -> Valley {
    let mut valley = Valley::of(TWO_VILLAGES.clone(), seed);
    SHOPPERS.for_each(|node| valley.carry(node, MARKET));
    for _ in 0..10 {
        cry(&mut valley, 3);
        valley.run(20);
    }
    trade(&mut valley, 120);
    valley
}

/// So that a newcomer soon knows where it is.
fn cry(valley: &mut Valley, relay: usize) {
    let bytes = valley.now.as_secs().to_le_bytes().into();
    let parcel = Parcel { to: address(relay), urgency: Text, purpose: Purpose::Upkeep, bytes };
    valley.with(relay, |mesh, now| mesh.cry(now, Port::Ledger, &parcel, &[]));
}

fn trade(valley: &mut Valley, seconds: u64) {
    for (second, stall) in (0..seconds).zip(STALLS.cycle()) {
        valley.send(stall, Address::Nearby, Payment, &valley.now.as_secs().to_le_bytes().repeat(4));
        if second % 20 == 0 {
            cry(valley, 7);
        }
        valley.run(1);
    }
}

/// The frames of these senders that had something as long as the letter in them.
fn letters(valley: &Valley, senders: Range<usize>) -> Vec<&Frame> {
    let is_letter = |it: &Portion| (it.is_repeat || it.purpose != Purpose::Orders) && it.bytes == 46;
    let frames = valley.frames.iter().filter(|(_, node, _)| senders.contains(node));
    frames.map(|(_, _, frame)| frame).filter(|frame| frame.purposes.iter().any(is_letter)).collect()
}

fn days(story: impl Fn(&mut Valley) -> bool) -> usize {
    (0..10).filter(|&seed| story(&mut market_day(seed))).count()
}

#[test]
fn two_shoppers_talk_in_their_corner_and_leave_the_common_channel_to_trade() {
    let days = days(|valley| {
        valley.send(FRIEND, address(SHOPPER), Text, LETTER);
        trade(valley, 90);
        assert!(valley.has(SHOPPER, LETTER));
        letters(valley, 0..VILLAGERS.end).iter().all(|frame| frame.tuning.channel != 0)
    });
    assert!(days >= 7, "{days}");
}

#[test]
fn one_who_is_trading_stays_on_the_common_channel_and_is_reached_there() {
    let days = days(|valley| {
        valley.with(SHOPPER, |mesh, now| mesh.note_trade(now, true, false));
        valley.send(FRIEND, address(SHOPPER), Text, LETTER);
        trade(valley, 90);
        valley.has(SHOPPER, LETTER) && letters(valley, SHOPPERS).iter().any(|frame| frame.tuning.channel == 0)
    });
    assert!(days >= 8, "{days}");
}

#[test]
fn in_a_rush_no_text_is_said() {
    let valley = &mut market_day(0);
    valley.send(FRIEND, address(SHOPPER), Text, LETTER);
    for _ in 0..4 {
        valley.with(FRIEND, |mesh, now| mesh.note_trade(now, false, true));
        trade(valley, 30);
    }
    assert!(letters(valley, SHOPPERS).is_empty());
    trade(valley, 300);
    assert!(valley.has(SHOPPER, LETTER));
}

#[test]
fn one_who_comes_in_trade_sends_no_word_and_its_texts_come_by_hand_or_wait_for_it_at_home() {
    let days = days(|valley| {
        valley.carry(WALKER, MARKET);
        trade(valley, 120);
        valley.send(STAYER, address(WALKER), Text, LETTER);
        trade(valley, 180);
        valley.carry(STAYER + 1, MARKET);
        trade(valley, 240);
        let is_by_hand = valley.has(WALKER, LETTER) && letters(valley, 0..6).is_empty();

        valley.send(STAYER, address(WALKER), Text, &[8; 30]);
        trade(valley, 180);
        valley.carry(WALKER, EAST);
        trade(valley, 240);
        is_by_hand && valley.has(WALKER, &[8; 30])
    });
    assert!(days >= 6, "{days}");
}

/// How many letters the village's relay has handed out since then.
fn hand_outs(valley: &Valley, since: Time) -> usize {
    let frames = valley.frames.iter().filter(|(at, node, _)| *node == 7 && *at >= since);
    let opened = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
    let pieces = opened.flat_map(|frame| frame.body.pieces);
    pieces.filter(|(hop, piece)| *hop == Hop::All && piece.bytes == LETTER).count()
}

#[test]
fn word_of_the_mornings_journeys_that_comes_at_night_starts_no_market_day() {
    let mut valley = Valley::of(TWO_VILLAGES.clone(), 1);
    [5, 6].into_iter().for_each(|relay| valley.switch_off(relay));
    SHOPPERS.for_each(|node| valley.carry(node, MARKET));
    for _ in 0..10 {
        cry(&mut valley, 3);
        valley.run(20);
    }
    valley.run(600);
    SHOPPERS.for_each(|node| valley.switch_off(node));
    valley.run(3 * 3600);
    [5, 6].into_iter().for_each(|relay| valley.switch_on(relay));
    valley.run(1800);

    let night = valley.now;
    valley.switch_off(STAYER);
    valley.send(7, address(STAYER), Text, LETTER);
    valley.run(600);
    assert_eq!(hand_outs(&valley, night), 0);
}

#[test]
fn a_hand_out_that_trade_left_no_airtime_for_is_not_made_after_the_close() {
    let mut valley = Valley::of(TWO_VILLAGES.clone(), 1);
    let clerk = End::Pocket(Pocket::Handset(HandsetId(0)), Place { spot: MARKET, sf: Sf7 });
    let batch = Piece::new(Port::Ledger, Payment, clerk, End::Ward(WardId(0)), vec![0; 150]);
    let body = Body { pieces: vec![(Hop::Relay { near: RelayId(5), far: None }, batch)], ..Body::default() };
    let (speaker, dawn) = (Speaker::Relay { id: RelayId(6), scarcity: Default::default() }, valley.now);
    // Relay 7 hears the market's batches for an hour and a half, and has more payments than it can send.
    for tick in 0..110 * 6u16 {
        if tick < 90 * 6 && tick % 60 == 0 {
            valley.hear(7, &wire::seal(&valley.atlas, valley.now, speaker, &body).0, Sf7, 6.0);
        }
        valley.send(7, address(6), Payment, &tick.to_le_bytes().repeat(70));
        if tick == 20 * 6 {
            valley.send(7, address(STALLS.start), Text, LETTER);
        }
        valley.run(10);
    }
    valley.run(3600);
    assert_eq!(hand_outs(&valley, dawn), 0);
    assert!(valley.has(STALLS.start, LETTER));
}
