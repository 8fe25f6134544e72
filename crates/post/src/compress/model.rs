//! The odds of the next byte, in whole numbers only, so that every handset gets the very same ones.
//!
//! Each clue picks a row. The rows' sum, with negatives set to zero, is a hidden layer. The log-odds at a
//! fork are that layer times the fork's own row, plus one direct weight for each clue.

use super::clues::CLUES;
use super::shape::{
    FILTER_BYTES, FORKS, LOG_ODDS_MAX, ODDS_SCALE, ROW_SCALE, ROWS, Tree, WEIGHTS, WIDTH, familiar, row, slot,
};

/// A chance counts in these parts of one.
pub const CERTAIN: u32 = 1 << 16;

struct Model {
    tree: Tree<'static>,
    filter: &'static [u8],
    rows: &'static [[u8; WIDTH]],
    forks: &'static [[u8; WIDTH]],
    weights: &'static [u8],
}

static MODEL: Model = {
    let (bytes, rest) = include_bytes!("../../model/weights.bin").split_at(FORKS + 1);
    let (lefts, rest) = rest.split_at(FORKS);
    let (filter, rest) = rest.split_at(FILTER_BYTES);
    let (rows, rest) = rest.split_at(ROWS * WIDTH);
    let (forks, weights) = rest.split_at(FORKS * WIDTH);
    assert!(weights.len() == WEIGHTS, "the model has another shape: train it again");
    Model {
        tree: Tree { bytes, lefts },
        filter,
        rows: rows.as_chunks().0,
        forks: forks.as_chunks().0,
        weights,
    }
};

const STEPS: usize = (LOG_ODDS_MAX * ODDS_SCALE) as usize;

/// The chance that goes with each log-odds from zero down.
static LOGISTIC: [u16; STEPS + 1] = {
    /// e to the power of minus one step.
    const STEP: f64 = 0.969_233_234_476_344;
    let (mut table, mut odds, mut step) = ([0; STEPS + 1], 1.0, 0);
    while step <= STEPS {
        table[step] = (CERTAIN as f64 * odds / (1.0 + odds)) as u16;
        odds *= STEP;
        step += 1;
    }
    assert!(ODDS_SCALE == 32 && table[STEPS] > 0);
    table
};

pub fn tree() -> Tree<'static> {
    MODEL.tree
}

/// The model's view of one place in a text.
pub struct Guess {
    clues: [u64; CLUES],
    hidden: [i16; WIDTH],
}

impl Guess {
    pub fn new(clues: [u64; CLUES]) -> Self {
        // These sums cannot overflow. Checking that they do not would keep them from running in parallel.
        let (clues, mut hidden) = (familiar(clues, MODEL.filter), [0_i16; WIDTH]);
        for clue in clues {
            for (sum, &number) in hidden.iter_mut().zip(&MODEL.rows[row(clue)]) {
                *sum = sum.wrapping_add(number.cast_signed().into());
            }
        }
        Self { clues, hidden: hidden.map(|sum| sum.max(0)) }
    }

    /// Never zero and never [`CERTAIN`].
    pub fn chance_of_right(&self, fork: u8) -> u32 {
        let pairs = self.hidden.iter().zip(&MODEL.forks[usize::from(fork)]);
        let products = pairs.map(|(&hidden, &number)| i32::from(hidden) * i32::from(number.cast_signed()));
        let direct = self.clues.iter().map(|&clue| i32::from(MODEL.weights[slot(clue, fork)].cast_signed()));
        let log_odds = products.fold(0, i32::wrapping_add) / (ROW_SCALE * ROW_SCALE / ODDS_SCALE)
            + direct.fold(0, i32::wrapping_add);
        let unlikely = u32::from(LOGISTIC[STEPS.min(log_odds.unsigned_abs() as usize)]);
        if log_odds < 0 { unlikely } else { CERTAIN - unlikely }
    }
}
