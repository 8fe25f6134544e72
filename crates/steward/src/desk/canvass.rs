//! Putting one question to the deciding ward's seats until enough have voted.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Charter, QUORUM, RelayId, SiteId, Urgency};
use harrow_payments::Turn;

use super::Asker;
use crate::message::{Question, Vote};
use crate::pace::{EARNING, QUEUE_LIFE, affordable, after_patience};
use crate::parameters::deciding::*;
use crate::run::deciding_ward;

#[derive(Default)]
struct Voter {
    vote: Option<Vote>,
    due: Time,
    /// Since the desk last made headway.
    tries: u32,
    /// When it was asked since it was last heard, as far back as [`ASKINGS`].
    unanswered: Vec<Time>,
    /// Until when an unanswered question may still be waiting for the radio.
    queued_until: Time,
}

impl Voter {
    fn has_agreed(&self) -> bool {
        matches!(self.vote, Some(Vote::Promised(..) | Vote::Accepted | Vote::AcceptedBefore(..)))
    }

    fn is_silent(&self) -> bool {
        self.unanswered.len() >= ASKINGS
    }
}

#[derive(Default)]
pub struct Canvass {
    question: Option<Question>,
    /// No earlier answer is to this question.
    first_serial: u64,
    voters: BTreeMap<RelayId, Voter>,
    /// Of the last circuit.
    first: Option<RelayId>,
}

impl Canvass {
    /// Forgets all votes. The seats keep their pace of asking.
    pub fn reword(&mut self, charter: &Charter, asker: &Asker, question: Option<Question>) {
        let seats = Vec::from_iter(deciding_ward(charter).into_iter().flat_map(|it| charter.ward(it).seats));
        self.voters.retain(|seat, _| seats.contains(seat));
        seats.into_iter().for_each(|seat| self.voters.entry(seat).or_default().vote = None);
        (self.question, self.first_serial) = (question, asker.serials.end);
    }

    /// Asks each seat then.
    pub fn hurry(&mut self, at: Time) {
        self.voters.values_mut().for_each(|it| (it.due, it.tries, it.queued_until) = (at, 0, Time::ZERO));
    }

    /// Sends the question round the five seats that are likeliest to answer, each to the nearest of the rest. Each seat is
    /// asked by itself only if that has not come back after `patience`.
    pub fn send_round(&mut self, turn: &mut Turn, asker: &mut Asker, patience: Duration) {
        let (Some(question), Some(steward)) = (&self.question, turn.charter.steward()) else { return };
        let (survey, mut at) = (&turn.charter.survey, turn.charter.handset(steward.handset).home);
        let metres = |from: SiteId, to: RelayId| (survey.km(from, to.into()) * 1e3) as u32;
        let mut seats = Vec::from_iter(self.voters.keys().copied());
        seats.sort_by_key(|&seat| (self.voters[&seat].unanswered.len(), metres(at, seat)));
        seats.truncate(QUORUM);
        for place in 0..seats.len() {
            seats[place..].sort_by_key(|&seat| metres(at, seat));
            at = seats[place].into();
        }
        if seats.iter().any(|seat| self.voters[seat].is_silent()) {
            return self.hurry(turn.now);
        }
        asker.ask_in_turn(turn, &seats, question.clone());
        self.first = Some(seats[0]);
        let (at, queued_until) = (after_patience(turn, patience), turn.now + QUEUE_LIFE);
        self.voters.values_mut().for_each(|it| (it.due, it.tries, it.queued_until) = (at, 0, queued_until));
    }

    /// A seat that is near the desk, and was alive when last asked.
    pub fn nearest(&self) -> Option<RelayId> {
        self.first.filter(|it| self.voters.get(it).is_some_and(|it| it.unanswered.is_empty()))
    }

    /// The steward is waiting, so no seat is left for the longer gaps.
    pub fn hasten(&mut self, now: Time) {
        self.voters.values_mut().for_each(|it| it.due = it.due.min(it.queued_until.max(now + AGAIN.first)));
    }

    /// Any answer shows that the seat is alive.
    pub fn hear_from(&mut self, relay: RelayId) {
        self.voters.get_mut(&relay).into_iter().for_each(|it| it.unanswered.clear());
    }

    pub fn hear_vote(&mut self, relay: RelayId, serial: u64, vote: Vote) {
        if let Some(voter) = self.voters.get_mut(&relay).filter(|_| serial >= self.first_serial) {
            voter.queued_until = Time::ZERO;
            if !voter.has_agreed() {
                voter.vote = Some(vote);
            }
        }
    }

    /// Returns how many questions it put. With `is_awaited`, the longest gaps are not used.
    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker, is_awaited: bool) -> usize {
        let Some(question) = &self.question else { return 0 };
        let (now, (in_hand, _), mut asked) = (turn.now, affordable(turn), 0);
        for (&seat, voter) in self.voters.iter_mut().filter(|(_, it)| it.due <= now && !it.has_agreed()) {
            // A handset that is busy with payments never has airtime in hand. So each seat is asked in any case, but with
            // only one question queued.
            if voter.queued_until > now && asked >= in_hand {
                voter.due = now + EARNING;
                continue;
            }
            asked += 1;
            asker.ask(turn, seat, question.clone(), Urgency::Payment);
            voter.unanswered.insert(0, now);
            voter.unanswered.truncate(ASKINGS);
            let tries = if is_awaited { voter.tries.min(ASKINGS as u32) } else { voter.tries };
            (voter.due, voter.queued_until) = (after_patience(turn, AGAIN.after(tries)), now + QUEUE_LIFE);
            voter.tries += 1;
        }
        asked
    }

    pub fn due(&self) -> Option<Time> {
        self.question.as_ref()?;
        self.voters.values().filter(|it| !it.has_agreed()).map(|it| it.due).min()
    }

    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.voters.values().filter_map(|it| it.vote.as_ref())
    }

    /// The promises that came with the votes on a run, each of which testifies to the next.
    pub fn promises_ahead(&self) -> Vec<(RelayId, Vote)> {
        let promise = |(&seat, voter): (&RelayId, &Voter)| match voter.vote.clone()? {
            Vote::AcceptedBefore(testimony, reserved) => Some((seat, Vote::Promised(testimony, reserved))),
            _ => None,
        };
        self.voters.iter().filter_map(promise).collect()
    }

    /// How many seats have been asked in vain.
    pub fn silent(&self) -> usize {
        self.voters.values().filter(|it| it.is_silent()).count()
    }

    /// How many have agreed, or may be about to.
    pub fn hopeful(&self) -> usize {
        let is_hopeful = |it: &&Voter| it.has_agreed() || it.vote.is_none() && it.unanswered.len() <= 1;
        self.voters.values().filter(is_hopeful).count()
    }

    /// Whether some seat has neither answered since the desk last made headway, nor been asked in vain.
    pub fn is_still_asking(&self) -> bool {
        let is_unheard = |it: &Voter| it.tries == 0 || !it.unanswered.is_empty();
        self.question.is_some() && self.voters.values().any(|it| is_unheard(it) && !it.is_silent())
    }

    pub fn discount_questions(&mut self, before: Time) {
        for voter in self.voters.values_mut().filter(|it| !it.unanswered.is_empty()) {
            voter.unanswered.retain(|&at| at >= before);
            // Otherwise it would pass for a seat that has answered.
            if voter.unanswered.is_empty() {
                voter.tries = 0;
            }
        }
    }
}
