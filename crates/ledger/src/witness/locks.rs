//! A witness's locks on the numbers that are still open, and the signed papers that it took them on.
//!
//! The papers are kept so that a peer which has lost its disk can take the same locks without having
//! to trust anyone.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::books::Books;
use super::terms::Footing;
use crate::papers::{Objections, Opening, Order, Reference, Stamp, Submission};
use crate::rules::{Lock, Objection, Proof, Round, Seq, Thresholds};

pub const LOCKS: Table<(WardId, MemberId), Open> = Table::new(0x11);
const PAPERS: Table<(WardId, Reference), Paper> = Table::new(0x12);

/// Only a key holder can make a witness vote in round after round, and it stalls only their own account.
const VOTES_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Paper {
    Submission(Submission),
    Opening(Opening),
}

impl Paper {
    pub fn reference(&self) -> Reference {
        match self {
            Self::Submission(submission) => submission.batch.reference(),
            Self::Opening(opening) => Reference::of(blake3::hash(&opening.signature.0).as_bytes()),
        }
    }

    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        match self {
            Self::Submission(submission) => submission.is_genuine(charter, verifier),
            Self::Opening(opening) => opening.is_genuine(charter, verifier),
        }
    }

    /// Whether it is genuine, or was before some key was replaced.
    pub fn was_genuine(&self, ward: WardId, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let payers: Vec<_> = match self {
            Self::Submission(submission) => submission.batch.orders.iter().map(|order| order.payer).collect(),
            Self::Opening(opening) => [opening.payer].into(),
        };
        charter.ever(ward, &payers, |then| self.is_genuine(then, verifier))
    }

    /// A round's opening comes before its vote.
    pub fn turn(&self) -> (Round, bool) {
        match self {
            Self::Submission(submission) => (submission.batch.round, true),
            Self::Opening(opening) => (opening.round, false),
        }
    }
}

/// An account's next number, once the witness has done anything about it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Open {
    pub seq: Seq,
    pub lock: Lock<Order>,
    /// The batch behind each vote.
    batches: Vec<Reference>,
    /// The opening behind the latest promise.
    opening: Option<Reference>,
    /// The latest stamp of any batch in which the witness voted on this number.
    until: Stamp,
}

pub struct Locks {
    ward: WardId,
    open: BTreeMap<MemberId, Open>,
    papers: BTreeMap<Reference, Paper>,
}

impl Locks {
    pub fn load(ward: WardId, disk: &Disk, books: &mut Books) -> Result<Self, Damaged> {
        fn of_ward<K: Ord, V>(ward: WardId, rows: Vec<((WardId, K), V)>) -> BTreeMap<K, V> {
            rows.into_iter()
                .filter(|((of, _), _)| *of == ward)
                .map(|((_, key), value)| (key, value))
                .collect()
        }
        let locks =
            Self { ward, open: of_ward(ward, LOCKS.load(disk)?), papers: of_ward(ward, PAPERS.load(disk)?) };
        for open in locks.open.values() {
            open.lock.votes.iter().for_each(|(_, order)| books.note_stamp(order, ward, open.until));
        }
        Ok(locks)
    }

    /// Votes on each order of a genuine submission, and returns what it turned down.
    pub fn vote(
        &mut self,
        submission: &Submission,
        footing: impl Fn(&Order) -> Footing,
        books: &mut Books,
        charter: &Charter,
        writes: &mut Writes,
    ) -> Objections {
        let Submission { batch, grounds, .. } = submission;
        let reports = grounds.as_ref().map(|grounds| grounds.reports.to_locks()).unwrap_or_default();
        let thresholds = Thresholds::given(grounds.as_ref().is_some_and(|grounds| grounds.admits_split));
        let proof = Proof { reports: &reports, thresholds };
        let reference = batch.reference();
        let mut objections = Objections::new();
        for (place, order) in (0..).zip(&batch.orders) {
            let mut open = self.opened(order.payer, order.seq);
            let has_room = open.lock.votes.len() < VOTES_MAX * (1 + charter.moves(order.payer));
            let verdict = (books.admits(
                order,
                footing(order) == Footing::Recalled || submission.is_under_way(),
                charter,
            ))
            .and((has_room && footing(order) != Footing::Hearsay).then_some(()).ok_or(Objection::Locked))
            .and_then(|()| open.lock.vote(batch.round, order, &proof));
            if let Err(objection) = verdict {
                objections.insert(place, objection);
                continue;
            }
            if open.batches.len() < open.lock.votes.len() {
                open.batches.push(reference);
                self.keep(reference, || Paper::Submission(submission.clone()), writes);
            }
            open.until = open.until.max(batch.stamp);
            books.note_stamp(order, self.ward, batch.stamp);
            self.save(order.payer, open, writes);
        }
        objections
    }

    /// Makes the promise that a genuine opening asks for, and returns the lock to report.
    /// `None` unless the number is the account's next.
    pub fn promise(&mut self, opening: &Opening, books: &Books, writes: &mut Writes) -> Option<Lock<Order>> {
        if books.account(opening.payer).next != opening.seq {
            return None;
        }
        let mut open = self.opened(opening.payer, opening.seq);
        if open.lock.promised < opening.round {
            let paper = Paper::Opening(*opening);
            open.lock.promise(opening.round);
            open.opening = Some(paper.reference());
            self.keep(paper.reference(), || paper, writes);
            self.save(opening.payer, open.clone(), writes);
            self.drop_unused_papers(writes);
        }
        Some(open.lock)
    }

    /// Lets go of every number that has been settled.
    pub fn release(&mut self, books: &Books, writes: &mut Writes) {
        for (payer, _) in self.open.extract_if(.., |payer, open| open.seq < books.account(*payer).next) {
            LOCKS.remove(writes, &(self.ward, payer));
        }
        self.drop_unused_papers(writes);
    }

    fn opened(&self, payer: MemberId, seq: Seq) -> Open {
        self.open
            .get(&payer)
            .filter(|open| open.seq == seq)
            .cloned()
            .unwrap_or(Open { seq, ..Open::default() })
    }

    fn save(&mut self, payer: MemberId, open: Open, writes: &mut Writes) {
        LOCKS.put(writes, &(self.ward, payer), &open);
        self.open.insert(payer, open);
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
            self.open.values().any(|open| open.batches.contains(paper) || open.opening == Some(*paper))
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

    /// The most that the votes at open numbers could yet bring `payee`.
    pub fn voted_to(&self, payee: MemberId) -> i128 {
        let to_payee = |open: &Open| {
            let payments = open.lock.votes.iter().filter_map(|(_, order)| order.payment());
            payments.filter(|(to, _)| *to == payee).map(|(_, amount)| i128::from(amount)).max()
        };
        self.open.values().filter_map(to_payee).sum()
    }
}
