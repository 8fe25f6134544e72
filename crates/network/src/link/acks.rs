//! The acks that a node owes. Each rides on the node's frames until it has probably been heard, and gets a
//! frame of its own only when its time is up.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::radio::{Portion, Purpose, SpreadingFactor, Tuning};
use harrow_charter::SiteId;

use crate::wire::Ack;

const OWED_MAX: usize = 256;
/// An ack stops riding once it is this unlikely to have been missed, or after so many frames.
const MISSED_ENOUGH: f32 = 0.06;
const SENDINGS_MAX: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Owed {
    pub ack: Ack,
    pub to: SiteId,
    pub sf: SpreadingFactor,
    /// Where a handset is listening for it. A relay hears every channel.
    pub channel: Option<u8>,
    /// The chance that one frame is heard, at each spreading factor.
    pub chances: [f32; 4],
    /// When it gets a frame of its own, if it is still likelier than `tolerated` to have been missed.
    pub due: Time,
    pub tolerated: f32,
    pub expires: Time,
    pub missed: f32,
    pub sendings: u8,
}

impl Owed {
    pub fn rides_on(&self, tuning: Tuning) -> bool {
        match self.channel {
            Some(channel) => tuning == Tuning { channel, sf: self.sf },
            None => self.chance(tuning) > MISSED_ENOUGH,
        }
    }

    fn chance(&self, tuning: Tuning) -> f32 {
        self.chances[tuning.sf as usize - SpreadingFactor::Sf7 as usize]
    }

    fn needs_own_frame(&self) -> bool {
        self.missed > self.tolerated
    }
}

#[derive(Default)]
pub struct Acks(Vec<Owed>);

impl Acks {
    /// For reports, before it is noted as sent.
    pub fn portion(&self, ack: &Ack) -> Portion {
        let is_repeat = self.iter().any(|owed| owed.ack.id == ack.id && owed.sendings > 0);
        Portion { is_repeat, ..Portion::overhead(Purpose::HopAcks, 2) }
    }

    pub fn owe(&mut self, mut owed: Owed) {
        // The sender has tried again, so it is waiting no longer than it did the first time.
        if let Some(earlier) = self.0.iter().position(|it| (it.ack.id, it.to) == (owed.ack.id, owed.to)) {
            let earlier = self.0.remove(earlier);
            owed.due = if earlier.needs_own_frame() { earlier.due.min(owed.due) } else { owed.due };
        }
        if self.0.len() < OWED_MAX {
            self.0.push(owed);
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|owed| now < owed.expires);
    }

    /// The one that needs a frame of its own first.
    pub fn most_urgent(&self) -> Option<&Owed> {
        self.0.iter().filter(|owed| owed.needs_own_frame()).min_by_key(|owed| owed.due)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Owed> {
        self.0.iter()
    }

    pub fn note_sent(&mut self, tuning: Tuning, acks: &[Ack], next_due: Time) {
        for owed in self.0.iter_mut().filter(|owed| owed.rides_on(tuning)) {
            if acks.iter().any(|ack| ack.id == owed.ack.id) {
                owed.missed *= 1.0 - owed.chance(tuning);
                (owed.sendings, owed.due) = (owed.sendings + 1, owed.due.max(next_due));
            }
        }
        self.0.retain(|owed| owed.missed > MISSED_ENOUGH.min(owed.tolerated) && owed.sendings < SENDINGS_MAX);
    }
}
