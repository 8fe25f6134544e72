//! Trains a model on a sample of texts, by gradient descent.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::array;
use core::cmp::Reverse;
use core::ops::RangeInclusive;

use harrow_base::Dice;
use hashbrown::HashMap;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::clues::{CLUES, END, Reading};
use crate::shape::*;
use crate::{BODY_BYTES_MAX, Model};

/// How much text a sample may have.
pub const SAMPLE_BYTES: RangeInclusive<usize> = 10_000..=20_000_000;
/// How many of the commonest clues pass the filter.
const FAMILIAR_CLUES: usize = 30_000;
/// A clue that is rarer teaches only the sample's own lines.
const FAMILIAR_COUNT_MIN: u32 = 6;
/// The size of a step at first. It falls evenly to zero as the training goes on.
const RATE: f32 = 0.04;
/// A short sample is read again until so much has been read, or so often.
const BYTES_READ: usize = 4_000_000;
const PASSES_MAX: usize = 8;
/// A fork's row is in every guess, so it takes smaller steps.
const FORK_RATE: f32 = 0.25;

/// Each byte of a line and its end, with the clues that come before it.
fn places(line: &[u8]) -> impl Iterator<Item = ([u64; CLUES], u8)> {
    let mut reading = Reading::default();
    line.iter().chain(&[END]).enumerate().map(move |(place, &byte)| {
        let clues = reading.clues(&line[..place]);
        reading.push(byte);
        (clues, byte)
    })
}

/// The bytes and the forks of a Huffman tree in which a letter's case is the last question.
fn grow_tree(lines: &[&[u8]]) -> (Vec<u8>, Vec<u8>) {
    let mut counts = [1_u64; 256];
    for &byte in lines.iter().flat_map(|line| line.iter().chain(&[END])) {
        counts[usize::from(byte.to_ascii_lowercase())] += 1;
    }
    let mut heap = BinaryHeap::new();
    for byte in (0..=u8::MAX).filter(|byte| !byte.is_ascii_uppercase()) {
        let tree = match byte {
            b'a'..=b'z' => (vec![byte, byte.to_ascii_uppercase()], vec![1]),
            _ => (vec![byte], vec![]),
        };
        heap.push(Reverse((counts[usize::from(byte)], tree)));
    }
    loop {
        let Reverse((right_count, right)) = heap.pop().expect("the heap is never emptied");
        let Some(Reverse((left_count, left))) = heap.pop() else { return right };
        let lefts = [vec![left.0.len() as u8], left.1, right.1].concat();
        heap.push(Reverse((left_count + right_count, ([left.0, right.0].concat(), lefts))));
    }
}

fn fill_filter(lines: &[&[u8]]) -> Vec<u8> {
    let mut counts = HashMap::<u64, u32>::new();
    for clue in lines.iter().flat_map(|line| places(line)).flat_map(|(clues, _)| clues) {
        *counts.entry(clue).or_default() += 1;
    }
    let mut ranked: Vec<_> = counts
        .into_iter()
        .filter(|it| it.1 >= FAMILIAR_COUNT_MIN)
        .map(|(clue, count)| (Reverse(count), clue))
        .collect();
    ranked.sort_unstable();
    let mut filter = vec![0; FILTER_BYTES];
    for (byte, bit) in ranked.iter().take(FAMILIAR_CLUES).map(|&(_, clue)| filter_bit(clue)) {
        filter[byte] |= bit;
    }
    filter
}

/// The model of `model.rs`, before its numbers are rounded.
struct Learner {
    rows: Vec<[f32; WIDTH]>,
    forks: Vec<[f32; WIDTH]>,
    weights: Vec<f32>,
}

/// Moves a number, but not past what a signed byte can hold.
fn nudge(number: &mut f32, step: f32, scale: i32) {
    let most = f32::from(i8::MAX) / scale as f32;
    *number = (*number + step).clamp(-most, most);
}

impl Learner {
    fn new() -> Self {
        let mut dice = Dice::seed_from_u64(1);
        let mut noise = |count, size: f32| {
            (0..count).map(|_| array::from_fn(|_| dice.random_range(-size..size))).collect()
        };
        Self { rows: noise(ROWS, 0.05), forks: noise(FORKS, 0.3), weights: vec![0.0; WEIGHTS] }
    }

