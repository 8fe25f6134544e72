//! Whom to ask for what, and how long to wait. It fetches from one peer at a time, since all that comes makes the
//! other peers' lists shorter.

use alloc::vec;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Urgency};
use harrow_ledger::witness::{Lacks, Need, Salt, WitnessCore};
use rand::Rng;

use super::CatchUp;
use super::{BRISK_RECORDS, FETCH_MAX, Wait, Woke};
use crate::message::{Message, Nonce};
use crate::papers::{Seat, Seats};
use crate::turn::{Backoff, Turn};
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

const BRISK_WAIT: Backoff = Backoff::secs(30, 240);
const QUEUED_WAIT: Backoff = Backoff::secs(240, 480);
/// In a jam hundreds of locks are open, and each answer takes five frames.
const JAMMED_WAIT: Backoff = Backoff::secs(480, 1200);
const PATIENT_WAIT: Backoff = Backoff::secs(120, 900);
/// A peer says when it has caught up, so this matters only if that is not heard.
const WAKING_PEER_WAIT: Duration = Duration::from_secs(900);
/// A long list is asked for again only after up to so many of those. Sooner, the lists of six peers would never be whole at once.
const WAKING_WAITS_MAX: u32 = 24;
/// About what fills a page of a peer's list.
const PLEDGES_PER_PAGE: usize = 70;
/// From the answer of the furthest peer to giving up on those that were to overhear the question.
const STRAGGLER_WAIT: Duration = Duration::from_secs(10);
/// A peer that keeps answering and gives nothing is passed over for another.
const FRUITLESS_MAX: u32 = 16;
/// After so many silences a peer is taken to be down, or to have lost what it named.
const SILENCES_MAX: u32 = 2;

impl CatchUp {
    pub fn tend_catch_up(&mut self, turn: &mut Turn, me: &mut Replica) -> Option<Woke> {
        if turn.now < self.due() {
            return None;
        }
        if self.waits.is_empty() {
            self.begin_comparisons(turn, me);
        }
        for (&peer, wait) in &mut self.waits {
            if wait.until.take_if(|until| *until <= turn.now).is_none() {
                continue;
            }
            let asks_again = me.core.is_worth_asking_again(peer);
            wait.silences = if asks_again { 0 } else { wait.silences + 1 };
            // A lock that has ended since it was listed is never supplied.
            if asks_again
                || self.fetching.take_if(|(from, _)| *from == peer).is_some()
                    && wait.silences >= SILENCES_MAX * pages_heard(&me.core, peer)
            {
                me.core.compare_with(Seats::default().with(peer), Salt::draw(turn.dice));
                (wait.fruitless, wait.is_asked_again) = (0, asks_again);
            }
        }
        self.go_on_comparing(turn, me)
    }

    fn begin_comparisons(&mut self, turn: &mut Turn, me: &mut Replica) {
        let salt = Salt::draw(turn.dice);
        let mut peers: Vec<_> = me.peers().collect();
        if me.is_awake() {
            peers.retain(|&peer| turn.carrier.price_of(me.seats[peer]).is_some());
            // Any one peer may be the third that lacks a doubted pledge, or may lack recent records itself.
            if !me.core.has_doubts() && me.core.has_recent_records() {
                let next = match self.last_peer {
                    Some(last) => peers.iter().find(|&&peer| peer > last).or(peers.first()),
                    None => peers.get(turn.dice.random_range(0..peers.len().max(1))),
                };
                self.last_peer = next.copied();
                peers = Vec::from_iter(self.last_peer);
            }
        }
        me.core.compare_with(peers.iter().copied().collect(), salt);
        self.waits = peers.into_iter().map(|it| (it, Wait::default())).collect();
        self.last_began = turn.now;
    }

