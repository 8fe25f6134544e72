//! The papers of a round after the first: the key holder's opening, and the witnesses' reports.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use super::{Order, Seat, Seats, Wire, heading, seat_key, witness_heading};
use crate::rules::{Lock, Round, Seq};

/// A thief with the key can use up these rounds, and no more, so the account's next key finds some left.
const ROUNDS_PER_KEY: usize = 4096;

pub(super) fn may_use(payer: MemberId, round: Round, charter: &Charter) -> bool {
    usize::from(round) < ROUNDS_PER_KEY * (1 + charter.moves(payer))
}

fn about(heading: Vec<u8>, payer: MemberId, seq: Seq, round: Round) -> Vec<u8> {
    [&heading[..], &payer.0.to_be_bytes(), &seq.to_be_bytes(), &round.to_be_bytes()].concat()
}

/// The key holder asks the witnesses to vote in no round before this one, and to report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub payer: MemberId,
    pub seq: Seq,
    pub round: Round,
    pub signature: Signature,
}

impl Opening {
    pub fn sign(payer: MemberId, seq: Seq, round: Round, secret: &Secret, charter: &Charter) -> Self {
        Self {
            payer,
            seq,
            round,
            signature: secret.sign(&about(heading("opening", charter), payer, seq, round)),
        }
    }

    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let message = about(heading("opening", charter), self.payer, self.seq, self.round);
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
        self.signature.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (payer, seq, round) = (Wire::parse(from, charter)?, from.small(5)?, from.small(1)?);
        Ok(Self { payer, seq, round, signature: Wire::parse(from, charter)? })
    }
}

/// Witnesses' locks on one number, under one summed signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reports {
    pub payer: MemberId,
    pub seq: Seq,
    pub locks: BTreeMap<Seat, Lock<Order>>,
    pub signature: Signature,
}

impl Reports {
    pub fn none(payer: MemberId, seq: Seq) -> Self {
        Self { payer, seq, locks: BTreeMap::new(), signature: Signature::NONE }
    }

    fn message(&self, lock: &Lock<Order>, charter: &Charter) -> Vec<u8> {
        let heading = witness_heading("report", charter.member(self.payer).ward, charter);
        let mut message = about(heading, self.payer, self.seq, lock.promised);
        for (round, order) in &lock.votes {
            message.extend(round.to_be_bytes());
            message.extend(order.canonical());
        }
        message
    }

    /// Adds a report to reports that are none or genuine, unless the seat has reported already.
    pub fn sign(&mut self, seat: Seat, lock: Lock<Order>, secret: &Secret, charter: &Charter) {
        let report = secret.sign(&self.message(&lock, charter));
        if let (Some(sum), false) = (self.signature.plus(&report), self.locks.contains_key(&seat)) {
            self.signature = sum;
            self.locks.insert(seat, lock);
        }
    }

    pub fn are_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let ward = charter.member(self.payer).ward;
        let mut alike: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&seat, lock) in &self.locks {
            alike.entry(lock).or_default().push(seat_key(charter, ward, seat));
        }
        let claim = |(lock, signers)| Claim { signers, message: self.message(lock, charter) };
        verifier.verify(&alike.into_iter().map(claim).collect::<Vec<_>>(), &self.signature)
    }

    pub fn to_locks(&self) -> Vec<Lock<Order>> {
        self.locks.values().cloned().collect()
    }
}

/// Each order is written once, and the votes point to it.
impl Wire for Reports {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let orders: BTreeSet<_> =
            self.locks.values().flat_map(|lock| &lock.votes).map(|vote| vote.1).collect();
        let orders = Vec::from_iter(orders);
        self.payer.emit(to, charter);
        to.number(self.seq.into(), 5);
        orders.emit(to, charter);
        self.locks.keys().copied().collect::<Seats>().emit(to, charter);
        for lock in self.locks.values() {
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
        let mut locks = BTreeMap::new();
        for seat in Seats::parse(from, charter)?.iter() {
            let (promised, count) = (from.small(1)?, from.number(0)?);
            let vote = |_| Ok((from.small(0)?, orders[from.index(orders.len())?]));
            let votes: Vec<(Round, Order)> = (0..count).map(vote).collect::<Result<_, _>>()?;
            let is_lock = votes.is_sorted_by(|earlier, later| earlier.0 < later.0)
                && votes.iter().all(|(_, order)| (order.payer, order.seq) == (payer, seq));
            if !is_lock {
                return Err(Malformed);
            }
            locks.insert(seat, Lock { promised, votes });
        }
        Ok(Self { payer, seq, locks, signature: Wire::parse(from, charter)? })
    }
}

/// Why witnesses may vote for an order in a round after the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub reports: Reports,
    /// The key holder signs this with the order.
    pub admits_split: bool,
}

impl Wire for Grounds {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.reports.emit(to, charter);
        to.flag(self.admits_split);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { reports: Wire::parse(from, charter)?, admits_split: from.flag()? })
    }
}
