//! Whether the ward can afford a village's batch. Among dry seats a tour costs double, and the sum of votes says how near
//! to that the ward is. A market's batches are paced by their clerks, who are told the same.

use harrow_base::{Duration, Time};
use harrow_charter::Address;

use super::Votes;
use crate::message::{Spare, Step};
use crate::papers::Reference;
use crate::turn::Turn;
use crate::witness::replica::Replica;

/// What every voter should have in hand. From 2.5 to 4.7 s did as well as each other: `journal/market-storms.md`.
const SPARE_MIN: Duration = Duration::from_secs(3);
/// The share of the time since a tour that its voters are taken to have earned. It errs high, or a ward would idle.
const RECOVERY: f32 = 0.012;
/// Steps that are heard within this are taken together.
const SAME_TOUR: Duration = Duration::from_secs(10);
/// Passing trade can keep one voter dry for hours, so the ward begins such a tour this often in any case.
const OVERDRAFT_GAP: Duration = Duration::from_secs(200);

#[derive(Default)]
pub struct Means {
    /// The least airtime that a voter had in the latest tour, and when that was heard.
    spare: Option<(Duration, Time)>,
    overdrew_at: Time,
}

impl Means {
    fn hear_spare(&mut self, now: Time, spare: Spare) {
        let earlier = self.spare.filter(|&(_, at)| now.since(at) < SAME_TOUR);
        self.spare = Some((earlier.map_or(Duration::MAX, |(it, _)| it).min(spare.at_least()), now));
    }

    pub fn may_overdraw(&self, now: Time) -> bool {
        now.since(self.overdrew_at) >= OVERDRAFT_GAP
    }

    fn spare(&self, now: Time) -> Duration {
        self.spare.map_or(Duration::MAX, |(spare, at)| spare + now.since(at).mul_f32(RECOVERY))
    }
}

impl Votes {
    pub(super) fn note_means(&mut self, turn: &Turn, me: &Replica, step: &Step) {
        if self.hearsay.submission(step.batch).is_some() && !self.can_afford(turn, me, step.batch) {
            self.means.overdrew_at = turn.now;
        }
        self.means.hear_spare(turn.now, step.spare);
    }

    pub(super) fn can_afford(&self, turn: &Turn, me: &Replica, batch: Reference) -> bool {
        let spare = turn.carrier.reserve().min(self.means.spare(turn.now));
        spare >= SPARE_MIN || !turn.is_queueing() || self.is_paced(turn, me, batch)
    }

    pub(super) fn is_paced(&self, turn: &Turn, me: &Replica, batch: Reference) -> bool {
        let market = turn.charter.ward(me.ward).market;
        self.hearsay.submission(batch).is_some_and(|(submission, clerk)| {
            submission.batch.is_from_market()
                && matches!(*clerk, Address::HandsetAt { near, .. } if Some(near) == market)
        })
    }
}
