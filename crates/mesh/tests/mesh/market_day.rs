//! A large village lies four hops from a market in full trade.

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use harrow_base::radio::{Frame, Portion, Purpose};
use harrow_base::{Duration, Start};
use harrow_charter::Urgency::{Errand, Payment, Text};
use harrow_charter::{Address, Class, HandsetId, Parcel, SiteId, Survey};
use harrow_mesh::wire;
use harrow_mesh::{Atlas, Event, Port, Role};

use crate::valley::*;

/// They live by the square, and call things out all day.
const STALLS: Range<usize> = RELAYS..RELAYS + 20;
const VILLAGERS: Range<usize> = STALLS.end..RELAYS + 120;
const SHOPPERS: Range<usize> = VILLAGERS.start..VILLAGERS.start + 24;
/// These call things out too, so relays know that the square has visitors.
const CALLERS: Range<usize> = SHOPPERS.start + 4..SHOPPERS.end;
const SHOPPER: usize = SHOPPERS.start;
const FRIEND: usize = SHOPPER + 1;
const WALKER: usize = SHOPPERS.end;
const STAYER: usize = WALKER + 1;
const LETTER: &[u8] = &[7; 40];

static TWO_VILLAGES: LazyLock<Arc<Atlas>> = LazyLock::new(|| two_villages_and(survey(), &[]));

/// These homes come after the villagers'.
fn two_villages_and(mut survey: Survey, others: &[SiteId]) -> Arc<Atlas> {
    for (number, site) in survey.sites.iter_mut().enumerate() {
        site.village = if [6, 7, EAST.index()].contains(&number) {
            "east"
        } else if number == WEST.index() {
            "west"
        } else {
            "town"
        }
        .into();
    }
    (survey.sites[EAST.index()].x_km, survey.sites[MARKET.index()].x_km) = (9.0, 2.0);
    let homes: Vec<_> = STALLS.map(|_| MARKET).chain(VILLAGERS.map(|_| EAST)).collect();
    atlas_of(BAND, survey, &[&homes, others].concat())
}

/// The first shoppers came before trade began.
fn market_day(seed: u64) -> Valley {
    market_day_in(TWO_VILLAGES.clone(), seed)
}

fn market_day_in(atlas: Arc<Atlas>, seed: u64) -> Valley {
    let mut valley = Valley::of(atlas, seed);
    SHOPPERS.for_each(|node| valley.carry(node, MARKET));
    for _ in 0..10 {
        cry(&mut valley, 3);
        valley.run(20);
    }
    trade(&mut valley, 900);
    valley
}

const WESTERNER: usize = VILLAGERS.end;
const THRONG: Range<usize> = WESTERNER + 1..WESTERNER + 127;

static WITH_THRONG: LazyLock<Arc<Atlas>> = LazyLock::new(|| {
    two_villages_and(survey(), &Vec::from_iter([WEST].into_iter().chain(THRONG.map(|_| EAST))))
});

/// The throng comes for a while, which makes the market a large one until it ends.
fn large_market_day(seed: u64) -> Valley {
    let mut day = market_day_in(WITH_THRONG.clone(), seed);
    let valley = &mut day;
    THRONG.for_each(|node| valley.carry(node, MARKET));
    for _ in 0..6 {
        cry(valley, 3);
        trade(valley, 20);
    }
    for node in THRONG.chain(THRONG) {
        valley.send(node, Address::Nearby, Payment, b"a sale");
        valley.run(2);
    }
    THRONG.for_each(|node| valley.switch_off(node));
    trade(valley, 900);
    day
}

/// So that a newcomer soon knows where it is.
fn cry(valley: &mut Valley, relay: usize) {
    let bytes = valley.now.as_secs().to_le_bytes().into();
    let parcel =
        Parcel { to: address(relay), urgency: Text, class: Class::Plain, purpose: Purpose::Upkeep, bytes };
    valley.with(relay, |mesh, now| mesh.cry(now, Port::Ledger, &parcel, &[]));
}

