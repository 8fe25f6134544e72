//! What happens in a scenario, with every name turned into a number.

use std::collections::BTreeSet;

use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, RelayId, SEATS, SiteId};
use harrow_node::{NOTE_BYTES_MAX, PaidFor, Purchase, Request, Text};

use crate::draft::{EVENTS, Line, Verb};
use crate::error::{Placed, ScenarioError, demand};
use crate::names::Names;
use crate::scenario::{Directory, Node, NodeId, Part, Scenario, derive};

const TEXT_BYTES_MAX: usize = 1000;
const CLOCK_AHEAD_S_MAX: f64 = 1e10;

#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    pub at: Time,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// A member keys this in on that handset, or will once it is back.
    Request(NodeId, Request),
    Move(NodeId, SiteId),
    Off(NodeId),
    On(NodeId),
    /// Its clock now reads the true time plus this many seconds. It is off, or the run has just begun.
    Clock(NodeId, f64),
    Pause(NodeId),
    Resume(NodeId),
    Backup(NodeId),
    Restore(NodeId),
    Wipe(NodeId),
    Destroy(NodeId),
    Recover(NodeId),
    /// This clone is switched on for the first time.
    Clone(NodeId),
    Lie(NodeId),
    /// With no sites, a heal.
    Cut(Vec<SiteId>),
    Fade(f32),
    Audit,
}

impl Action {
    /// The node that it befalls, if it is only one.
    pub fn node(&self) -> Option<NodeId> {
        match *self {
            Self::Request(node, _)
            | Self::Move(node, _)
            | Self::Off(node)
            | Self::On(node)
            | Self::Clock(node, _)
            | Self::Pause(node)
            | Self::Resume(node)
            | Self::Backup(node)
            | Self::Restore(node)
            | Self::Wipe(node)
            | Self::Destroy(node)
            | Self::Recover(node)
            | Self::Clone(node)
            | Self::Lie(node) => Some(node),
            Self::Cut(_) | Self::Fade(_) | Self::Audit => None,
        }
    }
}

/// Whether it is from a [`Verb::Remit`].
pub fn is_remittance(purchase: &Purchase) -> bool {
    purchase.paid_for == PaidFor::Anything && !purchase.note.is_empty()
}

pub(crate) fn resolve(
    lines: &[Line],
    directory: Directory,
    scenario: &mut Scenario,
) -> Result<(), ScenarioError> {
    let mut resolver = Resolver {
        scenario,
        directory,
        payments: Names::new("payment", "release only what an earlier line pays"),
        off: BTreeSet::new(),
        backed_up: BTreeSet::new(),
    };
    let mut last = 0.0;
    for (Line { t, verb }, line) in lines.iter().zip(1..) {
        let at = Time::from_secs_f64(*t);
        demand(*t >= last, "`t` goes back: sort the events by time, from 0").at_line(EVENTS, line)?;
        demand(at <= resolver.scenario.end, "`t` is after the end: raise `end_s`").at_line(EVENTS, line)?;
        let action = resolver.action(at, verb).at_line(EVENTS, line)?;
        resolver.scenario.events.push(Event { at, action });
        last = *t;
    }
    Ok(())
}

struct Resolver<'a> {
    scenario: &'a mut Scenario,
    directory: Directory,
    payments: Names<(NodeId, RequestId)>,
    off: BTreeSet<NodeId>,
    backed_up: BTreeSet<NodeId>,
}

