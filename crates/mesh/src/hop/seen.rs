//! What has been heard before.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};
use hashbrown::HashMap;

/// More than a relay can hear in the time that it must remember a piece.
const NAMES_MAX: usize = 4096;

#[derive(Default)]
pub struct Seen {
    /// Never iterated, since its order differs from run to run.
    until: HashMap<u64, Time>,
    /// Oldest first, each with its first `until`, before which it need not be looked up.
    order: VecDeque<(u64, Time)>,
}

impl Seen {
    /// Whether the name is new.
    pub fn insert(&mut self, now: Time, name: u64, memory: Duration) -> bool {
        while let Some(&(oldest, until)) = self.order.front()
            && (self.order.len() >= NAMES_MAX || until <= now && !self.contains(now, oldest))
        {
            self.until.remove(&oldest);
            self.order.pop_front();
        }
        let until = self.until.entry(name).or_insert_with(|| {
            self.order.push_back((name, now + memory));
            Time::ZERO
        });
        let is_new = *until <= now;
        if is_new {
            *until = now + memory;
        }
        is_new
    }

    /// The same, but a name that is known is also remembered for so long from now.
    pub fn renew(&mut self, now: Time, name: u64, memory: Duration) {
        self.insert(now, name, memory);
        self.until.insert(name, now + memory);
    }

    pub fn contains(&self, now: Time, name: u64) -> bool {
        self.until.get(&name).is_some_and(|&until| now < until)
    }
}
