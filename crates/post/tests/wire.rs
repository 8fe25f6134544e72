//! Handsets that are years apart must understand each other, so these bytes must never change.
//! They pin the keys, the seal and the language model too.

mod valley;

use valley::{ANN, BOB, Sent, Valley};

fn hex(carried: &[Sent]) -> Vec<String> {
    carried.iter().map(|sent| sent.parcel.bytes.iter().map(|byte| format!("{byte:02x}")).collect()).collect()
}

#[test]
fn a_text_a_reply_with_its_ack_and_a_lone_ack() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Are you coming to the market tomorrow?");
    assert_eq!(hex(&valley.run(1)), ["02454aac27b73d4998d15772"]);
    valley.write(BOB, ANN, "Yes");
    assert_eq!(hex(&valley.run(3600)), ["04c382e1da4c73", "89bccd49b3"]);
}

#[test]
fn a_probe_a_challenge_a_proof_a_report_and_the_text_again() {
    let mut valley = Valley::new(0);
    valley.write(ANN, BOB, "Hello");
    valley.restart(ANN);
    valley.wait(1);
    valley.take_air();
    assert_eq!(
        hex(&valley.run(3600)),
        [
            "c93932450ea0",
            "e7811143e0197cdfe1",
            "f8d6c84dba00000000b91215227e3a",
            "d8b3469ba56a",
            "02e1b4d3a70d",
            "8f9f9efe8b"
        ]
    );
}