fn trade(valley: &mut Valley, seconds: u64) {
    for (second, stall) in (0..seconds).zip(STALLS.chain(CALLERS).cycle()) {
        valley.send(stall, Address::Nearby, Payment, &valley.now.as_secs().to_le_bytes().repeat(4));
        if second % 20 == 0 {
            cry(valley, 7);
            cry(valley, 0);
        }
        // The relays on the way talk among themselves, and so spend most of what they have.
        for relay in (2..RELAYS).filter(|_| second % 30 == 0) {
            valley.send(relay, address(relay ^ 1), Text, &valley.now.as_secs().to_le_bytes().repeat(9));
        }
        valley.run(1);
    }
}

/// The frames of these senders that had something as long as the letter in them, unless that is seen to be something else.
fn letters(valley: &Valley, senders: Range<usize>) -> Vec<&Frame> {
    let is_letter = |it: &Portion| (it.is_repeat || it.purpose != Purpose::Orders) && it.bytes == 46;
    let lacks_it = |opened: wire::Opened| opened.body.pieces.iter().all(|(_, piece)| piece.bytes != LETTER);
    let frames = valley.frames.iter().filter(|(at, node, frame)| {
        senders.contains(node)
            && frame.purposes.iter().any(is_letter)
            && !wire::open(&valley.atlas, *at, &frame.bytes).is_ok_and(lacks_it)
    });
    frames.map(|(_, _, frame)| frame).collect()
}

fn days(story: impl Fn(&mut Valley) -> bool) -> usize {
    (0..10).filter(|&seed| story(&mut market_day(seed))).count()
}

fn large_days(story: impl Fn(&mut Valley) -> bool) -> usize {
    (0..10).filter(|&seed| story(&mut large_market_day(seed))).count()
}

#[test]
fn a_payment_from_home_finds_a_payee_who_came_to_market_during_trade() {
    let story = |valley: &mut Valley| {
        valley.send(WALKER, address(7), Text, b"still at home");
        trade(valley, 60);
        walk(valley, WALKER, MARKET);
        // A payer sends its certificate until it has a receipt.
        for _ in 0..3 {
            valley.send_as(Class::Certificate, STAYER, address(WALKER), Payment, &[9; 60]);
            trade(valley, 200);
        }
        valley.has(WALKER, &[9; 60])
    };
    assert_eq!((days(story), large_days(story)), (10, 10));
}

