//! Answers that are no longer wanted. A ward's answer can reach a market two or three times over, by different
//! ways, and the relays there can least afford to go on offering it to a handset that has it.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};

use super::Relay;
use crate::Port;
use crate::wire::{End, Piece};

/// A batch that lay in some queue can bring another answer many minutes later.
const MEMORY: Duration = Duration::from_secs(900);
const SPENT_MAX: usize = 128;

/// What such an answer begins with.
pub type Opening = [u8; 4];
/// Only so many bits of it count. They name the ward and the batch. Those that follow can say who voted, which differs
/// between the branches of a tour that has forked.
const OPENING_BITS: u32 = 30;

#[derive(Default)]
pub struct Spent(VecDeque<(Time, Opening)>);

impl Spent {
    pub fn contains(&self, now: Time, piece: &Piece) -> bool {
        self.0.iter().any(|(at, opening)| now.since(*at) < MEMORY && opens_with(piece, opening))
    }
}

fn opens_with(piece: &Piece, opening: &Opening) -> bool {
    let name = |opening: &Opening| u32::from_be_bytes(*opening) >> (u32::BITS - OPENING_BITS);
    matches!((piece.port, piece.from, piece.to), (Port::Ledger, End::Relay(_), End::Pocket(..)))
        && piece.bytes.first_chunk().map(name) == Some(name(opening))
}

impl Relay {
    pub fn drop_answers(&mut self, now: Time, opening: Opening) {
        self.spent.0.retain(|(_, known)| *known != opening);
        if self.spent.0.len() >= SPENT_MAX {
            self.spent.0.pop_front();
        }
        self.spent.0.push_back((now, opening));
        self.core.custody.let_go(|held| opens_with(&held.piece, &opening));
    }
}
