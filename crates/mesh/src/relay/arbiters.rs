//! A second word on the date, from beyond earshot.
//!
//! Where deaths have left a relay one link to the rest, it cannot tell whether the neighbour there lies. So it asks the
//! [arbiters](crate::clock::Seniority::arbiters) in parcels. An answer is proved by the key that the two relays share, so
//! those who carry it can only drop it or delay it, and one that comes late is not used.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::Purpose;
use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, Parcel, RelayId, Urgency};
use rand::Rng;

use super::Relay;
use crate::Port;
use crate::wire::{End, Piece};

/// How long the date has been in question when it first asks. The wait doubles until it is settled.
const FIRST_WAIT: Duration = Duration::from_secs(240);
const DOUBLINGS_MAX: u32 = 4;
/// An answer is dated half way through its round trip, and so is never out by a step.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(18);
const CHALLENGE_BYTES: usize = 4;
const DATE_BYTES: usize = 6;

#[derive(Default)]
pub struct Inquiry {
    /// Since when it has waited to ask.
    since: Option<Time>,
    rounds: u32,
    /// The challenge that each was last sent, and when.
    asked: BTreeMap<RelayId, ([u8; CHALLENGE_BYTES], Time)>,
}

impl Inquiry {
    /// A neighbour could not read this relay, so the last questions may have got no further. It is about to be able to.
    pub fn hurry(&mut self) {
        self.rounds = 0;
    }
}

/// The post sends nothing to a relay, and nothing at a payment's urgency.
pub fn is_about_the_date(piece: &Piece) -> bool {
    (piece.port, piece.urgency) == (Port::Post, Urgency::Payment)
}

impl Relay {
    pub(super) fn ask_arbiters(&mut self, now: Time) {
        let (clock, seniority, inquiry) = (&self.core.clock, &self.core.atlas.seniority, &mut self.inquiry);
        if clock.is_led(seniority) {
            (inquiry.since, inquiry.rounds) = (None, 0);
            return;
        }
        // One that hears no senior knows of no other date, and only makes sure now and then.
        let is_orphan = clock.is_orphan(seniority);
        let doublings = if is_orphan { DOUBLINGS_MAX - 1 } else { 0 } + inquiry.rounds;
        let due = *inquiry.since.get_or_insert(now) + FIRST_WAIT * (1 << doublings.min(DOUBLINGS_MAX));
        if now < due {
            return self.core.wake_at(due);
        }
        (inquiry.since, inquiry.rounds) = (Some(now), DOUBLINGS_MAX.min(inquiry.rounds + 1));
        let is_of_use = |&relay: &RelayId| {
            relay != self.id
                && !clock.has_vote_of(relay)
                && (!is_orphan || seniority.rank(relay) < seniority.rank(self.id))
        };
        for arbiter in seniority.arbiters().iter().copied().filter(is_of_use).collect::<Vec<_>>() {
            let challenge = self.core.dice.random();
            self.inquiry.asked.insert(arbiter, (challenge, now));
            self.send_about_the_date(now, arbiter, challenge.into());
        }
    }

    /// A question is a challenge. Its answer is a date in milliseconds, and a code.
    pub(super) fn hear_about_the_date(&mut self, now: Time, piece: &Piece) {
        let End::Relay(peer) = piece.from else { return };
        if piece.bytes.len() == CHALLENGE_BYTES {
            let Some(date) = self.core.clock.known_date(now) else { return };
            let date_ms = &(date.as_micros() / 1000).to_le_bytes()[..DATE_BYTES];
            let code = self.code_of_date(peer, self.id, &piece.bytes, date_ms);
            self.send_about_the_date(now, peer, [date_ms, &code].concat());
        } else if let Some((date_ms, code)) = piece.bytes.split_at_checked(DATE_BYTES)
            && let Some(&(challenge, asked_at)) = self.inquiry.asked.get(&peer)
            && now.since(asked_at) < ROUND_TRIP_MAX
            && code == self.code_of_date(peer, peer, &challenge, date_ms)
        {
            let date_ms = date_ms.iter().rev().fold(0, |sum, &byte| sum << 8 | u64::from(byte));
            let (at, date) = (asked_at + now.since(asked_at) / 2, Time::from_micros(1000 * date_ms));
            self.inquiry.asked.remove(&peer);
            self.core.clock.hear_arbiter(&self.core.atlas.seniority, at, peer, date);
            self.core.wake_at(now);
        }
    }

    fn code_of_date(&mut self, peer: RelayId, arbiter: RelayId, challenge: &[u8], date_ms: &[u8]) -> [u8; 4] {
        let digest = blake3::hash(&[b"date", &arbiter.0.to_le_bytes()[..], challenge, date_ms].concat());
        let key = &self.core.atlas.charter().relay(peer).key;
        self.posers.proofs.make_long(peer, key, 0, digest.into()).to_le_bytes()
    }

    fn send_about_the_date(&mut self, now: Time, to: RelayId, bytes: Vec<u8>) {
        let parcel = Parcel {
            to: Address::Relay(to),
            urgency: Urgency::Payment,
            class: Class::Sync,
            purpose: Purpose::Routing,
            bytes,
        };
        self.send(now, Port::Post, parcel);
    }
}
