//! What has been heard before.

use alloc::collections::{BTreeMap, VecDeque};

use harrow_base::{Duration, Time};

/// More than a relay can hear in the time that it must remember a piece.
const NAMES_MAX: usize = 4096;

#[derive(Default)]
pub struct Seen {
    until: BTreeMap<u64, Time>,
    order: VecDeque<u64>,
}

impl Seen {
    /// Whether the name is new.
    pub fn insert(&mut self, now: Time, name: u64, memory: Duration) -> bool {
        while let Some(&oldest) = self.order.front()
            && (self.order.len() >= NAMES_MAX || !self.contains(now, oldest))
        {
            self.until.remove(&oldest);
            self.order.pop_front();
        }
        let is_new = !self.contains(now, name);
        if is_new && self.until.insert(name, now + memory).is_none() {
            self.order.push_back(name);
        }
        is_new
    }

    pub fn contains(&self, now: Time, name: u64) -> bool {
        self.until.get(&name).is_some_and(|&until| now < until)
    }
}
