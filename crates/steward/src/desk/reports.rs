//! What each relay last said of itself. A relay reports only when asked: about once a day, and until it
//! is seen to hold an amendment that concerns one of its seats.
//!
//! The reports also keep a desk from using an amendment's number twice, though its disk may be old or blank. It passes
//! no amendment on until most seats of some ward have reserved the number on their disks. After a start it signs
//! nothing until most seats of every ward know of no number that it lacks. Two such majorities share a seat.
//!
//! Those seats also promise to reserve nothing more for a desk of an earlier *term*, which may still be at work. These
//! are the two phases of Flexible Paxos. The first takes every ward, so that any one ward will do for the second.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::stewardship::{Amendment, Change, Curb};
use harrow_charter::{Charter, QUORUM, RelayId, SEATS, Urgency, Ward};
use harrow_ledger::rules::VOUCHERS;
use harrow_payments::{Backoff, Turn};
use serde::{Deserialize, Serialize};

use super::progress::wards_concerned;
use super::{Asker, own_ward};
use crate::message::{Coverage, CurbPage, LogHead, Promise, Question, Report};
use crate::pace::{Bucket, RoutineBudget, affordable, after_patience, is_idle};
use crate::parameters::health::IN_TOUCH_GAP;

const HEARD: Table<RelayId, Heard> = Table::new(0x73);
const COVERAGE: Table<RelayId, Coverage> = Table::new(0x81);
/// Only a first bid: a desk that has lost it is told of a higher one.
const TERM: Table<(), u32> = Table::new(0x79);

/// Stretched by up to half, so about a day.
const ROUTINE_GAP: Duration = Duration::from_secs(19 * 3600);
/// The first round is spread out at this pace, and one that the steward asks for at the next.
const FIRST_PACE: Duration = Duration::from_secs(60);
const ASKED_PACE: Duration = Duration::from_secs(2);
/// Time for an amendment to cross a ward.
const SPREADING: Duration = Duration::from_secs(25);
const AGAIN: Backoff = Backoff::secs(40, 3600);
/// A relay that still lags at this many askings has been passed over by the gossip.
pub const OVERDUE_TRIES: u32 = 4;
/// The radio gives up an urgent message that it has had no airtime for in this long.
const QUEUE_LIFE: Duration = Duration::from_secs(600);
/// Limits that are lowered more often are routine, or a sheet of them would spend the airtime that a freeze needs.
const URGENT_LIMITS: Bucket = Bucket { gap: Duration::from_secs(900), saved_max: 2 };
/// A question with its share of a frame, and the ack of its answer.
const QUESTION_BYTES: usize = 50;
/// An answer to a question before the last so many is dropped.
const OPEN_MAX: usize = 8;
/// A ward with fewer relays left can never vote again, even with new ones.
const MAJORITY: usize = SEATS / 2 + 1;
/// So that no lie can use up the terms. It is years of starts.
const TERM_STEP_MAX: u32 = 1 << 12;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heard {
    at: Time,
    report: Report,
    /// Its edition when it last said that it had caught up.
    awake_at_edition: Option<u32>,
}

#[derive(Default)]
struct Round {
    due: Time,
    tries: u32,
    /// The serial and date of each question that is later than the last answer.
    open: VecDeque<(u64, Time)>,
    is_awaited: bool,
    /// How many of those went unanswered though the valley was idle and the desk heard other relays, each for longer
    /// than the last.
    in_vain: u32,
    /// Until when an unanswered question that could not wait for airtime may still be waiting for the radio.
    queued_until: Time,
    /// Why that was asked.
    queued_for: Need,
    /// From its last answer since the desk started.
    head: Option<LogHead>,
    /// From its last answer to a question of this term.
    promise: Option<Promise>,
}

impl Round {
    fn vouches(&self, charter: &Charter) -> bool {
        self.promise == Some(Promise::Given) && self.head.is_some_and(|head| head.agrees_with(charter))
    }

    fn is_unanswered(&self) -> bool {
        self.open.len() >= OVERDUE_TRIES as usize
    }

