//! A relay's part in bringing texts by hand. It hands out to a village what is bound for the market, and passes on
//! travellers' word of what they brought.

use alloc::collections::BTreeMap;

use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::Urgency;

use super::Relay;
use crate::airtime::Scarcity;
use crate::hop::{BAG_LIFE, Held, Parked};
use crate::route::Journey;
use crate::wire::{End, Entry, Manifest, Piece};

/// A journey that nobody has made for this long is not waited for.
const TRAVEL_GAP_MAX: Duration = Duration::from_secs(3600);
/// How long a mark is not passed on again.
const LISTED_MEMORY: Duration = Duration::from_secs(900);
/// An errand is not handed out. At a large market it waits for its reader to come home, as most do within this. A small
/// one gives the relays no rush to be spared, so there it waits only as long as a text would.
const ERRAND_PARKING: Duration = Duration::from_secs(3 * 3600);

/// When each journey was last made, and how busy the relays were that word of it came by. Two entries a village at most.
#[derive(Default)]
pub struct Travel(BTreeMap<Journey, (Time, Scarcity)>);

impl Travel {
    /// When each journey was last known to be made.
    pub fn journeys(&self) -> impl Iterator<Item = (Journey, Time)> {
        self.0.iter().map(|(&journey, &(at, _))| (journey, at))
    }
}

impl Relay {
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

    /// For every piece that is heard. A word goes on with this relay's scarcity in it, and
    /// without what an earlier traveller has listed.
    pub(super) fn hear_traveller(&mut self, now: Time, word: &mut Piece, is_first_hand: bool) {
        let Some(made) = Journey::of_word(&self.core.atlas, word) else { return };
        let is_fresh = self.core.hear_traveller(now, word).is_some();
        let mut manifest = Manifest::parse(&word.bytes);
        manifest.scarcity = manifest.scarcity.max(self.scarcity_at(now));
        // A word can lie in queues until the night, and is no sign that anyone is travelling then.
        let made_at = word.as_of.map_or(now, |it| it.time(&self.core.clock, now).min(now));
        let (at, scarcity) = self.travel.0.entry(made).or_default();
        (*at, *scarcity) = (made_at.max(*at), manifest.scarcity);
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

    /// Says a piece to a village that is on its way to market, and parks it.
    pub(super) fn hand_out(&mut self, now: Time, held: &mut Held) {
        self.redirect(now, held);
        let atlas = &self.core.atlas;
        if held.piece.is_handed_out
            || atlas.markets.iter().any(|&market| atlas.chance(self.id, market, Sf7) > 0.5)
        {
            return;
        }
        let in_trade = self.journey_in_trade(now, &held.piece);
        let jammed = in_trade.map(|journey| (journey, Scarcity::from_level(Scarcity::BACKLOG_LONG)));
        let Some((journey, scarcity)) = jammed.or_else(|| self.journey_by_word(now, &held.piece)) else {
            return;
        };
        let (parked, to) = (Parked::new(atlas, held.due, journey, scarcity), held.piece.to);
        // When its parking ends, a reader who sent no word is best looked for at home.
        if let (Some(pocket), Some(home)) = (to.pocket(), to.home(atlas))
            && in_trade.is_some()
            && !self.whereabouts.is_told(pocket)
        {
            (held.piece.to, held.piece.as_of) = (End::Pocket(pocket, home), None);
        }
        if held.urgency == Urgency::Errand {
            let until = if atlas.has_travellers() { now + ERRAND_PARKING } else { parked.until };
            held.parked = Some(Parked { until, ..parked });
        } else {
            (held.piece.is_handed_out, held.parked) = (true, Some(parked));
            held.handicap = self.handicap(&held.piece);
            self.say_to_village(now, held, to);
        }
    }

    /// On a narrow band the square has no room for what travellers would bring, and the piece only waits.
    pub(super) fn say_to_village(&mut self, now: Time, held: &Held, to: End) {
        if self.core.atlas.charter().band.is_narrow() {
            return;
        }
        let piece = Piece { to, ..held.piece.clone() };
        self.core.hold(
            now,
            Held { piece, is_for_earshot: true, parked: None, sendings: 0, route: None, ..held.clone() },
        );
    }

    /// A relay that trade has kept silent would hand out at night what nobody will take anywhere. It still has the pieces.
    pub(super) fn drop_late_hand_outs(&mut self, now: Time) {
        if !self.core.shares.is_market_on(now) {
            let is_late = |held: &Held| {
                held.is_for_earshot && held.piece.is_handed_out && now.since(held.since) > BAG_LIFE
            };
            self.core.custody.waiting.retain(|held| !is_late(held));
        }
    }

    /// A journey that would bring the piece, and that word has lately come of by way of busy relays.
    fn journey_by_word(&self, now: Time, piece: &Piece) -> Option<(Journey, Scarcity)> {
        let atlas = &self.core.atlas;
        let journeys = atlas.parish(self.id).iter().filter_map(|&it| Journey::of_piece(atlas, it, piece));
        let ways = journeys.filter_map(|journey| Some((journey, *self.travel.0.get(&journey)?)));
        let (journey, (at, scarcity)) = ways.max_by_key(|&(_, way)| way)?;
        (now.since(at) < TRAVEL_GAP_MAX && Parked::is_worth_it(scarcity)).then_some((journey, scarcity))
    }
}
