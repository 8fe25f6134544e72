//! What may be among the waiting pieces. A relay with thousands waiting asks that of every frame that it hears, and
//! the answer is nearly always no.

use alloc::collections::BTreeSet;

use super::Held;
use crate::wire::{Pocket, Receipt};

/// Something about a piece that does not change while it waits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clue {
    Gist(u64),
    For(Pocket),
    LeftIn(Receipt),
}

/// Those of every piece that waits, and of some that have gone.
#[derive(Default)]
pub struct Clues {
    all: BTreeSet<Clue>,
    pieces: usize,
}

impl Clues {
    /// Notes a piece that is about to join `waiting`.
    pub fn add(&mut self, new: &Held, waiting: &[Held]) {
        if self.pieces > 2 * waiting.len() {
            *self = Self::default();
            waiting.iter().for_each(|held| self.note(held));
        }
        self.note(new);
    }

    fn note(&mut self, held: &Held) {
        self.pieces += 1;
        self.all.insert(Clue::Gist(held.gist));
        self.all.extend(held.piece.to.pocket().map(Clue::For));
        self.all.extend(held.last.map(|(receipt, _)| Clue::LeftIn(receipt)));
    }

    pub fn contain(&self, clue: Clue) -> bool {
        self.all.contains(&clue)
    }
}
