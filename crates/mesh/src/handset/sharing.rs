//! Mail that its reader does not answer is *shared* with the reader's village. Every villager who hears it keeps a copy in its
//! [bag](super::bag). At home, those nearer to the reader also forward it: each has a turn, and the first suppresses the rest.

use core::ops::Range;

use harrow_base::radio::Heard;
use harrow_base::radio::SpreadingFactor::Sf7;
use harrow_base::{Duration, Time};
use harrow_charter::{SiteId, Urgency};
use rand::Rng;

use super::bag::Fate;
use super::{Handset, Name};
use crate::channels::COMMON;
use crate::hop::{Held, Lodging};
use crate::parameters::carrying::{OUTSKIRTS_BRINGERS, TASK_LIFE};
use crate::parameters::forwarding::{
    CANDIDATES, DIRECT_CHANCE_MIN, FAINT_MARGIN_DB, HELPED_CHANCE_MIN, SLOT, SLOTS_AHEAD, SLOTS_FIRST,
    SURE_CHANCE,
};
use crate::wire::{End, Hop, Piece, Place, Receipt, Sharing, Speaker};

/// Where a piece is tried before any relay is, how often on its reader alone, and how often in all.
#[derive(Clone, Copy)]
pub struct Tries {
    pub place: Place,
    pub alone: u8,
    pub all: u8,
}

impl Tries {
    pub fn alone(place: Place, all: u8) -> Self {
        Self { place, alone: all, all }
    }
}

impl Handset {
    /// Whether this end lives in the same village as this handset.
    pub(super) fn is_neighbour(&self, end: End) -> bool {
        self.village.is_some() && end.village(&self.core.atlas) == self.village
    }

    /// The tries of mail whose reader is thought to be at `place`, where it may have been heard lately.
    pub(super) fn tries_of_mail(
        &self,
        now: Time,
        held: &Held,
        place: Place,
        was_heard: bool,
    ) -> Option<Tries> {
        let (atlas, here) = (&self.core.atlas, self.locator.place());
        let chance = atlas.chance(here.spot, place.spot, place.sf);
        let is_near = chance >= DIRECT_CHANCE_MIN;
        let is_helper = held.lodging == Lodging::Elsewhere;
        let (place, alone, all) = if self.was_in_crowd(now)
            && !(is_helper && held.piece.to.is_of_market_town(atlas))
        {
            let is_here = was_heard && is_near || self.is_reader_here(held);
            // A neighbour may be paying unheard. One who is trading would not hear that a stranger's village keeps the piece.
            let is_unconfirmed =
                held.lodging == Lodging::None && (self.is_neighbour(held.piece.to) || !self.is_trading);
            match held.urgency {
                _ if is_helper => (here, 0, 2),
                Urgency::Errand => (here, 3, if is_here { 3 } else { 1 }),
                _ if self.presence.keeps_stall(held.piece.to) => (here, 4, 4),
                _ if self.is_beyond_square(held.piece.to) => (here, 0, 3),
                _ if self.was_reader_heard(held) => (here, 1, 6),
                _ if is_here => (here, 1, if held.own { 4 } else { 2 }),
                _ => (here, 0, if is_unconfirmed { 3 } else { 1 + u8::from(held.lodging == Lodging::None) }),
            }
        } else if is_helper {
            (if is_near { place } else { here }, 0, 1 + u8::from(here.spot == place.spot))
        } else if chance >= SURE_CHANCE && held.own {
            (place, 2, 3)
        } else if chance >= HELPED_CHANCE_MIN || atlas.village(place.spot) == atlas.village(here.spot) {
            let alone = u8::from(is_near && held.own);
            (place, alone, alone + if held.lodging == Lodging::None || held.own { 2 } else { 1 })
        } else {
            // Nobody answers, and one frame that collided would leave it with no traveller. The square drowns half of a town's.
            let all = if self.end().is_of_market_town(atlas) { 4 } else { 2 };
            self.goes_by_market(now, held).then_some((here, 0, all))?
        };
        Some(Tries { place, alone, all })
    }

