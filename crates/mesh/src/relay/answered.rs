//! A handset in a market waits for its ward's answer on a trunk, and goes back to the common channel once it has
//! one. A second answer that looked for it on the trunk was sent four times.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use crate::hop::patience;
use crate::wire::{End, Opened, Pocket, Who};

const ANSWERED_MAX: usize = 256;
const MEMORY: Duration = Duration::from_secs(600);

/// The handsets whose last word was an ack, and when.
#[derive(Default)]
pub struct Answered(VecDeque<(Pocket, Time)>);

impl Answered {
    pub fn hear(&mut self, now: Time, frame: &Opened) {
        let Who::Pocket(pocket) = frame.speaker.who() else { return };
        let asks = frame.body.pieces.iter().any(|(_, piece)| {
            piece.urgency == Urgency::Payment && matches!(piece.to, End::Ward(_) | End::Relay(_))
        });
        if asks || !frame.body.acks.is_empty() {
            self.0.retain(|&(other, _)| other != pocket);
        }
        if !asks && !frame.body.acks.is_empty() {
            self.0.truncate(ANSWERED_MAX - 1);
            self.0.push_front((pocket, now));
        }
    }

    pub fn has_gone_back(&self, now: Time, pocket: Pocket) -> bool {
        let is_back = |at| (patience::ANSWER_LINGER..MEMORY).contains(&now.since(at));
        self.0.iter().any(|&(other, at)| other == pocket && is_back(at))
    }
}
