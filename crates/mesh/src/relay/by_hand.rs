//! A relay's part in bringing texts by hand. It offers a far village what is bound for the market, and passes on
//! travellers' word of what they brought.

use alloc::collections::BTreeMap;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::airtime::Scarcity;
use crate::hop::{Held, Parked};
use crate::route::Journey;
use crate::wire::{Manifest, Mark, Piece};

/// A journey that nobody has made for this long is not waited for.
const TRAVEL_GAP_MAX: Duration = Duration::from_secs(3600);
/// An errand is not handed out. It waits for its reader to come home, as most do within this.
const ERRAND_PARKING: Duration = Duration::from_secs(3 * 3600);
/// About as long as a text is parked.
const BROUGHT_MEMORY: Duration = Duration::from_secs(900);
/// Several times what a market's travellers bring in that time.
const BROUGHT_MAX: usize = 4096;

#[derive(Default)]
pub struct Travel {
    /// The last word of each journey, and how busy the relays were that it came by. Two entries a village at most.
    ways: BTreeMap<Journey, (Time, Scarcity)>,
    brought: BTreeMap<(Journey, Mark), Time>,
}

impl Relay {
    /// For every piece that is heard. A word leaves with only what no earlier traveller has listed.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &mut Piece, is_first_hand: bool) {
        let Some(made) = Journey::of_word(&self.core.atlas, word) else { return };
        let is_fresh = self.core.hear_traveller(now, word).is_some();
        let mut manifest = Manifest::parse(&word.bytes);
        manifest.scarcity = manifest.scarcity.max(self.scarcity_at(now));
        let Travel { ways, brought } = &mut self.travel;
        ways.insert(made, (now, manifest.scarcity));
        brought.retain(|_, at| now.since(*at) < BROUGHT_MEMORY);
        manifest.marks.retain(|&mark| {
            let is_news = brought.len() >= BROUGHT_MAX || *brought.entry((made, mark)).or_insert(now) == now;
            is_news || !(is_first_hand && is_fresh)
        });
        word.bytes = manifest.emit();
    }

    /// Whether a handset has given up on travellers only because it missed the word of one.
    pub(super) fn was_brought(&self, now: Time, held: &Held) -> bool {
        let Some(home) = held.piece.to.home(&self.core.atlas).filter(|_| held.piece.is_handed_out) else {
            return false;
        };
        let journey = Journey { village: self.core.atlas.village(home.spot), is_homeward: true };
        let at = self.travel.brought.get(&(journey, Mark::of(held.gist)));
        held.urgency == Urgency::Text && at.is_some_and(|&at| now.since(at) < BROUGHT_MEMORY)
    }

    /// Says a piece for the market to a village that is on its way there, and parks it.
    pub(super) fn offer(&mut self, now: Time, held: &mut Held) {
        self.redirect(now, held);
        let atlas = &self.core.atlas;
        let journeys =
            atlas.parish(self.id).iter().filter_map(|&it| Journey::of_piece(atlas, it, &held.piece));
        let ways = journeys.filter_map(|journey| Some((journey, *self.travel.ways.get(&journey)?)));
        if let Some((journey, (at, scarcity))) = ways.max_by_key(|&(_, way)| way)
            && now.since(at) < TRAVEL_GAP_MAX
            && Parked::is_worth_it(scarcity)
            && !held.piece.is_handed_out
            && !atlas.markets.iter().any(|&market| atlas.chance(self.id, market, Sf7) > 0.5)
        {
            let parked = Parked::new(atlas, held.due, journey, scarcity);
            if held.urgency == Urgency::Errand {
                held.parked = Some(Parked { until: now + ERRAND_PARKING, ..parked });
                return;
            }
            (held.piece.is_handed_out, held.parked) = (true, Some(parked));
            self.core.hold(now, Held { is_for_earshot: true, parked: None, ..held.clone() });
        }
    }
}