    fn learn(&mut self, tree: Tree, clues: [u64; CLUES], byte: u8, rate: f32) {
        let (rank, rows) = (tree.rank(byte), clues.map(row));
        let hidden: [f32; WIDTH] =
            array::from_fn(|unit| rows.iter().map(|&row| self.rows[row][unit]).sum::<f32>().max(0.0));
        let mut blame = [0.0; WIDTH];
        tree.walk(|fork, first_right| {
            let (slots, own) = (clues.map(|clue| slot(clue, fork)), &mut self.forks[usize::from(fork)]);
            let log_odds = own.iter().zip(hidden).map(|(own, hidden)| own * hidden).sum::<f32>()
                + slots.iter().map(|&slot| self.weights[slot]).sum::<f32>();
            let chance = 1.0 / (1.0 + libm::expf(-log_odds.clamp(-LOG_ODDS_MAX as f32, LOG_ODDS_MAX as f32)));
            let step = rate * (f32::from(rank >= first_right) - chance);
            slots.into_iter().for_each(|slot| nudge(&mut self.weights[slot], step, ODDS_SCALE));
            for unit in 0..WIDTH {
                blame[unit] += if hidden[unit] > 0.0 { step * own[unit] } else { 0.0 };
                nudge(&mut own[unit], FORK_RATE * step * hidden[unit], ROW_SCALE);
            }
            rank >= first_right
        });
        for row in rows {
            self.rows[row].iter_mut().zip(blame).for_each(|(number, step)| nudge(number, step, ROW_SCALE));
        }
    }

    fn rounded(&self) -> Vec<u8> {
        let rows = self.rows.iter().chain(&self.forks).flatten().map(|number| number * ROW_SCALE as f32);
        let weights = self.weights.iter().map(|weight| weight * ODDS_SCALE as f32);
        rows.chain(weights).map(|number| (libm::roundf(number) as i8).cast_unsigned()).collect()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadSample {
    #[error("it has {0} bytes of text, which is too little to learn a language from: give at least {min}", min = SAMPLE_BYTES.start())]
    Short(usize),
    #[error("it has {0} bytes: keep it to {max}", max = SAMPLE_BYTES.end())]
    Long(usize),
    #[error(
        "line {0} is longer than a text can be: put one text on each line, of at most {BODY_BYTES_MAX} bytes"
    )]
    LongLine(usize),
}

/// The sample's texts, which are one to a line.
fn texts(sample: &str) -> Result<Vec<&[u8]>, BadSample> {
    if sample.len() > *SAMPLE_BYTES.end() {
        return Err(BadSample::Long(sample.len()));
    }
    let lines = sample.lines().flat_map(|line| line.split('\r')).map(|line| line.trim().as_bytes());
    if let Some(place) = lines.clone().position(|line| line.len() > BODY_BYTES_MAX) {
        return Err(BadSample::LongLine(place + 1));
    }
    let texts = Vec::from_iter(lines.filter(|line| !line.is_empty()));
    let size = texts.iter().map(|it| it.len()).sum();
    if size < *SAMPLE_BYTES.start() { Err(BadSample::Short(size)) } else { Ok(texts) }
}

impl Model {
    /// Whether it could be [trained](Self::train) on this.
    pub fn check_sample(sample: &str) -> Result<(), BadSample> {
        texts(sample).map(drop)
    }

    /// One sample always gives the same model.
    pub fn train(sample: &str) -> Result<Self, BadSample> {
        let mut lines = texts(sample)?;
        let ((bytes, lefts), filter, mut learner) = (grow_tree(&lines), fill_filter(&lines), Learner::new());
        let passes = (BYTES_READ / lines.iter().map(|it| it.len()).sum::<usize>()).clamp(1, PASSES_MAX);
        let mut dice = Dice::seed_from_u64(2);
        for pass in 0..passes {
            lines.shuffle(&mut dice);
            for (done, line) in (pass * lines.len()..).zip(&lines) {
                let rate = RATE * (1.0 - done as f32 / (passes * lines.len()) as f32);
                for (clues, byte) in places(line) {
                    learner.learn(
                        Tree { bytes: &bytes, lefts: &lefts },
                        familiar(clues, &filter),
                        byte,
                        rate,
                    );
                }
            }
        }
        Ok(Self::try_from([bytes, lefts, filter, learner.rounded()].concat())
            .expect("it has a model's shape"))
    }
}
