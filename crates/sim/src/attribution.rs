//! What each part of a frame was really for. A forwarder can only guess, but the simulator saw the packet leave its source.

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

#[cfg(test)]
mod tests {
    use harrow_base::radio::PacketName;

    use super::*;

    #[test]
    fn a_forwarders_guess_is_put_right_and_a_second_sending_is_a_repeat_at_every_hop() {
        let mut attribution = Attribution::default();
        let mut send = |purpose, serial| {
            let packet = Some(PacketName { content: 7, serial, is_post: false });
            let mut portion = Portion { purpose, bytes: 50, is_repeat: false, packet };
            attribution.complete(&mut portion);
            (portion.purpose, portion.is_repeat)
        };
        assert_eq!(send(Purpose::Upkeep, 0), (Purpose::Upkeep, false));
        assert_eq!(send(Purpose::Orders, 0), (Purpose::Upkeep, false));
        assert_eq!(send(Purpose::Orders, 1), (Purpose::Upkeep, true));
    }
}
