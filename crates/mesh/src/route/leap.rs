//! A text *leaps* when an echo takes it to a far relay that seldom hears the frame itself. A near relay stands by as
//! on any hop, so a lost echo loses nothing. Texts that trusted the echo as payments do were lost too often.
//!
//! The near relay may hear the echo too, which saves the repeats and slow frames that a faint link to it would take.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{Sf7, Sf9, Sf10};

use super::Sender;
use super::choice::Step;
use super::cost::{USUAL_BYTES, airtime_ms};
use crate::wire::Echo;

/// A spot is not asked unless its echo is this likely to be sent.
const SENT_MIN: f32 = 0.5;
/// Nor unless it adds this much to the far relay's chance.
const GAIN_MIN: f32 = 0.2;
/// What a millisecond of an echo is worth. Handsets have forty times the relays' airtime: `journal/text-costs.md`.
const ECHO_PRICE: f32 = 0.015;

pub(super) struct Leap {
    pub echo: Echo,
    /// Its chance at SF7 includes the echo.
    pub far: Step,
    pub cost_ms: f32,
}

impl Sender<'_> {
    /// Only to one of `steps`, since a label can name only a relay that the survey links to this one.
    pub(super) fn leaps(&self, size: f32, steps: &[Step]) -> Vec<Leap> {
        let mut leaps = Vec::new();
        if !self.is_relay() || self.atlas.channels.echoes().is_none() {
            return leaps;
        }
        let has_room = |far: &&Step| 1.0 - far.chances[0].1 > GAIN_MIN;
        for link in self.atlas.spot_links(self.site) {
            let is_hearer = |far: &&Step| self.atlas.crowds.hearer(link.to, far.relay).is_some();
            let mut hearers = steps.iter().filter(has_room).filter(is_hearer).copied().peekable();
            let sent = hearers.peek().map_or(0.0, |_| self.echo_chance(link));
            for mut far in hearers.take_while(|_| sent > SENT_MIN) {
                let plain = far.chances[0].1;
                for (sf, copies) in [(Sf9, 1), (Sf10, 1), (Sf10, 2)] {
                    let echo = Echo { spot: link.to, sf, copies, is_ack: false };
                    let gain = (1.0 - plain) * sent * self.odds().copies(echo, far.relay);
                    far.chances[0] = (Sf7, plain + gain);
                    let cost_ms = ECHO_PRICE * f32::from(copies) * size * airtime_ms(sf, USUAL_BYTES);
                    if gain > GAIN_MIN {
                        leaps.push(Leap { echo, far, cost_ms });
                    }
                }
            }
        }
        leaps
    }
}
