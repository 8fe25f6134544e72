//! Comparing logs with peers: whom to ask, and when. The ledger says what a witness must have heard before it votes.
//!
//! A waking witness sends one question to all its peers, and fetches each thing that they name once. Once awake it does
//! the same with one peer now and then, to pick up what it did not overhear.

mod answers;
mod asking;
mod history;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{MemberId, SEATS};
use harrow_ledger::witness::Sources;

use self::answers::Gist;
pub use self::answers::answer_fetch;
use self::history::HistoryCopier;
pub use self::history::give_excerpts;
use crate::papers::{Order, Pledge, Reference, Seat};
use crate::turn::{Backoff, Turn};
use crate::witness::replica::Replica;

/// The most that is asked for at once: a restarted peer earns that much in a few minutes.
const FETCH_MAX: usize = 6;
/// So many records go to a waking witness as fast as payments, which may all be waiting for it. More are a whole log.
const BRISK_RECORDS: usize = 60;
const ROUTINE_GAP: Duration = Duration::from_secs(3600);
/// It grows with each comparison in a row that brings nothing.
const SUSPICION_GAP: Backoff = Backoff::secs(120, 900);
/// A witness that has been waking for longer tells its keeper why.
const TROUBLE_AFTER: Duration = Duration::from_secs(1800);

/// How a peer has kept the witness waiting in one comparison.
#[derive(Default)]
struct Wait {
    /// Until when an answer, or what was asked for, is waited for.
    until: Option<Time>,
    /// Waits that have run out since the peer last gave anything.
    silences: u32,
    /// Answers since then.
    fruitless: u32,
    /// It has answered in full before, and is asked again in case it has woken.
    is_asked_again: bool,
}

/// The witness has heard enough, and votes from now on.
pub struct Woke;

pub struct CatchUp {
    /// When a witness that is still waking tells its keeper why.
    overdue_at: Option<Time>,
    woke_at: Time,
    /// One for each of the core's comparisons.
    waits: BTreeMap<Seat, Wait>,
    /// The peer that is sending things, and their names.
    fetching: Option<(Seat, Vec<Reference>)>,
    fetched: usize,
    /// When the next comparison begins, and when the last did.
    next_at: Time,
    last_began: Time,
    /// Routine comparisons take the peers in turn, so that two liars cannot have three running.
    last_peer: Option<Seat>,
    in_vain: u32,
    answered: [Option<(Gist, Time)>; SEATS],
    history: HistoryCopier,
}

impl CatchUp {
    pub fn new(turn: &mut Turn, is_awake: bool) -> Self {
        Self {
            overdue_at: (!is_awake).then_some(turn.now + TROUBLE_AFTER),
            woke_at: turn.now,
            waits: BTreeMap::new(),
            fetching: None,
            fetched: 0,
            next_at: if is_awake { turn.after_about(ROUTINE_GAP) } else { turn.now },
            last_began: turn.now,
            last_peer: None,
            in_vain: 0,
            answered: [None; SEATS],
            history: HistoryCopier::default(),
        }
    }

    pub fn due(&self) -> Time {
        self.waits.values().filter_map(|it| it.until).min().unwrap_or(self.next_at)
    }

    /// Brings the next routine comparison forward.
    pub fn suspect_gap(&mut self, turn: &Turn) {
        if self.waits.is_empty() {
            self.next_at = self.next_at.min(
                turn.now.max(self.last_began + turn.allow_for_queues(SUSPICION_GAP.after(self.in_vain))),
            );
        }
    }

    /// Begins the next routine comparison, and gives the turn to a peer that should hold what this seat lacks.
    pub fn compare_now_with(&mut self, turn: &Turn, peer: Seat) {
        if self.waits.is_empty() {
            (self.next_at, self.last_peer) = (turn.now, peer.checked_sub(1).or(Some(SEATS - 1)));
        }
    }

    /// Waits for this peer until `until` at most.
    fn hurry(&mut self, peer: Seat, until: Time) {
        if let Some(awaited) = self.waits.get_mut(&peer).and_then(|it| it.until.as_mut()) {
            *awaited = until.min(*awaited);
        }
    }

    fn end(&mut self, turn: &mut Turn, was_waking: bool) {
        if was_waking {
            self.woke_at = turn.now;
        }
        self.in_vain = if was_waking || self.fetched > 0 { 0 } else { self.in_vain.saturating_add(1) };
        (self.waits, self.fetching, self.fetched) = (BTreeMap::new(), None, 0);
        (self.next_at, self.overdue_at) = (turn.after_about(ROUTINE_GAP), None);
    }

    /// Whom it has caught up with so far, if it should have been awake by now.
    pub fn overdue_waking(&self, me: &Replica, now: Time) -> Option<Sources> {
        let is_overdue = !me.is_awake() && self.overdue_at.is_some_and(|at| at < now);
        is_overdue.then(|| me.core.sources())
    }

    /// The peers that it has yet to catch up with, or that have since fallen silent.
    pub fn awaited(&self, me: &Replica) -> impl Iterator<Item = Seat> {
        let has_answered =
            |peer: &Seat| self.waits.get(peer).is_some_and(|it| it.is_asked_again && it.silences == 0);
        me.core.unheard().iter().filter(move |peer| !has_answered(peer))
    }

    /// The accounts that it has long held up, only because its disk may be an old image. In a split, its reservation
    /// keeps its peers in doubt.
    pub fn overdue_doubts(&self, me: &Replica, now: Time) -> impl Iterator<Item = MemberId> {
        let is_overdue = me.is_awake() && now.since(self.woke_at) > TROUBLE_AFTER;
        let locks = me.core.locks();
        let is_split = |pledge: &&Pledge| {
            let is_rival = |it: &Order| ((it.payer, it.seq), it.round) == (pledge.number(), pledge.round());
            locks.voted().any(is_rival)
        };
        locks
            .untraced()
            .chain(locks.reservations().filter(is_split))
            .filter(move |_| is_overdue)
            .map(|it| it.number().0)
    }

    /// Begins afresh if the core has dropped the comparisons that were under way, or is no longer awake.
    pub fn follow_comparisons(&mut self, me: &Replica, now: Time) {
        if !me.core.is_awake() {
            self.overdue_at.get_or_insert(now + TROUBLE_AFTER);
        }
        if me.core.comparisons().is_empty() && (!self.waits.is_empty() || !me.core.is_awake()) {
            (self.waits, self.fetching, self.next_at) = (BTreeMap::new(), None, now);
        }
    }

    /// See [`WitnessCore::vouch_for_disk`](harrow_ledger::witness::WitnessCore::vouch_for_disk).
    pub fn vouch_for_disk(&mut self, turn: &mut Turn, me: &mut Replica) -> Option<Woke> {
        me.core.vouch_for_disk(turn.context().writes);
        (!me.is_awake() && !self.waits.is_empty()).then(|| self.go_on_comparing(turn, me))?
    }

    /// A peer that had lost its memory is worth comparing with again, and so is any that was to be asked again later.
    pub fn hear_awake(&mut self, turn: &Turn, me: &mut Replica, peer: Seat) {
        me.note_waking(turn, peer, false);
        // Its word may now end a doubt.
        if me.is_awake() && me.core.has_doubts() {
            self.suspect_gap(turn);
        }
        if let Some(wait) = self.waits.get_mut(&peer)
            && me.core.is_worth_asking_again(peer)
            && (wait.until.is_some() || me.core.comparisons()[&peer].was_in_vain())
        {
            wait.until = Some(turn.now);
        }
    }
}
