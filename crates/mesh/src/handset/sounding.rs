//! Channel sounding. A spot's residents take turns, at random, to send an empty frame at SF10. Relays that are too far
//! off to hear anything else from there measure their link by it, and one that never hears it knows that it has none.

use harrow_base::Time;
use harrow_base::radio::SpreadingFactor::Sf10;

use super::{Handset, Name};
use crate::parameters::link_state::{SOUNDING_INTERVAL_MIN, SPOT_SOUNDING_INTERVAL};
use crate::wire::{self, Body, Echo, Hint};

impl Handset {
    pub(super) fn tend_sounding(&mut self, now: Time) {
        let Name::Household(id) = self.name else { return };
        if self.sounding_at.is_some_and(|at| now < at) {
            return;
        }
        let home = self.core.atlas.home(id);
        let interval =
            SOUNDING_INTERVAL_MIN.max(SPOT_SOUNDING_INTERVAL * self.core.atlas.crowds.residents(home.spot));
        let is_due = self.sounding_at.replace(now + self.core.jitter(2 * interval)).is_some();
        if is_due && self.speaks_for_household() && self.locator.place() == home && !self.was_in_crowd(now) {
            let echo = Echo { spot: home.spot, sf: Sf10, copies: 1, is_ack: true };
            let body = Body { listening: home.sf, echo: Some(echo), ..Body::default() };
            let (bytes, _) =
                wire::seal(&self.core.atlas, self.core.clock.date(now), self.speaker(Hint::NONE), &body);
            self.echoes.sound(&mut self.core, now, echo, bytes);
        }
    }
}
