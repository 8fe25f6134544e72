//! Counts of a node's frames, which also show a radio that answers and yet sends nothing.

use harrow_base::radio::Answer;
use harrow_node::Trouble;
use harrow_radio::{Event, Radio, Refusals};

/// A forwarder turns down a frame now and then. So many in a row make the node mute.
const REFUSED_IN_A_ROW_MAX: u64 = 3;

#[derive(Clone, Debug, Default)]
pub struct Traffic {
    pub heard: u64,
    pub sent: u64,
    pub refusals: Refusals,
    refused_in_a_row: u64,
}

impl Traffic {
    pub(crate) fn count(&mut self, event: &Event, radio: &impl Radio) {
        match event {
            Event::Heard { .. } => self.heard += 1,
            Event::Answer(Answer::Sent) => {
                let before = std::mem::replace(&mut self.refusals, radio.refusals());
                if self.refusals.count == before.count {
                    (self.sent, self.refused_in_a_row) = (self.sent + 1, 0);
                } else {
                    self.refused_in_a_row += 1;
                }
            }
            Event::Answer(_) => {}
        }
    }

    /// The node's troubles, with what only its driver can know.
    pub(crate) fn explain(&self, mut troubles: Vec<Trouble>) -> Vec<Trouble> {
        if self.refused_in_a_row >= REFUSED_IN_A_ROW_MAX {
            Trouble::Mute { reason: self.refusals.last.clone().unwrap_or_default() }.explain(&mut troubles);
        }
        troubles
    }
}
