//! How far a machine's clock strays from that of the air's machine.
//!
//! Each row of a record is dated by the machine that saw it, so with clocks that disagree a receipt can
//! seem to come before its payment. Clocks drift, so it is measured all through a run.

use std::fmt;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::{Context, Result};
use harrow_daemon::Clock;
use harrow_scenario::{NodeId, Scenario};
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use crate::Layout;

const ASK_WAIT: Duration = Duration::from_millis(250);
/// In the scenario's time. Two machines may be out by twice this, which is about the least time from one
/// row to another that it causes: see `journal/power-cuts.md`.
const SKEW_MAX: Duration = Duration::from_millis(50);

/// The most that this machine's clock has surely been out by, in the scenario's time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skew(pub Duration);

impl Skew {
    /// Takes in that the other clock read `told` at some moment between `asked` and `answered` by ours.
    pub fn note(&mut self, [asked, told, answered]: [Duration; 3], speed: f64) {
        let least = asked.saturating_sub(told).max(told.saturating_sub(answered));
        self.0 =
            self.0.max(Duration::try_from_secs_f64(least.as_secs_f64() * speed).unwrap_or(Duration::MAX));
    }

    pub fn is_harmless(self) -> bool {
        self.0 <= SKEW_MAX
    }

    /// The air's machine tells the time, and the others ask for it. It returns only if it fails.
    pub async fn watch(&mut self, scenario: &Scenario, layout: &Layout, machine: usize) -> Result<()> {
        // A handset's radio is reached by TCP, which leaves its port free for UDP.
        let handset = scenario.node_ids().find(|&node| !scenario.is_relay(node));
        match handset.filter(|_| layout.is_spread()) {
            Some(handset) if machine == 0 => tell(layout, handset).await,
            Some(handset) => self.ask(layout, handset).await,
            None => std::future::pending().await,
        }
        .context("cannot compare the machines' clocks: check --port and --machines")
    }

    async fn ask(&mut self, layout: &Layout, handset: NodeId) -> Result<()> {
        loop {
            sleep(ASK_WAIT).await;
            // A new socket each time, so that a late answer is not taken for the next one.
            let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?;
            let (asked, mut bytes) = (Clock::unix_now(), [0; 8]);
            let exchange = async {
                socket.send_to(&bytes, layout.modem_at(handset)).await?;
                socket.recv(&mut bytes).await
            };
            if let Ok(Ok(8)) = timeout(ASK_WAIT, exchange).await {
                let told = Duration::from_micros(u64::from_be_bytes(bytes));
                self.note([asked, told, Clock::unix_now()], layout.speed);
            }
        }
    }
}

async fn tell(layout: &Layout, handset: NodeId) -> Result<()> {
    let socket = UdpSocket::bind(layout.listen_at(0, handset)).await?;
    loop {
        let (_, asker) = socket.recv_from(&mut [0; 8]).await?;
        // One that is not answered asks again.
        let _ = socket.send_to(&(Clock::unix_now().as_micros() as u64).to_be_bytes(), asker).await;
    }
}

impl fmt::Display for Skew {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "THE CLOCKS DISAGREED. This one was {:.0?} of scenario time from the first ", self.0)?;
        write!(out, "machine's, so the record may put an effect before its cause: run NTP, or lower --speed.")
    }
}
