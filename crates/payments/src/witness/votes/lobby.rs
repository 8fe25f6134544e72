//! Where batches wait for the ward to have airtime. Among dry witnesses a vote collection costs several times as much, since
//! no step is followed in time and each is sent again. So a dry ward has one under way at a time. Every step says how
//! much its voters have, and a seat begins the next only once they should have earned enough. A market's batches have
//! had that rest, since their aggregators are paced by the same figure.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use super::Votes;
use super::tour::is_worth_a_second_vote;
use crate::message::Step;
use crate::papers::{Order, Reference};
use crate::turn::Turn;
use crate::witness::Events;
use crate::witness::replica::{Replica, TOUR_TIME};

const WAITING_MAX: usize = 64;
/// Every seat finds the ward free at the same moment, so each looks only about this often.
const LOOK: Duration = Duration::from_secs(8);
/// What every voter should have in hand. From 2.5 to 4.7 s did as well as each other: `journal/market-storms.md`.
const SPARE_MIN: Duration = Duration::from_millis(3500);
/// The largest batch goes first, and one that has waited this long counts double.
const AGEING: Duration = Duration::from_secs(600);
/// A ballot has one order, and counts as so many. It has cost an inquiry, which a rival's opening undoes if it waits.
const BALLOT_WORTH: usize = 8;
/// By then its payers have tried again in some other batch.
const WAIT_MAX: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Lobby {
    /// When each came.
    waiting: BTreeMap<Reference, Time>,
    look_at: Time,
    /// When the latest voters should have [`SPARE_MIN`] again.
    rested_at: Time,
    /// When the peers were asked whether they are in reach, for the sake of those that wait.
    asked_at: Option<Time>,
}

impl Lobby {
    pub fn due(&self) -> Option<Time> {
        (!self.waiting.is_empty()).then_some(self.look_at)
    }

    pub fn admit(&mut self, now: Time, batch: Reference) {
        self.look_at = now;
        if self.waiting.len() < WAITING_MAX {
            self.waiting.entry(batch).or_insert(now);
        }
    }

    /// A peer has said that it is in reach, which may make five.
    pub fn hear_word(&mut self, now: Time) {
        if self.asked_at.is_some() {
            self.look_at = now;
        }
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
}

impl Votes {
    /// Begins one batch, if the ward can afford it.
    pub fn tend_lobby(&mut self, turn: &mut Turn, me: &mut Replica) -> Events {
        if self.lobby.due().is_none_or(|due| due > turn.now) {
            return Vec::new();
        }
        self.lobby.look_at = turn.after_about(LOOK);
        let is_short = me.is_ward_dry(turn) || turn.carrier.reserve() < SPARE_MIN;
        if turn.is_dry()
            || is_short && self.hearsay.is_any_under_way(turn.now)
            || self.lobby.awaits_quorum(turn, me)
        {
            return Vec::new();
        }
        let rank = |(batch, came): (&Reference, &Time)| {
            let is_sealed = self.hearsay.certificate(*batch, me.core.books()).is_some();
            let (batch, waited) = (&self.hearsay.submission(*batch)?.0.batch, turn.now.since(*came));
            // Only a tour can tell a payer that the books are closed on their number.
            let books = me.core.books();
            let is_open = |order: &&Order| {
                me.core.is_lying()
                    || !is_sealed && is_worth_a_second_vote(me, order, batch)
                    || !(books.open_from(order.payer)..books.account(order.payer).next).contains(&order.seq)
            };
            let worth =
                batch.orders.iter().filter(is_open).count() * if batch.round > 0 { BALLOT_WORTH } else { 1 };
            (worth > 0 && waited < WAIT_MAX).then(|| (waited + AGEING) * worth as u32)
        };
        self.lobby.waiting.retain(|batch, came| rank((batch, came)).is_some());
        // Relays that are idle, as after a start, may spend what they earn.
        let is_rested = turn.now >= self.lobby.rested_at || !turn.is_queueing() && !me.is_ward_dry(turn);
        let free = self.lobby.waiting.iter().filter(|&(&batch, _)| is_rested || self.is_paced(batch));
        let Some((&batch, _)) = free.max_by_key(|&it| rank(it)) else { return Vec::new() };
        self.lobby.waiting.remove(&batch);
        self.set_out(turn, me, batch)
    }

    /// A market's batches prolong no rest, or a small one could wait behind them for ever.
    pub(super) fn note_spare(&mut self, turn: &Turn, step: &Step) {
        if !self.is_paced(step.batch) {
            let rest = SPARE_MIN.saturating_sub(step.spare.at_least()).div_f64(turn.charter.band.duty_cycle);
            self.lobby.rested_at = self.lobby.rested_at.max(turn.now + rest);
        }
    }

    fn is_paced(&self, batch: Reference) -> bool {
        self.submission(batch).is_some_and(|it| it.batch.is_from_market())
    }
}
