//! The rule for wire widths: **a field that names a relay, site, handset or member is sized by the charter's
//! [capacity](Charter::capacity), and never by the length of a list.** The capacity is fixed at the founding,
//! so every edition of a charter writes the same bits, and a certificate reads the same for ever.
//!
//! | list | how it changes |
//! |---|---|
//! | wards, and spots among the sites | Never |
//! | relays, and their sites | Always at full capacity. A spare number is [vacant](crate::Relay::is_vacant) until a relay is added |
//! | handsets, members, each ward's members, each household | They grow at the end |
//!
//! A number is never reused. One that is within the capacity and beyond the list belongs to a later edition:
//! the reader drops the message, and has reason to ask for amendments. The same goes for the two other ways in:
//! a checkpoint that names one is not verified, and rows that name one are not loaded.

use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::keys::PublicKey;
use crate::{Charter, MemberId, Relay, RelayId, Site, SiteId, WardId};

/// However small an exchange begins, it can grow to this many handsets and members.
const CAPACITY_MIN: usize = 256;

/// How many numbers there are of each kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    pub relays: usize,
    pub sites: usize,
    pub handsets: usize,
    pub members: usize,
}

/// What a charter keeps of its founding: see [`Charter::capacity`] and [`Charter::founded`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    founded: Counts,
    capacity: Counts,
}

impl Numbering {
    /// With no room to grow.
    pub fn fixed(counts: Counts) -> Self {
        Self { founded: counts, capacity: counts }
    }
}

impl Relay {
    /// Whether this is a spare number. Its site then has no name, place or links, and no radio.
    pub fn is_vacant(&self) -> bool {
        self.key == PublicKey::nobodys()
    }
}

impl Charter {
    /// How many numbers of each kind the exchange can ever use. It is the same in every edition.
    pub fn capacity(&self) -> Counts {
        self.numbering.capacity
    }

    /// Whether this edition has the number, as a member's or a vacancy. Only then may it be looked up.
    pub fn lists(&self, member: MemberId) -> bool {
        member.index() < self.members.len()
    }

    /// How many it listed at the founding, without spare relays. Whatever all nodes must work out alike, such
    /// as a channel plan, may rest on these and not on today's lengths.
    pub fn founded(&self) -> Counts {
        self.numbering.founded
    }

    /// How many members and vacancies the ward had at the founding.
    pub fn founded_size(&self, ward: WardId) -> usize {
        self.ward(ward).members.partition_point(|member| member.index() < self.numbering.founded.members)
    }

    /// All but the spare numbers. They are the first so many.
    pub fn relays_in_service(&self) -> impl Iterator<Item = RelayId> + Clone + use<> {
        let added =
            self.relays[self.numbering.founded.relays..].iter().take_while(|relay| !relay.is_vacant());
        (0..self.numbering.founded.relays + added.count()).map(RelayId::at)
    }

    /// How many numbers a real exchange sets aside: half as many again, and at least eight.
    pub fn spare_relays_for(founding_relays: usize) -> usize {
        (founding_relays / 2).max(8)
    }

    /// A step of the founding: sets numbers aside for relays that are added later. Relays come first among the
    /// sites, so this renumbers the spots.
    pub fn reserve_relays(&mut self, spare: usize) {
        assert_eq!(self.edition(), 0, "numbers are fixed once the exchange runs");
        let first = self.relays.len();
        let shift = |site: &mut SiteId| {
            if site.index() >= first {
                *site = SiteId::at(site.index() + spare);
            }
        };
        self.survey
            .sites
            .iter_mut()
            .flat_map(|site| site.links.to_mut())
            .for_each(|link| shift(&mut link.to));
        (0..self.handsets.len()).for_each(|handset| shift(&mut self.handsets.at_mut(handset).home));
        self.wards.iter_mut().filter_map(|ward| ward.market.as_mut()).for_each(shift);
        self.survey.sites.splice(first..first, alloc::vec![vacant_site(); spare]);
        self.relays.to_mut().resize(first + spare, Relay { key: PublicKey::nobodys() });
        self.numbering.capacity.relays += spare;
        self.numbering.capacity.sites += spare;
    }

    /// For an exchange that can be amended: it can at least double, at the price of a bit or two in each field.
    pub(crate) fn allow_growth(&mut self) {
        (self.numbering.founded.handsets, self.numbering.founded.members) =
            (self.handsets.len(), self.members.len());
        let doubled = |count: usize| (2 * count).max(CAPACITY_MIN).next_power_of_two();
        (self.numbering.capacity.handsets, self.numbering.capacity.members) =
            (doubled(self.handsets.len()), doubled(self.members.len()));
    }
}

fn vacant_site() -> Site {
    let (name, village, links) = (String::new(), String::new(), Vec::new().into());
    Site { name, village, x_km: 0.0, y_km: 0.0, is_market: false, market: None, links }
}
