//! Runs every node of a [`terrain`] on the radio medium, in virtual time.
//!
//! Every test also checks that the medium never has to refuse a command, which includes any frame beyond the duty
//! cycle, and that no node keeps asking to be woken at once.

use std::sync::Arc;

use harrow_air::{Kind, Medium, RadioId};
use harrow_base::radio::{Band, Heard, Purpose, SpreadingFactor, Tuning};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::{HandsetId, MemberId, RelayId, SiteId, Survey};
use harrow_network::wire::{Ack, Entry, Frame, Load, Speaker};
use harrow_network::{Atlas, Event, Network, Port, Role};
use rand::SeedableRng;

use crate::terrain::{self, BAND, NODES, RELAYS};
use crate::{Address, Class, Congestion, Parcel};

pub const MINUTE: u64 = 60;
pub const HOUR: u64 = 3600;
/// Late enough for a clock to be set back by a month.
const BEGINNING: Time = Time::from_secs(100 * 24 * HOUR);
const SPINS_MAX: u32 = 100;

/// Plays a story on several draws of the valley and of the radio's luck.
pub fn for_seeds(count: u64, story: impl Fn(&mut Valley)) {
    for seed in 0..count {
        println!("seed {seed}");
        story(&mut Valley::new(seed));
    }
}

pub fn address(node: usize) -> Address {
    let relay = Address::Relay(RelayId::at(node));
    node.checked_sub(RELAYS).map_or(relay, |handset| Address::Handset(HandsetId::at(handset)))
}

pub fn parcel(to: Address, class: Class, bytes: &[u8]) -> Parcel {
    Parcel::new(to, class, Purpose::Texts, bytes.into())
}