    fn is_silent(&self) -> bool {
        self.promise.is_none() && self.is_unanswered()
    }

    /// The term of the desk that it has promised instead.
    fn rival_term(&self) -> Option<u32> {
        if let Some(Promise::Outbid(term)) = self.promise { Some(term) } else { None }
    }
}

/// Why a relay is asked, the most pressing first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Curb,
    /// The desk can sign nothing without it, not even a freeze.
    Promise,
    Reservation,
    #[default]
    Report,
}

impl Need {
    fn ask_again_at(self, turn: &mut Turn, tries: u32) -> Time {
        match self {
            Self::Curb if tries < OVERDUE_TRIES => turn.after_about(AGAIN.after(tries)),
            // The longest waits are for relays that no amendment is waiting on.
            Self::Curb | Self::Reservation => after_patience(turn, AGAIN.after(tries.min(OVERDUE_TRIES))),
            Self::Promise | Self::Report => after_patience(turn, AGAIN.after(tries)),
        }
    }
}

pub struct Reports {
    heard: BTreeMap<RelayId, Heard>,
    /// Of each relay that last reported curbs ahead of its log.
    coverage: BTreeMap<RelayId, Coverage>,
    rounds: Vec<Round>,
    /// The desk may be an old backup, and must not use an amendment's number twice.
    may_lag: bool,
    term: u32,
    /// The last few times at which each seat has been asked since the desk was last level, in any term, since a rival can force new ones for ever.
    askings: BTreeMap<RelayId, Vec<Time>>,
    /// While it is short of airtime.
    rests_until: Time,
    /// The last lower limit that may use the airtime kept for curbs, and when their bucket will be full again.
    urgent_limits_until: u32,
    urgent_limits_rested: Time,
}

impl Reports {
    pub fn load(turn: &mut Turn, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let term = TERM.load::<Vec<_>>(disk)?.pop().map_or(0, |((), term)| term);
        let mut reports = Self {
            heard: HEARD.load(disk)?,
            coverage: COVERAGE.load(disk)?,
            rounds: Vec::new(),
            may_lag: false,
            term,
            askings: BTreeMap::new(),
            rests_until: Time::ZERO,
            urgent_limits_until: 0,
            urgent_limits_rested: Time::ZERO,
        };
        reports.begin(turn, start);
        Ok(reports)
    }

    /// At the desk's start, and when its key comes into office.
    pub fn begin(&mut self, turn: &mut Turn, start: Start) {
        if !self.may_lag {
            self.askings.clear();
        }
        (self.rounds, self.may_lag) = (Vec::new(), start == Start::Restart);
        self.enrol_relays(turn);
        if self.may_lag {
            self.term = self.term.saturating_add(1);
            TERM.put(turn.writes(), &(), &self.term);
            self.ask_own_ward(turn, false);
            let seats = turn.charter.wards.iter().flat_map(|ward| ward.seats);
            seats.zip(0..).for_each(|(seat, place)| self.ask_by(seat, turn.now + ASKED_PACE * place));
        }
    }

    /// Begins again under a later term, if promises to another desk leave some ward short of five seats to promise, or
    /// of four live ones to reserve. That desk may have signed since, so this one must hear from every ward again.
    pub fn outbid_rivals(&mut self, turn: &mut Turn) {
        let to_beat = |ward: &Ward| {
            let mut terms = Vec::from_iter(self.seats(ward).filter_map(Round::rival_term));
            terms.sort();
            let silent = self.seats(ward).filter(|it| it.is_silent()).count();
            let dead = self.seats(ward).filter(|it| it.is_unanswered() && it.rival_term().is_none()).count();
            let spare = (SEATS - QUORUM).saturating_sub(silent).min((SEATS - MAJORITY).saturating_sub(dead));
            terms.into_iter().nth_back(spare)
        };
        if let Some(term) = turn.charter.wards.iter().filter_map(to_beat).max() {
            self.term = term.clamp(self.term, self.term.saturating_add(TERM_STEP_MAX));
            self.begin(turn, Start::Restart);
        }
    }

