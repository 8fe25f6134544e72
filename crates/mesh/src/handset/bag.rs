//! The copies of mail that a handset keeps for its village, and what it knows of their fates. A sender keeps each text until
//! its reader acknowledges it, so a bag may forget anything.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::HandsetId;

use super::carrying::Stop;
use crate::hop::Held;
use crate::parameters::carrying::{
    BRINGERS_MAX, BYTES_MAX, COPIES_MAX, COPY_LIFE, FATES_MAX, NEWS_MAX, TRIED_MEMORY,
};
use crate::wire::{Digest, Piece, Pocket, Sharing};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// It was shared at this place, at this time.
    Tried(Time),
    /// Its reader has it, or its reader's village has taken it over from this one.
    Done,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Kept,
    /// It has come from another place, and may be new to this one.
    Brought,
    /// A query has listed it.
    Listed,
}

struct Copy {
    piece: Piece,
    digest: Digest,
    heard: Time,
    stage: Stage,
    /// Where it was heard. It is not carried back there.
    origin: Stop,
    /// The lowest makes room first. It is random, so that full bags differ and every piece is in some.
    lot: u16,
}

impl Copy {
    fn held(&self) -> Held {
        Held::new(self.heard, Piece { sharing: Sharing::Keep, ..self.piece.clone() })
    }
}

/// All lists are oldest first.
#[derive(Default)]
pub struct Bag {
    copies: Vec<Copy>,
    /// Whose the fates are. They lie apart, since a search reads them all and seldom finds one.
    fated: VecDeque<Digest>,
    fates: VecDeque<Fate>,
    /// Who was first heard to bring each piece to this place, and so answers for it here.
    bringers: VecDeque<(Digest, HandsetId)>,
}

impl Bag {
    pub fn fate(&self, now: Time, digest: Digest) -> Option<Fate> {
        let fate = self.fates[self.fated.iter().rposition(|known| *known == digest)?];
        (!matches!(fate, Fate::Tried(at) if now.since(at) >= TRIED_MEMORY)).then_some(fate)
    }

    /// Notes that this handset has brought a piece. Whether it is the one to deliver it.
    pub fn note_bringer(&mut self, now: Time, digest: Digest, bringer: HandsetId) -> bool {
        let first = self.bringers.iter().rfind(|(known, _)| *known == digest).map(|&(_, first)| first);
        if first.is_none() {
            self.bringers.drain(..(self.bringers.len() + 1).saturating_sub(BRINGERS_MAX));
            self.bringers.push_back((digest, bringer));
        }
        first.is_none_or(|first| first == bringer) && self.fate(now, digest).is_none()
    }

    pub fn latest_brought(&self, count: usize) -> Vec<Digest> {
        self.bringers.iter().rev().take(count).map(|(digest, _)| *digest).collect()
    }

    pub fn note(&mut self, digest: Digest, fate: Fate) {
        let place = self.fated.iter().rposition(|known| *known == digest);
        if place.is_none_or(|place| self.fates[place] != Fate::Done) {
            if let Some(place) = place.or((self.fates.len() == FATES_MAX).then_some(0)) {
                self.fated.remove(place);
                self.fates.remove(place);
            }
            self.fated.push_back(digest);
            self.fates.push_back(fate);
        }
        match self.copies.iter().rposition(|copy| copy.digest == digest) {
            Some(place) if fate == Fate::Done => _ = self.copies.remove(place),
            Some(place) => self.copies[place].stage = Stage::Kept,
            None => {}
        }
    }

    pub fn keep(&mut self, now: Time, origin: Stop, piece: &Piece, digest: Digest, lot: u16) {
        if self.copies.iter().any(|copy| copy.digest == digest && copy.piece.sharing >= piece.sharing) {
            return;
        }
        self.copies.retain(|copy| now.since(copy.heard) < COPY_LIFE && copy.digest != digest);
        // Doubling would leave a full bag with room for two.
        self.copies.reserve_exact(1);
        self.copies.push(Copy { piece: piece.clone(), digest, heard: now, stage: Stage::Kept, origin, lot });
        while self.copies.len() > COPIES_MAX
            || self.copies.iter().map(|copy| copy.piece.bytes.len()).sum::<usize>() > BYTES_MAX
        {
            let worth = |copy: &Copy| (copy.origin == origin || copy.stage != Stage::Kept, copy.lot);
            let lowest = self.copies.iter().map(worth).min();
            self.copies.retain(|copy| Some(worth(copy)) != lowest);
        }
    }

    pub fn copies_for(&self, reader: Pocket) -> Vec<Held> {
        self.copies.iter().filter(|copy| copy.piece.to.pocket() == Some(reader)).map(Copy::held).collect()
    }

    /// The handset has come to a stop, where the copies from elsewhere that are `of_use` may be new. It drops none, since it
    /// may be wrong about that. Returns the latest that were done with at the last place.
    pub fn arrive(&mut self, now: Time, stop: Stop, of_use: impl Fn(&Piece) -> bool) -> Vec<Digest> {
        self.copies.retain(|copy| now.since(copy.heard) < COPY_LIFE);
        for copy in &mut self.copies {
            let is_brought =
                copy.origin != stop && copy.piece.sharing == Sharing::Carry && of_use(&copy.piece);
            copy.stage = if is_brought { Stage::Brought } else { Stage::Kept };
        }
        self.bringers.clear();
        let all = self.fated.drain(..).zip(self.fates.drain(..));
        (self.fated, self.fates) = all.filter(|(_, fate)| *fate == Fate::Done).unzip();
        self.fated.iter().rev().take(NEWS_MAX).copied().collect()
    }

    /// The copies that a query is to ask about.
    pub fn list(&mut self, count: usize) -> Vec<Digest> {
        let brought = self.copies.iter_mut().rev().filter(|copy| copy.stage != Stage::Kept).take(count);
        brought
            .map(|copy| {
                copy.stage = Stage::Listed;
                copy.digest
            })
            .collect()
    }

    /// Those that were listed, and that have not been tried since.
    pub fn take_listed(&mut self) -> Vec<Held> {
        let listed = self.copies.iter_mut().filter(|copy| copy.stage == Stage::Listed);
        listed
            .map(|copy| {
                copy.stage = Stage::Kept;
                copy.held()
            })
            .collect()
    }

    pub fn has_unlisted(&self) -> bool {
        self.copies.iter().any(|copy| copy.stage == Stage::Brought)
    }
}
