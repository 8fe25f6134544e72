use alloc::borrow::Cow;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::radio::{Band, TURNAROUND_MS};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::image::Tables;
use crate::keys::{Enrolment, PublicKey};
use crate::stewardship::{Stewardship, Turnover};
use crate::{
    Amount, ByMember, Counts, Handset, HandsetId, HandsetRow, Listed, Member, MemberId, MemberRow, Numbering,
    OpeningBalance, RelayId, Roster, SiteId, Survey, WardId, wards,
};

/// How many witnesses an account has.
pub const SEATS: usize = 7;
/// How many of them make a payment final.
pub const QUORUM: usize = 5;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    pub name: String,
    /// Part of every signed message, so that nothing signed for one exchange counts in another.
    pub id: [u8; 16],
    /// Known to every node and to nobody outside. It seals each frame.
    pub network_key: [u8; 32],
    pub band: Band,
    pub survey: Survey,
    pub relays: Cow<'static, [Relay]>,
    pub handsets: Roster<HandsetRow>,
    pub members: Roster<MemberRow>,
    pub wards: Vec<Ward>,
    /// Who may amend all this, and what they have amended.
    pub stewardship: Stewardship,
    pub numbering: Numbering,
    /// Since format 2. New fields go at the end, where an older file can be given their defaults.
    pub turnover: Turnover,
    /// Since format 3. Any other account begins at zero.
    pub openings: ByMember<OpeningBalance>,
    /// Since format 3. How long the slowest handset's modem takes from being handed a frame to sending it.
    pub turnaround_ms: u16,
    /// Since format 4. Each is under the vacancy that was made for them, which gives their village. Anyone may fill it.
    pub listed: ByMember<Listed>,
    /// Since format 5. It compresses every text.
    pub language: harrow_language::Model,
    /// See [`Self::intern`].
    #[serde(skip)]
    pub derived: Tables,
}

/// Its name and place are those of the site with the same number.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Relay {
    pub key: PublicKey,
}

/// Neighbours who share their witnesses, so that their payments can travel and be signed together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ward {
    pub seats: [RelayId; SEATS],
    /// In the order of their numbers.
    pub members: Cow<'static, [MemberId]>,
    /// The first spot of the market that they are taken to use, if the exchange has any.
    pub market: Option<SiteId>,
}

/// What a steward gathers to found an exchange.
#[derive(Clone, Debug)]
pub struct Founding {
    pub name: String,
    pub network_key: [u8; 32],
    pub band: Band,
    pub survey: Survey,
    /// How far from home a member's witnesses may stand.
    pub nearby_km: f64,
    pub relays: Vec<Enrolment>,
    /// Each handset's name and home.
    pub handsets: Vec<(String, SiteId)>,
    pub members: Vec<NewMember>,
}

#[derive(Clone, Debug)]
pub struct NewMember {
    pub name: String,
    pub handset: HandsetId,
    pub credit_limit: Amount,
    pub enrolment: Enrolment,
}

impl NewMember {
    /// A place for someone who is admitted later. It counts when the wards are drawn.
    pub fn vacancy(handset: HandsetId) -> Self {
        let enrolment = Enrolment { key: PublicKey::nobodys() };
        Self { name: String::new(), handset, credit_limit: Amount::ZERO, enrolment }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an exchange needs at least seven relays, and this one has {0}: add more")]
pub struct TooFewRelays(pub usize);

/// What [`Charter::mark_as_newly_founded`] derives an id with.
const NEW_ID_CONTEXT: &str = "harrow 2027 exchange id, named in its backups";

fn derive_id(context: &str, network_key: &[u8; 32]) -> [u8; 16] {
    *blake3::derive_key(context, network_key).first_chunk().expect("there are 32 bytes")
}

impl Charter {
    /// Draws the wards.
    pub fn found(founding: Founding) -> Result<Self, TooFewRelays> {
        let Founding { name, network_key, band, survey, nearby_km, relays, handsets, members } = founding;
        if relays.len() < SEATS {
            return Err(TooFewRelays(relays.len()));
        }
        let mut handsets: Vec<_> =
            handsets.into_iter().map(|(name, home)| HandsetRow { name, home, members: Vec::new() }).collect();
        let homes: Vec<_> = members.iter().map(|member| handsets[member.handset.index()].home).collect();
        let wards = wards::draw(&survey, &band, relays.len(), nearby_km, &homes);
        let numbering = Numbering::fixed(Counts {
            relays: relays.len(),
            sites: survey.sites.len(),
            handsets: handsets.len(),
            members: members.len(),
        });
        let members: Vec<_> = (members.into_iter().enumerate())
            .map(|(index, NewMember { name, handset, credit_limit, enrolment })| {
                let id = MemberId::at(index);
                handsets[handset.index()].members.push(id);
                let ward = wards.iter().position(|ward| ward.members.binary_search(&id).is_ok());
                let ward = WardId::at(ward.expect("every member is in a ward"));
                MemberRow { name, handset, credit_limit, ward, key: enrolment.key }
            })
            .collect();
        let relays = relays.into_iter().map(|enrolment| Relay { key: enrolment.key }).collect();
        let id = derive_id("harrow 2027 exchange id", &network_key);
        let stewardship = Stewardship::default();
        Ok(Self {
            name,
            id,
            network_key,
            band,
            survey,
            relays,
            handsets: handsets.into(),
            members: members.into(),
            wards,
            stewardship,
            numbering,
            turnover: Turnover::default(),
            openings: ByMember::default(),
            language: harrow_language::Model::default(),
            listed: ByMember::default(),
            derived: Tables::default(),
            turnaround_ms: TURNAROUND_MS,
        })
    }

    /// Gives a charter that nothing has been signed under an id which shows that no earlier version of Harrow has run
    /// its exchange. Their backups name no exchange, and this one can then refuse them all.
    pub fn mark_as_newly_founded(&mut self) {
        self.id = derive_id(NEW_ID_CONTEXT, &self.network_key);
    }

    pub fn is_newly_founded(&self) -> bool {
        self.id == derive_id(NEW_ID_CONTEXT, &self.network_key)
    }

    #[inline]
    pub fn member(&self, member: MemberId) -> Member<'_> {
        self.members.at(member.index())
    }

    #[inline]
    pub fn handset(&self, handset: HandsetId) -> Handset<'_> {
        self.handsets.at(handset.index())
    }

    pub fn relay(&self, relay: RelayId) -> &Relay {
        &self.relays[relay.index()]
    }

    pub fn relay_name(&self, relay: RelayId) -> &str {
        &self.survey.site(relay.into()).name
    }

    pub fn ward(&self, ward: WardId) -> &Ward {
        &self.wards[ward.index()]
    }

    /// The wards that use the same market as this one, itself among them.
    pub fn fellow_wards(&self, ward: WardId) -> impl Iterator<Item = WardId> + Clone {
        let market = self.ward(ward).market;
        (0..self.wards.len()).map(WardId::at).filter(move |&other| self.ward(other).market == market)
    }

    pub fn share_market(&self, one: MemberId, other: MemberId) -> bool {
        self.ward(self.member(one).ward).market == self.ward(self.member(other).ward).market
    }

    pub fn witnesses(&self, member: MemberId) -> &[RelayId; SEATS] {
        &self.ward(self.member(member).ward).seats
    }
}
