//! What a simulation leaves behind.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_scenario::{NodeId, Record};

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
