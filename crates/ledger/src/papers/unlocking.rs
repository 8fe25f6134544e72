//! The papers of a round after the first: the key holder's opening, and the witnesses' reports.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, Seat, Seats, Wire, heading, seat_key, witness_heading};
use crate::proposal::{Opener, Report};
use crate::rules::{Lock, Round, Seq};

/// A thief with the key can use up these rounds, and no more, so the account's next key finds some left.
const ROUNDS_PER_KEY: usize = 4096;

pub(super) fn may_use(payer: MemberId, round: Round, charter: &Charter) -> bool {
    usize::from(round) < ROUNDS_PER_KEY * (1 + charter.moves(payer))
}

fn about(heading: Vec<u8>, payer: MemberId, seq: Seq, round: Round, opener: Opener) -> Vec<u8> {
    [&heading[..], &payer.0.to_be_bytes(), &seq.to_be_bytes(), &round.to_be_bytes(), &opener.to_be_bytes()]
        .concat()
}

/// The key holder asks the witnesses to vote in no round before this one, and to report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub payer: MemberId,
    pub seq: Seq,
    pub round: Round,
    pub opener: Opener,
    pub signature: Signature,
}

impl Opening {
    pub fn sign(
        payer: MemberId,
        seq: Seq,
        round: Round,
        opener: Opener,
        secret: &Secret,
        charter: &Charter,
    ) -> Self {
        Self {
            payer,
            seq,
            round,
            opener,
            signature: secret.sign(&about(heading("opening", charter), payer, seq, round, opener)),
        }
    }

    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let message = about(heading("opening", charter), self.payer, self.seq, self.round, self.opener);
        may_use(self.payer, self.round, charter)
            && verifier.verify(
                &[Claim { signers: [&charter.member(self.payer).key.signing].into(), message }],
                &self.signature,
            )
    }
}

impl Wire for Opening {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.payer.emit(to, charter);
        to.number(self.seq.into(), 5);
        to.number(self.round.into(), 1);
        to.fixed(self.opener.into(), Opener::BITS);
        self.signature.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (payer, seq, round) = (Wire::parse(from, charter)?, from.small(5)?, from.small(1)?);
        let opener = from.fixed(Opener::BITS)? as Opener;
        Ok(Self { payer, seq, round, opener, signature: Wire::parse(from, charter)? })
    }
}

/// Witnesses' locks on one number, under one summed signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reports {
    pub payer: MemberId,
    pub seq: Seq,
    pub by_seat: BTreeMap<Seat, Report<Order>>,
    pub signature: Signature,
}

impl Reports {
    pub fn none(payer: MemberId, seq: Seq) -> Self {
        Self { payer, seq, by_seat: BTreeMap::new(), signature: Signature::NONE }
    }

    fn message(&self, Report { lock, opener }: &Report<Order>, charter: &Charter) -> Vec<u8> {
        let heading = witness_heading("report", charter.member(self.payer).ward, charter);
        let mut message = about(heading, self.payer, self.seq, lock.promised, *opener);
        for (round, order) in &lock.votes {
            message.extend(round.to_be_bytes());
            message.extend(order.canonical());
        }
        message
    }

    /// Adds a report to reports that are none or genuine, unless the seat has reported already.
    pub fn sign(&mut self, seat: Seat, report: Report<Order>, secret: &Secret, charter: &Charter) {
        let signature = secret.sign(&self.message(&report, charter));
        if let (Some(sum), false) = (self.signature.plus(&signature), self.by_seat.contains_key(&seat)) {
            self.signature = sum;
            self.by_seat.insert(seat, report);
        }
    }

    pub fn are_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let ward = charter.member(self.payer).ward;
        let mut alike: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&seat, report) in &self.by_seat {
            alike.entry(report).or_default().push(seat_key(charter, ward, seat));
        }
        let claim = |(report, signers)| Claim { signers, message: self.message(report, charter) };
        verifier.verify(&alike.into_iter().map(claim).collect::<Vec<_>>(), &self.signature)
    }

    pub fn is_about(&self, order: &Order) -> bool {
        (self.payer, self.seq) == (order.payer, order.seq)
    }

    pub fn to_locks(&self) -> Vec<Lock<Order>> {
        self.by_seat.values().map(|report| report.lock.clone()).collect()
    }

    /// Each vote that is some seat's latest, and those seats.
    pub fn latest_votes(&self) -> BTreeMap<(Round, Order), Seats> {
        let mut votes: BTreeMap<_, Seats> = BTreeMap::new();
        for (&seat, report) in &self.by_seat {
            if let Some(seats) = report.lock.votes.last().map(|&vote| votes.entry(vote).or_default()) {
                *seats = seats.with(seat);
            }
        }
        votes
    }
}

/// Each order is written once, and the votes point to it. An opener is written only where it changes.
impl Wire for Reports {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let orders: BTreeSet<_> =
            self.by_seat.values().flat_map(|report| &report.lock.votes).map(|vote| vote.1).collect();
        let orders = Vec::from_iter(orders);
        self.payer.emit(to, charter);
        to.number(self.seq.into(), 5);
        orders.emit(to, charter);
        self.by_seat.keys().copied().collect::<Seats>().emit(to, charter);
        let mut before = 0;
        for &Report { ref lock, opener } in self.by_seat.values() {
            to.flag(opener != before);
            if opener != core::mem::replace(&mut before, opener) {
                to.fixed(opener.into(), Opener::BITS);
            }
            to.number(lock.promised.into(), 1);
            to.number(lock.votes.len() as u64, 0);
            for (round, order) in &lock.votes {
                to.number((*round).into(), 0);
                to.index(orders.partition_point(|other| other < order), orders.len());
            }
        }
        self.signature.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (payer, seq) = (MemberId::parse(from, charter)?, from.small(5)?);
        let orders = Vec::<Order>::parse(from, charter)?;
        let (mut by_seat, mut opener) = (BTreeMap::new(), 0);
        for seat in Seats::parse(from, charter)?.iter() {
            if from.flag()? {
                opener = from.fixed(Opener::BITS)? as Opener;
            }
            let (promised, count) = (from.small(1)?, from.number(0)?);
            let vote = |_| Ok((from.small(0)?, orders[from.index(orders.len())?]));
            let votes: Vec<(Round, Order)> = (0..count).map(vote).collect::<Result<_, _>>()?;
            let is_lock = votes.is_sorted_by(|earlier, later| earlier.0 < later.0)
                && votes.iter().all(|(_, order)| (order.payer, order.seq) == (payer, seq));
            if !is_lock {
                return Err(Malformed);
            }
            by_seat.insert(seat, Report { lock: Lock { promised, votes }, opener });
        }
        Ok(Self { payer, seq, by_seat, signature: Wire::parse(from, charter)? })
    }
}

/// Why witnesses may vote for an order in a round after the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// This round's reports, after any earlier ones that are needed as well.
    pub inquiries: Vec<Reports>,
    /// The key holder signs this with the order.
    pub admits_split: bool,
}

impl Wire for Grounds {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.inquiries.emit(to, charter);
        to.flag(self.admits_split);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { inquiries: Wire::parse(from, charter)?, admits_split: from.flag()? })
    }
}
