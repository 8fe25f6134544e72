//! A witness's locks on the numbers that are still open, and the signed papers that it took them on.
//!
//! The papers are kept so that a peer which has lost its disk can take the same locks without having
//! to trust anyone.

mod pledges;
mod promises;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::books::Books;
use super::doubts::Doubts;
use super::paper::Paper;
use super::terms::Footing;
use crate::papers::{Grounds, Objections, Order, Pledge, Reference, Seat, Submission};
use crate::rules::{Lock, Objection, Proof, Round, Seq};

pub const LOCKS: Table<(WardId, MemberId), Open> = Table::new(0x11);
const PAPERS: Table<(WardId, Reference), Paper> = Table::new(0x12);

/// Up to so many votes on one paper are named to a waking peer one by one. It has mostly cast the same in other batches.
const VOTES_NAMED_MAX: usize = 5;

/// An account's next number, once the witness has done anything about it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Open {
    pub seq: Seq,
    pub lock: Lock<Order>,
    /// The paper behind each vote.
    batches: Vec<Reference>,
    /// And behind the latest prevote.
    prevoted_on: Option<Reference>,
    /// Votes at the numbers after this one, and their batches. Each was cast in a chain, and counts only if
    /// the direct round's vote here is what the number is settled by.
    pub ahead: Vec<(Order, Reference)>,
    /// The opening or the claim behind the latest promise.
    opening: Option<Reference>,
}

impl Open {
    /// The witness has voted for every order from this number up to the one before `order`.
    fn vote_ahead(&mut self, order: &Order, batch: Reference) -> Result<(), Objection> {
        match self.ahead.iter().find(|(voted, _)| voted.seq == order.seq) {
            Some((voted, _)) if voted != order => return Err(Objection::Locked),
            Some(_) => {}
            None => self.ahead.push((*order, batch)),
        }
        Ok(())
    }

    /// What is left once this number is settled or bypassed: the next vote of a chain becomes an ordinary lock, if its
    /// condition may have been met. If not, no certificate can ever hold that vote.
    fn after(&self, books: &Books) -> Option<Self> {
        let (_, head) = self.lock.votes.first()?;
        let (&(order, batch), ahead) =
            self.ahead.split_first().filter(|_| books.may_have_certificate(head))?;
        let lock = Lock { votes: [(0, order)].into(), ..Lock::default() };
        Some(Self {
            seq: order.seq,
            lock,
            batches: [batch].into(),
            prevoted_on: None,
            ahead: ahead.into(),
            opening: None,
        })
    }

    /// The papers of the votes that it drops go too, and so does any chain that hung on the first.
    fn learn_claim(&mut self, round: Round) {
        let before = self.lock.votes.len();
        self.lock.learn_claim(round);
        let dropped = before - self.lock.votes.len();
        if dropped > 0 {
            self.batches.drain(..dropped.min(self.batches.len()));
            self.ahead.clear();
        }
    }

    /// Each vote and prevote, and its paper.
    fn backed(&self) -> impl Iterator<Item = (&Order, &Reference)> {
        let votes = self.lock.votes.iter().map(|(_, order)| order).zip(&self.batches);
        let ahead = self.ahead.iter().map(|(order, paper)| (order, paper));
        votes.chain(ahead).chain(self.lock.prevote.iter().zip(&self.prevoted_on))
    }

    fn pledges(&self, payer: MemberId, papers: &BTreeMap<Reference, Paper>) -> Vec<Pledge> {
        let Lock { promised, ref votes, prevote, .. } = self.lock;
        let vote = |(&(round, order), paper): (&(Round, Order), _)| {
            let is_cleared = papers.get(paper).is_some_and(|it| it.cleared().contains(&(round, order)));
            if round != order.round || is_cleared {
                Pledge::ClearedVote(round, order)
            } else {
                Pledge::DirectVote(order)
            }
        };
        let ahead = self.ahead.iter().map(|&(order, _)| order);
        let chain = votes.first().map(|&(_, head)| head).into_iter().chain(ahead.clone());
        (votes.iter().zip(&self.batches).map(vote))
            .chain(ahead.map(|order| Pledge::chained(order, chain.clone().filter(|it| it.seq < order.seq))))
            .chain(prevote.map(|order| Pledge::Prevote(promised, order)))
            .chain((promised > 0).then_some(Pledge::Promise(promised, payer, self.seq)))
            .collect()
    }

    fn orders(&self) -> impl Iterator<Item = &Order> {
        self.lock.votes.iter().map(|(_, order)| order).chain(self.ahead.iter().map(|(order, _)| order))
    }
}

pub struct Locks {
    ward: WardId,
    open: BTreeMap<MemberId, Open>,
    papers: BTreeMap<Reference, Paper>,
    doubts: Doubts,
}

