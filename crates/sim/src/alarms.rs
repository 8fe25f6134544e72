//! When each node is next to be woken: a tournament tree, which holds one alarm for each node.
//!
//! A handset in an election asks to be woken some thirty times a second, and between elections an hour hence.
//! A heap would keep every such far alarm until its time came.

use harrow_base::Time;
use harrow_scenario::NodeId;

const UNSET: (Time, NodeId) = (Time::NEVER, NodeId(u32::MAX));

/// The nodes' alarms are the second half. Each place in the first half holds the earlier of its two children.
pub struct Alarms(Vec<(Time, NodeId)>);

impl Alarms {
    pub fn new(nodes: usize) -> Self {
        Self(vec![UNSET; 2 * nodes.max(1)])
    }

    /// Of those that are due together, the node with the lowest number.
    pub fn first(&self) -> Option<(Time, NodeId)> {
        Some(self.0[1]).filter(|&alarm| alarm != UNSET)
    }

    pub fn set(&mut self, id: NodeId, at: Option<Time>) {
        let mut place = self.0.len() / 2 + id.index();
        let mut winner = at.map_or(UNSET, |at| (at, id));
        while place > 0 && self.0[place] != winner {
            self.0[place] = winner;
            winner = winner.min(self.0[place ^ 1]);
            place /= 2;
        }
    }
}
