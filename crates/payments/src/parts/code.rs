//! A Reed-Solomon code over GF(256). Each column of bytes is a polynomial, and a part holds their values at its index.
//! The first parts are the data itself, and any that many different parts give it back.

use alloc::vec;
use alloc::vec::Vec;

/// The powers of 2 modulo x⁸ + x⁴ + x³ + x² + 1, twice over so that two logarithms can be added.
const POWERS: [u8; 510] = {
    let (mut powers, mut at) = ([1u8; 510], 1);
    while at < powers.len() {
        powers[at] = powers[at - 1] << 1 ^ if powers[at - 1] >= 0x80 { 0x1d } else { 0 };
        at += 1;
    }
    powers
};

const LOGS: [u8; 256] = {
    let (mut logs, mut at) = ([0; 256], 0);
    while at < 255 {
        logs[POWERS[at] as usize] = at as u8;
        at += 1;
    }
    logs
};

/// The part at `index`, by Lagrange's formula, from parts of one length at different indices.
pub fn interpolate(known: &[(u8, &[u8])], index: u8) -> Vec<u8> {
    if let Some((_, bytes)) = known.iter().find(|(at, _)| *at == index) {
        return bytes.to_vec();
    }
    let log = |value: u8| usize::from(LOGS[usize::from(value)]);
    let mut part = vec![0; known[0].1.len()];
    for &(at, bytes) in known {
        let others = known.iter().filter(|(other, _)| *other != at);
        let weight = others.map(|(other, _)| log(index ^ other) + 255 - log(at ^ other)).sum::<usize>() % 255;
        for (sum, &byte) in part.iter_mut().zip(bytes).filter(|(_, byte)| **byte != 0) {
            *sum ^= POWERS[weight + log(byte)];
        }
    }
    part
}
