//! Where one machine keeps its share of a rehearsal.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use harrow_base::radio::TURNAROUND;
use harrow_base::{Start, Time};
use harrow_daemon::settings::{HandsetSettings, RelaySettings, Settings};
use harrow_daemon::{Folder, Keys, MarkMemory, Store, sync_parent, write_charter, write_durably};
use harrow_radio::kiss::Port;
use harrow_scenario::{NodeClock, NodeId, Part, Scenario};

use crate::layout::{self, Layout};
use crate::script::first_clock;

const CHARTER: &str = "charter.bin";
/// Says which rehearsal the folders beside it belong to.
const LABEL: &str = "rehearsal.txt";
/// In a node's folder, it stands for the memory beside its clock.
const MARK_MEMORY: &str = "clock-memory";
const NODES: &str = "nodes";
const BACKUPS: &str = "backups";
const LOGS: &str = "logs";
pub const DIARIES: &str = "diaries";
/// No node may have this name.
pub const AIR: &str = "the air";

pub struct Stage {
    pub scenario: Scenario,
    pub layout: Layout,
    pub root: PathBuf,
}

impl Stage {
    /// Keeps what is there if it is from this same rehearsal, and clears away any other's.
    pub fn set(scenario: Scenario, layout: Layout, root: &Path) -> Result<Self> {
        let is_plain = |name: &String| !name.contains('/') && !name.starts_with('.') && name != AIR;
        let odd = scenario.nodes.iter().map(|node| &node.name).find(|name| !is_plain(name));
        ensure!(odd.is_none(), "`{}` cannot name a node's folder: rename it", odd.map_or("", String::as_str));

        let (label, folders) =
            (format!("{layout:?}\n"), [NODES, BACKUPS, LOGS, DIARIES].map(|name| root.join(name)));
        let last = fs::read_to_string(root.join(LABEL)).ok();
        let is_foreign = last.is_none() && folders.iter().any(|folder| folder.exists());
        ensure!(!is_foreign, "{} holds files that no rehearsal left: give another --out", root.display());
        if last.as_ref() != Some(&label) {
            let clear = || {
                folders.iter().try_for_each(|folder| remove(fs::remove_dir_all(folder)))?;
                fs::create_dir_all(root)?;
                sync_parent(root)
            };
            clear().with_context(|| format!("cannot write in {}: give another --out", root.display()))?;
            write_durably(&root.join(LABEL), label.as_bytes())?;
        }
        folders.iter().try_for_each(fs::create_dir_all)?;
        let mut charter = (*scenario.charter).clone();
        if charter.steward().is_some() {
            // As at a real founding. Only the nodes use the sites' new numbers.
            charter.reserve_relays(harrow_charter::Charter::spare_relays_for(charter.relays.len()));
        }
        write_charter(&root.join(CHARTER), &charter)?;
        Ok(Self { scenario, layout, root: root.into() })
    }

    pub fn name(&self, node: NodeId) -> &str {
        &self.scenario.node(node).name
    }

    pub fn folder(&self, node: NodeId) -> Folder {
        Folder::at(self.root.join(NODES).join(self.name(node)))
    }

    pub fn backup(&self, node: NodeId) -> PathBuf {
        self.root.join(BACKUPS).join(self.name(node))
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.root.join(LOGS).join(name)
    }

    pub fn diary(&self, name: &str) -> PathBuf {
        self.root.join(DIARIES).join(name)
    }

    /// Takes effect when the node next starts. A clock that is new or has been changed has a blank memory.
    pub fn set_clock(&self, node: NodeId, clock: NodeClock) -> Result<()> {
        let (folder, clock) = (self.folder(node), self.layout.node_clock(clock));
        let settings = folder.settings()?;
        if !self.layout.has_marks {
            return folder.set_settings(&Settings { clock, ..settings });
        } else if settings.clock == clock && settings.mark_memory.is_some() {
            return Ok(());
        }
        write_durably(&folder.path().join(MARK_MEMORY), b"")?;
        folder.set_settings(&Settings { clock, mark_memory: Some(MARK_MEMORY.into()), ..settings })
    }

    /// Leaves a node as real set-up does, ready for its first start.
    pub fn set_up(&self, node: NodeId) -> Result<()> {
        let (Self { scenario, .. }, folder) = (self, self.folder(node));
        self.furnish(node, Start::Restart)?;
        self.set_clock(node, first_clock(scenario, node))?;
        let mut store = Store::open(&folder.database())?;
        if !self.layout.has_marks {
            return Ok(store.save(&scenario.set_up(node), Time::ZERO, &[])?);
        }
        store.mark_in(&MarkMemory::new(folder.path(), Some(MARK_MEMORY.as_ref()), None)?)?;
        Ok(store.save(&scenario.set_up_with_mark(node), Time::ZERO, &[])?)
    }

    /// Gives a node its settings and its keys.
    pub fn furnish(&self, node: NodeId, start: Start) -> Result<()> {
        let Self { scenario, layout, .. } = self;
        let mut settings = Settings {
            charter: Path::new("../..").join(CHARTER),
            api_port: 0,
            mark_memory: None,
            clock: layout.node_clock(first_clock(scenario, node)),
            plan: layout::plan(scenario),
            relay: None,
            handset: None,
        };
        let modem_preamble_symbols = scenario.charter.band.preamble_symbols;
        let modem = Port::Tcp(layout.modem_at(node));
        let key = |&member| (scenario.charter.member(member).name.to_owned(), scenario.member_seed(member));
        let as_handset = |guest: bool| HandsetSettings {
            modem,
            modem_preamble_symbols,
            forwards: !guest,
            guest,
            wifi: None,
        };
        let keys: Keys = match scenario.node(node).part {
            Part::Relay(relay) => {
                let listen = layout.listen_at(layout.machine_of(node), node);
                let tx_delay_ms = TURNAROUND.as_millis() as u64 + u64::from(scenario.hardware.relay_lag_ms);
                settings.relay =
                    Some(RelaySettings { listen, tx_delay_ms, power_min_dbm: 0, fault_tests: true });
                [(self.name(node).into(), scenario.relay_seed(relay))].into_iter().collect()
            }
            Part::Handset(handset) => {
                settings.handset = Some(as_handset(false));
                scenario.charter.handset(handset).members.iter().map(key).collect()
            }
            Part::Clone(member) => {
                settings.handset = Some(as_handset(true));
                [member].iter().map(key).collect()
            }
        };
        self.folder(node).create(&settings, &keys, start)?;
        match scenario.charter.steward() {
            Some(steward) if scenario.node(node).part == Part::Handset(steward.handset) => {
                self.folder(node).set_steward_key(&scenario.steward_seed())
            }
            _ => Ok(()),
        }
    }
}

/// What is not there needs no removing.
pub fn remove(removal: std::io::Result<()>) -> std::io::Result<()> {
    removal.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