    /// Fetches what is known to be lacking, or else asks what is, or else has finished.
    pub(super) fn go_on_comparing(&mut self, turn: &mut Turn, me: &mut Replica) -> Option<Woke> {
        let waits = self.waits.iter();
        let silent = waits.filter(|(_, it)| it.silences >= SILENCES_MAX).map(|(&peer, _)| peer).collect();
        let (need, was_waking) = (me.core.need(silent), !me.is_awake());
        let peers = self.peers_to_go_on_with(turn, me, need);
        if need.lacks_sources {
            // It has heard all six, so waiting will not help.
            if need.among.count() == 0 {
                self.overdue_at = self.overdue_at.min(Some(turn.now));
            }
            self.await_the_waking(turn, me);
        } else if peers.is_empty() && me.core.finish_comparing(&mut turn.context(), silent) {
            if was_waking {
                turn.send(Address::Seats(me.ward), Urgency::Payment, &Message::Awake { ward: me.ward });
            }
            self.end(turn, was_waking);
            if was_waking && !me.core.has_recent_records() {
                self.next_at = turn.now;
            } else if !me.core.has_recent_records() || was_waking && me.core.has_doubts() {
                self.suspect_gap(turn);
            }
            return was_waking.then_some(Woke);
        }
        let (comparisons, waits) = (me.core.comparisons(), &self.waits);
        let mut free = peers.into_iter().filter(|peer| waits[peer].until.is_none());
        if self.fetching.is_some() {
            return None;
        }
        if let Some(peer) = free.clone().find(|peer| comparisons[peer].owes_anything()) {
            self.fetch(turn, me, peer);
        } else if let Some(first) = free.next() {
            // A peer that has missed a question is asked on its own.
            let goes_along = |peer: &Seat| {
                comparisons[peer].is_level_with(&comparisons[&first]) && waits[peer].silences == 0
            };
            let others: Vec<_> = free.filter(goes_along).collect();
            self.ask(
                turn,
                me,
                others.last().copied().unwrap_or(first),
                others.into_iter().chain([first]).collect(),
            );
            return self.go_on_comparing(turn, me);
        }
        None
    }

    /// With nobody else to hope for, it asks the peers that were not awake again, after a while.
    fn await_the_waking(&mut self, turn: &mut Turn, me: &Replica) {
        let (comparisons, waits) = (me.core.comparisons(), &mut self.waits);
        if waits.iter().all(|(peer, it)| comparisons[peer].is_done() || it.silences >= SILENCES_MAX) {
            for (&peer, wait) in waits.iter_mut().filter(|(peer, _)| me.core.is_worth_asking_again(**peer)) {
                wait.until.get_or_insert_with(|| {
                    turn.after_about(
                        WAKING_PEER_WAIT * pages_heard(&me.core, peer).pow(2).min(WAKING_WAITS_MAX),
                    )
                });
            }
        }
    }

    /// As many as are still needed, the most promising first.
    fn peers_to_go_on_with(&self, turn: &mut Turn, me: &Replica, need: Need) -> Vec<Seat> {
        let (mut peers, mut left) = (Vec::new(), need.among);
        while let Some(peer) = me.cheapest_peer(turn, left.others()) {
            peers.push(peer);
            left = left.without(peer);
        }
        peers.sort_by_key(|peer| {
            let wait = &self.waits[peer];
            (wait.until.is_none(), wait.silences, !me.core.comparisons()[peer].owes_anything())
        });
        peers.truncate(need.count);
        peers
    }

    /// The question goes to the furthest, and the others overhear it on its way.
    fn ask(&mut self, turn: &mut Turn, me: &mut Replica, furthest: Seat, of: Seats) {
        let Some(question) = me.core.ask(&mut turn.context(), furthest, of) else { return };
        let urgency = if question.is_waking { Urgency::Payment } else { Urgency::Text };
        let until = wait_until(turn, urgency, self.waits[&furthest].silences);
        for (_, wait) in self.waits.iter_mut().filter(|(peer, _)| of.contains(**peer)) {
            wait.until = Some(until);
        }
        turn.send(
            me.address_of(furthest),
            urgency,
            &Message::Compare { ward: me.ward, closed: me.checkpoint_name(), question },
        );
    }

