//! What it costs the mesh alone to carry batches from a market to the wards and seals back:
//! `crossing SCENARIO [TROUBLE...]`, where a trouble is `rush`, `rain`, `outages` or `selfish`.
//!
//! The valley is as it stands at ten o'clock. There is no ledger, so nothing is sent again from end to end.

mod drive;
mod report;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::sync::Arc;

use harrow_air::{Kind, Medium};
use harrow_base::radio::Purpose;
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::{Address, HandsetId, SiteId, WardId};
use harrow_mesh::{Atlas, Mesh};
use harrow_scenario::{Action, Scenario};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

/// The relays have four hours to measure their links first.
const TRADE: std::ops::Range<u64> = 14_400..19_800;
const HEADWAY: Duration = Duration::from_secs(45);
const CALM_HEADWAY: Duration = Duration::from_secs(100);
const RUSH_HEADWAY: Duration = Duration::from_millis(12_500);
/// Each rush takes this part of its period.
const RUSH: std::ops::Range<u64> = 1300..1500;
const RUSH_EVERY_S: u64 = 1800;
/// The rest of the crowd is switched off, and these chatter for them.
const SHOPPERS: usize = 300;
const CLERKS: usize = 100;
/// About a quarter of the common channel, and a twentieth of each room.
const CHATTER_EVERY: Duration = Duration::from_millis(280);
/// Most of the common channel, and half of each room.
const RUSH_CHATTER_EVERY: Duration = Duration::from_millis(50);
const SEAL_BYTES: usize = 55;
const STEP_BYTES: usize = 62;
/// The first byte of a batch or a seal, and of a batch that a seat calls out.
const CARGO: u8 = 1;
const CALL: u8 = 2;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Wake,
    Say(Address, Purpose, Vec<u8>),
    Off,
    On,
}

struct Trip {
    ward: WardId,
    clerk: usize,
    /// When the batch left and arrived, and when the seal did.
    times: Vec<Time>,
}

struct Bench {
    scenario: Scenario,
    atlas: Arc<Atlas>,
    forwards: bool,
    has_rushes: bool,
    medium: Medium,
    nodes: Vec<Option<Mesh>>,
    wakes: Vec<Option<Time>>,
    agenda: BinaryHeap<Reverse<(Time, usize, Step)>>,
    dice: Dice,
    trips: Vec<Trip>,
    calls_heard: usize,
    /// The seconds that each node has sent for, and the relays' frames and seconds by what was in them.
    airtime: Vec<f64>,
    uses: BTreeMap<&'static str, (u32, f64)>,
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let has = |trouble: &str| arguments.iter().any(|it| it == trouble);
    let folder = arguments.first().expect("name a scenario's folder");
    let mut bench =
        Bench::new(Scenario::load(folder.as_ref(), None).expect("a sound scenario"), !has("selfish"));
    let shoppers = bench.gather();
    bench.has_rushes = has("rush");
    bench.plan_chatter(&shoppers[CLERKS..]);
    bench.plan_batches(&shoppers[..CLERKS]);
    bench.medium.fade(if has("rain") { 3.0 } else { 0.0 });
    for second in TRADE.step_by(180).filter(|_| has("outages")) {
        let relay = bench.dice.random_range(0..bench.scenario.charter.relays.len());
        bench.agenda.push(Reverse((Time::from_secs(second), relay, Step::Off)));
        bench.agenda.push(Reverse((Time::from_secs(second + 300), relay, Step::On)));
    }
    bench.run(Time::from_secs(TRADE.end + 300));
    bench.report();
}

impl Bench {
    fn new(scenario: Scenario, forwards: bool) -> Self {
        let (charter, count) = (scenario.charter.clone(), scenario.nodes.len());
        Self {
            medium: Medium::new(&scenario.terrain, charter.band, scenario.seed),
            atlas: Arc::new(Atlas::new(charter)),
            forwards,
            has_rushes: false,
            nodes: (0..count).map(|_| None).collect(),
            wakes: vec![None; count],
            agenda: BinaryHeap::new(),
            dice: Dice::seed_from_u64(scenario.seed),
            trips: Vec::new(),
            calls_heard: 0,
            airtime: vec![0.0; count],
            uses: BTreeMap::new(),
            scenario,
        }
    }

    /// Starts every radio that takes part, and returns those in the market.
    fn gather(&mut self) -> Vec<usize> {
        let mut sites: Vec<SiteId> = self.scenario.nodes.iter().map(|node| node.site).collect();
        for event in self.scenario.events.iter().take_while(|event| event.at < Time::from_secs(36_000)) {
            if let Action::Move(node, spot) = event.action {
                sites[node.index()] = spot;
            }
        }
        let mut shoppers = Vec::new();
        for (node, site) in sites.into_iter().enumerate() {
            let is_relay = node < self.scenario.charter.relays.len();
            self.medium.add_radio(if is_relay { Kind::Relay } else { Kind::Handset }, site);
            if self.scenario.charter.survey.site(site).is_market {
                if shoppers.len() == SHOPPERS {
                    continue;
                }
                shoppers.push(node);
            }
            self.start(Time::ZERO, node, Start::Founding);
        }
        shoppers
    }

