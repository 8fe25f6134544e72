//! The figures.

use super::{Bench, TRADE, Trip};

impl Bench {
    pub fn report(&self) {
        let measured = self.trips.iter().filter(|trip| self.is_measured(trip.times[0]));
        let (trips, span) = (measured.clone().count() as f64, (TRADE.end - TRADE.start) as f64);
        print!("{:4.0} ms a batch:", self.uses.values().map(|it| it.1).sum::<f64>() * 1000.0 / trips);
        for (name, (frames, seconds)) in &self.uses {
            print!(" {name} {:.2} ({:.0})", f64::from(*frames) / trips, seconds * 1000.0 / trips);
        }
        for (name, from) in [("out", 0), ("back", 2)] {
            let begun = measured.clone().filter(|trip| trip.times.len() > from);
            let wait = |trip: &Trip| Some(trip.times.get(from + 1)?.since(trip.times[from]).as_secs_f64());
            let mut waits: Vec<_> = begun.clone().filter_map(wait).collect();
            waits.sort_by(f64::total_cmp);
            let at = |percent: usize| waits.get(waits.len() * percent / 100).copied().unwrap_or(f64::NAN);
            let share = 100.0 * waits.len() as f64 / begun.count() as f64;
            print!(" | {name} {share:.1}% p50 {:.1} p99 {:.1} s", at(50), at(99));
        }
        print!(" | a call reaches {:.1} of 6", self.calls_heard as f64 / self.trips.len() as f64);
        let (relays, handsets) = self.airtime.split_at(self.scenario.charter.relays.len());
        let mut relays: Vec<_> = relays.iter().zip(&self.scenario.nodes).collect();
        relays.sort_by(|a, b| b.0.total_cmp(a.0));
        print!("\n     busiest, with tours:");
        for (seconds, node) in relays.into_iter().take(8) {
            print!(" {} {:.0}%", node.name, 100.0 * seconds / span / self.scenario.charter.band.duty_cycle);
        }
        let most = handsets.iter().copied().fold(0.0, f64::max);
        println!(" | handsets {:.0} s, one at most {most:.0} s", handsets.iter().sum::<f64>());
    }
}
