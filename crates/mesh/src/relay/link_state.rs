//! Link-state flooding. A relay advertises its links that are not as surveyed, and routes by an atlas of its own that has
//! every advertisement in it. An advertisement is flooded only within a radius, so its cost does not grow with the network.
//! Further off the survey stands, and a piece's way is put right as it gets there (fisheye routing).

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::radio::SpreadingFactor::{self, Sf7};
use harrow_base::radio::Tuning;
use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{RelayId, Urgency};
use rand::Rng;

use super::Relay;
use super::measurements::Measurements;
use crate::airtime::{Allowance, Scarcity};
use crate::hop::{Core, Draft};
use crate::parameters::link_state::*;
use crate::wire::{Advertisement, End, Hop, Levels, Piece, STAMP_CYCLE};
use crate::{Atlas, Port};

pub struct LinkState {
    pub measurements: Measurements,
    secret: Secret,
    /// This relay's own links, as its atlas has them.
    applied: Levels,
    /// Each relay's latest advertisement, this one's included, and when it was made by this relay's clock.
    database: BTreeMap<RelayId, (Advertisement, Time)>,
    floods: BTreeMap<RelayId, Flood>,
    is_changed: bool,
    review_at: Time,
    advertise_from: Time,
}

/// An advertisement that this relay may yet send.
struct Flood {
    /// For each neighbour that is further from its origin, the chance that it lacks it.
    lacking: Vec<(RelayId, f32)>,
    due: Time,
    /// It is this relay's own and has not been sent, so it goes whatever the atlas says.
    is_new: bool,
}

impl Flood {
    fn note_sent(&mut self, atlas: &Atlas, speaker: RelayId, sf: SpreadingFactor) {
        for (relay, chance) in &mut self.lacking {
            *chance *= if *relay == speaker { 0.0 } else { 1.0 - atlas.chance(speaker, *relay, sf) };
        }
    }

    /// The best spreading factor, and how many relays it would newly reach for the airtime of a frame at SF7.
    fn gain(&self, atlas: &Atlas, this: RelayId) -> (SpreadingFactor, f32) {
        let gain = |sf: SpreadingFactor| {
            let reached = self.lacking.iter().map(|&(relay, chance)| chance * atlas.chance(this, relay, sf));
            (sf, reached.sum::<f32>() * Sf7.symbol_time().div_duration_f32(sf.symbol_time()))
        };
        SpreadingFactor::ALL.map(gain).into_iter().fold((Sf7, 0.0), |a, b| if b.1 > a.1 { b } else { a })
    }
}

impl LinkState {
    pub fn new(core: &mut Core, id: RelayId, secret: Secret, now: Time) -> Self {
        Self {
            measurements: Measurements::new(id),
            secret,
            applied: Levels::new(),
            database: BTreeMap::new(),
            floods: BTreeMap::new(),
            is_changed: false,
            review_at: now,
            // Until it can tell which links are silent, its advertisement from before a restart is the better one.
            advertise_from: now
                + REVIEW_INTERVAL * UNHEARD_REVIEWS.into()
                + core.jitter(ADVERTISING_INTERVAL_MIN),
        }
    }

    /// The relay has been given a new atlas.
    pub fn apply_again(&mut self) {
        (self.is_changed, self.review_at) = (true, Time::ZERO);
    }

    pub fn dues(&self) -> impl Iterator<Item = Time> {
        self.floods.values().map(|flood| flood.due).chain([self.review_at])
    }
}

impl Relay {
    pub(super) fn hear_advertisement(
        &mut self,
        now: Time,
        speaker: RelayId,
        sf: SpreadingFactor,
        piece: &Piece,
    ) -> Option<()> {
        let End::Relay(origin) = piece.from else { return None };
        let heard = Advertisement::parse(&self.core.atlas, &piece.bytes).ok()?;
        let known = self.links.database.get(&origin);
        if known.is_none_or(|(known, _)| *known != heard) {
            let made_at = self.core.clock.reading(heard.date());
            let is_news = origin != self.id
                && made_at < now + STAMP_CYCLE
                && now.since(made_at) < ADVERTISING_INTERVAL_MIN
                && known.is_none_or(|&(_, at)| made_at.since(at) >= ADVERTISING_INTERVAL_MIN / 2);
            (is_news && heard.is_signed_by(&self.core.atlas, origin)).then_some(())?;
            self.links.is_changed |= known.is_none_or(|(known, _)| known.levels != heard.levels);
            self.links.database.insert(origin, (heard, made_at));
            self.start_flood(now, origin, Some((speaker, sf)));
        } else {
            self.links.floods.get_mut(&origin)?.note_sent(&self.core.atlas, speaker, sf);
        }
        Some(())
    }

