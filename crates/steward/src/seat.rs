//! A relay's part in deciding the log: an [`Acceptor`], kept on its disk.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_ledger::amending::{Acceptor, Ballot, Proposal};
use harrow_payments::Turn;

use crate::message::{LogHead, Vote};
use crate::run::{Run, handovers};

/// How far a desk of release 0.5.0 or earlier had said that it had signed. Nothing writes it now.
const RESERVED: Table<(), LogHead> = Table::new(0x76);
const PROMISED: Table<(), Ballot> = Table::new(0x78);
const ACCEPTED: Table<u32, Proposal<Run>> = Table::new(0x90);

pub struct Seat {
    acceptor: Acceptor<Run>,
    reserved: Option<LogHead>,
}

impl Seat {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        let promised = PROMISED.load::<Vec<_>>(disk)?.pop().map(|((), ballot)| ballot).unwrap_or_default();
        Ok(Self {
            acceptor: Acceptor { promised, accepted: ACCEPTED.load::<BTreeMap<_, _>>(disk)? },
            reserved: RESERVED.load::<Vec<_>>(disk)?.pop().map(|((), head)| head),
        })
    }

    /// For a desk that holds this edition.
    pub fn promise(&mut self, turn: &mut Turn, ballot: Ballot, edition: u32) -> Vote {
        if turn.charter.edition() > edition {
            return Vote::Edition(turn.charter.edition());
        }
        let reserved = self.reserved.filter(|it| it.edition > edition);
        self.vote(turn, ballot, |it| {
            it.promise(ballot).then(|| Vote::Promised(it.testify(edition), reserved))
        })
    }

    pub fn accept(&mut self, turn: &mut Turn, proposal: &Proposal<Run>) -> Vote {
        let vote = self.vote(turn, proposal.ballot, |it| it.accept(proposal).then_some(Vote::Accepted));
        if vote != Vote::Accepted {
            return vote;
        } else if self.acceptor.accepted.contains_key(&proposal.after) {
            ACCEPTED.put(turn.writes(), &proposal.after, proposal);
        }
        // Five such answers must fit in one circuit, so not with texts.
        let next = self.acceptor.accepted.get(&proposal.until);
        let has_next = next.is_some_and(|it| it.ballot < proposal.ballot && !it.value.has_texts());
        match has_next.then(|| self.promise(turn, proposal.ballot, proposal.until)) {
            Some(Vote::Promised(testimony, reserved)) => Vote::AcceptedBefore(testimony, reserved),
            _ => vote,
        }
    }

    fn vote(
        &mut self,
        turn: &mut Turn,
        ballot: Ballot,
        cast: impl FnOnce(&mut Acceptor<Run>) -> Option<Vote>,
    ) -> Vote {
        if ballot.handovers != handovers(turn.charter) {
            return Vote::Edition(turn.charter.edition());
        }
        let (promised, held) =
            (self.acceptor.promised, Vec::from_iter(self.acceptor.accepted.keys().copied()));
        let vote = cast(&mut self.acceptor).unwrap_or(Vote::Outbid(self.acceptor.promised.term));
        self.acceptor.trim(turn.charter.edition());
        for after in held.iter().filter(|it| !self.acceptor.accepted.contains_key(it)) {
            ACCEPTED.remove(turn.writes(), after);
        }
        if self.acceptor.promised != promised {
            tracing::info!(term = ballot.term, "promised a desk");
            PROMISED.put(turn.writes(), &(), &self.acceptor.promised);
        }
        vote
    }
}
