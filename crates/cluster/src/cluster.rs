//! One machine's share of a rehearsal, from the first process to the last.

use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use harrow_base::Time;
use harrow_daemon::{Client, Folder};
use harrow_scenario::{NodeId, Scenario};
use nix::sys::signal::Signal;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use crate::Layout;
use crate::keeper::{Keeper, death};
use crate::process::Process;
use crate::stage::{AIR, DIARIES, Stage};

/// Between looks at whether all is settled, in the machine's time.
const SETTLE_WAIT: Duration = Duration::from_secs(1);

/// Dropping it kills every process that it started.
pub struct Cluster {
    stage: Arc<Stage>,
    air: Option<Process>,
    keepers: JoinSet<Result<()>>,
    stop: watch::Sender<bool>,
    /// Each node that has played its whole script and is on. It closes when all have played theirs.
    played: mpsc::Receiver<NodeId>,
}

impl Cluster {
    /// Returns once every node that `machine` runs is answering. `source` is the scenario's folder.
    pub async fn start(
        scenario: Scenario,
        source: &Path,
        layout: Layout,
        machine: usize,
        out: &Path,
    ) -> Result<Self> {
        layout.check(&scenario)?;
        let stage = Arc::new(Stage::set(scenario, layout, out)?);
        let air = (machine == 0)
            .then(|| Process::start(air_arguments(&stage.layout, source, &stage.diary(AIR)), stage.log(AIR)))
            .transpose()?;
        let nodes: Vec<_> =
            stage.scenario.node_ids().filter(|&node| stage.layout.machine_of(node) == machine).collect();
        let ((has_played, played), (is_up, mut all_up)) =
            (mpsc::channel(nodes.len() + 1), mpsc::channel::<()>(1));
        let (stop, mut keepers) = (watch::Sender::new(false), JoinSet::new());
        for node in nodes {
            let name = stage.name(node).to_owned();
            let kept = keep(stage.clone(), node, is_up.clone(), has_played.clone(), stop.subscribe());
            keepers.spawn(async { kept.await.context(name) });
        }
        drop(is_up);
        let mut cluster = Self { stage, air, keepers, stop, played };
        cluster.watch_over(all_up.recv()).await?;
        if let Some(air) = &mut cluster.air {
            air.first_word().await?;
        }
        Ok(cluster)
    }

    /// How many it looks after, running or not.
    pub fn processes(&self) -> usize {
        self.keepers.len() + self.air.iter().len()
    }

    pub fn scenario(&self) -> &Scenario {
        &self.stage.scenario
    }

    pub fn folder(&self, node: NodeId) -> Folder {
        self.stage.folder(node)
    }

    /// Does `work`, unless a node or the air fails first.
    pub async fn watch_over<T>(&mut self, work: impl Future<Output = T>) -> Result<T> {
        tokio::select! {
            biased;
            Some(ended) = self.keepers.join_next() => Err(ended?.err().unwrap_or(anyhow!("a keeper left early"))),
            death = death(&mut self.air) => Err(death),
            done = work => Ok(done),
        }
    }

    /// Plays until `end`, or on a single machine until all is played and settled. Returns whether it was.
    pub async fn play(&mut self, end: Time) -> Result<bool> {
        let stage = self.stage.clone();
        let played = std::mem::replace(&mut self.played, mpsc::channel(1).1);
        self.watch_over(async {
            tokio::select! {
                () = stage.layout.sleep_until(end) => false,
                () = settling(&stage, played), if !stage.layout.is_spread() => true,
            }
        })
        .await
    }

    /// Takes the last balances and disks, stops every process, and returns the folder of diaries.
    pub async fn finish(mut self) -> Result<std::path::PathBuf> {
        self.stop.send_replace(true);
        while let Some(ended) = self.keepers.join_next().await {
            ended??;
        }
        if let Some(air) = self.air {
            air.stop(Signal::SIGTERM).await?;
        }
        Ok(self.stage.root.join(DIARIES))
    }
}

async fn keep(
    stage: Arc<Stage>,
    node: NodeId,
    is_up: mpsc::Sender<()>,
    has_played: mpsc::Sender<NodeId>,
    mut stop: watch::Receiver<bool>,
) -> Result<()> {
    let mut keeper = Keeper::begin(stage, node).await?;
    drop(is_up);
    if keeper.play(&mut stop).await? {
        // Nobody listens once the run is over.
        let _ = has_played.send(node).await;
    }
    drop(has_played);
    keeper.follow_until(async { drop(stop.wait_for(|&stop| stop).await) }).await?;
    keeper.end().await
}

/// Nodes are asked one after another, so it takes two rounds to know that none was stirred meanwhile.
async fn settling(stage: &Stage, mut played: mpsc::Receiver<NodeId>) {
    let mut clients = Vec::new();
    while let Some(node) = played.recv().await {
        clients.push(Client(stage.folder(node)));
    }
    stage.layout.sleep_until(stage.scenario.events.last().map_or(Time::ZERO, |event| event.at)).await;
    let mut calm_rounds = 0;
    while calm_rounds < 2 {
        tokio::time::sleep(SETTLE_WAIT).await;
        calm_rounds += 1;
        for client in &clients {
            // A resumed handset has its balances checked only once they are looked at. A relay has none.
            client.balances().await.ok();
            if !client.status().await.is_ok_and(|status| status.settled) {
                calm_rounds = 0;
                break;
            }
        }
    }
}

pub(crate) fn air_arguments(layout: &Layout, source: &Path, diary: &Path) -> Vec<OsString> {
    let Layout { start_unix_s, speed, real_time, machines, first_port, .. } = layout;
    let mut arguments = vec!["air".into(), source.into(), "--diary".into(), diary.into()];
    let options =
        [format!("--start-at={start_unix_s}"), format!("--speed={speed}"), format!("--port={first_port}")];
    let machines = machines.iter().map(|machine| format!("--machines={machine}"));
    let real_time = real_time.map(|stretch| format!("--real-time={stretch}"));
    arguments.extend(options.into_iter().chain(real_time).chain(machines).map(OsString::from));
    arguments
}
