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

#[derive(Clone, Debug, Default)]
pub struct Writer {
    bytes: Vec<u8>,
    bits: usize,
}

impl Writer {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn flag(&mut self, set: bool) {
        if self.bits.is_multiple_of(8) {
            self.bytes.push(0);
        }
        self.bytes[self.bits / 8] |= u8::from(set) << (7 - self.bits % 8);
        self.bits += 1;
    }

    /// The low `bits` bits of `value`.
    pub fn fixed(&mut self, value: u64, bits: u32) {
        for place in (0..bits).rev() {
            self.flag(value >> place & 1 == 1);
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

    #[inline]
    pub fn fixed(&mut self, bits: u32) -> Result<u64, Malformed> {
        let end = self.at + bits as usize;
        let covering = self.bytes.get(self.at / 8..end.div_ceil(8)).ok_or(Malformed)?;
        let window = covering.iter().fold(0, |window, &byte| window << 8 | u128::from(byte));
        self.at = end;
        Ok((window >> (end.next_multiple_of(8) - end) & ((1 << bits) - 1)) as u64)
    }

    #[inline]
    pub fn index(&mut self, count: usize) -> Result<usize, Malformed> {
        let index = self.fixed(width(count))? as usize;
        if index < count { Ok(index) } else { Err(Malformed) }
    }

    pub fn number(&mut self, order: u32) -> Result<u64, Malformed> {
        let mut length = order;
        while !self.flag()? {
            length += 1;
            if length > 62 {
                return Err(Malformed);
            }
        }
        let value = (1 << length | self.fixed(length)?) - (1 << order);
        if value < 1 << 62 { Ok(value) } else { Err(Malformed) }
    }

    /// A [`number`](Self::number) that must fit a narrower type.
    pub fn small<T: TryFrom<u64>>(&mut self, order: u32) -> Result<T, Malformed> {
        self.number(order)?.try_into().map_err(|_| Malformed)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let mut array = [0; N];
        for byte in &mut array {
            *byte = self.fixed(8)? as u8;
        }
        Ok(array)
    }

    pub fn bytes(&mut self, count: usize) -> Result<Vec<u8>, Malformed> {
        (0..count).map(|_| Ok(self.fixed(8)? as u8)).collect()
    }

    pub fn bits_left(&self) -> usize {
        self.bytes.len() * 8 - self.at
    }

    /// Checks that nothing is left but the zeros that pad the last byte.
    pub fn finish(mut self) -> Result<(), Malformed> {
        let left = self.bits_left();
        if left < 8 && self.fixed(left as u32)? == 0 { Ok(()) } else { Err(Malformed) }
    }
}
