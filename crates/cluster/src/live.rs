//! A rehearsal with no script: whoever holds it says what befalls the valley, and when.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use harrow_base::Start;
use harrow_charter::SiteId;
use harrow_daemon::{Client, ClientError, Folder, Keys, hold};
use harrow_scenario::{Action, NodeId, Scenario};
use nix::sys::signal::Signal;

use crate::Layout;
use crate::air::{self, Remote};
use crate::process::Process;
use crate::stage::{AIR, Stage};

/// Enough for an onlooker who asks a few times a second.
const FRAMES_MAX: usize = 256;
/// Between looks at whether a process is up yet, and whether one has died.
const KNOCK_WAIT: Duration = Duration::from_millis(5);
const WATCH_WAIT: Duration = Duration::from_secs(1);

/// A frame that was on the air. The first is number 1.
#[derive(Clone, Debug)]
pub struct Sighting {
    pub number: u64,
    pub sender: NodeId,
    pub hearers: Vec<NodeId>,
    pub bytes: usize,
}

/// The air runs on a thread of this process, and each node in a process that dies when this is dropped.
pub struct Live {
    stage: Arc<Stage>,
    air: Remote,
    processes: tokio::sync::Mutex<BTreeMap<NodeId, Process>>,
    frames: Arc<Mutex<VecDeque<Sighting>>>,
    behind_cut: Mutex<Vec<SiteId>>,
}

impl Live {
    /// Furnishes every node, and starts none.
    pub fn set(scenario: Scenario, layout: Layout, out: &Path) -> Result<Self> {
        let stage = Arc::new(Stage::set(scenario, layout, out)?);
        stage.scenario.node_ids().try_for_each(|node| stage.furnish(node, Start::Founding))?;
        let frames = Arc::new(Mutex::new(VecDeque::<Sighting>::new()));
        let (sighted, shared) = (frames.clone(), stage.clone());
        let onlooker = move |sender, hearers, bytes| {
            let mut frames = hold(&sighted);
            let number = frames.front().map_or(0, |last| last.number) + 1;
            frames.truncate(FRAMES_MAX - 1);
            frames.push_front(Sighting { number, sender, hearers, bytes });
        };
        let (remote, is_set) = std::sync::mpsc::channel();
        let thread = std::thread::spawn(move || {
            let ready = move |air| drop(remote.send(air));
            air::run_watched(
                &shared.scenario,
                &shared.layout,
                &shared.diary(AIR),
                ready,
                Some(Box::new(onlooker)),
            )
        });
        let Ok(air) = is_set.recv() else {
            return Err(thread
                .join()
                .ok()
                .and_then(Result::err)
                .unwrap_or(anyhow::anyhow!("the air has failed")));
        };
        Ok(Self { stage, air, processes: Default::default(), frames, behind_cut: Mutex::default() })
    }

    pub fn scenario(&self) -> &Scenario {
        &self.stage.scenario
    }

    pub fn speed(&self) -> f64 {
        self.stage.layout.speed
    }

    pub fn folder(&self, node: NodeId) -> Folder {
        self.stage.folder(node)
    }

    pub async fn running(&self) -> BTreeSet<NodeId> {
        self.processes.lock().await.keys().copied().collect()
    }

    pub fn behind_cut(&self) -> Vec<SiteId> {
        hold(&self.behind_cut).clone()
    }

    /// Oldest first.
    pub fn frames_after(&self, number: u64) -> Vec<Sighting> {
        hold(&self.frames).iter().rev().filter(|frame| frame.number > number).cloned().collect()
    }

    /// With no sites, a heal.
    pub fn cut(&self, sites: Vec<SiteId>) {
        let mut behind_cut = hold(&self.behind_cut);
        self.air.befall(Action::Cut(sites.clone()));
        *behind_cut = sites;
    }

    /// For a node that something other than a process of this program stands in for.
    pub fn switch_radio(&self, node: NodeId, is_on: bool) {
        self.air.befall(if is_on { Action::On(node) } else { Action::Off(node) });
    }

    /// Returns once the node is answering.
    pub async fn switch_on(&self, node: NodeId) -> Result<()> {
        let (mut processes, client) = (self.processes.lock().await, Client(self.folder(node)));
        if processes.contains_key(&node) {
            return Ok(());
        }
        self.air.befall(Action::On(node));
        let kind = if self.scenario().is_relay(node) { "relay" } else { "handset" };
        let mut process =
            Process::start([kind.as_ref(), client.0.path()], self.stage.log(self.stage.name(node)))?;
        while let Err(ClientError::Unreachable(_)) = client.status().await {
            if let Ok(death) = tokio::time::timeout(KNOCK_WAIT, process.death()).await {
                return Err(death);
            }
        }
        processes.insert(node, process);
        Ok(())
    }

    pub async fn kill(&self, node: NodeId) -> Result<()> {
        let mut processes = self.processes.lock().await;
        let Some(process) = processes.remove(&node) else { return Ok(()) };
        self.air.befall(Action::Off(node));
        process.stop(Signal::SIGKILL).await
    }

    /// Swaps a handset for a blank one on the same radio.
    pub async fn lose(&self, node: NodeId) -> Result<()> {
        ensure!(!self.scenario().is_relay(node), "only a handset can be lost");
        self.kill(node).await?;
        let folder = self.folder(node);
        let mut settings = folder.settings()?;
        settings.handset.iter_mut().for_each(|handset| handset.guest = false);
        fs::remove_dir_all(folder.path())?;
        folder.create(&settings, &Keys::default(), Start::Restart)?;
        self.switch_on(node).await
    }

    /// Waits for a node to die of its own accord, which none should.
    pub async fn death(&self) -> anyhow::Error {
        loop {
            for process in self.processes.lock().await.values_mut() {
                tokio::select! {
                    biased;
                    death = process.death() => return death,
                    () = std::future::ready(()) => {}
                }
            }
            tokio::time::sleep(WATCH_WAIT).await;
        }
    }
}
