//! Whether the handset holds its members' accounts. The wallet's methods of the same names say more.

use harrow_base::Time;
use harrow_charter::{MemberId, Tenancy};

use super::Handset;

impl Handset {
    pub fn tenancy(&self, member: MemberId) -> Tenancy {
        self.wallet.tenancy(member)
    }

    /// The members whose accounts another handset has taken over.
    pub fn stood_down(&self) -> impl Iterator<Item = MemberId> {
        self.wallet.stood_down()
    }

    pub fn awaiting_notes(&self) -> impl Iterator<Item = MemberId> {
        self.wallet.awaiting_notes()
    }

    pub fn note_balance_shown(&mut self, member: MemberId, now: Time) {
        self.chassis.with_turn(now, |turn| self.wallet.note_balance_shown(turn, member));
    }
}
