//! A relay's part in carrying mail without relays. It tells the valley that a market is on, shares its last hops with the
//! reader's neighbours, and lets go of what they have delivered.

use harrow_base::Time;
use harrow_base::radio::Heard;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_charter::Link;

use super::Relay;
use crate::Port;
use crate::atlas::USEFUL_DB_MIN;
use crate::channels::COMMON;
use crate::hop::{Held, Lodging};
use crate::parameters::backpressure::{VISITOR_MARGIN_DB, WAIT_MAX};
use crate::parameters::forwarding::{DIRECT_CHANCE_MIN, SURE_CHANCE};
use crate::route::Route;
use crate::wire::{Digest, End, Hop, Opened, Piece, Pocket, Sharing, Summary};

impl Relay {
    pub(super) fn hear_villager(&mut self, now: Time, heard: Heard, frame: &Opened) {
        let atlas = self.core.atlas.clone();
        let speaker @ End::Pocket(Pocket::Handset(id), place) = frame.body.speakers_end(frame.speaker) else {
            return;
        };
        if atlas.markets.contains(&place.spot)
            && !speaker.is_of_market_town(&atlas)
            && self.is_louder_than_from_home(speaker, heard)
            && self.visitors.hear(now, id)
        {
            self.core.jams.note_market(now, self.visitors.is_large(), self.visitors.is_full());
        }
        let is_batch = |(_, piece): &(Hop, Piece)| piece.is_submission();
        if atlas.markets.contains(&place.spot) && frame.body.pieces.iter().any(is_batch) {
            self.visitors.hear_batch(now);
        }
        for (hop, piece) in frame.body.pieces.iter().filter(|(_, piece)| piece.port == Port::Post) {
            if *hop == Hop::All
                && let Ok(Summary::Report { tried, done }) = Summary::parse(&piece.bytes)
            {
                self.core.custody.let_go(|held| held.piece.is_mail() && done.contains(&held.digest()));
                if piece.to == End::Relay(self.id) && self.core.jams.is_market_on(now) {
                    tried.into_iter().for_each(|digest| self.core.custody.lodge(digest));
                }
            } else if piece.sharing == Sharing::Carry
                && piece.to.home(&atlas) == Some(place)
                && self.core.jams.is_market_on(now)
                && !piece.to.is_of_market_town(&atlas)
            {
                // The reader's next-door neighbours have it. If they do not deliver it now, they will when the reader is back.
                self.core.custody.lodge(Digest::of(piece, piece.gist()));
            }
        }
    }

    /// Where the survey is wrong, dozens in the next village take themselves to be in the square. By their word alone, a market
    /// would never close.
    fn is_louder_than_from_home(&self, speaker: End, heard: Heard) -> bool {
        let link = speaker.home(&self.core.atlas).and_then(|home| self.core.atlas.link(home.spot, self.id));
        heard.snr_db > link.map_or(USEFUL_DB_MIN, |link| link.snr_db) + VISITOR_MARGIN_DB
    }

    /// Whether a reader who is not found at home is taken to be on a visit to a market, and waited for.
    pub(super) fn may_be_shopping(&self, now: Time, held: &Held) -> bool {
        self.core.market_holds(now, held) && !held.piece.to.is_of_market_town(&self.core.atlas)
    }

    /// Whether a piece is left to its reader's neighbours until the reader is heard, or the market is over.
    pub(super) fn awaits_homecoming(&self, now: Time, held: &Held) -> bool {
        held.lodging == Lodging::WithNeighbours
            && self.may_be_shopping(now, held)
            && now.since(held.since) < WAIT_MAX
    }

    /// Asks for the help of the reader's neighbours, where that may save a relay a sending. It costs them a few frames on
    /// the common channel, even if none is needed.
    pub(super) fn share(&self, now: Time, held: &mut Held, route: Route) -> Route {
        let (atlas, to) = (&self.core.atlas, held.piece.to);
        held.piece.sharing = Sharing::None;
        let End::Pocket(_, place) = to else { return route };
        let is_market_on = self.core.jams.is_market_on(now);
        if !held.piece.is_mail() || to.home(atlas) != Some(place) {
            return route;
        }
        match route.hop {
            Hop::Pocket if held.pocket_misses > 0 && self.may_be_shopping(now, held) => {
                held.piece.sharing = Sharing::Carry
            }
            Hop::Pocket => {
                let is_sure =
                    held.pocket_misses == 0 && atlas.chance(self.id, place.spot, route.sf) >= SURE_CHANCE;
                if !is_sure || self.may_be_shopping(now, held) {
                    held.piece.sharing = Sharing::Forward;
                }
            }
            // The next relay takes the piece in any case, and lets go of it if the village has delivered it.
            Hop::Relay { near, .. }
                if route.sf == Sf7 && !(is_market_on && atlas.market_drowns(self.id, near)) =>
            {
                let may_hear = |link: &Link| {
                    Some(atlas.village(link.to)) == to.village(atlas)
                        && atlas.crowds.any_hears(link.to, atlas.chance_over(link, Sf7, 0.0))
                            >= DIRECT_CHANCE_MIN
                };
                if atlas.spot_links(self.id.into()).iter().any(may_hear) {
                    held.piece.sharing = Sharing::Forward;
                    return Route { channel: Some(COMMON), ..route };
                }
            }
            _ => {}
        }
        route
    }
}
