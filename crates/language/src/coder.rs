//! A binary arithmetic coder that ends on the shortest fraction it can. The packaged range coders end on
//! whole words, and a text is only some 17 bytes long.

use alloc::vec::Vec;

use super::model::CERTAIN;

/// The interval is seen through a window of 32 bits, which moves on a byte when it gets narrower than this.
const RANGE_MIN: u64 = 1 << 24;
const WHOLE: u64 = 1 << 32;

/// How much of `range` means "left".
fn left_part(range: u64, chance_of_right: u32) -> u64 {
    range * u64::from(CERTAIN - chance_of_right) / u64::from(CERTAIN)
}

pub struct Encoder {
    out: Vec<u8>,
    low: u64,
    range: u64,
}

impl Encoder {
    pub fn new() -> Self {
        Self { out: Vec::new(), low: 0, range: WHOLE }
    }

    pub fn put(&mut self, is_right: bool, chance_of_right: u32) {
        let left = left_part(self.range, chance_of_right);
        if is_right {
            self.raise(left);
            self.range -= left;
        } else {
            self.range = left;
        }
        while self.range < RANGE_MIN {
            self.out.push((self.low >> 24) as u8);
            (self.low, self.range) = ((self.low << 8) % WHOLE, self.range << 8);
        }
    }

    /// The fraction in the interval that has the most zeros at its end, without those that fill bytes.
    pub fn finish(mut self) -> Vec<u8> {
        let mut steps_up = (0..=32).rev().map(|zeros| self.low.next_multiple_of(1 << zeros) - self.low);
        let step = steps_up.find(|&step| step < self.range).unwrap_or(0);
        self.raise(step);
        self.out.extend((self.low as u32).to_be_bytes());
        while self.out.pop_if(|byte| *byte == 0).is_some() {}
        self.out
    }

    fn raise(&mut self, step: u64) {
        self.low += step;
        if self.low >= WHOLE {
            self.low -= WHOLE;
            for byte in self.out.iter_mut().rev() {
                *byte = byte.wrapping_add(1);
                if *byte != 0 {
                    break;
                }
            }
        }
    }
}

/// Reads zeros past the end of its input.
pub struct Decoder<'a> {
    input: core::slice::Iter<'a, u8>,
    /// How far above the interval's low end the fraction lies.
    above: u64,
    range: u64,
}

impl<'a> Decoder<'a> {
    pub fn new(input: &'a [u8]) -> Self {
        let mut decoder = Self { input: input.iter(), above: 0, range: 1 };
        (0..4).for_each(|_| decoder.shift());
        decoder
    }

    pub fn take(&mut self, chance_of_right: u32) -> bool {
        let left = left_part(self.range, chance_of_right);
        let is_right = self.above >= left;
        (self.above, self.range) =
            if is_right { (self.above - left, self.range - left) } else { (self.above, left) };
        while self.range < RANGE_MIN {
            self.shift();
        }
        is_right
    }

    fn shift(&mut self) {
        self.above = self.above << 8 | self.input.next().map_or(0, |&byte| byte.into());
        self.range <<= 8;
    }
}
