//! Handsets must understand each other, so these bytes change only with an upgrade step in the changelog.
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
    assert_pinned(&valley.run(1), &["c0000000115e3cdc9720370d92238e3f"]);
    valley.write(BOB, ANN, "Yes");
    assert_pinned(&valley.run(3600), &["c0000000194d2dad61ecac", "89bccd49b3"]);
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
            "f05a03901589163cd3",
            "f51ad909b7400000001675e19d2898",
            "ec59a34dd2b5",
            "f81b69ea3b8fd3",
            "8f9f9efe8b",
        ],
    );
}
