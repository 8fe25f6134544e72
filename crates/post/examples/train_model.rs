//! Trains the text model. See `model/README.md`.

#[path = "../src/compress/clues.rs"]
mod clues;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use clues::{CLUES, END, Reading, row, slot};
use harrow_base::Dice;
use rand::{Rng, SeedableRng};

fn knob(name: &str, default: f32) -> f32 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

type Path = Vec<(u8, bool)>;

fn tree(lines: &[&[u8]]) -> Vec<Path> {
    let mut counts = [1u64; 256];
    for &byte in lines.iter().flat_map(|line| line.iter().chain(&[END])) {
        counts[usize::from(byte.to_ascii_lowercase())] += 1;
    }
    let mut paths = vec![Path::new(); 256];
    let mut forks = 0u8..;
    let mut join = |left: Vec<u8>, right: Vec<u8>| {
        let fork = forks.next().unwrap();
        for (side, bit) in [(&left, false), (&right, true)] {
            side.iter().for_each(|&byte| paths[usize::from(byte)].insert(0, (fork, bit)));
        }
        [left, right].concat()
    };
    let mut heap = BinaryHeap::new();
    for byte in (0..=255u8).filter(|byte| !byte.is_ascii_uppercase()) {
        let bytes = if byte.is_ascii_lowercase() {
            join(vec![byte], vec![byte.to_ascii_uppercase()])
        } else {
            vec![byte]
        };
        heap.push(Reverse((counts[usize::from(byte)], bytes)));
    }
    while let (Some(Reverse(left)), Some(Reverse(right))) = (heap.pop(), heap.pop()) {
        heap.push(Reverse((left.0 + right.0, join(left.1, right.1))));
    }
    paths
}

struct Model<const WIDTH: usize> {
    rows: Vec<[f32; WIDTH]>,
    forks: Vec<[f32; WIDTH]>,
    weights: Vec<f32>,
    row_clues: u32,
    weight_clues: u32,
    dropout: f32,
    familiar: Vec<bool>,
}

