//! Tells the story of chosen nodes on standard output, one line for each thing that happens to them.

use std::ops::Range;

use harrow_base::Time;
use harrow_base::radio::{Command, Frame, Tuning};
use harrow_ledger::papers::Wire;
use harrow_node::Notice;
use harrow_payments::message::Message;
use harrow_scenario::{Action, NodeId, Scenario};

use crate::{Happening, Watcher};

pub struct Trace<'a> {
    scenario: &'a Scenario,
    is_traced: Vec<bool>,
    seconds: Range<f64>,
}

impl<'a> Trace<'a> {
    /// A name is a node's, a member's (for their handset), `relays` or `all`.
    pub fn new(scenario: &'a Scenario, names: &[String], seconds: Range<f64>) -> Result<Self, String> {
        let mut is_traced = vec![false; scenario.nodes.len()];
        for name in names {
            let member = scenario.charter.members.iter().position(|member| member.name == *name);
            let handset = member.map(|member| scenario.handset_of(harrow_charter::MemberId::at(member)));
            let is_meant = |&node: &NodeId| match name.as_str() {
                "all" => true,
                "relays" => scenario.is_relay(node),
                _ => scenario.node(node).name == *name || Some(node) == handset,
            };
            if scenario.node_ids().filter(is_meant).map(|node| is_traced[node.index()] = true).count() == 0 {
                return Err(format!("cannot trace `{name}`: name a node, a member, `relays` or `all`"));
            }
        }
        let seconds = if names.is_empty() { 0.0..0.0 } else { seconds };
        Ok(Self { scenario, is_traced, seconds })
    }

    #[cold]
    fn tell(&self, now: Time, node: Option<NodeId>, happening: Happening) {
        let name = |node| self.scenario.node(node).name.as_str();
        let id = |request| self.scenario.request_names.get(request).map_or("?", String::as_str);
        let story = match happening {
            Happening::Played(Action::Request(_, request)) => match request {
                harrow_node::Request::Text(request, text) => format!("is asked {} {text:?}", id(request)),
                harrow_node::Request::Pay(request, purchase) => {
                    format!("is asked {} {purchase:?}", id(request))
                }
                harrow_node::Request::Confirm(request) | harrow_node::Request::ConfirmText(request) => {
                    format!("is told to go on with {}", id(request))
                }
                harrow_node::Request::TakeBack(member) => format!("is told to take back {member:?}"),
                harrow_node::Request::Release(request) => format!("is asked to release {}", id(request)),
            },
            Happening::Played(action) => format!("event {action:?}"),
            Happening::Pranked(prank) => format!("prank {prank:?}"),
            Happening::Started(start) => format!("starts: {start:?}"),
            Happening::Tripped => "trips".into(),
            Happening::Commanded(Command::Send(frame)) => {
                let purposes = Vec::from_iter(frame.purposes.iter().map(|it| (it.purpose, it.bytes)));
                format!("sends {} {purposes:?}", label(frame))
            }
            Happening::Commanded(Command::Listen(tuning)) => format!("listens on {}", dial(*tuning)),
            Happening::Commanded(Command::Sense(tuning)) => format!("senses {}", dial(*tuning)),
            Happening::Heard { sender, frame, snr_db } => {
                format!("hears {} from {} at {snr_db:.1} dB", label(frame), name(sender))
            }
            Happening::Said { charter, bytes } => {
                let message = Message::from_bytes(bytes, charter).map(|it| format!("{it:?}"));
                let kind = message.as_deref().ok().and_then(|it| it.split(' ').next());
                format!("says {} in {} B", kind.unwrap_or("something to the steward"), bytes.len())
            }
            Happening::Saved(writes) => {
                let rows = writes.0.iter().map(|(key, value)| match value {
                    Some(value) => format!("{}:{}B", hex::encode(key), value.len()),
                    None => format!("-{}", hex::encode(key)),
                });
                format!("saves {}", Vec::from_iter(rows).join(" "))
            }
            Happening::Showed(Notice::Stored(text)) => format!("shows {text:?}"),
            Happening::Showed(Notice::Acked(request)) => format!("shows {} delivered", id(request)),
            Happening::Showed(Notice::Signed { request, seq }) => {
                format!("shows {} signed at {seq}", id(request))
            }
            Happening::Showed(Notice::Shown { request, outcome }) => {
                format!("shows {} {outcome:?}", id(request))
            }
            Happening::Showed(Notice::Received(taking)) => {
                format!("shows {:?} received from {:?} at {}", taking.amount, taking.payer, taking.seq)
            }
        };
        println!("{:>11.3} {:<6} {story}", now.as_secs_f64(), node.map_or("", name));
    }
}

impl Watcher for Trace<'_> {
    #[inline]
    fn watch(&mut self, now: Time, node: Option<NodeId>, happening: Happening) {
        if node.is_none_or(|node| self.is_traced[node.index()]) && self.seconds.contains(&now.as_secs_f64()) {
            self.tell(now, node, happening);
        }
    }
}

/// The same at the sender and at every hearer, so that a frame can be searched for.
fn label(frame: &Frame) -> String {
    format!(
        "#{} {} B on {}",
        &blake3::hash(&frame.bytes).to_hex()[..6],
        frame.bytes.len(),
        dial(frame.tuning)
    )
}

fn dial(Tuning { channel, sf }: Tuning) -> String {
    format!("{channel}/SF{}", sf as u8)
}
