//! `harrow air` as a process, for nodes whose folders were made elsewhere, as a founding makes them.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use harrow_base::radio::TURNAROUND;
use harrow_daemon::settings::WifiSettings;
use harrow_daemon::{Client, ClientError, Clock, Folder};
use harrow_radio::kiss::Port;
use harrow_scenario::{Draft, NodeId, Scenario};

use crate::cluster::air_arguments;
use crate::layout::{self, Layout};
use crate::process::Process;

/// Between looks at whether a node is up yet.
const KNOCK_WAIT: Duration = Duration::from_millis(5);

/// Dropping it kills every process that it started.
pub struct Testbed {
    scenario: Scenario,
    layout: Layout,
    root: PathBuf,
    processes: Vec<Process>,
}

impl Testbed {
    /// The draft gives the links, and a radio for each of its relays and handsets. Its keys are not used.
    pub async fn start(draft: &Draft, speed: f64, root: &Path) -> Result<Self> {
        let (scenario, source) = (Scenario::found(draft)?, root.join("air"));
        draft.write(&source)?;
        let (start_unix_s, first_port) =
            (Clock::unix_now().as_secs(), Layout::free_ports(scenario.nodes.len())?);
        let layout = Layout {
            start_unix_s,
            speed,
            real_time: None,
            machines: Vec::new(),
            first_port,
            has_marks: true,
        };
        let mut air =
            Process::start(air_arguments(&layout, &source, &source.join("diary")), source.join("log"))?;
        air.first_word().await?;
        Ok(Self { scenario, layout, root: root.into(), processes: vec![air] })
    }

    /// Points the folder's settings at the radio with this number, which counts the relays first, and at the
    /// testbed's clock. Then starts the node, and returns once it is answering.
    pub async fn switch_on(&mut self, radio: usize, folder: &Folder) -> Result<()> {
        let (node, mut settings) = (NodeId(radio as u32), folder.settings()?);
        let start_reading_s = self.scenario.clock_at_start.as_secs_f64();
        (settings.clock, settings.api_port) = (Clock { start_reading_s, ..self.layout.clock() }, 0);
        settings.plan = layout::plan(&self.scenario);
        if let Some(relay) = &mut settings.relay {
            (relay.listen, relay.tx_delay_ms) =
                (self.layout.listen_at(0, node), TURNAROUND.as_millis() as u64);
        }
        if let Some(handset) = &mut settings.handset {
            handset.modem = Port::Tcp(self.layout.modem_at(node));
            // Loopback stands for its Wi-Fi, with a port for each handset. Only Linux can serve phones.
            let wifi = WifiSettings { interface: "lo".into(), address: (Ipv4Addr::LOCALHOST, 0).into() };
            handset.wifi = cfg!(target_os = "linux").then_some(wifi);
        }
        folder.set_settings(&settings)?;

        let kind = if self.scenario.is_relay(node) { "relay" } else { "handset" };
        let mut process =
            Process::start([kind.as_ref(), folder.path()], self.root.join(format!("node-{radio}.log")))?;
        while let Err(ClientError::Unreachable(_)) = Client(folder.clone()).status().await {
            if let Ok(death) = tokio::time::timeout(KNOCK_WAIT, process.death()).await {
                return Err(death);
            }
        }
        self.processes.push(process);
        Ok(())
    }
}
