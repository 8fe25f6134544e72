//! What a steward sees of a proposal before founding it.

use std::collections::BTreeSet;

use anyhow::Result;
use harrow_charter::{SiteId, wards};
use harrow_plan::{HILLS_DB, Plan};
use serde::Serialize;

use crate::Proposal;
use crate::layout::Layout;

/// What the map shows. It is quick to work out, and an unfinished proposal has one too.
#[derive(Serialize)]
pub(crate) struct Coverage {
    obstacles: Vec<String>,
    links: Vec<Link>,
    /// These two name places by their position in the proposal's list, as links do.
    cut_off: Vec<usize>,
    faint: Vec<usize>,
}

#[derive(Serialize)]
struct Link {
    ends: [usize; 2],
    faint: bool,
}

/// It is of the exchange with every vacancy filled.
#[derive(Clone, Serialize)]
pub struct Review {
    pub members: usize,
    pub wards: Vec<Ward>,
    pub plan: Plan,
}

#[derive(Clone, Serialize)]
pub struct Ward {
    pub villages: BTreeSet<String>,
    pub members: usize,
    pub witnesses: Vec<String>,
}

impl Proposal {
    pub(crate) fn coverage(&self) -> Coverage {
        let layout = self.layout();
        let reach = self.reach(&layout);
        let position = |site: SiteId| {
            let found = self.places.iter().position(|place| std::ptr::eq(place, layout.places[site.index()]));
            found.expect("each site is one of the places")
        };
        let mut links = Vec::new();
        for relay in (0..layout.relays).map(SiteId::at) {
            let others = layout.survey.site(relay).links.iter().map(|link| link.to).filter(|&to| to > relay);
            links.extend(others.filter(|&other| reach.can_talk(relay, other, 0.0)).map(|other| Link {
                ends: [relay, other].map(position),
                faint: !reach.can_talk(relay, other, HILLS_DB),
            }));
        }
        let [cut_off, faint] =
            [reach.cut_off(0.0), reach.faint()].map(|sites| sites.into_iter().map(position).collect());
        Coverage { obstacles: self.obstacles(), links, cut_off, faint }
    }

    /// Each account's home, and the wards.
    fn draw_wards(&self, layout: &Layout) -> (Vec<SiteId>, Vec<harrow_charter::Ward>) {
        let homes = Vec::from_iter(layout.accounts.iter().map(|(_, handset)| layout.homes[handset.index()]));
        let wards =
            wards::draw(&layout.survey, &self.terms.radio, layout.relays, self.terms.nearby_km, &homes);
        (homes, wards)
    }

    /// The relays without any one of which some ward could not return by itself from a power cut. The plan must be workable.
    pub fn weak_links(&self) -> BTreeSet<String> {
        let layout = self.layout();
        let backbone = wards::Backbone::of(&layout.survey, &self.terms.radio, layout.relays);
        let (_, wards) = self.draw_wards(&layout);
        let relays = wards.iter().flat_map(|ward| backbone.weak_links(&ward.seats));
        relays.map(|relay| layout.survey.site(relay.into()).name.clone()).collect()
    }

    /// It is refused if the plan cannot work.
    pub fn review(&self) -> Result<Review> {
        let (plan, layout) = (Plan::make(&self.scenario()?)?, self.layout());
        let (homes, drawn) = self.draw_wards(&layout);
        let name = |site: SiteId| layout.survey.site(site).name.clone();
        let wards = drawn.iter().map(|ward| Ward {
            villages: ward.members.iter().map(|member| name(homes[member.index()])).collect(),
            members: ward.members.len(),
            witnesses: ward.seats.map(|seat| name(seat.into())).into(),
        });
        Ok(Review { members: homes.len(), wards: wards.collect(), plan })
    }
}
