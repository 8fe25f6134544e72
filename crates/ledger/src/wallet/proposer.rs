//! The key holder's side of an unlocking round. It checks the signatures on what the witnesses send, and asks
//! [`proposal`] what may be signed. It has no timer and no address: its caller decides when to ask, and whom.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId};

use crate::papers::{
    Batch, Bypass, Clearance, Grounds, Opening, Order, Reports, Seats, Stamp, Submission, first_round,
    is_keys_own,
};
use crate::proposal::{self, Evidence, Grant, Proposal};
use crate::rules::{self, FINISHING_ROUND, LAST_ROUND, Opener, Round, Seq, VOUCHERS};

/// Votes from before there were prevotes have no clearance, and nothing can prove that. So one is taken to be missing
/// once a split has outlasted so many requests for its papers.
const FETCHES_FOR_A_CLEARANCE: u32 = 6;

/// Whether a vote for this order in this round needs no clearance.
pub(super) fn is_direct((round, order): &(Round, Order)) -> bool {
    *round == order.round && !order.mark.is_some_and(|mark| mark.is_legacy)
}

/// What to do next.
pub enum Step {
    Wait,
    /// Send a new opening, since the round is of no more use.
    Reopen,
    /// For each round, ask one of these seats for the paper behind its vote.
    Fetch(Vec<(Round, Seats)>),
    Submit(Submission),
}

/// What the paper behind a vote has shown.
#[derive(Default)]
struct Shown {
    /// By the account's present key, or else three witnesses have reported a vote for it.
    is_signed: bool,
    clearance: Option<Clearance>,
    /// Some key of the account signed it behind another order, so that it needed no clearance.
    is_chained: bool,
}

pub struct Proposer {
    payer: MemberId,
    seq: Seq,
    opener: Opener,
    /// The round that was opened. Rounds are limited, so silence is never a reason to go on to the next.
    opened: Option<Round>,
    /// What the device has signed in that round.
    signed: Option<Order>,
    pub rounds_given_up: u32,
    /// Whether the latest opening that was sent has yet to lead to a ballot.
    is_asking: bool,
    reports: Option<Reports>,
    /// The papers behind votes in those reports.
    papers: BTreeMap<(Round, Order), Shown>,
    /// Papers are asked for once for each opening that is sent.
    has_fetched: bool,
    /// How often they have been asked for since reports first showed a split.
    split_for: Option<u32>,
    /// Nothing can be certified at the number, so it has to be bypassed.
    pub is_deadlocked: bool,
    /// Once the last round is opened, the reports that called for it. Witnesses promise it only on seeing them.
    pub cause: Option<Reports>,
}

