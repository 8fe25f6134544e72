//! The papers of a round after the first: the key holder's opening, the witnesses' reports, and a clearance.

use alloc::boxed::Box;
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Claim, Signature, Verifier};
use harrow_charter::{Charter, MemberId, QUORUM};
use serde::{Deserialize, Serialize};

use super::{Batch, Bypass, Order, Phase, Seat, Seats, Tally, Wire, heading, seat_key, witness_heading};
use crate::rules::{LAST_ROUND, Opener, Report, Round, Seq, is_under_way};
use crate::wire_fields;

/// A thief with the key can use up these rounds, and no more, so the account's next key finds some left.
const ROUNDS_PER_KEY: usize = 4096;

/// Whether the round is among those of the account's keys so far. The last one needs cause in any case.
pub fn is_keys_own(payer: MemberId, round: Round, charter: &Charter) -> bool {
    usize::from(round) < ROUNDS_PER_KEY * (1 + charter.moves(payer))
}

pub(super) fn may_use(payer: MemberId, round: Round, charter: &Charter) -> bool {
    is_keys_own(payer, round, charter) || round == LAST_ROUND && Bypass::allowance(payer, charter) > 0
}

/// The first round that the account's present key should open. No earlier key can have been there, until sixteen
/// keys have taken up all the rounds. Later ones start from the beginning, and finish or bypass a number that has none left.
pub fn first_round(payer: MemberId, charter: &Charter) -> Round {
    (ROUNDS_PER_KEY * charter.moves(payer)).max(1).try_into().unwrap_or(1)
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

/// Witnesses' reports on one number, under one summed signature.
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

    fn message(&self, report: &Report<Order>, charter: &Charter) -> Vec<u8> {
        let heading = witness_heading("report", charter.member(self.payer).ward, charter);
        let mut message = about(heading, self.payer, self.seq, report.promised, report.opener);
        if let Some((round, order)) = &report.vote {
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

    /// Those of both, unless some seat is in each.
    pub fn plus(mut self, other: &Self) -> Option<Self> {
        let is_apart = other.by_seat.keys().all(|seat| !self.by_seat.contains_key(seat));
        self.signature = self.signature.plus(&other.signature).filter(|_| is_apart)?;
        self.by_seat.extend(other.by_seat.clone());
        Some(self)
    }

    /// Whether they show some order to be under way, at a number with this direct round.
    pub fn show_one_under_way(&self, direct: Round) -> bool {
        let all = self.to_vec();
        self.latest_votes().keys().any(|(_, order)| is_under_way(&all, order, direct))
    }

    pub fn is_about(&self, order: &Order) -> bool {
        (self.payer, self.seq) == (order.payer, order.seq)
    }

    pub fn to_vec(&self) -> Vec<Report<Order>> {
        self.by_seat.values().cloned().collect()
    }

    /// Each vote that is some seat's latest, and those seats.
    pub fn latest_votes(&self) -> BTreeMap<(Round, Order), Seats> {
        let mut votes: BTreeMap<_, Seats> = BTreeMap::new();
        for (&seat, report) in &self.by_seat {
            if let Some(seats) = report.vote.map(|vote| votes.entry(vote).or_default()) {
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
            self.by_seat.values().filter_map(|report| report.vote).map(|vote| vote.1).collect();
        let orders = Vec::from_iter(orders);
        self.payer.emit(to, charter);
        to.number(self.seq.into(), 5);
        orders.emit(to, charter);
        self.by_seat.keys().copied().collect::<Seats>().emit(to, charter);
        let mut before = 0;
        for &Report { promised, vote, opener } in self.by_seat.values() {
            to.flag(opener != before);
            if opener != core::mem::replace(&mut before, opener) {
                to.fixed(opener.into(), Opener::BITS);
            }
            to.number(promised.into(), 1);
            to.flag(vote.is_some());
            if let Some((round, order)) = vote {
                to.number(round.into(), 0);
                to.index(orders.partition_point(|other| *other < order), orders.len());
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
            let promised = from.small(1)?;
            let vote =
                if from.flag()? { Some((from.small(0)?, orders[from.index(orders.len())?])) } else { None };
            if vote.is_some_and(|(_, order)| (order.payer, order.seq) != (payer, seq)) {
                return Err(Malformed);
            }
            by_seat.insert(seat, Report { promised, vote, opener });
        }
        Ok(Self { payer, seq, by_seat, signature: Wire::parse(from, charter)? })
    }
}

/// A batch with its prevotes. It clears those of its orders that five witnesses prevoted for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Clearance {
    pub batch: Batch,
    pub prevotes: Tally,
}

impl Clearance {
    pub fn clears(&self, order: &Order) -> bool {
        let place = self.batch.orders.iter().position(|it| it == order);
        place.is_some_and(|place| self.prevotes.clears(&self.batch, place))
    }

    /// Like a certificate, it stays true when a relay is replaced.
    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let is_signed =
            |then: &Charter| self.prevotes.is_genuine(Phase::Prevote, &self.batch, then, verifier);
        charter.ever(self.batch.ward, &[], is_signed)
    }
}

impl Tally {
    /// For prevotes. They say nothing about an order that needs none.
    pub fn clears(&self, batch: &Batch, place: usize) -> bool {
        batch.needs_clearance(place) && self.backers(place).count() >= QUORUM
    }
}

wire_fields!(Clearance { batch, prevotes });

/// Why witnesses may prevote for an order in a round after the first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    pub reports: Reports,
    /// The order's own, from an earlier round. It stands in for the reports of witnesses that have died since.
    pub clearance: Option<Clearance>,
}

impl Grounds {
    pub fn are_genuine(&self, order: &Order, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.reports.is_about(order)
            && self.reports.are_genuine(charter, verifier)
            && self.clearance.as_ref().is_none_or(|it| it.clears(order) && it.is_genuine(charter, verifier))
    }
}

impl Wire for Box<Grounds> {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.reports.emit(to, charter);
        self.clearance.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self::new(Grounds {
            reports: Wire::parse(from, charter)?,
            clearance: Wire::parse(from, charter)?,
        }))
    }
}
