//! Where each handset in a market is listening. One waits for its ward's answer on a trunk, but goes back to the
//! common channel once it has one, and may be called into a room.

use harrow_base::radio::Heard;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;
use hashbrown::HashMap;

use crate::channels::COMMON;
use crate::hop::patience;
use crate::wire::{End, Opened, Pocket, Who};

const EARS_MAX: usize = 1024;
/// How long a handset is taken to stay on the common channel, and in a room, after it was last heard there.
const COMMON_MEMORY: Duration = Duration::from_secs(600);
const ROOM_MEMORY: Duration = Duration::from_secs(4);

struct Ear {
    /// The one with the lowest is forgotten first.
    serial: u64,
    channel: u8,
    span: core::ops::Range<Time>,
    /// Until then it is sending copies of its frame.
    deaf_until: Time,
}

/// When each is not waiting for an answer.
#[derive(Default)]
pub struct Ears {
    ears: HashMap<Pocket, Ear>,
    serials: u64,
}

impl Ears {
    /// `last_end` is when the frame's last copy will have ended.
    pub fn hear(&mut self, now: Time, last_end: Time, heard: Heard, frame: &Opened) {
        let Who::Pocket(pocket) = frame.speaker.who() else { return };
        let (channel, span) = match frame.body.pieces.first().map(|(_, piece)| (piece.to, piece.urgency)) {
            Some((End::Ward(_) | End::Relay(_), Urgency::Payment)) => {
                (COMMON, now + patience::ANSWER_WAIT..now + COMMON_MEMORY)
            }
            Some((End::Room(_), _)) => (heard.tuning.channel, now..now + ROOM_MEMORY),
            _ if frame.body.acks.is_empty() => return,
            _ => (COMMON, now + patience::ANSWER_LINGER..now + COMMON_MEMORY),
        };
        self.serials += 1;
        self.ears.insert(pocket, Ear { serial: self.serials, channel, span, deaf_until: last_end });
        if self.ears.len() > EARS_MAX {
            let oldest = self.ears.iter().map(|(&pocket, ear)| (ear.serial, pocket)).min();
            oldest.map(|(_, oldest)| self.ears.remove(&oldest));
        }
    }

    pub fn deaf_until(&self, pocket: Pocket) -> Option<Time> {
        self.ears.get(&pocket).map(|ear| ear.deaf_until)
    }

    pub fn channel_of(&self, now: Time, pocket: Pocket) -> Option<u8> {
        self.ears.get(&pocket).filter(|ear| ear.span.contains(&now)).map(|ear| ear.channel)
    }
}