impl<const WIDTH: usize> Model<WIDTH> {
    /// Returns the line's cost in bits.
    fn learn(&mut self, line: &[u8], paths: &[Path], rate: f32, dice: &mut Dice) -> f32 {
        let (mut reading, mut bits) = (Reading::default(), 0.0);
        let (mut rows, mut direct, mut slots) = (Vec::new(), Vec::new(), Vec::new());
        for (place, &byte) in line.iter().chain(&[END]).enumerate() {
            let mut clues = reading.clues(&line[..place]);
            for (kind, clue) in clues.iter_mut().enumerate() {
                if !self.familiar[row(clue.rotate_left(32), self.familiar.len())] {
                    *clue = (kind as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                }
            }
            let mask = if rate > 0.0 && dice.random::<f32>() < self.dropout { !0x3e0 } else { !0 };
            rows.clear();
            rows.extend(
                (0..CLUES)
                    .filter(|k| (self.row_clues & mask) >> k & 1 == 1)
                    .map(|k| row(clues[k], self.rows.len())),
            );
            direct.clear();
            direct.extend((0..CLUES).filter(|k| (self.weight_clues & mask) >> k & 1 == 1).map(|k| clues[k]));
            let mut hidden = [0.0; WIDTH];
            for &row in &rows {
                (0..WIDTH).for_each(|i| hidden[i] += self.rows[row][i]);
            }
            hidden = hidden.map(|sum: f32| sum.max(0.0));
            let mut blame = [0.0; WIDTH];
            for &(fork, bit) in &paths[usize::from(byte)] {
                slots.clear();
                slots.extend(direct.iter().map(|&clue| slot(clue, fork, self.weights.len())));
                let out = &mut self.forks[usize::from(fork)];
                let mut lanes = [0.0f32; 8];
                (0..WIDTH).for_each(|i| lanes[i % 8] += out[i] * hidden[i]);
                let logit =
                    lanes.iter().sum::<f32>() + slots.iter().map(|&slot| self.weights[slot]).sum::<f32>();
                let one = 1.0 / (1.0 + (-logit.clamp(-11.0, 11.0)).exp());
                bits -= if bit { one } else { 1.0 - one }.log2();
                let step = rate * (f32::from(bit) - one);
                for &slot in &slots {
                    self.weights[slot] = (self.weights[slot] + step).clamp(-3.96, 3.96);
                }
                for i in 0..WIDTH {
                    blame[i] += step * out[i];
                    out[i] = (out[i] + 0.25 * step * hidden[i]).clamp(-1.98, 1.98);
                }
            }
            (0..WIDTH).for_each(|i| blame[i] = if hidden[i] > 0.0 { blame[i] } else { 0.0 });
            for &row in &rows {
                let row = &mut self.rows[row];
                (0..WIDTH).for_each(|i| row[i] = (row[i] + blame[i]).clamp(-1.98, 1.98));
            }
            reading.push(byte);
        }
        bits
    }
}

fn run<const WIDTH: usize>() {
    let files: Vec<Vec<u8>> = std::env::args().skip(1).map(|path| std::fs::read(path).unwrap()).collect();
    let lines: Vec<Vec<&[u8]>> =
        files.iter().map(|file| file.trim_ascii_end().split(|&byte| byte == b'\n').collect()).collect();
    let paths = tree(&lines[0]);
    let mut dice = Dice::seed_from_u64(1);
    let mut noise = |count: usize, size: f32| -> Vec<[f32; WIDTH]> {
        (0..count).map(|_| std::array::from_fn(|_| dice.random_range(-size..size))).collect()
    };
    let rows = knob("ROWS", 4096.0) as usize;
    let mut counts = std::collections::HashMap::<u64, u32>::new();
    for line in &lines[0][..lines[0].len() / 2] {
        let mut reading = Reading::default();
        for (place, &byte) in line.iter().chain(&[END]).enumerate() {
            reading.clues(&line[..place]).into_iter().for_each(|clue| *counts.entry(clue).or_default() += 1);
            reading.push(byte);
        }
    }
    let mut counts: Vec<_> = counts.into_iter().map(|(clue, count)| (Reverse(count), clue)).collect();
    counts.sort_unstable();
    let mut familiar = vec![false; knob("FILTER", 30_000.0) as usize * 8];
    for (_, clue) in counts.iter().take(knob("FAMILIAR", 30_000.0) as usize) {
        let bit = row(clue.rotate_left(32), familiar.len());
        familiar[bit] = true;
    }
    let mut model = Model {
        familiar,
        rows: noise(rows, 0.05),
        forks: noise(255, 0.3),
        weights: vec![
            0.0;
            knob("BYTES", 290_000.0) as usize
                - knob("FILTER", 30_000.0) as usize
                - (rows + 255) * WIDTH
        ],
        row_clues: knob("ROW_CLUES", 8191.0) as u32,
        weight_clues: knob("WEIGHT_CLUES", 8191.0) as u32,
        dropout: knob("DROPOUT", 0.0),
    };
    let (steps, rate) = (knob("EPOCHS", 1.0) as usize * lines[0].len(), knob("RATE", 0.01));
    for (step, line) in lines[0].iter().cycle().take(steps).enumerate() {
        model.learn(line, &paths, rate * (1.0 - step as f32 / steps as f32), &mut dice);
    }
    for lines in &lines {
        let lines = &lines[..lines.len().min(30_000)];
        let bits: f64 = lines.iter().map(|line| f64::from(model.learn(line, &paths, 0.0, &mut dice))).sum();
        print!("{:.2} ", bits / 8.0 / lines.len() as f64);
    }
    println!("bytes a text");
}

fn main() {
    match knob("WIDTH", 32.0) as usize {
        0 => run::<0>(),
        16 => run::<16>(),
        32 => run::<32>(),
        _ => run::<64>(),
    }
}
