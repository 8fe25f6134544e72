//! A look inside a run, for tests and debugging. Nothing that a watcher sees gets back to a node.

use harrow_base::disk::{Disk, Writes};
use harrow_base::radio::{Command, Frame};
use harrow_base::{Start, Time};
use harrow_charter::Charter;
use harrow_node::{Handset, Notice, Relay};
use harrow_scenario::{Action, NodeId};

use crate::mischief::Prank;

#[derive(Clone, Copy, Debug)]
pub enum Happening<'a> {
    Played(&'a Action),
    Pranked(Prank),
    Started(Start),
    Tripped,
    Commanded(&'a Command),
    Heard {
        sender: NodeId,
        frame: &'a Frame,
        snr_db: f32,
    },
    /// A handset gave one of the ledger's messages to its mesh.
    Said {
        charter: &'a Charter,
        bytes: &'a [u8],
    },
    Saved(&'a Writes),
    Showed(&'a Notice),
}

pub trait Watcher {
    /// `node` is `None` for what befalls the whole valley.
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening);

    /// A look at a handset each time that it has done something. It has been running since `started`.
    fn inspect(&mut self, _now: Time, _node: NodeId, _handset: &Handset, _started: Time) {}

    /// A look at each running relay, once a second. `clock` is its own clock's reading.
    fn sample(&mut self, _now: Time, _node: NodeId, _relay: &Relay, _clock: Time) {}

    /// Whether the run is to end here, settled or not.
    fn gives_up(&self, _now: Time) -> bool {
        false
    }
}

impl Watcher for () {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}
}

impl<W: Watcher> Watcher for &mut W {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        W::watch(self, now, node, happening);
    }

    fn inspect(&mut self, now: Time, node: NodeId, handset: &Handset, started: Time) {
        W::inspect(self, now, node, handset, started);
    }

    fn sample(&mut self, now: Time, node: NodeId, relay: &Relay, clock: Time) {
        W::sample(self, now, node, relay, clock);
    }

    fn gives_up(&self, now: Time) -> bool {
        W::gives_up(self, now)
    }
}

impl<A: Watcher, B: Watcher> Watcher for (A, B) {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        self.0.watch(now, node, happening);
        self.1.watch(now, node, happening);
    }

    fn inspect(&mut self, now: Time, node: NodeId, handset: &Handset, started: Time) {
        self.0.inspect(now, node, handset, started);
        self.1.inspect(now, node, handset, started);
    }

    fn sample(&mut self, now: Time, node: NodeId, relay: &Relay, clock: Time) {
        self.0.sample(now, node, relay, clock);
        self.1.sample(now, node, relay, clock);
    }

    fn gives_up(&self, now: Time) -> bool {
        self.0.gives_up(now) || self.1.gives_up(now)
    }
}

/// A disk that holds just the rows that these writes put.
pub(crate) fn rows(writes: &Writes) -> Disk {
    writes.0.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
}
