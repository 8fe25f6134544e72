//! A piece is not sent to one relay but to several, in order: the best that hears it carries on. Links that
//! work half the time then add up to one that nearly always works, and reaches further.
//!
//! A plain frame is sent until a taker is heard to have it. One that is echoed reaches takers that are too far
//! to be heard, so it names enough of them that the echo itself can stand for the ack.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{RelayId, SiteId};

use super::choice::OVERHEAD_BYTES;
use super::cost::{ACK_FRAME_BYTES, airtime_ms};
use super::hush::{Earshot, Hush};
use super::reach::Reach;
use super::slope::Slope;
use super::{Route, Sender};
use crate::wire::{self, Hop, Piece, Takers};

/// A relay that hears less often than this is not worth its bits.
const TAKER_CHANCE_MIN: f32 = 0.1;
/// Below this chance that anyone hears, the piece is better sent the ordinary way.
const ANY_CHANCE_MIN: f32 = 0.45;
/// What the wait for a frame that nobody took is worth.
const DELAY_MS: f32 = 50.0;

/// A piece that is lost unnoticed costs its payers a timeout, which is worth this many frames.
const LOST_FRAMES: f32 = 20.0;
/// One spot must serve all whom a taker hushes, and is seldom the best for each.
const ACK_ECHO_SHARE: f32 = 0.7;

/// A relay that is downhill.
struct Candidate {
    relay: RelayId,
    price: f32,
    /// From there to the end.
    cost_ms: f32,
    is_heard_lately: bool,
    /// How the sender hears it, and how each later candidate does.
    back: Earshot,
    later: Vec<Earshot>,
}

/// What becomes of one frame.
#[derive(Default)]
struct Outcome {
    /// The takers' airtime from here to the end, with what is spent because they miss each other.
    cost_ms: f32,
    /// The chances that nobody takes it, and that someone is heard to.
    untaken: f32,
    answered: f32,
}

