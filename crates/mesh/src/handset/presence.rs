//! Who has lately been heard in the square. Every frame names its speaker in the clear, and a certificate its payers and payees.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::HandsetId;

use crate::parameters::carrying::{PRESENCE_SPAN, STALL_SPAN};
use crate::wire::{End, Pocket};

#[derive(Default)]
pub struct Presence {
    all: Recent,
    /// Those who were paid. They never leave the common channel.
    stalls: Recent,
}

impl Presence {
    pub fn hear(&mut self, now: Time, id: HandsetId) {
        self.all.hear(now, id, PRESENCE_SPAN);
        self.stalls.age(now, STALL_SPAN);
    }

    pub fn hear_sale(&mut self, now: Time, payer: HandsetId, payee: HandsetId) {
        [payer, payee].into_iter().for_each(|id| self.all.hear(now, id, PRESENCE_SPAN));
        self.stalls.hear(now, payee, STALL_SPAN);
    }

    pub fn has(&self, end: End) -> bool {
        self.all.has(end)
    }

    pub fn keeps_stall(&self, end: End) -> bool {
        self.stalls.has(end)
    }
}

/// Two generations of a bit for each handset, the newer first.
#[derive(Default)]
struct Recent {
    heard: [Vec<u8>; 2],
    turned_at: Time,
}

impl Recent {
    fn age(&mut self, now: Time, span: Duration) {
        if now.since(self.turned_at) >= span {
            let newer = core::mem::take(&mut self.heard[0]);
            self.heard[1] = if now.since(self.turned_at) < 2 * span { newer } else { Vec::new() };
            self.turned_at = now;
        }
    }

    fn hear(&mut self, now: Time, id: HandsetId, span: Duration) {
        self.age(now, span);
        let (newer, byte) = (&mut self.heard[0], id.index() / 8);
        newer.resize(newer.len().max(byte + 1), 0);
        newer[byte] |= 1 << (id.index() % 8);
    }

    fn has(&self, end: End) -> bool {
        let Some(Pocket::Handset(id)) = end.pocket() else { return false };
        self.heard
            .iter()
            .filter_map(|bits| bits.get(id.index() / 8))
            .any(|byte| byte >> (id.index() % 8) & 1 == 1)
    }
}