    /// The steward is waiting to sign, so the seats that hold that up are asked again without the longer waits.
    pub fn hasten(&mut self, turn: &Turn) {
        for seat in self.holding_up(turn.charter) {
            let round = &mut self.rounds[seat.index()];
            round.due = round.due.min(round.queued_until.max(turn.now + AGAIN.first));
        }
    }

    /// While they are being asked already it waits a little, so that a run of amendments shares its questions.
    pub fn ask_own_ward(&mut self, turn: &Turn, is_asking: bool) {
        let at = if is_asking { turn.now + SPREADING } else { turn.now };
        let seats = own_ward(turn.charter).into_iter().flat_map(|ward| turn.charter.ward(ward).seats);
        seats.for_each(|seat| self.ask_by(seat, at));
    }

    /// Asks the witnesses whom a new curb concerns at once.
    pub fn expedite(&mut self, turn: &Turn, curb: Curb) {
        if curb.limit.is_some() && URGENT_LIMITS.draw(&mut self.urgent_limits_rested, turn.now) {
            self.urgent_limits_until = curb.number;
        }
        if self.is_expedited(curb) {
            self.rests_until = turn.now;
            turn.charter.witnesses(curb.member).iter().for_each(|&seat| self.ask_by(seat, turn.now));
        }
    }

    pub fn is_expedited(&self, curb: Curb) -> bool {
        curb.limit.is_none() || curb.number == self.urgent_limits_until
    }

    /// Gives a round to each relay in service that has none.
    pub fn enrol_relays(&mut self, turn: &Turn) {
        let first = |place| Round { due: turn.now + FIRST_PACE * place, ..Round::default() };
        let missing = turn.charter.relays_in_service().skip(self.rounds.len()).count();
        self.rounds.extend((1..).map(first).take(missing));
    }

    fn ask_by(&mut self, relay: RelayId, at: Time) {
        let round = &mut self.rounds[relay.index()];
        // A run of amendments must not queue a question for each.
        let at = at.max(round.queued_until - (QUEUE_LIFE - AGAIN.first));
        (round.due, round.tries) = (round.due.min(at), 0);
    }

    /// The relay may be one that this charter lacks.
    pub fn ask_now(&mut self, turn: &Turn, relay: RelayId) {
        if relay.index() < self.rounds.len() {
            self.ask_by(relay, turn.now);
        }
    }

    /// Gives a relay that a neighbour has pinged in vain one chance to answer now, and then asks at long gaps.
    pub fn doubt(&mut self, turn: &Turn, relay: RelayId) {
        if let Some(round) = self.rounds.get_mut(relay.index()) {
            (round.due, round.tries, round.in_vain) = (turn.now, OVERDUE_TRIES + 1, round.in_vain.max(1));
        }
    }

    pub fn ask_all(&mut self, turn: &Turn) {
        for place in 0..self.rounds.len() {
            self.ask_by(RelayId::at(place), turn.now + ASKED_PACE * place as u32);
        }
    }

    /// Asks those whom the amendment concerns until they hold it.
    pub fn follow(&mut self, turn: &mut Turn, amendment: &Amendment, amended: &Charter) {
        let at = after_patience(turn, SPREADING);
        for ward in wards_concerned(&amendment.change, amended) {
            turn.charter.ward(ward).seats.into_iter().for_each(|seat| self.ask_by(seat, at));
        }
        if let Change::Replace { relay, .. } = amendment.change {
            self.ask_by(relay, at);
        }
    }

    /// What a replaced relay said does not go for its successor.
    pub fn forget(&mut self, turn: &mut Turn, relay: RelayId) {
        HEARD.remove(turn.writes(), &relay);
        self.heard.remove(&relay);
        self.note_coverage(turn, relay, Coverage::default());
        let round = &mut self.rounds[relay.index()];
        (round.head, round.promise) = (None, None);
    }

    fn note_coverage(&mut self, turn: &mut Turn, relay: RelayId, coverage: Coverage) {
        if coverage != Coverage::default() {
            COVERAGE.put(turn.writes(), &relay, &coverage);
            self.coverage.insert(relay, coverage);
        } else if self.coverage.remove(&relay).is_some() {
            COVERAGE.remove(turn.writes(), &relay);
        }
    }