    /// Whether a piece's reader is likely to be in the square. One for whom it was brought was not at home.
    pub(super) fn is_reader_here(&self, held: &Held) -> bool {
        self.was_reader_heard(held) || !held.own && self.is_neighbour(held.piece.to)
    }

    /// Whether it has been heard in the square lately, or lives beside it.
    pub(super) fn was_reader_heard(&self, held: &Held) -> bool {
        held.piece.to.is_of_market_town(&self.core.atlas) || self.presence.has(held.piece.to)
    }

    /// Whether this end lives in the market's town, but too far out to hear the square well, and has not been heard there.
    pub(super) fn is_beyond_square(&self, end: End) -> bool {
        let atlas = &self.core.atlas;
        let is_far = |(square, home): (SiteId, Place)| atlas.chance(square, home.spot, Sf7) < SURE_CHANCE;
        end.is_of_market_town(atlas)
            && !self.presence.has(end)
            && self.square().zip(end.home(atlas)).is_some_and(is_far)
    }

    /// What a direct try asks of those who overhear it. A copy that is kept must be called back once the piece is delivered,
    /// so none is asked for while the reader is likely to answer.
    pub(super) fn sharing_of(&self, now: Time, held: &Held, tries: Tries) -> Sharing {
        let is_of_town = held.piece.to.is_of_market_town(&self.core.atlas);
        let is_in_slot = self.corner_for(now, held).is_some();
        match held.piece.sharing {
            _ if is_of_town && is_in_slot && held.own => Sharing::None,
            Sharing::Keep if !held.own && (self.is_neighbour(held.piece.to) || is_of_town) => Sharing::Keep,
            Sharing::None if held.pocket_misses < tries.alone => Sharing::None,
            _ if is_of_town && self.was_in_crowd(now) => Sharing::Forward,
            _ if tries.place == self.locator.place() && self.goes_by_market(now, held) => Sharing::Carry,
            _ if !is_in_slot && held.pocket_misses + 1 < tries.all => Sharing::Forward,
            _ if held.lodging == Lodging::Elsewhere && held.pocket_misses == 0 => Sharing::Forward,
            _ if self.core.jams.is_market_on(now) => Sharing::Carry,
            _ => Sharing::Keep,
        }
    }

    /// The village whose handsets are to keep a piece that is shared here.
    pub(super) fn keepers_of(&self, now: Time, held: &Held) -> Option<SiteId> {
        let is_for_travellers = held.piece.sharing == Sharing::Carry && self.goes_by_market(now, held);
        if is_for_travellers { self.village } else { held.piece.to.village(&self.core.atlas) }
    }

