//! The head of the steward's log in 16 bits, as relays advertise it, and what a node makes of the heads that it hears.
//!
//! Any member can forge one. It is only ever a reason to ask or to wait, or to refuse a payment that the handset's own
//! charter does not allow. Whatever is fetched because of it bears the steward's signature.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::{QUORUM, RelayId};

const EDITION_BITS: u32 = 8;
const TO_ALL_BITS: u32 = 4;
const TO_VILLAGES_BITS: u32 = 3;
/// What a relay has said counts for this long, which is three of its beacons.
pub const HEAD_MEMORY: Duration = Duration::from_secs(1500);

/// The low bits of a count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wrapped<const BITS: u32>(u32);

impl<const BITS: u32> Wrapped<BITS> {
    const CYCLE: u32 = 1 << BITS;

    pub fn of(count: u32) -> Self {
        Self(count % Self::CYCLE)
    }

    /// The whole count, given the hearer's own. A relay is seldom far behind, and a handset often is.
    pub fn beside(self, own: u32) -> u32 {
        let least = own.saturating_sub(Self::CYCLE / 8);
        least + self.0.wrapping_sub(least) % Self::CYCLE
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub(crate) edition: Wrapped<EDITION_BITS>,
    /// How many current notices it holds.
    pub(crate) to_all: Wrapped<TO_ALL_BITS>,
    pub(crate) to_villages: Wrapped<TO_VILLAGES_BITS>,
    /// It has lately heard a quorum of some ward, and no relay that is ahead of it. If not, it may be cut off.
    pub(crate) is_in_touch: bool,
}

impl From<u16> for Head {
    fn from(bits: u16) -> Self {
        let bits = u32::from(bits);
        Self {
            edition: Wrapped::of(bits >> (TO_ALL_BITS + TO_VILLAGES_BITS + 1)),
            to_all: Wrapped::of(bits >> (TO_VILLAGES_BITS + 1)),
            to_villages: Wrapped::of(bits >> 1),
            is_in_touch: bits & 1 != 0,
        }
    }
}

impl From<Head> for u16 {
    fn from(head: Head) -> Self {
        let counts = (head.edition.0 << TO_ALL_BITS | head.to_all.0) << TO_VILLAGES_BITS | head.to_villages.0;
        (counts << 1) as u16 | u16::from(head.is_in_touch)
    }
}

/// The edition that each relay last said that it holds, and when.
#[derive(Default)]
pub struct Editions(BTreeMap<RelayId, (u32, Time)>);

impl Editions {
    pub fn hear(&mut self, relay: RelayId, edition: u32, said_at: Time) {
        if self.0.get(&relay).is_none_or(|&(_, at)| at <= said_at) {
            self.0.insert(relay, (edition, said_at));
        }
    }

    pub fn has_heard(&self, relay: RelayId, since: Time) -> bool {
        self.0.get(&relay).is_some_and(|&(_, at)| at >= since)
    }

    pub fn is_any_ahead(&self, own: u32, now: Time) -> bool {
        self.0.values().any(|&(edition, at)| edition > own && now.since(at) < HEAD_MEMORY)
    }

    /// Whether a quorum of these seats have said since then that they hold no more than `own`.
    pub fn is_quorum_level(&self, seats: &[RelayId], own: u32, since: Time) -> bool {
        let heard = seats.iter().filter_map(|seat| self.0.get(seat));
        heard.filter(|&&(edition, at)| edition <= own && at >= since).count() >= QUORUM
    }
}
