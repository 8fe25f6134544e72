//! How far a witness has got with one peer.

use alloc::vec::Vec;

use super::sketch::sketch;
use super::{EarlyCurb, Fingerprint, Holding, Lacks, Memory, Position};
use crate::papers::{Nonce, Pledge, RecordKey, Reference};
use crate::witness::books::{Books, position};

/// The lengths of sketch that are tried in turn before a stretch is cut in two. Most routine comparisons find
/// nothing, a restart on market day finds a dozen records, and the last fills a frame.
const SKETCH_LENGTHS: [usize; 3] = [4, 22, 46];
/// A stretch that cannot be cut gets this. Only a cheat can put so many records at one position.
pub const SKETCH_LENGTH_MAX: usize = 160;

pub struct Comparison {
    /// What the records are named by.
    pub salt: Nonce,
    pub(super) is_of_tail: bool,
    /// What is still to be compared, the earliest last.
    stretches: Vec<(Position, Option<Position>)>,
    /// How many sketches of the earliest have been too short.
    failures: usize,
    /// What the peer said that it holds locks on.
    pub listed: Vec<Reference>,
    pub overtaken: Vec<Fingerprint>,
    pub pledges: Vec<Pledge>,
    pub untraced: Vec<Pledge>,
    pub curbs: Vec<EarlyCurb>,
    /// Where that list goes on.
    locks_from: Option<Reference>,
    /// What the peer has and this witness has yet to get.
    pub records: Vec<Reference>,
    pub papers: Vec<Reference>,
    /// The least that the peer has said for its own memory.
    pub memory: Memory,
    /// Whether the peer has taken over its seat since that was last heard to remember.
    pub(super) is_successor: bool,
}

impl Comparison {
    pub(super) fn new(salt: Nonce, is_waking: bool, is_of_tail: bool) -> Self {
        Self {
            salt,
            is_of_tail,
            stretches: [(0, None)].into(),
            failures: is_waking.into(),
            listed: Vec::new(),
            overtaken: Vec::new(),
            pledges: Vec::new(),
            untraced: Vec::new(),
            curbs: Vec::new(),
            locks_from: None,
            records: Vec::new(),
            papers: Vec::new(),
            memory: Memory::Checked,
            is_successor: false,
        }
    }

    pub fn owes_anything(&self) -> bool {
        !self.records.is_empty() || !self.papers.is_empty()
    }

    pub fn is_done(&self) -> bool {
        self.stretches.is_empty() && !self.owes_anything()
    }

    /// Whether it is done and counts for nothing, so that it is worth repeating once the peer has caught up.
    pub fn was_in_vain(&self) -> bool {
        self.is_done() && self.memory == Memory::Lost
    }

    pub(super) fn is_at(&self, holding: &Holding) -> bool {
        (self.salt, self.locks_from) == (holding.salt, holding.locks_from)
            && self.stretches.last() == Some(&(holding.from, holding.until))
    }

    /// Whether one question would do for both.
    pub fn is_level_with(&self, other: &Self) -> bool {
        (self.salt, self.stretches.last(), self.failures, self.locks_from)
            == (other.salt, other.stretches.last(), other.failures, other.locks_from)
    }

    pub(super) fn next_question(&self, books: &Books) -> Option<Holding> {
        let &(from, until) = self.stretches.last()?;
        let names: Vec<_> =
            books.compared(from, until, self.is_of_tail).map(|key| name(key, self.salt)).collect();
        let length =
            SKETCH_LENGTHS.get(self.failures).copied().unwrap_or(SKETCH_LENGTH_MAX).min(names.len() + 1);
        Some(Holding {
            salt: self.salt,
            is_of_tail: self.is_of_tail,
            from,
            until,
            sketch: sketch(names, length),
            locks_from: self.locks_from,
        })
    }

    /// Takes the peer's answer to a question about the stretch that it is at.
    pub(super) fn hear_lacks(&mut self, holding: &Holding, lacks: Lacks, books: &Books) {
        self.memory = self.memory.min(lacks.memory);
        if holding.from == 0 {
            self.listed.extend(&lacks.open);
            self.overtaken.extend(lacks.overtaken);
            self.pledges.extend(lacks.pledges);
            self.untraced.extend(lacks.untraced);
            self.curbs.extend(lacks.curbs);
            (self.papers, self.locks_from) = (lacks.open, lacks.locks_rest);
            if self.locks_from.is_some() {
                return;
            }
        }
        self.stretches.pop();
        let is_inside =
            |&rest: &Position| holding.from < rest && holding.until.is_none_or(|until| rest < until);
        self.stretches.extend(lacks.rest.filter(is_inside).map(|rest| (rest, holding.until)));
        self.failures = 1;
        self.records = lacks.records;
        for key in books.stretch(holding.from, holding.until) {
            self.cross_off(key);
        }
    }

    /// The logs differ by more than the sketch could tell.
    pub(super) fn hear_too_short(&mut self, holding: &Holding, books: &Books) {
        let tried = SKETCH_LENGTHS.iter().filter(|&&length| length <= holding.sketch.len()).count();
        self.failures = self.failures.max(tried);
        let Holding { from, until, .. } = *holding;
        let positions: Vec<_> = books.compared(from, until, self.is_of_tail).map(position).collect();
        // What a long absence has missed lies at the end, and a stretch with few records is never too long.
        let place = if until.is_none() {
            positions.len().saturating_sub(SKETCH_LENGTHS[1] / 2)
        } else {
            positions.len() / 2
        };
        let cut = positions[place..].iter().copied().find(|&cut| cut > positions[0]);
        if let Some(cut) = cut.filter(|_| self.failures >= SKETCH_LENGTHS.len()) {
            self.stretches.pop();
            self.stretches.extend([(cut, until), (from, Some(cut))]);
            self.failures = 1;
        }
    }

    /// Says whether the record was owed. A name that two records share is listed, and crossed off, twice.
    pub(super) fn cross_off(&mut self, key: &RecordKey) -> bool {
        let name = name(key, self.salt);
        self.records.iter().position(|&owed| owed == name).map(|place| self.records.remove(place)).is_some()
    }
}

pub fn name(key: &RecordKey, salt: Nonce) -> Reference {
    Reference::of(blake3::Hasher::new().update(&salt.0.to_be_bytes()).update(&key.hash).finalize().as_bytes())
}