impl Resolver<'_> {
    fn action(&mut self, at: Time, verb: &Verb) -> Result<Action, String> {
        let action = match verb {
            Verb::Text { id, sender, recipient, body } => self.text(id, sender, recipient, body)?,
            Verb::Pay { id, payer, payee, amount, handset } => {
                self.pay(id, payer, payee, *amount, handset.as_deref(), "")?
            }
            Verb::Remit { id, payer, payee, amount, note } => {
                demand((1..=NOTE_BYTES_MAX).contains(&note.len()), "give `note` from 1 to 200 bytes")?;
                self.pay(id, payer, payee, *amount, None, note)?
            }
            Verb::Release { id } => {
                let (node, request) = self.payments.get(id)?;
                Action::Request(node, Request::Release(request))
            }
            Verb::Move { handset, spot } => {
                Action::Move(self.handset(handset)?, self.directory.spots.get(spot)?)
            }
            Verb::Off { node } => Action::Off(self.node(node)?),
            Verb::On { node } => Action::On(self.node(node)?),
            Verb::Clock { node, error_s } => self.clock(at, node, *error_s)?,
            Verb::Pause { node } => Action::Pause(self.node(node)?),
            Verb::Resume { node } => Action::Resume(self.node(node)?),
            Verb::Backup { node } => Action::Backup(self.node(node)?),
            Verb::Restore { node } => Action::Restore(self.node(node)?),
            Verb::Wipe { node } => Action::Wipe(self.relay(node)?),
            Verb::Destroy { node } => Action::Destroy(self.node(node)?),
            Verb::Recover { handset } => Action::Recover(self.handset(handset)?),
            Verb::Clone { member, handset, spot } => {
                let (member, site) = (self.directory.members.get(member)?, self.directory.spots.get(spot)?);
                let id = NodeId(self.scenario.nodes.len() as u32);
                self.directory.nodes.add(handset, id)?;
                self.scenario.nodes.push(Node {
                    name: handset.clone(),
                    part: Part::Clone(member),
                    site,
                    clock_error_s: None,
                });
                Action::Clone(id)
            }
            Verb::Lie { node } => Action::Lie(self.relay(node)?),
            Verb::Cut { sites } => {
                Action::Cut(sites.iter().map(|name| self.site(name)).collect::<Result<_, _>>()?)
            }
            Verb::Heal => Action::Cut(Vec::new()),
            Verb::Fade { db } => Action::Fade(*db),
            Verb::Audit => Action::Audit,
        };
        self.follow_power(&action)?;
        Ok(action)
    }

    fn follow_power(&mut self, action: &Action) -> Result<(), String> {
        match action {
            Action::Off(node) | Action::Destroy(node) => _ = self.off.insert(*node),
            Action::On(node) | Action::Recover(node) => _ = self.off.remove(node),
            Action::Backup(node) => _ = self.backed_up.insert(*node),
            Action::Restore(node) if !self.backed_up.contains(node) => {
                return Err("this node has no copy to restore: put a `backup` before".into());
            }
            Action::Restore(node) | Action::Wipe(node) if !self.off.contains(node) => {
                return Err("a disk can be changed only while its node is off: put an `off` before".into());
            }
            _ => {}
        }
        Ok(())
    }

    fn clock(&mut self, at: Time, node: &str, error_s: f64) -> Result<Action, String> {
        let node = self.node(node)?;
        demand(error_s < CLOCK_AHEAD_S_MAX, "keep `error_s` below 1e10")?;
        if at == Time::ZERO {
            self.scenario.nodes[node.index()].clock_error_s = Some(error_s);
        } else {
            demand(self.off.contains(&node), "a clock is set only at t = 0, or while its node is off")?;
        }
        Ok(Action::Clock(node, error_s))
    }

    fn text(&mut self, id: &str, sender: &str, recipient: &str, body: &str) -> Result<Action, String> {
        demand(body.len() <= TEXT_BYTES_MAX, "a text holds up to 1,000 bytes: shorten `body`")?;
        let (sender, recipient) =
            (self.directory.members.get(sender)?, self.directory.members.get(recipient)?);
        let request = Request::Text(self.number(id)?, Text { sender, recipient, body: body.into() });
        Ok(Action::Request(self.scenario.handset_of(sender), request))
    }

    fn pay(
        &mut self,
        id: &str,
        payer: &str,
        payee: &str,
        amount: u64,
        on: Option<&str>,
        note: &str,
    ) -> Result<Action, String> {
        let (payer, payee) = (self.directory.members.get(payer)?, self.directory.members.get(payee)?);
        let amount = Amount::try_from(amount).map_err(|error| format!("{error}: lower `amount`"))?;
        let own = self.scenario.handset_of(payer);
        let node = on.map_or(Ok(own), |name| self.handset(name))?;
        let has_key = node == own || self.scenario.node(node).part == Part::Clone(payer);
        demand(has_key, "that handset lacks the payer's key: name their own, or a clone of theirs")?;
        let request = self.number(id)?;
        self.payments.add(id, (node, request))?;
        // Unless it is a remittance, whoever plays it first rings up a sale at the payee's till, and names that.
        let paid_for = PaidFor::Anything;
        Ok(Action::Request(
            node,
            Request::Pay(request, Purchase { payer, payee, amount, note: note.into(), paid_for }),
        ))
    }

    /// Below 2^53, so that it passes through JSON unharmed.
    fn number(&mut self, id: &str) -> Result<RequestId, String> {
        let [a, b, c, d, e, f, g, h, ..] = derive(self.scenario.seed, "request", id);
        let request = RequestId(u64::from_le_bytes([a, b, c, d, e, f, g, h]) >> 11);
        match self.scenario.request_names.insert(request, id.into()) {
            Some(other) => Err(format!("the id `{id}` clashes with an earlier `{other}`: rename one")),
            None => Ok(request),
        }
    }

    /// `m17.w3` is the third of m17's witnesses.
    fn witness(&self, name: &str) -> Option<Result<RelayId, String>> {
        let (member, seat) = name.rsplit_once(".w")?;
        let seats = self.scenario.charter.witnesses(self.directory.members.get(member).ok()?);
        let seat = seat.parse::<usize>().ok().and_then(|seat| seats.get(seat.checked_sub(1)?));
        Some(seat.copied().ok_or_else(|| format!("`{name}` names no witness: count them from 1 to {SEATS}")))
    }

    fn node(&self, name: &str) -> Result<NodeId, String> {
        self.witness(name).map_or_else(|| self.directory.nodes.get(name), |relay| Ok(relay?.into()))
    }

    fn site(&self, name: &str) -> Result<SiteId, String> {
        self.witness(name).map_or_else(|| self.directory.sites.get(name), |relay| Ok(relay?.into()))
    }

    fn relay(&self, name: &str) -> Result<NodeId, String> {
        let node = self.node(name)?;
        demand(self.scenario.is_relay(node), "only a relay can do this: name one").map(|()| node)
    }

    fn handset(&self, name: &str) -> Result<NodeId, String> {
        let node = self.node(name)?;
        demand(!self.scenario.is_relay(node), "only a handset can do this: name one").map(|()| node)
    }
}
