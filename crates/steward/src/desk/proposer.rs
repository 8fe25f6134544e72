//! The desk as a proposer in [`harrow_ledger::amending`]: it reads the seats, finishes what it finds, and then has the
//! runs of its own queue decided, one at a time.

use alloc::vec::Vec;
use core::cell::LazyCell;
use core::ops::RangeInclusive;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Start, Time};
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Charter, QUORUM, RelayId, SEATS};
use harrow_ledger::amending::{Ballot, Finding, Proposal, Testimony, find};
use harrow_payments::Turn;

use super::Asker;
use super::canvass::Canvass;
use super::queue::Queue;
use crate::message::{Question, SERIAL_COUNT_BITS, Vote};
use crate::pace::{QUESTION_BYTES, RoutineBudget, has_spare_airtime, is_idle, time_to_send};
use crate::parameters::deciding::*;
use crate::run::{DeskKey, Run, handovers, reconfigures};

/// Only a first bid: a desk that has lost it is told of a higher one.
const TERM: Table<(), u32> = Table::new(0x79);

enum Phase {
    /// It has no promises, and will ask for them when it has a change to make.
    Unread,
    Reading,
    /// Under its ballot every number past the log is free.
    Leading,
    /// `is_new` unless the run was found at the seats, which may hold later ones too.
    Proposing {
        proposal: Proposal<Run>,
        is_new: bool,
    },
    Decided {
        proposal: Proposal<Run>,
        is_new: bool,
        /// What seats have said of the next run, under the same ballot.
        promises: Vec<(RelayId, Vote)>,
    },
}

/// What the proposer works with, beside the turn.
pub struct Means<'a> {
    pub asker: &'a mut Asker,
    /// The asker's key is the deputy's.
    pub is_deputys: bool,
    pub queue: &'a Queue,
    pub budget: &'a mut RoutineBudget,
    /// A curb waits in the queue, and may use the airtime that is kept for those.
    pub is_urgent: bool,
}

impl Means<'_> {
    fn key(&self, charter: &Charter) -> DeskKey {
        DeskKey::new(&self.asker.secret, self.is_deputys, charter)
    }
}

pub struct Proposer {
    ballot: Ballot,
    phase: Phase,
    canvass: Canvass,
    /// The charter's edition, as far as the phase allows for it.
    edition: u32,
    /// The seats knew of no amendment that it lacks, and no other desk has been seen at work since.
    is_level: bool,
    /// Numbers that may be decided and whose text it lacks, and since when none of them has come.
    missing: Option<(RangeInclusive<u32>, Time)>,
    /// The fewest seats that make a quorum, if the rest are silent. It is less than five only on the steward's word.
    quorum_min: usize,
    /// On the steward's word, it gives up what is missing.
    may_give_up: bool,
    /// How often it has been outbid since it last got a run decided, and when it may bid again.
    outbid: (u32, Time),
    /// When to look again at what has had to wait.
    due: Option<Time>,
}

impl Proposer {
    pub fn load(turn: &Turn, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let term = TERM.load::<Vec<_>>(disk)?.pop().map_or(0, |((), term)| term);
        Ok(Self {
            ballot: Ballot { term, ..Ballot::default() },
            phase: Phase::Unread,
            canvass: Canvass::default(),
            edition: turn.charter.edition(),
            is_level: start == Start::Founding,
            missing: None,
            quorum_min: QUORUM,
            may_give_up: false,
            outbid: (0, Time::ZERO),
            due: Some(turn.now),
        })
    }

    /// For a key that has just come into office.
    pub fn begin(&mut self, now: Time) {
        (self.phase, self.is_level, self.due) = (Phase::Unread, false, Some(now));
    }

    /// The log has grown by an amendment that was not in the queue.
    pub fn note_rival(&mut self) {
        self.is_level = false;
    }

    pub fn is_level(&self) -> bool {
        self.is_level
    }

    pub fn missing(&self) -> Option<RangeInclusive<u32>> {
        self.missing.as_ref().map(|(numbers, _)| numbers.clone())
    }