impl Proposer {
    pub(super) fn new(payer: MemberId, seq: Seq, opener: Opener) -> Self {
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
            split_for: None,
            is_deadlocked: false,
            cause: None,
        }
    }

    /// Opens the round after `last`, or asks again about the one that is open, which voids no ballot on its way.
    /// The caller saves the opening's round, and passes it as `last` from then on.
    pub(super) fn open(&mut self, last: Round, secret: &Secret, charter: &Charter) -> Opening {
        (self.is_asking, self.has_fetched) = (true, false);
        let round = self.opened.get_or_insert(last.saturating_add(1).max(first_round(self.payer, charter)));
        if self.cause.is_none() && is_keys_own(self.payer, FINISHING_ROUND, charter) {
            *round = FINISHING_ROUND.min(*round);
        }
        Opening::sign(self.payer, self.seq, *round, self.opener, secret, charter)
    }

    /// Says whether the reports were wanted, and are genuine.
    pub(super) fn hear_reports(
        &mut self,
        reports: &Reports,
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        let is_wanted = self.is_asking && (reports.payer, reports.seq) == (self.payer, self.seq);
        if !is_wanted || !reports.are_genuine(charter, verifier) {
            return false;
        }
        let votes = reports.latest_votes();
        self.papers.retain(|vote, _| votes.contains_key(vote));
        self.split_for = self.split_for.or(rules::is_split(&reports.to_vec()).then_some(0));
        self.reports = Some(reports.clone());
        true
    }

    /// Says whether the paper was wanted, and shows that an order for this number was signed, cleared or chained.
    /// `settled_before` is the order that the number before was settled by.
    pub(super) fn hear_paper(
        &mut self,
        paper: &Submission,
        settled_before: Option<&Order>,
        charter: &Charter,
        verifier: &dyn Verifier,
    ) -> bool {
        let Some((place, order)) = paper.batch.order_of(self.payer, self.seq) else { return false };
        let vote = (paper.batch.round_of(order), *order);
        // An order in a chain was signed on condition of the one before it, and lapsed if that lost its number.
        let has_lapsed = paper.batch.before(place).is_some_and(|before| Some(before) != settled_before);
        // Other payers of the batch may have changed keys since. This one may not: a thief can still sign with the old.
        let others: Vec<_> =
            paper.batch.orders.iter().map(|it| it.payer).filter(|&it| it != self.payer).collect();
        let is_signed = |then: &Charter| {
            then.member(self.payer).key == charter.member(self.payer).key && paper.is_signed(then, verifier)
        };
        if !self.missing_papers().contains_key(&vote) {
            return false;
        }
        let is_vouched = |then: &Charter| paper.is_wards() && paper.is_genuine(then, verifier);
        let is_signed = !has_lapsed
            && charter.ever(paper.batch.ward, &others, |then| is_signed(then) || is_vouched(then));
        let payers = [&others[..], &[self.payer]].concat();
        let is_chained = paper.batch.before(place).is_some()
            && (is_signed || charter.ever(paper.batch.ward, &payers, |then| paper.is_signed(then, verifier)));
        let clearance = paper.clearance().filter(|it| it.clears(order) && it.is_genuine(charter, verifier));
        let is_evidence = is_signed || is_chained || clearance.is_some();
        // A liar may show half of a paper, which must not shut out the whole.
        let shown = self.papers.entry(vote).or_default();
        shown.is_signed |= is_signed;
        shown.is_chained |= is_chained;
        shown.clearance = shown.clearance.take().or(clearance);
        is_evidence
    }

    fn missing_papers(&self) -> BTreeMap<(Round, Order), Seats> {
        let mut votes = self.reports.as_ref().map(Reports::latest_votes).unwrap_or_default();
        let is_whole = |vote: &(Round, Order)| {
            self.papers
                .get(vote)
                .is_some_and(|it| it.is_signed && (is_direct(vote) || it.clearance.is_some()))
        };
        votes.retain(|vote, _| !is_whole(vote));
        votes
    }

    /// Called after anything was heard. `wish` is what the member would like the number to be settled by.
    pub(super) fn step(&mut self, wish: &Order, stamp: Stamp, secret: &Secret, charter: &Charter) -> Step {
        let (Some(round), Some(reports)) = (self.opened, &self.reports) else { return Step::Wait };
        let (is_split, may_bypass) = (self.is_split(reports), Bypass::allowance(self.payer, charter) > 0);
        // These reports are too few for a bypass, or the account may have no more under this key.
        if round == LAST_ROUND {
            self.is_deadlocked |= is_split;
            return self.review_cause(reports.clone());
        }
        // Those who have promised the last round grant no other, and may leave too few that do.
        if is_split && reports.by_seat.values().any(|it| it.promised == LAST_ROUND) && may_bypass {
            return self.give_up_for(LAST_ROUND);
        }
        match proposal::grant(round, self.opener, self.signed.is_some(), &reports.to_vec()) {
            // All devices can sign only the same order in it, so they need no grant.
            _ if round == FINISHING_ROUND && reports.cause().is_none() => {}
            _ if round == FINISHING_ROUND => return self.give_up_for(LAST_ROUND),
            Grant::Held => {}
            Grant::Awaited => return Step::Wait,
            Grant::Lost(later) => return self.give_up_for(later),
        }
        if let Some((order, grounds)) = self.choose(round, wish, reports) {
            if self.signed.is_some_and(|signed| signed != order) {
                return self.give_up_for(round.saturating_add(1));
            }
            (self.signed, self.is_asking, self.reports) = (Some(order), false, None);
            (self.is_deadlocked, self.split_for) = (false, None);
            Step::Submit(Submission {
                batch: Batch { ward: charter.member(self.payer).ward, stamp, round, orders: [order].into() },
                signature: secret.sign(&order.claim(round, charter).message),
                grounds: Some(grounds.into()),
                prevotes: None,
            })
        } else if core::mem::replace(&mut self.has_fetched, true) {
            Step::Wait
        } else if is_split && self.is_deadlocked && may_bypass {
            self.give_up_for(LAST_ROUND)
        } else {
            // A paper may yet show a clearance that ends the split.
            self.is_deadlocked |= is_split;
            self.split_for = self.split_for.map(|fetches| fetches + 1);
            Step::Fetch(self.missing_papers().into_iter().map(|((round, _), seats)| (round, seats)).collect())
        }
    }

    /// Whether two orders have three votes or more each in one direct round. An honest key signs one there at most,
    /// but before there were prevotes every round was direct.
    fn is_split(&self, reports: &Reports) -> bool {
        let is_direct = |vote: &(Round, Order)| {
            is_direct(vote) || vote.0 == 0 && self.papers.get(vote).is_some_and(|it| it.is_chained)
        };
        let is_uncleared = self.split_for >= Some(FETCHES_FOR_A_CLEARANCE)
            && self.papers.values().all(|it| it.clearance.is_none());
        let votes = reports.latest_votes();
        let sides = votes.iter().filter(|(vote, seats)| seats.count() >= VOUCHERS && is_direct(vote));
        matches!(Vec::from_iter(sides.map(|(vote, _)| vote.0))[..], [one, other] if one == other)
            || is_uncleared && rules::is_split(&reports.to_vec())
    }

    /// A witness has turned down a ballot of this round as locked. Reports do not show prevotes, so it may be for good.
    pub(super) fn hear_locked(&mut self, round: Round) {
        if self.opened == Some(round) && self.signed.is_some() {
            self.give_up_for(round.saturating_add(1));
        }
    }

    /// A witness heeds no cause from before its latest vote. So the device keeps the latest that it has seen, and goes
    /// back to the ordinary rounds if somebody has voted since.
    fn review_cause(&mut self, reports: Reports) -> Step {
        let voted_in = reports.latest_votes().into_keys().map(|(round, _)| round).max();
        self.cause = self.cause.take().into_iter().chain([reports]).max_by_key(Reports::cause);
        if voted_in < self.cause.as_ref().and_then(Reports::cause) {
            return Step::Wait;
        }
        (self.opened, self.cause, self.reports, self.is_asking) = (None, None, None, false);
        self.rounds_given_up += 1;
        Step::Reopen
    }

    fn give_up_for(&mut self, later: Round) -> Step {
        self.cause = self.reports.take().filter(|it| later == LAST_ROUND && it.cause().is_some());
        (self.opened, self.signed, self.is_asking) = (Some(later), None, false);
        self.rounds_given_up += 1;
        Step::Reopen
    }

    fn choose(&self, round: Round, wish: &Order, reports: &Reports) -> Option<(Order, Grounds)> {
        let papers = || self.papers.iter();
        let signed: Vec<_> = papers().filter(|(_, it)| it.is_signed).map(|(vote, _)| vote.1).collect();
        let cleared: Vec<_> =
            papers().filter(|(_, it)| it.clearance.is_some()).map(|(vote, _)| *vote).collect();
        let evidence = Evidence { signed: &signed, cleared: &cleared };
        let Proposal { value, cleared_in } = proposal::propose(round, wish, &reports.to_vec(), evidence)?;
        let clearance = cleared_in.and_then(|round| self.papers[&(round, value)].clearance.clone());
        Some((value, Grounds { reports: reports.clone(), clearance }))
    }
}
