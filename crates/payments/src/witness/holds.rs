//! The steward's holds, which the seat's core keeps.

use harrow_ledger::witness::{Hold, Serial};

use super::Witness;
use crate::turn::Turn;

impl Witness {
    /// See [`WitnessCore::hold`](harrow_ledger::witness::WitnessCore::hold).
    pub fn hold(&mut self, turn: &mut Turn, hold: Hold, serial: Serial) {
        self.me.core.hold(&mut turn.context(), hold, serial);
    }

    /// See [`WitnessCore::age_holds`](harrow_ledger::witness::WitnessCore::age_holds).
    pub fn age_holds(&mut self, turn: &mut Turn) {
        self.me.core.age_holds(&mut turn.context());
    }
}