    /// Whether the steward's word could stand in for seats that have had no time to answer, or for texts on their way.
    pub fn is_still_asking(&self, now: Time, may_give_up: bool) -> bool {
        let is_fetching = self.missing.as_ref().is_some_and(|(_, since)| now.since(*since) < FETCHING_MAX);
        let is_asking = matches!(self.phase, Phase::Unread) || self.canvass.is_still_asking();
        !self.is_level && (is_asking || may_give_up && is_fetching)
    }

    /// Until five seats accept a run again, so few will do if the rest are silent.
    pub fn proceed(&mut self, now: Time, quorum_min: usize, may_give_up: bool) {
        tracing::warn!(quorum_min, may_give_up, "told to proceed");
        self.quorum_min = self.quorum_min.min(quorum_min);
        self.may_give_up |= may_give_up && !self.is_level;
        self.canvass.hasten(now);
    }

    fn quorum(&self) -> usize {
        (SEATS - self.canvass.silent()).clamp(self.quorum_min, QUORUM)
    }

    pub fn hasten(&mut self, now: Time) {
        self.canvass.hasten(now);
    }

    pub fn discount_questions(&mut self, before: Time) {
        self.canvass.discount_questions(before);
    }

    pub fn nearest_seat(&self) -> Option<RelayId> {
        self.canvass.nearest()
    }

    pub fn hear_from(&mut self, relay: RelayId) {
        self.canvass.hear_from(relay);
    }

    pub fn hear_vote(&mut self, relay: RelayId, serial: u64, vote: Vote) {
        self.canvass.hear_vote(relay, serial, vote);
    }

    /// Takes every step that it can. Returns the charter's next amendment once that is decided, and the caller must then
    /// take it up and call again.
    pub fn advance(&mut self, turn: &mut Turn, means: &mut Means, is_fetching: bool) -> Option<Amendment> {
        self.due = None;
        if self.edition != turn.charter.edition() {
            self.follow_log(turn, means, is_fetching);
        }
        loop {
            let has_moved = match &self.phase {
                Phase::Unread if self.is_level && means.queue.waiting().is_empty() => false,
                Phase::Unread => self.read(turn, means, true),
                Phase::Reading => self.weigh_testimony(turn, means) || self.outbid_rivals(turn, means),
                Phase::Leading => self.propose_next(turn, means),
                Phase::Proposing { .. } => self.count_votes(turn, means) || self.outbid_rivals(turn, means),
                Phase::Decided { proposal, is_new, promises } => {
                    if let Some(amendment) = next_of(proposal, turn, means) {
                        self.edition = amendment.number;
                        return Some(amendment);
                    }
                    let last = turn.charter.amendments().last();
                    if last.is_some_and(|it| reconfigures(&it.change)) {
                        self.phase = Phase::Unread;
                    } else if *is_new {
                        self.phase = Phase::Leading;
                    } else if self.edition == proposal.until && promises.len() >= self.quorum() {
                        self.read_ahead(turn, means, promises.clone());
                    } else {
                        self.phase = Phase::Unread;
                    }
                    true
                }
            };
            if has_moved {
                continue;
            }
            let asked = self.canvass.handle_timeout(turn, means.asker, !means.queue.waiting().is_empty());
            if let Phase::Proposing { proposal, .. } = &self.phase {
                (0..asked).for_each(|_| means.budget.charge(turn, QUESTION_BYTES + bytes_of(proposal)));
            }
            // The question just put may have been a seat's last chance.
            if asked == 0 {
                return None;
            }
        }
    }

    /// An amendment has come from elsewhere, so what the seats said is out of date.
    fn follow_log(&mut self, turn: &mut Turn, means: &mut Means, is_fetching: bool) {
        let was_reading = matches!(self.phase, Phase::Reading);
        (self.edition, self.missing, self.may_give_up) = (turn.charter.edition(), None, false);
        // A long log comes one amendment at a time, and each must not draw seven questions.
        self.read(turn, means, !was_reading);
        if !is_fetching {
            self.canvass.hasten(turn.now);
        }
    }

    /// Asks for promises under a new ballot.
    fn read(&mut self, turn: &mut Turn, means: &mut Means, is_at_once: bool) -> bool {
        self.ballot = Ballot {
            handovers: handovers(turn.charter),
            term: self.ballot.term.saturating_add(1),
            session: means.asker.serials.start >> SERIAL_COUNT_BITS,
        };
        TERM.put(turn.writes(), &(), &self.ballot.term);
        let question = Question::Promise { ballot: self.ballot, edition: self.edition };
        self.canvass.reword(turn.charter, means.asker, Some(question));
        if is_at_once {
            self.canvass.hurry(turn.now);
        }
        self.phase = Phase::Reading;
        true
    }

