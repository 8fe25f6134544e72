//! The lines that a node's log gets when a trouble begins, and when it is over.

use std::collections::BTreeMap;
use std::mem;

use harrow_base::{Duration, Time};
use harrow_node::Trouble;

/// So that one which comes and goes cannot fill the disk.
const LOOK_GAP: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct TroubleLog {
    /// What was said of each, by subject.
    said: BTreeMap<String, String>,
    look_at: Time,
}

impl TroubleLog {
    pub fn changes(&mut self, now: Time, look: impl FnOnce() -> Vec<Trouble>) -> Vec<String> {
        if now < self.look_at {
            return Vec::new();
        }
        self.look_at = now + LOOK_GAP;
        let (mut before, mut lines) = (mem::take(&mut self.said), Vec::new());
        for trouble in look() {
            let words = before.remove(&trouble.subject()).unwrap_or_else(|| {
                lines.push(format!("trouble: {trouble}"));
                trouble.to_string()
            });
            self.said.insert(trouble.subject(), words);
        }
        lines.extend(before.into_values().map(|words| format!("no longer so: {words}")));
        lines
    }
}
