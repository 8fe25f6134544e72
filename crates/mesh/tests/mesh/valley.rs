//! A small valley on the real medium, with nothing above the mesh.
//!
//! Eight relays stand in a row. Each hears the next well and the next but one faintly. There is a
//! village at each end and a market in the middle.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, LazyLock};

use harrow_air::{Kind, Medium, RadioId};
use harrow_base::radio::{Band, Frame, Heard, Purpose, SpreadingFactor, Tuning};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{
    Address, Amount, Charter, Class, Founding, HandsetId, Link, MemberId, NewMember, Parcel, RelayId, Site,
    SiteId, Survey, Urgency,
};
use harrow_mesh::wire::{self, Body, Speaker};
use harrow_mesh::{Atlas, Event, Mesh, Port, Role};
use rand::SeedableRng;

pub const RELAYS: usize = 8;
pub const WEST: SiteId = SiteId(8);
pub const MARKET: SiteId = SiteId(9);
pub const EAST: SiteId = SiteId(10);
/// Its one relay reaches it only at SF9.
pub const HOLLOW: SiteId = SiteId(11);
pub const HOMES: [SiteId; 7] = [WEST, WEST, EAST, EAST, MARKET, MARKET, HOLLOW];

/// Nodes are numbered with the relays first.
pub const ANN: usize = RELAYS;
pub const ALF: usize = RELAYS + 1;
pub const EVE: usize = RELAYS + 2;
pub const ELI: usize = RELAYS + 3;
pub const MAX: usize = RELAYS + 4;
pub const MEG: usize = RELAYS + 5;
pub const HAL: usize = RELAYS + 6;

pub const BAND: Band = Band::EU868;

pub static ATLAS: LazyLock<Arc<Atlas>> = LazyLock::new(|| atlas(BAND));

pub fn secret(node: usize) -> Secret {
    Secret::from_seed(&[node as u8; 32])
}

pub fn address(node: usize) -> Address {
    node.checked_sub(RELAYS)
        .map_or(Address::Relay(RelayId(node as u16)), |id| Address::Handset(HandsetId::at(id)))
}

pub fn survey() -> Survey {
    let snr_db = |low: u16, high: u16| match (low, high) {
        (_, ..=7) if high - low == 1 => Some(6.0),
        (_, ..=7) if high - low == 2 => Some(-8.0),
        (0, 8) | (3, 9) | (7, 10) => Some(14.0),
        (4, 9) => Some(4.0),
        (1, 8) | (6, 10) | (2, 9) | (5, 9) => Some(-9.0),
        (5, 11) => Some(-10.5),
        (8.., _) if low == high => Some(16.0),
        _ => None,
    };
    let site = |from: u16| Site {
        name: format!("s{from}"),
        village: format!("v{from}"),
        x_km: f64::from(from % 8) / 2.0,
        y_km: 0.0,
        is_market: SiteId(from) == MARKET,
        links: (0..12)
            .filter_map(|to| {
                Some(Link { to: SiteId(to), snr_db: snr_db(from.min(to), from.max(to))?, loss: 0.06 })
            })
            .collect(),
        market: None,
    };
    Survey { sites: (0..12).map(site).collect() }
}

/// The same survey with one link changed, both ways. With `None` there is no such link.
pub fn with_link(mut survey: Survey, one: u16, other: u16, snr_db: Option<f32>) -> Survey {
    for (from, to) in [(one, SiteId(other)), (other, SiteId(one))] {
        let links = survey.sites[usize::from(from)].links.to_mut();
        links.retain(|link| link.to != to);
        links.extend(snr_db.map(|snr_db| Link { to, snr_db, loss: 0.06 }));
        links.sort_by_key(|link| link.to);
    }
    survey
}

/// The usual spots, among relays that stand together and have these links. The lower number comes first.
pub fn survey_of_relays(snr_db: impl Fn(u16, u16) -> Option<f32>) -> Survey {
    let pairs = (0..8).flat_map(|high| (0..high).map(move |low| (low, high)));
    let mut survey =
        pairs.fold(survey(), |survey, (low, high)| with_link(survey, low, high, snr_db(low, high)));
    survey.sites.iter_mut().for_each(|site| site.x_km = 0.0);
    survey
}

pub fn atlas(band: Band) -> Arc<Atlas> {
    atlas_of(band, survey(), &HOMES)
}

