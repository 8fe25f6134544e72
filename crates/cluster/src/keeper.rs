//! Plays one node's script, and writes down all that its handset shows.
//!
//! A signal lands a little after its time, while the air cuts the radio on the dot. What the node saves
//! in between rests only on frames from before, so it is dated at the cut. Likewise, a notice that a
//! backup or a freeze caught half-saved is dated after it. The summary counts both.

use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use harrow_base::{RequestId, Start, Time};
use harrow_daemon::{Client, ClientError, Dated, Lag, Snapshot, Store, sync_parent, write_durably};
use harrow_node::{PaidFor, Purchase, Request};
use harrow_scenario::{NodeId, Part};
use nix::sys::signal::Signal;
use tokio::sync::watch;

use crate::diary::{Diary, Line};
use crate::process::Process;
use crate::script::{Power, Script, Step};
use crate::stage::{Stage, remove};
use crate::translate;

/// Between tries to reach a node that is still starting, and for how long in all.
const KNOCK_WAIT: Duration = Duration::from_millis(5);
const START_WAIT_MAX: Duration = Duration::from_secs(120);
/// For a till that is frozen just as a sale is rung up.
const TILL_WAIT_MAX: Duration = Duration::from_secs(2);
const FEED_WAIT_S: u64 = 300;
/// How often a member looks whether a pending payment is held, in the scenario's time.
const HELD_LOOK_GAP: Duration = Duration::from_secs(120);
/// An event may be this much later than a frame may, in the scenario's time. Its lag is added to a wait
/// once, while a frame's is added on every hop and can make an ack miss its turn.
pub const EVENT_GRACE: Duration = Duration::from_millis(400);

pub struct Keeper {
    stage: Arc<Stage>,
    node: NodeId,
    client: Client,
    diary: Diary,
    script: Script,
    played: usize,
    process: Option<Process>,
    is_frozen: bool,
    /// The last notice that is in the diary.
    cursor: u64,
    not_before: Time,
    not_after: Option<Time>,
    lag: Lag,
    /// `None` while no payment is pending.
    held_look_at: Option<Time>,
}

impl Keeper {
    /// Takes up where the diary leaves off, and starts the node if it should be on.
    pub async fn begin(stage: Arc<Stage>, node: NodeId) -> Result<Self> {
        let (diary, lines) = Diary::open(&stage.diary(stage.name(node)), stage.layout.is_spread())?;
        let (mut played, mut cursor, mut not_before) = (0, 0, Time::ZERO);
        for line in lines {
            match line {
                Line::Saw { number, .. } => cursor = number,
                Line::Played { steps, cursor: at, not_before: from } => {
                    (played, cursor, not_before) = (steps, at, from)
                }
                _ => {}
            }
        }
        let (client, script) = (Client(stage.folder(node)), Script::of(&stage.scenario, node));
        let (process, not_after, lag) = (None, None, Lag::default());
        let mut keeper = Self {
            stage,
            node,
            client,
            diary,
            script,
            played,
            process,
            is_frozen: false,
            cursor,
            not_before,
            not_after,
            lag,
            held_look_at: None,
        };
        if keeper.script.power(played) == Power::On {
            if played == 0 && !keeper.client.0.exists() {
                keeper.stage.set_up(node)?;
            }
            keeper.wake(not_before).await?;
            keeper.call(|client| async move { client.status().await }).await?;
        }
        Ok(keeper)
    }

    /// Plays every step at its time, and returns whether the node ends up on.
    pub async fn play(&mut self, stop: &mut watch::Receiver<bool>) -> Result<bool> {
        let stage = self.stage.clone();
        let (clock, begun_at) = (stage.layout.clock(), stage.layout.clock().now());
        while let Some((at, step)) = self.script.steps.get(self.played).cloned() {
            self.follow_until(async {
                tokio::select! { () = stage.layout.sleep_until(at) => {}, _ = stop.wait_for(|&stop| stop) => {} }
            })
            .await?;
            if *stop.borrow() && clock.now() < at {
                break;
            }
            self.take(at, step).await?;
            self.played += 1;
            self.diary.write(&Line::Played {
                steps: self.played,
                cursor: self.cursor,
                not_before: self.not_before,
            })?;
            // What fell due while the whole machine was off says nothing of its pace.
            if at >= begun_at || !stage.layout.is_spread() {
                self.lag.note(&clock, at + EVENT_GRACE, clock.now());
            }
        }
        Ok(self.is_on())
    }

