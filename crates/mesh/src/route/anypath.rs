//! A piece is not sent to one relay but to several, in order: the best that hears it carries on. Links that
//! work half the time then add up to one that nearly always works, and reaches further.
//!
//! A plain frame is sent until a taker is heard to have it. One that is echoed reaches takers that are too far
//! to be heard, so it names enough of them that the echo itself can stand for the ack.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::{RelayId, SiteId};

use super::choice::OVERHEAD_BYTES;
use super::cost::{ACK_FRAME_BYTES, airtime_ms};
use super::hush::{Earshot, Hush};
use super::reach::Reach;
use super::slope::Slope;
use super::{Route, Sender};
use crate::hop::patience::PATIENT_SLOT;
use crate::wire::{self, Echo, Hop, Piece, Takers};

/// A relay that hears less often than this is not worth its bits.
const TAKER_CHANCE_MIN: f32 = 0.1;
/// Below this chance that anyone hears, the piece is better sent the ordinary way.
const ANY_CHANCE_MIN: f32 = 0.45;
/// What the wait for a frame that nobody took is worth.
const DELAY_MS: f32 = 50.0;
/// What a payment's wait is worth beside the airtime of the relays around. Airtime buys a shorter batch interval, so at
/// twice this a payer would neither gain nor lose. Texts would lose. `journal/round-trip.md` has the trials.
const WAIT_PRICE: f32 = 0.04;

/// A piece that is lost unnoticed costs its payers a timeout, which is worth this many full frames however
/// short it is. Weighed by their own length, three times as many seals were lost.
const LOST_FRAMES: f32 = 30.0;
const LOST_FRAME_BYTES: usize = 200;

/// With more of the air than this taken by payments, echoes spoil each other out of the sender's hearing.
const TRUSTED_TRADE_MAX: f32 = 0.3;
/// One spot must serve all whom a taker hushes, and is seldom the best for each.
const ACK_ECHO_SHARE: f32 = 0.7;

/// A relay that is downhill.
struct Candidate {
    relay: RelayId,
    price: f32,
    /// From there to the end.
    cost_ms: f32,
    is_up: f32,
    is_heard_lately: bool,
    /// How the sender hears it, and how each later candidate does.
    back: Earshot,
    later: Vec<Earshot>,
}

