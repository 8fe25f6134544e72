//! One node's share of a scenario, with every request put off until the node can take it.

use harrow_base::Time;
use harrow_node::Request;
use harrow_scenario::{Action, NodeClock, NodeId, Part, Scenario};

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Gives it a folder with keys that have been used before, and no database.
    Furnish,
    Start,
    Kill,
    /// Sets the clock of a node that is off.
    SetClock(NodeClock),
    Freeze,
    Thaw,
    Backup,
    Restore,
    Wipe,
    Destroy,
    Lie,
    Request(Request),
    /// Copies its disk for the audit with this number.
    Audit(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Power {
    On,
    Frozen,
    Off,
}

impl Power {
    pub fn after(self, step: &Step) -> Self {
        match step {
            Step::Start | Step::Thaw => Self::On,
            Step::Freeze => Self::Frozen,
            Step::Kill => Self::Off,
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Script {
    first_power: Power,
    first_clock: NodeClock,
    pub steps: Vec<(Time, Step)>,
}

/// It is right, unless the scenario says otherwise.
pub(crate) fn first_clock(scenario: &Scenario, node: NodeId) -> NodeClock {
    scenario.clock(node, Time::ZERO, scenario.node(node).clock_error_s.unwrap_or(0.0))
}

impl Script {
    pub fn of(scenario: &Scenario, node: NodeId) -> Self {
        let first_clock = first_clock(scenario, node);
        // A handset that is nobody's has no key to start with.
        if let Part::Handset(handset) = scenario.node(node).part
            && scenario.charter.handset(handset).members.is_empty()
        {
            return Self { first_power: Power::Off, first_clock, steps: Vec::new() };
        }
        let is_clone = matches!(scenario.node(node).part, Part::Clone(_));
        let first_power = if is_clone { Power::Off } else { Power::On };
        let (mut steps, mut waiting, mut power, mut audits) = (Vec::new(), Vec::new(), first_power, 0);
        for event in &scenario.events {
            let mut due = match (&event.action, power) {
                (Action::Audit, _) if scenario.is_relay(node) => {
                    audits += 1;
                    vec![Step::Audit(audits - 1)]
                }
                (action, _) if action.node() != Some(node) => continue,
                (Action::Request(_, request), _) => {
                    waiting.push(Step::Request(request.clone()));
                    Vec::new()
                }
                (Action::Lie(_), _) => {
                    waiting.push(Step::Lie);
                    Vec::new()
                }
                (Action::Off(_), Power::On | Power::Frozen) => vec![Step::Kill],
                (Action::On(_), Power::Off) => vec![Step::Start],
                (Action::Pause(_), Power::On) => vec![Step::Freeze],
                (Action::Resume(_) | Action::On(_), Power::Frozen) => vec![Step::Thaw],
                (&Action::Clock(_, error_s), Power::Off) => {
                    vec![Step::SetClock(scenario.clock(node, event.at, error_s))]
                }
                (Action::Backup(_), _) => vec![Step::Backup],
                (Action::Restore(_), _) => vec![Step::Restore],
                (Action::Wipe(_), _) => vec![Step::Wipe],
                (Action::Destroy(_), _) => vec![Step::Kill, Step::Destroy],
                (Action::Recover(_) | Action::Clone(_), Power::Off) => vec![Step::Furnish, Step::Start],
                _ => continue,
            };
            power = due.iter().fold(power, Power::after);
            if power == Power::On {
                due.append(&mut waiting);
            }
            steps.extend(due.into_iter().map(|step| (event.at, step)));
        }
        Self { first_power, first_clock, steps }
    }

    pub fn power_at(&self, time: Time) -> Power {
        self.power(self.steps.partition_point(|(at, _)| *at <= time))
    }

    /// The node's state once this many steps have been played.
    pub fn power(&self, played: usize) -> Power {
        self.steps[..played].iter().fold(self.first_power, |power, (_, step)| power.after(step))
    }

    /// The node's clock once this many steps have been played.
    pub fn clock(&self, played: usize) -> NodeClock {
        let set =
            |(_, step): &(Time, Step)| if let Step::SetClock(clock) = step { Some(*clock) } else { None };
        self.steps[..played].iter().rev().find_map(set).unwrap_or(self.first_clock)
    }

    /// When the node next goes down.
    pub fn up_until(&self, played: usize) -> Option<Time> {
        self.steps[played..]
            .iter()
            .find(|(_, step)| matches!(step, Step::Kill | Step::Freeze))
            .map(|&(at, _)| at)
    }

    pub fn is_lying(&self, played: usize) -> bool {
        self.steps[..played].iter().any(|(_, step)| *step == Step::Lie)
    }
}