impl Locks {
    pub(super) fn load(ward: WardId, seat: Seat, disk: &Disk) -> Result<Self, Damaged> {
        fn of_ward<K: Ord, V>(ward: WardId, rows: Vec<((WardId, K), V)>) -> BTreeMap<K, V> {
            rows.into_iter()
                .filter(|((of, _), _)| *of == ward)
                .map(|((_, key), value)| (key, value))
                .collect()
        }
        let locks = Self {
            ward,
            open: of_ward(ward, LOCKS.load(disk)?),
            papers: of_ward(ward, PAPERS.load(disk)?),
            doubts: Doubts::load(ward, seat, disk)?,
        };
        Ok(locks)
    }

    /// Prevotes on each order of a genuine submission that needs a clearance, and returns what it turned down.
    /// It takes no notice of hearsay.
    pub(super) fn prevote(
        &mut self,
        submission: &Submission,
        footing: impl Fn(&Order) -> Footing,
        books: &Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> Objections {
        let Submission { batch, grounds, .. } = submission;
        let reports = grounds.as_ref().map(|it| it.reports.to_vec()).unwrap_or_default();
        let cleared_in = grounds.as_ref().and_then(|it| Some(it.clearance.as_ref()?.batch.round));
        let (proof, paper) = (Proof { reports: &reports, cleared_in }, Paper::Submission(submission.clone()));
        let mut objections = Objections::new();
        for (place, order) in (0..).zip(&batch.orders) {
            if !batch.needs_clearance(usize::from(place)) || footing(order) == Footing::Hearsay {
                continue;
            }
            let mut open = self.opened(order.payer, books);
            let before = open.lock.clone();
            let verdict = footing(order).excuse(books.admits(order, &[], submission.is_under_way(), charter));
            let verdict = verdict.and(self.doubts.allow(batch.round, order, false));
            // A claim is no value, so no ballot may put one forward.
            let verdict = verdict.and(if order.is_claim() { Err(Objection::Locked) } else { Ok(()) });
            let prevote = if submission.is_wards() { Lock::prevote_unsigned } else { Lock::prevote };
            if let Err(objection) = verdict.and_then(|()| prevote(&mut open.lock, batch.round, order, &proof))
            {
                objections.insert(place, objection);
            } else if open.lock != before {
                let key = self.key_for(&paper);
                open.prevoted_on = Some(key);
                self.keep(key, || paper.clone(), writes);
                self.save(order.payer, open, writes);
            }
        }
        self.drop_unused_papers(writes);
        objections
    }

    /// Votes on each order of a genuine submission, claims aside, and returns what it turned down.
    pub(super) fn vote(
        &mut self,
        submission: &Submission,
        footing: impl Fn(&Order) -> Footing,
        books: &mut Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> Objections {
        let batch = &submission.batch;
        // A clearance makes the grounds needless, and without them a paper is no longer than a certificate.
        // In the ward's own ballot they stand in for the signature.
        let grounds = submission.grounds.as_ref().filter(|_| submission.is_wards());
        let grounds = grounds.map(|it| Grounds { reports: it.reports.clone(), clearance: None }.into());
        let paper = Paper::Submission(Submission { grounds, ..submission.clone() });
        let reference = self.key_for(&paper);
        let mut objections = Objections::new();
        for (place, order) in (0..).zip(&batch.orders).filter(|(_, order): &(u8, _)| !order.is_claim()) {
            // It was handed to two aggregators. That takes no lock, and the orders that are chained to it can go ahead.
            if !batch.has_two_phases() && books.is_certified_about(order, batch.stamp) {
                continue;
            }
            let (next, round) = (books.account(order.payer).next, batch.round_of(order));
            let before = batch
                .before(place.into())
                .filter(|before| books.settled(before.payer, before.seq) != Some(before));
            let mut open = self.opened(order.payer, books);
            let (is_repeat, ahead) = (open.lock.vote_in(round).is_some(), open.ahead.len());
            let may_vote = match footing(order) {
                Footing::Hearsay => Err(Objection::Locked),
                // The payer hears only of votes, so what stood in the way of the prevotes is passed on.
                _ if submission.lacks_clearance(place.into()) => {
                    let objections = submission.prevotes.iter().flat_map(|it| it.objections_to(place.into()));
                    Err(objections.max().unwrap_or(Objection::Behind))
                }
                _ => self.doubts.allow(round, order, submission.is_cleared(place.into())),
            };
            let is_under_way = footing(order).predates_curbs() || submission.is_under_way();
            let admits = |chain| footing(order).excuse(books.admits(order, chain, is_under_way, charter));
            let is_lapsed = (batch.orders[..place.into()].iter())
                .filter(|earlier| earlier.payer == order.payer)
                .any(|earlier| books.settled(earlier.payer, earlier.seq).is_some_and(|it| it != earlier));
            let verdict = match before {
                _ if is_lapsed && order.seq >= next => Err(Objection::Behind),
                None => admits(&[])
                    .and(may_vote)
                    .and_then(|()| open.lock.vote(round, order, submission.is_cleared(place.into()))),
                Some(_) if order.seq < next => Err(Objection::Settled),
                Some(_) if objections.contains_key(&(place - 1)) => Err(Objection::Behind),
                // A claim takes no number, and has not been weighed yet.
                Some(before) if before.is_claim() => Err(Objection::Behind),
                Some(_) => {
                    let chain = &batch.orders[usize::from(place) - (order.seq - next) as usize..place.into()];
                    admits(chain).and(may_vote).and_then(|()| open.vote_ahead(order, reference))
                }
            };
            if let Err(objection) = verdict {
                objections.insert(place, objection);
                continue;
            }
            let is_new = before.is_none() && !is_repeat;
            if is_new {
                open.batches.truncate(open.lock.votes.len() - 1);
                open.batches.push(reference);
            }
            if is_new || open.ahead.len() > ahead {
                self.keep(reference, || paper.clone(), writes);
            }
            self.save(order.payer, open, writes);
        }
        if batch.has_two_phases() {
            self.drop_unused_papers(writes);
        }
        self.end_moot_doubts(books, writes);
        objections
    }

    /// For a waking witness: the locks that peers are left with, by [`Open::after`], from chains that begin at a bypassed
    /// number. A paper does not show which orders its voters turned down, so each is judged as they judged it.
    pub(super) fn take_up_chains(
        &mut self,
        submission: &Submission,
        footing: impl Fn(&Order) -> Footing,
        books: &mut Books,
        charter: &Charter,
        writes: &mut Writes,
    ) {
        let paper = Paper::Submission(submission.clone());
        for chain in submission.batch.orders.chunk_by(|a, b| a.payer == b.payer) {
            let (payer, next) = (chain[0].payer, books.account(chain[0].payer).next);
            let (past, rest) = chain.split_at(chain.partition_point(|order| order.seq < next));
            let is_live = past.iter().all(|order| books.may_have_certificate(order))
                && past.iter().any(|order| books.settled(payer, order.seq).is_none());
            // Since they voted, a rival's larger sum may have been held back.
            let excess = |order: &Order| {
                let bypassed = books.bypassed(payer).find(|(seq, _)| *seq == order.seq);
                bypassed.map_or(0, |(_, it)| it.held - order.amount())
            };
            let more = past.iter().map(excess).sum();
            let was_chained = |order: &Order| is_live && order.round == 0 && !order.is_claim();
            let heard =
                rest.iter().take_while(|order| was_chained(order) && footing(order) != Footing::Hearsay);
            for (place, order) in heard.enumerate() {
                let (mut open, key) = (self.opened(payer, books), self.key_for(&paper));
                let is_new = !open.orders().any(|voted| voted == order);
                let is_under_way = footing(order).predates_curbs();
                let verdict = books.admits_with(more, order, &rest[..place], is_under_way, charter);
                let verdict = footing(order).excuse(verdict).and(self.doubts.allow(0, order, false));
                let verdict = verdict.and_then(|()| match order.seq == next {
                    true => open.lock.vote(0, order, false),
                    false => open.vote_ahead(order, key),
                });
                if verdict.is_err() {
                    break;
                } else if is_new {
                    open.batches.resize(open.lock.votes.len(), key);
                    self.keep(key, || paper.clone(), writes);
                    self.save(payer, open, writes);
                }
            }
        }
    }

    /// The paper behind the vote in this round at an open number.
    pub fn paper_behind(&self, payer: MemberId, seq: Seq, round: Round) -> Option<&Submission> {
        let open = self.open.get(&payer).filter(|open| open.seq == seq)?;
        let place = open.lock.votes.iter().position(|(voted_in, _)| *voted_in == round)?;
        match self.papers.get(open.batches.get(place)?)? {
            Paper::Submission(submission) => Some(submission),
            Paper::Opening(_) => None,
        }
    }

    /// Lets go of every number that has been settled, and of all that a certified claim has made needless.
    pub(super) fn release(&mut self, books: &Books, writes: &mut Writes) {
        let is_settled = |payer: &MemberId, open: &Open| open.seq < books.account(*payer).next;
        let settled: Vec<_> = self.open.extract_if(.., |payer, open| is_settled(payer, open)).collect();
        for (payer, open) in settled {
            let mut left = core::iter::successors(Some(open), |open| open.after(books));
            match left.find(|open| !is_settled(&payer, open)) {
                Some(open) => self.save(payer, open, writes),
                None => LOCKS.remove(writes, &(self.ward, payer)),
            }
        }
        self.learn_claims(books, writes);
        self.drop_unused_papers(writes);
        self.end_moot_doubts(books, writes);
    }

    /// The account's next number. A certified claim there is in the log, and takes no row of its own.
    fn opened(&self, payer: MemberId, books: &Books) -> Open {
        let seq = books.account(payer).next;
        let saved = self.open.get(&payer).filter(|open| open.seq == seq).cloned();
        let mut open = saved.unwrap_or(Open { seq, ..Open::default() });
        open.learn_claim(books.direct_round(payer, seq));
        open
    }

    fn save(&mut self, payer: MemberId, open: Open, writes: &mut Writes) {
        LOCKS.put(writes, &(self.ward, payer), &open);
        self.open.insert(payer, open);
    }

    /// Where a paper is kept: under its reference, unless another has that. A cheat can make two alike.
    fn key_for(&self, paper: &Paper) -> Reference {
        let mut key = paper.reference();
        while self.papers.get(&key).is_some_and(|kept| kept != paper) {
            let [a, b, c] = key.0;
            let [_, a, b, c] = (u32::from_be_bytes([0, a, b, c]) + 1).to_be_bytes();
            key = Reference([a, b, c]);
        }
        key
    }

    fn keep(&mut self, reference: Reference, paper: impl FnOnce() -> Paper, writes: &mut Writes) {
        self.papers.entry(reference).or_insert_with(|| {
            let paper = paper();
            PAPERS.put(writes, &(self.ward, reference), &paper);
            paper
        });
    }

    fn drop_unused_papers(&mut self, writes: &mut Writes) {
        let is_used = |paper: &Reference| {
            self.open
                .values()
                .any(|open| open.opening == Some(*paper) || open.backed().any(|(_, it)| it == paper))
        };
        for (reference, _) in self.papers.extract_if(.., |reference, _| !is_used(reference)) {
            PAPERS.remove(writes, &(self.ward, reference));
        }
    }

    pub fn is_open(&self, payer: MemberId) -> bool {
        self.open.contains_key(&payer)
    }

    pub fn payers(&self) -> impl Iterator<Item = MemberId> {
        self.open.keys().copied()
    }

    pub fn papers(&self) -> &BTreeMap<Reference, Paper> {
        &self.papers
    }

    /// The name of each open vote and prevote, and its paper.
    pub fn votes(&self) -> impl Iterator<Item = (Reference, Reference)> {
        let backed = self.open.values().flat_map(Open::backed);
        backed.filter_map(|(order, paper)| Some((self.papers.get(paper)?.name_of(order), *paper)))
    }

    /// Names that between them cover every vote, prevote and promise.
    pub fn names(&self) -> Vec<Reference> {
        let mut names: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (name, paper) in self.votes() {
            names.entry(paper).or_default().push(name);
        }
        let name_of = |key| self.papers.get(&key).map(Paper::reference);
        let fewest = |(key, votes): (_, Vec<_>)| {
            if votes.len() > VOTES_NAMED_MAX { Vec::from_iter(name_of(key)) } else { votes }
        };
        names
            .into_iter()
            .flat_map(fewest)
            .chain(self.open.values().filter_map(|open| name_of(open.opening?)))
            .collect()
    }

    /// The orders that it has voted for at open numbers.
    pub fn voted(&self) -> impl Iterator<Item = &Order> {
        self.open.values().flat_map(Open::orders)
    }

    /// The same, each with its paper.
    pub fn voted_on(&self) -> impl Iterator<Item = (&Order, &Paper)> {
        let votes = self.open.values().flat_map(|open| open.backed().take(open.orders().count()));
        votes.filter_map(|(order, paper)| Some((order, self.papers.get(paper)?)))
    }

    /// Whether the payer's open votes need takings from other wards, of which a peer may have no proof.
    pub fn is_uncovered(&self, payer: MemberId, books: &Books, charter: &Charter) -> bool {
        let voted = self.open.get(&payer).into_iter().flat_map(Open::orders).map(Order::amount);
        let limit = charter.binding_limit(payer, books.account(payer).heeded);
        let from_other_wards = books.proven_takings(payer) - books.paid_by(self.ward, payer).sum;
        voted.sum::<i128>()
            > books.standing(payer, limit).room - from_other_wards + charter.opening_balance(payer)
    }

    /// The orders at open and bypassed numbers that it has, or may have, voted for.
    pub fn unsettled_votes<'a>(&'a self, books: &'a Books) -> impl Iterator<Item = &'a Order> {
        self.voted().chain(self.doubts.pledges().filter_map(Pledge::vote)).chain(books.undecided())
    }
}
