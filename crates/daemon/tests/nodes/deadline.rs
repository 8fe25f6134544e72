//! So that a broken program fails a test, and does not hang it. No test depends on speed.

use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(600);

pub struct Deadline(Instant);

impl Deadline {
    pub fn start() -> Self {
        Self(Instant::now() + PATIENCE)
    }

    /// Between two looks at what a loop waits for.
    #[track_caller]
    pub fn pause(&self) -> impl Future<Output = ()> {
        assert!(Instant::now() < self.0, "what this loop waits for never came about");
        tokio::time::sleep(Duration::from_millis(10))
    }
}