    /// If the report answers an open question, returns the date at which that was asked.
    pub fn hear(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        serial: u64,
        (report, coverage): (Report, Coverage),
        (head, promise): (LogHead, Option<Promise>),
    ) -> Option<Time> {
        let round = self.rounds.get_mut(relay.index())?;
        let place = round.open.iter().position(|&(open, _)| open == serial)?;
        let (_, asked_at) = round.open.drain(..=place).next_back()?;
        (round.is_awaited, round.queued_until, round.head) = (false, Time::ZERO, Some(head));
        (round.promise, round.in_vain) = (promise.or(round.promise), 0);
        let is_holding_up = self.holding_up(turn.charter).contains(&relay);
        let round = &mut self.rounds[relay.index()];
        if report.has_caught_up() && report.edition == turn.charter.edition() && !is_holding_up {
            (round.due, round.tries) = (turn.after_about(ROUTINE_GAP), 0);
        } else if self.may_lag && !is_holding_up {
            // Its airtime may be needed to pass on the promises of the seats beyond it.
            round.due = turn.after_about(QUEUE_LIFE * 2);
        } else {
            // The longest waits are for relays that are down, and the steward is waiting on this one.
            round.tries = round.tries.min(OVERDUE_TRIES);
            round.due = round.due.min(after_patience(turn, AGAIN.after(round.tries)));
        }
        let earlier = self.heard.get(&relay).and_then(|heard| heard.awake_at_edition);
        let heard = Heard {
            at: turn.now,
            report,
            awake_at_edition: report.has_caught_up().then_some(report.edition).or(earlier),
        };
        HEARD.put(turn.writes(), &relay, &heard);
        self.heard.insert(relay, heard);
        self.note_coverage(turn, relay, coverage);
        self.may_lag = !self.is_level(turn.charter);
        Some(asked_at)
    }

