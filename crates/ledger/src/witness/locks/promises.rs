//! Promises of a later round, made to an opening or to a claim. Each round is granted to the first device that asks.

use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_charter::{Charter, MemberId};

use super::{LOCKS, Locks, Open};
use crate::papers::{Bypass, Objections, Opening, Order, Submission, is_keys_own};
use crate::rules::{CLAIMABLE, LAST_ROUND, Objection, Opener, Report, Round, Seq};
use crate::witness::books::Books;
use crate::witness::paper::Paper;
use crate::witness::terms::Footing;

/// Whether a claim in this submission asks for a round that the account's keys may claim.
fn is_lawful(claim: &Order, submission: &Submission, charter: &Charter) -> bool {
    submission.batch.round == 0
        && CLAIMABLE.contains(&claim.round)
        && is_keys_own(claim.payer, claim.round, charter)
}

impl Locks {
    /// Makes the promise that a genuine opening asks for, and returns what to report.
    /// `None` unless the number is the account's next, and the witness knows what it has voted for there.
    /// The last round is promised only if the witness has `cause`, as of a round after its latest vote.
    pub(in crate::witness) fn promise(
        &mut self,
        opening: &Opening,
        cause: Option<Round>,
        books: &Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> Option<Report<Order>> {
        let Opening { payer, seq, round, .. } = *opening;
        let open = Some(self.opened(payer, books)).filter(|open| open.seq == seq)?;
        let may_bypass = cause.is_some_and(|it| open.lock.heeds(it))
            && books.bypassed(payer).count() < Bypass::allowance(payer, charter);
        if round < LAST_ROUND || may_bypass {
            self.grant(payer, open, round, &Paper::Opening(*opening), writes);
            self.drop_unused_papers(writes);
        }
        self.report(payer, books)
    }

    /// On the account's next number. `None` if the witness does not know what it has voted for there.
    pub(in crate::witness) fn report(&self, payer: MemberId, books: &Books) -> Option<Report<Order>> {
        let open = self.opened(payer, books);
        self.doubts.amend(payer, open.seq, open.lock.report(self.holder(payer, &open, books)))
    }

    /// The round in which it would have the ward finish an order at the account's next number, and the key's paper for
    /// that round if its peers need one.
    pub fn round_to_finish_in(&self, payer: MemberId, books: &Books) -> (Round, Option<&Paper>) {
        let Open { lock, opening, .. } = self.opened(payer, books);
        let paper = opening.filter(|_| lock.promised > lock.wards_round());
        (lock.promised.max(lock.wards_round()), paper.and_then(|it| self.papers.get(&it)))
    }

    /// Grants the round to no device.
    pub(in crate::witness) fn promise_wards_round(
        &mut self,
        payer: MemberId,
        books: &Books,
        writes: &mut Writes,
    ) {
        let mut open = self.opened(payer, books);
        if open.lock.promised < open.lock.wards_round() {
            open.lock.promise(open.lock.wards_round());
            open.opening = None;
            self.save(payer, open, writes);
            self.drop_unused_papers(writes);
        }
    }

    /// Promises the round that an opening or a claim asks for at the account's next number, whatever the witness has voted
    /// for. Some key of the account has signed the paper. Says whether that raised the promise.
    pub(in crate::witness) fn follow_promise(
        &mut self,
        payer: MemberId,
        paper: &Paper,
        books: &Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> bool {
        let open = self.opened(payer, books);
        let round = match paper {
            Paper::Opening(it) => ((it.payer, it.seq) == (payer, open.seq)).then_some(it.round),
            Paper::Submission(it) => (it.batch.entry_of(payer, open.seq))
                .filter(|(_, claim)| claim.is_claim() && is_lawful(claim, it, charter))
                .map(|(_, claim)| claim.round),
        };
        let Some(round) = round.filter(|&it| open.lock.promised < it && it < LAST_ROUND) else {
            return false;
        };
        self.grant(payer, open, round, paper, writes);
        self.drop_unused_papers(writes);
        true
    }

    /// Backs each claim of a genuine submission, and returns those that it turned down.
    pub(in crate::witness) fn back_claims(
        &mut self,
        submission: &Submission,
        footing: impl Fn(&Order) -> Footing,
        books: &Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> Objections {
        let (mut objections, mut paper) = (Objections::new(), None);
        for (place, claim) in (0..).zip(&submission.batch.orders).filter(|(_, it)| it.is_claim()) {
            let open = self.opened(claim.payer, books);
            let is_holder = self.holder(claim.payer, &open, books) == claim.claimant();
            let is_lawful = footing(claim) != Footing::Hearsay && is_lawful(claim, submission, charter);
            let verdict = (books.admits(claim, &[], false, charter))
                .and(if is_lawful { Ok(()) } else { Err(Objection::Locked) })
                .and(self.doubts.allow_claim(claim))
                .and(open.lock.clone().claim(claim.round, is_holder));
            if let Err(objection) = verdict {
                objections.insert(place, objection);
            } else {
                let paper = paper.get_or_insert_with(|| Paper::Submission(submission.clone()));
                self.grant(claim.payer, open, claim.round, paper, writes);
            }
        }
        if paper.is_some() {
            self.drop_unused_papers(writes);
        }
        objections
    }

    /// For a waking witness, which may have backed these claims before it took up its peers' votes. So it makes their
    /// promises whatever it now holds. That signs nothing.
    pub(in crate::witness) fn take_up_claims(
        &mut self,
        submission: &Submission,
        books: &Books,
        charter: &Charter,
        writes: &mut Writes,
    ) {
        let paper = Paper::Submission(submission.clone());
        for claim in paper.orders().iter().filter(|it| it.is_claim() && is_lawful(it, submission, charter)) {
            let open = self.opened(claim.payer, books);
            if open.seq == claim.seq {
                self.grant(claim.payer, open, claim.round, &paper, writes);
            }
        }
        self.drop_unused_papers(writes);
    }

    /// Drops the votes from before each certified claim, and then any lock that says no more than that claim does.
    pub(super) fn learn_claims(&mut self, books: &Books, writes: &mut Writes) {
        let claimed = self.open.iter().filter(|(payer, open)| books.claim(**payer, open.seq).is_some());
        for (payer, saved) in Vec::from_iter(claimed.map(|(payer, open)| (*payer, open.lock.clone()))) {
            let open = self.opened(payer, books);
            if open.backed().next().is_none() && open.lock.promised == open.lock.direct {
                self.open.remove(&payer);
                LOCKS.remove(writes, &(self.ward, payer));
            } else if (open.lock.promised, &open.lock.votes) != (saved.promised, &saved.votes) {
                self.save(payer, open, writes);
            }
        }
    }

    /// Raises the promise to `round` on this paper, unless it is that high already.
    fn grant(&mut self, payer: MemberId, mut open: Open, round: Round, paper: &Paper, writes: &mut Writes) {
        if open.lock.promised < round {
            let key = self.key_for(paper);
            open.lock.promise(round);
            open.opening = Some(key);
            self.keep(key, || paper.clone(), writes);
            self.save(payer, open, writes);
        }
    }

    /// The device to which the promised round was granted.
    fn holder(&self, payer: MemberId, open: &Open, books: &Books) -> Opener {
        let certified = books.claim(payer, open.seq).filter(|(claim, _)| claim.round == open.lock.promised);
        match (certified, open.opening.and_then(|it| self.papers.get(&it))) {
            (Some((claim, _)), _) => claim.claimant(),
            (None, Some(Paper::Opening(opening))) => opening.opener,
            (None, Some(Paper::Submission(it))) => {
                it.batch.entry_of(payer, open.seq).map_or(0, |(_, claim)| claim.claimant())
            }
            (None, None) => 0,
        }
    }

    pub fn has_promised(&self, opening: &Opening) -> bool {
        self.open
            .get(&opening.payer)
            .is_some_and(|it| it.seq == opening.seq && it.lock.promised >= opening.round)
    }

    /// The numbers at which it has promised the last round.
    pub fn last_promises(&self) -> impl Iterator<Item = (MemberId, Seq)> {
        self.open.iter().filter(|(_, it)| it.lock.promised == LAST_ROUND).map(|(&payer, it)| (payer, it.seq))
    }
}
