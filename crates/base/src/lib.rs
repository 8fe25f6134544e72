//! Time, bits, disks and chance, as the state machines see them.
//!
//! No machine reads a clock, a disk or a random source. A driver hands these in as plain values.
#![no_std]

extern crate alloc;

pub mod bits;
pub mod disk;
pub mod radio;
mod time;

pub use core::time::Duration;
pub use time::Time;

/// A machine's only source of chance. The driver seeds it afresh at every start.
pub type Dice = rand_chacha::ChaCha8Rng;

/// A client's own number for a payment or a text. Asking twice under one number does the thing once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub struct RequestId(pub u64);

/// What a node knows of its own past when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// The first start of a node whose keys have never been used. It has sent and promised nothing. Real set-up
    /// never gives this. It spares the demo and some tests the wait for a duty budget and for catching up.
    Founding,
    /// Any other start. The disk may be current, old or empty, and the node cannot tell which.
    Restart,
}

pub static KNOBS: [core::sync::atomic::AtomicU32; 64] = [const { core::sync::atomic::AtomicU32::new(u32::MAX) }; 64];
pub fn knob(index: usize, default: f32) -> f32 {
    match KNOBS[index].load(core::sync::atomic::Ordering::Relaxed) {
        u32::MAX => default,
        bits => f32::from_bits(bits),
    }
}
pub static NOW: core::sync::atomic::AtomicU64 = core::sync::atomic::AtomicU64::new(0);
pub static TRACE: core::sync::atomic::AtomicBool = core::sync::atomic::AtomicBool::new(false);
pub extern crate std;
pub static COUNTS: std::sync::Mutex<alloc::collections::BTreeMap<(&'static str, u32), (u64, f64)>> = std::sync::Mutex::new(alloc::collections::BTreeMap::new());
pub fn count(name: &'static str, sub: u32, value: f64) {
    let mut counts = COUNTS.lock().unwrap();
    let entry = counts.entry((name, sub)).or_default();
    entry.0 += 1;
    entry.1 += value;
}
#[macro_export]
macro_rules! trace {
    ($($arg:tt)*) => { if $crate::TRACE.load(core::sync::atomic::Ordering::Relaxed) { $crate::std::print!("{:.2} ", $crate::NOW.load(core::sync::atomic::Ordering::Relaxed) as f64 / 1e6); $crate::std::println!($($arg)*) } };
}
pub static TAKEN: std::sync::Mutex<alloc::collections::BTreeSet<(u64, u16)>> = std::sync::Mutex::new(alloc::collections::BTreeSet::new());