    fn fetch(&mut self, turn: &mut Turn, me: &Replica, peer: Seat) {
        let (address, is_waking) = (me.address_of(peer), !me.is_awake());
        let Some(wait) = self.waits.get_mut(&peer) else { return };
        let comparison = &me.core.comparisons()[&peer];
        // Records come first, since they end many of the locks.
        let records: Vec<_> = comparison.records.iter().take(FETCH_MAX).copied().collect();
        let papers: Vec<_> =
            comparison.papers.iter().take(FETCH_MAX).filter(|_| records.is_empty()).copied().collect();
        self.fetched += records.len();
        let is_brisk = is_waking && (records.is_empty() || self.fetched <= BRISK_RECORDS);
        let urgency = if is_brisk { Urgency::Payment } else { Urgency::Text };
        // The mesh carries only one of each, so to ask for it again costs little.
        let again = turn.allow_for_queues(BRISK_WAIT.after(wait.silences));
        wait.until =
            Some(if is_brisk { turn.after_about(again) } else { wait_until(turn, urgency, wait.silences) });
        self.fetching = Some((peer, [&records[..], &papers].concat()));
        let salt = comparison.salt;
        turn.send(address, urgency, &Message::Fetch { ward: me.ward, is_waking, salt, records, papers });
    }

    pub fn hear_compared(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        lacks: Option<Lacks>,
        tag: Nonce,
    ) -> Events {
        let has_more = lacks.as_ref().is_some_and(|it| it.locks_rest.is_some());
        let Some((question, furthest)) = me.core.hear_answer(&mut turn.context(), peer, lacks, tag) else {
            return Vec::new();
        };
        let Some(wait) = self.waits.get_mut(&peer) else { return Vec::new() };
        (wait.until, wait.fruitless) = (None, wait.fruitless + 1);
        if wait.fruitless > FRUITLESS_MAX {
            wait.silences += 1;
        } else if has_more {
            // Some pages of a long list are late, and that must not add up to a peer that is down.
            wait.silences = 0;
        }
        if peer == furthest && !is_slow(turn) {
            question.of.iter().for_each(|other| self.hurry(other, turn.now + STRAGGLER_WAIT));
        }
        vec![Event::Supplied(Seats::default().with(peer))]
    }

    /// Something has come that `givers` owed.
    pub fn take_stock(&mut self, turn: &mut Turn, me: &mut Replica, givers: Seats) -> Option<Woke> {
        if givers.count() == 0 {
            return None;
        }
        if let Some((peer, names)) = self.fetching.as_mut().filter(|(peer, _)| givers.contains(*peer))
            && let Some(wait) = self.waits.get_mut(peer)
        {
            let comparison = &me.core.comparisons()[peer];
            names.retain(|name| comparison.records.contains(name) || comparison.papers.contains(name));
            *wait = Wait { until: wait.until.filter(|_| !names.is_empty()), ..Wait::default() };
            self.fetching.take_if(|(_, names)| names.is_empty());
        }
        self.go_on_comparing(turn, me)
    }

    pub fn hear_of_waking(&mut self, turn: &Turn, me: &mut Replica, peer: Seat, is_waking: bool) {
        // That peer is back, so there is no need to sit out a long wait.
        if is_waking
            && !me.is_waking(turn.now, peer)
            && self.waits.get(&peer).is_some_and(|it| it.silences > 0)
        {
            self.hurry(peer, turn.now + turn.allow_for_queues(BRISK_WAIT.first));
        }
        me.note_waking(turn, peer, is_waking);
    }

    /// The mesh has found no way to this peer.
    pub fn hear_stranded_question(&mut self, turn: &Turn, peer: Seat, of: Seats) {
        let is_first = self.waits.get(&peer).is_some_and(|it| it.silences == 0);
        of.iter().filter(|_| is_first).for_each(|peer| self.hurry(peer, turn.now + STRAGGLER_WAIT));
    }
}

/// What the comparison with this peer has cost, and would cost again if it were begun afresh.
fn pages_heard(core: &WitnessCore, peer: Seat) -> u32 {
    let pledges = core.comparisons().get(&peer).map_or(0, |it| it.pledges.len() + it.untraced.len());
    1 + (pledges / PLEDGES_PER_PAGE) as u32
}

fn is_slow(turn: &Turn) -> bool {
    turn.is_queueing() || turn.is_dry()
}

fn wait_until(turn: &mut Turn, urgency: Urgency, silences: u32) -> Time {
    let wait = match urgency {
        Urgency::Payment if turn.is_queueing() && turn.is_any_jam_on() => JAMMED_WAIT.after(silences),
        Urgency::Payment if is_slow(turn) => QUEUED_WAIT.after(silences),
        Urgency::Payment => BRISK_WAIT.after(silences),
        _ => turn.allow_for_queues(PATIENT_WAIT.after(silences)),
    };
    turn.after_about(wait)
}
