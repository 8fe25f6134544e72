//! A relay's part in bringing texts by hand. It hands out to a village what is bound for the market, and passes on
//! travellers' word of what they brought.

use alloc::collections::BTreeMap;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::Port;
use crate::airtime::Scarcity;
use crate::hop::{Held, Parked};
use crate::route::Journey;
use crate::wire::{End, Entry, Manifest, Piece};

/// A journey that nobody has made for this long is not waited for.
const TRAVEL_GAP_MAX: Duration = Duration::from_secs(3600);
const MARKET_DAY_MEMORY: Duration = Duration::from_secs(5400);
const MISSES_TO_BE_AWAY: u8 = 2;
/// How long a mark is not passed on again.
const LISTED_MEMORY: Duration = Duration::from_secs(900);
/// An errand is not handed out. It waits for its reader to come home, as most do within this.
const ERRAND_PARKING: Duration = Duration::from_secs(3 * 3600);

/// The last word of each journey, and how busy the relays were that it came by. Two entries a village at most.
#[derive(Default)]
pub struct Travel(BTreeMap<Journey, (Time, Scarcity)>);

impl Relay {
    pub(super) fn is_market_day(&self, now: Time) -> bool {
        self.core.shares.is_market_on(now)
            || self.travel.0.values().any(|&(at, _)| now.since(at) < MARKET_DAY_MEMORY)
    }

    /// A homecomer's news of what was brought to the market.
    pub(super) fn hear_news(&mut self, now: Time, roll: &Piece) {
        let (End::Around(place), None) = (roll.to, roll.as_of) else { return };
        let entries = Entry::parse(&roll.bytes);
        let market = self.core.atlas.nearest_market(place.spot);
        let Some(made) = market.and_then(|it| Journey::between(&self.core.atlas, it.spot, place.spot)) else {
            return;
        };
        if entries.iter().any(|entry| !entry.is_homeward()) {
            self.travel.0.entry(made).or_default().0 = now;
            self.core
                .custody
                .let_go(|held| held.piece.is_handed_out && entries.contains(&Entry::of(held.gist, false)));
        }
    }

    /// A reader who misses two tries is most likely at the market, and so is one who has missed another piece.
    pub(super) fn miss_on_market_day(&mut self, now: Time, held: &mut Held) {
        let End::Pocket(pocket, place) = held.piece.to else { return };
        let is_missed =
            |other: &Held| other.piece.to.pocket() == Some(pocket) && other.pocket_misses > MISSES_TO_BE_AWAY;
        if held.pocket_misses == 0
            && (held.piece.is_handed_out || self.core.custody.waiting.iter().any(is_missed))
        {
            held.pocket_misses = MISSES_TO_BE_AWAY;
        }
        let is_text = (held.piece.port, held.urgency) == (Port::Post, Urgency::Text);
        if is_text && !held.piece.is_handed_out && held.pocket_misses >= MISSES_TO_BE_AWAY - 1 {
            (held.piece.is_handed_out, held.pocket_misses) =
                (true, held.pocket_misses.max(MISSES_TO_BE_AWAY));
            let mut copy = Held { is_for_earshot: true, sendings: 0, ..held.clone() };
            copy.piece.to = End::Pocket(pocket, self.core.atlas.nearest_market(place.spot).unwrap_or(place));
            copy.put_off(now);
            self.core.hold(now, copy);
        }
    }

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
        let mut journeys =
            atlas.parish(self.id).iter().filter_map(|&it| Journey::of_piece(atlas, it, &held.piece));
        let ways = journeys.clone().filter_map(|journey| Some((journey, *self.travel.0.get(&journey)?)));
        let way = ways
            .max_by_key(|&(_, way)| way)
            .filter(|&(_, (at, scarcity))| now.since(at) < TRAVEL_GAP_MAX && Parked::is_worth_it(scarcity));
        let is_from_village =
            matches!(held.piece.from, End::Pocket(_, from) if !atlas.is_in_square(from.spot));
        let by_market = || {
            let villages = atlas.parish(self.id).iter().filter(|_| is_from_village);
            villages.filter_map(|&it| Journey::by_way_of_market(atlas, it, &held.piece)).next()
        };
        let in_trade = journeys.next().or_else(by_market).filter(|_| self.core.shares.is_market_on(now));
        let way = in_trade
            .map(|journey| (journey, Scarcity::from_level(Scarcity::BACKLOG_LONG)))
            .or(way.map(|(journey, (_, it))| (journey, it)));
        if let Some((journey, scarcity)) = way
            && !held.piece.is_handed_out
            && !atlas.markets.iter().any(|&market| atlas.chance(self.id, market, Sf7) > 0.5)
        {
            let parked = Parked::new(atlas, held.due, journey, scarcity);
            let for_market = held.piece.to;
            // It will have gone home by then, or be missed there.
            if let (Some(pocket), Some(home)) = (for_market.pocket(), for_market.home(atlas))
                && in_trade.is_some()
                && !self.whereabouts.is_told(pocket)
            {
                (held.piece.to, held.piece.as_of) = (End::Pocket(pocket, home), None);
            }
            if held.urgency == Urgency::Errand {
                held.parked = Some(Parked { until: now + ERRAND_PARKING, ..parked });
                return;
            }
            (held.piece.is_handed_out, held.parked) = (true, Some(parked));
            held.handicap = self.handicap(&held.piece);
            let piece = Piece { to: for_market, ..held.piece.clone() };
            self.core.hold(now, Held { piece, is_for_earshot: true, parked: None, ..held.clone() });
        }
    }
}
