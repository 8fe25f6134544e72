//! How far each lap of a tour or an inquiry has got.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::SEATS;

use crate::message::Trip;
use crate::papers::Reference;

const REMEMBERED_MAX: usize = 1024;

#[derive(Default)]
pub struct Laps {
    /// How far each lap had got when it was last here.
    progress: BTreeMap<(Reference, u8), (Time, usize)>,
}

impl Laps {
    /// A lost ack makes a sender try another seat while the first carries on, so a lap can fork. Only the
    /// branch that is ahead goes on from here. Left alone, forks multiply just when airtime is shortest.
    pub fn is_ahead(&mut self, now: Time, subject: Reference, trip: Trip, signatures: usize) -> bool {
        let progress = progress_of(trip, signatures);
        if self.progress.len() >= REMEMBERED_MAX {
            let oldest = self.progress.iter().min_by_key(|(_, (at, _))| *at).map(|(lap, _)| *lap);
            oldest.map(|lap| self.progress.remove(&lap));
        }
        let is_ahead = self.progress.get(&(subject, trip.lap)).is_none_or(|&(_, best)| progress > best);
        if is_ahead {
            self.progress.insert((subject, trip.lap), (now, progress));
        }
        is_ahead
    }

    /// Notes how far a peer has got, and says whether the lap is known to have got further.
    pub fn hear_progress(&mut self, now: Time, subject: Reference, trip: Trip, signatures: usize) -> bool {
        let best = self.progress.get(&(subject, trip.lap)).map_or(0, |&(_, best)| best);
        !self.is_ahead(now, subject, trip, signatures) && progress_of(trip, signatures) < best
    }
}

fn progress_of(trip: Trip, signatures: usize) -> usize {
    signatures * (SEATS + 1) + trip.visited.count()
}
