use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::Time;
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Signature, Verifier};
use harrow_charter::{Charter, RelayId, SiteId};
use serde::{Deserialize, Serialize};

use crate::tree::keeper;

/// With its signature it then fits one frame.
pub const NOTICE_BYTES_MAX: usize = 110;
/// A desk, a relay and a handset each keep so many, which is ten years of one a week.
pub const NOTICES_MAX: usize = 500;
/// For so long relays take a notice from the desk,
const LIFE_S: u64 = 6 * 3600;
/// and for so long it is *current*: whoever lacks it fetches it.
pub(crate) const CURRENT_S: u32 = 7 * 86_400;

/// Tells a notice from the other current ones, but for a chance of one in 65,536.
pub type ShortId = [u8; 2];

/// When the notices that are current at this date were issued.
pub(crate) fn current_dates(date: Time) -> RangeInclusive<u32> {
    let date_s = u32::try_from(date.as_secs()).unwrap_or(u32::MAX);
    date_s.saturating_sub(CURRENT_S)..=date_s.saturating_add(LIFE_S as u32)
}

/// Either may be a number that a stranger has made up.
pub(crate) fn is_same_village(one: SiteId, other: SiteId, charter: &Charter) -> bool {
    let [one, other] = [one, other].map(|it| charter.survey.sites.get(it.index()).map(|site| &site.village));
    one.is_some() && one == other
}

/// A few words from the steward. Each relay says them three times, and again for a handset that has missed those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// By the relays' date, as the steward's handset had it. No two notices share one.
    pub issued_s: u32,
    /// Any site of the village that it is for, or `None` for the whole valley.
    pub village: Option<SiteId>,
    pub body: String,
    signature: Signature,
}

impl Notice {
    pub(crate) fn short_id(&self) -> ShortId {
        (self.issued_s as u16).to_le_bytes()
    }

    /// Whether it is too old for a relay to pass on, at this date.
    pub(crate) fn is_stale(&self, date: Time) -> bool {
        u64::from(self.issued_s) + LIFE_S < date.as_secs()
    }

    /// Which of these makes room for a new one. After the date has gone back, the oldest by its date is the new one.
    pub(crate) fn first_to_go(kept: &BTreeMap<u32, Self>, date: Time) -> Option<u32> {
        let ahead = kept.keys().find(|&&issued_s| u64::from(issued_s) > date.as_secs() + LIFE_S);
        ahead.or(kept.keys().next()).copied()
    }

    pub(crate) fn sign(
        issued_s: u32,
        village: Option<SiteId>,
        body: String,
        steward: &Secret,
        charter: &Charter,
    ) -> Self {
        let unsigned = Self { issued_s, village, body, signature: Signature::NONE };
        Self { signature: steward.sign(&unsigned.message(charter)), ..unsigned }
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        let heading = [&b"harrow notice\0"[..], &charter.id].concat();
        postcard::to_extend(&(self.issued_s, self.village, &self.body), heading)
            .expect("a notice is plain data")
    }

    pub(crate) fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        charter.is_stewards(self.message(charter), &self.signature, verifier)
    }

    /// Whether today's steward has signed it, or an earlier one.
    pub(crate) fn was_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        charter
            .steward_keys()
            .any(|key| key.signing.has_signed(self.message(charter), &self.signature, verifier))
    }

    pub fn village_name<'a>(&self, charter: &'a Charter) -> Option<&'a str> {
        Some(&charter.survey.sites.get(self.village?.index())?.village)
    }

    /// The spots that it is for.
    pub(crate) fn spots(&self, charter: &Charter) -> impl Iterator<Item = SiteId> {
        (charter.relays.len()..charter.survey.sites.len())
            .map(SiteId::at)
            .filter(|&spot| self.is_for(spot, charter))
    }

    /// Those of them that this relay keeps.
    pub(crate) fn spots_of(&self, relay: RelayId, charter: &Charter) -> impl Iterator<Item = SiteId> {
        self.spots(charter).filter(move |&spot| keeper(charter, spot) == relay)
    }

    pub(crate) fn is_for(&self, site: SiteId, charter: &Charter) -> bool {
        self.village.is_none_or(|village| is_same_village(village, site, charter))
    }
}