#[test]
fn at_a_small_market_among_idle_relays_no_text_waits_for_a_traveller() {
    let valley = &mut market_day(0);
    for (round, caller) in (0..600).zip(CALLERS.cycle()) {
        if round == 540 {
            valley.send(STAYER, address(SHOPPER), Text, LETTER);
        }
        valley.send(caller, Address::Nearby, Payment, b"a sale");
        valley.run(10);
    }
    assert_eq!(valley.with(STAYER, |mesh, now| mesh.is_market_day(now)), Some(true));
    assert!(valley.has(SHOPPER, LETTER));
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
        valley.send(SHOPPER, Address::Nearby, Payment, b"a sale");
        valley.run(2);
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

fn walk(valley: &mut Valley, node: usize, spot: SiteId) {
    valley.carry(node, spot);
    trade(valley, 300);
}

fn write(valley: &mut Valley, writer: usize, reader: usize) {
    valley.send(writer, address(reader), Text, LETTER);
    trade(valley, 120);
}

/// A few shoppers stay behind.
fn close(valley: &mut Valley, seconds: u64) {
    CALLERS.for_each(|node| valley.switch_off(node));
    valley.run(seconds);
}

fn came_by_hand(valley: &Valley, reader: usize) -> bool {
    valley.has(reader, LETTER) && letters(valley, 0..RELAYS).is_empty()
}

/// On how many of so many days the letter has come by hand when the story ends. It must arrive on all, within an hour of trade.
fn days_by_hand(days: u64, story: impl Fn(&mut Valley) -> usize) -> usize {
    let is_by_hand = |&seed: &u64| {
        let valley = &mut market_day(seed);
        let reader = story(valley);
        let is_by_hand = came_by_hand(valley, reader);
        if !valley.has(reader, LETTER) {
            trade(valley, 3600);
        }
        assert!(valley.has(reader, LETTER), "seed {seed}");
        is_by_hand
    };
    (0..days).filter(is_by_hand).count()
}

#[test]
fn a_neighbour_who_goes_to_market_brings_a_text_and_the_relays_are_spared() {
    let days = days_by_hand(20, |valley| {
        write(valley, STAYER, SHOPPER);
        walk(valley, WALKER, MARKET);
        SHOPPER
    });
    assert!(days >= 14, "{days}");
}

/// Twenty days cannot tell seven in ten from six.
#[test]
fn one_who_goes_home_brings_a_text_from_the_market() {
    let days = days_by_hand(200, |valley| {
        write(valley, SHOPPER, STAYER);
        walk(valley, FRIEND, EAST);
        STAYER
    });
    assert!(days >= 140, "{days}");
}

#[test]
fn so_does_one_bring_a_text_for_the_town_however_near_that_is() {
    let days = days(|valley| {
        write(valley, STAYER, STALLS.start);
        walk(valley, WALKER, MARKET);
        came_by_hand(valley, STALLS.start)
    });
    assert!(days >= 7, "{days}");
}

#[test]
fn a_text_from_the_towns_outskirts_is_taken_into_the_square_by_one_who_hears_both() {
    let survey = with_link(survey(), 4, HOLLOW.0, Some(10.0));
    let atlas = two_villages_and(with_link(survey, MARKET.0, HOLLOW.0, Some(-10.0)), &[HOLLOW]);
    let is_by_hand = |&seed: &u64| {
        let valley = &mut market_day_in(atlas.clone(), seed);
        write(valley, VILLAGERS.end, SHOPPER);
        came_by_hand(valley, SHOPPER)
    };
    let days = (0..10).filter(is_by_hand).count();
    assert!(days >= 5, "{days}");
}

/// Nobody from the west is in the square, so there is no handing over to report.
#[test]
fn a_writer_who_hears_that_its_text_reached_the_market_does_not_give_it_to_the_relays_as_well() {
    let is_spared = |&seed: &u64| {
        let valley = &mut large_market_day(seed);
        write(valley, STAYER, WESTERNER);
        walk(valley, WALKER, MARKET);
        walk(valley, FRIEND, EAST);
        trade(valley, 2 * 3600 + 600);
        let is_spared = letters(valley, 0..RELAYS).is_empty();
        close(valley, 4500);
        assert!(valley.has(WESTERNER, LETTER), "seed {seed}");
        is_spared
    };
    let days = (0..10).filter(is_spared).count();
    assert!(days >= 6, "{days}");
}

/// Nobody from the west is in the square to say so, but the writer cannot tell that from a lost answer.
#[test]
fn what_was_shared_with_another_village_in_the_square_goes_by_relay_only_after_the_close() {
    for seed in 0..3 {
        let valley = &mut large_market_day(seed);
        write(valley, SHOPPER, WESTERNER);
        trade(valley, 180);
        walk(valley, SHOPPER, EAST);
        trade(valley, 2 * 3600);
        assert!(letters(valley, 0..RELAYS).is_empty());
        close(valley, 4500);
        assert!(valley.has(WESTERNER, LETTER));
    }
}

#[test]
fn one_who_goes_home_brings_a_text_through_a_stop_of_most_of_an_hour_and_sends_no_word_from_there() {
    let days = large_days(|valley| {
        write(valley, SHOPPER, STAYER);
        valley.frames.clear();
        valley.carry(FRIEND, WEST);
        trade(valley, 3300);
        let frames = valley.frames.iter().filter(|(_, node, _)| *node == FRIEND);
        let opened = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
        assert!(opened.flat_map(|frame| frame.body.pieces).all(|(_, piece)| piece.as_of.is_none()));
        walk(valley, FRIEND, EAST);
        came_by_hand(valley, STAYER)
    });
    assert!(days >= 7, "{days}");
}

/// There the relays take a text on after half an hour, and so overtake a longer stop.
#[test]
fn from_a_small_market_a_text_comes_by_hand_through_a_short_stop_and_arrives_despite_a_long_one() {
    let [short, _] = [1200, 3300].map(|stop_s| {
        days_by_hand(10, |valley| {
            write(valley, SHOPPER, STAYER);
            valley.carry(FRIEND, WEST);
            trade(valley, stop_s);
            walk(valley, FRIEND, EAST);
            assert!(stop_s < 1800 || valley.has(STAYER, LETTER));
            STAYER
        })
    });
    assert!(short >= 7, "{short}");
}

#[test]
fn what_was_shared_with_another_village_at_a_small_market_arrives_within_the_hour() {
    let atlas = two_villages_and(survey(), &[WEST]);
    for seed in 0..10 {
        let valley = &mut market_day_in(atlas.clone(), seed);
        write(valley, SHOPPER, WESTERNER);
        trade(valley, 180);
        walk(valley, SHOPPER, EAST);
        trade(valley, 3000);
        assert!(valley.has(WESTERNER, LETTER), "seed {seed}");
    }
}

#[test]
fn a_text_that_was_carried_is_no_older_than_it_says() {
    let days = days(|valley| {
        let written = valley.now;
        write(valley, STAYER, SHOPPER);
        trade(valley, 900);
        walk(valley, WALKER, MARKET);
        let mut ages = valley.events.iter().filter_map(|(at, _, event)| match event {
            Event::Arrived { bytes, age, .. } if bytes == LETTER => Some((at.since(written), age.unwrap())),
            _ => None,
        });
        assert!(ages.clone().all(|(truth, said)| truth <= said));
        ages.any(|(truth, said)| said < truth + Duration::from_secs(400))
    });
    assert!(days >= 7, "{days}");
}

#[test]
fn two_who_come_together_do_not_each_leave_a_text_to_the_other() {
    let days = days_by_hand(20, |valley| {
        write(valley, STAYER, SHOPPER);
        valley.carry(STAYER + 1, MARKET);
        walk(valley, WALKER, MARKET);
        SHOPPER
    });
    assert!(days >= 17, "{days}");
}

#[test]
fn a_second_traveller_leaves_out_what_the_first_has_brought() {
    let days = days(|valley| {
        write(valley, STAYER, SHOPPER);
        walk(valley, WALKER, MARKET);
        walk(valley, STAYER + 1, MARKET);
        came_by_hand(valley, SHOPPER) && letters(valley, STAYER + 1..STAYER + 2).is_empty()
    });
    assert!(days >= 7, "{days}");
}

#[test]
fn and_does_so_with_six_texts_though_no_word_can_come_back() {
    let is_brought_once = |&seed: &u64| {
        let valley = &mut market_day(seed);
        (34..40).for_each(|length| valley.send(STAYER, address(SHOPPER), Text, &LETTER[..length]));
        trade(valley, 120);
        (5..7).for_each(|relay| valley.switch_off(relay));
        valley.frames.clear();
        walk(valley, WALKER, MARKET);
        walk(valley, STAYER + 1, MARKET);
        let is_text = |it: &Portion| it.purpose == Purpose::Texts && !it.is_repeat && it.bytes >= 34;
        let has_sent = |node| {
            valley.frames.iter().any(|(_, sender, it)| *sender == node && it.purposes.iter().any(is_text))
        };
        has_sent(WALKER) && !has_sent(STAYER + 1)
    };
    let days = (0..20).filter(is_brought_once).count();
    assert!(days >= 12, "{days}");
}

#[test]
fn the_relays_carry_it_after_the_close_when_nobody_has_travelled() {
    for (writer, reader, urgency) in
        [(STAYER, SHOPPER, Text), (SHOPPER, STAYER, Text), (STAYER, SHOPPER, Errand)]
    {
        let days = days(|valley| {
            valley.send(writer, address(reader), urgency, LETTER);
            trade(valley, 120);
            close(valley, 4500);
            valley.has(reader, LETTER)
        });
        assert_eq!(days, 10);
    }
}

#[test]
fn at_a_small_market_they_do_so_within_the_hour() {
    for (writer, reader) in [(STAYER, SHOPPER), (SHOPPER, STAYER)] {
        let days = days_by_hand(20, |valley| {
            write(valley, writer, reader);
            reader
        });
        assert_eq!(days, 0);
    }
}

#[test]
fn a_stallholder_is_not_looked_for_in_a_corner() {
    let valley = &mut market_day(0);
    let [payer, payee] = [CALLERS.start, SHOPPER].map(|node| HandsetId::at(node - RELAYS));
    valley.with(SHOPPER, |mesh, now| mesh.note_trade(now, true, false));
    valley.with(FRIEND, |mesh, now| mesh.note_sale(now, payer, payee));
    valley.send(FRIEND, address(SHOPPER), Text, LETTER);
    trade(valley, 90);
    assert!(valley.has(SHOPPER, LETTER));
    assert!(letters(valley, SHOPPERS).iter().all(|frame| frame.tuning.channel == 0));
}

/// Its reader is off, so the square has no delivery to report.
#[test]
fn what_one_traveller_has_brought_is_not_brought_again_half_an_hour_later() {
    let days = large_days(|valley| {
        valley.switch_off(SHOPPER);
        write(valley, STAYER, SHOPPER);
        walk(valley, WALKER, MARKET);
        let was_brought = !letters(valley, WALKER..WALKER + 1).is_empty();
        trade(valley, 1800);
        valley.frames.clear();
        walk(valley, STAYER + 1, MARKET);
        was_brought && letters(valley, STAYER + 1..STAYER + 2).is_empty()
    });
    assert!(days >= 7, "{days}");
}

/// The reader is back without a word, as after listening on another channel.
#[test]
fn a_neighbour_who_missed_the_first_tries_is_soon_tried_again_without_a_relay() {
    for seed in 0..3 {
        let valley = &mut large_market_day(seed);
        valley.carry(WALKER, HOLLOW);
        valley.send(STAYER, address(WALKER), Text, LETTER);
        trade(valley, 20);
        valley.carry(WALKER, EAST);
        trade(valley, 300);
        assert!(came_by_hand(valley, WALKER), "seed {seed}");
    }
}

#[test]
fn one_who_leaves_a_large_market_sends_it_no_word() {
    let valley = &mut large_market_day(0);
    valley.frames.clear();
    walk(valley, FRIEND, EAST);
    let frames = valley.frames.iter().filter(|(_, node, _)| *node == FRIEND);
    let opened = frames.filter_map(|(at, _, frame)| wire::open(&valley.atlas, *at, &frame.bytes).ok());
    let pieces = Vec::from_iter(opened.flat_map(|frame| frame.body.pieces));
    assert!(pieces.iter().all(|(_, it)| !matches!(it.to, wire::End::Around(place) if place.spot == MARKET)));
    assert_eq!(valley.with(FRIEND, |mesh, _| mesh.is_in_square()), Some(false));
}

#[test]
fn a_handset_whose_owner_says_no_brings_nothing() {
    let days = days_by_hand(20, |valley| {
        let id = HandsetId::at(WALKER - RELAYS);
        valley.switch_off(WALKER);
        valley.start(WALKER, Role::Handset { id, secret: secret(WALKER), forwards: false }, Start::Founding);
        write(valley, STAYER, SHOPPER);
        walk(valley, WALKER, MARKET);
        SHOPPER
    });
    assert_eq!(days, 0);
}

#[test]
fn nothing_waits_for_a_traveller_once_the_market_is_over() {
    let mut valley = market_day(0);
    close(&mut valley, 2 * 3600);
    let written = valley.now;
    valley.send(STAYER, address(SHOPPER), Text, LETTER);
    valley.run(600);
    assert!(valley.arrivals(SHOPPER, LETTER)[0].0.since(written) < Duration::from_secs(120));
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
    assert_eq!(valley.with(3, |mesh, now| mesh.is_market_day(now)), Some(true));
    SHOPPERS.for_each(|node| valley.switch_off(node));
    valley.run(3 * 3600);
    [5, 6].into_iter().for_each(|relay| valley.switch_on(relay));
    valley.run(1800);
    assert_eq!(valley.with(7, |mesh, now| mesh.is_market_day(now)), Some(false));
}
