//! Watches that a relay which comes back, with a disk that it cannot prove current, catches up before it votes.

use std::collections::{BTreeMap, BTreeSet};

use harrow_base::{Start, Time};
use harrow_charter::{MemberId, QUORUM, SEATS};
use harrow_ledger::audit::{certificates, chained_votes, closed_books, open_votes};
use harrow_ledger::papers::Order;
use harrow_ledger::rules::Seq;
use harrow_scenario::{Action, NodeId, Scenario};

use crate::mischief::Prank;
use crate::{Happening, Watcher, watcher};

/// A waking witness hears from all but two of its peers, so it cannot miss what this many hold.
const HOLDERS: usize = SEATS - QUORUM + 1;

type Numbers = BTreeSet<(MemberId, Seq)>;

#[derive(Default)]
struct Shelf {
    /// The numbers whose certificates are on its disk, or in its closed books.
    held: Numbers,
    backup: Numbers,
    /// The votes on its disk that it cast ahead in a chain. Each is saved again, and is no new vote, when the number before it settles.
    chained: BTreeSet<Order>,
    chained_in_backup: BTreeSet<Order>,
    /// What it must hold before it next votes.
    due: Numbers,
    due_before: Numbers,
    /// What it held when it last saved anything.
    held_last: Numbers,
    /// It has lied or forgotten, so what it holds is not counted on.
    is_faulty: bool,
}

pub struct Wakes<'a> {
    scenario: &'a Scenario,
    shelves: BTreeMap<NodeId, Shelf>,
    pub findings: Vec<String>,
}

impl<'a> Wakes<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let relays = scenario.node_ids().filter(|&node| scenario.is_relay(node));
        let mut shelves: BTreeMap<_, _> = relays.map(|relay| (relay, Shelf::default())).collect();
        for event in &scenario.events {
            if let Action::Lie(node) | Action::Wipe(node) | Action::Restore(node) = event.action {
                shelves.entry(node).and_modify(|shelf| shelf.is_faulty = true);
            }
        }
        Self { scenario, shelves, findings: Vec::new() }
    }

    fn held_by_peers_of(&self, relay: NodeId) -> Numbers {
        let is_safe_with_peers = |number: &(MemberId, Seq)| {
            let peers = self.scenario.charter.witnesses(number.0).iter().map(|&seat| NodeId::from(seat));
            let shelves = peers.filter(|&peer| peer != relay).map(|peer| &self.shelves[&peer]);
            shelves.filter(|shelf| !shelf.is_faulty && shelf.held.contains(number)).count() >= HOLDERS
        };
        self.shelves.values().flat_map(|shelf| &shelf.held).copied().filter(is_safe_with_peers).collect()
    }
}

impl Watcher for Wakes<'_> {
    fn watch(&mut self, _: Time, node: Option<NodeId>, happening: Happening) {
        let Some(relay) = node.filter(|&node| self.scenario.is_relay(node)) else { return };
        let restarts =
            matches!(happening, Happening::Played(Action::On(_)) | Happening::Pranked(Prank::Reboot));
        let due = restarts.then(|| self.held_by_peers_of(relay));
        let shelf = self.shelves.entry(relay).or_default();
        if let Some(due) = due {
            shelf.due_before = std::mem::replace(&mut shelf.due, due);
        }
        match happening {
            // That is only a pause, unless the disk has been put back.
            Happening::Started(Start::Resume) if shelf.held.is_superset(&shelf.held_last) => {
                shelf.due = shelf.due_before.clone()
            }
            Happening::Played(Action::Backup(_)) => {
                (shelf.backup, shelf.chained_in_backup) = (shelf.held.clone(), shelf.chained.clone())
            }
            Happening::Played(Action::Restore(_)) => {
                (shelf.held, shelf.chained) = (shelf.backup.clone(), shelf.chained_in_backup.clone())
            }
            Happening::Played(Action::Wipe(_)) | Happening::Pranked(Prank::Damage) => {
                shelf.held.clear();
                shelf.chained.clear();
            }
            Happening::Saved(writes) => {
                let settled_before =
                    if shelf.chained.is_empty() { Numbers::new() } else { shelf.held.clone() };
                let (charter, written) = (&self.scenario.charter, watcher::rows(writes));
                for certificate in certificates(&written).into_iter().flatten() {
                    shelf.held.extend(certificate.certified().map(|(_, order)| (order.payer, order.seq)));
                }
                for closed in closed_books(&written).into_iter().flatten() {
                    for (&payer, carried) in &closed.totals().accounts {
                        shelf.held.extend((0..carried.next).map(|seq| (payer, seq)));
                    }
                }
                shelf.held_last.clone_from(&shelf.held);
                let ahead: Vec<_> = chained_votes(&written).into_iter().flatten().collect();
                let is_promoted = |&(round, order): &(_, Order)| round == 0 && shelf.chained.contains(&order);
                let open = open_votes(&written)
                    .into_iter()
                    .flatten()
                    .filter(|vote| !is_promoted(vote))
                    .map(|(_, order)| order);
                let cast: Vec<_> = open
                    .chain(ahead.iter().copied().filter(|order| !shelf.chained.contains(order)))
                    .collect();
                // A chained vote that is not saved again with its lock, or once the number before it settles, has lapsed.
                let locked: Vec<_> =
                    open_votes(&written).into_iter().flatten().map(|(_, order)| order).collect();
                let is_touched = |order: &&Order| {
                    let before = (order.payer, order.seq - 1);
                    locked.iter().any(|it| it.payer == order.payer)
                        || shelf.held.contains(&before) && !settled_before.contains(&before)
                        || shelf.held.contains(&(order.payer, order.seq))
                };
                let touched: BTreeSet<_> =
                    shelf.chained.iter().filter(is_touched).map(|order| order.payer).collect();
                shelf.chained.retain(|order| {
                    !touched.contains(&order.payer) || locked.contains(order) || ahead.contains(order)
                });
                shelf.chained.extend(ahead);
                for order in cast {
                    let ward = charter.member(order.payer).ward;
                    if shelf.due.difference(&shelf.held).any(|&(payer, _)| charter.member(payer).ward == ward)
                    {
                        let name = &self.scenario.node(relay).name;
                        self.findings.push(format!("broken: a relay catches up before it votes ({name})"));
                        shelf.due.clear();
                    }
                }
            }
            _ => {}
        }
    }
}
