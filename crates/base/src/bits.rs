//! Fields that are not whole bytes, most significant bit first. On the air every bit is paid for.

use alloc::vec::Vec;

/// The input is not a well-formed message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the message is malformed")]
pub struct Malformed;

/// How many bits it takes to tell `count` things apart.
pub const fn width(count: usize) -> u32 {
    usize::BITS - count.saturating_sub(1).leading_zeros()
}

/// The length of a [`Writer::number`].
pub const fn number_bits(value: u64, order: u32) -> u32 {
    2 * (value + (1 << order)).ilog2() - order + 1
}

/// The length of a [`Writer::ladder`].
pub fn ladder_bits(value: u64, order: u32) -> u32 {
    let steps = (value >> order).min(RUNGS);
    steps as u32 + number_bits(value - (steps << order), order)
}

/// How many equal steps a [`Writer::ladder`] has before they begin to double.
const RUNGS: u64 = 4;
/// Room for most messages, so that a writer seldom has to grow.
const USUAL_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Writer {
    bytes: Vec<u8>,
    bits: usize,
}

impl Writer {
    pub fn new() -> Self {
        Self { bytes: Vec::with_capacity(USUAL_BYTES), bits: 0 }
    }

    pub fn flag(&mut self, set: bool) {
        self.fixed(set.into(), 1);
    }

    /// The low `bits` bits of `value`.
    pub fn fixed(&mut self, value: u64, bits: u32) {
        let mut left = bits;
        while left > 0 {
            let used = (self.bits % 8) as u32;
            if used == 0 {
                self.bytes.push(0);
            }
            let taken = left.min(8 - used);
            left -= taken;
            self.bytes[self.bits / 8] |= ((value >> left) as u8) << (8 - taken) >> used;
            self.bits += taken as usize;
        }
    }

    /// One of `count` things.
    pub fn index(&mut self, index: usize, count: usize) {
        assert!(index < count, "index {index} is not one of {count}");
        self.fixed(index as u64, width(count));
    }

    /// A number below 2^62, in the exponential Golomb code: `order + 1` bits for one below 2^`order`,
    /// and two more for each doubling.
    pub fn number(&mut self, value: u64, order: u32) {
        assert!(value < 1 << 62, "{value} is too large for the air");
        let shifted = value + (1 << order);
        let length = shifted.ilog2();
        self.fixed(0, length - order);
        self.fixed(shifted, length + 1);
    }

    /// The same in a Rice code, which suits numbers that are seldom far above their mean: one more bit for each
    /// step of 2^`order`. Beyond a few steps it goes on as a [`number`](Self::number).
    pub fn ladder(&mut self, value: u64, order: u32) {
        let steps = (value >> order).min(RUNGS);
        self.fixed(0, steps as u32);
        self.number(value - (steps << order), order);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            self.fixed(byte.into(), 8);
        }
    }

    pub fn len_bits(&self) -> usize {
        self.bits
    }

    /// What was written, padded with zeros to a whole byte.
    pub fn finish(self) -> Vec<u8> {
        self.bytes
    }
}

#[derive(Clone, Debug)]
pub struct Reader<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    #[inline]
    pub fn flag(&mut self) -> Result<bool, Malformed> {
        Ok(self.fixed(1)? == 1)
    }

    /// The next 64 bits, with zeros for those past the end.
    #[inline(always)]
    fn ahead(&self) -> u64 {
        let (rest, skipped) = (&self.bytes[self.at / 8..], self.at % 8);
        match rest.first_chunk::<9>() {
            Some(&[first @ .., ninth]) => {
                u64::from_be_bytes(first) << skipped | u64::from(ninth) << skipped >> 8
            }
            None => rest.iter().rev().fold(0, |window, &byte| window >> 8 | u64::from(byte) << 56) << skipped,
        }
    }

    #[inline(always)]
    fn skip(&mut self, bits: u32) -> Result<(), Malformed> {
        if bits as usize > self.bits_left() {
            return Err(Malformed);
        }
        self.at += bits as usize;
        Ok(())
    }

    /// Up to 64 bits.
    #[inline(always)]
    pub fn fixed(&mut self, bits: u32) -> Result<u64, Malformed> {
        let value = self.ahead().unbounded_shr(64 - bits);
        self.skip(bits).map(|()| value)
    }

    #[inline]
    pub fn index(&mut self, count: usize) -> Result<usize, Malformed> {
        let index = self.fixed(width(count))? as usize;
        if index < count { Ok(index) } else { Err(Malformed) }
    }

    /// An [`index`](Self::index) among `capacity` things, of which the reader knows only the first `listed`.
    #[inline]
    pub fn listed(&mut self, capacity: usize, listed: usize) -> Result<usize, Malformed> {
        self.index(capacity).and_then(|index| if index < listed { Ok(index) } else { Err(Malformed) })
    }

    #[inline(always)]
    pub fn number(&mut self, order: u32) -> Result<u64, Malformed> {
        let zeros = self.ahead().leading_zeros();
        if zeros + order > 62 {
            return Err(Malformed);
        }
        self.skip(zeros)?;
        let value = self.fixed(zeros + order + 1)? - (1 << order);
        if value < 1 << 62 { Ok(value) } else { Err(Malformed) }
    }

    pub fn ladder<T: TryFrom<u64>>(&mut self, order: u32) -> Result<T, Malformed> {
        let steps = u64::from(self.ahead().leading_zeros()).min(RUNGS);
        self.skip(steps as u32)?;
        (self.number(order)? + (steps << order)).try_into().map_err(|_| Malformed)
    }

    /// A [`number`](Self::number) that must fit a narrower type.
    #[inline(always)]
    pub fn small<T: TryFrom<u64>>(&mut self, order: u32) -> Result<T, Malformed> {
        self.number(order)?.try_into().map_err(|_| Malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let mut array = [0; N];
        self.fill(&mut array).map(|()| array)
    }

    pub fn bytes(&mut self, count: usize) -> Result<Vec<u8>, Malformed> {
        if count > self.bits_left() / 8 {
            return Err(Malformed);
        }
        let mut bytes = alloc::vec![0; count];
        self.fill(&mut bytes).map(|()| bytes)
    }

    fn fill(&mut self, bytes: &mut [u8]) -> Result<(), Malformed> {
        let (words, rest) = bytes.as_chunks_mut();
        for word in words {
            *word = self.fixed(64)?.to_be_bytes();
        }
        for byte in rest {
            *byte = self.fixed(8)? as u8;
        }
        Ok(())
    }

    #[inline(always)]
    pub fn bits_left(&self) -> usize {
        self.bytes.len() * 8 - self.at
    }

    /// Checks that nothing is left but the zeros that pad the last byte.
    pub fn finish(mut self) -> Result<(), Malformed> {
        let left = self.bits_left();
        if left < 8 && self.fixed(left as u32)? == 0 { Ok(()) } else { Err(Malformed) }
    }
}
