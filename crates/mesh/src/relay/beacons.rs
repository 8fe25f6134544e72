//! Handsets tell where they are from the relays that they hear, so a relay that keeps a spot is never
//! silent there for long. One that keeps none still speaks as often, on a trunk, since its juniors take the date from it.

use harrow_base::radio::{SpreadingFactor, Tuning};
use harrow_base::{Duration, Start, Time};
use harrow_charter::{RelayId, SiteId};

use crate::channels::COMMON;
use crate::hop::Core;

/// At SF7 this takes 0.8% of a relay's budget, and only when it has nothing else to say.
const SILENCE_MAX: Duration = Duration::from_secs(480);
/// Hails are answered this often at most, at SF7, and less often in step with the airtime.
const ANSWER_GAP: Duration = Duration::from_secs(60);
const ANSWER_LIFE: Duration = Duration::from_secs(2);
const ANSWERS_SAVED_MAX: u32 = 5;

#[derive(Clone, Copy, Default)]
struct Beacon {
    is_kept: bool,
    /// The next is soon followed by another.
    is_repeated: bool,
    /// When it will have all its answers saved up again.
    rested: Time,
    due: Option<Time>,
    hailed: Option<Time>,
}

pub struct Beacons {
    /// One for each spreading factor, on the common channel.
    common: [Beacon; 4],
    /// When one is due on a trunk. Any frame puts that off.
    pub trunk_due: Time,
}

impl Beacons {
    pub fn new(core: &mut Core, id: RelayId, start: Start, now: Time) -> Self {
        let mut beacons =
            Self { common: Default::default(), trunk_due: now + SILENCE_MAX + core.jitter(SILENCE_MAX) };
        let atlas = core.atlas.clone();
        for link in atlas.links(SiteId::from(id)).iter().filter(|link| atlas.keeper(link.to) == Some(id)) {
            let due = Some(now + core.jitter(SILENCE_MAX));
            *beacons.at(atlas.place(link.to).sf) = Beacon { is_kept: true, due, ..Default::default() };
        }
        if start != Start::Founding {
            // Its neighbours take it to be down until they hear it.
            beacons.at(SpreadingFactor::Sf7).due = Some(now);
        }
        beacons
    }

    /// The relay that heard the hail best answers first, and the others then hold their peace.
    pub fn hailed(&mut self, now: Time, sf: SpreadingFactor, snr_db: f32) {
        let gap = ANSWER_GAP * (1 << (sf as u32 - 7));
        let beacon = self.at(sf);
        if beacon.hailed.is_none() && beacon.rested < now + gap * ANSWERS_SAVED_MAX {
            beacon.rested = beacon.rested.max(now) + gap;
            let delay_ms = 10.0 + (22.0 - snr_db).clamp(0.0, 40.0) * 25.0;
            beacon.hailed = Some(now + Duration::from_millis(delay_ms as u64));
        }
    }

    /// The same for a relay that has been missed, for which no other can answer.
    pub fn speak_up(&mut self, now: Time, snr_db: f32) {
        self.hailed(now, SpreadingFactor::Sf7, snr_db);
        let beacon = self.at(SpreadingFactor::Sf7);
        beacon.due = beacon.due.into_iter().chain(beacon.hailed.take()).min();
    }

    /// Two beacons, since one may be lost.
    pub fn announce(&mut self, at: Time) {
        let beacon = self.at(SpreadingFactor::Sf7);
        beacon.is_repeated = true;
        beacon.due = Some(beacon.due.map_or(at, |due| due.min(at)));
    }

    /// A handset listens for its answer only for a moment, so a slow one that has had to wait for airtime is not sent.
    pub fn forget_hails(&mut self, now: Time) {
        self.common[1..]
            .iter_mut()
            .for_each(|beacon| _ = beacon.hailed.take_if(|due| now.since(*due) > ANSWER_LIFE));
    }

    pub fn another_spoke(&mut self, sf: SpreadingFactor) {
        self.at(sf).hailed = None;
    }

    pub fn spoke(&mut self, core: &mut Core, now: Time, tuning: Tuning) {
        // Relays whose power came back together would otherwise send every beacon together, and never hear each other.
        let due = now + SILENCE_MAX - core.jitter(SILENCE_MAX / 32);
        self.trunk_due = due;
        if tuning.channel == COMMON {
            let beacon = self.at(tuning.sf);
            let repeat = beacon.is_repeated.then(|| now + core.jitter(ANSWER_GAP));
            let due = repeat.or(beacon.is_kept.then_some(due));
            *beacon = Beacon { due, hailed: None, is_repeated: false, ..*beacon };
        }
    }

    pub fn next(&self) -> Option<(Time, SpreadingFactor)> {
        let beacons = self.common.iter().zip(SpreadingFactor::ALL);
        beacons
            .flat_map(|(beacon, sf)| {
                [beacon.due, beacon.hailed].into_iter().flatten().map(move |at| (at, sf))
            })
            .min()
    }

    fn at(&mut self, sf: SpreadingFactor) -> &mut Beacon {
        &mut self.common[sf as usize - 7]
    }
}
