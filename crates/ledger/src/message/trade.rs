//! The parts of what aggregators, payers and payees broadcast.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, Congestion, MemberId, WardId};

use super::Nonce;
use crate::papers::{Batch, Wire};

/// An aggregator's answer to the latest offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockAck {
    pub ward: WardId,
    /// How many payers are in the batch, and a random number. Of two aggregators, the lesser gives way.
    pub rank: (u8, u8),
    /// For how many seconds the aggregator answers for these orders.
    pub lease_s: u32,
    /// The batch takes no more.
    pub is_closed: bool,
    /// Each payer, with the low bits of the last number that was taken from them.
    pub taken: Vec<(MemberId, u8)>,
}

impl BlockAck {
    pub const SEQ_BITS: u32 = 2;
}

impl Wire for BlockAck {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        to.index(self.rank.0.into(), Batch::ORDERS_MAX + 1);
        self.rank.1.emit(to, charter);
        to.number(self.lease_s.into(), 7);
        to.flag(self.is_closed);
        to.number(self.taken.len() as u64, 1);
        for (payer, seq) in &self.taken {
            payer.emit(to, charter);
            to.fixed((*seq).into(), Self::SEQ_BITS);
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let ward = Wire::parse(from, charter)?;
        let rank = (from.index(Batch::ORDERS_MAX + 1)? as u8, Wire::parse(from, charter)?);
        let (lease_s, is_closed, count) = (from.small(7)?, from.flag()?, from.number(1)?);
        let taken = |_| Ok((Wire::parse(from, charter)?, from.fixed(Self::SEQ_BITS)? as u8));
        Ok(Self { ward, rank, lease_s, is_closed, taken: (0..count).map(taken).collect::<Result<_, _>>()? })
    }
}

/// An aggregator's word that a batch is late, and that it still answers for the orders in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renewal {
    pub ward: WardId,
    pub lease_s: u32,
    /// The ward has not answered it, so for this many seconds no other batch is to be sent there.
    pub pause_s: u32,
    /// How long the batch has been ready. Of two that ask for a pause at once, the older has it.
    pub waited_s: u32,
    pub payers: Vec<MemberId>,
}

impl Wire for Renewal {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        to.number(self.lease_s.into(), 7);
        to.number(self.pause_s.into(), 6);
        to.number(self.waited_s.into(), 7);
        to.number(self.payers.len() as u64, 3);
        self.payers.iter().for_each(|payer| payer.emit(to, charter));
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, lease_s, pause_s) = (Wire::parse(from, charter)?, from.small(7)?, from.small(6)?);
        let waited_s = from.small(7)?;
        let payers = (0..from.number(3)?).map(|_| Wire::parse(from, charter)).collect::<Result<_, _>>()?;
        Ok(Self { ward, lease_s, pause_s, waited_s, payers })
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

impl Wire for Congestion {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed(self.0.into(), Self::BITS);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(from.fixed(Self::BITS)? as u8))
    }
}
