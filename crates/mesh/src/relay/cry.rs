//! A relay's word to all the handsets that it keeps. It is said once for each way that they listen, and
//! nobody acks it.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::Parcel;

use super::Relay;
use crate::Port;
use crate::route::Route;
use crate::wire::{End, Hop, Piece};

impl Relay {
    pub fn cry(&mut self, now: Time, port: Port, parcel: &Parcel) {
        let atlas = self.core.atlas.clone();
        let kept = atlas.links(self.id.into()).iter().filter(|link| atlas.keeper(link.to) == Some(self.id));
        let places: BTreeMap<_, _> = kept.map(|link| atlas.place(link.to)).map(|it| (it.sf, it)).collect();
        for place in places.into_values() {
            for held in self.core.cut(now, port, End::Relay(self.id), End::Around(place), parcel) {
                self.core.hold(now, held);
            }
        }
    }

    /// `None` unless the piece is a cry of this relay's.
    pub(super) fn route_of_cry(&self, piece: &Piece) -> Option<Route> {
        let End::Around(place) = piece.to else { return None };
        (piece.from == End::Relay(self.id)).then(|| Route::direct(Hop::Pocket, place.sf))
    }
}
