//! The amendments that make an exchange larger: room for members, a newcomer in a household, another relay.
//! All stay within the [capacity](Charter::capacity), and none gives a number a new meaning.

use alloc::string::String;
use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::amendment::AmendmentError::{self, *};
use super::amendment::{demand, is_fit_name};
use super::cards::Card;
use crate::keys::PublicKey;
use crate::path_loss::estimate_snr_db;
use crate::survey::ESTIMATED_LOSS;
use crate::{
    Amount, Charter, Handset, HandsetId, HandsetRow, Link, Member, MemberId, MemberRow, RelayId, SiteId,
    WardId,
};

/// A text names its sender and its reader by their places in their households.
pub const HOUSEHOLD_MAX: usize = 16;
/// What SF10 can still read.
const USEFUL_DB_MIN: i8 = -15;

/// A relay on a new roof. It forwards, and has no seat: an account's witnesses are fixed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewRelay {
    /// The first spare number.
    pub relay: RelayId,
    pub name: String,
    /// On the survey's map, in metres.
    pub position_m: (i32, i32),
    /// A first guess at whom it hears, and they it, with the SNR in dB. In the order of their numbers.
    pub links: Vec<(SiteId, i8)>,
    pub card: Card,
}

impl NewRelay {
    /// The amendment then takes at most four frames.
    pub const LINKS_MAX: usize = 64;

    /// With its links guessed from the map. `None` if there is no spare number.
    pub fn estimate(name: String, (x_km, y_km): (f64, f64), card: Card, charter: &Charter) -> Option<Self> {
        let (survey, relay) = (&charter.survey, charter.spare_relay()?);
        let guess = |id: SiteId| {
            let km = libm::hypot(survey.site(id).x_km - x_km, survey.site(id).y_km - y_km);
            (id, estimate_snr_db(km, 1 + usize::from(id.index() < charter.relays.len())) as i8)
        };
        let others = (0..relay.index()).chain(charter.relays.len()..survey.sites.len()).map(SiteId::at);
        let mut links: Vec<_> = others.map(guess).filter(|&(_, snr_db)| snr_db >= USEFUL_DB_MIN).collect();
        links.sort_by_key(|&(_, snr_db)| Reverse(snr_db));
        links.truncate(Self::LINKS_MAX);
        links.sort();
        let position_m = (libm::round(1000.0 * x_km) as i32, libm::round(1000.0 * y_km) as i32);
        Some(Self { relay, name, position_m, links, card })
    }
}

impl Charter {
    /// How many more vacancies can ever be made.
    pub fn room_left(&self) -> usize {
        let capacity = self.capacity();
        (capacity.members - self.members.len()).min(capacity.handsets - self.handsets.len())
    }

    /// The number that the next new relay gets, unless all are used.
    pub fn spare_relay(&self) -> Option<RelayId> {
        self.relays.iter().position(|relay| relay.is_vacant()).map(RelayId::at)
    }

    /// The ward of whoever lives nearest to a spot.
    pub fn ward_near(&self, spot: SiteId) -> Option<WardId> {
        let km = |member: &Member| self.survey.km(spot, self.handset(member.handset).home);
        self.members.iter().min_by(|a, b| km(a).total_cmp(&km(b))).map(|member| member.ward)
    }

    pub(super) fn add_vacancy(&mut self, home: SiteId, ward: WardId) {
        let (member, handset) = (MemberId::at(self.members.len()), HandsetId::at(self.handsets.len()));
        let (name, key) = (String::new(), PublicKey::nobodys());
        self.handsets.push(HandsetRow { name: name.clone(), home, members: [member].into() });
        self.members.push(MemberRow { name, handset, credit_limit: Amount::ZERO, ward, key });
        self.wards[ward.index()].members.to_mut().push(member);
    }

    pub(super) fn make_room(
        &mut self,
        home: SiteId,
        ward: WardId,
        count: usize,
    ) -> Result<(), AmendmentError> {
        demand(self.is_spot(home) && ward.index() < self.wards.len(), Unknown)?;
        demand(count > 0, NoChange)?;
        demand(count <= self.room_left(), NoRoom(self.room_left()))?;
        (0..count).for_each(|_| self.add_vacancy(home, ward));
        Ok(())
    }

    fn is_spot(&self, site: SiteId) -> bool {
        (self.relays.len()..self.survey.sites.len()).contains(&site.index())
    }

    pub(super) fn relocate(&mut self, handset: HandsetId, home: SiteId) -> Result<(), AmendmentError> {
        let is_lived_in = handset.index() < self.handsets.len() && self.residents(handset).next().is_some();
        demand(is_lived_in && self.is_spot(home), Unknown)?;
        demand(core::mem::replace(&mut self.handsets.at_mut(handset.index()).home, home) != home, NoChange)
    }

    /// Moves a vacancy to the end of a household at the same spot. The handset that was meant for it stays empty.
    pub(super) fn lodge(&mut self, member: MemberId, household: HandsetId) -> Result<(), AmendmentError> {
        let own = self.members.get(member.index()).ok_or(Unknown)?.handset;
        let Handset { home, members, .. } = self.handsets.get(household.index()).ok_or(Unknown)?;
        demand(self.residents(household).next().is_some(), Unknown)?;
        demand(self.member(member).is_vacant() && home == self.handset(own).home, NotVacant)?;
        demand(members.len() < HOUSEHOLD_MAX, HouseholdFull)?;
        self.handsets.at_mut(own.index()).members.retain(|&other| other != member);
        self.handsets.at_mut(household.index()).members.push(member);
        self.members.at_mut(member.index()).handset = household;
        Ok(())
    }

    pub(super) fn add_relay(&mut self, new: &NewRelay) -> Result<(), AmendmentError> {
        let NewRelay { relay, ref name, position_m: (x_m, y_m), ref links, ref card } = *new;
        demand(self.spare_relay() == Some(relay), NoSpareRelay)?;
        demand(is_fit_name(name), BadName)?;
        demand(self.survey.sites.iter().all(|site| site.name != *name), SiteNameTaken)?;
        let is_relay = |site: SiteId| site.index() < relay.index();
        let is_sound = links.len() <= NewRelay::LINKS_MAX
            && links.is_sorted_by(|before, after| before.0 < after.0)
            && links.iter().all(|&(site, _)| is_relay(site) || self.is_spot(site));
        demand(is_sound, Unknown)?;
        demand(links.iter().any(|&(site, _)| is_relay(site)), OutOfReach)?;
        self.relays.to_mut()[relay.index()].key = self.unused(card.enrolment())?;

        let own = SiteId::from(relay);
        for &(other, snr_db) in links {
            for (from, to) in [(own, other), (other, own)] {
                let links = self.survey.sites[from.index()].links.to_mut();
                let place = links.partition_point(|link| link.to < to);
                links.insert(place, Link { to, snr_db: snr_db.into(), loss: ESTIMATED_LOSS });
            }
        }
        // It is put in no village, since a village is known on the air by its first site.
        let site = &mut self.survey.sites[own.index()];
        (site.name, site.x_km, site.y_km) = (name.clone(), f64::from(x_m) / 1000.0, f64::from(y_m) / 1000.0);
        Ok(())
    }
}
