//! Saved receipts must verify for ever, so the example in `docs/certificates.md` pins what is signed and how it is written.

use harrow_charter::signature::{Pairings, Signature};
use harrow_charter::{Charter, MemberId, SEATS, WardId};
use harrow_ledger::papers::{
    Batch, Certificate, Deed, Mark, Objections, Order, PaidFor, Reason, SaleNumber, Stamp, Tally, Wire,
};
use harrow_ledger::rules::Objection;

use crate::exchange::*;

// Stand-in keys and signatures have other bytes.
#[cfg(not(feature = "stand-in"))]
const PROTOCOL: &str = include_str!("../../../../docs/certificates.md");
#[cfg(not(feature = "stand-in"))]
const DIRECTORY: &str = include_str!("../../../../docs/protocol-example.json");

fn example() -> Certificate {
    let charter = charter();
    let plain = |payer, seq, deed| Order::plain(payer, seq, deed);
    let pay = |payee, sum| Deed::Pay { payee, amount: amount(sum) };
    let mark = Some(Mark { random: 0xdead_beef, is_guest: true, is_legacy: true, is_derived: false });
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
#[cfg(not(feature = "stand-in"))]
fn the_documented_certificate_is_the_one_that_witnesses_make() {
    let (charter, certificate) = (charter(), example());
    let bytes = certificate.to_stored(&charter);
    let order = certificate.batch.orders[0].claim(0, &charter).message;
    let document: String = PROTOCOL.split_whitespace().collect();
    let shown = [hex::encode(&bytes), hex::encode(certificate.batch.digest()), hex::encode(order)];
    assert!(shown.iter().all(|it| document.contains(it)), "the document does not show {shown:#?}");

    assert_eq!(Certificate::from_stored(&bytes, &charter), Ok(certificate.clone()));
    assert!(certificate.is_genuine(&charter, &Pairings));
    assert_eq!(Vec::from_iter(certificate.certified().map(|(place, _)| place)), [0, 2]);
}

#[test]
#[cfg(not(feature = "stand-in"))]
fn the_documented_directory_is_the_one_that_is_exported() {
    let exported = serde_json::to_string_pretty(&harrow_charter::Directory::of(&charter())).unwrap();
    assert!(DIRECTORY.trim() == exported, "it should be:\n{exported}\n");
}

#[test]
fn no_flipped_bit_makes_a_certificate_prove_anything_else() {
    let (charter, genuine) = (charter(), example());
    let forms = [genuine.to_bytes(&charter), genuine.to_stored(&charter)];
    for (bytes, read) in forms.into_iter().zip([Certificate::from_bytes, Certificate::from_stored]) {
        assert_eq!(read(&bytes, &charter).as_ref(), Ok(&genuine));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 0x80 >> (bit % 8);
            if let Ok(other) = read(&flipped, &charter) {
                assert!(other == genuine || !other.is_genuine(&charter, &Pairings), "bit {bit}");
            }
        }
    }
}

/// Certificates that between them take every branch of the stored encoding. Their signatures are not real.
fn assortment(charter: &Charter, is_extended: bool) -> impl Iterator<Item = Certificate> {
    let mut stream = blake3::Hasher::new().finalize_xof();
    let mut below = move |limit: usize| {
        let mut bytes = [0; 8];
        stream.fill(&mut bytes);
        (u64::from_be_bytes(bytes) % limit as u64) as usize
    };
    let members = charter.members.len();
    (0..1000).map(move |_| {
        let ward = WardId::at(below(charter.wards.len()));
        let (size, stall, is_plain) = (1 << below(24), below(members), below(2) == 0);
        let (payers, mut orders) = (&charter.ward(ward).members, Vec::new());
        for &payer in payers[below(payers.len())..].iter().step_by(1 + below(9)).take(1 + below(16)) {
            for seq in (below(size) as u32..).take(1 + below(4)) {
                let sum = amount((below(size) * [1, 10, 100][below(3)]) as u64);
                let deed = match if is_plain { 0 } else { below(6) } {
                    0..4 => Deed::Pay { payee: MemberId::at((stall + below(8)) % members), amount: sum },
                    4 => Deed::Void([Reason::Refused, Reason::Released, Reason::Fence][below(3)]),
                    _ => Deed::Heed { amendment: below(size) as u32, limit: sum },
                };
                let is_legacy = !is_extended;
                let mark = Mark {
                    random: below(usize::MAX) as u32,
                    is_guest: below(2) == 0,
                    is_legacy,
                    is_derived: false,
                };
                let mark = (!is_plain && below(3) == 0).then_some(mark);
                let mut order =
                    Order { mark, all_receipted: below(2) == 0, ..Order::plain(payer, seq, deed) };
                if !is_legacy {
                    order.round = [0, 1, below(1 << 16) as u16][below(3)];
                    match below(4) {
                        0 => order.deed = Deed::Claim,
                        1 if order.payment().is_some() => {
                            order.paid_for = PaidFor::Sale(SaleNumber(below(1 << 16) as u64))
                        }
                        2 if order.payment().is_some() => {
                            order.paid_for = PaidFor::Refund(below(usize::MAX) as u32)
                        }
                        _ => {}
                    }
                }
                orders.push(order);
            }
        }
        let mut tally = Tally { signature: Signature([below(256) as u8; _]), ..Tally::default() };
        for seat in (0..SEATS).skip(below(3)).take(5 + below(3)) {
            let kinds = [Objection::Settled, Objection::Behind, Objection::Funds, Objection::Locked];
            let objections = (3..below(7)).map(|_| (below(orders.len()) as u8, kinds[below(4)]));
            tally.votes.insert(seat, objections.collect());
        }
        let (stamp, round) = (Stamp(below(size) as u32), [0, 0, 1, 4096][below(4)]);
        Certificate { batch: Batch { ward, stamp, round, orders }, tally }
    })
}

fn hash_of_stored(is_extended: bool) -> String {
    let (charter, mut hasher) = (Exchange::with_neighbours(75).charter, blake3::Hasher::new());
    for certificate in assortment(&charter, is_extended) {
        let bytes = certificate.to_stored(&charter);
        assert_eq!(Certificate::from_stored(&bytes, &charter), Ok(certificate));
        hasher.update(&bytes);
    }
    hasher.finalize().to_string()
}

/// Tills and their owners hold these bytes for good. If this fails, mend the code and leave the hash alone.
#[test]
fn the_stored_encoding_of_certificates_never_changes() {
    assert_eq!(hash_of_stored(false), "d2715f3324490279af6cfa66adb804fee0c3b39376439495a22e0f412e98f0f5");
}

#[test]
fn nor_does_that_of_extended_orders() {
    assert_eq!(hash_of_stored(true), "8ce8d110fa0ac9d01c0ca71a80e2257ece6ecb837fd523ea47adb019242d872b");
}

#[test]
fn that_a_mark_is_derived_is_signed_and_stored() {
    let (charter, plain) = (charter(), Order::plain(ANN, 0, Deed::Pay { payee: BEN, amount: amount(5) }));
    let orders = vec![Order { mark: Some(Mark::new(7)), ..plain }];
    let batch = Batch { ward: charter.member(ANN).ward, stamp: Stamp(1), round: 0, orders };
    let drawn = Certificate { batch, tally: Tally::default() };
    let mut derived = drawn.clone();
    derived.batch.orders[0].mark = Some(Mark { is_derived: true, ..Mark::new(7) });
    assert_ne!(drawn.batch.digest(), derived.batch.digest());
    assert_eq!(Certificate::from_stored(&derived.to_stored(&charter), &charter), Ok(derived));
}
