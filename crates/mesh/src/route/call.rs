//! How a witness says something once so that all its ward's seats hear it.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::WardId;

use super::choice::OVERHEAD_BYTES;
use super::cost::airtime_ms;
use super::reach::Reach;
use super::{Route, Sender};
use crate::wire::{self, Hop, Piece};

/// A seat that misses the word asks for it, and one answer often serves several. That comes to about this many frames each.
const MISSED_FRAMES: f32 = 0.9;

impl Sender<'_> {
    pub fn call(&self, piece: &Piece, ward: WardId) -> Route {
        let bytes = piece.bytes.len() + OVERHEAD_BYTES;
        let reaches = self.reaches(bytes);
        let plain = reaches.iter().find(|reach| reach.echo.is_none() && reach.sf == Sf7);
        let seats = self.atlas.charter().ward(ward).seats;
        let route = |reach: &Reach| {
            let heard = |seat| {
                let without_echo = plain.map_or(0.0, |plain| plain.chance(seat));
                reach.confirmed * reach.chance(seat) + (1.0 - reach.confirmed) * without_echo
            };
            let others = seats.into_iter().filter(|&seat| self.site != seat.into());
            let missed: f32 = others.map(|seat| 1.0 - heard(seat)).sum();
            let cost_ms = reach.cost_ms + missed * MISSED_FRAMES * airtime_ms(Sf7, bytes) * self.usual_price;
            Route { echo: reach.echo, cost_ms, ..Route::direct(Hop::All, reach.sf) }
        };
        (reaches.iter().map(route))
            .filter(|route| wire::fits_alone(self.atlas, self.site, route.hop, route.echo, piece))
            .min_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms))
            .unwrap_or(Route::direct(Hop::All, Sf7))
    }
}
