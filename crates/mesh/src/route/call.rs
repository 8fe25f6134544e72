//! How a witness says something once so that all its ward's seats hear it.

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{RelayId, SEATS, WardId};

use super::choice::OVERHEAD_BYTES;
use super::cost::airtime_ms;
use super::reach::Reach;
use super::{Route, Sender};
use crate::wire::{self, Hop, Piece};

/// A seat that misses the word asks for it, and one answer often serves several. That comes to about this many frames each.
const MISSED_FRAMES: f32 = 1.2;

/// A ward's seats, and the chance in 255ths that each lacks what is to be said.
#[derive(Clone, Copy, Debug)]
pub struct Audience {
    ward: WardId,
    lacking: [u8; SEATS],
    /// Nobody has asked for it, so it may go unsaid.
    is_optional: bool,
}

impl Audience {
    pub fn new(ward: WardId, lacking: [f32; SEATS], is_optional: bool) -> Self {
        Self { ward, lacking: lacking.map(|it| (it * 255.0) as u8), is_optional }
    }
}

impl Sender<'_> {
    /// What the seats will spend on asking for it, if each hears it with this chance.
    fn missed_ms(&self, piece: &Piece, audience: Audience, heard: impl Fn(RelayId) -> f32) -> f32 {
        let seats = self.atlas.charter().ward(audience.ward).seats.into_iter().zip(audience.lacking);
        let others = seats.filter(|&(seat, _)| self.site != seat.into());
        let missed: f32 =
            others.map(|(seat, lacking)| f32::from(lacking) / 255.0 * (1.0 - heard(seat))).sum();
        missed * MISSED_FRAMES * airtime_ms(Sf7, piece.bytes.len() + OVERHEAD_BYTES) * self.usual_price
    }

    pub fn is_worth_calling(&self, piece: &Piece, audience: Audience) -> bool {
        !audience.is_optional || self.call(piece, audience).cost_ms < self.missed_ms(piece, audience, |_| 0.0)
    }

    pub fn call(&self, piece: &Piece, audience: Audience) -> Route {
        let bytes = piece.bytes.len() + OVERHEAD_BYTES;
        let reaches = self.reaches(bytes);
        let plain = reaches.iter().find(|reach| reach.echo.is_none() && reach.sf == Sf7);
        let route = |reach: &Reach| {
            let heard = |seat| {
                let without_echo = plain.map_or(0.0, |plain| plain.chance(seat));
                reach.confirmed * reach.chance(seat) + (1.0 - reach.confirmed) * without_echo
            };
            let cost_ms = reach.cost_ms + self.missed_ms(piece, audience, heard);
            Route { echo: reach.echo, cost_ms, ..Route::direct(Hop::All, reach.sf) }
        };
        (reaches.iter().map(route))
            .filter(|route| wire::fits_alone(self.atlas, self.site, route.hop, route.echo, piece))
            .min_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms))
            .unwrap_or(Route::direct(Hop::All, Sf7))
    }
}