impl Sender<'_> {
    /// `size` is what the slope's costs are to be multiplied by for this piece.
    pub(super) fn by_any(&self, piece: &Piece, size: f32, slope: &Slope, prices: &[f32]) -> Option<Route> {
        let reaches = self.reaches(piece.bytes.len() + OVERHEAD_BYTES);
        let is_useful = |&relay: &RelayId| {
            slope.height(relay) < self.height(slope)
                && (slope.cost(relay) + prices[relay.index()]).is_finite()
                && reaches.iter().any(|reach| reach.chance(relay) >= TAKER_CHANCE_MIN)
        };
        let mut relays: Vec<_> = self.atlas.relays().filter(is_useful).collect();
        relays.sort_by(|&a, &b| slope.cost(a).total_cmp(&slope.cost(b)));
        let earshot = |from, to: SiteId| Earshot {
            echo: self
                .atlas
                .relay_at(to)
                .map_or(0.0, |to| ACK_ECHO_SHARE * self.atlas.ack_echo_chance(from, to)),
            ..Earshot::of(self.atlas, from, to, self.neighbours.weather_db())
        };
        let candidate = |(place, &relay): (usize, &RelayId)| Candidate {
            relay,
            price: prices[relay.index()],
            cost_ms: slope.cost(relay) * size,
            is_heard_lately: self.neighbours.is_heard_lately(self.now, relay),
            back: earshot(relay, self.site),
            later: relays[place + 1..].iter().map(|&later| earshot(relay, later.into())).collect(),
        };
        let candidates: Vec<_> = relays.iter().enumerate().map(candidate).collect();
        // Each taker takes room in the frame, and a full piece may leave too little for them all.
        (1..=Takers::MAX).rev().find_map(|most| {
            let routes = reaches.iter().filter_map(|reach| self.best_takers(piece, &candidates, reach, most));
            let best = routes.min_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms));
            best.is_none_or(|best| wire::fits_alone(self.atlas, self.site, best.hop, best.echo, piece))
                .then_some(best)
        })?
    }

    /// Adds whichever taker helps most, for as long as any does. `candidates` are the cheapest first.
    fn best_takers(
        &self,
        piece: &Piece,
        candidates: &[Candidate],
        reach: &Reach,
        most: usize,
    ) -> Option<Route> {
        let chances: Vec<_> = candidates.iter().map(|it| reach.chance(it.relay)).collect();
        let (mut chosen, mut best): (Vec<usize>, Option<Route>) = (Vec::new(), None);
        let mut takers = Vec::new();
        while chosen.len() < most {
            let mut better = None;
            for extra in
                (0..chances.len()).filter(|it| chances[*it] >= TAKER_CHANCE_MIN && !chosen.contains(it))
            {
                takers.clone_from(&chosen);
                takers.insert(chosen.partition_point(|&other| other < extra), extra);
                let route = self.weigh_takers(piece, candidates, &takers, &chances, reach);
                if best.is_none_or(|best| route.cost_ms < best.cost_ms) {
                    (best, better) = (Some(route), Some(extra));
                }
            }
            let Some(extra) = better else { break };
            chosen.insert(chosen.partition_point(|&other| other < extra), extra);
        }
        // Silence is taken for success only where there is a sign of life, or a cut would swallow pieces for ever.
        let is_trusted = reach.echo.is_none() || chosen.iter().any(|&it| candidates[it].is_heard_lately);
        best.filter(|route| is_trusted && route.chance >= ANY_CHANCE_MIN)
    }

    fn weigh_takers(
        &self,
        piece: &Piece,
        candidates: &[Candidate],
        takers: &[usize],
        chances: &[f32],
        reach: &Reach,
    ) -> Route {
        let bytes = piece.bytes.len() + OVERHEAD_BYTES;
        let Outcome { cost_ms, untaken, answered } = self.outcome(bytes, candidates, takers, chances, reach);
        let (chance, cost_ms) = if reach.echo.is_some() {
            let lost_ms = LOST_FRAMES * airtime_ms(Sf7, bytes) * self.usual_price;
            let cost_ms = (reach.cost_ms + (1.0 - reach.confirmed) * DELAY_MS) / reach.confirmed + cost_ms;
            (reach.confirmed * (1.0 - untaken), (cost_ms + untaken * lost_ms) / (1.0 - untaken))
        } else {
            (answered, (reach.cost_ms + cost_ms + untaken * DELAY_MS) / (1.0 - untaken))
        };
        let hop = Hop::Any(takers.iter().map(|&taker| candidates[taker].relay).collect());
        Route { echo: reach.echo, ack_sf: Sf7, chance, cost_ms, ..Route::direct(hop, reach.sf) }
    }

    fn outcome(
        &self,
        bytes: usize,
        candidates: &[Candidate],
        takers: &[usize],
        chances: &[f32],
        reach: &Reach,
    ) -> Outcome {
        let mut outcome = Outcome { untaken: 1.0, ..Outcome::default() };
        for (place, &index) in takers.iter().enumerate() {
            let (taker, mut hush) = (&candidates[index], Hush::default());
            for &later in &takers[place + 1..] {
                let fork_ms = chances[later] * candidates[later].price * Hush::fork_ms(bytes);
                hush.add(taker.later[later - index - 1], fork_ms);
            }
            if reach.echo.is_none() {
                let again_ms = reach.cost_ms + taker.price * airtime_ms(Sf7, ACK_FRAME_BYTES);
                hush.add(taker.back, again_ms / (0.3 + 0.7 * taker.back.acks[1].max(taker.back.echo)));
            }
            let (ack, hush_ms) = hush.cheapest(taker.price, self.ack_echo_ms(taker.price));
            let takes = outcome.untaken * chances[index];
            outcome.cost_ms += takes * (taker.cost_ms + hush_ms);
            outcome.answered += takes * taker.back.of_either(ack);
            outcome.untaken -= takes;
        }
        outcome
    }
}
