//! A checked scenario, with the exchange that a steward would found for it.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use harrow_air::Hardware;
use harrow_base::disk::Writes;
use harrow_base::{RequestId, Time};
use harrow_charter::keys::{Secret, Words};
use harrow_charter::{
    Amount, Charter, Founding, HandsetId, Link, MemberId, NewMember, RelayId, Site, SiteId, Survey,
};
use harrow_node::{Owner, native, open_account, open_seats};

use crate::draft::{Draft, HANDSETS, LINKS, LinkRow, MEMBERS, SETTINGS, SITES, SURVEY, Settings, SiteKind};
use crate::error::{Placed, ScenarioError, demand};
use crate::events::{self, Event};
use crate::names::Names;

const DAY_S: f64 = 86_400.0;

/// A place in [`Scenario::nodes`]: the relays, then the directory's handsets, then the clones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u32);

impl NodeId {
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

impl From<RelayId> for NodeId {
    fn from(relay: RelayId) -> Self {
        Self(relay.0.into())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Relay(RelayId),
    Handset(HandsetId),
    /// One more handset with this member's key. It is off until its `clone` event.
    Clone(MemberId),
}

#[derive(Clone, Debug)]
pub struct Node {
    pub name: String,
    pub part: Part,
    /// Where it starts.
    pub site: SiteId,
    /// How far out its clock starts, if the scenario says.
    pub clock_error_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    /// What a true clock reads at the start. A clock's days begin at midnight.
    pub clock_at_start: Time,
    /// Like every time in a scenario or a record, this counts from the start of the run.
    pub end: Time,
    pub clock_drift_ppm: f64,
    /// The links as they truly are. They are for the medium alone: a node gets the charter's survey.
    pub terrain: Survey,
    pub hardware: Hardware,
    pub charter: Arc<Charter>,
    pub nodes: Vec<Node>,
    pub events: Vec<Event>,
    /// How many requests [`Self::stop_at`] has dropped.
    pub requests_unplayed: usize,
    /// The `id` of each text and payment. Nodes see only the number, which is as good as random.
    pub request_names: BTreeMap<RequestId, String>,
}

/// The names that a scenario's tables give.
pub(crate) struct Directory {
    pub sites: Names<SiteId>,
    pub spots: Names<SiteId>,
    pub nodes: Names<NodeId>,
    pub members: Names<MemberId>,
}

impl Directory {
    pub fn new() -> Self {
        Self {
            sites: Names::new("site", "list it in sites.csv"),
            spots: Names::new("spot", "list it in sites.csv, with kind `spot`"),
            nodes: Names::new("relay or handset", "list it in sites.csv or handsets.csv, or clone it first"),
            members: Names::new("member", "list them in members.csv"),
        }
    }
}

impl Scenario {
    /// `seed` overrides the scenario's own.
    pub fn load(folder: &Path, seed: Option<u64>) -> Result<Self, ScenarioError> {
        let mut draft = Draft::read(folder)?;
        draft.settings.seed = seed.unwrap_or(draft.settings.seed);
        Self::found(&draft)
    }

    /// Checks the draft, makes everyone's keys from its seed and founds the exchange.
    pub fn found(draft: &Draft) -> Result<Self, ScenarioError> {
        let settings = &draft.settings;
        check_settings(settings).at(SETTINGS)?;
        let mut directory = Directory::new();
        let mut nodes = Vec::new();
        let map = map(draft, &mut directory, &mut nodes)?;
        let terrain = with_links(map.clone(), &draft.links, LINKS, &directory)?;
        let survey = match &draft.survey {
            Some(rows) => surveyed(map, nodes.len(), rows, SURVEY, &directory)?,
            None => terrain.clone(),
        };
        let charter = Arc::new(charter(draft, survey, &mut directory, &mut nodes)?);
        let mut scenario = Self {
            seed: settings.seed,
            // A day is added so that a slow clock has somewhere to be.
            clock_at_start: Time::from_secs_f64(DAY_S + settings.start_hour * 3600.0),
            end: Time::from_secs_f64(settings.end_s),
            clock_drift_ppm: settings.clock_drift_ppm,
            terrain,
            hardware: settings.hardware,
            charter,
            nodes,
            events: Vec::new(),
            requests_unplayed: 0,
            request_names: BTreeMap::new(),
        };
        events::resolve(&draft.events, directory, &mut scenario)?;
        Ok(scenario)
    }

    /// Ends it no later than this, and drops the events that would have come after.
    pub fn stop_at(&mut self, stop: Time) {
        let later = self.events.iter().filter(|event| event.at > stop);
        self.requests_unplayed +=
            later.filter(|event| matches!(event.action, crate::Action::Request(..))).count();
        self.give_up_at(stop);
    }

    /// The same for a run that has jammed, which is judged by what was played.
    pub fn give_up_at(&mut self, stop: Time) {
        self.end = self.end.min(stop);
        self.events.retain(|event| event.at <= stop);
    }

