//! The law's limit on how much one radio sends in any window of time.

use std::collections::VecDeque;

use harrow_base::radio::Band;
use harrow_base::{Duration, Time};

#[derive(Default)]
pub struct Duty {
    /// When each recent frame began and ended, oldest first.
    frames: VecDeque<(Time, Time)>,
    total: Duration,
}

impl Duty {
    /// The fullest window that holds a new frame is the one that ends with it.
    pub fn allows(&mut self, band: &Band, begins: Time, ends: Time) -> bool {
        let window = Duration::from_secs(band.duty_window_s.into());
        let opens = ends - window;
        while let Some((began, ended)) = self.frames.pop_front_if(|(_, ended)| *ended <= opens) {
            self.total -= ended.since(began);
        }
        let outside = self.frames.front().map_or(Duration::ZERO, |&(began, _)| opens.since(began));
        self.total - outside + ends.since(begins) <= window.mul_f64(band.duty_cycle)
    }

    pub fn charge(&mut self, begins: Time, ends: Time) {
        self.frames.push_back((begins, ends));
        self.total += ends.since(begins);
    }
}
