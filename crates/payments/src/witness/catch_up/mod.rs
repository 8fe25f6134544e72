//! Comparing logs with peers.
//!
//! A relay cannot tell that its disk was put back, so after every start it is *waking*: it neither votes
//! nor swears until it holds every record, and has weighed every open lock, of enough peers that remember: as a
//! rule four. `sources` says which will do.
//!
//! It sends one `sketch` of its log to them all. Each `answers` with the names of what it lacks, and it fetches
//! each thing once. Once awake it does the same with one peer now and then, to pick up what it did not overhear.

mod answers;
mod asking;
mod comparison;
mod recall;
mod sketch;
mod sources;

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{SEATS, WardId};

use self::answers::Gist;
use self::comparison::Comparison;
pub(crate) use self::sources::memory_on;
pub use self::sources::{Sources, keep_only_ward, open_seats};
use super::paper::Paper;
use crate::message::{Memory, Question};
use crate::papers::{Reference, Seat};
use crate::turn::{Backoff, Turn};

/// The most that is asked for at once: a restarted peer earns that much in a few minutes.
const FETCH_MAX: usize = 6;
/// So many records go to a waking witness as fast as payments, which may all be waiting for it. More are a whole log.
const BRISK_RECORDS: usize = 60;
const ROUTINE_GAP: Duration = Duration::from_secs(3600);
/// It grows with each comparison in a row that brings nothing.
const SUSPICION_GAP: Backoff = Backoff::secs(120, 900);
/// How long a peer is taken to be waking after it said so.
const WAKING_MEMORY: Duration = Duration::from_secs(120);

pub struct CatchUp {
    memory: Memory,
    started: Time,
    /// When it had first finished comparing with four peers.
    heard_four_at: Option<Time>,
    /// One for each peer while waking, one in all for a routine comparison, and otherwise none.
    comparisons: BTreeMap<Seat, Comparison>,
    /// The latest first, each with the peer that it was addressed to.
    asked: VecDeque<(Question, Seat)>,
    /// The peer that is sending things, and their names.
    fetching: Option<(Seat, Vec<Reference>)>,
    fetched: usize,
    /// Genuine papers behind the peers' locks, one at most for each name that was listed.
    papers: Vec<Paper>,
    /// When the next comparison begins, and when the last did.
    next_at: Time,
    last_began: Time,
    in_vain: u32,
    peers_waking_until: [Time; SEATS],
    /// The records that each peer has asked for since it was last heard to be awake.
    supplied: [usize; SEATS],
    answered: [Option<(Gist, Time)>; SEATS],
}

impl CatchUp {
    pub fn new(turn: &mut Turn, ward: WardId, memory: Memory) -> Self {
        sources::save_memory(memory, ward, turn.writes());
        Self {
            memory,
            started: turn.now,
            heard_four_at: None,
            comparisons: BTreeMap::new(),
            asked: VecDeque::new(),
            fetching: None,
            fetched: 0,
            papers: Vec::new(),
            next_at: if memory == Memory::Checked { turn.after_about(ROUTINE_GAP) } else { turn.now },
            last_began: turn.now,
            in_vain: 0,
            peers_waking_until: [Time::ZERO; SEATS],
            supplied: [0; SEATS],
            answered: [None; SEATS],
        }
    }

    pub fn is_awake(&self) -> bool {
        self.memory == Memory::Checked
    }

    pub fn due(&self) -> Time {
        self.comparisons.values().filter_map(|it| it.awaited_until).min().unwrap_or(self.next_at)
    }

    /// Drops the comparisons that are under way, and begins them afresh.
    pub fn begin_again(&mut self, now: Time) {
        if !self.comparisons.is_empty() {
            (self.comparisons, self.fetching, self.next_at) = (BTreeMap::new(), None, now);
        }
    }

    /// Brings the next routine comparison forward.
    pub fn suspect_gap(&mut self, turn: &Turn) {
        if self.comparisons.is_empty() {
            self.next_at = self.next_at.min(
                turn.now.max(self.last_began + turn.allow_for_queues(SUSPICION_GAP.after(self.in_vain))),
            );
        }
    }

    pub fn note_waking(&mut self, turn: &Turn, peer: Seat, is_waking: bool) {
        if is_waking {
            self.peers_waking_until[peer] = turn.now + turn.allow_for_queues(WAKING_MEMORY);
        } else {
            (self.peers_waking_until[peer], self.supplied[peer]) = (Time::ZERO, 0);
        }
    }

    /// A peer that had lost its memory is worth comparing with again.
    pub fn hear_awake(&mut self, turn: &Turn, peer: Seat) {
        self.note_waking(turn, peer, false);
        if let Some(comparison) = self.comparisons.get_mut(&peer).filter(|it| it.was_in_vain()) {
            comparison.awaited_until = Some(turn.now);
        }
    }

    pub fn is_waking(&self, now: Time, peer: Seat) -> bool {
        now < self.peers_waking_until[peer]
    }

    /// Waits for this peer until `until` at most.
    fn hurry(&mut self, peer: Seat, until: Time) {
        if let Some(awaited) = self.comparisons.get_mut(&peer).and_then(|it| it.awaited_until.as_mut()) {
            *awaited = until.min(*awaited);
        }
    }

    fn end(&mut self, turn: &mut Turn) {
        self.in_vain = if !self.is_awake() || self.fetched > 0 { 0 } else { self.in_vain.saturating_add(1) };
        (self.memory, self.comparisons, self.fetching) = (Memory::Checked, BTreeMap::new(), None);
        (self.asked, self.fetched, self.next_at) = (VecDeque::new(), 0, turn.after_about(ROUTINE_GAP));
    }
}
