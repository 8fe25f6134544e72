//! `settings.toml`: all that differs between a rehearsal and a roof.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use harrow_base::radio::{Band, Preamble, SpreadingFactor};
use harrow_radio::kiss::Port;
use harrow_radio::{Plan, Region};
use serde::{Deserialize, Serialize};

use crate::Clock;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// From the node's folder, unless it is absolute.
    pub charter: PathBuf,
    /// The API's port on 127.0.0.1. With 0, any free one.
    #[serde(default)]
    pub api_port: u16,
    /// The kernel's file for a battery clock's RAM or an FRAM, from the node's folder unless it is absolute. The node
    /// writes its first 20 bytes. Without it, a power cut costs the node a catch-up: `journal/marks.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mark_memory: Option<PathBuf>,
    pub clock: Clock,
    pub plan: Plan,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relay: Option<RelaySettings>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handset: Option<HandsetSettings>,
}

impl Settings {
    /// The examples have no founding's date. A relay's key is made before there is one, so only running a node needs it.
    pub fn check_start(&self) -> Result<()> {
        ensure!(
            self.clock.start_unix_s != 0 || self.plan.region == Region::Simulated,
            "clock.start_unix_s: it has not been filled in: copy it from the settings.toml of another node"
        );
        Ok(())
    }

    /// Whether a node with these settings can take part in an exchange on this band, and keep its region's rules.
    pub fn check(&self, band: &Band) -> Result<()> {
        let channels = band.channels;
        ensure!(
            self.plan.channels_hz.len() >= channels.into(),
            "the exchange uses {channels} channels: list them all in plan.channels_hz"
        );
        if self.plan.region == Region::Simulated {
            return Ok(());
        }
        self.plan.check(band)?;
        if let Some(RelaySettings { power_min_dbm, .. }) = self.relay {
            ensure!(
                !self.plan.is_too_loud_at(power_min_dbm, band),
                "relay.power_min_dbm: the packet forwarder sends at {power_min_dbm} dBm or more, whatever it is asked, and \
                 with this antenna that is over the legal limit: use an antenna with less gain, or begin the \
                 tx_gain_lut of its global_conf.json with a lower power, and then correct this setting"
            );
        }
        ensure!(
            self.clock.speed == 1.0,
            "clock.speed: a real radio's airtime must be counted in real time: \
             leave it out, or behind `harrow air` set plan.region = \"simulated\""
        );
        ensure!(self.clock.slowdown.is_none(), "clock.slowdown: it is only for rehearsals, so leave it out");
        let budgeted = band.preamble_symbols;
        let sent = self.handset.as_ref().map_or(budgeted, |own| own.modem_preamble_symbols);
        ensure!(
            SpreadingFactor::ALL.into_iter().all(|sf| sent.symbols(sf) <= budgeted.symbols(sf)),
            "handset.modem_preamble_symbols: the modem sends {:?} and the exchange counts {:?}, so it would pass \
             the legal duty cycle: rebuild its firmware as docs/handset.md says, and then correct this setting",
            sent.0,
            budgeted.0
        );
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySettings {
    /// Where the packet forwarder sends to.
    pub listen: SocketAddr,
    /// From the forwarder's taking a packet to its first symbol.
    pub tx_delay_ms: u64,
    /// The first power in the forwarder's table. Asked for less it sends at this, and says so only afterwards.
    #[serde(default = "semtechs_lowest")]
    pub power_min_dbm: u8,
    /// Lets the API tell this relay to lie. The program for real relays cannot, and ignores it.
    ///
    /// It lets a fault test on real processes have a faulty witness. That gain was not measured. It is off
    /// because a liar uses up one of the two faults that a ward can bear, so turn it on only in a rehearsal.
    /// `journal/bugs/02-two-faulty-witnesses.md` says what liars can do.
    #[serde(default)]
    pub fault_tests: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandsetSettings {
    pub modem: Port,
    /// What the modem's firmware sends. The modem cannot be asked, or told.
    #[serde(default = "stock_firmware")]
    pub modem_preamble_symbols: Preamble,
    /// Whether it spends its battery on other people's frames.
    pub forwards: bool,
    /// A second device with one member's key, used only to pay.
    ///
    /// It lets a member pay while their own handset stays in use elsewhere. That gain was not measured. It is
    /// off because a guest is no till and receives no texts, and a payment that is repeated on one can be
    /// made twice (`journal/bugs/05-old-disk-pays-again.md`). Turn it on only on such a second device.
    #[serde(default)]
    pub guest: bool,
    /// Without it, only this machine can reach the handset's pages.
    ///
    /// With it, a member's phone is the screen. That gain was not measured. It is off unless it is set,
    /// because it must name this machine's access point. Set it on every real
    /// handset, as `deploy/handset/settings.toml` does. See `journal/pairing.md`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wifi: Option<WifiSettings>,
}

/// Where paired phones reach the handset.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WifiSettings {
    /// The access point's. Nothing that arrives on another is answered.
    pub interface: String,
    /// Only a rehearsal changes it: stalls' codes lead to the usual one.
    #[serde(default = "usual_address")]
    pub address: SocketAddr,
}

fn semtechs_lowest() -> u8 {
    12
}

fn stock_firmware() -> Preamble {
    Preamble::MESHCORE
}

fn usual_address() -> SocketAddr {
    crate::wifi::ADDRESS
}
