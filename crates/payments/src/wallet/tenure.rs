//! Whether this handset holds its members' accounts.

use harrow_charter::{MemberId, Tenancy};

use super::Wallet;
use crate::turn::Turn;

impl Wallet {
    pub fn tenancy(&self, member: MemberId) -> Tenancy {
        self.purse_of(member).map_or(Tenancy::StoodDown, |purse| purse.payer.tenancy())
    }

    /// Someone says that a later handset holds the account. They may be lying, so the handset asks its witnesses.
    pub fn suspect_takeover(&mut self, turn: &mut Turn, member: MemberId) {
        self.purses.iter_mut().filter(|it| it.member == member).for_each(|it| it.catch_up(turn.now));
        self.handle_timeout(turn);
    }
}