    /// A lost desk may have left a run for each admission. To ask seven seats again after each would take hours of airtime.
    /// Only those who have just voted may testify under the same ballot.
    fn read_ahead(&mut self, turn: &mut Turn, means: &mut Means, promises: Vec<(RelayId, Vote)>) {
        self.canvass.reword(turn.charter, means.asker, None);
        for (seat, promise) in promises {
            self.canvass.hear_vote(seat, means.asker.serials.end, promise);
        }
        if !self.weigh_testimony(turn, means) {
            self.phase = Phase::Unread;
        }
    }

    fn weigh_testimony(&mut self, turn: &mut Turn, means: &mut Means) -> bool {
        let (edition, draft) = (self.edition, means.queue.draft(turn.charter));
        let key = LazyCell::new(|| means.key(turn.charter));
        let reconfigured = turn.charter.amendments().iter().rfind(|it| reconfigures(&it.change));
        let is_current = |it: &Proposal<Run>| {
            (reconfigured.map_or(0, |it| it.number)..=edition).contains(&it.after) && key.has_made(it)
        };
        let sound = |vote: &Vote| {
            let Vote::Promised(Testimony { proposal, signed_until }, reserved) = vote else { return None };
            let reserved = reserved.filter(|it| !it.agrees_with(draft)).map(|it| it.edition);
            let signed_until = signed_until.iter().copied().chain(reserved).filter(|&it| it > edition).min();
            Some(Testimony { proposal: proposal.clone().filter(is_current), signed_until })
        };
        let testimonies = Vec::from_iter(self.canvass.votes().filter_map(sound));
        let mut proposal = match find(&Vec::from_iter(&testimonies), edition, self.quorum()) {
            None => return false,
            Some(Finding::Free) => {
                tracing::info!(term = self.ballot.term, edition, "leading");
                (self.phase, self.is_level) = (Phase::Leading, true);
                (self.missing, self.may_give_up) = (None, false);
                self.canvass.reword(turn.charter, means.asker, None);
                return true;
            }
            Some(Finding::Unfinished(proposal)) => proposal.clone(),
            Some(Finding::Taken { until }) => Proposal {
                until: until.min(edition.saturating_add(LAPSES_MAX)),
                ..Run::of(&[], edition, |_| false, &key)
            },
        };
        let is_own = is_queued(&proposal, draft);
        self.is_level &= is_own;
        if !is_own && !proposal.value.tells(edition + 1) {
            if !self.may_give_up {
                let since = self.missing.take().map_or(turn.now, |(_, since)| since);
                self.missing = Some((edition + 1..=proposal.until, since));
                return false;
            }
            tracing::warn!(
                first = edition + 1,
                last = proposal.until,
                "giving up amendments that no seat holds"
            );
            proposal.value.lapse_after(edition);
        }
        self.missing = None;
        self.propose(turn, means, proposal, false)
    }

    /// Proposes as much of the queue as one run can hold.
    fn propose_next(&mut self, turn: &mut Turn, means: &mut Means) -> bool {
        let waiting = means.queue.waiting();
        if waiting.is_empty() {
            return false;
        }
        if !means.is_urgent && self.quorum() > 0 && !means.budget.allows_decision(turn) {
            self.due = Some(means.budget.retry_at(turn.now));
            return false;
        }
        let key = means.key(turn.charter);
        let is_admission = |it: &Amendment| matches!(it.change, Change::Admit { .. } | Change::Join { .. });
        let is_limit = |it: &Amendment| matches!(it.change, Change::Limit { .. });
        let is_needed = |it: &Amendment| !is_admission(it) && !is_limit(it);
        let fits = |count: usize, has_text: &dyn Fn(&Amendment) -> bool| {
            Some(Run::of(&waiting[..count], self.edition, has_text, &key))
                .filter(|it| bytes_of(it) <= RUN_BYTES_MAX)
        };
        let mut count =
            waiting.iter().position(|it| reconfigures(&it.change)).map_or(waiting.len(), |at| at + 1);
        while count > 1 && fits(count, &is_needed).is_none() {
            count /= 2;
        }
        let proposal = (fits(count, &|_| true).filter(|_| has_spare_airtime(turn) && is_idle(turn)))
            .or_else(|| fits(count, &|it| !is_admission(it)))
            .unwrap_or_else(|| Run::of(&waiting[..count], self.edition, is_needed, &key));
        self.propose(turn, means, proposal, true)
    }

