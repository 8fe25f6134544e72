//! What a witness that has lost its memory may have pledged, and could not take up again.
//!
//! Its peers may be evenly split between two orders, a cheat may have hidden a paper behind another's name, or the steward
//! may have overtaken the order. So the peers also state their locks in full. A pledge that three of them lack has
//! no quorum behind it. Any other that the witness does not hold is a *doubt*: it signs nothing that would go against one.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};

use crate::papers::{Order, Pledge, Seat, Seats};
use crate::rules::{Objection, Round, Seq, VOUCHERS};

const DOUBTS: Table<(WardId, Pledge), Seats> = Table::new(0x1e);

pub struct Doubts {
    ward: WardId,
    /// Each with the peers that have been found to lack it.
    lacked_by: BTreeMap<Pledge, Seats>,
}

impl Doubts {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let rows = DOUBTS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == ward);
        Ok(Self { ward, lacked_by: rows.map(|((_, pledge), seats)| (pledge, seats)).collect() })
    }

    pub fn pledges(&self) -> impl Iterator<Item = &Pledge> {
        self.lacked_by.keys()
    }

    /// Asked before every vote and prevote.
    pub fn allow(&self, round: Round, order: &Order, is_cleared: bool) -> Result<(), Objection> {
        let is_forbidden = self.pledges().any(|it| it.forbids(round, order, is_cleared));
        if is_forbidden { Err(Objection::Locked) } else { Ok(()) }
    }

    /// Whether the witness cannot say what it has voted for at this number.
    pub fn hide_a_vote(&self, payer: MemberId, seq: Seq) -> bool {
        self.pledges().any(|it| it.vote().is_some() && it.number() == (payer, seq))
    }

    /// Weighs the doubts that there are, and some `new` ones, against all the pledges of these peers.
    pub fn weigh(&mut self, new: Vec<Pledge>, peers: &[(Seat, &[Pledge])], writes: &mut Writes) {
        for pledge in new {
            self.lacked_by.entry(pledge).or_default();
        }
        for (pledge, lacked_by) in &mut self.lacked_by {
            let lacking = peers.iter().filter(|(_, held)| !held.iter().any(|it| it.bears_out(pledge)));
            *lacked_by = lacking.map(|&(peer, _)| peer).fold(*lacked_by, Seats::with);
            DOUBTS.put(writes, &(self.ward, *pledge), lacked_by);
        }
    }

    /// Drops those that are moot, or that enough peers lack.
    pub fn end(&mut self, is_moot: impl Fn(&Pledge) -> bool, writes: &mut Writes) {
        for (pledge, _) in self.lacked_by.extract_if(.., |it, seats| seats.count() >= VOUCHERS || is_moot(it))
        {
            DOUBTS.remove(writes, &(self.ward, pledge));
        }
    }
}