    fn start_flood(&mut self, now: Time, origin: RelayId, heard: Option<(RelayId, SpreadingFactor)>) {
        let atlas = &self.core.atlas;
        let km = |relay: RelayId| atlas.charter().survey.km(origin.into(), relay.into());
        let neighbours = atlas.relay_links(self.id.into()).iter().map(|link| RelayId(link.to.0));
        let further = neighbours.filter(|&relay| (km(self.id)..=FLOOD_RADIUS_KM).contains(&km(relay)));
        let mut flood =
            Flood { lacking: further.map(|relay| (relay, 1.0)).collect(), due: now, is_new: heard.is_none() };
        if let Some((speaker, sf)) = heard {
            flood.note_sent(atlas, speaker, sf);
            let delay = FLOOD_DELAY.div_f32(1.0 + flood.gain(atlas, self.id).1);
            flood.due += delay + self.core.jitter(delay / 8);
        }
        self.core.wake_at(flood.due);
        self.links.floods.insert(origin, flood);
    }

    pub(super) fn review_links(&mut self, now: Time) {
        if now < self.links.review_at {
            return;
        }
        let (links, Core { atlas, shares, clock, neighbours, .. }) = (&mut self.links, &mut self.core);
        links.review_at = now + REVIEW_INTERVAL;
        let levels = links.measurements.review(atlas, shares.is_market_on(now));
        let silent = levels.iter().filter(|it| it.1.is_none()).filter_map(|it| atlas.relay_at(*it.0));
        silent.for_each(|relay| neighbours.note_silent(atlas, relay, self.id));
        let count = links.database.len();
        links.database.retain(|_, (_, made_at)| now.since(*made_at) < ADVERTISEMENT_LIFE);
        if core::mem::take(&mut links.is_changed)
            || links.database.len() < count
            || links.measurements.change(atlas, &links.applied, &levels) >= CHANGE_TO_APPLY
        {
            links.applied.clone_from(&levels);
            // A neighbour that is heard now was only cut off when it said that it does not hear this relay.
            let mut others =
                BTreeMap::from_iter(links.database.iter().map(|(&relay, it)| (relay, it.0.levels.clone())));
            for (_, levels) in
                others.iter_mut().filter(|it| links.measurements.mean_db((*it.0).into()).is_some())
            {
                levels.retain(|&site, level| site != self.id.into() || level.is_some());
            }
            let others = others.iter().map(|(&relay, levels)| (relay, levels));
            *atlas = Arc::new(Atlas::measured(atlas, &others.chain([(self.id, &levels)]).collect()));
        }

        let none = Levels::new();
        let last = links.database.get(&self.id);
        let (advertised, age) = last.map_or((&none, Duration::ZERO), |(it, at)| (&it.levels, now.since(*at)));
        let is_due = links.measurements.change(atlas, advertised, &levels) >= CHANGE_TO_ADVERTISE
            || age >= REFRESH_INTERVAL;
        if is_due && now >= links.advertise_from && self.scarcity.level() < Scarcity::BUSY {
            links.advertise_from = now + ADVERTISING_INTERVAL_MIN;
            let advertisement = Advertisement::new(atlas, clock.date(now), levels, &links.secret);
            links.database.insert(self.id, (advertisement, now));
            self.start_flood(now, self.id, None);
        }
    }

    /// It is sent at a turn on which the relay has nothing else to say. A busy relay leaves a flood to the others.
    pub(super) fn draft_advertisement(&mut self, now: Time, allowance: Allowance) -> Option<Draft> {
        let (atlas, is_busy) = (&self.core.atlas, self.scarcity.level() >= Scarcity::BUSY);
        self.links.floods.retain(|_, it| {
            now < it.due || it.is_new || !is_busy && it.gain(atlas, self.id).1 >= FLOOD_GAIN_MIN
        });
        let (&origin, flood) = self.links.floods.iter_mut().find(|(_, flood)| flood.due <= now)?;
        let (sf, _) = flood.gain(atlas, self.id);
        flood.note_sent(atlas, self.id, sf);
        (flood.due, flood.is_new) = (now + FLOOD_DELAY, false);

        let bytes = self.links.database.get(&origin)?.0.emit();
        let piece = Piece::new(Port::Post, Urgency::Errand, End::Relay(origin), End::Nearby, bytes);
        let channel = self.core.dice.random_range(self.trunks.clone());
        let mut draft = self.empty_draft(Tuning { channel, sf });
        draft.body.pieces.push((Hop::All, piece));
        draft.fits(atlas, allowance.of(Urgency::Payment) / 2).then_some(draft)
    }
}
