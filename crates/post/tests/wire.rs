//! Handsets that are years apart must understand each other, so these bytes must never change.
//! They pin the keys, the seal and the language model too.

mod valley;

use harrow_charter::HAS_REAL_CURVES;
use valley::{ANN, BOB, Sent, Valley};

/// Stand-in keys give other seals, of the same lengths.
#[track_caller]
fn assert_pinned(carried: &[Sent], pinned: &[&str]) {
    let hex = |sent: &Sent| sent.parcel.bytes.iter().map(|byte| format!("{byte:02x}")).collect();
    let carried: Vec<String> = carried.iter().map(hex).collect();
    if HAS_REAL_CURVES {
        assert_eq!(carried, pinned);
    }
    assert!(carried.iter().map(String::len).eq(pinned.iter().map(|hex| hex.len())), "{carried:?}");
}

#[test]
fn a_text_a_reply_with_its_ack_and_a_lone_ack() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Are you coming to the market tomorrow?");
    assert_pinned(&valley.run(1), &["c000000016620ac51a77d59b408a4729"]);
    valley.write(BOB, ANN, "Yes");
    assert_pinned(&valley.run(3600), &["c0000000196f47ae2ad91c", "89bccd49b3"]);
}

#[test]
fn a_probe_a_challenge_a_proof_a_report_and_the_text_again() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.restart(ANN);
    valley.wait(1);
    valley.take_air();
    assert_pinned(
        &valley.run(3600),
        &[
            "e49c99228750",
            "f3c088a1f00cbe6ff0",
            "f51ad909b740000000167335ff961a",
            "ec59a34dd2b5",
            "f81676154a6138",
            "8f9f9efe8b",
        ],
    );
}
