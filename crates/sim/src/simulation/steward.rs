//! What a steward does during a run.

use std::sync::Arc;

use harrow_node::{Atlas, Handset, Relay};
use harrow_scenario::NodeId;

use super::Simulation;
use crate::Watcher;
use crate::station::Machine;

impl<W: Watcher> Simulation<'_, W> {
    /// `None` while it is off, or if it is a relay.
    pub fn handset(&self, id: NodeId) -> Option<&Handset> {
        if let Some(Machine::Handset(handset)) = &self.stations[id.index()].machine {
            Some(handset)
        } else {
            None
        }
    }

    /// What a node's own clock reads.
    pub fn clock(&self, id: NodeId) -> harrow_base::Time {
        self.stations[id.index()].clock(self.now)
    }

    /// What a node has saved so far.
    pub fn disk(&self, id: NodeId) -> &harrow_base::disk::Disk {
        &self.stations[id.index()].disk
    }

    pub fn relay(&self, id: NodeId) -> Option<&Relay> {
        if let Some(Machine::Relay(relay)) = &self.stations[id.index()].machine { Some(relay) } else { None }
    }

    pub(super) fn play_task(&mut self, id: NodeId, task: usize) {
        let (station, task) = (&mut self.stations[id.index()], self.mischief.tasks[task].clone());
        let clock = station.clock(self.now);
        let Some(Machine::Handset(handset)) = station.running() else {
            return self.trouble(id, "the steward's handset was off".into());
        };
        if let Err(error) = handset.handle_task(clock, task) {
            self.trouble(id, format!("a task was turned away: {error}"));
        }
        self.last_business = self.now;
        self.drive(id);
    }

    /// A member presses a button, if the handset is on.
    pub fn press(&mut self, id: NodeId, act: impl FnOnce(&mut Handset, harrow_base::Time)) {
        let station = &mut self.stations[id.index()];
        let clock = station.clock(self.now);
        if let Some(Machine::Handset(handset)) = station.running() {
            act(handset, clock);
            self.drive(id);
        }
    }

    /// The charter goes by hand, as a file. A refit takes no time here, so it does not wait for the desk's queue.
    pub(super) fn refit(&mut self, id: NodeId) {
        let mut desks = self.scenario.node_ids().filter_map(|id| self.handset(id));
        let charter = desks
            .find(|handset| handset.desk().is_some())
            .map(|steward| Arc::new(steward.draft_charter().clone()));
        self.stations[id.index()].own_atlas = charter.map(|charter| Arc::new(Atlas::new(charter)));
    }
}
