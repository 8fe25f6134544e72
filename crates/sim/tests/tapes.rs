//! A handset does nothing but by what it is handed, so its tape plays again to the byte.

use std::io::Read;
use std::sync::Arc;

use harrow_base::Time;
use harrow_base::radio::Tuning;
use harrow_charter::signature::Pairings;
use harrow_charter::{Charter, MemberId};
use harrow_node::Atlas;
use harrow_scenario::Scenario;
use harrow_scenario::draft::{Line, Verb};
use harrow_scenario::draw::Recipe;
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;
use harrow_tape::{Counts, Entry, Fault, Player};

/// The charter is read in place, as on a microcontroller.
fn replay(scenario: &Scenario, mut tape: &[u8], keep: fn(&Entry) -> bool) -> Result<Counts, Fault> {
    let image = &*Atlas::new(scenario.charter.clone()).to_image().leak();
    let atlas = Atlas::new(Arc::new(Charter::in_place(image).unwrap()));
    assert_eq!(atlas.to_image(), image);
    let mut player = Player::new(Arc::new(atlas), Arc::new(Pairings));
    while let Some((now, entry)) = Entry::read(|buffer| tape.read_exact(buffer).is_ok())? {
        if keep(&entry) {
            player.play(now, entry)?;
        }
    }
    Ok(player.counts)
}

/// The tuning and length of each frame that the tape says was handed to the radio, from each start.
fn frames_by_life(mut tape: &[u8]) -> Vec<Vec<(Tuning, usize)>> {
    let mut lives: Vec<Vec<_>> = Vec::new();
    while let Some((_, entry)) = Entry::read(|buffer| tape.read_exact(buffer).is_ok()).unwrap() {
        match entry {
            Entry::Boot { .. } => lives.push(Vec::new()),
            Entry::Sent { tuning, bytes } => lives.last_mut().unwrap().push((tuning, bytes.len())),
            _ => {}
        }
    }
    lives
}

#[test]
fn a_tape_plays_again_through_a_restart_and_not_once_it_is_altered() {
    let mut draft = Recipe::HAMLET.draw(1);
    let node = || "h0".into();
    draft.events.push(Line { t: 1800.0, verb: Verb::Off { node: node() } });
    draft.events.push(Line { t: 1860.0, verb: Verb::On { node: node() } });
    draft.sort_events();
    let scenario = Scenario::found(&draft).unwrap();
    let stall = scenario.handset_of(MemberId(0));
    let mut simulation =
        Simulation::new(&scenario, Mischief { taped: vec![stall], ..Mischief::default() }, ());
    while simulation.advance() {}
    let frames = simulation.take_stock().record.frames;
    let frames = frames.iter().filter(|frame| frame.node == stall);
    let (before, after): (Vec<_>, Vec<_>) = frames.partition(|frame| frame.at <= Time::from_secs(1800));
    let on_air =
        [before, after].map(|life| Vec::from_iter(life.iter().map(|it| (it.tuning, usize::from(it.bytes)))));
    let taped = frames_by_life(simulation.tape(stall));
    // The power can fail between the handing over of a frame and its start.
    assert!(taped[0] == on_air[0] || taped[0][..taped[0].len() - 1] == on_air[0]);
    assert_eq!(taped[1..], on_air[1..]);
    let sent = taped.concat().len();

    let counts = replay(&scenario, simulation.tape(stall), |_| true).unwrap();
    assert!(counts.sent as usize == sent && counts.taken > 0, "{counts:?}");
    let altered = replay(&scenario, simulation.tape(stall), |entry| !matches!(entry, Entry::Heard { .. }));
    assert!(matches!(altered, Err(Fault::Differs(_))));
}
