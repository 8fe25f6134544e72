//! A crowded market, whose lookouts take answers from relays that one handset would seldom hear, and whose relays advise
//! it on the first hop out.

use harrow_base::Duration;
use harrow_charter::Urgency::Payment;
use harrow_charter::{Address, RelayId, Survey, WardId};
use harrow_mesh::wire::{self, Body, Echo, Exit, Speaker};

use crate::valley::*;

pub const SHOPPERS: usize = 200;
pub const ROUNDS: usize = 40;

/// Of the market's relays, 3 and 4 stand in the square, and 2 and 5 reach a handset there three times in ten.
pub fn market(believed: Survey, truth: &Survey) -> Valley {
    market_with_seed(believed, truth, 1)
}

fn market_with_seed(believed: Survey, truth: &Survey, seed: u64) -> Valley {
    let mut valley = Valley::with_links(atlas_of(BAND, believed, &[MARKET; SHOPPERS]), truth, seed);
    valley.run(3 * 3600);
    chatter(&mut valley, 60);
    valley
}

pub fn chatter(valley: &mut Valley, seconds: u64) {
    for _ in 0..seconds {
        let second = valley.now.as_secs();
        valley.send(
            RELAYS + ROUNDS + second as usize % 100,
            Address::Nearby,
            Payment,
            &second.to_le_bytes().repeat(6),
        );
        valley.run(1);
    }
    valley.events.retain(|(_, node, _)| *node < RELAYS + ROUNDS);
}

/// Sends a batch from a handset, and says whether a witness has it 15 s later.
fn submit(valley: &mut Valley, round: usize) -> bool {
    let batch = [round as u8; 130];
    valley.send(RELAYS + round, Address::Ward(WardId(0)), Payment, &batch);
    chatter(valley, 15);
    (0..RELAYS).any(|relay| valley.has(relay, &batch))
}

/// Each round is a batch, and an answer from relay 2. How many of each arrived.
fn trade(valley: &mut Valley) -> (usize, usize) {
    let (mut batches, mut answers) = (0, 0);
    for round in 0..ROUNDS {
        batches += usize::from(submit(valley, round));
        valley.send(2, address(RELAYS + round), Payment, &[round as u8; 55]);
        chatter(valley, 25);
        answers += usize::from(valley.has(RELAYS + round, &[round as u8; 55]));
    }
    (batches, answers)
}

#[test]
fn an_answer_from_outside_the_square_takes_about_one_frame_of_a_relay() {
    let valley = &mut market(survey(), &survey());
    assert_eq!(trade(valley).1, ROUNDS);
    let answers = valley
        .frames
        .iter()
        .filter(|(_, node, frame)| *node < RELAYS && (60..100).contains(&frame.bytes.len()));
    assert!(answers.count() < ROUNDS * 3 / 2, "by way of the square each takes two");
}

fn trade_with_every_relay_in_the_square_dead() -> (usize, usize) {
    let valley = &mut market(survey(), &survey());
    [3, 4].into_iter().for_each(|relay| valley.switch_off(relay));
    trade(valley)
}

#[test]
fn answers_reach_a_market_with_every_relay_in_its_square_dead() {
    assert!(trade_with_every_relay_in_the_square_dead().1 >= ROUNDS - 2);
}

/// Nobody advises a handset to pass over a dead witness in the square: `journal/lookouts.md`.
#[test]
#[should_panic(expected = "batches were late")]
fn and_batches_leave_it_at_once() {
    assert!(trade_with_every_relay_in_the_square_dead().0 >= ROUNDS - 4, "batches were late");
}

#[test]
fn a_lookout_gives_a_few_seconds_of_its_airtime() {
    let valley = &mut market(survey(), &survey());
    trade(valley);
    let silent_shoppers = RELAYS + ROUNDS + 100..RELAYS + SHOPPERS;
    let most = silent_shoppers.map(|node| valley.airtime(node..node + 1)).max().unwrap();
    assert!(!most.is_zero() && most < Duration::from_secs(8), "{most:?}");
}

/// Up to one batch in seven is still lost on a link that is made up: `journal/lookouts.md`.
#[test]
#[should_panic(expected = "batches were lost")]
fn batches_soon_leave_by_links_that_exist_where_the_survey_has_made_up_better_ones() {
    let made_up = |survey, relay| with_link(survey, relay, MARKET.0, Some(-2.0));
    for seed in 1..=40 {
        let valley = &mut market_with_seed([0, 1, 6, 7].into_iter().fold(survey(), made_up), &survey(), seed);
        assert!(trade(valley).0 >= ROUNDS - 4, "batches were lost");
    }
}

#[test]
fn forged_advice_holds_up_a_batch_for_one_sending() {
    let valley = &mut market(survey(), &survey());
    let echo = Echo { spot: MARKET, sf: harrow_base::radio::SpreadingFactor::Sf8, copies: 1, is_ack: true };
    let exit = Some(Exit { ward: WardId(0), echo, takers: [RelayId(7)].into_iter().collect() });
    let arrivals = [(); 2].map(|()| {
        let speaker = Speaker::Relay { id: RelayId(3), scarcity: Default::default() };
        let (frame, _) = wire::seal(&valley.atlas, valley.now, speaker, &Body { exit, ..Body::default() });
        valley.hear(RELAYS, &frame, harrow_base::radio::SpreadingFactor::Sf7, 14.0);
        submit(valley, 0)
    });
    assert_eq!(arrivals, [false, true]);
}
