//! The size and layout of the model.
//!
//! A model holds, in this order: the tree's bytes and its forks, the filter of familiar
//! clues, the clues' rows, the forks' rows, and the direct weights. Rows and weights are signed bytes.

use super::clues::CLUES;

pub const FORKS: usize = 255;
pub const FILTER_BYTES: usize = 30_000;
/// How many numbers the hidden layer has.
pub const WIDTH: usize = 32;
pub const ROWS: usize = 4096;
pub const WEIGHTS: usize = 120_000;
pub const MODEL_BYTES: usize = 2 * FORKS + 1 + FILTER_BYTES + (ROWS + FORKS) * WIDTH + WEIGHTS;

/// A row's numbers count in these parts of one.
pub const ROW_SCALE: i32 = 64;
/// A direct weight, and so a log-odds, counts in these parts of one.
pub const ODDS_SCALE: i32 = 32;
/// No guess is surer than these natural log-odds.
pub const LOG_ODDS_MAX: i32 = 11;

/// A Huffman tree, which turns a byte into a few questions of yes or no.
#[derive(Clone, Copy)]
pub struct Tree<'a> {
    /// The leaves, left to right.
    pub bytes: &'a [u8],
    /// How many leaves lie left of each fork. A fork comes before its left side, and that before its right.
    pub lefts: &'a [u8],
}

impl Tree<'_> {
    /// Whether every byte is a leaf, and every fork has leaves on both sides.
    pub fn is_whole(&self) -> bool {
        (0..=u8::MAX).all(|byte| self.bytes.contains(&byte)) && forks_are_sound(self.lefts)
    }

    pub fn rank(&self, byte: u8) -> usize {
        self.bytes.iter().position(|&leaf| leaf == byte).expect("every byte is a leaf")
    }

    /// Goes down to a leaf. `goes_right` is given each fork, and the rank of the first leaf to its right.
    pub fn walk(&self, mut goes_right: impl FnMut(u8, usize) -> bool) -> u8 {
        let (mut fork, mut first, mut end) = (0, 0, self.bytes.len());
        while end - first > 1 {
            let left = usize::from(self.lefts[fork]);
            if goes_right(fork as u8, first + left) {
                (fork, first) = (fork + left, first + left);
            } else {
                (fork, end) = (fork + 1, first + left);
            }
        }
        self.bytes[first]
    }
}

/// Those of a tree with one leaf more.
fn forks_are_sound(lefts: &[u8]) -> bool {
    let Some((&left, rest)) = lefts.split_first() else { return true };
    let sides = usize::from(left).checked_sub(1).and_then(|forks| rest.split_at_checked(forks));
    sides.is_some_and(|(left, right)| forks_are_sound(left) && forks_are_sound(right))
}

/// The byte and the bit of the filter that say whether training met this clue often.
pub fn filter_bit(clue: u64) -> (usize, u8) {
    let bit = pick(clue << 32, 8 * FILTER_BYTES);
    (bit / 8, 1 << (bit % 8))
}

/// Puts "something unfamiliar" in place of each clue that is. Its own weights would be other clues' noise.
pub fn familiar(mut clues: [u64; CLUES], filter: &[u8]) -> [u64; CLUES] {
    for (clue, kind) in clues.iter_mut().zip(1..) {
        let (byte, bit) = filter_bit(*clue);
        if filter[byte] & bit == 0 {
            *clue = scatter(kind);
        }
    }
    clues
}

pub fn row(clue: u64) -> usize {
    pick(clue, ROWS)
}

/// The direct weight that a clue has at one fork.
pub fn slot(clue: u64, fork: u8) -> usize {
    pick(scatter(clue ^ u64::from(fork)), WEIGHTS)
}

fn pick(hash: u64, count: usize) -> usize {
    (((hash >> 32) * count as u64) >> 32) as usize
}

fn scatter(value: u64) -> u64 {
    value.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
