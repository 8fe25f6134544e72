//! Compression for short texts: a small language model drives an arithmetic coder.
//!
//! The result is a binary fraction, so zeros at its end mean nothing and the seal drops them to the bit.
//! `model/README.md` says what the built-in model was trained on.
#![no_std]

extern crate alloc;

mod clues;
mod coder;
mod model;
mod shape;
mod training;

use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::bits::Malformed;

use clues::{END, Reading};
use coder::{Decoder, Encoder};
use model::{CERTAIN, Guess, Parts};
pub use model::{Model, NoModel};
pub use training::{BadSample, SAMPLE_BYTES};

/// Of a text, as UTF-8.
pub const BODY_BYTES_MAX: usize = 1000;

/// A body that the model would lengthen goes as plain bytes. That costs it 6 bits, and the others 0.02.
const CHANCE_OF_PLAIN: u32 = CERTAIN / 64;

/// At most one byte longer than `body`.
pub fn compress(body: &str, model: &Model) -> Vec<u8> {
    let modelled = modelled(body.as_bytes(), model.parts());
    if modelled.len() <= body.len() { modelled } else { plain(body.as_bytes()) }
}

pub fn expand(packed: &[u8], model: &Model) -> Result<String, Malformed> {
    let (mut decoder, model) = (Decoder::new(packed), model.parts());
    let is_plain = decoder.take(CHANCE_OF_PLAIN);
    let (mut reading, mut body) = (Reading::default(), Vec::new());
    while body.len() <= BODY_BYTES_MAX {
        let byte = if is_plain {
            !(0..8).fold(0, |byte, _| byte << 1 | u8::from(decoder.take(CERTAIN / 2)))
        } else {
            let guess = Guess::new(model, reading.clues(&body));
            model.tree.walk(|fork, _| decoder.take(guess.chance_of_right(fork)))
        };
        if byte == END {
            return String::from_utf8(body).map_err(|_| Malformed);
        }
        reading.push(byte);
        body.push(byte);
    }
    Err(Malformed)
}

fn modelled(body: &[u8], model: Parts) -> Vec<u8> {
    let (mut encoder, mut reading) = (Encoder::new(), Reading::default());
    encoder.put(false, CHANCE_OF_PLAIN);
    for (place, &byte) in body.iter().chain(&[END]).enumerate() {
        let (guess, rank) = (Guess::new(model, reading.clues(&body[..place])), model.tree.rank(byte));
        model.tree.walk(|fork, first_right| {
            encoder.put(rank >= first_right, guess.chance_of_right(fork));
            rank >= first_right
        });
        reading.push(byte);
    }
    encoder.finish()
}

/// Each bit is flipped, which makes the end all zeros and so free.
fn plain(body: &[u8]) -> Vec<u8> {
    let mut encoder = Encoder::new();
    encoder.put(true, CHANCE_OF_PLAIN);
    for &byte in body.iter().chain(&[END]) {
        (0..8).rev().for_each(|bit| encoder.put(byte >> bit & 1 == 0, CERTAIN / 2));
    }
    encoder.finish()
}
