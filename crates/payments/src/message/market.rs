//! The parts of what clerks, payers and payees say in a market.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId, WardId};

use super::Nonce;
use crate::papers::{Batch, Stamp, Wire};

/// A clerk's answer to offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollCall {
    pub ward: WardId,
    /// Picked by chance, to break a tie between two clerks.
    pub clerk: u8,
    /// How many payers are in the batch so far.
    pub orders: u8,
    pub leaves_in_s: u8,
    pub is_last: bool,
    pub taken: Vec<MemberId>,
    /// A payer who is to be the clerk from now on.
    pub successor: Option<MemberId>,
    /// The payers who are to stay and keep a replica of the batch, while any of them is among those taken.
    pub standbys: Vec<MemberId>,
    /// The ward's queue. In the last call it counts this batch.
    pub queue: Queue,
}

impl Wire for RollCall {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        to.bytes(&[self.clerk, self.orders, self.leaves_in_s]);
        to.flag(self.is_last);
        self.taken.emit(to, charter);
        self.successor.emit(to, charter);
        self.standbys.emit(to, charter);
        self.queue.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, [clerk, orders, leaves_in_s], is_last) =
            (Wire::parse(from, charter)?, from.array()?, from.flag()?);
        let (taken, successor) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let (standbys, queue) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        Ok(Self { ward, clerk, orders, leaves_in_s, is_last, taken, successor, standbys, queue })
    }
}

/// What bystanders know a batch by. It takes no hashing, and a clash only upsets their count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub ward: WardId,
    pub stamp: Stamp,
    pub orders: u8,
}

impl Ticket {
    pub fn of(batch: &Batch) -> Self {
        Self { ward: batch.ward, stamp: batch.stamp, orders: batch.payments() as u8 }
    }
}

impl Wire for Ticket {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        self.stamp.emit(to, charter);
        to.index(self.orders.into(), Batch::ORDERS_MAX + 1);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, stamp) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        Ok(Self { ward, stamp, orders: from.index(Batch::ORDERS_MAX + 1)? as u8 })
    }
}

/// How long a ward's queue of batches is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Queue(u8);

impl Queue {
    const STEPS_PER_GAP: f32 = 4.0;
    pub const GAPS_MAX: f32 = u8::MAX as f32 / Self::STEPS_PER_GAP;

    /// Rounded down, or the line would grow as it is passed from mouth to mouth.
    pub fn of(gaps: f32) -> Self {
        Self((gaps * Self::STEPS_PER_GAP) as u8)
    }

    pub fn gaps(self) -> f32 {
        f32::from(self.0) / Self::STEPS_PER_GAP
    }
}

impl Wire for Queue {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.bytes(&[self.0]);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.array().map(|[steps]| Self(steps))
    }
}

/// A receipt, and whose it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paid {
    pub payer: MemberId,
    pub tag: Nonce,
}

impl Wire for Paid {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.payer.emit(to, charter);
        self.tag.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { payer: Wire::parse(from, charter)?, tag: Wire::parse(from, charter)? })
    }
}

/// The least airtime that a batch's voters, or the relays that carried its seal, had in hand.
/// Clerks pace the ward's next batches by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spare(u8);

impl Spare {
    pub const PLENTY: Self = Self(7);
    const UNIT: Duration = Duration::from_millis(1500);

    pub fn of(reserve: Duration) -> Self {
        Self((reserve.div_duration_f32(Self::UNIT) as u8).min(Self::PLENTY.0))
    }

    pub fn less(self) -> Self {
        Self(self.0.saturating_sub(1))
    }

    pub fn more(self) -> Self {
        Self(self.0 + 1).min(Self::PLENTY)
    }

    /// From 0 with 10.5 s or more in hand, to 1 with next to nothing.
    pub fn depletion(self) -> f32 {
        1.0 - f32::from(self.0) / f32::from(Self::PLENTY.0)
    }

    pub fn at_least(self) -> Duration {
        Self::UNIT * self.0.into()
    }
}

impl Wire for Spare {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed(self.0.into(), 3);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(from.fixed(3)? as u8))
    }
}

/// The congestion that a batch met. Only its aggregator has listened to the relays, so it tells the whole market.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Load {
    pub spare: Spare,
    strain: u8,
}

impl Load {
    const STEPS_PER_LEVEL: f32 = 5.0;
    const STEPS: u8 = 16;

    /// `strain` is [that of the relays round the market](crate::Carrier::strain).
    pub fn new(spare: Spare, strain: f32) -> Self {
        Self { spare, strain: ((strain * Self::STEPS_PER_LEVEL + 0.5) as u8).min(Self::STEPS - 1) }
    }

    pub fn strain(self) -> f32 {
        f32::from(self.strain) / Self::STEPS_PER_LEVEL
    }
}

impl Wire for Load {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.spare.emit(to, charter);
        to.index(self.strain.into(), Self::STEPS.into());
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { spare: Wire::parse(from, charter)?, strain: from.index(Self::STEPS.into())? as u8 })
    }
}
