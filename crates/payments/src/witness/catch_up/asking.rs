//! Whom to ask for what, and how long to wait. It fetches from one peer at a time, since all that comes makes the
//! other peers' lists shorter.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Urgency};
use rand::Rng;

use super::comparison::Comparison;
use super::{BRISK_RECORDS, FETCH_MAX, sketch, sources};
use crate::message::{Lacks, Memory, Message, Nonce, Question};
use crate::papers::{RecordKey, Seat, Seats};
use crate::turn::{Backoff, Turn};
use crate::witness::Witness;

/// An answer that has stood in a queue is as good as a prompt one.
const QUESTIONS_KEPT: usize = 16;
/// Where locks differ by more, a peer lists all of its own.
const LOCKS_SKETCH_LENGTH: usize = 10;
const BRISK_WAIT: Backoff = Backoff::secs(30, 240);
const QUEUED_WAIT: Backoff = Backoff::secs(240, 480);
const PATIENT_WAIT: Backoff = Backoff::secs(120, 900);
/// A peer says when it has caught up, so this matters only if that is not heard.
const FORGETFUL_WAIT: Duration = Duration::from_secs(900);
/// From the answer of the furthest peer to giving up on those that were to overhear the question.
const STRAGGLER_WAIT: Duration = Duration::from_secs(10);
/// A peer that keeps answering and gives nothing is passed over for another.
const FRUITLESS_MAX: u32 = 16;
/// After so many silences a peer is taken to be down, or to have lost what it named.
pub const SILENCES_MAX: u32 = 2;

impl Witness {
    pub(in crate::witness) fn tend_catch_up(&mut self, turn: &mut Turn) {
        if turn.now < self.catch_up.due() {
            return;
        }
        if self.catch_up.comparisons.is_empty() {
            self.begin_comparisons(turn);
        }
        let (is_waking, state) = (!self.is_awake(), &mut self.catch_up);
        for (&peer, comparison) in &mut state.comparisons {
            if comparison.awaited_until.take_if(|until| *until <= turn.now).is_none() {
                continue;
            }
            if comparison.was_in_vain() {
                *comparison = Comparison::new(Nonce(turn.dice.random()), is_waking);
                continue;
            }
            let silences = comparison.silences + 1;
            // A lock that has ended since it was listed is never supplied.
            if state.fetching.take_if(|(from, _)| *from == peer).is_some() && silences >= SILENCES_MAX {
                *comparison = Comparison::new(Nonce(turn.dice.random()), is_waking);
            }
            comparison.silences = silences;
        }
        self.go_on_comparing(turn);
    }

    fn begin_comparisons(&mut self, turn: &mut Turn) {
        let (salt, is_waking) = (Nonce(turn.dice.random()), !self.is_awake());
        let mut peers: Vec<_> = self.peers().collect();
        if !is_waking {
            peers.retain(|&peer| turn.carrier.price_of(self.seats[peer]).is_some());
            peers = peers.get(turn.dice.random_range(0..peers.len().max(1))).into_iter().copied().collect();
        }
        self.catch_up.comparisons =
            peers.into_iter().map(|it| (it, Comparison::new(salt, is_waking))).collect();
        self.catch_up.last_began = turn.now;
    }

    /// Fetches what is known to be lacking, or else asks what is, or else has finished.
    fn go_on_comparing(&mut self, turn: &mut Turn) {
        self.catch_up.note_sources(turn.now);
        let peers = self.peers_to_go_on_with(turn);
        if !self.is_awake() && !self.catch_up.sources().will_do(self.catch_up.memory) {
            self.await_the_forgetful(turn);
        } else if peers.is_empty() {
            if !self.is_awake() {
                sources::save_memory(Memory::Checked, self.ward, turn.writes());
                self.take_peers_locks(turn);
                turn.send(Address::Seats(self.ward), Urgency::Payment, &Message::Awake { ward: self.ward });
            }
            self.weigh_doubts(turn);
            return self.catch_up.end(turn);
        }
        let comparisons = &self.catch_up.comparisons;
        let mut free = peers.into_iter().filter(|peer| comparisons[peer].awaited_until.is_none());
        if self.catch_up.fetching.is_some() {
            return;
        }
        if let Some(peer) = free.clone().find(|peer| comparisons[peer].owes_anything()) {
            self.fetch(turn, peer);
        } else if let Some(first) = free.next() {
            // A peer that has missed a question is asked on its own.
            let goes_along = |peer: &Seat| {
                comparisons[peer].is_level_with(&comparisons[&first]) && comparisons[peer].silences == 0
            };
            let others: Vec<_> = free.filter(goes_along).collect();
            self.ask(
                turn,
                others.last().copied().unwrap_or(first),
                others.into_iter().chain([first]).collect(),
            );
            self.go_on_comparing(turn);
        }
    }

