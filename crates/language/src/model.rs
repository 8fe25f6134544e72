//! The odds of the next byte, in whole numbers only, so that every handset gets the very same ones.
//!
//! Each clue picks a row. The rows' sum, with negatives set to zero, is a hidden layer. The log-odds at a
//! fork are that layer times the fork's own row, plus one direct weight for each clue.

use alloc::borrow::Cow;
use alloc::vec::Vec;
use core::fmt;

use serde::{Deserialize, Serialize};

use super::clues::CLUES;
use super::shape::{
    FILTER_BYTES, FORKS, LOG_ODDS_MAX, MODEL_BYTES, ODDS_SCALE, ROW_SCALE, ROWS, Tree, WIDTH, familiar, row,
    slot,
};

/// A chance counts in these parts of one.
pub const CERTAIN: u32 = 1 << 16;

const ENGLISH: &[u8; MODEL_BYTES] = include_bytes!("../model/weights.bin");

/// A model of one language. Both ends of a text must hold the same. The default is the built-in one, of English.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Model(Cow<'static, [u8]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is no language model")]
pub struct NoModel;

impl Model {
    /// No bytes stand for the built-in model.
    pub fn from_bytes(bytes: Cow<'static, [u8]>) -> Result<Self, NoModel> {
        let is_sound = bytes.is_empty() || bytes.len() == MODEL_BYTES && Parts::of(&bytes).tree.is_whole();
        is_sound.then_some(Self(bytes)).ok_or(NoModel)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn parts(&self) -> Parts<'_> {
        Parts::of(if self.0.is_empty() { ENGLISH } else { &self.0 })
    }
}

impl TryFrom<Vec<u8>> for Model {
    type Error = NoModel;

    fn try_from(bytes: Vec<u8>) -> Result<Self, NoModel> {
        Self::from_bytes(bytes.into())
    }
}

impl fmt::Debug for Model {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(if self.0.is_empty() { "English" } else { "the exchange's own" })
    }
}

#[derive(Clone, Copy)]
pub struct Parts<'a> {
    pub tree: Tree<'a>,
    filter: &'a [u8],
    rows: &'a [[u8; WIDTH]],
    forks: &'a [[u8; WIDTH]],
    weights: &'a [u8],
}

impl<'a> Parts<'a> {
    fn of(model: &'a [u8]) -> Self {
        let (bytes, rest) = model.split_at(FORKS + 1);
        let (lefts, rest) = rest.split_at(FORKS);
        let (filter, rest) = rest.split_at(FILTER_BYTES);
        let (rows, rest) = rest.split_at(ROWS * WIDTH);
        let (forks, weights) = rest.split_at(FORKS * WIDTH);
        Self {
            tree: Tree { bytes, lefts },
            filter,
            rows: rows.as_chunks().0,
            forks: forks.as_chunks().0,
            weights,
        }
    }
}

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

/// The model's view of one place in a text.
pub struct Guess<'a> {
    model: Parts<'a>,
    clues: [u64; CLUES],
    hidden: [i16; WIDTH],
}

impl<'a> Guess<'a> {
    pub fn new(model: Parts<'a>, clues: [u64; CLUES]) -> Self {
        // These sums cannot overflow. Checking that they do not would keep them from running in parallel.
        let (clues, mut hidden) = (familiar(clues, model.filter), [0_i16; WIDTH]);
        for clue in clues {
            for (sum, &number) in hidden.iter_mut().zip(&model.rows[row(clue)]) {
                *sum = sum.wrapping_add(number.cast_signed().into());
            }
        }
        Self { model, clues, hidden: hidden.map(|sum| sum.max(0)) }
    }

    /// Never zero and never [`CERTAIN`].
    pub fn chance_of_right(&self, fork: u8) -> u32 {
        let pairs = self.hidden.iter().zip(&self.model.forks[usize::from(fork)]);
        let products = pairs.map(|(&hidden, &number)| i32::from(hidden) * i32::from(number.cast_signed()));
        let direct =
            self.clues.iter().map(|&clue| i32::from(self.model.weights[slot(clue, fork)].cast_signed()));
        let log_odds = products.fold(0, i32::wrapping_add) / (ROW_SCALE * ROW_SCALE / ODDS_SCALE)
            + direct.fold(0, i32::wrapping_add);
        let unlikely = u32::from(LOGISTIC[STEPS.min(log_odds.unsigned_abs() as usize)]);
        if log_odds < 0 { unlikely } else { CERTAIN - unlikely }
    }
}
