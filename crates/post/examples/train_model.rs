//! Trains the text model by gradient descent: `train_model LINES WEIGHTS`. See `model/README.md`.

#[path = "../src/compress/clues.rs"]
mod clues;
#[path = "../src/compress/shape.rs"]
mod shape;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::{array, env, fs, io};

use clues::{CLUES, END, Reading};
use harrow_base::Dice;
use rand::{Rng, SeedableRng};
use shape::*;

/// How many of the commonest clues pass the filter.
const FAMILIAR_CLUES: usize = 30_000;
/// The size of a step at first. It falls evenly to zero over one pass.
const RATE: f32 = 0.01;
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
    let mut ranked: Vec<_> = counts.into_iter().map(|(clue, count)| (Reverse(count), clue)).collect();
    ranked.sort_unstable();
    let mut filter = vec![0; FILTER_BYTES];
    for (byte, bit) in ranked.iter().take(FAMILIAR_CLUES).map(|&(_, clue)| filter_bit(clue)) {
        filter[byte] |= bit;
    }
    filter
}

/// The model of `src/compress/model.rs`, before its numbers are rounded.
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
            let chance = 1.0 / (1.0 + (-log_odds.clamp(-LOG_ODDS_MAX as f32, LOG_ODDS_MAX as f32)).exp());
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
        rows.chain(weights).map(|number| (number.round() as i8).cast_unsigned()).collect()
    }
}

fn main() -> io::Result<()> {
    let [_, input, output] = &env::args().collect::<Vec<_>>()[..] else {
        return Err(io::Error::other("usage: train_model LINES WEIGHTS"));
    };
    let text = fs::read_to_string(input)?;
    let lines: Vec<_> = text.lines().map(str::as_bytes).collect();
    let ((bytes, lefts), filter, mut learner) = (grow_tree(&lines), fill_filter(&lines), Learner::new());
    for (done, line) in lines.iter().enumerate() {
        let rate = RATE * (1.0 - done as f32 / lines.len() as f32);
        for (clues, byte) in places(line) {
            learner.learn(Tree { bytes: &bytes, lefts: &lefts }, familiar(clues, &filter), byte, rate);
        }
    }
    fs::write(output, [bytes, lefts, filter, learner.rounded()].concat())
}
