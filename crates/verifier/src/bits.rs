//! Reading fields of any width: the document's "Bit codes".

use anyhow::{Context, Result, ensure};

pub struct Bits<'a> {
    bytes: &'a [u8],
    read: usize,
}

impl<'a> Bits<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, read: 0 }
    }

    pub fn left(&self) -> usize {
        self.bytes.len() * 8 - self.read
    }

    pub fn flag(&mut self) -> Result<bool> {
        let byte = self.bytes.get(self.read / 8).context("it runs out of bits")?;
        let is_set = byte & (0x80 >> (self.read % 8)) != 0;
        self.read += 1;
        Ok(is_set)
    }

    pub fn fixed(&mut self, width: u64) -> Result<u64> {
        (0..width).try_fold(0, |value, _| Ok(value << 1 | u64::from(self.flag()?)))
    }

    /// An exponential Golomb code, whose value must be `below` a bound.
    pub fn number(&mut self, order: u64, below: u64) -> Result<u64> {
        let mut width = order;
        while !self.flag()? {
            width += 1;
            ensure!(width < 63, "a number is too long");
        }
        let value = (1 << width) + self.fixed(width)? - (1 << order);
        ensure!(value < below, "{value} is not below {below}");
        Ok(value)
    }

    pub fn ladder(&mut self, order: u64, below: u64) -> Result<u64> {
        let mut steps = 0;
        while steps < 4 && !(Self { ..*self }).flag()? {
            (steps, self.read) = (steps + 1, self.read + 1);
        }
        let value = (steps << order) + self.number(order, below)?;
        ensure!(value < below, "{value} is not below {below}");
        Ok(value)
    }

    pub fn finish(mut self) -> Result<()> {
        let left = self.left();
        ensure!(left < 8, "bytes are left over");
        ensure!(self.fixed(left as u64)? == 0, "a padding bit is set");
        Ok(())
    }
}
