//! Every member has the network key, and so could speak in a relay's name and escape their share.
//!
//! A relay and each of its hearers can work out a code for a frame that nobody else can. A true relay never
//! sends a frame whose code is *forbidden* at any hearer: it stamps it a tick later instead. That costs no
//! airtime, and a poser, who cannot tell, soon sends one. The hearer is then *wary* for a day, and says so. Its
//! neighbours put the code into their frames, and all frames without it draw on one member's share.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::RelayId;
use harrow_charter::keys::Secret;

use super::fairness::{Share, Standing};
use crate::hop::{Core, Draft, Proofs, digest};
use crate::wire::{Body, End, Header, Opened, Piece, Speaker, TICK, Wariness};
use crate::{Atlas, Port};

/// So many frames get past on average. A true relay with twenty hearers tries two stamps.
const FORBIDDEN_ONE_IN: u16 = 32;
/// Past this it is likelier that a relay has hundreds of hearers than that it is unlucky.
const STAMPS_MAX: u32 = 256;
/// Two relays that are further apart seldom hear each other at SF7.
const EARSHOT_KM: f64 = 4.0;
const WARY_SPELL: Duration = Duration::from_secs(24 * 3600);
/// A wary relay says so in every frame.
const WARY_MEMORY: Duration = Duration::from_secs(3600);

pub struct Posers {
    id: RelayId,
    pub proofs: Proofs<RelayId>,
    wary_until: Time,
    /// Until when each relay that said so is taken to be wary.
    wary_neighbours: BTreeMap<RelayId, Time>,
    strangers: Share,
    /// For what an added relay and a neighbour say to each other. Until both have its amendment they have no codes, and
    /// their other frames must not crowd that amendment out.
    introductions: Share,
    /// No two frames may share a stamp.
    next_stamp: Time,
}

impl Posers {
    pub fn new(id: RelayId, secret: Secret) -> Self {
        let (wary_until, wary_neighbours, strangers, introductions, next_stamp) = Default::default();
        Self {
            id,
            proofs: Proofs::new(secret),
            wary_until,
            wary_neighbours,
            strangers,
            introductions,
            next_stamp,
        }
    }

    /// A neighbour with a new key looks like a poser until the amendment has come.
    pub fn forget_keys(&mut self) {
        self.proofs.forget();
        self.wary_until = Time::ZERO;
    }

    /// Whether a frame is to be heeded.
    pub fn admit(&mut self, atlas: &Atlas, now: Time, frame: &Opened) -> bool {
        let Opened { speaker, ticks, ref body, .. } = *frame;
        let Speaker::Relay { id: speaker, .. } = speaker else {
            let is_own = |from: End| from.pocket() == body.speakers_end(speaker).pocket();
            // A text that was brought by hand draws on the share of whoever brought it.
            let is_text = |piece: &Piece| {
                piece.port == Port::Post && piece.from.pocket().and(piece.to.pocket()).is_some()
            };
            return body.pieces.iter().all(|(_, piece)| is_own(piece.from) || is_text(piece));
        };
        if body.wariness.as_ref().is_some_and(|it| it.is_wary) {
            self.wary_neighbours.insert(speaker, now + WARY_MEMORY);
        }
        if body.pieces.is_empty() || cfg!(fuzzing) {
            return true;
        }
        if is_hearer(atlas, speaker, body, self.id) {
            let code =
                self.proofs.make(speaker, &atlas.charter().relay(speaker).key, ticks, digest(&body.pieces));
            if is_forbidden(code) {
                self.wary_until = now + WARY_SPELL;
            } else if now >= self.wary_until
                || body.wariness.as_ref().is_some_and(|it| it.codes.contains(&shown(code)))
            {
                return true;
            }
        }
        let is_between = |piece: &Piece| (piece.from, piece.to) == (End::Relay(speaker), End::Relay(self.id));
        let is_introduction = !(atlas.was_surveyed(speaker) && atlas.was_surveyed(self.id))
            && body.pieces.iter().any(|(_, piece)| is_between(piece));
        let share = if is_introduction { &mut self.introductions } else { &mut self.strangers };
        share.charge(now, &body.pieces) == Standing::Within
    }

