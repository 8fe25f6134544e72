//! What a hop costs, in milliseconds of a relay's airtime.

use harrow_base::radio::SpreadingFactor;
use harrow_charter::RelayId;

use crate::Atlas;
use crate::wire::Place;

/// Routes are worked out for a text with its label and its share of a frame.
pub const USUAL_BYTES: usize = 42;
/// A frame with one ack in it and nothing else.
pub const ACK_FRAME_BYTES: usize = 10;
/// A link is not used at a spreading factor at which it works less often than this.
pub const CHANCE_MIN: f32 = 0.3;
/// An ack mostly rides on a frame that leaves anyway, and sometimes needs its own.
pub const RIDING_ACK_MS: f32 = 10.0;
/// An ack is sent at the lowest spreading factor at which it is heard this often.
const ACK_CHANCE: f32 = 0.6;
/// An echoed hop, with its share of acks and forks.
const ECHOED_HOP_FRAMES: f32 = 2.8;

pub fn airtime_ms(sf: SpreadingFactor, bytes: usize) -> f32 {
    sf.time_on_air(bytes).as_secs_f32() * 1000.0
}

/// How an ack gets back, given its chance at each spreading factor.
pub fn ack_way(chance: impl Fn(SpreadingFactor) -> f32) -> (SpreadingFactor, f32) {
    let mut ways = SpreadingFactor::ALL.into_iter().map(|sf| (sf, chance(sf)));
    ways.find(|&(sf, chance)| chance >= ACK_CHANCE || sf == SpreadingFactor::Sf10)
        .expect("SF10 is among them")
}

/// Other frames leave at SF7, so an ack that needs more goes alone.
pub fn ack_ms(sf: SpreadingFactor) -> f32 {
    if sf == SpreadingFactor::Sf7 { RIDING_ACK_MS } else { airtime_ms(sf, ACK_FRAME_BYTES) }
}

/// How many times a piece is sent before its ack is heard. Acks are said twice.
pub fn sendings(chance: f32, ack_chance: f32) -> f32 {
    1.0 / (chance * (1.0 + ack_chance) / 2.0)
}

pub fn hop_ms(atlas: &Atlas, from: RelayId, to: RelayId) -> Option<f32> {
    let link = atlas.link(from, to)?;
    let (ack_sf, ack_chance) = ack_way(|sf| atlas.chance(to, from, sf));
    let ways = SpreadingFactor::ALL.into_iter().map(|sf| (sf, atlas.chance_over(link, sf, 0.0)));
    ways.filter(|&(_, chance)| chance.min(ack_chance) >= CHANCE_MIN)
        .map(|(sf, chance)| {
            airtime_ms(sf, USUAL_BYTES) * sendings(chance, ack_chance) + ack_ms(ack_sf.max(sf))
        })
        .min_by(f32::total_cmp)
}

/// From a relay to a handset. Its ack is free, and can be as strong as it needs to be.
pub fn last_hop_ms(atlas: &Atlas, from: RelayId, to: Place, weaker_db: f32) -> Option<f32> {
    let chance = atlas.chance_over(atlas.link(from, to.spot)?, to.sf, weaker_db).max(0.01);
    let is_usable = chance >= CHANCE_MIN || atlas.keeper(to.spot) == Some(from);
    is_usable.then(|| airtime_ms(to.sf, USUAL_BYTES) / (chance * chance))
}

/// The same with a first try at SF7, while the handset [peeks](crate::peek). `None` unless that is cheaper than `slow_ms`.
pub fn peek_ms(atlas: &Atlas, from: RelayId, to: Place, weaker_db: f32, slow_ms: f32) -> Option<f32> {
    let chance = atlas.chance_over(atlas.link(from, to.spot)?, SpreadingFactor::Sf7, weaker_db);
    let cost_ms = airtime_ms(SpreadingFactor::Sf7, USUAL_BYTES) + (1.0 - chance) * slow_ms;
    (chance >= CHANCE_MIN && cost_ms < slow_ms).then_some(cost_ms)
}

/// Infinite if the echo gets across too seldom.
pub fn echoed_hop_ms(chance: f32) -> f32 {
    if chance < CHANCE_MIN {
        f32::INFINITY
    } else {
        ECHOED_HOP_FRAMES * airtime_ms(SpreadingFactor::Sf7, USUAL_BYTES) / chance
    }
}
