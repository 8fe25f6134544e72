//! Finding out which of a member's witnesses answer.

use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_steward::RollCall;

use super::Handset;

impl Handset {
    /// The latest. A household shares its ward.
    pub fn roll_call(&self) -> Option<&RollCall> {
        self.roll_call.as_ref()
    }

    pub fn is_too_busy_for_roll_call(&mut self, now: Time) -> bool {
        self.spares_relays(now) || self.chassis.with_turn(now, |turn| RollCall::is_too_busy(turn))
    }

    /// Where there is no steward, relays answer no such question.
    pub fn may_call_roll(&mut self, now: Time) -> bool {
        let is_too_soon = self.roll_call.as_ref().is_some_and(|last| last.is_recent(now));
        self.reader.is_some() && !is_too_soon && !self.is_too_busy_for_roll_call(now)
    }

    /// Does nothing unless it [may](Self::may_call_roll).
    pub fn call_roll(&mut self, member: MemberId, now: Time) {
        if self.may_call_roll(now) {
            let seats = *self.charter().witnesses(member);
            self.roll_call = Some(self.chassis.with_turn(now, |turn| RollCall::begin(turn, seats)));
        }
    }
}