    pub fn handle_timeout(
        &mut self,
        turn: &mut Turn,
        asker: &mut Asker,
        budget: &mut RoutineBudget,
        withheld_from: Option<u32>,
        head_heard_at: Time,
    ) {
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        let (now, charter, is_level) = (turn.now, turn.charter, self.is_level(turn.charter));
        let to_reserve = withheld_from.filter(|_| is_level);
        if let Some(first) = to_reserve {
            self.spare_those_that_have_reserved(turn, first - 1);
        }
        let awaited = match (to_reserve, own_ward(charter)) {
            (Some(_), Some(ward)) => charter.ward(ward).seats.into(),
            _ => self.holding_up(charter),
        };
        let mut due = Vec::new();
        for (relay, round) in (0..).map(RelayId).zip(&self.rounds).filter(|(_, it)| it.due <= now) {
            let (edition, coverage) = self.holding(relay, charter);
            // A relay that has not answered may have lost its disk, and then has no airtime for a mere report.
            let again = || CurbPage::whole(charter, relay, edition).filter(|_| round.is_awaited);
            let curbs = CurbPage::next(charter, relay, edition, coverage).or_else(again).filter(|_| is_level);
            let need = match &curbs {
                Some(page) if page.is_urgent(self.urgent_limits_until) => Need::Curb,
                Some(_) => Need::Reservation,
                _ if !awaited.contains(&relay) => Need::Report,
                _ if is_level => Need::Reservation,
                _ => Need::Promise,
            };
            // A handset that is busy with payments never has airtime in hand. So the seats that an amendment waits for
            // are asked in any case, but with only one such question queued for each.
            let can_wait = need == Need::Report || round.queued_until > now && round.queued_for <= need;
            due.push(((can_wait, need, round.tries, round.due), relay, curbs));
        }
        due.sort_by_key(|&(rank, ..)| rank);

        let ((count, urgency), has_budget) = (affordable(turn), budget.allows(turn));
        let gives_way = budget.is_amendments_turn();
        let is_prompt = is_idle(turn) && !turn.carrier.is_jammed() && count > 0;
        let answers = charter.relays_in_service().filter_map(|relay| self.answered_at(relay));
        let is_in_touch = now.since(answers.fold(head_heard_at, Time::max)) < IN_TOUCH_GAP;
        let (mut asked, mut pages, mut bytes) = (0, 0, 0);
        self.rests_until = now;
        for ((can_wait, need, tries, _), relay, curbs) in due {
            let is_routine = need >= Need::Reservation;
            // A routine page of curbs nearly fills a frame, so each is charged before the next is allowed.
            let is_affordable =
                has_budget && (curbs.is_none() || pages == 0) && (need != Need::Report || !gives_way);
            if can_wait && asked >= count || is_routine && !is_affordable {
                self.rests_until = budget.retry_at(now);
                continue;
            }
            asked += 1;
            if need == Need::Promise {
                let times = self.askings.entry(relay).or_default();
                times.insert(0, now);
                times.truncate(OVERDUE_TRIES as usize);
            }
            budget.has_reported |= need == Need::Report;
            pages += usize::from(curbs.is_some());
            if need != Need::Promise {
                bytes += QUESTION_BYTES + curbs.as_ref().map_or(0, CurbPage::bytes);
            }
            let round = &mut self.rounds[relay.index()];
            let question = if to_reserve.is_some() || curbs.is_some() {
                // Whatever else the seat knows of is another desk's, and a longer log must not cover it up.
                let known =
                    round.head.filter(|head| head.agrees_with(charter)).map_or(0, |head| head.edition);
                let after = known.max(to_reserve.map_or(charter.edition(), |first| first - 1));
                Question::Reserve { term: self.term, after, head: LogHead::of(charter), curbs }
            } else if need == Need::Promise {
                Question::Promise { term: self.term }
            } else {
                Question::Report
            };
            let urgency = if question == Question::Report {
                // As a text, a question for a dead relay would be offered to it by its neighbours for hours.
                if round.in_vain > 0 { Urgency::Payment } else { urgency }
            } else {
                (round.queued_until, round.queued_for) = (now + QUEUE_LIFE, need);
                Urgency::Payment
            };
            round.open.push_back((asker.ask(turn, relay, question, urgency), turn.date()));
            let was_in_vain = round.is_awaited && tries > round.in_vain;
            round.in_vain += u32::from(is_prompt && is_in_touch && was_in_vain);
            round.open.drain(..round.open.len().saturating_sub(OPEN_MAX));
            (round.is_awaited, round.due, round.tries) = (true, need.ask_again_at(turn, tries), tries + 1);
        }
        if bytes > 0 {
            budget.charge(now, bytes);
        }
    }

    /// A seat that has reserved all that is withheld, and holds the rest, has no news until more is released.
    fn spare_those_that_have_reserved(&mut self, turn: &mut Turn, released: u32) {
        let head = Some(LogHead::of(turn.charter));
        for (relay, heard) in &self.heard {
            let Some(round) = self.rounds.get_mut(relay.index()) else { continue };
            if round.due <= turn.now && round.head == head && heard.report.edition >= released {
                round.due = after_patience(turn, AGAIN.after(OVERDUE_TRIES));
            }
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.due.max(self.rests_until)).min()
    }

    /// Whether every ward, asked in this term, knows of no amendment that the desk lacks.
    pub fn is_level(&self, charter: &Charter) -> bool {
        let is_level =
            |ward| if self.may_lag { self.vouches(ward, charter) } else { !self.holds_more(ward, charter) };
        charter.wards.iter().all(is_level)
    }

    /// Whether more seats than may lie have said, since the start, that they hold an amendment that the desk lacks.
    /// It is not merely reserved, so it can be fetched, and not even the steward's word frees its number.
    fn holds_more(&self, ward: &Ward, charter: &Charter) -> bool {
        let has_answered =
            |seat: &&RelayId| self.rounds.get(seat.index()).is_some_and(|it| it.head.is_some());
        let reports = ward.seats.iter().filter(has_answered).filter_map(|seat| self.heard.get(seat));
        reports.filter(|it| it.report.edition > charter.edition()).count() >= VOUCHERS
    }