    /// Notes the node's last words, its balances or its disk, and stops it.
    pub async fn end(mut self) -> Result<()> {
        let (mut node_lag, now) = (Lag::default(), self.stage.layout.clock().now());
        if self.is_on() {
            node_lag = self.call(|client| async move { client.status().await }).await?.lag;
        }
        let part = self.stage.scenario.node(self.node).part;
        if self.is_on() && matches!(part, Part::Handset(_)) {
            for balance in self.call(|client| async move { client.balances().await }).await? {
                let member = translate::member(&self.stage.scenario.charter, &balance.member)?;
                // That list has no figure for a balance that is unchecked.
                let name = &balance.member;
                let account = self.call(|client| async move { client.account(name).await }).await?;
                let (amount, is_checked) = (account.balance, account.checked);
                self.diary.write(&Line::Balance { at: now, member, amount, is_checked })?;
            }
        }
        self.take(now, Step::Kill).await?;
        if matches!(part, Part::Relay(_)) {
            self.take(now, Step::Audit(usize::MAX)).await?;
        }
        self.diary.write(&Line::Closed { own_lag: self.lag, node_lag })
    }

    /// Follows the handset's feed until `until` is over.
    pub async fn follow_until(&mut self, until: impl Future<Output = ()>) -> Result<()> {
        let has_feed = self.is_on() && !self.stage.scenario.is_relay(self.node);
        tokio::pin!(until);
        loop {
            let look = self.stage.layout.sleep_until(self.held_look_at.unwrap_or_default());
            let feed = tokio::select! {
                biased;
                () = &mut until => return Ok(()),
                death = death(&mut self.process) => return Err(death),
                feed = self.client.feed(self.cursor, FEED_WAIT_S), if has_feed => Some(feed),
                () = look, if has_feed && self.held_look_at.is_some() => None,
            };
            let Some(feed) = feed else {
                self.look_for_held_soon();
                self.mend_restored().await.ok();
                if matches!(translate::confirm_held(&self.client).await, Ok(false)) && !self.is_restored()
                    // Its members see their balances too, which has them checked after a resumed start.
                    && self.client.balances().await.is_ok()
                {
                    self.held_look_at = None;
                }
                continue;
            };
            let Ok(feed) = feed else {
                tokio::time::sleep(KNOCK_WAIT).await;
                continue;
            };
            anyhow::ensure!(feed.last >= self.cursor, "its disk has lost notices that it had shown");
            for entry in feed.notices {
                self.note(translate::dated(&self.stage.scenario.charter, entry)?)?;
            }
        }
    }

    fn is_restored(&self) -> bool {
        self.script.steps[..self.played].iter().any(|(_, step)| matches!(step, Step::Restore | Step::Destroy))
    }

    /// Only a disk that has been put back or replaced can hold a text or stand down. The texts come first, or they would be given up.
    async fn mend_restored(&self) -> Result<(), ClientError> {
        if !self.is_restored() {
            return Ok(());
        }
        let played = &self.script.steps[..self.played];
        let lost_at = played.iter().rposition(|(_, step)| matches!(step, Step::Destroy)).unwrap_or(0);
        let old = played[..lost_at].iter().filter_map(|(_, step)| match step {
            Step::Request(harrow_node::Request::Text(id, _)) => Some(*id),
            _ => None,
        });
        translate::confirm_held_texts(&self.client, &Vec::from_iter(old)).await?;
        translate::take_back(&self.client).await
    }

    fn look_for_held_soon(&mut self) {
        self.held_look_at = Some(self.stage.layout.clock().now() + HELD_LOOK_GAP);
    }

    async fn take(&mut self, at: Time, step: Step) -> Result<()> {
        let (folder, backup) = (self.stage.folder(self.node), self.stage.backup(self.node));
        match step {
            Step::Furnish => self.stage.furnish(self.node, Start::Restart)?,
            Step::Start | Step::Thaw => self.wake(at).await?,
            Step::Kill => {
                if let Some(process) = self.process.take() {
                    process.usage().map(|usage| self.diary.write(&Line::Used(usage))).transpose()?;
                    process.stop(Signal::SIGKILL).await?;
                    self.copy_disk().await?;
                }
            }
            // It goes into the settings at the next start, since a destroyed node has none.
            Step::SetClock(_) => {}
            Step::Freeze => {
                self.process.iter().for_each(|process| process.signal(Signal::SIGSTOP));
                self.is_frozen = true;
                self.copy_disk().await?;
            }
            Step::Backup => {
                write_durably(&backup, &self.copy_disk().await?.0.0)?;
                self.not_before = at;
            }
            Step::Restore => {
                let snapshot = Snapshot::take(&backup)?;
                write_durably(&folder.database(), &snapshot.0)?;
                self.cursor = snapshot.open()?.last_notice();
            }
            Step::Wipe => {
                remove(harrow_daemon::Store::erase(&folder)).and_then(|()| sync_parent(&folder.database()))?
            }
            Step::Destroy => {
                remove(fs::remove_dir_all(folder.path())).and_then(|()| sync_parent(folder.path()))?;
                self.cursor = 0;
            }
            Step::Lie => self.lie().await?,
            Step::Request(mut request) => {
                if let Request::Pay(id, purchase @ Purchase { paid_for: PaidFor::Anything, .. }) =
                    &mut request
                    && !harrow_scenario::is_remittance(purchase)
                {
                    purchase.paid_for = self.ring_up(at, *id, purchase).await.unwrap_or(PaidFor::Anything);
                }
                self.look_for_held_soon();
                // A new text would give up any that is held. If the handset is still starting, none is.
                self.mend_restored().await.ok();
                let (charter, request) = (&self.stage.scenario.charter.clone(), &request);
                self.call(|client| async move { translate::key_in(&client, charter, request).await }).await?;
            }
            Step::Audit(audit) => {
                let disk = self.copy_disk().await?.1.disk()?;
                self.diary.write(&Line::Audited { audit, at: self.stage.layout.clock().now(), disk })?;
            }
        }
        Ok(())
    }

