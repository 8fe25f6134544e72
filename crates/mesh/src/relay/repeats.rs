//! Senders ask again after a fixed time. Once the queues make a round trip longer than that, the repeats and their answers
//! lengthen the queues, and the jam keeps itself going. Only a relay knows its queue, so it drops a repeat that has come
//! before any answer could be back. With no queue it drops none.

use alloc::collections::VecDeque;

use harrow_base::Time;
use harrow_charter::Urgency;

use crate::hop::{Custody, Held};

/// A question and its answer wait in about so many more queues like this relay's.
const QUEUES_PER_ROUND_TRIP: u32 = 3;
/// About what a backlogged relay passes on in a day.
const PASSED_MAX: usize = 8192;

struct Passed {
    at: Time,
    gist: u64,
    serial: u8,
}

/// Oldest first.
#[derive(Default)]
pub struct Repeats(VecDeque<Passed>);

impl Repeats {
    /// The next hop has acked this piece.
    pub fn note_passed(&mut self, now: Time, held: &Held) {
        if may_be_needless(held) {
            self.0.drain(..(self.0.len() + 1).saturating_sub(PASSED_MAX));
            self.0.push_back(Passed { at: now, gist: held.gist, serial: held.piece.serial });
        }
    }

    /// A piece with the same serial is no repeat, but has been turned back.
    pub fn is_too_soon(&self, now: Time, held: &Held, custody: &Custody) -> bool {
        may_be_needless(held)
            && self.0.iter().rfind(|it| it.gist == held.gist).is_some_and(|it| {
                it.serial != held.piece.serial
                    && now.since(it.at) < custody.longest_wait(now, held.piece.port) * QUEUES_PER_ROUND_TRIP
            })
    }
}

/// A payment does not queue, and a text is sent again only when its reader is known to lack it.
fn may_be_needless(held: &Held) -> bool {
    held.piece.urgency != Urgency::Payment && !held.piece.is_text()
}
