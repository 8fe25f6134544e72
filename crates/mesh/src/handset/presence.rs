//! Who has lately been heard in the square. Every frame names its speaker in the clear, and both sides of a sale speak.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::HandsetId;

use crate::parameters::carrying::PRESENCE_SPAN;

/// Two generations of a bit for each handset, the newer first.
#[derive(Default)]
pub struct Presence {
    heard: [Vec<u8>; 2],
    turned_at: Time,
}

impl Presence {
    pub fn hear(&mut self, now: Time, id: HandsetId) {
        if now.since(self.turned_at) >= PRESENCE_SPAN {
            let newer = core::mem::take(&mut self.heard[0]);
            self.heard[1] = if now.since(self.turned_at) < 2 * PRESENCE_SPAN { newer } else { Vec::new() };
            self.turned_at = now;
        }
        let (newer, byte) = (&mut self.heard[0], id.index() / 8);
        newer.resize(newer.len().max(byte + 1), 0);
        newer[byte] |= 1 << (id.index() % 8);
    }

    pub fn has(&self, id: HandsetId) -> bool {
        self.heard
            .iter()
            .filter_map(|bits| bits.get(id.index() / 8))
            .any(|byte| byte >> (id.index() % 8) & 1 == 1)
    }
}
