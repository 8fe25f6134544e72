//! The one state of a number that no key can settle: two unmarked orders have three votes or more each in round 0.
//! Either may have a certificate that liars hide. It takes altered firmware to get there, and the steward to get out.

use alloc::vec::Vec;

use harrow_charter::{Charter, MemberId, RelayId, SEATS};

use super::{Order, Reports, Seats};
use crate::rules::{Round, VOUCHERS};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Deadlock {
    pub payer: MemberId,
    /// Those that hold the order with fewer votes.
    seats: Seats,
    bench: usize,
}

impl Deadlock {
    /// The reports must be genuine. It takes all seven: among six, the side with four votes can pass for the smaller,
    /// and one liar is enough to hide a certificate of that side's.
    pub fn shown_by(reports: &Reports, charter: &Charter) -> Option<Self> {
        if reports.by_seat.len() < SEATS {
            return None;
        }
        let is_side = |((round, order), seats): &((Round, Order), Seats)| {
            *round == 0 && order.mark.is_none() && seats.count() >= VOUCHERS
        };
        let sides: Vec<_> =
            reports.latest_votes().into_iter().filter(is_side).map(|(_, seats)| seats).collect();
        let seats = *sides.iter().min_by_key(|seats| seats.count()).filter(|_| sides.len() > 1)?;
        Some(Self { payer: reports.payer, seats, bench: charter.bench(charter.member(reports.payer).ward) })
    }

    /// Once any one of these is replaced, the other order can be finished. That is safe unless two of the other four
    /// have signed the order of these three, and deny it. `None` if a relay of the ward has been replaced since.
    pub fn relays_to_replace(&self, charter: &Charter) -> Option<Vec<RelayId>> {
        let is_current = self.bench == charter.bench(charter.member(self.payer).ward);
        is_current.then(|| self.seats.iter().map(|seat| charter.witnesses(self.payer)[seat]).collect())
    }
}
