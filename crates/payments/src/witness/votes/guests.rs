//! The tours that a seat has been named in, and when it is its turn in each.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};

use crate::message::Step;
use crate::papers::{Reference, Seat};
use crate::turn::earliest;

/// How long each named seat has to start speaking and be heard: a full frame, and a little.
pub const SLOT: Duration = Duration::from_millis(420);
/// A question is shorter than that.
const ASK_SLOT: Duration = Duration::from_millis(150);
/// How long a tour waits here for what this witness has asked for, which may come by way of an echo.
pub const HOLD: Duration = Duration::from_millis(3500);
/// One more copy of a call comes within this, if any does.
pub const ECHO_WAIT: Duration = Duration::from_secs(2);
/// A step is most often followed, and only the follower not heard. So its speaker listens this much longer
/// for any later step, or the seal.
const FOLLOW: Duration = Duration::from_millis(1800);
/// Where a voter had less airtime than this, the next step is likelier to be waiting for some than lost,
const DRY_SPARE: Duration = Duration::from_millis(1500);
/// and is given this long. Sent again sooner, it forks the tour: `journal/storms.md`.
const DRY_FOLLOW: Duration = Duration::from_secs(50);
/// The mesh hands back a step for a dead neighbour, but keeps one for a dead seat further off. So its sender goes on
/// without that seat after this long, and longer in a dry ward.
const ENTRUSTED_WAIT: Duration = Duration::from_secs(25);
const DRY_ENTRUSTED_WAIT: Duration = Duration::from_secs(400);
/// How long both ends of such a step wait for the batch to follow it. Any other seat would need the batch brought again.
const BATCH_WAIT: Duration = Duration::from_secs(60);
const GUESTS_MAX: usize = 32;

#[derive(Default)]
pub struct Guests {
    named: BTreeMap<Reference, Guest>,
    /// Steps that were said aloud and that nobody has been heard to follow yet.
    unanswered: BTreeMap<Reference, (Step, Time)>,
    /// The same for steps that were sent to one seat.
    entrusted: BTreeMap<Reference, (Step, Seat, Time)>,
}

/// A tour that this seat may take on.
pub struct Guest {
    /// `None` where it began here.
    pub from: Option<Seat>,
    pub step: Step,
    /// Among the takers, from 0.
    place: u32,
    pub wait: Wait,
    pub due: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wait {
    /// For the takers before it.
    Turn,
    /// It lacks the batch, and lets any taker that has it go first.
    Others,
    /// For the batch, which has been asked for.
    Batch,
    /// For the certificates that it lacks, which have been asked for.
    Records,
}

impl Guest {
    pub fn new(now: Time, from: Option<Seat>, step: Step, place: usize) -> Self {
        let place = place as u32;
        Self { from, step, place, wait: Wait::Turn, due: now + SLOT * place }
    }

    /// Whether some other taker comes after this one.
    pub fn has_others(&self) -> bool {
        self.place as usize + 1 < self.step.takers.len()
    }

    pub fn let_others_go(&mut self, now: Time) {
        let after = self.step.takers.len().saturating_sub(self.place as usize + 1) as u32;
        let echo = if self.step.is_being_called { ECHO_WAIT } else { Duration::ZERO };
        self.wait_for(Wait::Others, now + SLOT * after + ASK_SLOT * self.place + echo);
    }

    pub fn await_batch(&mut self, now: Time) {
        self.wait_for(Wait::Batch, now + if self.step.takers.is_empty() { BATCH_WAIT } else { HOLD * 2 });
    }

    pub fn wait_for(&mut self, wait: Wait, until: Time) {
        (self.wait, self.due) = (wait, until);
    }
}

impl Guests {
    pub fn due(&self) -> Option<Time> {
        earliest([
            self.named.values().map(|guest| guest.due).min(),
            self.unanswered.values().map(|(_, due)| *due).min(),
            self.entrusted.values().map(|(.., due)| *due).min(),
        ])
    }

