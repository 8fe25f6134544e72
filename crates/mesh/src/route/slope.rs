//! How far each relay is from where a piece is going.
//!
//! A relay's *height* is its cost by the survey alone, so every node agrees on it. A piece only ever
//! goes downhill, and so cannot loop, however much nodes differ about prices. Its *cost* is that of
//! the cheapest way downhill at the prices that this node has heard.

use alloc::collections::BinaryHeap;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::RelayId;

use super::cost;
use crate::Atlas;
use crate::atlas::Way;
use crate::wire::{End, Piece};

/// What the witness that takes a parcel for its ward will spend on it, as far as the choice of
/// witness goes.
const SEAT_MS: f32 = 60.0;
/// And what the ward will spend on each seat that is out of reach of that witness, even by an echo.
const MISSED_SEAT_MS: f32 = 60.0;
/// A last hop that has turned out to be too faint costs this many times what the survey says.
const FADED_FACTOR: f32 = 20.0;

pub struct Slope {
    height: Vec<f32>,
    cost: Vec<f32>,
}

impl Slope {
    /// `prices` has one for each relay, and is infinite for those that are down. The search stops
    /// once it has risen to `top`. `landings` are further last hops with their airtime, which change no height.
    pub fn towards(
        atlas: &Atlas,
        to: End,
        landings: impl IntoIterator<Item = (RelayId, f32)>,
        avoid: &[RelayId],
        prices: &[f32],
        top: Option<RelayId>,
    ) -> Self {
        let mut slope =
            Self { height: vec![f32::INFINITY; prices.len()], cost: vec![f32::INFINITY; prices.len()] };
        let mut frontier = BinaryHeap::new();
        for (relay, height, airtime) in feet(atlas, to) {
            if !avoid.contains(&relay) {
                slope.height[relay.index()] = height;
                slope.cost[relay.index()] = airtime * prices[relay.index()];
                frontier.push(Reverse((height.to_bits(), relay)));
            }
        }
        for (relay, airtime) in landings {
            slope.cost[relay.index()] = slope.cost(relay).min(airtime * prices[relay.index()]);
        }
        while let Some(Reverse((bits, relay))) = frontier.pop() {
            let height = f32::from_bits(bits);
            if Some(relay) == top {
                break;
            }
            if height > slope.height(relay) {
                continue;
            }
            for &Way { from, airtime_ms, fall, .. } in atlas.hops_into(relay) {
                if slope.height(from) <= height || avoid.contains(&from) {
                    continue;
                }
                let cost = slope.cost(relay) + airtime_ms * prices[from.index()];
                slope.cost[from.index()] = slope.cost(from).min(cost);
                if height + fall < slope.height(from) {
                    slope.height[from.index()] = height + fall;
                    frontier.push(Reverse(((height + fall).to_bits(), from)));
                }
            }
        }
        slope
    }

    pub fn height(&self, relay: RelayId) -> f32 {
        self.height[relay.index()]
    }

    pub fn cost(&self, relay: RelayId) -> f32 {
        self.cost[relay.index()]
    }
}

/// How far each of these relays is from where a piece is going. Heights do not depend on prices.
pub fn height_of<const N: usize>(atlas: &Atlas, piece: &Piece, relays: [RelayId; N]) -> [f32; N] {
    let slope =
        Slope::towards(atlas, piece.to, [], &piece.avoid, &vec![1.0; atlas.charter().relays.len()], None);
    relays.map(|relay| slope.height(relay))
}

/// The relays at which the way may end, with their heights and what they have left to spend.
fn feet(atlas: &Atlas, to: End) -> Vec<(RelayId, f32, f32)> {
    match to {
        End::Relay(relay) => vec![(relay, 0.0, 1.0)],
        End::Ward(ward) => {
            let seats = atlas.charter().ward(ward).seats;
            let missed =
                |from, to| (1.0 - atlas.chance(from, to, Sf7)) * (1.0 - atlas.ack_echo_chance(from, to));
            let misses =
                |from| seats.iter().filter(|&&to| to != from).map(|&to| missed(from, to)).sum::<f32>();
            seats.map(|seat| (seat, 0.0, SEAT_MS + MISSED_SEAT_MS * misses(seat))).into()
        }
        End::Pocket(_, place) | End::Around(place) => (atlas.relay_links(place.spot).iter())
            .map(|link| RelayId(link.to.0))
            .filter_map(|relay| {
                let height = cost::last_hop_ms(atlas.surveyed(), relay, place, 0.0)?;
                Some((
                    relay,
                    height,
                    cost::last_hop_ms(atlas, relay, place, 0.0).unwrap_or(height * FADED_FACTOR),
                ))
            })
            .collect(),
        End::Nearby | End::Room(_) => Vec::new(),
    }
}
