//! How a crowd picks one handset to act on a frame that many of them heard.
//!
//! Each waits for a slot of its own, and senses the channel meanwhile. The first finds it clear and sends an
//! ack, which is its claim. The rest hear or sense that, and withdraw.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Dice, Duration, Time};
use rand::Rng;

use crate::params::{ELECTION_SLOTS, SLOT};
use crate::wire::AckId;

/// Shorter than any frame, so that no claim goes unsensed.
const POLL: Duration = Duration::from_millis(36);
/// The largest crowd that random slots can sort out.
const CROWD_MAX: f32 = 500.0;
const DUTIES_MAX: usize = 32;
/// A claim is remembered for as long as the sender's quick tries take.
const CLAIM_MEMORY: Duration = Duration::from_secs(20);
const CLAIMS_MAX: usize = 8;

/// `T` is what the winner is to do.
pub struct Election<T> {
    duties: Vec<(AckId, T)>,
    slot: u32,
    /// When the channel was last free of other frames. Slots count from then.
    began: Time,
    next_sense: Time,
    /// When the channel was found busy, if the frame on it has not been decoded yet.
    busy_at: Option<Time>,
    /// What others of the crowd have lately claimed, the latest first.
    claims: VecDeque<(AckId, Time)>,
}

impl<T> Default for Election<T> {
    fn default() -> Self {
        let (duties, claims) = Default::default();
        Self { duties, slot: 0, began: Time::ZERO, next_sense: Time::ZERO, busy_at: None, claims }
    }
}

/// Residents know their number, so each has a slot to itself. `turn` rotates them, to share the work.
pub fn resident_slot((rank, residents): (u32, u32), turn: u32) -> Option<u32> {
    Some((rank + turn % residents) % residents).filter(|&slot| slot < ELECTION_SLOTS)
}

/// Visitors do not, so few draw early slots and many draw late ones, as in Sift.
pub fn visitor_slot(dice: &mut Dice) -> u32 {
    let share = libm::logf(1.0 + CROWD_MAX * dice.random::<f32>()) / libm::logf(1.0 + CROWD_MAX);
    (share * ELECTION_SLOTS as f32) as u32
}

impl<T> Election<T> {
    pub fn enter(&mut self, now: Time, slot: u32, id: AckId, duty: T) {
        if self.duties.is_empty() {
            self.slot = slot;
        }
        if self.duties.len() < DUTIES_MAX && self.duties.iter().all(|(other, _)| *other != id) {
            self.duties.push((id, duty));
        }
        self.note_frame(now, Time::ZERO);
    }

    pub fn withdraw(&mut self, id: AckId) -> Option<T> {
        Some(self.duties.remove(self.duties.iter().position(|(other, _)| *other == id)?).1)
    }

    pub fn note_claim(&mut self, now: Time, id: AckId) {
        self.claims.truncate(CLAIMS_MAX - 1);
        self.claims.push_front((id, now));
    }

    /// Few of a crowd hear a faint frame, and all hear its claim. So the winner of a second try may know only that.
    pub fn was_claimed(&self, now: Time, id: AckId) -> bool {
        self.claims.iter().any(|&(other, at)| other == id && now.since(at) < CLAIM_MEMORY)
    }

    pub fn is_running(&self) -> bool {
        !self.duties.is_empty()
    }

    /// After any frame that was decoded, since whatever it did not claim is still to be won.
    pub fn note_frame(&mut self, now: Time, began: Time) {
        if self.busy_at.take().is_some_and(|at| at < began) {
            // An earlier frame came and went unread. It was most likely a claim.
            self.duties.clear();
        }
        self.began = now;
        self.next_sense = self.slot_time().min(now + POLL);
    }

    pub fn next_sense(&self) -> Option<Time> {
        self.is_running().then_some(self.next_sense)
    }

    /// Returns the duties if this handset has won them.
    pub fn handle_sense(&mut self, now: Time, is_clear: bool) -> Vec<(AckId, T)> {
        if is_clear && self.busy_at.is_some() {
            self.duties.clear();
        } else if is_clear && now >= self.slot_time() {
            return core::mem::take(&mut self.duties);
        }
        self.busy_at = (!is_clear).then(|| self.busy_at.unwrap_or(now));
        self.next_sense = if is_clear { self.slot_time().min(now + POLL) } else { now + POLL * 2 };
        Vec::new()
    }

    /// The first slot is left to the packet's own recipient, and to the next frame of the same sender.
    fn slot_time(&self) -> Time {
        self.began + SLOT * (self.slot + 1)
    }
}