    /// Makes room in a frame for as many codes as are wanted and fit.
    pub fn make_room(&self, atlas: &Atlas, now: Time, draft: &mut Draft, allowed: Duration) {
        let (is_wary, wanted) = (now < self.wary_until, self.wary_hearers(atlas, now, &draft.body).len());
        for count in (usize::from(!is_wary)..=wanted).rev() {
            draft.body.wariness = Some(Wariness { is_wary, codes: alloc::vec![0; count] });
            if draft.fits(atlas, allowed) {
                return;
            }
        }
        draft.body.wariness = None;
    }

    /// Chooses the stamp of a frame that is full, and writes its codes.
    pub fn vouch(&mut self, core: &Core, now: Time, draft: &mut Draft) {
        let atlas = &*core.atlas;
        let (first, digest) = (now.max(self.next_stamp), digest(&draft.body.pieces));
        let wary = self.wary_hearers(atlas, now, &draft.body);
        let mut code = |stamp, hearer| {
            let date = core.clock.date(stamp);
            let ticks = Header::new(draft.speaker, date).ticks(date);
            self.proofs.make(hearer, &atlas.charter().relay(hearer).key, ticks, digest)
        };
        let checks =
            |&it: &RelayId| !draft.body.pieces.is_empty() && is_hearer(atlas, self.id, &draft.body, it);
        let hearers: Vec<_> = atlas.relays().filter(checks).collect();
        let is_lawful = |&stamp: &Time| !hearers.iter().any(|&it| is_forbidden(code(stamp, it)));
        let stamp = (0..STAMPS_MAX).map(|ticks| first + TICK * ticks).find(is_lawful).unwrap_or(first);
        for (place, hearer) in draft.body.wariness.iter_mut().flat_map(|it| &mut it.codes).zip(wary) {
            *place = shown(code(stamp, hearer));
        }
        (draft.stamp, self.next_stamp) = (Some(stamp), stamp + TICK);
    }

    /// Those that the frame names come first.
    fn wary_hearers(&self, atlas: &Atlas, now: Time, body: &Body) -> Vec<RelayId> {
        let mut wary: Vec<_> = (self.wary_neighbours.iter())
            .filter(|&(_, &until)| now < until && !body.pieces.is_empty())
            .map(|(&relay, _)| relay)
            .filter(|&relay| is_hearer(atlas, self.id, body, relay))
            .collect();
        wary.sort_by_key(|&relay| {
            !body.pieces.iter().any(|(hop, _)| hop.relays().any(|named| named == relay))
        });
        wary.truncate(Wariness::CODES_MAX);
        wary
    }
}

/// Whether a frame must have a sound code for this relay. Both ends must agree on that, so it goes by the survey, and by the
/// map for links that the survey has left out.
fn is_hearer(atlas: &Atlas, speaker: RelayId, body: &Body, relay: RelayId) -> bool {
    let atlas = atlas.surveyed();
    let is_close = || atlas.charter().survey.km(speaker.into(), relay.into()) < EARSHOT_KM;
    atlas.link(speaker, relay).is_some()
        || body.echo.is_some_and(|echo| atlas.crowds.hearer(echo.spot, relay).is_some())
        || body.pieces.iter().any(|(hop, _)| hop.relays().any(|named| named == relay))
        || relay != speaker && atlas.was_surveyed(speaker) && atlas.was_surveyed(relay) && is_close()
}

fn is_forbidden(code: u16) -> bool {
    code.is_multiple_of(FORBIDDEN_ONE_IN)
}

fn shown(code: u16) -> u8 {
    code.to_be_bytes()[0]
}