    /// Opens a sale at the payee's till. A payee whose handset is off, or on another machine, is paid by name.
    async fn ring_up(&self, at: Time, id: RequestId, purchase: &Purchase) -> Option<PaidFor> {
        let scenario = &self.stage.scenario;
        let till = scenario.handset_of(purchase.payee);
        if purchase.payer == purchase.payee || Script::of(scenario, till).power_at(at) != Power::On {
            return None;
        }
        let client = Client(self.stage.folder(till));
        let sale = translate::ring_up(&client, &scenario.charter, id, purchase);
        tokio::time::timeout(TILL_WAIT_MAX, sale).await.ok()?
    }

    /// Thaws the node, or starts it if there is no process to thaw.
    async fn wake(&mut self, at: Time) -> Result<()> {
        (self.is_frozen, self.not_before, self.not_after) = (false, at, self.script.up_until(self.played));
        self.look_for_held_soon();
        if let Some(process) = &self.process {
            process.signal(Signal::SIGCONT);
            return Ok(());
        }
        self.stage.set_clock(self.node, self.script.clock(self.played))?;
        let kind = if self.stage.scenario.is_relay(self.node) { "relay" } else { "handset" };
        let log = self.stage.log(self.stage.name(self.node));
        self.process = Some(Process::start([kind.as_ref(), self.client.0.path()], log)?);
        if self.script.is_lying(self.played) { self.lie().await } else { Ok(()) }
    }

    async fn lie(&mut self) -> Result<()> {
        self.call(|client| async move { client.post("/v1/faults/lie", &()).await }).await
    }

    /// Copies the disk as it is now, and notes what its feed holds that the API has not yet told.
    async fn copy_disk(&mut self) -> Result<(Snapshot, Store)> {
        let path = self.client.0.database();
        let copy = move || Snapshot::take(&path).and_then(|snapshot| Ok((snapshot.open()?, snapshot)));
        let (store, snapshot) = tokio::task::spawn_blocking(copy).await?.context("cannot copy its disk")?;
        store.notices_after(self.cursor, usize::MAX)?.into_iter().try_for_each(|dated| self.note(dated))?;
        Ok((snapshot, store))
    }

    fn note(&mut self, Dated { number, at, notice }: Dated) -> Result<()> {
        let own = self.script.clock(self.played).time_of(at);
        let at = own.max(self.not_before);
        let at = self.not_after.map_or(at, |down_at| at.min(down_at));
        self.cursor = number;
        self.diary.write(&Line::Saw { number, at, is_redated: at != own, notice })
    }

    /// Calls the API, and again for as long as the node is still starting.
    async fn call<T, F: Future<Output = Result<T, ClientError>>>(
        &mut self,
        call: impl Fn(Client) -> F,
    ) -> Result<T> {
        let begun = Instant::now();
        loop {
            let answer = tokio::select! {
                answer = tokio::time::timeout(START_WAIT_MAX, call(self.client.clone())) => answer,
                death = death(&mut self.process) => return Err(death),
            };
            match answer.context("it has stopped answering")? {
                Err(ClientError::Unreachable(_)) if begun.elapsed() < START_WAIT_MAX => {
                    tokio::time::sleep(KNOCK_WAIT.max(begun.elapsed() / 8)).await;
                }
                answer => return Ok(answer?),
            }
        }
    }

    fn is_on(&self) -> bool {
        self.process.is_some() && !self.is_frozen
    }
}

pub async fn death(process: &mut Option<Process>) -> anyhow::Error {
    match process {
        Some(process) => process.death().await,
        None => std::future::pending().await,
    }
}
