//! A payment's piece is not sent to one relay but to several, in order: the best that hears it carries
//! on. Links that work half the time then add up to one that nearly always works, and reaches further.

use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7};

use super::choice::{OVERHEAD_BYTES, Step};
use super::cost::{ACK_FRAME_BYTES, airtime_ms};
use super::{Route, Sender};
use crate::wire::{Hop, Piece, Takers};

/// A relay that hears less often than this is not worth its bits.
const TAKER_CHANCE_MIN: f32 = 0.12;
/// Below this chance that anyone hears, the piece is better sent the ordinary way.
const ANY_CHANCE_MIN: f32 = 0.45;
/// A second copy goes on for about this many hops before it meets the trail of the first.
const FORK_HOPS: f32 = 1.6;
/// What the wait for a frame that nobody took is worth.
const DELAY_MS: f32 = 50.0;

impl Sender<'_> {
    pub(super) fn by_any(&self, piece: &Piece, steps: &[Step]) -> Option<Route> {
        let mut steps: Vec<_> = steps.iter().collect();
        steps.sort_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms));
        let routes = (0..3).filter_map(|way| self.best_takers(piece, &steps, way));
        routes.min_by(|a, b| a.cost_ms.total_cmp(&b.cost_ms))
    }

    /// Adds whichever taker helps most, for as long as any does. `steps` are the cheapest first.
    fn best_takers(&self, piece: &Piece, steps: &[&Step], way: usize) -> Option<Route> {
        let heard: Vec<_> =
            (0..steps.len()).filter(|&step| steps[step].chances[way].1 >= TAKER_CHANCE_MIN).collect();
        let (mut chosen, mut best): (Vec<usize>, Option<Route>) = (Vec::new(), None);
        while chosen.len() < Takers::MAX {
            let with = |&step: &usize| {
                let mut more = [&chosen[..], &[step]].concat();
                more.sort_unstable();
                let takers: Vec<_> = more.iter().map(|&step| steps[step]).collect();
                (self.weigh_takers(piece, &takers, way), more)
            };
            let better = (heard.iter().filter(|step| !chosen.contains(step)).map(with))
                .min_by(|a, b| a.0.cost_ms.total_cmp(&b.0.cost_ms))
                .filter(|(route, _)| best.is_none_or(|best| route.cost_ms < best.cost_ms));
            let Some((route, more)) = better else { break };
            (best, chosen) = (Some(route), more);
        }
        best.filter(|route| route.chance >= ANY_CHANCE_MIN)
    }

    fn weigh_takers(&self, piece: &Piece, takers: &[&Step], way: usize) -> Route {
        let (sf, frame_ms) =
            (SpreadingFactor::ALL[way], |sf| airtime_ms(sf, piece.bytes.len() + OVERHEAD_BYTES));
        let overhears = |from: &Step, to| {
            self.atlas
                .link(from.relay, to)
                .map_or(0.0, |link| self.atlas.chance_over(link, Sf7, self.neighbours.weather_db()))
        };
        let (mut unheard, mut answered, mut cost_ms) = (1.0, 0.0, self.price * frame_ms(sf));
        for (place, taker) in takers.iter().enumerate() {
            let takes = unheard * taker.chances[way].1;
            let is_overheard = overhears(taker, self.site);
            let forks = takers[place + 1..].iter().map(|later| {
                later.chances[way].1 * (1.0 - overhears(taker, later.relay.into())) * later.price * FORK_HOPS
            });
            let needless_ms = self.price * frame_ms(sf) + taker.price * airtime_ms(Sf7, ACK_FRAME_BYTES);
            // The chance of a needless retry is taken against that of hearing the answer to it.
            cost_ms += takes * (taker.cost_ms + forks.sum::<f32>() * frame_ms(Sf7));
            cost_ms += takes * (1.0 - is_overheard) * needless_ms / (0.3 + 0.7 * is_overheard);
            answered += takes * is_overheard;
            unheard *= 1.0 - taker.chances[way].1;
        }
        let hop = Hop::Any(takers.iter().map(|taker| taker.relay).collect());
        Route {
            hop,
            sf,
            ack_sf: Sf7,
            channel: None,
            chance: answered,
            cost_ms: (cost_ms + unheard * DELAY_MS) / (1.0 - unheard),
        }
    }
}
