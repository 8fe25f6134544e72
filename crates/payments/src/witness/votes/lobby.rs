//! Where batches wait for the ward to have airtime. A tour among dry witnesses costs several times as much, since no
//! step is followed in time and each is sent again. So a dry ward makes one tour at a time, and rests after each.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::{Duration, Time};
use rand::Rng;

use super::Votes;
use crate::papers::{Order, Reference};
use crate::turn::Turn;
use crate::witness::Events;
use crate::witness::replica::{Replica, TOUR_TIME};

const WAITING_MAX: usize = 64;
const LOOK: Duration = Duration::from_secs(4);
/// Every seat finds the ward free at the same moment. So a batch that has had to wait leaves at one look in so many.
const LOOKS_PER_LOT: u32 = 6;
/// A dry ward begins a tour only while it knows of none under way, and none has begun for this long. `journal/dry-wards.md`
/// has the trials behind all of these.
const REST: Duration = Duration::from_secs(45);
/// When airtime comes back, it goes on so with shorter rests, for this long and until its backlog has gone. Otherwise
/// every lobby would empty at once.
const CAREFUL_SPELL: Duration = Duration::from_secs(300);
const SHORT_REST: Duration = Duration::from_secs(20);
/// A tour that has not been heard of for this long is lost.
const TOUR_SILENCE: Duration = Duration::from_secs(300);
/// Where a market's worth of orders is waiting behind it, it is more likely that its seal went unheard.
const CROWDED_ORDERS: usize = 48;
const CROWDED_SILENCE: Duration = Duration::from_secs(60);
/// A seat that is always hearing of others' tours still begins one this often.
const REST_MAX: Duration = Duration::from_secs(900);
/// The fullest batch goes first, but one in so many is the oldest.
const OLDEST_ONE_IN: u32 = 4;
/// A ballot has one order, and counts as so many. It has cost an inquiry, which a rival's opening undoes if it waits.
const BALLOT_WORTH: usize = 8;
/// By then its payers have tried again in some other batch.
const WAIT_MAX: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Lobby {
    /// When each came.
    waiting: BTreeMap<Reference, Time>,
    look_at: Time,
    departures: u32,
    /// When each tour was last heard of.
    under_way: BTreeMap<Reference, Time>,
    /// When a new one was, and when this seat last began one.
    stirred_at: Time,
    began_at: Time,
    careful_until: Time,
    /// When the peers were asked whether they are in reach, for the sake of those that wait.
    asked_at: Option<Time>,
}

impl Lobby {
    pub fn due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.look_at)
    }

    pub fn admit(&mut self, now: Time, batch: Reference) {
        if self.waiting.is_empty() {
            self.look_at = now;
        }
        if self.waiting.len() < WAITING_MAX {
            self.waiting.entry(batch).or_insert(now);
        }
    }

    pub fn hear_of_tour(&mut self, now: Time, batch: Reference) {
        self.under_way.retain(|_, heard| now.since(*heard) < TOUR_SILENCE);
        if self.under_way.len() < WAITING_MAX && self.under_way.insert(batch, now).is_none() {
            self.stirred_at = now;
        }
    }

    /// A peer has said that it is in reach, which may make five.
    pub fn hear_word(&mut self, now: Time) {
        if self.asked_at.is_some() {
            self.look_at = now;
        }
    }

    pub fn hear_end(&mut self, batch: Reference) {
        self.under_way.remove(&batch);
    }

    /// Whether too few seats may be in reach for any tour. If they stay silent, the batches are dropped: their payers may
    /// cancel before the cut heals.
    fn awaits_quorum(&mut self, turn: &mut Turn, me: &Replica) -> bool {
        let since = me.doubts_reach(turn);
        match (since, self.asked_at) {
            (None, _) => self.asked_at = None,
            (Some(since), None) => {
                me.ask_for_word(turn, since);
                self.asked_at = Some(turn.now);
            }
            (Some(_), Some(at)) if turn.now.since(at) >= TOUR_TIME => {
                tracing::debug!(
                    batches = self.waiting.len(),
                    "casting no vote: fewer than five witnesses answer"
                );
                (self.waiting, self.asked_at) = (BTreeMap::new(), None);
            }
            _ => {}
        }
        since.is_some()
    }

    fn is_careful(&self, now: Time) -> bool {
        now < self.careful_until || self.waiting.values().any(|&came| now.since(came) > REST)
    }

    fn has_rested(&self, now: Time, is_dry: bool, orders_waiting: usize) -> bool {
        let (rest, silence) = match is_dry {
            false => (SHORT_REST, TOUR_TIME),
            true if orders_waiting >= CROWDED_ORDERS => (REST, CROWDED_SILENCE),
            true => (REST, TOUR_SILENCE),
        };
        self.under_way.values().all(|&heard| now.since(heard) >= silence)
            && now.since(self.stirred_at.max(self.began_at)) >= rest
            || now.since(self.began_at) >= REST_MAX
    }
}

impl Votes {
    pub fn tend_lobby(&mut self, turn: &mut Turn, me: &mut Replica) -> Events {
        if self.lobby.due().is_none_or(|due| due > turn.now) {
            return Vec::new();
        }
        self.lobby.look_at = turn.after_about(LOOK);
        let is_dry = me.is_ward_dry(turn);
        if is_dry {
            self.lobby.careful_until = turn.now + CAREFUL_SPELL;
        }
        let batches = self.lobby.waiting.keys().filter_map(|&batch| self.hearsay.submission(batch));
        let orders = batches.map(|(it, _)| it.batch.orders.len()).sum();
        if turn.is_dry() || self.lobby.awaits_quorum(turn, me) {
            return Vec::new();
        }
        let is_resting = self.lobby.is_careful(turn.now) && !self.lobby.has_rested(turn.now, is_dry, orders);
        let is_oldests_turn = self.lobby.departures.is_multiple_of(OLDEST_ONE_IN);
        let is_lying = me.core.is_lying();
        let rank = |(batch, came): (&Reference, &Time)| {
            let batch = &self.hearsay.submission(*batch)?.0.batch;
            // Only a tour can tell a payer that the books are closed on their number.
            let is_open = |order: &&Order| {
                is_lying
                    || !(me.core.books().open_from(order.payer)..me.core.books().account(order.payer).next)
                        .contains(&order.seq)
            };
            let open = batch.orders.iter().filter(is_open);
            let worth = open.count() * if batch.round > 0 { BALLOT_WORTH } else { 1 };
            let size = worth.checked_ilog2().filter(|_| turn.now.since(*came) < WAIT_MAX)?;
            Some((if is_oldests_turn { 0 } else { size }, Reverse(*came)))
        };
        self.lobby.waiting.retain(|batch, came| rank((batch, came)).is_some());
        let has_lot = turn.dice.random_ratio(1, LOOKS_PER_LOT);
        let is_free = |&(&batch, &came): &(&Reference, &Time)| {
            let is_its_turn = !is_resting && (has_lot || turn.now.since(came) < LOOK * 2);
            self.is_paced(turn, me, batch)
                || is_its_turn && (self.means.may_overdraw(turn.now) || self.can_afford(turn, me, batch))
        };
        let free = self.lobby.waiting.iter().filter(is_free);
        let Some((&batch, _)) = free.max_by_key(|&it| rank(it)) else { return Vec::new() };
        self.lobby.waiting.remove(&batch);
        (self.lobby.began_at, self.lobby.departures) = (turn.now, self.lobby.departures.wrapping_add(1));
        self.set_out(turn, me, batch)
    }
}