    pub fn admit(&mut self, guest: Guest) {
        if self.named.len() < GUESTS_MAX {
            self.named.insert(guest.step.batch, guest);
        }
    }

    /// Those whose wait is over, and those that were waiting for records, which may have come.
    pub fn take_ready(&mut self, now: Time) -> Vec<Guest> {
        let is_ready = |_: &Reference, guest: &mut Guest| guest.due <= now || guest.wait == Wait::Records;
        self.named.extract_if(.., is_ready).map(|(_, guest)| guest).collect()
    }

    pub fn forget(&mut self, batch: Reference) {
        self.named.remove(&batch);
        self.unanswered.remove(&batch);
        self.entrusted.remove(&batch);
    }

    /// Forgets whatever this step has gone past.
    pub fn hear_step(&mut self, step: &Step) {
        let reach = |step: &Step| (step.prevotes.is_some(), step.trip.visited.count());
        let is_passed = |known: &Step| {
            (known.batch, known.trip.lap) == (step.batch, step.trip.lap) && reach(known) < reach(step)
        };
        self.named.retain(|_, guest| !is_passed(&guest.step));
        self.unanswered.retain(|_, (said, _)| !is_passed(said));
        self.entrusted.retain(|_, (sent, ..)| !is_passed(sent));
    }

    /// All the takers that lacked the batch have it at once, and take their turns afresh.
    pub fn hear_batch(&mut self, now: Time, batch: Reference) {
        if let Some(guest) =
            self.named.get_mut(&batch).filter(|it| matches!(it.wait, Wait::Others | Wait::Batch))
        {
            guest.wait_for(Wait::Turn, now + SLOT * guest.place);
        }
    }

    /// A peer is asking for something, so a tour that it was named for is not lost but held.
    pub fn hear_want(&mut self, now: Time, peer: Seat) {
        for (_, due) in self.unanswered.values_mut().filter(|(step, _)| step.takers.contains(&peer)) {
            *due = (*due).max(now + HOLD + FOLLOW);
        }
        for (.., due) in self.entrusted.values_mut().filter(|(_, to, _)| *to == peer) {
            *due = (*due).max(now + BATCH_WAIT);
        }
        let is_held = |guest: &&mut Guest| guest.step.takers.contains(&peer) && guest.wait != Wait::Records;
        for guest in self.named.values_mut().filter(is_held) {
            guest.due = guest.due.max(now + HOLD + SLOT * (1 + guest.place));
        }
    }

    pub fn await_follower(&mut self, now: Time, step: Step) {
        let echo = if step.is_being_called { ECHO_WAIT } else { Duration::ZERO };
        let wait = if step.spare.at_least() < DRY_SPARE {
            DRY_FOLLOW
        } else {
            SLOT * step.takers.len() as u32 + FOLLOW + echo
        };
        self.unanswered.insert(step.batch, (step, now + wait));
    }

    pub fn entrust(&mut self, now: Time, step: Step, to: Seat, is_ward_dry: bool) {
        let wait = if is_ward_dry || step.spare.at_least() < DRY_SPARE {
            DRY_ENTRUSTED_WAIT
        } else {
            ENTRUSTED_WAIT
        };
        if self.entrusted.len() < GUESTS_MAX {
            self.entrusted.insert(step.batch, (step, to, now + wait));
        }
    }

    /// Says whether the tour was still in that seat's hands.
    pub fn take_back(&mut self, batch: Reference, from: Seat) -> bool {
        self.entrusted.extract_if(batch..=batch, |_, (_, to, _)| *to == from).count() > 0
    }

    pub fn take_swallowed(&mut self, now: Time) -> Vec<(Step, Seat)> {
        self.entrusted
            .extract_if(.., |_, (.., due)| *due <= now)
            .map(|(_, (step, to, _))| (step, to))
            .collect()
    }

    pub fn take_unanswered(&mut self, now: Time) -> Vec<Step> {
        self.unanswered.extract_if(.., |_, (_, due)| *due <= now).map(|(_, (step, _))| step).collect()
    }
}
