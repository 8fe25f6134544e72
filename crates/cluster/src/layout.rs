//! What every machine of a rehearsal must agree on.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::str::FromStr;

use anyhow::{Result, bail, ensure};
use harrow_base::{Duration, Time};
use harrow_daemon::{Clock, Slowdown};
use harrow_radio::{Plan, Region};
use harrow_scenario::{NodeClock, NodeId, Scenario};

/// Below the ports that the system hands out by itself.
const PORTS: std::ops::Range<usize> = 20_000..32_000;
const BLOCK_PORTS: usize = 50;

const START_WAIT_PER_NODE: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    pub start_unix_s: u64,
    pub speed: f64,
    /// What is played in real time, whatever the speed.
    pub real_time: Option<Stretch>,
    /// The first runs the air, and the others share the nodes. With none, all is on this machine.
    pub machines: Vec<String>,
    /// Node `n`'s radio is at this port plus `n`: by UDP at a relay's machine, by TCP at the air's.
    pub first_port: u16,
    /// Whether each node has memory for a disk mark.
    pub has_marks: bool,
}

/// From one second of the scenario until another, written `FROM..UNTIL`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stretch(u32, u32);

impl FromStr for Stretch {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(from, until): (&str, &str)| Some(Self(from.parse().ok()?, until.parse().ok()?));
        let stretch = text.split_once("..").and_then(parse).filter(|it| it.0 < it.1);
        stretch.ok_or("give an earlier and a later second of the scenario, such as 9000..12600")
    }
}

impl fmt::Display for Stretch {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}..{}", self.0, self.1)
    }
}

impl Layout {
    pub fn check(&self, scenario: &Scenario) -> Result<()> {
        ensure!(Clock::SPEEDS.contains(&self.speed), "--speed: give a number from 0.01 to 10000");
        ensure!(self.machines.len() != 1, "--machines: name two or more, or leave it out");
        let count = scenario.nodes.len();
        ensure!(
            usize::from(self.first_port) + count <= 1 << 16,
            "--port: leave room above it for {count} nodes"
        );
        Ok(())
    }

    /// A start that leaves time for every process to come up. The air has to found the exchange again, which
    /// took `founding` here.
    pub fn soonest_start(scenario: &Scenario, founding: Duration) -> u64 {
        (Clock::unix_now() + 2 * founding + START_WAIT_PER_NODE * scenario.nodes.len() as u32).as_secs() + 2
    }

    /// Finds a run of ports that nothing on this machine uses, and claims them until this process ends.
    ///
    /// The nodes bind their ports later, and let go of them whenever they are off. So that no other
    /// rehearsal takes them meanwhile, each block of ports has one more that stands for it.
    pub fn free_ports(count: usize) -> Result<u16> {
        let address = |port: usize| (Ipv4Addr::LOCALHOST, port as u16);
        let is_free =
            |port| TcpListener::bind(address(port)).is_ok() && UdpSocket::bind(address(port)).is_ok();
        let blocks = count.div_ceil(BLOCK_PORTS);
        for block in 0..(PORTS.len() / BLOCK_PORTS).saturating_sub(blocks) {
            let first = PORTS.start + block * BLOCK_PORTS;
            let claims = (block..block + blocks).map(|block| UdpSocket::bind(address(PORTS.end + block)));
            if let Ok(claims) = claims.collect::<Result<Vec<_>, _>>()
                && (first..first + count).all(is_free)
            {
                std::mem::forget(claims);
                return Ok(first as u16);
            }
        }
        bail!("found no {count} free ports in a row: give --port")
    }

    /// Reads the scenario's time.
    pub fn clock(&self) -> Clock {
        let slowdown = self.real_time.map(|Stretch(from, until)| Slowdown {
            after_s: f64::from(from) / self.speed,
            length_s: f64::from(until - from),
            factor: self.speed,
        });
        Clock { start_unix_s: self.start_unix_s, start_reading_s: 0.0, speed: self.speed, slowdown }
    }

    /// The settings with which a daemon's clock reads as the scenario says.
    pub fn node_clock(&self, NodeClock { set_at, set_to, drift }: NodeClock) -> Clock {
        let start_reading_s = set_to.as_secs_f64() - set_at.as_secs_f64() * (1.0 + drift);
        Clock { start_reading_s, speed: self.speed * (1.0 + drift), ..self.clock() }
    }

    pub async fn sleep_until(&self, time: Time) {
        while !self.clock().until(time).is_zero() {
            tokio::time::sleep(self.clock().until(time)).await;
        }
    }

    pub fn is_spread(&self) -> bool {
        !self.machines.is_empty()
    }

    /// The place in `machines` of the one that runs this node.
    pub fn machine_of(&self, node: NodeId) -> usize {
        if self.is_spread() { 1 + node.index() % (self.machines.len() - 1) } else { 0 }
    }

    /// A machine that goes by name listens on all its addresses, since it may know that name as its loopback.
    pub(crate) fn listen_at(&self, machine: usize, node: NodeId) -> SocketAddr {
        let host = self.host(machine).parse().unwrap_or(Ipv4Addr::UNSPECIFIED);
        (host, self.port(node)).into()
    }

    pub(crate) fn relay_at(&self, node: NodeId) -> String {
        format!("{}:{}", self.host(self.machine_of(node)), self.port(node))
    }

    pub(crate) fn modem_at(&self, node: NodeId) -> String {
        format!("{}:{}", self.host(0), self.port(node))
    }

    fn host(&self, machine: usize) -> &str {
        self.machines.get(machine).map_or("127.0.0.1", String::as_str)
    }

    fn port(&self, node: NodeId) -> u16 {
        self.first_port + node.0 as u16
    }
}

/// EU868, with made-up frequencies above it if the scenario has more channels than that.
pub(crate) fn plan(scenario: &Scenario) -> Plan {
    let mut plan = Plan { region: Region::Simulated, ..Plan::eu868() };
    let lacking = usize::from(scenario.charter.band.channels).saturating_sub(plan.channels_hz.len());
    plan.channels_hz.extend((870_100_000..).step_by(200_000).take(lacking));
    plan
}
