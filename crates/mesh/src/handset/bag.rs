//! A handset keeps for a while what is offered to its crowd, in case its owner leaves for where that is
//! going. Whoever offered a piece keeps it until word comes that it was brought, so a bag may forget anything.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::Urgency;

use super::Handset;
use crate::airtime::Scarcity;
use crate::hop::{Held, OFFER_LIFE, Parked};
use crate::route::Journey;
use crate::wire::{End, Manifest, Mark, Piece, Place};

/// A quarter of the share that a member can save up at a relay, which may have to take them all.
const BYTES_MAX: usize = 1000;
/// What a piece costs beside its bytes.
const LABEL_BYTES: usize = 10;

/// Oldest first.
#[derive(Default)]
pub struct Bag(VecDeque<(Parked, u64, Piece)>);

impl Bag {
    fn put(&mut self, parked: Parked, piece: Piece) {
        let gist = piece.gist();
        self.0.retain(|&(kept, other, _)| other != gist && parked.offered.since(kept.offered) < OFFER_LIFE);
        self.0.push_back((parked, gist, piece));
        while self.0.iter().map(|(.., piece)| piece.bytes.len() + LABEL_BYTES).sum::<usize>() > BYTES_MAX {
            self.0.pop_front();
        }
    }
}

impl Handset {
    /// For a piece that has had all its direct tries. In a market the next are offers, and after those it is parked.
    pub(super) fn offer_or_park(&mut self, now: Time, held: &mut Held) {
        let journey = Journey::of_piece(&self.core.atlas, self.locator.place().spot, &held.piece);
        let Some(journey) = journey.filter(|journey| held.own && journey.is_homeward) else { return };
        let scarcity = self.core.neighbours.usual_scarcity(now);
        let way = self.ways.get(&journey).filter(|(at, _)| now.since(*at) < OFFER_LIFE / 2);
        let scarcity = way.map_or(scarcity, |&(_, way)| way.max(scarcity));
        if held.piece.is_offered {
            held.parked = Some(Parked::new(now, journey, held.urgency, scarcity));
        }
        held.piece.is_offered |= Parked::is_worth_it(scarcity);
    }

    pub(super) fn hear_offer(&mut self, now: Time, mut piece: Piece) {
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
        piece.is_offered = false;
        piece.avoid.clear();
        self.bag.put(Parked::new(now, journey, piece.urgency, Scarcity::default()), piece);
    }

    /// A neighbour has left. What it did not list, it may have missed, but the next will hardly miss it too.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &Piece) {
        let Some((made, manifest)) = self.core.hear_traveller(now, word) else { return };
        self.ways.insert(made, (now, manifest.scarcity));
        self.bag.0.retain_mut(|(parked, gist, _)| {
            parked.journey != made || !(manifest.marks.contains(&Mark::of(*gist)) || parked.count(now, word))
        });
    }

    /// Sends on what was meant for the way that this handset has just come. The payload of its word.
    pub(super) fn unpack(&mut self, now: Time, left: Place) -> Vec<u8> {
        let Some(made) = Journey::between(&self.core.atlas, left.spot, self.locator.place().spot) else {
            return Vec::new();
        };
        let mut manifest = Manifest::default();
        for (parked, gist, piece) in core::mem::take(&mut self.bag.0) {
            if parked.journey != made || now.since(parked.offered) >= OFFER_LIFE {
                continue;
            }
            if piece.urgency == Urgency::Text {
                manifest.marks.push(Mark::of(gist));
            }
            if piece.to.pocket() == Some(self.pocket()) {
                self.core.arrive(now, piece);
            } else {
                self.core.hold(now, Held::new(now, piece));
            }
        }
        manifest.emit()
    }
}