    fn plan_chatter(&mut self, shoppers: &[usize]) {
        let (wards, mut now) = (self.scenario.charter.wards.len(), Time::from_secs(TRADE.start - 1500));
        while now < Time::from_secs(TRADE.end) {
            let is_rush = self.is_measured(now) && self.has_rushes;
            let every = if is_rush { RUSH_CHATTER_EVERY } else { CHATTER_EVERY };
            now += every.mul_f32(2.0 * self.dice.random::<f32>());
            let room = Address::Room(WardId::at(self.dice.random_range(0..wards)));
            let to =
                if self.dice.random_bool(if is_rush { 0.7 } else { 0.55 }) { room } else { Address::Nearby };
            let speaker = *shoppers.choose(&mut self.dice).expect("a scenario with a market");
            self.say(now, speaker, to, Purpose::Texts, vec![0; 65]);
        }
    }

    fn plan_batches(&mut self, clerks: &[usize]) {
        let (wards, full) =
            (self.scenario.charter.wards.len(), self.nodes[0].as_ref().map_or(0, Mesh::one_frame_bytes));
        let (mut now, mut headway) =
            (Time::from_secs(TRADE.start), if self.has_rushes { CALM_HEADWAY } else { HEADWAY });
        while now < Time::from_secs(TRADE.end) {
            for ward in (0..wards).map(WardId::at) {
                let at = now + headway.mul_f32(self.dice.random());
                let (number, length) = (self.trips.len(), self.dice.random_range(70..=full));
                let clerk = clerks[number % clerks.len()];
                self.say(at, clerk, Address::Ward(ward), Purpose::Orders, label(number, length));
                self.trips.push(Trip { ward, clerk, times: vec![at] });
            }
            now += headway;
            headway = match (self.has_rushes, self.is_measured(now)) {
                (false, _) => HEADWAY,
                (true, false) => CALM_HEADWAY,
                (true, true) => RUSH_HEADWAY,
            };
        }
    }

    /// With rushes, the figures are for those alone.
    fn is_measured(&self, now: Time) -> bool {
        let Some(trading) = now.as_secs().checked_sub(TRADE.start) else { return false };
        !self.has_rushes || RUSH.contains(&(trading % RUSH_EVERY_S))
    }

    fn say(&mut self, at: Time, node: usize, to: Address, purpose: Purpose, bytes: Vec<u8>) {
        self.agenda.push(Reverse((at, node, Step::Say(to, purpose, bytes))));
    }

    /// The seat that a batch reaches first calls it, four say a step each, and the last sends the seal.
    fn arrive(&mut self, now: Time, node: usize, bytes: &[u8]) {
        let [kind @ (CARGO | CALL), high, low, ..] = *bytes else { return };
        let number = usize::from(u16::from_be_bytes([high, low]));
        let Trip { ward, clerk, times } = &mut self.trips[number];
        if kind == CALL {
            self.calls_heard +=
                self.scenario.charter.ward(*ward).seats.iter().filter(|it| it.index() == node).count();
            return;
        }
        if times.len() != if bytes.len() == SEAL_BYTES { 3 } else { 1 } {
            return;
        }
        times.push(now);
        if bytes.len() == SEAL_BYTES {
            return;
        }
        let step = |count: u32| now + Duration::from_millis(450) * count;
        times.push(step(6));
        let handset = HandsetId::at(*clerk - self.scenario.charter.relays.len());
        let ward = *ward;
        let mut seats = self.scenario.charter.ward(ward).seats.to_vec();
        seats.retain(|seat| self.nodes[seat.index()].is_some());
        self.say(now, node, Address::Seats(ward), Purpose::Votes, [&[CALL], &bytes[1..]].concat());
        // The seats are in order of their distance from the market, and the nearest voter is the last.
        let voters: Vec<_> = seats.choose_multiple(&mut self.dice, 5).collect();
        let tour: Vec<_> =
            seats.iter().filter(|seat| voters.contains(seat)).map(|seat| seat.index()).collect();
        for (&seat, count) in tour[1..].iter().zip(2..) {
            self.say(step(count), seat, Address::Nearby, Purpose::Votes, vec![0; STEP_BYTES]);
        }
        let to = Address::HandsetAt { handset, near: self.scenario.charter.survey.markets()[0][0] };
        self.say(step(6), tour[0], to, Purpose::Certificates, label(number, SEAL_BYTES));
    }
}

/// A batch or a seal, which says whose it is.
fn label(trip: usize, length: usize) -> Vec<u8> {
    let [high, low] = (trip as u16).to_be_bytes();
    [CARGO, high, low].into_iter().cycle().take(length).collect()
}
