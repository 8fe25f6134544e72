//! Plays a simulated handset's tape on an emulated Cortex-M4, and says what that took. `scripts/cortex-m4` runs it.
//!
//! It fails unless the handset sends the very frames that it sent in the simulator.
#![no_std]
#![no_main]

extern crate alloc;

mod board;

use alloc::ffi::CString;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::sync::atomic::{AtomicU32, Ordering::Relaxed};

use harrow_charter::Charter;
use harrow_charter::signature::{Claim, Pairings, Signature, Verifier};
use harrow_node::Atlas;
use harrow_tape::{Counts, Entry, Player};
use semihosting::fs::File;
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

fn open(path: &str) -> File {
    File::open(CString::new(path).expect("a path has no NUL")).expect("the file can be read")
}

/// The emulator has loaded that file into the flash.
fn read_atlas(path: &str) -> Atlas {
    let length = open(path).metadata().expect("the file has a length").len() as usize;
    let charter = Charter::in_place(&board::charter_flash()[..length]);
    Atlas::new(Arc::new(charter.expect("the flash holds a charter's image")))
}

#[cortex_m_rt::entry]
fn main() -> ! {
    board::start();
    let words = semihosting::experimental::env::args::<512>().expect("the arguments are short");
    let [_, charter, tape] = Vec::from_iter((&words).flatten())[..] else { panic!("give IMAGE TAPE") };
    let (atlas, starting) = board::count_instructions(|| read_atlas(charter));
    let charter_bytes = board::held();

    let (checks, mut tape) = (Arc::new(Counted::default()), open(tape));
    let mut player = Player::new(Arc::new(atlas), checks.clone());
    let (mut instructions, mut longest_turn) = (0, 0);
    while let Some((now, entry)) =
        Entry::read(|buffer| tape.read_exact(buffer).is_ok()).expect("the tape is whole")
    {
        let (played, turn) = board::count_instructions(|| player.play(now, entry));
        played.expect("it does as it did in the simulator");
        (instructions, longest_turn) = (instructions + turn, turn.max(longest_turn));
    }

    let Counts { heard, sent, paid, taken } = player.counts;
    assert!(paid + taken > 0, "the tape holds no completed payment");
    println!("  {heard} frames heard, and {sent} sent as in the simulator, byte for byte");
    println!("  {paid} payments made, {taken} taken, {} signature checks", checks.0.load(Relaxed));
    println!(
        "  millions of instructions: {} for each payment, {} in the longest turn, {} to start",
        instructions / u64::from(paid + taken) / MILLION,
        longest_turn / MILLION,
        starting / MILLION
    );
    println!(
        "  kB: heap {} at its peak, of which the charter and the atlas {}; stack {}",
        board::take_peak() / 1000,
        charter_bytes / 1000,
        board::deepest_stack() / 1000
    );
    semihosting::process::exit(0)
}
