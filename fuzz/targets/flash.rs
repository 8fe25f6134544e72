//! The pocket handset's store keeps what it has confirmed, through any mixture of power cuts, wear and spoilt bytes.
#![no_main]

#[path = "../../crates/pocket/tests/pocket/chip.rs"]
mod chip;
#[path = "../../crates/pocket/tests/pocket/ordeal.rs"]
mod ordeal;

libfuzzer_sys::fuzz_target!(|script: &[u8]| ordeal::play(script));
