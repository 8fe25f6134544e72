//! A handset keeps for a while what is handed out to its village, in case its owner leaves for where that is
//! going. Whoever handed a piece out keeps it until word comes that it was brought, so a bag may forget anything.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use super::Handset;
use super::roll::ROLL_WAIT;
use crate::hop::{BAG_LIFE, Held};
use crate::route::Journey;
use crate::wire::{End, Entry, Manifest, Mark, Piece, Place};

/// With their labels, a third of the share that a member can save up at a relay, which may have to take them all.
const BYTES_MAX: usize = 1000;
const PIECES_MAX: usize = 32;
/// A piece is dropped once so many have gone its way without listing it. The first may have missed it.
const TRAVELLERS: u8 = 2;
/// A traveller has left about this long before the date of its word.
const NOTICING: Duration = Duration::from_secs(45);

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
    pub fn leave_out(&mut self, brought: &[Entry]) {
        self.0.retain(|kept| !brought.contains(&Entry::of(kept.gist, kept.journey.is_homeward)));
    }

    fn put(&mut self, new: Kept) {
        self.0.retain(|kept| kept.gist != new.gist);
        self.0.push_back(new);
        let bytes = |bag: &Self| bag.0.iter().map(|kept| kept.piece.bytes.len()).sum::<usize>();
        while self.0.len() > PIECES_MAX || bytes(self) > BYTES_MAX {
            self.0.pop_front();
        }
    }
}

impl Handset {
    /// Whether there is anything to say.
    pub(super) fn hear_hand_out(&mut self, now: Time, mut piece: Piece) -> bool {
        let atlas = &self.core.atlas;
        let Some(home) = self.end().home(atlas).filter(|_| self.echoes.may_give()) else { return false };
        let here = self.locator.place().spot;
        let journey = match (self.square(), piece.to, atlas.nearest_market(here)) {
            (None, End::Pocket(pocket, place), Some(market)) => {
                // A neighbour has been tried at home, and so is most likely at the market.
                if atlas.village(place.spot) == atlas.village(here) {
                    piece.to = End::Pocket(pocket, market);
                }
                Journey::between(atlas, here, market.spot)
            }
            _ => Journey::of_piece(atlas, here, &piece),
        };
        let Some(journey) = journey.filter(|journey| journey.village == atlas.village(home.spot)) else {
            return false;
        };
        if let (true, Some(pocket), Some(place)) =
            (journey.is_homeward, piece.to.pocket(), piece.to.home(atlas))
        {
            piece.to = End::Pocket(pocket, place);
        }
        piece.is_handed_out = false;
        piece.avoid.clear();
        let gist = piece.gist();
        let is_brought = journey.is_homeward && self.answer_roll(now, [Entry::of(gist, true)].into());
        if !is_brought {
            self.bag.put(Kept { piece, gist, journey, heard: now, travellers: 0 });
        }
        is_brought
    }

    /// A neighbour has left.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &Piece) {
        let Some((made, manifest)) = self.core.hear_traveller(now, word) else { return };
        if made.is_homeward {
            self.day.homecoming_heard = Some(now);
        }
        self.ways.insert(made, (now, manifest.scarcity));
        let left = word.as_of.map_or(Time::ZERO, |at| at.time(&self.core.clock, now)) - NOTICING;
        self.bag.0.retain_mut(|kept| {
            kept.travellers += u8::from(kept.journey == made && kept.heard < left);
            let is_listed = kept.journey == made && manifest.marks.contains(&Mark::of(kept.gist));
            let is_brought = is_listed || kept.travellers >= TRAVELLERS;
            if is_brought {
                self.roll.note(Entry::of(kept.gist, made.is_homeward), now);
            }
            !is_brought
        });
    }

    /// Sends on what was meant for the way that this handset has just come. The payload of its word.
    pub(super) fn unpack(&mut self, now: Time, left: Place) -> Vec<u8> {
        let Some(made) = Journey::between(&self.core.atlas, left.spot, self.locator.place().spot) else {
            return Vec::new();
        };
        let (mut manifest, mut entries) = (Manifest::default(), Vec::new());
        for Kept { piece, gist, journey, heard, .. } in core::mem::take(&mut self.bag.0) {
            if journey != made || now.since(heard) >= BAG_LIFE {
                continue;
            }
            manifest.marks.push(Mark::of(gist));
            entries.push(Entry::of(gist, made.is_homeward));
            if piece.to.pocket() == Some(self.pocket()) {
                self.core.arrive(now, Piece { age: piece.age.after_hop(now.since(heard)), ..piece });
            } else {
                let mut held = Held { since: heard, ..Held::new(now, piece) };
                held.put_off(now + ROLL_WAIT);
                self.core.hold(now, held);
            }
        }
        self.tell_news(now, made);
        self.call_roll(now, entries);
        manifest.emit()
    }
}
