//! The parts of what an aggregator and a custodian say, as one hands a waiting batch to the other.

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId, WardId};

use super::Queue;
use crate::papers::{SignedOrder, Wire};
use crate::rules::Seq;

/// A batch that has long to wait, and needs a handset that will stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vacancy {
    pub ward: WardId,
    /// Picked by chance, for the answer to name.
    pub name: u8,
    /// How often it has been said in vain. More stalls answer each time.
    pub tries: u8,
    pub orders: u8,
    /// Until it is to join the ward's queue, and since it has. One of the two is zero.
    pub joins_in_s: u8,
    pub queued_s: u8,
    pub queue: Queue,
}

impl Wire for Vacancy {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        to.bytes(&[self.name, self.tries, self.orders, self.joins_in_s, self.queued_s]);
        self.queue.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, [name, tries, orders, joins_in_s, queued_s]) =
            (Wire::parse(from, charter)?, from.array()?);
        Ok(Self { ward, name, tries, orders, joins_in_s, queued_s, queue: Wire::parse(from, charter)? })
    }
}

/// A payer's chain, named by how far it reaches. A chain is short, so the last bits of that number tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainName {
    pub payer: MemberId,
    reach: u8,
}

impl ChainName {
    const REACHES: usize = SignedOrder::AHEAD_MAX + 1;

    pub fn new(payer: MemberId, last: Seq) -> Self {
        Self { payer, reach: (last as usize % Self::REACHES) as u8 }
    }

    pub fn of(chain: &SignedOrder) -> Self {
        Self::new(chain.order.payer, chain.last().seq)
    }
}

impl Wire for ChainName {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.payer.emit(to, charter);
        to.index(self.reach.into(), Self::REACHES);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { payer: Wire::parse(from, charter)?, reach: from.index(Self::REACHES)? as u8 })
    }
}
