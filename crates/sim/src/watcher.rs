//! A look inside a run, for tests and debugging. Nothing that a watcher sees gets back to a node.

use harrow_base::Time;
use harrow_base::disk::{Disk, Writes};
use harrow_base::radio::{Command, Frame};
use harrow_node::Notice;
use harrow_scenario::{Action, NodeId};

use crate::mischief::Prank;

#[derive(Clone, Copy, Debug)]
pub enum Happening<'a> {
    Played(&'a Action),
    Pranked(Prank),
    Tripped,
    Commanded(&'a Command),
    Heard { sender: NodeId, frame: &'a Frame, snr_db: f32 },
    Saved(&'a Writes),
    Showed(&'a Notice),
}

pub trait Watcher {
    /// `node` is `None` for what befalls the whole valley.
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening);
}

impl Watcher for () {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}
}

impl<W: Watcher> Watcher for &mut W {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        W::watch(self, now, node, happening);
    }
}

impl<A: Watcher, B: Watcher> Watcher for (A, B) {
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        self.0.watch(now, node, happening);
        self.1.watch(now, node, happening);
    }
}

/// A disk that holds just the rows that these writes put.
pub(crate) fn rows(writes: &Writes) -> Disk {
    writes.0.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?))).collect()
}
