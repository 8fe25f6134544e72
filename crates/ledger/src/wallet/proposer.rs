//! The key holder's side of an unlocking round. It checks the signatures on what the witnesses send, and asks
//! [`proposal`] what may be signed. It has no timer and no address: its caller decides when to ask, and whom.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};

use crate::papers::{Batch, Grounds, Opening, Order, Reports, Seats, Stamp, Submission};
use crate::proposal::{self, Ballot, Evidence, Grant, Opener, Proposal};
use crate::rules::{Round, Seq};

/// What to do next.
pub enum Step {
    Wait,
    /// Send a new opening, since the round is of no more use. So many have been given up by now.
    Reopen(u32),
    /// For each round, ask one of these seats for the paper behind its vote.
    Fetch(Vec<(Round, Seats)>),
    Submit(Submission),
}

pub struct Proposer {
    payer: MemberId,
    seq: Seq,
    opener: Opener,
    /// The round that was opened. Rounds are limited, so silence is never a reason to go on to the next.
    opened: Option<Round>,
    /// What the device has signed in that round.
    signed: Option<Order>,
    rounds_given_up: u32,
    /// Whether the latest opening that was sent has yet to lead to a ballot.
    is_asking: bool,
    reports: Option<Reports>,
    /// The papers behind votes in those reports.
    papers: BTreeMap<(Round, Order), Submission>,
    /// Papers are asked for once for each opening that is sent.
    has_fetched: bool,
}

impl Proposer {
    pub fn new(payer: MemberId, seq: Seq, opener: Opener) -> Self {
        Self {
            payer,
            seq,
            opener,
            opened: None,
            signed: None,
            rounds_given_up: 0,
            is_asking: false,
            reports: None,
            papers: BTreeMap::new(),
            has_fetched: false,
        }
    }

    /// Opens the round after `last`, or asks again about the one that is open, which voids no ballot on its way.
    /// The caller saves the opening's round, and passes it as `last` from then on.
    pub fn open(&mut self, last: Round, secret: &Secret, charter: &Charter) -> Opening {
        (self.is_asking, self.has_fetched) = (true, false);
        let round = *self.opened.get_or_insert(last.saturating_add(1));
        Opening::sign(self.payer, self.seq, round, self.opener, secret, charter)
    }

    /// Says whether the reports were wanted, and are genuine.
    pub fn hear_reports(&mut self, reports: &Reports, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let is_wanted = self.is_asking && (reports.payer, reports.seq) == (self.payer, self.seq);
        if !is_wanted || !reports.are_genuine(charter, verifier) {
            return false;
        }
        let votes = reports.latest_votes();
        self.papers.retain(|vote, _| votes.contains_key(vote));
        self.reports = Some(reports.clone());
        true
    }

    /// Says whether the paper was wanted, and shows that the key signed an order for this number.
    /// `settled_before` is the order that the number before was settled by.
    pub fn hear_paper(
        &mut self,
        paper: &Submission,
        settled_before: Option<&Order>,
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        let Some((place, order)) = paper.batch.order_of(self.payer, self.seq) else { return false };
        let vote = (paper.batch.round, *order);
        // An order in a chain was signed on condition of the one before it, and lapsed if that lost its number.
        let has_lapsed = paper.batch.before(place).is_some_and(|before| Some(before) != settled_before);
        // Other payers of the batch may have changed keys since. This one may not: a thief can still sign with the old.
        let others: Vec<_> =
            paper.batch.orders.iter().map(|it| it.payer).filter(|&it| it != self.payer).collect();
        let is_signed = |then: &Charter| {
            then.member(self.payer).key == charter.member(self.payer).key && paper.is_signed(then, verifier)
        };
        let is_evidence = self.missing_papers().contains_key(&vote)
            && !has_lapsed
            && charter.ever(paper.batch.ward, &others, is_signed);
        if is_evidence {
            let mut paper = paper.clone();
            // Reports from before a relay was replaced no longer count, but the key's signature still does.
            let is_sound = |it: &Reports| it.is_about(order) && it.are_genuine(charter, verifier);
            paper.grounds.iter_mut().for_each(|grounds| grounds.inquiries.retain(is_sound));
            self.papers.insert(vote, paper);
        }
        is_evidence
    }

    fn missing_papers(&self) -> BTreeMap<(Round, Order), Seats> {
        let mut votes = self.reports.as_ref().map(Reports::latest_votes).unwrap_or_default();
        votes.retain(|vote, _| !self.papers.contains_key(vote));
        votes
    }

    /// Called after anything was heard. `wish` is what the member would like the number to be settled by.
    pub fn step(&mut self, wish: &Order, stamp: Stamp, secret: &Secret, charter: &Charter) -> Step {
        let (Some(round), Some(reports)) = (self.opened, &self.reports) else { return Step::Wait };
        let answers = Vec::from_iter(reports.by_seat.values().cloned());
        match proposal::grant(round, self.opener, self.signed.as_ref(), &answers) {
            Grant::Held => {}
            Grant::Awaited => return Step::Wait,
            Grant::Lost(later) => return self.give_up_for(later),
        }
        if let Some((Ballot { value: order, admits_split, .. }, inquiries)) =
            self.choose(round, wish, reports)
        {
            if self.signed.is_some_and(|signed| signed != order) {
                return self.give_up_for(round.saturating_add(1));
            }
            (self.signed, self.is_asking, self.reports) = (Some(order), false, None);
            Step::Submit(Submission {
                batch: Batch { ward: charter.member(self.payer).ward, stamp, round, orders: [order].into() },
                signature: secret.sign(&order.claim(round, admits_split, charter).message),
                grounds: Some(Grounds { inquiries, admits_split }),
            })
        } else if core::mem::replace(&mut self.has_fetched, true) {
            Step::Wait
        } else {
            Step::Fetch(self.missing_papers().into_iter().map(|((round, _), seats)| (round, seats)).collect())
        }
    }

    fn give_up_for(&mut self, later: Round) -> Step {
        (self.opened, self.signed, self.reports, self.is_asking) = (Some(later), None, None, false);
        self.rounds_given_up += 1;
        Step::Reopen(self.rounds_given_up)
    }

    fn choose(&self, round: Round, wish: &Order, reports: &Reports) -> Option<(Ballot<Order>, Vec<Reports>)> {
        let ballot = |(&(round, value), paper): (&_, &Submission)| Ballot {
            round,
            value,
            admits_split: paper.admits_split(),
        };
        let ballots: Vec<_> = self.papers.iter().map(ballot).collect();
        let earlier: Vec<_> = self.papers.values().flat_map(Submission::inquiries).collect();
        let inquiries: Vec<_> = earlier.iter().map(|it| it.to_locks()).collect();
        let evidence = Evidence { ballots: &ballots, inquiries: &inquiries };
        let Proposal { ballot, relies_on } = proposal::propose(round, wish, &reports.to_locks(), evidence)?;
        Some((ballot, relies_on.into_iter().map(|it| earlier[it]).chain([reports]).cloned().collect()))
    }
}