    /// With nobody else to hope for, it asks the peers that had lost their memory again, after a while.
    fn await_the_forgetful(&mut self, turn: &mut Turn) {
        let comparisons = &mut self.catch_up.comparisons;
        if comparisons.values().all(|it| it.is_done() || it.silences >= SILENCES_MAX) {
            for comparison in comparisons.values_mut().filter(|it| it.was_in_vain()) {
                comparison.awaited_until.get_or_insert_with(|| turn.after_about(FORGETFUL_WAIT));
            }
        }
    }

    /// As many as are still needed, the most promising first.
    fn peers_to_go_on_with(&self, turn: &mut Turn) -> Vec<Seat> {
        let comparisons = &self.catch_up.comparisons;
        let mut left: Seats =
            comparisons.iter().filter(|(_, it)| !it.is_done()).map(|(&peer, _)| peer).collect();
        let sources = self.catch_up.sources();
        let mut needed = sources.lacking();
        let wants_more = || {
            !sources.are_ample() || self.do_peers_disagree() || self.is_in_doubt() || self.doubts_on_hearsay()
        };
        if self.is_awake() || sources.will_do(self.catch_up.memory) && wants_more() {
            left =
                left.iter().filter(|it| self.catch_up.is_worth_asking(turn.now, &comparisons[it])).collect();
            needed = left.count();
        }
        let mut peers = Vec::new();
        while let Some(peer) = self.cheapest_peer(turn, left.others()) {
            peers.push(peer);
            left = left.without(peer);
        }
        peers.sort_by_key(|peer| {
            let it = &comparisons[peer];
            (it.awaited_until.is_none(), it.silences, !it.owes_anything())
        });
        peers.truncate(needed);
        peers
    }

    /// The question goes to the furthest, and the others overhear it on its way.
    fn ask(&mut self, turn: &mut Turn, furthest: Seat, of: Seats) {
        let (address, is_waking, state) = (self.address_of(furthest), !self.is_awake(), &mut self.catch_up);
        let Some(holding) = state.comparisons[&furthest].next_question(&self.books) else { return };
        let names = (is_waking && holding.from == 0).then(|| self.locks.names());
        let locks =
            names.map(|names| sketch::sketch(names.iter().copied(), LOCKS_SKETCH_LENGTH.min(names.len())));
        let has_forgotten = state.memory == Memory::Lost;
        let wants_pledges = has_forgotten || self.locks.has_doubts();
        let question = Question {
            is_waking,
            has_forgotten,
            wants_pledges,
            of,
            holding,
            locks: locks.unwrap_or_default(),
        };
        state.asked.push_front((question.clone(), furthest));
        state.asked.truncate(QUESTIONS_KEPT);
        let urgency = if is_waking { Urgency::Payment } else { Urgency::Text };
        let until = wait_until(turn, urgency, state.comparisons[&furthest].silences);
        for (_, comparison) in state.comparisons.iter_mut().filter(|(peer, _)| of.contains(**peer)) {
            comparison.awaited_until = Some(until);
        }
        turn.send(
            address,
            urgency,
            &Message::Compare { ward: self.ward, closed: self.books.closed_until(), question },
        );
    }

    fn fetch(&mut self, turn: &mut Turn, peer: Seat) {
        let (address, is_waking, state) = (self.address_of(peer), !self.is_awake(), &mut self.catch_up);
        let Some(comparison) = state.comparisons.get_mut(&peer) else { return };
        // Records come first, since they end many of the locks.
        let records: Vec<_> = comparison.records.iter().take(FETCH_MAX).copied().collect();
        let papers: Vec<_> =
            comparison.papers.iter().take(FETCH_MAX).filter(|_| records.is_empty()).copied().collect();
        state.fetched += records.len();
        let is_brisk = is_waking && (records.is_empty() || state.fetched <= BRISK_RECORDS);
        let urgency = if is_brisk { Urgency::Payment } else { Urgency::Text };
        // The mesh carries only one of each, so to ask for it again costs little.
        let again = turn.allow_for_queues(BRISK_WAIT.after(comparison.silences));
        comparison.awaited_until = Some(if is_brisk {
            turn.after_about(again)
        } else {
            wait_until(turn, urgency, comparison.silences)
        });
        state.fetching = Some((peer, [&records[..], &papers].concat()));
        let salt = comparison.salt;
        turn.send(address, urgency, &Message::Fetch { ward: self.ward, is_waking, salt, records, papers });
    }

