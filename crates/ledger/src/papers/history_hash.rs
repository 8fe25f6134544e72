//! A hash chain over each account's numbers. A checkpoint signs its end, so one seat's copy of the history proves itself.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::Charter;
use serde::{Deserialize, Serialize};

use super::{Order, Wire};
use crate::rules::Seq;

/// Of an account's numbers from [`SignedHistory::since`] up to some later one. That of none is zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryHash(pub [u8; 16]);

impl HistoryHash {
    /// With one more number, before which the account had `spent` so much. There is no order at one that was bypassed.
    pub fn then(self, spent: i128, order: Option<&Order>) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(b"harrow history\0").update(&self.0).update(&spent.to_be_bytes());
        hasher.update(&order.map(Order::canonical).unwrap_or_default());
        Self(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl Wire for HistoryHash {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.bytes(&self.0);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.array().map(Self)
    }
}

/// What a ward's totals say of one account's history, up to their cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedHistory {
    /// The numbers before this were counted by a release that signed no history.
    pub since: Seq,
    pub hash: HistoryHash,
}