    /// Five seats allow for one that lies or has lost its disk. Four do once the rest have been asked in vain, or the
    /// dead could not be replaced.
    fn vouches(&self, ward: &Ward, charter: &Charter) -> bool {
        let vouching = self.seats(ward).filter(|it| it.vouches(charter)).count();
        let silent = self.seats(ward).filter(|it| it.is_silent()).count();
        vouching >= QUORUM || vouching >= MAJORITY && vouching + silent == SEATS
    }

    /// The seats whose word the desk still needs before it can sign.
    fn holding_up(&self, charter: &Charter) -> Vec<RelayId> {
        let wards = charter.wards.iter().filter(|ward| self.may_lag && !self.vouches(ward, charter));
        wards.flat_map(|ward| ward.seats).filter(|seat| !self.rounds[seat.index()].vouches(charter)).collect()
    }

    fn seats(&self, ward: &Ward) -> impl Iterator<Item = &Round> {
        ward.seats.iter().map(|seat| &self.rounds[seat.index()])
    }

    /// The last amendment whose number is reserved.
    pub fn reserved(&self, charter: &Charter) -> u32 {
        let in_ward = |ward| {
            let mut editions = Vec::from_iter(self.editions_known(ward, charter));
            editions.sort();
            editions.into_iter().nth_back(MAJORITY - 1)
        };
        charter.wards.iter().filter_map(in_ward).max().unwrap_or(0)
    }

    /// How far the log reaches for each seat that has answered, and knows of no other log than this charter's.
    fn editions_known(&self, ward: &Ward, charter: &Charter) -> impl Iterator<Item = u32> {
        let heads = self.seats(ward).filter_map(|round| round.head);
        heads.filter(|head| head.agrees_with(charter)).map(|head| head.edition)
    }

    /// Whether a seat that the desk waits for has neither answered yet, nor been asked often enough to count as silent.
    pub fn is_still_asking(&self, charter: &Charter) -> bool {
        self.holding_up(charter).iter().any(|seat| {
            self.rounds[seat.index()].promise.is_none()
                && self.askings.get(seat).map_or(0, Vec::len) < OVERDUE_TRIES as usize
        })
    }

    pub fn discount_questions(&mut self, before: Time) {
        self.askings.values_mut().for_each(|times| times.retain(|&at| at >= before));
    }

    /// On the steward's word, in place of the relays'.
    pub fn assume_level(&mut self) {
        self.may_lag = false;
    }

    /// How many of this charter's amendments the relay has said that it holds, and which curbs beyond them.
    pub fn holding(&self, relay: RelayId, charter: &Charter) -> (u32, Coverage) {
        let report = self.last(relay).map(|(_, report)| report).filter(|it| it.agrees_with(charter));
        report
            .map(|it| (it.edition, self.coverage.get(&relay).copied().unwrap_or_default()))
            .unwrap_or_default()
    }

    pub fn is_overdue(&self, relay: RelayId) -> bool {
        self.rounds[relay.index()].tries >= OVERDUE_TRIES
    }

    pub fn has_woken(&self, relay: RelayId, amendment: u32) -> bool {
        self.heard.get(&relay).is_some_and(|heard| heard.awake_at_edition >= Some(amendment))
    }

    pub fn last(&self, relay: RelayId) -> Option<(Time, Report)> {
        self.heard.get(&relay).map(|heard| (heard.at, heard.report))
    }

    pub fn asked_in_vain(&self, relay: RelayId) -> u32 {
        self.rounds.get(relay.index()).map_or(0, |round| round.in_vain)
    }

    /// When the relay last answered, if it has since the desk started.
    pub fn answered_at(&self, relay: RelayId) -> Option<Time> {
        self.rounds.get(relay.index())?.head.and(self.last(relay)).map(|(at, _)| at)
    }

    pub fn awaits(&self, relay: RelayId) -> bool {
        self.rounds[relay.index()].is_awaited
    }
}