pub fn atlas_of(band: Band, survey: Survey, homes: &[SiteId]) -> Arc<Atlas> {
    let member = |id| NewMember {
        name: format!("m{id}"),
        handset: HandsetId::at(id),
        credit_limit: Amount::default(),
        enrolment: secret(RELAYS + id).enrol(),
    };
    let founding = Founding {
        name: "Test".into(),
        network_key: [7; 32],
        band,
        survey,
        nearby_km: 6.0,
        relays: (0..RELAYS).map(|id| secret(id).enrol()).collect(),
        handsets: homes.iter().map(|&home| ("h".into(), home)).collect(),
        members: (0..homes.len()).map(member).collect(),
    };
    Arc::new(Atlas::new(Arc::new(Charter::found(founding).unwrap())))
}

pub struct Valley {
    pub seed: u64,
    /// A run of lost frames has made something take longer than it nearly always does.
    pub is_late: bool,
    pub now: Time,
    pub medium: Medium,
    pub events: Vec<(Time, usize, Event)>,
    pub frames: Vec<(Time, usize, Frame)>,
    pub atlas: Arc<Atlas>,
    nodes: Vec<Option<Mesh>>,
    /// How far ahead each node's own clock is.
    clock_errors_s: BTreeMap<usize, i64>,
    dice: Dice,
}

impl Valley {
    pub fn new(seed: u64) -> Self {
        Self::of(ATLAS.clone(), seed)
    }

    pub fn of(atlas: Arc<Atlas>, seed: u64) -> Self {
        Self::with_links(atlas.clone(), &atlas.charter().survey, seed)
    }

    /// The nodes are given the atlas, and the medium goes by `true_links`.
    pub fn with_links(atlas: Arc<Atlas>, true_links: &Survey, seed: u64) -> Self {
        let medium = Medium::new(true_links, atlas.charter().band, seed);
        let (now, dice) = (Time::from_secs(86_400), Dice::seed_from_u64(seed));
        let mut valley = Self {
            seed,
            is_late: false,
            now,
            medium,
            events: Vec::new(),
            frames: Vec::new(),
            atlas,
            nodes: Vec::new(),
            clock_errors_s: BTreeMap::new(),
            dice,
        };
        let relays = (0..RELAYS).map(|id| (Kind::Relay, SiteId::at(id)));
        let handsets: Vec<_> =
            valley.atlas.charter().handsets.iter().map(|it| (Kind::Handset, it.home)).collect();
        for (node, (kind, site)) in relays.chain(handsets).enumerate() {
            valley.medium.add_radio(kind, site);
            valley.nodes.push(None);
            valley.start(node, role(node), Start::Founding);
        }
        valley
    }

    pub fn add_guest(&mut self, member: usize, spot: SiteId) -> usize {
        self.medium.add_radio(Kind::Handset, spot);
        self.nodes.push(None);
        let role = Role::Guest { member: MemberId::at(member - RELAYS), secret: secret(member) };
        self.start(self.nodes.len() - 1, role, Start::Restart);
        self.nodes.len() - 1
    }

    pub fn start(&mut self, node: usize, role: Role, start: Start) {
        self.medium.switch_on(self.now, radio(node));
        let dice = Dice::from_rng(&mut self.dice);
        self.nodes[node] =
            Some(Mesh::new(self.atlas.clone(), role, start, dice, self.shifted(node, self.now, 1)));
        self.serve(node);
    }

    pub fn switch_on(&mut self, node: usize) {
        self.start(node, role(node), Start::Restart);
    }

    pub fn restart_with_clock_error(&mut self, node: usize, seconds: i64) {
        self.switch_off(node);
        self.clock_errors_s.insert(node, seconds);
        self.switch_on(node);
    }

    /// As after a flat clock battery.
    pub fn lose_date(&mut self, node: usize) {
        self.restart_with_clock_error(node, -(self.now.as_secs() as i64));
    }

    /// As a running clock does now and then.
    pub fn gain_a_second(&mut self, node: usize) {
        *self.clock_errors_s.entry(node).or_default() += 1;
    }

    /// A frame that no node sent reaches this one alone.
    pub fn hear(&mut self, node: usize, bytes: &[u8], sf: SpreadingFactor, snr_db: f32) {
        let heard = Heard { bytes, tuning: Tuning { channel: 0, sf }, snr_db };
        self.with(node, |mesh, now| mesh.handle_frame(now, heard));
    }

    /// An empty frame in a relay's name, which any member can make.
    pub fn beacon(&self, relay: usize, date: Time) -> Vec<u8> {
        let speaker = Speaker::Relay { id: RelayId::at(relay), scarcity: Default::default() };
        wire::seal(&self.atlas, date, speaker, &Body::default()).0
    }

