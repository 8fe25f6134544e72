//! A village lies four hops from the market. Its people come and go, while its relays are kept busy.

use harrow_base::radio::{Frame, Purpose};
use harrow_base::{Duration, Start};
use harrow_charter::Urgency::{Errand, Text};
use harrow_charter::{HandsetId, Parcel, SiteId};
use harrow_mesh::{Port, Role};

use crate::valley::*;

const VILLAGERS: std::ops::Range<usize> = RELAYS..RELAYS + 10;
const STAYER: usize = VILLAGERS.start;
const SHOPPER: usize = STAYER + 1;
const WALKER: usize = STAYER + 2;
const LARGE_VALLEY: usize = 720;
const LETTER: &[u8] = &[7; 40];

/// The shopper is at the market.
fn market_day(seed: u64) -> Valley {
    market_day_among(VILLAGERS.len(), seed)
}

/// All but the first few of these handsets are switched off.
fn market_day_among(handsets: usize, seed: u64) -> Valley {
    let mut survey = survey();
    for (site, x_km) in [(EAST, 9.0), (MARKET, 2.0)] {
        survey.sites[site.index()].x_km = x_km;
    }
    let mut valley = Valley::of(atlas_of(BAND, survey, &vec![EAST; handsets]), seed);
    (VILLAGERS.end..RELAYS + handsets).for_each(|node| valley.switch_off(node));
    bustle(&mut valley, 1200);
    walk(&mut valley, SHOPPER, MARKET);
    valley
}

/// The relays on the way talk among themselves, and so spend most of what they have.
fn bustle(valley: &mut Valley, seconds: u64) {
    for _ in 0..seconds / 30 {
        let bytes = valley.now.as_secs().to_le_bytes().repeat(9);
        for relay in 3..RELAYS {
            valley.send(relay, address(relay ^ 1), Text, &bytes);
        }
        // Those at either end are often heard, so a handset soon knows where it is.
        for relay in [3, 7] {
            let (to, purpose) = (address(relay), Purpose::Upkeep);
            let parcel = Parcel { to, urgency: Text, purpose, bytes: bytes[..4].into() };
            valley.with(relay, |mesh, now| mesh.cry(now, Port::Ledger, &parcel, &[]));
        }
        valley.run(30);
    }
}

fn walk(valley: &mut Valley, node: usize, spot: SiteId) {
    valley.carry(node, spot);
    bustle(valley, 300);
}

/// How often the relays between the two ends have sent something as long as the letter.
fn crossings(valley: &Valley) -> usize {
    let frames = valley.frames.iter().filter(|(_, node, _)| (4..7).contains(node));
    let purposes = frames.flat_map(|(_, _, frame)| &frame.purposes);
    purposes
        .filter(|it| it.purpose == Purpose::Texts && !it.is_repeat && (40..60).contains(&it.bytes))
        .count()
}

/// On how many of so many days the letter arrived without crossing. It must arrive on all.
fn days_by_hand(days: u64, story: impl Fn(&mut Valley) -> usize) -> usize {
    let is_by_hand = |&seed: &u64| {
        let mut valley = market_day(seed);
        let reader = story(&mut valley);
        bustle(&mut valley, 3600);
        assert!(valley.has(reader, LETTER), "seed {seed}");
        crossings(&valley) == 0
    };
    (0..days).filter(is_by_hand).count()
}

fn write(valley: &mut Valley, writer: usize, reader: usize) -> usize {
    valley.send(writer, address(reader), Text, LETTER);
    bustle(valley, 120);
    reader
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

#[test]
fn one_who_goes_home_brings_a_text_from_the_market() {
    // It happens three days in four, and twenty days cannot tell that from six in ten.
    let days = days_by_hand(200, |valley| {
        for spot in [MARKET, EAST, MARKET] {
            walk(valley, WALKER, spot);
        }
        write(valley, SHOPPER, STAYER);
        walk(valley, WALKER, EAST);
        STAYER
    });
    assert!(days >= 140, "{days}");
}

#[test]
fn a_second_traveller_leaves_out_what_the_first_has_brought_though_no_word_came_back() {
    let is_brought_once = |&seed: &u64| {
        let mut valley = market_day(seed);
        let neighbours = WALKER + 2..VILLAGERS.end;
        neighbours.for_each(|node| valley.carry(node, MARKET));
        bustle(&mut valley, 600);
        for length in 34..40 {
            valley.send(STAYER, address(SHOPPER), Text, &LETTER[..length]);
        }
        bustle(&mut valley, 120);
        (5..7).for_each(|relay| valley.switch_off(relay));
        walk(&mut valley, WALKER, MARKET);
        walk(&mut valley, WALKER + 1, MARKET);
        let is_text =
            |frame: &Frame| frame.purposes.iter().any(|it| it.purpose == Purpose::Texts && !it.is_repeat);
        let sent = |node| valley.frames.iter().any(|(_, sender, frame)| *sender == node && is_text(frame));
        sent(WALKER) && !sent(WALKER + 1)
    };
    let days = (0..20).filter(is_brought_once).count();
    assert!(days >= 12, "{days}");
}

#[test]
fn the_relays_carry_it_after_all_when_nobody_travels() {
    assert_eq!(days_by_hand(20, |valley| write(valley, STAYER, SHOPPER)), 0);
    assert_eq!(days_by_hand(20, |valley| write(valley, SHOPPER, STAYER)), 0);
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
fn nothing_waits_for_a_traveller_while_the_relays_are_idle() {
    let mut valley = market_day(0);
    valley.run(2 * 3600);
    valley.carry(WALKER, MARKET);
    valley.run(900);
    let written = valley.now;
    valley.send(STAYER, address(SHOPPER), Text, LETTER);
    valley.run(600);
    assert!(valley.arrivals(SHOPPER, LETTER)[0].0.since(written) < Duration::from_secs(120));
}

#[test]
fn an_errand_for_a_small_market_waits_no_longer_than_a_text() {
    let mut valley = market_day(0);
    valley.send(STAYER, address(SHOPPER), Errand, LETTER);
    valley.run(4500);
    assert!(valley.has(SHOPPER, LETTER));
}

#[test]
fn a_text_at_a_small_market_is_not_parked_for_long_after_a_backlog_has_gone() {
    let mut valley = market_day(0);
    for relay in 2..6 {
        (0..80u8).for_each(|number| valley.send(relay, address(relay ^ 1), Text, &[number; 160]));
    }
    bustle(&mut valley, 900);
    write(&mut valley, SHOPPER, STAYER);
    // A relay keeps nothing through a restart.
    for relay in 0..RELAYS {
        valley.switch_off(relay);
        valley.switch_on(relay);
    }
    valley.run(3600);
    assert!(valley.has(STAYER, LETTER));
}

#[test]
fn an_errand_that_is_sent_again_after_the_market_does_not_wait_behind_its_parked_twin() {
    let mut valley = market_day_among(LARGE_VALLEY, 0);
    valley.send(STAYER, address(SHOPPER), Errand, LETTER);
    valley.run(4500);
    assert!(!valley.has(SHOPPER, LETTER));
    valley.send(STAYER, address(SHOPPER), Errand, LETTER);
    valley.run(1200);
    assert!(valley.has(SHOPPER, LETTER));
}
