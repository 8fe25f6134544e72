//! A handset keeps for a while what is offered to its crowd, in case its owner leaves for where that is
//! going. Whoever offered a piece keeps it until word comes that it was brought, so a bag may forget anything.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use super::Handset;
use crate::hop::{BAG_LIFE, Held};
use crate::route::Journey;
use crate::wire::{End, Manifest, Mark, Piece, Place};

/// A quarter of the share that a member can save up at a relay, which may have to take them all.
const BYTES_MAX: usize = 1000;

/// A piece is dropped once so many have gone its way without listing it. The first may have missed it.
const TRAVELLERS: u8 = 2;
/// A traveller has left about this long before the date of its word.
const NOTICING: Duration = Duration::from_secs(45);
/// The most pieces that are sent on, the newest first. More wait only where word of travellers does not come, and
/// then others have brought the rest.
const BROUGHT_MAX: usize = 16;

struct Kept {
    piece: Piece,
    gist: u64,
    journey: Journey,
    heard: Time,
    travellers: u8,
}

/// Oldest first.
#[derive(Default)]
pub struct Bag(VecDeque<Kept>);

impl Bag {
    fn put(&mut self, now: Time, journey: Journey, piece: Piece) {
        let gist = piece.gist();
        self.0.retain(|kept| kept.gist != gist);
        self.0.push_back(Kept { piece, gist, journey, heard: now, travellers: 0 });
        while self.0.len() > BROUGHT_MAX
            || self.0.iter().map(|kept| kept.piece.bytes.len()).sum::<usize>() > BYTES_MAX
        {
            self.0.pop_front();
        }
    }
}

impl Handset {
    pub(super) fn hear_hand_out(&mut self, now: Time, mut piece: Piece) {
        let atlas = &self.core.atlas;
        let Some(home) = self.end().home(atlas).filter(|_| self.echoes.may_give()) else { return };
        let journey = Journey::of_piece(atlas, self.locator.place().spot, &piece);
        let Some(journey) = journey.filter(|journey| journey.village == atlas.village(home.spot)) else {
            return;
        };
        if let (true, Some(pocket), Some(place)) =
            (journey.is_homeward, piece.to.pocket(), piece.to.home(atlas))
        {
            piece.to = End::Pocket(pocket, place);
        }
        piece.is_handed_out = false;
        piece.avoid.clear();
        self.bag.put(now, journey, piece);
    }

    /// A neighbour has left. What it did not list, it may have missed, but the next will hardly miss it too.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &Piece) {
        let Some((made, manifest)) = self.core.hear_traveller(now, word) else { return };
        self.ways.insert(made, (now, manifest.scarcity));
        let left = word.as_of.map_or(Time::ZERO, |at| at.time(now)) - NOTICING;
        self.bag.0.retain_mut(|kept| {
            kept.travellers += u8::from(kept.journey == made && kept.heard < left);
            kept.journey != made
                || kept.travellers < TRAVELLERS && !manifest.marks.contains(&Mark::of(kept.gist))
        });
    }

    /// Sends on what was meant for the way that this handset has just come. The payload of its word.
    pub(super) fn unpack(&mut self, now: Time, left: Place) -> Vec<u8> {
        let Some(made) = Journey::between(&self.core.atlas, left.spot, self.locator.place().spot) else {
            return Vec::new();
        };
        let mut manifest = Manifest::default();
        for Kept { piece, gist, journey, heard, .. } in core::mem::take(&mut self.bag.0) {
            if journey != made || now.since(heard) >= BAG_LIFE {
                continue;
            }
            manifest.marks.push(Mark::of(gist));
            if piece.to.pocket() == Some(self.pocket()) {
                self.core.arrive(now, piece);
            } else {
                self.core.hold(now, Held::new(now, piece));
            }
        }
        manifest.emit()
    }
}