    /// From the true time to a node's own clock, or with a `sign` of -1 back.
    fn shifted(&self, node: usize, time: Time, sign: i64) -> Time {
        let error_s = self.clock_errors_s.get(&node).copied().unwrap_or(0);
        Time::from_micros(time.as_micros().saturating_add_signed(sign * error_s * 1_000_000))
    }

    pub fn switch_off(&mut self, node: usize) {
        self.medium.switch_off(radio(node));
        self.nodes[node] = None;
    }

    pub fn carry(&mut self, node: usize, spot: SiteId) {
        self.medium.carry(self.now, radio(node), spot);
    }

    /// Lets `act` at a node's mesh, and carries out what follows.
    pub fn with<T>(&mut self, node: usize, act: impl FnOnce(&mut Mesh, Time) -> T) -> Option<T> {
        let reading = self.shifted(node, self.now, 1);
        let outcome = act(self.nodes[node].as_mut()?, reading);
        self.serve(node);
        Some(outcome)
    }

    /// A long parcel for a ward stands for a batch, and a short one for an order.
    pub fn send(&mut self, from: usize, to: Address, urgency: Urgency, bytes: &[u8]) {
        let class = match to {
            Address::Ward(_) if bytes.len() > 100 => Class::Batch,
            Address::Ward(_) => Class::Order,
            _ => Class::Plain,
        };
        self.send_as(class, from, to, urgency, bytes);
    }

    pub fn send_as(&mut self, class: Class, from: usize, to: Address, urgency: Urgency, bytes: &[u8]) {
        let port = if urgency == Urgency::Payment { Port::Ledger } else { Port::Post };
        let parcel = Parcel { to, urgency, class, purpose: Purpose::Texts, bytes: bytes.into() };
        self.with(from, |mesh, now| mesh.send(now, port, parcel));
    }

    /// A parcel has been sent, and has had as long as it nearly always takes. The mesh promises only that it arrives if it is
    /// sent again, so that is done if need be. A story may be so [late](nearly_always) on few of its seeds.
    pub fn assert_arrived(&mut self, from: usize, to: usize, urgency: Urgency, bytes: &[u8]) {
        self.is_late |= !self.has(to, bytes);
        assert!(self.sends_until_it_arrives(
            from,
            to,
            urgency,
            bytes,
            if urgency == Urgency::Payment { 120 } else { 3600 },
            3
        ));
    }

    /// Whether a parcel arrives if it is sent again after each wait, as the ledger and the post would, so many times in all.
    pub fn delivers(&mut self, from: usize, to: usize, urgency: Urgency, wait_s: u64, tries: usize) -> bool {
        self.sends_until_it_arrives(from, to, urgency, &self.now.as_secs().to_le_bytes(), wait_s, tries)
    }

    fn sends_until_it_arrives(
        &mut self,
        from: usize,
        to: usize,
        urgency: Urgency,
        bytes: &[u8],
        wait_s: u64,
        tries: usize,
    ) -> bool {
        self.has(to, bytes)
            || (0..tries).any(|_| {
                self.send(from, address(to), urgency, bytes);
                self.run(wait_s);
                self.has(to, bytes)
            })
    }

