//! The Byzantine witness of the fault tests. It exists only in builds with the `lying` feature. In any
//! other there is no switch, and the compiler drops each branch that asks [`WitnessCore::is_lying`].

use super::WitnessCore;

#[cfg(feature = "lying")]
impl WitnessCore {
    /// From now on, sign any order and swear to whatever would help a cheat.
    pub fn start_lying(&mut self) {
        self.is_lying = true;
    }

    pub fn is_lying(&self) -> bool {
        self.is_lying
    }
}

#[cfg(not(feature = "lying"))]
impl WitnessCore {
    pub const fn is_lying(&self) -> bool {
        false
    }
}