    pub(in crate::witness) fn hear_compared(
        &mut self,
        turn: &mut Turn,
        peer: Seat,
        lacks: Option<Lacks>,
        tag: Nonce,
    ) {
        let Some(comparison) = self.catch_up.comparisons.get(&peer).filter(|it| !it.owes_anything()) else {
            return;
        };
        let is_answered = |(question, _): &&(Question, Seat)| {
            question.of.contains(peer)
                && comparison.is_at(&question.holding)
                && tag == self.answer_tag(turn, peer, peer, question, &lacks)
        };
        let Some((question, furthest)) = self.catch_up.asked.iter().find(is_answered).cloned() else {
            return;
        };
        let state = &mut self.catch_up;
        let Some(comparison) = state.comparisons.get_mut(&peer) else { return };
        match lacks {
            Some(lacks) => comparison.hear_lacks(&question.holding, lacks, &self.books),
            None => comparison.hear_too_short(&question.holding, &self.books),
        }
        (comparison.awaited_until, comparison.fruitless) = (None, comparison.fruitless + 1);
        comparison.silences += u32::from(comparison.fruitless > FRUITLESS_MAX);
        if peer == furthest && !is_slow(turn) {
            question.of.iter().for_each(|other| state.hurry(other, turn.now + STRAGGLER_WAIT));
        }
        self.take_stock(turn, Seats::default().with(peer));
    }

    pub(in crate::witness) fn note_record(&mut self, turn: &mut Turn, key: &RecordKey) {
        let comparisons = self.catch_up.comparisons.iter_mut();
        let givers = comparisons.filter_map(|(&peer, it)| it.cross_off(key).then_some(peer)).collect();
        self.take_stock(turn, givers);
    }

    /// Something has come, which `givers` owed or which may end a lock.
    pub(super) fn take_stock(&mut self, turn: &mut Turn, givers: Seats) {
        let givers: Seats = givers.iter().chain(self.cross_off_papers().iter()).collect();
        if givers.count() == 0 {
            return;
        }
        let state = &mut self.catch_up;
        if let Some((peer, names)) = state.fetching.as_mut().filter(|(peer, _)| givers.contains(*peer))
            && let Some(comparison) = state.comparisons.get_mut(peer)
        {
            (comparison.silences, comparison.fruitless) = (0, 0);
            names.retain(|name| comparison.records.contains(name) || comparison.papers.contains(name));
            comparison.awaited_until = comparison.awaited_until.filter(|_| !names.is_empty());
            state.fetching.take_if(|(_, names)| names.is_empty());
        }
        self.go_on_comparing(turn);
    }

    pub(super) fn hear_of_waking(&mut self, turn: &Turn, peer: Seat, is_waking: bool) {
        let state = &mut self.catch_up;
        // That peer is back, so there is no need to sit out a long wait.
        if is_waking
            && !state.is_waking(turn.now, peer)
            && state.comparisons.get(&peer).is_some_and(|it| it.silences > 0)
        {
            state.hurry(peer, turn.now + turn.allow_for_queues(BRISK_WAIT.first));
        }
        state.note_waking(turn, peer, is_waking);
    }

    /// The mesh has found no way to this peer.
    pub(in crate::witness) fn hear_stranded_question(&mut self, turn: &Turn, peer: Seat, of: Seats) {
        let is_first = self.catch_up.comparisons.get(&peer).is_some_and(|it| it.silences == 0);
        of.iter().filter(|_| is_first).for_each(|peer| self.catch_up.hurry(peer, turn.now + STRAGGLER_WAIT));
    }
}

fn is_slow(turn: &Turn) -> bool {
    turn.is_queueing() || turn.is_dry()
}

fn wait_until(turn: &mut Turn, urgency: Urgency, silences: u32) -> Time {
    let wait = match urgency {
        Urgency::Payment if is_slow(turn) => QUEUED_WAIT.after(silences),
        Urgency::Payment => BRISK_WAIT.after(silences),
        _ => turn.allow_for_queues(PATIENT_WAIT.after(silences)),
    };
    turn.after_about(wait)
}
