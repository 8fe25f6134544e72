//! Saved receipts must verify for ever, so the example in `docs/protocol.md` pins what is signed and how it is written.

use harrow_charter::Directory;
use harrow_charter::signature::Pairings;
use harrow_ledger::papers::{Batch, Certificate, Deed, Mark, Objections, Order, Reason, Stamp, Tally, Wire};
use harrow_ledger::rules::Objection;

use crate::exchange::*;

const PROTOCOL: &str = include_str!("../../../../docs/protocol.md");
const DIRECTORY: &str = include_str!("../../../../docs/protocol-example.json");

fn example() -> Certificate {
    let charter = charter();
    let plain = |payer, seq, deed| Order { payer, seq, deed, mark: None, all_receipted: true };
    let pay = |payee, sum| Deed::Pay { payee, amount: amount(sum) };
    let mark = Some(Mark { random: 0xdead_beef, is_guest: true });
    let orders = vec![
        plain(ANN, 7, pay(VENDOR, 1250)),
        plain(BEN, 0, pay(VENDOR, 99_999)),
        Order { mark, all_receipted: false, ..plain(DAN, 41, Deed::Void(Reason::Released)) },
    ];
    let batch = Batch { ward: charter.member(ANN).ward, stamp: Stamp(4500), round: 0, orders };
    let mut tally = Tally::default();
    for seat in [0, 1, 2, 4, 6] {
        let objections = if seat == 2 { [(1, Objection::Funds)].into() } else { Objections::new() };
        tally.sign(&batch, seat, objections, &relay_secret(charter.witnesses(ANN)[seat]), &charter);
    }
    Certificate { batch, tally }
}

#[test]
#[cfg_attr(feature = "stand-in", ignore = "it pins the bytes of real keys or signatures")]
fn the_documented_certificate_is_the_one_that_witnesses_make() {
    let (charter, certificate) = (charter(), example());
    let bytes = certificate.to_bytes(&charter);
    let order = certificate.batch.orders[0].claim(0, &charter).message;
    let document: String = PROTOCOL.split_whitespace().collect();
    let shown = [hex::encode(&bytes), hex::encode(certificate.batch.digest()), hex::encode(order)];
    assert!(shown.iter().all(|it| document.contains(it)), "the document does not show {shown:#?}");

    assert_eq!(Certificate::from_bytes(&bytes, &charter), Ok(certificate.clone()));
    assert!(certificate.is_genuine(&charter, &Pairings));
    assert_eq!(Vec::from_iter(certificate.certified().map(|(place, _)| place)), [0, 2]);
}

#[test]
#[cfg_attr(feature = "stand-in", ignore = "it pins the bytes of real keys or signatures")]
fn the_documented_directory_is_the_one_that_is_exported() {
    let exported = serde_json::to_string_pretty(&Directory::of(&charter())).unwrap();
    assert!(DIRECTORY.trim() == exported, "it should be:\n{exported}\n");
}

#[test]
fn no_flipped_bit_makes_a_certificate_prove_anything_else() {
    let (charter, genuine) = (charter(), example());
    let bytes = genuine.to_bytes(&charter);
    for bit in 0..bytes.len() * 8 {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 0x80 >> (bit % 8);
        if let Ok(other) = Certificate::from_bytes(&flipped, &charter) {
            assert!(other == genuine || !other.is_genuine(&charter, &Pairings), "bit {bit}");
        }
    }
}
