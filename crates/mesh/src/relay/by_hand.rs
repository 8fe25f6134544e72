//! A relay's part in bringing texts by hand. It hands out to a village what is bound for the market, and passes on
//! travellers' word of what they brought.

use alloc::collections::BTreeMap;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::airtime::Scarcity;
use crate::hop::{Held, Parked};
use crate::route::Journey;
use crate::wire::{Manifest, Piece};

/// A journey that nobody has made for this long is not waited for.
const TRAVEL_GAP_MAX: Duration = Duration::from_secs(3600);
/// How long a mark is not passed on again.
const LISTED_MEMORY: Duration = Duration::from_secs(900);
/// An errand is not handed out. It waits for its reader to come home, as most do within this.
const ERRAND_PARKING: Duration = Duration::from_secs(3 * 3600);

/// The last word of each journey, and how busy the relays were that it came by. Two entries a village at most.
#[derive(Default)]
pub struct Travel(BTreeMap<Journey, (Time, Scarcity)>);

impl Travel {
    pub fn is_on(&self, now: Time) -> bool {
        self.0.values().any(|&(at, scarcity)| now.since(at) < TRAVEL_GAP_MAX && Parked::is_worth_it(scarcity))
    }
}

impl Relay {
    /// For every piece that is heard. A word goes on with this relay's scarcity in it, and
    /// without what an earlier traveller has listed.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &mut Piece, is_first_hand: bool) {
        let Some(made) = Journey::of_word(&self.core.atlas, word) else { return };
        let is_fresh = self.core.hear_traveller(now, word).is_some();
        let mut manifest = Manifest::parse(&word.bytes);
        manifest.scarcity = manifest.scarcity.max(self.scarcity_at(now));
        self.travel.0.insert(made, (now, manifest.scarcity));
        manifest.marks.retain(|&mark| {
            self.core.seen.insert(now, mark.name(made.village), LISTED_MEMORY) || !(is_first_hand && is_fresh)
        });
        word.bytes = manifest.emit();
    }

    /// An errand that is sent anew takes the place of one that is parked. Word that its reader has gone home does not come
    /// this way, and the new one may know better.
    pub(super) fn drop_parked_errand(&mut self, gist: u64) {
        self.core
            .custody
            .let_go(|held| held.gist == gist && held.urgency == Urgency::Errand && held.parked.is_some());
    }

    /// Says a piece for the market to a village that is on its way there, and parks it.
    pub(super) fn hand_out(&mut self, now: Time, held: &mut Held) {
        self.redirect(now, held);
        let atlas = &self.core.atlas;
        let journeys =
            atlas.parish(self.id).iter().filter_map(|&it| Journey::of_piece(atlas, it, &held.piece));
        let ways = journeys.filter_map(|journey| Some((journey, *self.travel.0.get(&journey)?)));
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
            held.handicap = self.handicap(&held.piece);
            self.core.hold(now, Held { is_for_earshot: true, parked: None, ..held.clone() });
        }
    }
}