/// Bytes that no other number gives.
pub fn numbered(number: usize, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&number.to_be_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

pub struct Arrival {
    pub at: Time,
    pub node: usize,
    pub from: Address,
    pub congestion: Congestion,
    pub bytes: Vec<u8>,
}

pub struct Transmission {
    pub began: Time,
    pub node: usize,
    pub airtime: Duration,
    pub frame: Frame,
}

struct Node {
    role: Role,
    /// `None` while it is switched off.
    network: Option<Network>,
    clock_error_s: i64,
    /// By the true clock.
    due: Option<Time>,
    spins: u32,
}

pub struct Valley {
    pub seed: u64,
    pub now: Time,
    pub atlas: Arc<Atlas>,
    pub medium: Medium,
    pub arrivals: Vec<Arrival>,
    /// Every other event, with its node.
    pub events: Vec<(usize, Event)>,
    pub transmissions: Vec<Transmission>,
    nodes: Vec<Node>,
    dice: Dice,
}

impl Valley {
    pub fn new(seed: u64) -> Self {
        Self::with_links(seed, BAND, &terrain::survey(seed))
    }

    /// The nodes are given the seed's survey, and the medium goes by `true_links`.
    pub fn with_links(seed: u64, band: Band, true_links: &Survey) -> Self {
        let mut valley = Self {
            seed,
            now: BEGINNING,
            atlas: terrain::atlas(band, terrain::survey(seed)),
            medium: Medium::new(true_links, band, seed),
            arrivals: Vec::new(),
            events: Vec::new(),
            transmissions: Vec::new(),
            nodes: Vec::new(),
            dice: Dice::seed_from_u64(seed),
        };
        for node in 0..NODES {
            let handset = |id| Role::Handset { id: HandsetId::at(id), forwards: true };
            let role = node.checked_sub(RELAYS).map_or(Role::Relay(RelayId::at(node)), handset);
            valley.add(role, terrain::home(node));
        }
        valley
    }

    pub fn add_guest(&mut self, member: MemberId, spot: SiteId) -> usize {
        self.add(Role::Guest(member), spot)
    }

    fn add(&mut self, role: Role, site: SiteId) -> usize {
        self.medium.add_radio(if let Role::Relay(_) = role { Kind::Relay } else { Kind::Handset }, site);
        self.nodes.push(Node { role, network: None, clock_error_s: 0, due: None, spins: 0 });
        self.start(self.nodes.len() - 1, Start::Founding);
        self.nodes.len() - 1
    }

    fn start(&mut self, node: usize, start: Start) {
        self.medium.switch_on(self.now, radio(node));
        let (role, dice) = (self.nodes[node].role, Dice::from_rng(&mut self.dice));
        self.nodes[node].network =
            Some(Network::new(self.atlas.clone(), role, start, dice, self.clock(node)));
        self.serve(node);
    }

    pub fn switch_off(&mut self, node: usize) {
        self.medium.switch_off(radio(node));
        (self.nodes[node].network, self.nodes[node].due) = (None, None);
    }

    /// It forgets everything.
    pub fn restart(&mut self, node: usize) {
        self.switch_off(node);
        self.start(node, Start::Restart);
    }

    pub fn restart_with_clock_error(&mut self, node: usize, seconds: i64) {
        self.nodes[node].clock_error_s = seconds;
        self.restart(node);
    }

    /// As after a flat clock battery.
    pub fn restart_with_clock_at_zero(&mut self, node: usize) {
        self.restart_with_clock_error(node, -(self.now.as_secs() as i64));
    }

    pub fn carry(&mut self, node: usize, spot: SiteId) {
        self.medium.carry(self.now, radio(node), spot);
    }

    /// Lets `act` at a running node, with its own clock's reading, and carries out what follows.
    pub fn with<T>(&mut self, node: usize, act: impl FnOnce(&mut Network, Time) -> T) -> T {
        let now = self.clock(node);
        let outcome = act(self.nodes[node].network.as_mut().expect("the node is on"), now);
        self.serve(node);
        outcome
    }

    /// Has one node hear a frame that nobody sent, as if from `site`.
    pub fn inject(&mut self, node: usize, site: SiteId, acks: Vec<Ack>, entries: Vec<Entry>) {
        let handset = Speaker::Handset { listens: SpreadingFactor::Sf7, solicits: false };
        let speaker = if site.index() < RELAYS { Speaker::Relay(Load::default()) } else { handset };
        self.inject_frame(node, &Frame { site, speaker, report: None, acks, entries });
    }

    pub fn inject_frame(&mut self, node: usize, frame: &Frame) {
        let (bytes, tuning) = (frame.seal(&self.atlas), Tuning { channel: 0, sf: SpreadingFactor::Sf7 });
        self.with(node, |network, now| {
            network.handle_frame(now, Heard { bytes: &bytes, tuning, snr_db: 3.0 })
        });
    }

    pub fn send(&mut self, from: usize, to: Address, class: Class, bytes: &[u8]) {
        self.send_parcel(from, parcel(to, class, bytes));
    }

    pub fn send_parcel(&mut self, from: usize, parcel: Parcel) {
        let port = if parcel.class == Class::Expedited { Port::Payments } else { Port::Texts };
        self.with(from, |network, now| network.send(now, port, parcel));
    }

    pub fn run(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        loop {
            let timers = self.nodes.iter().enumerate().filter_map(|(node, it)| Some((it.due?, node)));
            let (due, node) = timers.min().unwrap_or((end, 0));
            if let Some((at, event)) = self.medium.poll(due.min(end)) {
                self.now = at;
                self.handle(event);
            } else if due < end {
                self.now = due;
                self.with(node, |network, now| network.handle_timeout(now));
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// Every arrival of these bytes, at any node.
    pub fn arrivals_of(&self, bytes: &[u8]) -> Vec<&Arrival> {
        self.arrivals.iter().filter(|arrival| arrival.bytes == bytes).collect()
    }

    /// The nodes at which these bytes arrived, once for each arrival.
    pub fn recipients(&self, bytes: &[u8]) -> Vec<usize> {
        self.arrivals_of(bytes).iter().map(|arrival| arrival.node).collect()
    }

    /// The node that sent each frame which held these bytes.
    pub fn senders(&self, bytes: &[u8]) -> Vec<usize> {
        let holds = |it: &&Transmission| it.frame.entries.iter().any(|entry| entry.packet.payload == bytes);
        self.transmissions.iter().filter(holds).map(|it| it.node).collect()
    }

    fn clock(&self, node: usize) -> Time {
        shifted(self.now, self.nodes[node].clock_error_s)
    }

    fn handle(&mut self, event: harrow_air::Event) {
        match event {
            harrow_air::Event::Began { sender, frame } => self.transmissions.push(Transmission {
                began: self.now,
                node: sender.0 as usize,
                airtime: self.atlas.charter().band.time_on_air(frame.tuning.sf, frame.bytes.len()),
                frame: Frame::open(&frame.bytes, &self.atlas).expect("a node's own frame is well formed"),
            }),
            harrow_air::Event::Ended { frame, receptions, .. } => {
                for reception in receptions {
                    let heard = Heard { bytes: &frame.bytes, tuning: frame.tuning, snr_db: reception.snr_db };
                    let node = reception.radio.0 as usize;
                    let now = self.clock(node);
                    // As in a real driver, a node is polled only if it says that there is something new.
                    if self.nodes[node].network.as_mut().is_some_and(|it| it.handle_frame(now, heard)) {
                        self.serve(node);
                    }
                }
            }
            harrow_air::Event::Answered { radio, answer } => {
                self.with(radio.0 as usize, |network, now| network.handle_answer(now, answer));
            }
        }
    }

    fn serve(&mut self, node: usize) {
        let (at, clock) = (self.now, self.clock(node));
        let Node { network: Some(network), clock_error_s, due, spins, .. } = &mut self.nodes[node] else {
            return;
        };
        loop {
            match network.poll_event() {
                Some(Event::Arrived { from, congestion, bytes, .. }) => {
                    self.arrivals.push(Arrival { at, node, from, congestion, bytes });
                }
                Some(event) => self.events.push((node, event)),
                None => {
                    let Some(command) = network.poll_radio(clock) else { break };
                    if let Err(refusal) = self.medium.handle_command(at, radio(node), command) {
                        panic!("node {node}: {refusal}");
                    }
                }
            }
        }
        *due = network.poll_timeout().map(|reading| shifted(reading, -*clock_error_s).max(at));
        *spins = if *due == Some(at) { *spins + 1 } else { 0 };
        assert!(*spins < SPINS_MAX, "node {node} keeps asking to be woken at once");
    }
}

fn radio(node: usize) -> RadioId {
    RadioId(node as u32)
}

fn shifted(time: Time, seconds: i64) -> Time {
    Time::from_micros(time.as_micros().saturating_add_signed(seconds * 1_000_000))
}
