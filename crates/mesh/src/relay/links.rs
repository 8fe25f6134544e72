//! A relay measures its links, *advertises* those that are not as surveyed, and routes by an atlas of its own that has
//! its own and its neighbours' corrections in it. An advertisement goes one loud hop, so its cost does not grow with the
//! network. Further off the survey stands, and a piece's way is put right as it gets there (fisheye routing).
//!
//! It is believed for a day, and any member can speak in a relay's name. So it ends in a code for each hearer, which only
//! those two can make.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use harrow_base::radio::{Heard, SpreadingFactor, Tuning};
use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, SiteId, Urgency};
use rand::Rng;

use super::Relay;
use crate::airtime::Allowance;
use crate::hop::Draft;
use crate::route::{Estimate, MISPLACED_DB};
use crate::wire::{Advertisement, End, Hop, Opened, Piece, STAMP_CYCLE, Speaker};
use crate::{Atlas, Port};

/// How often the atlas is brought up to date.
const REVIEW_GAP: Duration = Duration::from_secs(300);
/// An idle relay advertises after about this long, and then less and less often, since links seldom change. Its spreading
/// factor reaches most relays whose echoes it can hear. In the end that takes under 1% of its budget.
const ADVERTISING_GAP: Duration = Duration::from_secs(1200);
const ADVERTISING_GAP_MAX: Duration = Duration::from_secs(7200);
const ADVERTISING_SF: SpreadingFactor = SpreadingFactor::Sf10;
/// It bears codes for so many of the relays that hear it best,
const HEARERS_MAX: usize = 24;
/// and those are good for the span of this length in which it is sent.
const CODE_SPAN_S: u64 = 600;
/// One that is busier than this share of its budget waits.
const IDLE_SHARE: f32 = 0.5;
/// What a relay no longer says is dropped after this long. That is how the end of a fade gets known.
const ADVERTISEMENT_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Above this a link is perfect, so routing does not care by how much.
const PERFECT_DB: f32 = 2.0;
/// A link is advertised if it is this far out, as far as routing cares.
const ADVERTISED_DB: f32 = 2.0;

#[derive(Default)]
pub struct Links {
    /// Of the links to this relay, by where they come from.
    estimates: BTreeMap<SiteId, Estimate>,
    /// Each relay's latest word, this one's included, and when that was.
    advertised: BTreeMap<RelayId, (Advertisement, Time)>,
    is_changed: bool,
    reviewed_at: Time,
    review_at: Time,
    advertise_at: Time,
    sent: u32,
}

impl Links {
    /// The relay has been given a new atlas.
    pub fn apply_again(&mut self) {
        (self.is_changed, self.review_at) = (true, Time::ZERO);
    }

    /// An ack from this site, which had this chance, did not come.
    pub fn miss(&mut self, site: SiteId, chance: f32) {
        self.estimates.entry(site).or_default().miss(chance);
    }

    fn note(&mut self, now: Time, relay: RelayId, advertisement: Advertisement) {
        self.is_changed |=
            self.advertised.get(&relay).map_or(!advertisement.0.is_empty(), |old| old.0 != advertisement);
        self.advertised.insert(relay, (advertisement, now));
    }
}

impl Relay {
    pub(super) fn hear_advertisement(&mut self, now: Time, speaker: RelayId, bytes: &[u8]) -> Option<()> {
        let hearers = hearers(&self.core.atlas, speaker);
        let (text, codes) = bytes.split_at(bytes.len().checked_sub(2 * hearers.len())?);
        let code = codes.chunks(2).zip(hearers).find(|&(_, hearer)| hearer == self.id)?.0;
        // The speaker's date may be on the other side of the end of a span.
        let is_sound = [now - STAMP_CYCLE, now + STAMP_CYCLE]
            .into_iter()
            .any(|at| self.code(at, speaker, speaker, text) == code);
        let advertisement = Advertisement::parse(&self.core.atlas, text).ok().filter(|_| is_sound)?;
        self.links.note(now, speaker, advertisement);
        Some(())
    }

    /// `peer` is the speaker or a hearer, whichever this relay is not.
    fn code(&mut self, at: Time, peer: RelayId, speaker: RelayId, text: &[u8]) -> [u8; 2] {
        let digest = blake3::Hasher::new().update(&speaker.0.to_le_bytes()).update(text).finalize();
        let (key, span) =
            (&self.core.atlas.charter().relay(peer).key, self.core.clock.date(at).as_secs() / CODE_SPAN_S);
        self.posers.proofs.make(peer, key, span, digest.into()).to_le_bytes()
    }

