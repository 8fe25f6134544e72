//! A handset's access to a channel: non-persistent CSMA with two priorities, as in 802.11e. Relays cannot
//! sense, and send when they are ready.

use harrow_base::radio::Tuning;
use harrow_base::{Dice, Duration, Time};
use rand::Rng;

use crate::params::{SENSE_GAP, SLOT, WINDOW_GROWTH, WINDOW_MAX, WINDOW_MIN};

#[derive(Default)]
pub struct Access {
    /// What is being contended for, and whether by an expedited frame.
    wanted: Option<(Tuning, bool)>,
    next_sense: Time,
    clear_senses: u8,
    window: Duration,
}

pub enum Step {
    Send,
    Sense,
    Wait(Time),
}

impl Access {
    /// The tuning that is being contended for. A sender keeps to it, so that what it has sensed still holds.
    pub fn tuning(&self) -> Option<Tuning> {
        self.wanted.map(|(tuning, _)| tuning)
    }

    pub fn step(&mut self, now: Time, tuning: Tuning, is_expedited: bool, dice: &mut Dice) -> Step {
        if self.wanted != Some((tuning, is_expedited)) {
            // Many handsets are prompted by the same frame, so each starts at a random time.
            let first_wait = if is_expedited { SENSE_GAP * 2 } else { WINDOW_MIN }.mul_f32(dice.random());
            *self = Self {
                wanted: Some((tuning, is_expedited)),
                next_sense: now + first_wait,
                clear_senses: 0,
                window: if is_expedited { SLOT } else { WINDOW_MIN },
            };
        }
        if self.clear_senses > u8::from(!is_expedited) {
            *self = Self::default();
            Step::Send
        } else if now < self.next_sense {
            Step::Wait(self.next_sense)
        } else {
            Step::Sense
        }
    }

    pub fn handle_sense(&mut self, now: Time, is_clear: bool, dice: &mut Dice) {
        let Some((_, is_expedited)) = self.wanted else { return };
        if is_clear {
            (self.clear_senses, self.next_sense) = (self.clear_senses + 1, now + SENSE_GAP);
        } else {
            self.window =
                self.window.mul_f32(WINDOW_GROWTH).min(if is_expedited { SENSE_GAP } else { WINDOW_MAX });
            (self.clear_senses, self.next_sense) =
                (0, now + self.window.mul_f32(dice.random_range(0.3..1.3)));
        }
    }

    pub fn reset(&mut self) {
        self.wanted = None;
    }
}