    fn propose(&mut self, turn: &mut Turn, means: &mut Means, proposal: Proposal<Run>, is_new: bool) -> bool {
        let proposal = means.key(turn.charter).propose(self.ballot, proposal);
        self.canvass.reword(turn.charter, means.asker, Some(Question::Accept(proposal.clone())));
        let bytes = QUESTION_BYTES + bytes_of(&proposal);
        self.canvass.send_round(turn, means.asker, CIRCUIT_WAIT + time_to_send(QUORUM * bytes));
        means.budget.charge(turn, bytes + CIRCUIT_OVERHEAD_BYTES);
        self.phase = Phase::Proposing { proposal, is_new };
        true
    }

    fn count_votes(&mut self, turn: &mut Turn, means: &mut Means) -> bool {
        let is_accepted = |it: &&Vote| matches!(it, Vote::Accepted | Vote::AcceptedBefore(..));
        let accepted = self.canvass.votes().filter(is_accepted).count();
        let Phase::Proposing { proposal, is_new } = &self.phase else { return false };
        if accepted < self.quorum() {
            return false;
        }
        tracing::info!(first = proposal.after + 1, last = proposal.until, accepted, "decided");
        let promises = self.canvass.promises_ahead();
        self.phase = Phase::Decided { proposal: proposal.clone(), is_new: *is_new, promises };
        self.outbid = (0, turn.now);
        if accepted >= QUORUM {
            self.quorum_min = QUORUM;
        }
        self.canvass.reword(turn.charter, means.asker, None);
        true
    }

    /// Bids again if promises to another desk leave it short of a quorum. Each time it waits longer first, so that one of
    /// two desks gets its way.
    fn outbid_rivals(&mut self, turn: &mut Turn, means: &mut Means) -> bool {
        let terms = self
            .canvass
            .votes()
            .filter_map(|it| if let Vote::Outbid(term) = *it { Some(term) } else { None });
        let Some(term) = terms.max().filter(|_| self.canvass.hopeful() < self.quorum()) else { return false };
        let (count, again_at) = self.outbid;
        if turn.now < again_at {
            self.due = Some(again_at);
            return false;
        }
        tracing::info!(term, "outbid by another desk");
        self.outbid = (count + 1, turn.after_about(BID_AGAIN.after(count)));
        self.ballot.term = term.clamp(self.ballot.term, self.ballot.term.saturating_add(TERM_STEP_MAX));
        self.read(turn, means, true)
    }

    pub fn due(&self) -> Option<Time> {
        self.due.into_iter().chain(self.canvass.due()).min()
    }
}

/// The charter's next amendment by a run that is decided, if the run reaches so far and the desk has its text.
fn next_of(proposal: &Proposal<Run>, turn: &Turn, means: &Means) -> Option<Amendment> {
    let (charter, secret) = (turn.charter, &means.asker.secret);
    if charter.edition() >= proposal.until {
        return None;
    }
    if is_queued(proposal, means.queue.draft(charter)) {
        return means.queue.waiting().first().cloned();
    }
    let amendment = proposal.value.sign_next(secret, &means.key(charter), charter)?;
    // A change may name a newcomer whose admission was given up.
    let is_sound = charter.amended(&amendment, turn.verifier).is_ok();
    Some(if is_sound { amendment } else { Amendment::sign(Change::Lapse, secret, charter) })
}

fn is_queued(proposal: &Proposal<Run>, draft: &Charter) -> bool {
    let own = draft.amendments().get(proposal.after as usize..proposal.until as usize);
    own.is_some_and(|it| proposal.value.is_of(it))
}

fn bytes_of(proposal: &Proposal<Run>) -> usize {
    postcard::to_allocvec(proposal).expect("a proposal is plain data").len()
}
