//! A few bytes that tell a peer just how two long logs differ.
//!
//! Each record has a name of 24 bits, and a *sketch* is the sums of the names' odd powers in GF(2^24): the
//! PinSketch of Dodis, Ostrovsky, Reyzin and Smith. What two logs share cancels when their sketches are added.
//! If fewer names are left than there are sums, they are the roots of a polynomial that the sums give away.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use crate::papers::Reference;

/// x^24 + x^4 + x^3 + x + 1.
const MODULUS: u32 = 0x100_001b;

pub fn sketch(names: impl IntoIterator<Item = Reference>, length: usize) -> Vec<Reference> {
    let mut sums = vec![0; length];
    for name in names.into_iter().map(element) {
        let (mut power, square) = (name, times(name, name));
        for sum in &mut sums {
            *sum ^= power;
            power = times(power, square);
        }
    }
    sums.into_iter().map(|sum| Reference([(sum >> 16) as u8, (sum >> 8) as u8, sum as u8])).collect()
}

/// Those of our names that the log behind `theirs` lacks. `None` if the sketch is too short to tell.
pub fn lacking(theirs: &[Reference], ours: &[Reference]) -> Option<BTreeSet<Reference>> {
    // A sketch that is longer than its log gives the whole log away, however different ours may be.
    if let Some(held) = Roots::of(theirs.iter().copied().map(number).collect()) {
        // Where two of our records share a name, it may hold only one of them.
        let mut met = BTreeSet::new();
        return Some(ours.iter().copied().filter(|&name| !held.contain(name) || !met.insert(name)).collect());
    }
    let own = sketch(ours.iter().copied(), theirs.len());
    let differing = Roots::of(theirs.iter().zip(own).map(|(&a, b)| number(a) ^ number(b)).collect())?;
    Some(ours.iter().copied().filter(|&name| differing.contain(name)).collect())
}

/// A polynomial, from its highest power down.
struct Roots(Vec<u32>);

impl Roots {
    /// By Berlekamp and Massey's method, in the form that needs no division. The last sum is only a check, so
    /// too many names pass for few enough about once in 2^24 times.
    fn of(odd_sums: Vec<u32>) -> Option<Self> {
        let mut sums: Vec<u32> = Vec::new();
        for (place, &odd) in odd_sums.iter().enumerate() {
            sums.push(odd);
            sums.push(times(sums[place], sums[place]));
        }
        let (mut current, mut earlier, mut earlier_error, mut since) = (vec![1], vec![1], 1, 1);
        for step in 0..sums.len() {
            let terms = current.iter().zip(sums[..=step].iter().rev());
            let error = terms.fold(0, |error, (&factor, &sum)| error ^ times(factor, sum));
            if error != 0 {
                let mut next: Vec<_> = current.iter().map(|&factor| times(factor, earlier_error)).collect();
                next.resize(next.len().max(earlier.len() + since), 0);
                for (factor, &old) in next[since..].iter_mut().zip(&earlier) {
                    *factor ^= times(old, error);
                }
                if next.len() > current.len() {
                    (earlier, earlier_error, since) = (current, error, 0);
                }
                current = next;
            }
            since += 1;
        }
        (current.len() <= odd_sums.len()).then_some(Self(current))
    }

    fn contain(&self, name: Reference) -> bool {
        self.0.iter().fold(0, |value, &factor| times(value, element(name)) ^ factor) == 0
    }
}

fn number(Reference([a, b, c]): Reference) -> u32 {
    u32::from_be_bytes([0, a, b, c])
}

/// Zero would leave no trace in a sum.
fn element(name: Reference) -> u32 {
    number(name).max(1)
}

fn times(one: u32, other: u32) -> u32 {
    (0..24)
        .rev()
        .fold(0, |product, bit| (product << 1) ^ ((product >> 23) * MODULUS) ^ ((other >> bit & 1) * one))
}

#[test]
fn a_name_that_two_of_our_records_share_is_lacking_in_a_short_log_that_has_one_of_them() {
    let [shared, once, other] = [1, 2, 3].map(|byte| Reference([byte; 3]));
    let lacking = lacking(&sketch([shared, once], 3), &[shared, once, shared, other]);
    assert_eq!(lacking, Some([shared, other].into()));
}
