//! A relay's word to all the handsets that it keeps. It is said once for each way that they listen, and
//! nobody acks it.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor;
use harrow_base::{Duration, Time};
use harrow_charter::{Address, Link, Parcel, RelayId, SiteId};

use super::Relay;
use super::speak::FRAME_OVERHEAD_BYTES;
use crate::Port;
use crate::route::{GONE_PRICE, KEEPER_SILENCE_MAX, Route};
use crate::wire::{End, Hop, Piece, Place, Pocket};

/// A radio that is heard this often is in earshot.
const EARSHOT_CHANCE: f32 = 0.75;
/// Broadcasts on request have a token bucket. It earns a second of airtime in this many, which is a twentieth of the budget,
const REQUESTED_ONE_IN: u32 = 2000;
/// and saves up for this long.
const REQUESTED_SAVING: Duration = Duration::from_secs(2 * 3600);

impl Relay {
    /// It also stands in for the keepers of `others`, whose handsets may have gone to any higher spreading factor.
    pub fn cry(&mut self, now: Time, port: Port, parcel: &Parcel, others: &[SiteId]) {
        let atlas = self.core.atlas.clone();
        let kept = atlas.links(self.id.into()).iter().filter(|link| atlas.keeper(link.to) == Some(self.id));
        let others = others.iter().map(|&spot| atlas.place(spot)).flat_map(|usual| {
            SpreadingFactor::ALL
                .into_iter()
                .filter(move |&sf| sf >= usual.sf)
                .map(move |sf| Place { sf, ..usual })
        });
        let places: BTreeMap<_, _> =
            others.chain(kept.map(|link| atlas.place(link.to))).map(|it| (it.sf, it)).collect();
        // All are cut before any is held, or one for the same spot would pass for a duplicate.
        let cut = |place| self.core.cut(now, port, End::Relay(self.id), End::Around(place), parcel);
        for held in Vec::from_iter(places.into_values().flat_map(cut)) {
            self.core.hold(now, held);
        }
    }

    pub fn cry_around(&mut self, now: Time, port: Port, parcel: &Parcel, asker: Address) {
        let atlas = self.core.atlas.clone();
        let place = match asker {
            Address::Handset(id) | Address::HandsetAt { handset: id, .. } => self
                .whereabouts
                .find(&atlas, now, Pocket::Handset(id))
                .map_or(atlas.home(id), |(place, _)| place),
            Address::Guest { near, .. } => atlas.place(near),
            _ => return,
        };
        if self.cries_rested.since(now) < REQUESTED_SAVING {
            // What is still waiting to be said there is not cut again, and so is not paid for twice.
            for held in self.core.cut(now, port, End::Relay(self.id), End::Around(place), parcel) {
                let airtime =
                    atlas.charter().band.time_on_air(place.sf, held.piece.bytes.len() + FRAME_OVERHEAD_BYTES);
                self.cries_rested = self.cries_rested.max(now) + airtime * REQUESTED_ONE_IN;
                self.core.hold(now, held);
            }
        }
    }

    /// The spots of other keepers at which this is the loudest relay that seems to be up.
    pub fn unkept_spots(&self, now: Time) -> Vec<SiteId> {
        let (atlas, neighbours) = (self.core.atlas.surveyed(), &self.core.neighbours);
        let prices = neighbours.prices(atlas, now);
        let seems_down = |relay: RelayId| {
            let silence = now.since(neighbours.last_heard(relay).unwrap_or(self.core.clock.started_at));
            let is_in_earshot = atlas.chance(relay, self.id, SpreadingFactor::Sf7) >= EARSHOT_CHANCE;
            prices[relay.index()] >= GONE_PRICE || is_in_earshot && silence >= KEEPER_SILENCE_MAX
        };
        let is_unkept = |own: &&Link| {
            let is_louder =
                |&relay: &RelayId| atlas.link(relay, own.to).is_some_and(|it| it.snr_db > own.snr_db);
            atlas.keeper(own.to) != Some(self.id)
                && atlas.chance_over(own, SpreadingFactor::Sf10, 0.0) >= EARSHOT_CHANCE
                && atlas.relays().filter(is_louder).all(seems_down)
        };
        atlas.spot_links(self.id.into()).iter().filter(is_unkept).map(|link| link.to).collect()
    }

    /// `None` unless the piece is a cry of this relay's.
    pub(super) fn route_of_cry(&self, piece: &Piece) -> Option<Route> {
        let End::Around(place) = piece.to else { return None };
        (piece.from == End::Relay(self.id)).then(|| Route::direct(Hop::Pocket, place.sf))
    }
}
