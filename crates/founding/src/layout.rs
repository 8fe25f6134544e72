//! A proposal in the charter's terms: numbered sites with estimated links, and a place for every account.
//! The review, the rehearsal and the founding all start from this, so they all have the same wards.

use anyhow::Result;
use harrow_charter::{HandsetId, Site, SiteId, Survey};
use harrow_plan::Reach;

use crate::{Kind, Member, Place, Proposal};

pub(crate) struct Layout<'a> {
    /// In the order of their sites: the relays first.
    pub places: Vec<&'a Place>,
    pub relays: usize,
    pub survey: Survey,
    /// Each handset's home.
    pub homes: Vec<SiteId>,
    /// The listed members, and then the room that is left in each village.
    pub accounts: Vec<(Option<&'a Member>, HandsetId)>,
}

impl Proposal {
    pub(crate) fn layout(&self) -> Layout<'_> {
        let mut places: Vec<_> = self.places.iter().collect();
        places.sort_by_key(|place| place.kind != Kind::Relay);
        let relays = self.of_kind(Kind::Relay).count();
        let mut survey = Survey { sites: places.iter().map(|place| self.site(place)).collect() };
        survey.estimate_links(relays);

        let site_of = |village: &str| {
            let found = places.iter().position(|place| place.kind == Kind::Village && place.name == village);
            SiteId::at(found.expect("a checked proposal has every member's village"))
        };
        let (mut homes, mut accounts) = (Vec::new(), Vec::<(Option<&Member>, _)>::new());
        let listed = self.members.iter().map(|member| (Some(member), &member.village));
        let room =
            self.of_kind(Kind::Village).flat_map(|it| vec![(None, &it.name); self.terms.room_per_village]);
        for (member, village) in listed.chain(room) {
            let household = member.and_then(|member| self.household_of(member));
            let is_fellow = |other: &Member| self.household_of(other) == household;
            let shared = household
                .as_ref()
                .and_then(|_| accounts.iter().find(|(other, _)| other.is_some_and(is_fellow)));
            let handset = shared.map(|&(_, handset)| handset).unwrap_or_else(|| {
                homes.push(site_of(village));
                HandsetId::at(homes.len() - 1)
            });
            accounts.push((member, handset));
        }
        Layout { places, relays, survey, homes, accounts }
    }

    /// A vacancy always has a handset of its own. As in a village's name, capitals do not matter.
    fn household_of<'a>(&self, member: &'a Member) -> Option<(&'a str, String)> {
        let is_founder = !member.application.is_empty() || member.name == self.terms.steward;
        (is_founder && !member.household.is_empty())
            .then(|| (&*member.village, member.household.to_lowercase()))
    }

    fn site(&self, place: &Place) -> Site {
        let market = self.of_kind(Kind::Market).find(|market| market.name == place.market);
        Site {
            name: place.site_name(),
            village: self.village_at(place).into(),
            x_km: place.east_km,
            y_km: place.north_km,
            is_market: place.kind == Kind::Market,
            market: market.map(|market| self.village_at(market).into()),
            links: Vec::new().into(),
        }
    }

    /// Relays and markets belong to the nearest village.
    fn village_at<'a>(&'a self, place: &'a Place) -> &'a str {
        let villages = self.of_kind(Kind::Village).filter(|_| place.kind != Kind::Village);
        &villages.min_by(|a, b| a.km_to(place).total_cmp(&b.km_to(place))).unwrap_or(place).name
    }

    pub(crate) fn reach<'a>(&self, layout: &'a Layout) -> Reach<'a> {
        let spots = (layout.relays..layout.places.len()).map(SiteId::at).collect();
        Reach { survey: &layout.survey, band: self.terms.radio, relays: layout.relays, spots }
    }

    /// Each reason that an exchange laid out like this could not work, with its cure.
    pub fn obstacles(&self) -> Vec<String> {
        let layout = self.layout();
        let mut found = self.reach(&layout).obstacles();
        if self.of_kind(Kind::Village).next().is_none() {
            found.push("members would have nowhere to live: put a village on the map".into());
        } else if layout.homes.len() < 2 {
            found.push(
                "nobody would have anyone to pay: list more members, or leave room in each village".into(),
            );
        }
        found.extend(
            self.imbalance().map(|it| it + ": mend them, or list an account that holds the difference"),
        );
        found
    }

    pub(crate) fn check_workable(&self) -> Result<()> {
        self.check()?;
        Ok(harrow_plan::refuse(self.obstacles())?)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Proposal, tables};

    #[test]
    fn a_household_is_one_however_its_name_is_capitalised() {
        let places = tables::read_places(b"name,kind,east_km,north_km\nFoot,village,0,0\n").unwrap();
        let mut members = tables::read_members(
            b"name,village,household\nA,Foot,mill\nB,Foot,Mill\nC,Foot,farm\n",
            "Harrow",
        )
        .unwrap();
        members.iter_mut().for_each(|member| member.application = "a slip".into());
        let proposal = Proposal { places, members, ..Proposal::default() };
        let handsets = proposal.layout().accounts.into_iter().map(|(_, handset)| handset.index());
        assert_eq!(Vec::from_iter(handsets.take(3)), [0, 0, 1]);
    }
}