    pub fn node(&self, node: NodeId) -> &Node {
        &self.nodes[node.index()]
    }

    pub fn node_ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.nodes.len() as u32).map(NodeId)
    }

    pub fn is_relay(&self, node: NodeId) -> bool {
        node.index() < self.charter.relays.len()
    }

    /// The member's own handset.
    pub fn handset_of(&self, member: MemberId) -> NodeId {
        NodeId(self.charter.relays.len() as u32 + self.charter.member(member).handset.0)
    }

    /// What [`Secret::from_seed`] makes this member's secret from.
    pub fn member_seed(&self, member: MemberId) -> [u8; 32] {
        self.member_words(member).seed(0)
    }

    pub fn member_words(&self, member: MemberId) -> Words {
        Words(derive(self.seed, "member", self.charter.member(member).name))
    }

    pub fn relay_seed(&self, relay: RelayId) -> [u8; 32] {
        derive(self.seed, "relay", self.charter.relay_name(relay))
    }

    /// What set-up writes on a node's disk, before its first start.
    pub fn set_up(&self, node: NodeId) -> Writes {
        let mut writes = Writes::default();
        if self.charter.wards.iter().flat_map(|ward| ward.seats).any(|seat| NodeId::from(seat) == node) {
            open_seats(&mut writes);
        } else if let Part::Handset(handset) = self.node(node).part {
            self.charter
                .handset(handset)
                .members
                .iter()
                .for_each(|&member| open_account(member, &mut writes));
        }
        writes
    }

    /// The same for a handset that keeps a mark, and on which its members have joined. It must be saved under that mark.
    pub fn set_up_with_mark(&self, node: NodeId) -> Writes {
        let mut writes = self.set_up(node);
        if let Part::Handset(handset) = self.node(node).part {
            self.charter
                .handset(handset)
                .members
                .iter()
                .for_each(|&member| native::open(member, &mut writes));
        }
        writes
    }

    /// Whose handset this node is, or `None` if it is a relay.
    pub fn owner(&self, node: NodeId) -> Option<Owner> {
        let secret = |member| Secret::from_seed(&self.member_seed(member));
        match self.node(node).part {
            Part::Relay(_) => None,
            Part::Clone(member) => Some(Owner::Guest(member, secret(member))),
            Part::Handset(handset) => {
                let members = self.charter.handset(handset).members.iter();
                Some(Owner::Household {
                    members: members.map(|&id| (id, secret(id))).collect(),
                    forwards: true,
                })
            }
        }
    }
}

/// Bytes that depend on the seed, and tell whoever lacks it nothing about any others.
pub(crate) fn derive(seed: u64, purpose: &str, name: &str) -> [u8; 32] {
    blake3::derive_key("harrow 2027 scenario", format!("{seed} {purpose} {name}").as_bytes())
}

/// The error says which setting to mend, and leaves naming the file to the caller.
pub fn check_settings(
    Settings { start_hour, end_s, nearby_km, clock_drift_ppm, radio, hardware, .. }: &Settings,
) -> Result<(), String> {
    demand((0.0..=24.0).contains(start_hour), "set `start_hour` from 0 to 24")?;
    demand((0.0..1e10).contains(end_s), "set `end_s` to the seconds that the run lasts")?;
    demand(*nearby_km >= 0.0, "set `nearby_km` to 0 or more")?;
    demand((0.0..=100_000.0).contains(clock_drift_ppm), "set `clock_drift_ppm` from 0 to 100000")?;
    demand((0.0..=1.0).contains(&hardware.shared_fading), "set `shared_fading` from 0 to 1")?;
    demand(hardware.snr_ceiling_db.is_none_or(f32::is_finite), "give `snr_ceiling_db` as a number")?;
    demand(radio.channels >= 1, "set `channels` to 1 or more")?;
    demand(
        (1..=255).contains(&radio.max_frame_bytes),
        "set `max_frame_bytes` from 1 to 255, as LoRa allows",
    )?;
    demand(radio.duty_cycle > 0.0 && radio.duty_cycle <= 1.0, "set `duty_cycle` above 0 and at most 1")?;
    demand(radio.duty_window_s >= 1, "set `duty_window_s` to 1 or more")?;
    demand((0.0..100.0).contains(&radio.fading_db), "set `fading_db` to 0 or more, and below 100")
}