    /// Someone else has shared a piece, perhaps in this village's time slot at a market.
    pub(super) fn hear_shared(
        &mut self,
        now: Time,
        speaker: Speaker,
        receipt: Receipt,
        heard: Heard,
        (hop, mut piece): (Hop, Piece),
    ) {
        let (atlas, here) = (self.core.atlas.clone(), self.locator.place().spot);
        let (Some(reader), Some(home)) = (piece.to.pocket(), piece.to.home(&atlas)) else { return };
        (piece.to, piece.as_of) = (End::Pocket(reader, home), None);
        piece.avoid.clear();
        let (copy, is_in_slot) = (Held::new(now, piece), heard.tuning.channel != COMMON);
        let is_faint = heard.snr_db < heard.tuning.sf.snr_floor_db() + FAINT_MARGIN_DB;
        let (digest, is_for_us) = (copy.digest(), self.is_neighbour(copy.piece.to));
        let helps = atlas.relay_at(speaker.site()).filter(|_| hop == Hop::Pocket);
        let chance_from = |site| atlas.chance(site, home.spot, Sf7);
        let is_tried = is_in_slot || speaker.site() == home.spot;
        // The survey may be wrong about the speaker's link. So its last try is passed on from any other spot that may reach the reader.
        let is_bridge = || match copy.piece.sharing {
            Sharing::Carry
                if helps.is_none() && speaker.site() != here && chance_from(here) > DIRECT_CHANCE_MIN =>
            {
                true
            }
            _ => {
                chance_from(speaker.site()) < DIRECT_CHANCE_MIN
                    && chance_from(here) > 2.0 * chance_from(speaker.site()) + HELPED_CHANCE_MIN
            }
        };
        let is_nearer = !is_tried && (here == home.spot || is_bridge());
        if !is_nearer {
            self.core.custody.waiting.retain(|held| held.own || held.sendings > 0 || held.digest() != digest);
        }
        if speaker.site() == home.spot {
            self.core.custody.lodge(digest);
        }
        // The town's outskirts need no traveller, since some who hear them are in earshot of the square.
        let is_for_square = copy.piece.sharing == Sharing::Carry && !is_for_us && !is_in_slot;
        if is_for_square && self.was_in_crowd(now) && self.is_beyond_square(copy.piece.from) {
            if self.is_among(OUTSKIRTS_BRINGERS[usize::from(is_faint)]) {
                let piece = Piece { sharing: Sharing::Keep, ..copy.piece };
                self.forward(now, now..now + TASK_LIFE, Held::new(now, piece));
            }
            return;
        }
        if !self.echoes.may_give()
            || !(is_for_us || self.is_neighbour(copy.piece.from) && self.square().is_none())
        {
            return;
        }
        let fate = self.bag.fate(now, digest);
        if fate != Some(Fate::Done) && copy.piece.sharing >= Sharing::Keep {
            self.bag.keep(now, self.journey.stop, &copy.piece, digest, self.core.dice.random());
        }
        if is_tried {
            self.bag.note(digest, Fate::Tried(now));
        }
        if is_in_slot {
            // One from another village lets go of the piece on hearing that it is kept.
            let is_stranger = !self.is_neighbour(End::Pocket(speaker.pocket().unwrap_or(reader), home));
            if fate == Some(Fate::Done) || is_stranger {
                self.confirm(now, u8::from(fate.is_some() && is_stranger), digest);
            }
        } else if let Some(wait) = self.turn_to_help(home, receipt.0.into(), is_faint) {
            if fate == Some(Fate::Done) {
                self.report(now, wait, self.village_end(), &[], &[digest]);
                self.report(now, wait, helps.map(End::Relay), &[], &[digest]);
            } else if fate.is_none() && is_for_us && is_nearer && !(self.is_trading && self.was_in_crowd(now))
            {
                self.forward(
                    now,
                    now + wait..now + TASK_LIFE,
                    Held { lodging: Lodging::Elsewhere, helps, ..copy },
                );
            }
        }
    }

    /// How long this handset leaves a piece for this place to the other candidates, if it is one. Their order turns with `salt`.
    pub(super) fn turn_to_help(&self, place: Place, salt: u32, is_faint: bool) -> Option<Duration> {
        let Name::Household(id) = self.name else { return None };
        let (crowds, here) = (&self.core.atlas.crowds, self.locator.place().spot);
        let turn =
            crowds.rank(id).wrapping_add(salt) % crowds.residents(self.core.atlas.home(id).spot).max(1);
        let first = if here == place.spot { SLOTS_FIRST } else { SLOTS_FIRST + SLOTS_AHEAD };
        (turn < CANDIDATES[usize::from(is_faint)]).then(|| SLOT * (first + turn))
    }

    /// Takes on the delivery of another's piece, for this span.
    pub(super) fn forward(&mut self, now: Time, span: Range<Time>, mut copy: Held) {
        if !self.core.custody.holds(copy.gist) {
            copy.put_off(span.start);
            self.core.hold(now, Held { stale: span.end, ..copy });
        }
    }

    /// Its reader has acked a piece that others have copies of.
    pub(super) fn tell_of_delivery(&mut self, now: Time, held: &Held) {
        let (done, is_in_square) = ([held.digest()], self.is_text_in_market(now, held));
        let theirs = held.piece.to.home(&self.core.atlas).filter(|_| !self.is_neighbour(held.piece.to));
        if let Some(home) = theirs {
            self.report(now, Duration::ZERO, Some(End::Around(home)), &[], &done);
        }
        if theirs.is_none() || !held.own {
            self.bag.note(done[0], Fate::Done);
            self.report(now, Duration::ZERO, self.village_end(), &[], &done);
        }
        self.report(now, Duration::ZERO, held.helps.filter(|_| !is_in_square).map(End::Relay), &[], &done);
    }
}
