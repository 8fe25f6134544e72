//! What a simulation leaves behind.

use std::collections::BTreeMap;

use harrow_air::Hardware;
use harrow_base::Time;
use harrow_scenario::{NodeId, Record, Scenario};

/// How many of a long list of names or troubles are given.
const LISTED_MAX: usize = 12;

/// Signature checks, and the pairings that they take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Workload {
    pub pairings: u64,
    pub checks: u64,
}

#[derive(Clone, Debug)]
pub struct Run {
    pub record: Record,
    pub ended: Time,
    /// The nodes that still had business of their own at the end.
    pub unsettled: Vec<NodeId>,
    /// What a sound node or exchange never does, such as having a frame refused. Each is a bug.
    pub troubles: Vec<String>,
    /// The handset that checked most in any one hour, and how much.
    pub busiest_handset: Option<(NodeId, Workload)>,
}

impl Run {
    /// The lines of a summary that the record alone cannot give.
    pub fn remarks(&self, scenario: &Scenario) -> Vec<String> {
        let name = |&id: &NodeId| scenario.node(id).name.as_str();
        let mut lines = Vec::new();
        if scenario.hardware != Hardware::PLAIN {
            lines.push(format!("radios: {:?}", scenario.hardware));
        }
        if let Some((id, Workload { checks, pairings })) = &self.busiest_handset {
            let name = name(id);
            lines.push(format!(
                "busiest hour of any handset: {checks} signature checks, {pairings} pairings ({name})"
            ));
        }
        if !self.unsettled.is_empty() {
            let names = Vec::from_iter(self.unsettled.iter().take(LISTED_MAX).map(name)).join(" ");
            lines.push(format!("UNSETTLED at the end: {} nodes, among them {names}", self.unsettled.len()));
        }
        lines.extend(self.troubles.iter().take(LISTED_MAX).map(|trouble| format!("TROUBLE: {trouble}")));
        lines
    }
}

/// Each kind of trouble, with how often it came, and where and when it first did.
#[derive(Default)]
pub(crate) struct Troubles(BTreeMap<String, (usize, String)>);

impl Troubles {
    pub fn add(&mut self, now: Time, who: &str, what: String) {
        self.0.entry(what).or_insert_with(|| (0, format!("{who} at {:.3} s", now.as_secs_f64()))).0 += 1;
    }

    pub fn lines(&self) -> Vec<String> {
        self.0.iter().map(|(what, (count, first))| format!("{what} ({count} times, first {first})")).collect()
    }
}