/// The sites and their positions, with no links yet.
pub(crate) fn map(
    draft: &Draft,
    directory: &mut Directory,
    nodes: &mut Vec<Node>,
) -> Result<Survey, ScenarioError> {
    demand(draft.sites.len() <= usize::from(u16::MAX), "keep to 65,535 sites").at(SITES)?;
    let mut rows: Vec<_> = draft.sites.iter().enumerate().collect();
    rows.sort_by_key(|(_, site)| site.kind != SiteKind::Relay);
    let mut sites = Vec::new();
    for (row, site) in rows {
        let (id, name) = (SiteId::at(sites.len()), site.site.clone());
        directory.sites.add(&name, id).at_row(SITES, row)?;
        demand((site.x_km + site.y_km).is_finite(), "give `x_km` and `y_km` as numbers")
            .at_row(SITES, row)?;
        if site.kind == SiteKind::Relay {
            directory.nodes.add(&name, RelayId(id.0).into()).at_row(SITES, row)?;
            nodes.push(Node {
                name: name.clone(),
                part: Part::Relay(RelayId(id.0)),
                site: id,
                clock_error_s: None,
            });
        } else {
            directory.spots.add(&name, id).at_row(SITES, row)?;
        }
        let is_held =
            |village: &String| draft.sites.iter().any(|other| other.is_market() && other.village == *village);
        demand(site.market.iter().all(is_held), "as `market`, name a village that has a `market…` spot")
            .at_row(SITES, row)?;
        let is_market = site.is_market();
        let (village, x_km, y_km) = (site.village.clone(), site.x_km, site.y_km);
        sites.push(Site {
            name,
            village,
            x_km,
            y_km,
            is_market,
            links: Vec::new().into(),
            market: site.market.clone(),
        });
    }
    Ok(Survey { sites })
}

/// What a steward believes the links to be: these rows, or with none, an estimate from the map.
pub(crate) fn surveyed(
    mut map: Survey,
    relays: usize,
    rows: &[LinkRow],
    file: &str,
    directory: &Directory,
) -> Result<Survey, ScenarioError> {
    if rows.is_empty() {
        map.estimate_links(relays);
    }
    with_links(map, rows, file, directory)
}

fn with_links(
    Survey { mut sites }: Survey,
    rows: &[LinkRow],
    file: &str,
    directory: &Directory,
) -> Result<Survey, ScenarioError> {
    for (row, link) in rows.iter().enumerate() {
        let from = directory.sites.get(&link.from).at_row(file, row)?;
        let to = directory.sites.get(&link.to).at_row(file, row)?;
        demand(link.snr_db.is_finite(), "give `snr_db` as a number").at_row(file, row)?;
        demand((0.0..=1.0).contains(&link.loss), "`loss` is a chance: set it from 0 to 1")
            .at_row(file, row)?;
        // Where a link is listed twice, the later row stands.
        let (links, link) =
            (sites[from.index()].links.to_mut(), Link { to, snr_db: link.snr_db, loss: link.loss });
        match links.binary_search_by_key(&to, |link| link.to) {
            Ok(place) => links[place] = link,
            Err(place) => links.insert(place, link),
        }
    }
    Ok(Survey { sites })
}

fn charter(
    draft: &Draft,
    survey: Survey,
    directory: &mut Directory,
    nodes: &mut Vec<Node>,
) -> Result<Charter, ScenarioError> {
    let Settings { seed, nearby_km, radio: band, .. } = draft.settings;
    let enrol = |seed| Secret::from_seed(&seed).enrol();
    let relays: Vec<_> = nodes.iter().map(|relay| enrol(derive(seed, "relay", &relay.name))).collect();

    let (mut handsets, mut handset_ids) = (Vec::new(), Names::new("handset", "list it in handsets.csv"));
    for (row, handset) in draft.handsets.iter().enumerate() {
        let (name, site) = (&handset.handset, directory.spots.get(&handset.home).at_row(HANDSETS, row)?);
        handset_ids.add(name, HandsetId::at(row)).at_row(HANDSETS, row)?;
        directory.nodes.add(name, NodeId(nodes.len() as u32)).at_row(HANDSETS, row)?;
        nodes.push(Node {
            name: name.clone(),
            part: Part::Handset(HandsetId::at(row)),
            site,
            clock_error_s: None,
        });
        handsets.push((name.clone(), site));
    }

    let mut members = Vec::new();
    for (row, member) in draft.members.iter().enumerate() {
        directory.members.add(&member.member, MemberId::at(row)).at_row(MEMBERS, row)?;
        members.push(NewMember {
            name: member.member.clone(),
            handset: handset_ids.get(&member.handset).at_row(MEMBERS, row)?,
            credit_limit: Amount::try_from(member.credit_limit).at_row(MEMBERS, row)?,
            enrolment: enrol(Words(derive(seed, "member", &member.member)).seed(0)),
        });
    }

    let (name, network_key) = ("Harrow Valley Exchange".into(), derive(seed, "network", ""));
    // The steward has measured it with `harrow link-test`.
    let turnaround_ms =
        harrow_base::radio::TURNAROUND_MS.saturating_add(draft.settings.hardware.handset_lag_ms);
    let language = crate::sample::learn_language(draft.sample.as_deref())?;
    Charter::found(Founding { name, network_key, band, survey, nearby_km, relays, handsets, members })
        .map(|charter| Charter { turnaround_ms, language, ..charter })
        .at(SITES)
}