    pub(super) fn measure(&mut self, heard: Heard, frame: &Opened) {
        let (atlas, speaker) = (self.core.atlas.surveyed(), frame.speaker.site());
        let from = match (frame.copies_left, frame.body.echo, frame.speaker) {
            (Some(_), Some(echo), Speaker::Relay { .. }) => echo.spot,
            // A handset sends copies of its own besides those of the spot that it has asked.
            (Some(_), Some(echo), _) if echo.spot != speaker => return,
            _ if frame.body.hail => return,
            _ => speaker,
        };
        // A market is several spots, which its handsets cannot tell apart.
        let Some(link) = atlas.link(from, self.id).filter(|_| !atlas.markets.contains(&from)) else { return };
        if atlas.relay_at(from).is_some() || heard.snr_db < link.snr_db + MISPLACED_DB {
            self.links.estimates.entry(from).or_default().hear(
                link.snr_db,
                atlas.charter().band.fading_db,
                heard,
            );
        }
    }

    pub(super) fn review_links(&mut self, now: Time) {
        if now < self.links.review_at {
            return;
        }
        let (links, atlas) = (&mut self.links, self.core.atlas.surveyed());
        let span = now.since(core::mem::replace(&mut links.reviewed_at, now));
        links.estimates.values_mut().for_each(|estimate| estimate.age(span));
        let offset = |(&site, estimate): (&SiteId, &Estimate)| {
            let offset_db =
                estimate.offset_db(atlas.link(site, self.id)?.snr_db, atlas.charter().band.fading_db);
            Some((site, libm::roundf(offset_db) as i8)).filter(|it| it.1 != 0)
        };
        let own = Advertisement(links.estimates.iter().filter_map(offset).collect());
        links.note(now, self.id, own);
        let count = links.advertised.len();
        links.advertised.retain(|_, (_, at)| now.since(*at) < ADVERTISEMENT_LIFE);
        links.review_at = now + REVIEW_GAP;
        if core::mem::take(&mut links.is_changed) || links.advertised.len() < count {
            let offsets = links.advertised.iter().flat_map(|(&relay, (advertisement, _))| {
                advertisement.0.iter().map(move |&(site, offset_db)| (relay, site, f32::from(offset_db)))
            });
            self.core.atlas = Arc::new(Atlas::measured(&self.core.atlas, offsets));
        }
    }

    /// It is sent at a turn on which the relay has nothing else to say. A relay whose links are as surveyed sends none.
    pub(super) fn draft_advertisement(&mut self, now: Time, allowance: Allowance) -> Option<Draft> {
        if now < self.links.advertise_at || self.scarcity.share() > IDLE_SHARE {
            return None;
        }
        let (own, _) = self.links.advertised.get(&self.id)?;
        let error_db = |&(site, offset_db): &(SiteId, i8)| {
            let surveyed_db =
                self.core.atlas.surveyed().link(site, self.id).map_or(PERFECT_DB, |link| link.snr_db);
            ((surveyed_db + f32::from(offset_db)).min(PERFECT_DB) - surveyed_db.min(PERFECT_DB)).abs()
        };
        let mut worst: Vec<_> = own.0.iter().copied().filter(|it| error_db(it) >= ADVERTISED_DB).collect();
        // One or two may be chance.
        if worst.iter().map(error_db).sum::<f32>() < 4.0 * ADVERTISED_DB {
            self.links.advertise_at = now + REVIEW_GAP;
            return None;
        }
        worst.sort_by(|one, other| error_db(other).total_cmp(&error_db(one)));
        worst.truncate(Advertisement::LINKS_MAX);
        worst.sort_unstable();
        let channel = self.core.dice.random_range(self.trunks.clone());
        let mut draft = self.empty_draft(Tuning { channel, sf: ADVERTISING_SF });
        let text = Advertisement(worst).emit();
        let codes =
            hearers(&self.core.atlas, self.id).into_iter().flat_map(|it| self.code(now, it, self.id, &text));
        let bytes = text.iter().copied().chain(codes).collect();
        draft.body.pieces.push((
            Hop::All,
            Piece::new(Port::Post, Urgency::Errand, End::Relay(self.id), End::Nearby, bytes),
        ));
        let fits = draft.fits(&self.core.atlas, allowance.of(Urgency::Errand));
        let gap = (ADVERTISING_GAP * (1 + self.links.sent / 2)).min(ADVERTISING_GAP_MAX);
        self.links.sent += u32::from(fits);
        let wait = if fits { gap / 2 + self.core.jitter(gap) } else { REVIEW_GAP };
        self.links.advertise_at = now + wait;
        fits.then_some(draft)
    }
}

fn hearers(atlas: &Atlas, speaker: RelayId) -> Vec<RelayId> {
    let mut links = atlas.surveyed().relay_links(speaker.into()).to_vec();
    links.sort_by(|one, other| other.snr_db.total_cmp(&one.snr_db));
    links.iter().take(HEARERS_MAX).map(|link| RelayId(link.to.0)).collect()
}
