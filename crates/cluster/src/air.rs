//! `harrow air`: the medium on real time, behind the protocols of real hardware.
//!
//! One thread runs the [`ether`], and so keeps the medium's time. Each radio has a task that speaks to its
//! node as a [`modem`] or a packet [`forwarder`] would.

mod ether;
mod forwarder;
mod modem;

use std::path::Path;
use std::sync::{Arc, Mutex, mpsc};

use anyhow::{Context, Result};
use harrow_air::{RadioId, Refusal};
use harrow_base::Time;
use harrow_base::radio::{Answer, Command, Frame};
use harrow_daemon::{Clock, Lag};
use harrow_scenario::{Action, NodeId, Scenario};

use crate::diary::{Diary, Line};
use crate::{Layout, layout, process};

/// A radio whose node is this far behind drops frames, as a real one's buffer would.
const DELIVERIES_MAX: usize = 256;

/// From a radio to the ether.
enum Input {
    Command(Time, RadioId, Command),
    Befall(Time, Action),
    Stop,
}

/// Told of each frame: who sent it, who heard it, and its length.
pub(crate) type Onlooker = Box<dyn FnMut(NodeId, Vec<NodeId>, usize)>;

/// Does to the radios what a scenario's events would.
pub(crate) struct Remote(Clock, mpsc::SyncSender<Input>);

impl Remote {
    pub fn befall(&self, action: Action) {
        // It fails only once the ether has stopped.
        let _ = self.1.send(Input::Befall(self.0.now(), action));
    }
}

/// From the ether to a radio.
enum Delivery {
    PowerOn,
    Taken(Result<(), Refusal>),
    Heard(Arc<Frame>, f32),
    Answered(Answer),
}

/// A radio's side of its link with the ether.
struct Antenna {
    id: RadioId,
    clock: Clock,
    commands: mpsc::SyncSender<Input>,
    deliveries: tokio::sync::mpsc::Receiver<(Time, Delivery)>,
    lag: Arc<Mutex<Lag>>,
}

impl Antenna {
    fn command(&self, command: Command) {
        // It fails only once the ether has stopped.
        let _ = self.commands.send(Input::Command(self.clock.now(), self.id, command));
    }

    async fn delivery(&mut self) -> Option<Delivery> {
        let (due, delivery) = self.deliveries.recv().await?;
        self.lag.lock().ok()?.note(&self.clock, due, self.clock.now());
        Some(delivery)
    }
}

/// Runs until it is interrupted.
pub fn run(scenario: &Scenario, layout: &Layout, diary: &Path) -> Result<()> {
    let ready = |_| println!("{} radios are ready", scenario.nodes.len());
    run_watched(scenario, layout, diary, ready, None)
}

pub(crate) fn run_watched(
    scenario: &Scenario,
    layout: &Layout,
    diary: &Path,
    ready: impl FnOnce(Remote),
    onlooker: Option<Onlooker>,
) -> Result<()> {
    layout.check(scenario)?;
    let (runtime, plan) = (process::runtime()?, layout::plan(scenario));
    let (commands, inputs) = mpsc::sync_channel(DELIVERIES_MAX * scenario.nodes.len());
    let (mut radios, mut lags) = (Vec::new(), Vec::new());
    for node in scenario.node_ids() {
        let ((radio, deliveries), lag) = (tokio::sync::mpsc::channel(DELIVERIES_MAX), Arc::default());
        radios.push(radio);
        lags.push(Arc::clone(&lag));
        let antenna = Antenna {
            id: RadioId(node.0),
            clock: layout.clock(),
            commands: commands.clone(),
            deliveries,
            lag,
        };
        let installed = if scenario.is_relay(node) {
            runtime.block_on(forwarder::install(layout.relay_at(node), antenna, plan.clone()))
        } else {
            runtime.block_on(modem::install(layout.listen_at(0, node), antenna, plan.clone()))
        };
        installed.with_context(|| {
            format!("the radio of {}: check --port and --machines", scenario.node(node).name)
        })?;
    }
    let remote = Remote(layout.clock(), commands.clone());
    let interrupted = runtime.block_on(async { harrow_daemon::interruption().map(Box::pin) })?;
    runtime.spawn(async move {
        interrupted.await;
        commands.send(Input::Stop).is_ok()
    });

    let (mut diary, _) = Diary::open(diary, false)?;
    ready(remote);
    ether::Ether::new(scenario, layout.clock(), radios, &mut diary, onlooker).run(&inputs)?;
    let mut own_lag = Lag::default();
    lags.iter().filter_map(|lag| lag.lock().ok()).for_each(|lag| own_lag += *lag);
    diary.write(&Line::Closed { own_lag, node_lag: Lag::default() })
}
