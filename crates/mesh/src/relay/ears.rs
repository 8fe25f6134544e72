//! Where each handset in a market is listening. One waits for its ward's answer on a trunk, but goes back to the
//! common channel once it has one, and may be called into a room.

use alloc::collections::VecDeque;

use harrow_base::radio::Heard;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use crate::channels::COMMON;
use crate::hop::patience;
use crate::wire::{End, Opened, Pocket, Who};

const EARS_MAX: usize = 1024;
/// How long a handset is taken to stay on the common channel, and in a room, after it was last heard there.
const COMMON_MEMORY: Duration = Duration::from_secs(600);
const ROOM_MEMORY: Duration = Duration::from_secs(4);

struct Ear {
    pocket: Pocket,
    channel: u8,
    span: core::ops::Range<Time>,
    /// Until then it is sending copies of its frame.
    deaf_until: Time,
}

/// When each is not waiting for an answer, the latest first.
#[derive(Default)]
pub struct Ears(VecDeque<Ear>);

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
        self.0.retain(|ear| ear.pocket != pocket);
        self.0.truncate(EARS_MAX - 1);
        self.0.push_front(Ear { pocket, channel, span, deaf_until: last_end });
    }

    pub fn deaf_until(&self, pocket: Pocket) -> Option<Time> {
        self.0.iter().find(|ear| ear.pocket == pocket).map(|ear| ear.deaf_until)
    }

    pub fn channel_of(&self, now: Time, pocket: Pocket) -> Option<u8> {
        self.0.iter().find(|ear| ear.pocket == pocket && ear.span.contains(&now)).map(|ear| ear.channel)
    }
}
