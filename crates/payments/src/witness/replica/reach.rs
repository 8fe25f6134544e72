//! Whether five seats are in reach. Three votes force a payment to be finished, so none is cast that cannot get five.
//!
//! Nothing is sent to find out while every vote is followed by word of a quorum. So the first batch after a cut is voted on.

use harrow_base::{Duration, Time};
use harrow_charter::{QUORUM, Urgency};

use super::Replica;
use crate::message::{Message, Want};
use crate::papers::{Seat, Seats};
use crate::turn::Turn;

/// Seats that have airtime finish a tour within this.
pub const TOUR_TIME: Duration = Duration::from_secs(30);

impl Replica {
    pub fn note_vote(&mut self, now: Time) {
        if self.voted_at.is_none_or(|at| self.has_heard_quorum(now, at)) {
            self.voted_at = Some(now);
        }
    }

    pub fn note_word(&mut self, now: Time, peer: Seat) {
        self.peers[peer].heard_at = Some(now);
    }

    /// If it doubts that five are in reach, the time since which it must hear of them. Under load, silence says nothing.
    pub fn doubts_reach(&self, turn: &Turn) -> Option<Time> {
        let since = match self.seems_short(turn) {
            true => turn.now - TOUR_TIME,
            false => self.voted_at.filter(|&at| turn.now.since(at) >= TOUR_TIME)?,
        };
        let may_be_slow = turn.is_queueing() || self.is_ward_dry(turn) || self.is_market_on(turn.now);
        (!may_be_slow && !self.has_heard_quorum(turn.now, since)).then_some(since)
    }

    pub fn ask_for_word(&self, turn: &mut Turn, since: Time) {
        let now = turn.now;
        for peer in self.peers().filter(|&peer| !self.is_heard(now, peer, since)) {
            let of = Seats::default().with(peer);
            let want = Message::Want { ward: self.ward, of, first: of, want: Want::Word };
            turn.send(self.address_of(peer), Urgency::Payment, &want);
        }
    }

    fn has_heard_quorum(&self, now: Time, since: Time) -> bool {
        self.peers().filter(|&peer| self.is_heard(now, peer, since)).count() + usize::from(self.is_awake())
            >= QUORUM
    }

    fn is_heard(&self, now: Time, peer: Seat, since: Time) -> bool {
        self.peers[peer].heard_at >= Some(since) && !self.is_waking(now, peer)
    }
}
