//! Promise 4 under a network that loses, delays, doubles, replays, bends and misdirects parcels, between
//! handsets that lose power, are restored and are replaced. Then the faults stop, and all must settle.
//!
//! `HARROW_SEEDS=17..18 cargo test -p harrow-post --test hostile` replays one seed, or runs more.

mod delivery;
mod forks;
mod ids;
#[path = "../valley/mod.rs"]
mod valley;

use std::panic::catch_unwind;

use harrow_base::Dice;
use harrow_base::disk::Disk;
use harrow_charter::{Address, HandsetId, MemberId};
use harrow_post::rows::Sieve;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use valley::{Ages, MEMBERS, Sent, Valley};

const STEPS: usize = 400;
const DRAIN_S: u64 = 3600;

/// The member's own part of a backup.
fn of_member(disk: &Disk, member: MemberId) -> Disk {
    let (mut rows, mut sieve) = (disk.clone(), Sieve::new(member));
    rows.retain(|key, value| sieve.picks(key, value).unwrap());
    rows
}

#[derive(Clone, Copy)]
enum Step {
    Write,
    Burst,
    Wait,
    Deliver,
    Calm,
    Drop,
    Strand,
    Replay,
    Bend,
    Misdirect,
    Restart,
    CutAtWrite,
    BackUp,
    Restore,
    Lose,
}

/// The most that each step may weigh. Each seed draws its own mix, and leaves some faults out.
const MIX: [(Step, u32); 15] = [
    (Step::Write, 30),
    (Step::Burst, 1),
    (Step::Wait, 20),
    (Step::Deliver, 200),
    (Step::Calm, 10),
    (Step::Drop, 30),
    (Step::Strand, 5),
    (Step::Replay, 40),
    (Step::Bend, 10),
    (Step::Misdirect, 10),
    (Step::Restart, 4),
    (Step::CutAtWrite, 3),
    (Step::BackUp, 8),
    (Step::Restore, 6),
    (Step::Lose, 4),
];

fn play(seed: u64, ages: Ages) {
    let (mut valley, mut dice) = (Valley::new(seed), Dice::seed_from_u64(!seed));
    valley.ages = ages;
    let mix = MIX.map(|(step, most)| {
        let is_left_out = !matches!(step, Step::Write | Step::Wait | Step::Deliver) && dice.random_bool(0.2);
        (step, if is_left_out { 0 } else { dice.random_range(1..=most) })
    });
    let members = &MEMBERS[..*[2, 2, 2, 4].choose(&mut dice).unwrap()];
    let mut bodies = (0..).map(|number| format!("text {number}"));
    let mut past: Vec<Sent> = Vec::new();
    for _ in 0..STEPS {
        let [member, other] = [(); 2].map(|()| *members.choose(&mut dice).unwrap());
        let old = past.choose(&mut dice).cloned();
        match mix.choose_weighted(&mut dice, |(_, weight)| *weight).unwrap().0 {
            Step::Write => valley.write(member, other, &bodies.next().unwrap()),
            Step::Burst => bodies.by_ref().take(12).for_each(|body| valley.write(member, other, &body)),
            Step::Wait => valley.wait(1 << dice.random_range(0..11)),
            Step::Calm => past.extend(valley.run(1 << dice.random_range(0..9))),
            step @ (Step::Deliver | Step::Drop | Step::Strand) if !valley.air.is_empty() => {
                let sent = valley.air.remove(dice.random_range(0..valley.air.len()));
                match step {
                    Step::Deliver => valley.deliver(&sent),
                    Step::Strand => valley.strand(&sent),
                    _ => {}
                }
                past.push(sent);
            }
            Step::Deliver | Step::Drop | Step::Strand => {}
            step @ (Step::Replay | Step::Bend | Step::Misdirect) => {
                let Some(mut sent) = old else { continue };
                let bytes = &mut sent.parcel.bytes;
                match step {
                    Step::Bend => {
                        let place = dice.random_range(0..bytes.len());
                        bytes[place] ^= 1 << dice.random_range(0..8);
                        bytes
                            .resize((bytes.len() + dice.random_range(0..3)).saturating_sub(1), dice.random());
                    }
                    Step::Misdirect => {
                        sent.from = dice.random_range(0..4);
                        sent.parcel.to = Address::Handset(HandsetId(dice.random_range(0..3)));
                    }
                    _ => {}
                }
                valley.deliver(&sent);
            }
            Step::Restart => valley.restart(member),
            Step::CutAtWrite => valley.cuts_next_write = true,
            Step::BackUp => valley.back_up(member),
            Step::Restore => valley.restore(member),
            Step::Lose => valley.lose(member),
        }
    }
    valley.cuts_next_write = false;
    valley.run(DRAIN_S);
    valley.assert_nothing_is_lost();
    for sent in &past {
        valley.deliver(sent);
    }
    valley.run(DRAIN_S);
    assert!(valley.run(100 * DRAIN_S).is_empty(), "a settled valley falls silent");
}

#[test]
fn texts_arrive_once_and_in_order_whatever_happens() {
    play_seeds("0..3000", |seed| play(seed, Ages::Unknown));
}

#[test]
fn texts_arrive_once_and_in_order_though_fresh_ones_skip_the_handshake() {
    play_seeds("0..3000", |seed| play(seed, Ages::True));
}

fn play_seeds(usual: &str, play: fn(u64)) {
    let seeds = std::env::var("HARROW_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").expect("HARROW_SEEDS looks like 0..3000");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let replay = format!("HARROW_SEEDS={seed}..{} cargo test -p harrow-post --test hostile", seed + 1);
        assert!(catch_unwind(|| play(seed)).is_ok(), "to replay: {replay}");
    }
}
