//! From the diaries of every machine to one record.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_base::disk::Disk;
use harrow_base::{Duration, Time};
use harrow_charter::RelayId;
use harrow_charter::signature::Pairings;
use harrow_daemon::Lag;
use harrow_scenario::{NodeId, Record, Scenario, Seen, Sent};

use crate::diary::{Diary, Line};
use crate::keeper::EVENT_GRACE;
use crate::process::Usage;
use crate::stage::AIR;

/// With more of any kind of step late than this, the slowest 1% of waits may be the machine's doing.
const LATE_SHARE_MAX: f64 = 0.01;

/// How the machines bore the run.
#[derive(Clone, Debug, Default)]
pub struct Health {
    pub events: Lag,
    pub air: Lag,
    pub nodes: Lag,
    /// The median time from a handset's finding a channel clear to its sending, which adds to the modem's turnaround.
    pub reaction: Option<Duration>,
    pub relay: Usage,
    pub handset: Usage,
    pub refused_frames: usize,
    pub redated_rows: usize,
    /// What the audits found that should never be.
    pub findings: Vec<String>,
}

impl Health {
    /// A rehearsal with a real-time stretch is judged by that stretch.
    pub fn kept_up(&self) -> bool {
        self.lags().iter().all(|lag| lag.unhurried().late_share() <= LATE_SHARE_MAX)
    }

    fn lags(&self) -> [Lag; 3] {
        [self.events, self.air, self.nodes]
    }
}

pub fn merge(scenario: &Scenario, folders: &[PathBuf]) -> Result<(Record, Health)> {
    let (mut record, mut health) = (Record::default(), Health::default());
    let mut audits: BTreeMap<usize, (Time, BTreeMap<RelayId, Disk>)> = BTreeMap::new();
    let mut reactions = Vec::new();
    for node in scenario.node_ids().map(Some).chain([None]) {
        let is_relay = node.is_some_and(|node| scenario.is_relay(node));
        for line in read(node.map_or(AIR, |node| &scenario.node(node).name), folders)? {
            match (line, node) {
                (Line::Saw { at, is_redated, notice, .. }, _) if at <= scenario.end => {
                    record.history.push((at, Seen::Notice(notice)));
                    health.redated_rows += usize::from(is_redated);
                }
                (Line::Audited { audit, at, disk }, Some(node)) => {
                    let (taken_at, disks) = audits.entry(audit).or_default();
                    *taken_at = at.max(*taken_at);
                    disks.insert(RelayId::at(node.index()), disk);
                }
                (Line::Balance { at, member, amount, is_checked }, _) => {
                    record.history.push((at, Seen::Balance { member, amount, is_checked }))
                }
                (Line::Used(usage), _) => {
                    let most = if is_relay { &mut health.relay } else { &mut health.handset };
                    *most = Usage {
                        peak_kib: most.peak_kib.max(usage.peak_kib),
                        cpu_s: most.cpu_s + usage.cpu_s,
                    };
                }
                (Line::Sent { at, node, tuning, bytes }, _) if at <= scenario.end => {
                    record.frames.push(Sent {
                        at,
                        node: NodeId(node),
                        tuning,
                        bytes,
                        purposes: Vec::new(),
                        post_bytes: 0,
                    });
                }
                (Line::Reacted { at, after }, _) if at <= scenario.end => reactions.push(after),
                (Line::Refused, _) => health.refused_frames += 1,
                (Line::Closed { own_lag, .. }, None) => health.air += own_lag,
                (Line::Closed { own_lag, node_lag }, Some(_)) => {
                    health.events += own_lag;
                    health.nodes += node_lag;
                }
                _ => {}
            }
        }
    }
    reactions.sort_unstable();
    health.reaction = reactions.get(reactions.len() / 2).copied();
    for (at, disks) in audits.into_values() {
        let audit = harrow_node::audit(
            &scenario.charter,
            &Pairings,
            disks.iter().map(|(&relay, disk)| (relay, disk)),
        );
        record.history.push((at, Seen::Audit(audit.balances)));
        health.findings.extend(audit.findings);
    }
    record.history.sort_by_key(|&(at, _)| at);
    Ok((record, health))
}

fn read(name: &str, folders: &[PathBuf]) -> Result<Vec<Line>> {
    let path = folders.iter().map(|folder| folder.join(name)).find(|path| path.exists());
    let path =
        path.with_context(|| format!("no folder has the diary of {name}: name every machine's `diaries`"))?;
    let lines = Diary::read(&path)?;
    let is_closed = lines.iter().any(|line| matches!(line, Line::Closed { .. }));
    ensure!(is_closed, "{} is unfinished: run that machine's command again, to its end", path.display());
    Ok(lines)
}

fn late_shares(lags: [Lag; 3]) -> String {
    let [events, air, nodes] = lags.map(|lag| 100.0 * lag.late_share());
    format!(
        "{events:.1}% of events by over {:?}; {air:.1}% of deliveries and {nodes:.1}% of the nodes' turns by over {:?}",
        Lag::LATE + EVENT_GRACE,
        Lag::LATE
    )
}

impl fmt::Display for Health {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (kind, usage) in [("relays", self.relay), ("handsets", self.handset)] {
            if usage.peak_kib > 0 {
                let mib = usage.peak_kib as f64 / 1024.0;
                writeln!(out, "{kind}: {mib:.1} MiB at most, {:.1} s of processor time in all", usage.cpu_s)?;
            }
        }
        write!(out, "late, in scenario time: {}", late_shares(self.lags().map(Lag::unhurried)))?;
        let hurried = self.lags().map(Lag::hurried);
        if hurried.iter().any(|lag| lag.steps > 0) {
            write!(out, "\n  that is within --real-time. Outside it: {}", late_shares(hurried))?;
        }
        if let Some(reaction) = self.reaction {
            write!(out, "\nthe machine added a median of {reaction:.1?} to a handset's turnaround")?;
        }
        if !self.kept_up() {
            write!(out, "\nTHE MACHINE DID NOT KEEP UP. The waits above include its lag, and not only the ")?;
            write!(
                out,
                "radio's delay: lower --speed, play the busy hours in --real-time, or use more machines."
            )?;
        }
        if self.redated_rows > 0 {
            write!(
                out,
                "\nrows saved as a signal or a backup landed, and dated at it: {}",
                self.redated_rows
            )?;
        }
        if self.refused_frames > 0 {
            write!(out, "\nframes that the medium refused: {}", self.refused_frames)?;
        }
        self.findings.iter().try_for_each(|finding| write!(out, "\nan audit found: {finding}"))
    }
}
