//! Plays a simulated handset's tape on the emulated processor, and says what that took. `scripts/pocket --replay` runs it.
//!
//! It fails unless the handset sends the very frames that it sent in the simulator.
#![no_std]
#![no_main]

extern crate alloc;

use alloc::sync::Arc;
use alloc::vec::Vec;
use core::sync::atomic::{AtomicU32, Ordering::Relaxed};

use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_emulated::{Meter, open};
use harrow_tape::{Counts, Entry, Player};
use semihosting::fs::OpenOptions;
use semihosting::io::Read;
use semihosting::println;

const MILLION: u64 = 1_000_000;

#[derive(Default)]
struct Counted(AtomicU32);

impl Verifier for Counted {
    fn verify(&self, claims: &[Claim], signature: &Signature) -> bool {
        self.0.fetch_add(1, Relaxed);
        Pairings.verify(claims, signature)
    }
}

#[cortex_m_rt::entry]
fn main() -> ! {
    let mut meter = Meter::start();
    let words = semihosting::experimental::env::args::<512>().expect("the arguments are short");
    let [_, tape] = Vec::from_iter((&words).flatten())[..] else { panic!("give TAPE") };
    let (exchange, starting) = meter.count(harrow_emulated::exchange);

    let (checks, mut tape) = (Arc::new(Counted::default()), open(tape, OpenOptions::new().read(true)));
    let mut player = Player::new(exchange.expect("the emulator has loaded its file").atlas, checks.clone());
    let (mut longest_turn, mut span) = (0, None);
    while let Some((now, entry)) =
        Entry::read(|buffer| tape.read_exact(buffer).is_ok()).expect("the tape is whole")
    {
        let (played, turn) = meter.count(|| player.play(now, entry));
        played.expect("it does as it did in the simulator");
        longest_turn = turn.max(longest_turn);
        span.get_or_insert((now, now)).1 = now;
    }

    let (Counts { heard, sent, paid, taken, airtime, saves, saved_bytes }, usage) =
        (player.counts, meter.usage());
    assert!(paid + taken > 0, "the tape holds no completed payment");
    println!(
        "  {} s, of which {} ms on the air",
        span.map_or(0, |(from, to)| to.since(from).as_secs()),
        airtime.as_millis()
    );
    println!("  {heard} frames heard, and {sent} sent as in the simulator, byte for byte");
    println!("  {paid} payments made, {taken} taken, {} signature checks", checks.0.load(Relaxed));
    println!("  {saves} saves, of {saved_bytes} bytes in all");
    println!(
        "  millions of instructions: {} in all, {} in the longest turn, {} to start",
        usage.instructions / MILLION,
        longest_turn / MILLION,
        starting / MILLION
    );
    println!(
        "  kB: heap {} at its peak, stack {}",
        usage.heap_peak_bytes / 1000,
        usage.stack_peak_bytes / 1000
    );
    semihosting::process::exit(0)
}