/// All but the choice of takers.
#[derive(Clone, Copy)]
struct Plan<'a> {
    bytes: usize,
    /// The cheapest first.
    candidates: &'a [Candidate],
    reach: &'a Reach,
    /// Whether the echo is to stand for the ack.
    is_trusted: bool,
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
        let bytes = piece.bytes.len() + OVERHEAD_BYTES;
        let reaches = self.reaches(bytes);
        let is_useful = |&relay: &RelayId| {
            slope.height(relay) < self.height(slope)
                && (slope.cost(relay) + prices[relay.index()]).is_finite()
                && reaches.iter().any(|reach| reach.chance(relay) >= TAKER_CHANCE_MIN)
        };
        let mut relays: Vec<_> = self.atlas.relays().filter(is_useful).collect();
        relays.sort_by(|&a, &b| slope.cost(a).total_cmp(&slope.cost(b)));
        let odds = self.odds();
        let earshot = |from, to: SiteId| Earshot {
            echo: self
                .atlas
                .relay_at(to)
                .map_or(0.0, |to| ACK_ECHO_SHARE * odds.echo_clear() * self.atlas.ack_echo_chance(from, to)),
            ..Earshot::of(odds, from, to)
        };
        let candidate = |(place, &relay): (usize, &RelayId)| Candidate {
            relay,
            price: prices[relay.index()],
            cost_ms: slope.cost(relay) * size,
            is_up: self.neighbours.is_up(self.now, relay),
            is_heard_lately: self.neighbours.is_heard_lately(self.now, relay),
            back: earshot(relay, self.site),
            later: relays[place + 1..].iter().map(|&later| earshot(relay, later.into())).collect(),
        };
        let candidates: Vec<_> = relays.iter().enumerate().map(candidate).collect();
        // Each taker takes room in the frame, and a full piece may leave too little for them all.
        (1..=Takers::MAX).rev().find_map(|most| {
            let verified = reaches.iter().filter(|_| self.is_relay()).map(|reach| (reach, false));
            let trusted = reaches
                .iter()
                .filter(|reach| {
                    reach.echo.is_some() && (!self.is_relay() || self.din.trade < TRUSTED_TRADE_MAX)
                })
                .map(|reach| (reach, true));
            let routes = (verified.chain(trusted)).filter_map(|(reach, is_trusted)| {
                self.best_takers(Plan { bytes, candidates: &candidates, reach, is_trusted }, most)
            });
            let best = routes.min_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms));
            best.is_none_or(|best| wire::fits_alone(self.atlas, self.site, best.hop, best.echo, piece))
                .then_some(best)
        })?
    }

    /// Adds whichever taker helps most, for as long as any does.
    fn best_takers(&self, plan: Plan, most: usize) -> Option<Route> {
        let Plan { candidates, reach, .. } = plan;
        let chances: Vec<_> = candidates.iter().map(|it| it.is_up * reach.chance(it.relay)).collect();
        let (mut chosen, mut best): (Vec<usize>, Option<Route>) = (Vec::new(), None);
        let mut takers = Vec::new();
        while chosen.len() < most {
            let mut better = None;
            for extra in
                (0..chances.len()).filter(|it| chances[*it] >= TAKER_CHANCE_MIN && !chosen.contains(it))
            {
                takers.clone_from(&chosen);
                takers.insert(chosen.partition_point(|&other| other < extra), extra);
                let route = self.weigh_takers(plan, &takers, &chances);
                if best.is_none_or(|best| route.cost_ms < best.cost_ms) {
                    (best, better) = (Some(route), Some(extra));
                }
            }
            let Some(extra) = better else { break };
            chosen.insert(chosen.partition_point(|&other| other < extra), extra);
        }
        // Silence is taken for success only where there is a sign of life, or a cut would swallow pieces for ever.
        let is_sound = !plan.is_trusted || chosen.iter().any(|&it| candidates[it].is_heard_lately);
        best.filter(|route| is_sound && route.chance >= ANY_CHANCE_MIN)
    }

    fn weigh_takers(&self, plan: Plan, takers: &[usize], chances: &[f32]) -> Route {
        let Plan { candidates, reach, is_trusted, .. } = plan;
        let Outcome { cost_ms, untaken, answered } = self.outcome(plan, takers, chances);
        let frame_ms = (reach.cost_ms + (1.0 - reach.confirmed) * DELAY_MS) / reach.confirmed;
        let (chance, untaken_ms) = match is_trusted {
            true => (1.0 - untaken, LOST_FRAMES * airtime_ms(Sf7, LOST_FRAME_BYTES) * self.usual_price),
            false => (answered, DELAY_MS + self.wait_ms(PATIENT_SLOT.mul_f32(takers.len() as f32 + 0.5))),
        };
        let cost_ms = (frame_ms + cost_ms + untaken * untaken_ms) / (1.0 - untaken);
        let hop = Hop::Any(takers.iter().map(|&taker| candidates[taker].relay).collect());
        let echo = reach.echo.map(|echo| Echo { is_ack: is_trusted, ..echo });
        Route { echo, ack_sf: Sf7, chance, cost_ms, ..Route::direct(hop, reach.sf) }
    }

    pub(super) fn wait_ms(&self, wait: Duration) -> f32 {
        1000.0 * wait.as_secs_f32() * WAIT_PRICE * self.usual_price
    }

    fn outcome(&self, plan: Plan, takers: &[usize], chances: &[f32]) -> Outcome {
        let Plan { bytes, candidates, reach, is_trusted } = plan;
        let mut outcome = Outcome { untaken: 1.0, ..Outcome::default() };
        let echo = reach.echo.map_or(Duration::ZERO, |it| it.span(bytes, it.copies));
        for (place, &index) in takers.iter().enumerate() {
            let (taker, mut hush) = (&candidates[index], Hush::default());
            for &later in &takers[place + 1..] {
                let fork_ms = chances[later] * candidates[later].price * Hush::fork_ms(bytes);
                hush.add(taker.later[later - index - 1], fork_ms);
            }
            if !is_trusted {
                let again_ms = reach.cost_ms + taker.price * airtime_ms(Sf7, ACK_FRAME_BYTES);
                hush.add(taker.back, again_ms / (0.3 + 0.7 * taker.back.acks[1].max(taker.back.echo)));
            }
            let (ack, hush_ms) = hush.cheapest(taker.price, self.ack_echo_ms(taker.price));
            let takes = outcome.untaken * chances[index];
            let wait_ms =
                self.wait_ms(if place == 0 { echo / 2 } else { echo + PATIENT_SLOT * place as u32 });
            outcome.cost_ms += takes * (taker.cost_ms + hush_ms + wait_ms);
            outcome.answered += takes * taker.back.of_either(ack);
            outcome.untaken -= takes;
        }
        outcome
    }
}