    pub fn run(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    /// The node's mesh stops for good, and its radio sends this.
    pub fn send_raw(&mut self, node: usize, frame: Frame) {
        self.nodes[node] = None;
        self.medium.handle_command(self.now, radio(node), harrow_base::radio::Command::Send(frame)).unwrap();
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        loop {
            let wakes = self.nodes.iter().enumerate().filter_map(|(node, mesh)| {
                Some((self.shifted(node, mesh.as_ref()?.poll_timeout()?, -1), node))
            });
            let (wake, node) = wakes.min().unwrap_or((end, 0));
            if let Some((at, event)) = self.medium.poll(wake.min(end).max(self.now)) {
                self.now = self.now.max(at);
                self.deliver(event);
            } else if wake < end {
                self.now = self.now.max(wake);
                self.with(node, |mesh, now| mesh.handle_timeout(now));
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// When each copy of these bytes arrived at a node, and from whom.
    pub fn arrivals(&self, node: usize, wanted: &[u8]) -> Vec<(Time, Address)> {
        let arrival = |(at, to, event): &(Time, usize, Event)| match event {
            Event::Arrived { from, bytes, .. } if *to == node && bytes == wanted => Some((*at, *from)),
            _ => None,
        };
        self.events.iter().filter_map(arrival).collect()
    }

    pub fn has(&self, node: usize, wanted: &[u8]) -> bool {
        !self.arrivals(node, wanted).is_empty()
    }

    /// What the nodes in `senders` have spent on frames with anything but upkeep in them.
    pub fn airtime(&self, senders: std::ops::Range<usize>) -> Duration {
        let is_work = |frame: &Frame| {
            frame
                .purposes
                .iter()
                .any(|it| it.is_repeat || !matches!(it.purpose, Purpose::Upkeep | Purpose::Routing))
        };
        let frames = self.frames.iter().filter(|(_, node, frame)| senders.contains(node) && is_work(frame));
        frames.map(|(_, _, frame)| frame.tuning.sf.time_on_air(frame.bytes.len())).sum()
    }

    fn deliver(&mut self, event: harrow_air::Event) {
        match event {
            harrow_air::Event::Began { sender, frame } => {
                self.frames.push((self.now, sender.0 as usize, frame))
            }
            harrow_air::Event::Ended { frame, receptions, .. } => {
                for reception in receptions {
                    let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db: reception.snr_db };
                    self.with(reception.radio.0 as usize, |mesh, now| mesh.handle_frame(now, heard));
                }
            }
            harrow_air::Event::Answered { radio, answer } => {
                self.with(radio.0 as usize, |mesh, now| mesh.handle_answer(now, answer));
            }
        }
    }

    /// Every story also checks that the medium never has to refuse a command.
    fn serve(&mut self, node: usize) {
        let reading = self.shifted(node, self.now, 1);
        let Some(mesh) = &mut self.nodes[node] else { return };
        while let Some(event) = mesh.poll_event() {
            self.events.push((self.now, node, event));
        }
        while let Some(command) = mesh.poll_radio(reading) {
            self.medium
                .handle_command(self.now, radio(node), command)
                .expect("the medium takes every command");
        }
    }
}

fn radio(node: usize) -> RadioId {
    RadioId(node as u32)
}

fn role(node: usize) -> Role {
    match address(node) {
        Address::Handset(id) => Role::Handset { id, secret: secret(node), forwards: true },
        _ => Role::Relay { id: RelayId::at(node), secret: secret(node) },
    }
}

/// Plays a story on many draws of the radio's luck: seeds 0 to 39, or those in `HARROW_SEEDS`, as in `0..399` or `17`.
pub fn always(story: impl Fn(&mut Valley)) {
    always_in(&ATLAS, &ATLAS.charter().survey, story);
}

/// The same in another valley, which may not be as its nodes were told.
pub fn always_in(atlas: &Arc<Atlas>, true_links: &Survey, story: impl Fn(&mut Valley)) {
    assert_eq!(late_seeds(atlas, true_links, seeds("0..39"), story), [], "the story is late on these seeds");
}

/// For a story that a run of lost frames can make [late](Valley::assert_arrived), on under one seed in 500.
/// It must be on time on over 79 seeds in 80, and is played on 400 so that this is a measure and not luck.
pub fn nearly_always(story: impl Fn(&mut Valley)) {
    late_on_under_one_seed_in(80, story);
}

/// The same for one with a faint link or many frames, which is late on up to one seed in a hundred.
pub fn as_a_rule(story: impl Fn(&mut Valley)) {
    late_on_under_one_seed_in(40, story);
}

fn late_on_under_one_seed_in(count: usize, story: impl Fn(&mut Valley)) {
    let seeds = seeds("0..399");
    let late = late_seeds(&ATLAS, &ATLAS.charter().survey, seeds.clone(), story);
    assert!(count * late.len() < seeds.count(), "the story is late on seeds {late:?}");
}

fn seeds(usual: &str) -> RangeInclusive<u64> {
    let wanted = std::env::var("HARROW_SEEDS").unwrap_or(usual.into());
    let [first, last] =
        [wanted.split("..").next(), wanted.rsplit("..").next()].map(|it| it.unwrap().parse().unwrap());
    first..=last
}

fn late_seeds(
    atlas: &Arc<Atlas>,
    true_links: &Survey,
    seeds: RangeInclusive<u64>,
    story: impl Fn(&mut Valley),
) -> Vec<u64> {
    let (mut failed, mut late) = (Vec::new(), Vec::new());
    for seed in seeds {
        let valley = &mut Valley::with_links(atlas.clone(), true_links, seed);
        failed.extend(catch_unwind(AssertUnwindSafe(|| story(valley))).is_err().then_some(seed));
        late.extend(valley.is_late.then_some(seed));
    }
    assert_eq!(failed, [], "the story fails on these seeds");
    late
}
