//! The papers that a ward draws up on request, and what travels with one while it collects signatures.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Address, Charter, MemberId, QUORUM, RelayId, SEATS, Urgency};
use harrow_ledger::{wire_fields, wire_variants};

use super::address::AddressWire;
use crate::papers::{Certificate, Seats, Wire};
use crate::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// One certificate for these payments, by payer and number.
    Reissue(Vec<(MemberId, Seq)>),
}
wire_variants!(Request { 0 Reissue });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Draft {
    Reissue(Certificate),
}
wire_variants!(Draft { 0 Reissue });

impl Draft {
    pub fn signers(&self) -> Seats {
        match self {
            Self::Reissue(it) => it.tally.votes.keys().copied().collect(),
        }
    }

    pub fn signers_wanted(&self) -> usize {
        QUORUM.saturating_sub(self.signers().count())
    }
}

/// One sending of a request. The asker alone repeats it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Try {
    /// How many went before it.
    pub number: u16,
    /// A payment is waiting for the answer.
    pub is_urgent: bool,
}
wire_fields!(Try { number, is_urgent });

impl Try {
    /// The seats that take no part. A liar can swallow every draft that passes it, so from the fourth try every second
    /// one leaves out two seats. Four such tries leave out every seat, and 21 every pair.
    pub fn left_out(self) -> Seats {
        const PAIRS: usize = SEATS * (SEATS - 1) / 2;
        let is_detour = self.number >= 3 && self.number % 2 == 1;
        let pair = usize::from(self.number.saturating_sub(3) / 2) % PAIRS;
        [2 * pair, 2 * pair + 1 + pair / SEATS]
            .into_iter()
            .filter(|_| is_detour)
            .map(|it| it % SEATS)
            .collect()
    }

    pub fn urgency(self) -> Urgency {
        if self.is_urgent { Urgency::Payment } else { Urgency::Text }
    }
}

/// Who gets the finished paper: a member's device, or a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker(pub Address);

impl Wire for Asker {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(matches!(self.0, Address::Relay(_)));
        match self.0 {
            Address::Relay(relay) => to.index(relay.index(), charter.relays.len()),
            device => device.emit(to, charter),
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        match from.flag()? {
            true => from.index(charter.relays.len()).map(|it| Self(Address::Relay(RelayId::at(it)))),
            false => Address::parse(from, charter).map(Self),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub asker: Asker,
    pub attempt: Try,
    pub visited: Seats,
}
wire_fields!(Route { asker, attempt, visited });
