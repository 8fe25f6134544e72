//! Challenges, salts and short authentication tags.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Charter;

use super::Wire;

/// 32 bits that cannot be guessed: a random number, or a tag under a shared key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Nonce(pub u32);

impl Nonce {
    /// A forger gets one guess in four thousand million for each frame that it can send.
    pub fn tag(key: &[u8; 32], message: &[u8]) -> Self {
        let [a, b, c, d, ..] = *blake3::keyed_hash(key, message).as_bytes();
        Self(if cfg!(fuzzing) { 0 } else { u32::from_be_bytes([a, b, c, d]) })
    }
}

impl Wire for Nonce {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed(self.0.into(), 32);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(from.fixed(32)? as u32))
    }
}
