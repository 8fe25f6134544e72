//! One signed line, and which of two for a slot prevails.

use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::keys::Secret;
use harrow_charter::signature::{Signature, Verifier};
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

/// With its signature it then fits one frame, even if it does not compress.
pub const BODY_BYTES_MAX: usize = 100;
const DAY_S: u32 = 86_400;
/// Handsets' dates agree within a minute, but an author's lines are a second apart however fast they come.
const AHEAD_S_MAX: u32 = 3600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// Kept only by the handsets of its author's village.
    Village,
    Offers,
}

impl Topic {
    /// Each member's quota.
    pub const fn slots(self) -> u8 {
        match self {
            Self::Village => 32,
            Self::Offers => 5,
        }
    }

    /// Every line is passed on for so long, however soon it expires. So it outlives any that it has replaced.
    pub const fn days(self) -> u8 {
        match self {
            Self::Village => 7,
            Self::Offers => 60,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot {
    pub topic: Topic,
    pub author: MemberId,
    pub number: u8,
}

/// Of two lines with one slot and date, the later kind prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Kind {
    Offer,
    Want,
    Talk,
    /// By its author.
    Withdrawn,
    /// By the steward, who signs it.
    Removed,
}

impl Kind {
    pub(crate) const ALL: [Self; 5] = [Self::Offer, Self::Want, Self::Talk, Self::Withdrawn, Self::Removed];

    /// `None` for a tombstone, which has no words and fits either.
    pub const fn topic(self) -> Option<Topic> {
        match self {
            Self::Offer | Self::Want => Some(Topic::Offers),
            Self::Talk => Some(Topic::Village),
            Self::Withdrawn | Self::Removed => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    pub slot: Slot,
    /// By the relays' date, as its author had it.
    pub issued_s: u32,
    pub kind: Kind,
    /// For how long it is shown.
    pub days: u8,
    pub body: String,
    pub(crate) signature: Signature,
}

pub(crate) fn seconds(date: Time) -> u32 {
    u32::try_from(date.as_secs()).unwrap_or(u32::MAX)
}

pub(crate) fn is_fit(body: &str) -> bool {
    body.len() <= BODY_BYTES_MAX && !body.trim().is_empty() && !body.contains(char::is_control)
}

impl Line {
    pub(crate) fn sign(
        slot: Slot,
        issued_s: u32,
        kind: Kind,
        days: u8,
        body: String,
        secret: &Secret,
        charter: &Charter,
    ) -> Self {
        let unsigned = Self { slot, issued_s, kind, days, body, signature: Signature::NONE };
        Self { signature: secret.sign(&unsigned.message(charter)), ..unsigned }
    }

    /// Its author's signature sets it apart. It has 53 bits, which a page can hold.
    pub fn id(&self) -> u64 {
        let hash = blake3::hash(&self.signature.0);
        u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 11
    }

    pub fn expires_s(&self) -> u32 {
        self.issued_s.saturating_add(u32::from(self.days) * DAY_S)
    }

    pub(crate) fn is_shown(&self, date: Time) -> bool {
        self.kind.topic().is_some() && seconds(date) < self.expires_s()
    }

    /// Whether handsets pass it on at this date.
    pub(crate) fn is_current(&self, date: Time) -> bool {
        let end_s = self.issued_s.saturating_add(u32::from(self.slot.topic.days()) * DAY_S);
        (self.issued_s.saturating_sub(AHEAD_S_MAX)..end_s).contains(&seconds(date))
    }

    /// The higher prevails.
    pub(crate) fn rank(&self) -> (u32, Kind, Signature) {
        (self.issued_s, self.kind, self.signature)
    }

    pub(crate) fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        let Slot { topic, author, number } = self.slot;
        let is_well_formed = match self.kind.topic() {
            Some(own) => own == topic && is_fit(&self.body) && self.days <= topic.days(),
            None => self.body.is_empty(),
        };
        let key = match self.kind {
            Kind::Removed => charter.steward().map(|it| &it.key),
            _ => Some(charter.member(author).key),
        };
        is_well_formed
            && number < topic.slots()
            && key.is_some_and(|it| it.signing.has_signed(self.message(charter), &self.signature, verifier))
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        let heading = [&b"harrow line\0"[..], &charter.id].concat();
        let fields = (self.slot, self.issued_s, self.kind, self.days, &self.body);
        postcard::to_extend(&fields, heading).expect("a line is plain data")
    }
}
