//! What may be spent on parcels that prove nothing. Anyone in the exchange can send those in any name.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use crate::store::Pair;

/// Four conversations' full windows.
const PARCELS_HELD_MAX: usize = 32;
const CONVERSATIONS_MAX: usize = 64;
/// Challenges and proofs leave at most this often, after a burst that covers a household's contacts.
const ANSWER_GAP: Duration = Duration::from_secs(10);
const ANSWER_BURST: u32 = 32;

pub struct Held {
    pub bytes: Vec<u8>,
    arrived_at: Time,
    age: Option<Duration>,
}

impl Held {
    pub fn age(&self, now: Time) -> Option<Duration> {
        Some(self.age? + now.since(self.arrived_at))
    }
}

pub struct Strangers {
    /// Drawn at each start.
    secret: [u8; 32],
    held: VecDeque<(Pair, Held)>,
    conversations: VecDeque<Pair>,
    /// When the answers so far would all have left, had each waited its turn.
    answered_until: Time,
}

impl Strangers {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret, held: VecDeque::new(), conversations: VecDeque::new(), answered_until: Time::ZERO }
    }

    /// The nonce of a conversation's first challenge. Like a SYN cookie it takes no memory, so a proof can be read though
    /// the conversation that asked for it has been dropped. One that has read a proof is never dropped, so none counts twice.
    pub fn first_nonce(&self, Pair { own, peer }: Pair) -> u32 {
        let (mut hasher, mut nonce) = (blake3::Hasher::new_keyed(&self.secret), [0; 4]);
        hasher.update(&own.0.to_le_bytes()).update(&peer.0.to_le_bytes()).finalize_xof().fill(&mut nonce);
        u32::from_le_bytes(nonce)
    }

    /// No proof that was asked for until now may count.
    pub fn rekey(&mut self, secret: [u8; 32]) {
        self.secret = secret;
    }

    /// Keeps a parcel until its sender has proved its life, which saves sending it twice.
    pub fn hold(&mut self, now: Time, pair: Pair, bytes: &[u8], age: Option<Duration>) {
        if self.held.len() == PARCELS_HELD_MAX {
            self.held.pop_front();
        }
        self.held.push_back((pair, Held { bytes: bytes.into(), arrived_at: now, age }));
    }

    pub fn release(&mut self, pair: Pair) -> Vec<Held> {
        let (theirs, others): (VecDeque<_>, _) = self.held.drain(..).partition(|(from, _)| *from == pair);
        self.held = others;
        theirs.into_iter().map(|(_, held)| held).collect()
    }

    /// Notes a conversation that a parcel opened, and names one to drop unless it has since become real.
    pub fn admit(&mut self, pair: Pair) -> Option<Pair> {
        self.conversations.push_back(pair);
        if self.conversations.len() > CONVERSATIONS_MAX { self.conversations.pop_front() } else { None }
    }

    /// Takes one answer from the allowance, if there is one left.
    pub fn may_answer(&mut self, now: Time) -> bool {
        let may = self.answered_until.since(now) < ANSWER_GAP * ANSWER_BURST;
        if may {
            self.answered_until = self.answered_until.max(now) + ANSWER_GAP;
        }
        may
    }
}
