//! What a witness that has lost its memory may have pledged, and could not take up again.
//!
//! Its peers may be evenly split between two orders, a cheat may have hidden a paper behind another's name, or the steward
//! may have overtaken the order. So the peers also state their locks in full. A pledge that three of them lack has
//! no quorum behind it. Any other that the witness does not hold is a *doubt*: it signs nothing that would go against one.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, QUORUM, WardId};

use crate::papers::{Order, Pledge, Seat, Seats};
use crate::rules::{Objection, Report, Round, Seq, VOUCHERS};

const DOUBTS: Table<(WardId, Pledge), Seats> = Table::new(0x1e);

pub struct Doubts {
    ward: WardId,
    /// Each with the peers that have been found to lack it.
    lacked_by: BTreeMap<Pledge, Seats>,
    /// And those that have borne it out since the start.
    borne_by: BTreeMap<Pledge, Seats>,
}

impl Doubts {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        let rows = DOUBTS.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == ward);
        let lacked_by = rows.map(|((_, pledge), seats)| (pledge, seats)).collect();
        Ok(Self { ward, lacked_by, borne_by: BTreeMap::new() })
    }

    pub fn pledges(&self) -> impl Iterator<Item = &Pledge> {
        self.lacked_by.keys()
    }

    /// Asked before every vote and prevote.
    pub fn allow(&self, round: Round, order: &Order, is_cleared: bool) -> Result<(), Objection> {
        let is_forbidden = self.pledges().any(|it| it.forbids(round, order, is_cleared));
        if is_forbidden { Err(Objection::Locked) } else { Ok(()) }
    }

    /// Asked before a claim is backed, which says that the witness has neither voted nor granted that round.
    pub fn allow_claim(&self, claim: &Order) -> Result<(), Objection> {
        let mut here = self.pledges().filter(|it| it.number() == (claim.payer, claim.seq));
        let is_forbidden = here.any(|it| it.vote().is_some() || it.round() >= claim.round);
        if is_forbidden { Err(Objection::Locked) } else { Ok(()) }
    }

    /// What to report at this number, given what its lock says. `None` if it cannot say what it has voted for.
    /// It owns to a single doubted vote that four peers bear out, since no three are then left to end that doubt.
    pub fn amend(&self, payer: MemberId, seq: Seq, report: Report<Order>) -> Option<Report<Order>> {
        let votes = self.pledges().filter(|it| it.vote().is_some() && it.number() == (payer, seq));
        let is_vouched = |doubt| self.borne_by.get(doubt).is_some_and(|seats| seats.count() >= QUORUM - 1);
        match Vec::from_iter(votes)[..] {
            [] => Some(report),
            [doubt @ Pledge::DirectVote(order)] if report.vote.is_none() && is_vouched(doubt) => {
                Some(Report { vote: Some((0, *order)), ..report })
            }
            _ => None,
        }
    }

    /// Weighs the doubts that there are, and some `new` ones, against all the pledges of these peers.
    pub fn weigh(&mut self, new: Vec<Pledge>, peers: &[(Seat, &[Pledge])], writes: &mut Writes) {
        for pledge in new {
            self.lacked_by.entry(pledge).or_default();
        }
        for (pledge, lacked_by) in &mut self.lacked_by {
            let borne_by = self.borne_by.entry(*pledge).or_default();
            for &(peer, held) in peers {
                let is_borne_out = held.iter().any(|it| it.bears_out(pledge));
                let seats = if is_borne_out { &mut *borne_by } else { &mut *lacked_by };
                *seats = seats.with(peer);
            }
            DOUBTS.put(writes, &(self.ward, *pledge), lacked_by);
        }
    }

    /// Drops those that are moot, or that enough peers lack.
    pub fn end(&mut self, is_moot: impl Fn(&Pledge) -> bool, writes: &mut Writes) {
        for (pledge, _) in self.lacked_by.extract_if(.., |it, seats| seats.count() >= VOUCHERS || is_moot(it))
        {
            self.borne_by.remove(&pledge);
            DOUBTS.remove(writes, &(self.ward, pledge));
        }
    }
}
