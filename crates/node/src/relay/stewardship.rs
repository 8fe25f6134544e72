//! A relay's dealings with the steward.

use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Charter};
use harrow_mesh::{Event, Port};
use harrow_steward::message::{Message, Question};
use harrow_steward::{Audience, Load};

use super::Relay;
use crate::chassis::is_due;

impl Relay {
    /// With every amendment that this relay holds.
    pub fn charter(&self) -> &Arc<Charter> {
        self.chassis.atlas.charter()
    }

    /// Says whether the event was the steward's business.
    pub(super) fn hear_of_steward(&mut self, now: Time, event: &Event) -> bool {
        let Some(crier) = &mut self.crier else { return false };
        let (Event::Arrived { port: Port::Ledger, from, bytes, .. } | Event::Overheard { from, bytes, .. }) =
            event
        else {
            return false;
        };
        let Some(message) = Message::from_bytes(bytes) else { return false };
        if let Event::Overheard { .. } = event {
            self.chassis.with_turn(now, |turn| crier.handle_overheard(turn, *from, &message));
            return true;
        }
        if let Message::Question { question: Question::Books { .. }, .. } = message {
            self.chassis.with_turn(now, |turn| self.witnesses.iter_mut().for_each(|it| it.check_log(turn)));
        }
        let (spent, queued) = self.chassis.mesh.load(now);
        let load = Load {
            airtime_left_percent: (100.0 * (1.0 - spent)) as u8,
            queued: queued.try_into().unwrap_or(u16::MAX),
            battery_percent: self.battery.percent(),
        };
        let amended = self
            .chassis
            .with_turn(now, |turn| crier.handle_message(turn, *from, message, &mut self.witnesses, load));
        if let Some(charter) = amended {
            self.chassis.adopt(charter);
            self.retire_if_replaced();
            self.chassis
                .with_turn(now, |turn| self.witnesses.iter_mut().for_each(|it| it.handle_amendment(turn)));
        }
        true
    }

    /// A relay that was given up for dead, and is not, leaves its seats to its successor.
    pub(super) fn retire_if_replaced(&mut self) {
        if self.charter().relay(self.id).key != self.key {
            self.witnesses.clear();
        }
    }

    /// After each message, and each timeout.
    pub(super) fn heed_failures(&mut self, now: Time, sender: Option<Address>) {
        if let Some(crier) = self.crier.as_mut().filter(|_| self.chassis.verifier.take_failure()) {
            self.chassis.with_turn(now, |turn| crier.doubt(turn, sender));
        }
    }

    pub(super) fn tend_crier(&mut self, now: Time) {
        self.heed_failures(now, None);
        self.check_health(now);
        if let Some(crier) = self.crier.as_mut().filter(|crier| is_due(crier.poll_timeout(), now)) {
            for (parcel, audience) in
                self.chassis.with_turn(now, |turn| crier.handle_timeout(turn, &self.witnesses))
            {
                let others = match audience {
                    Audience::Kept => Vec::new(),
                    Audience::AlsoUnkept => self.chassis.mesh.unkept_spots(now),
                    Audience::Also(spots) => spots,
                    Audience::Around(asker) => {
                        self.chassis.mesh.cry_around(now, Port::Ledger, &parcel, asker);
                        continue;
                    }
                };
                self.chassis.mesh.cry(now, Port::Ledger, &parcel, &others);
            }
        }
        if let Some(crier) = &mut self.crier {
            let head = self.chassis.with_turn(now, |turn| crier.head(turn));
            self.chassis.mesh.set_head(head.into());
        }
    }
}
