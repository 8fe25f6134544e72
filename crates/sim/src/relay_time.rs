//! What the relays' time goes on, from a look at each of them every second.

use std::fmt;
use std::ops::Range;

use harrow_base::Time;
use harrow_node::{Activity, Relay};
use harrow_scenario::NodeId;

use crate::{Happening, Watcher};

/// In the order of [`Activity`].
const NAMES: [&str; 6] = ["sending", "payment: airtime", "ack", "text: airtime", "ack", "idle"];

/// For each minute, and each relay that ran in it, how many looks found each activity.
#[derive(Default)]
pub struct RelayTime(Vec<Vec<[u8; NAMES.len()]>>);

impl Watcher for RelayTime {
    fn watch(&mut self, _: Time, _: Option<NodeId>, _: Happening) {}

    fn sample(&mut self, now: Time, node: NodeId, relay: &Relay, clock: Time) {
        let activity: Activity = relay.activity(clock);
        let minute = now.as_secs() as usize / 60;
        self.0.resize(self.0.len().max(minute + 1), Vec::new());
        let relays = &mut self.0[minute];
        relays.resize(relays.len().max(node.index() + 1), [0; NAMES.len()]);
        relays[node.index()][activity as usize] += 1;
    }
}

impl RelayTime {
    /// The share of these relays' time that went on each activity, in the minutes that begin within `spans`.
    pub fn shares(&self, relays: &[NodeId], spans: &[Range<Time>]) -> [f64; NAMES.len()] {
        let counts =
            |minute: &usize| spans.iter().any(|it| it.contains(&Time::from_secs(60 * *minute as u64)));
        let mut looks = [0.0; NAMES.len()];
        for minute in (0..self.0.len()).filter(counts) {
            for found in relays.iter().filter_map(|relay| self.0[minute].get(relay.index())) {
                looks.iter_mut().zip(found).for_each(|(sum, &count)| *sum += f64::from(count));
            }
        }
        let all = looks.iter().sum::<f64>().max(1.0);
        looks.map(|count| count / all)
    }

    pub fn write_heading(f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:<34}", "share of relays' time")?;
        NAMES.iter().try_for_each(|name| write!(f, "{name:>0$}", name.len().max(5) + 3))?;
        writeln!(f)
    }

    pub fn write_row(f: &mut fmt::Formatter, name: &str, shares: [f64; NAMES.len()]) -> fmt::Result {
        write!(f, "  {name:<32}")?;
        for (name, share) in NAMES.iter().zip(shares) {
            write!(f, "{:>1$.1}%", 100.0 * share, name.len().max(5) + 2)?;
        }
        writeln!(f)
    }
}
