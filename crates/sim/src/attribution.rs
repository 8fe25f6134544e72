//! What each part of a frame was really for. A forwarder does not know, but the simulator saw the packet leave its source.

use std::collections::HashMap;

use harrow_base::radio::{Portion, Purpose};

/// The purpose and the serial that each content had when it was first sent.
#[derive(Default)]
pub struct Attribution(HashMap<u64, (Purpose, u8)>);

impl Attribution {
    /// Gives a forwarded packet its source's purpose. One that its source has sent before is a repeat at every hop.
    pub fn complete(&mut self, portion: &mut Portion) {
        if let Some(name) = portion.packet {
            let &mut (purpose, serial) = self.0.entry(name.content).or_insert((portion.purpose, name.serial));
            (portion.purpose, portion.is_repeat) = (purpose, portion.is_repeat || serial != name.serial);
        }
    }
}
