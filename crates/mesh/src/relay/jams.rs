//! How a relay passes on [word of jams and markets](crate::airtime::Jams), and attests it to each neighbour now and then.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{RelayId, Urgency};

use super::Relay;
use crate::Port;
use crate::channels::COMMON;
use crate::hop::Draft;
use crate::route::cost::CHANCE_MIN;
use crate::wire::{Ages, Attestation, Header, JamAges, Opened};

/// Between two codes for one neighbour. With seven neighbours they take 0.4% of the budget, while there is any word.
const INTERVAL: Duration = Duration::from_secs(900);
/// The same in a payment's frames, for a relay that sends no others.
const TRADE_INTERVAL: Duration = Duration::from_secs(2400);

#[derive(Default)]
pub struct Tellings {
    /// When the word was last told on a trunk, and on the common channel.
    told_at: [Time; 2],
    /// Which words it is attesting. A new one is news to every neighbour.
    words: [bool; 4],
    attested_at: BTreeMap<RelayId, Time>,
    /// Those for whom the latest attestation has codes.
    hearers: Vec<RelayId>,
}

impl Relay {
    pub(super) fn hear_of_jams(&mut self, now: Time, speaker: RelayId, frame: &Opened) {
        // A spare number has no key yet.
        let has_key = !self.core.atlas.is_unlisted(speaker);
        let is_sound =
            |it: &&Attestation| has_key && it.codes.contains(&self.code(speaker, frame.ticks, it.ages));
        let attested = frame.body.attestation.as_ref().filter(is_sound).map(|it| it.ages);
        self.core.jams.hear_as_relay(now, frame.body.jams, attested.unwrap_or_default());
    }

    /// Adds word of this relay's jams and of others' to a frame, before it is filled. Errands
    /// count, since the acks of a backlog of texts are the last of it to go.
    pub(super) fn tell_of_jams(&mut self, now: Time, draft: &mut Draft, allowed: Duration) {
        for port in [Port::Ledger, Port::Post] {
            if self.core.shares.is_long(self.backlog(now, |held| held.piece.port == port)) {
                self.core.jams.note(now, port);
            }
        }
        // A small valley has too few senders to make a long backlog. But where a ward takes all the airtime, a short one
        // lasts for hours, and payers in quiet villages would go on asking after receipts that are in it.
        if !self.core.atlas.has_travellers() && self.core.custody.is_starving(now, Port::Ledger) {
            self.core.jams.note_slow(now, Port::Ledger);
        }
        // A market's frames come every few seconds, and the word changes far more slowly.
        let is_trade =
            draft.is_prompt || draft.body.pieces.iter().any(|(_, it)| it.urgency == Urgency::Payment);
        let told_at = &mut self.tellings.told_at[usize::from(draft.tuning.channel == COMMON)];
        if is_trade && now.since(*told_at) < JamAges::STEP {
            return;
        }
        draft.body.jams = self.core.jams.ages(now);
        if !draft.fits(&self.core.atlas, allowed) {
            draft.body.jams = JamAges::default();
        } else if draft.body.jams != JamAges::default() {
            *told_at = now;
            self.make_room_to_attest(now, draft, allowed, if is_trade { TRADE_INTERVAL } else { INTERVAL });
        }
    }

    /// For as many as fit of the neighbours that may hear the frame, beginning with the one that has waited longest.
    fn make_room_to_attest(&mut self, now: Time, draft: &mut Draft, allowed: Duration, interval: Duration) {
        let (atlas, ages) = (&self.core.atlas, self.core.jams.attested_ages(now));
        let Tellings { words, attested_at, hearers, .. } = &mut self.tellings;
        let before = core::mem::replace(words, ages.map(|age| age.is_some()));
        if ages == Ages::default() {
            return;
        } else if words.iter().zip(before).any(|(&is_on, was_on)| is_on && !was_on) {
            attested_at.clear();
        }
        let is_due = |relay: &RelayId| {
            attested_at.get(relay).is_none_or(|&at| now.since(at) >= interval)
                && atlas.chance(self.id, *relay, draft.tuning.sf) >= CHANCE_MIN
        };
        *hearers =
            atlas.relay_links(self.id.into()).iter().map(|link| RelayId(link.to.0)).filter(is_due).collect();
        hearers.sort_by_key(|relay| attested_at.get(relay).copied());
        hearers.truncate(Attestation::CODES_MAX);
        while !hearers.is_empty() {
            draft.body.attestation = Some(Attestation { ages, codes: alloc::vec![0; hearers.len()] });
            if draft.fits(atlas, allowed) {
                return attested_at.extend(hearers.iter().map(|&relay| (relay, now)));
            }
            hearers.pop();
        }
        draft.body.attestation = None;
    }

    /// Writes the codes, once the frame has its stamp.
    pub(super) fn attest(&mut self, now: Time, draft: &mut Draft) {
        let Some(Attestation { ages, codes }) = &mut draft.body.attestation else { return };
        let date = self.core.clock.date(draft.stamp.unwrap_or(now));
        let ticks = Header::new(draft.speaker, date).ticks(date);
        *codes =
            self.tellings.hearers.clone().into_iter().map(|hearer| self.code(hearer, ticks, *ages)).collect();
    }

    fn code(&mut self, peer: RelayId, ticks: u64, ages: Ages) -> u32 {
        let digest = blake3::derive_key("harrow 2027 word of jams", &ages.map(|age| age.unwrap_or(u8::MAX)));
        let key = &self.core.atlas.charter().relay(peer).key;
        self.posers.proofs.make_long(peer, key, ticks, digest) % (1 << Attestation::CODE_BITS)
    }
}
