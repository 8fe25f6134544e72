//! `settings.toml`: all that differs between a rehearsal and a roof.

use std::net::SocketAddr;
use std::path::PathBuf;

use harrow_radio::Plan;
use harrow_radio::kiss::Port;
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
    pub clock: Clock,
    pub plan: Plan,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub relay: Option<RelaySettings>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub handset: Option<HandsetSettings>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelaySettings {
    /// Where the packet forwarder sends to.
    pub listen: SocketAddr,
    /// From the forwarder's taking a packet to its first symbol.
    pub tx_delay_ms: u64,
    /// Lets the API tell this relay to lie. The program for real relays cannot, and ignores it.
    #[serde(default)]
    pub fault_tests: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandsetSettings {
    pub modem: Port,
    /// Whether it spends its battery on other people's frames.
    pub forwards: bool,
    /// A second device with one member's key, used only to pay.
    #[serde(default)]
    pub guest: bool,
    /// Without it, only this machine can reach the handset's pages.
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

fn usual_address() -> SocketAddr {
    crate::wifi::ADDRESS
}
