//! What each relay last said of itself. A relay reports only when asked: about once a day, and until it
//! is seen to hold an amendment that concerns one of its seats.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::stewardship::{Amendment, Change, Curb};
use harrow_charter::{Charter, RelayId, Urgency};
use harrow_payments::{Backoff, Turn};
use serde::{Deserialize, Serialize};

use super::Asker;
use super::progress::wards_concerned;
use super::proposer::Proposer;
use crate::message::{Coverage, CurbPage, Question, Report};
use crate::pace::{Bucket, QUESTION_BYTES, QUEUE_LIFE, RoutineBudget, affordable, after_patience, is_idle};
use crate::parameters::health::IN_TOUCH_GAP;

const HEARD: Table<RelayId, Heard> = Table::new(0x73);
const COVERAGE: Table<RelayId, Coverage> = Table::new(0x81);

/// Stretched by up to half, so about a day.
const ROUTINE_GAP: Duration = Duration::from_secs(19 * 3600);
/// The first round is spread out at this pace, and one that the steward asks for at the next.
const FIRST_PACE: Duration = Duration::from_secs(60);
const ASKED_PACE: Duration = Duration::from_secs(2);
/// Time for an amendment to cross a ward.
const SPREADING: Duration = Duration::from_secs(25);
const AGAIN: Backoff = Backoff::secs(40, 3600);
/// A relay that still lags at this many askings has been passed over by the gossip.
const OVERDUE_TRIES: u32 = 4;
/// Limits that are lowered more often are routine, or a sheet of them would spend the airtime that a freeze needs.
const URGENT_LIMITS: Bucket = Bucket { gap: Duration::from_secs(900), saved_max: 2 };
/// An answer to a question before the last so many is dropped.
const OPEN_MAX: usize = 8;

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
    /// Since the desk started.
    has_answered: bool,
}

/// Why a relay is asked, the most pressing first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    Curb,
    /// Lower limits that came by the sheet.
    RoutineCurb,
    #[default]
    Report,
}

impl Need {
    fn ask_again_at(self, turn: &mut Turn, tries: u32) -> Time {
        match self {
            Self::Curb if tries < OVERDUE_TRIES => turn.after_about(AGAIN.after(tries)),
            // The longest waits are for relays that no amendment is waiting on.
            Self::Curb | Self::RoutineCurb => after_patience(turn, AGAIN.after(tries.min(OVERDUE_TRIES))),
            Self::Report => after_patience(turn, AGAIN.after(tries)),
        }
    }
}

pub struct Reports {
    heard: BTreeMap<RelayId, Heard>,
    /// Of each relay that last reported curbs ahead of its log.
    coverage: BTreeMap<RelayId, Coverage>,
    rounds: Vec<Round>,
    /// While it is short of airtime.
    rests_until: Time,
    /// The last lower limit that may use the airtime kept for curbs, and when their bucket will be full again.
    urgent_limits_until: u32,
    urgent_limits_rested: Time,
}

impl Reports {
    pub fn load(turn: &Turn, disk: &Disk) -> Result<Self, Damaged> {
        let mut reports = Self {
            heard: HEARD.load(disk)?,
            coverage: COVERAGE.load(disk)?,
            rounds: Vec::new(),
            rests_until: Time::ZERO,
            urgent_limits_until: 0,
            urgent_limits_rested: Time::ZERO,
        };
        reports.enrol_relays(turn);
        Ok(reports)
    }

    /// As a curb joins the desk's queue.
    pub fn rank(&mut self, now: Time, curb: Curb) {
        if curb.limit.is_some() && URGENT_LIMITS.draw(&mut self.urgent_limits_rested, now) {
            self.urgent_limits_until = curb.number;
        }
    }

    /// Asks the witnesses whom a curb concerns at once, now that it is decided.
    pub fn expedite(&mut self, turn: &Turn, curb: Curb) {
        self.rests_until = turn.now;
        turn.charter.witnesses(curb.member).iter().for_each(|&seat| self.ask_by(seat, turn.now));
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
    pub fn follow(&mut self, turn: &mut Turn, amendment: &Amendment) {
        let at = after_patience(turn, SPREADING);
        for ward in wards_concerned(&amendment.change, turn.charter) {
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
        self.rounds[relay.index()].has_answered = false;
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
    ) -> Option<Time> {
        let round = self.rounds.get_mut(relay.index())?;
        let place = round.open.iter().position(|&(open, _)| open == serial)?;
        let (_, asked_at) = round.open.drain(..=place).next_back()?;
        (round.is_awaited, round.queued_until) = (false, Time::ZERO);
        (round.has_answered, round.in_vain) = (true, 0);
        if report.has_caught_up() && report.edition == turn.charter.edition() {
            (round.due, round.tries) = (turn.after_about(ROUTINE_GAP), 0);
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
        Some(asked_at)
    }

    pub fn handle_timeout(
        &mut self,
        turn: &mut Turn,
        asker: &mut Asker,
        budget: &mut RoutineBudget,
        proposer: &Proposer,
        head_heard_at: Time,
    ) {
        if self.due().is_none_or(|due| turn.now < due) {
            return;
        }
        let (now, charter) = (turn.now, turn.charter);
        let mut due = Vec::new();
        for (relay, round) in (0..).map(RelayId).zip(&self.rounds).filter(|(_, it)| it.due <= now) {
            let (edition, coverage) = self.holding(relay, charter);
            // A relay that has not answered may have lost its disk, and then has no airtime for a mere report.
            let again = || CurbPage::whole(charter, relay, edition).filter(|_| round.is_awaited);
            let curbs = CurbPage::next(charter, relay, edition, coverage)
                .or_else(again)
                .filter(|_| proposer.is_level());
            let need = match &curbs {
                Some(page) if page.is_urgent(self.urgent_limits_until) => Need::Curb,
                Some(_) => Need::RoutineCurb,
                None => Need::Report,
            };
            // A handset that is busy with payments never has airtime in hand. So the witnesses that lack a curb
            // are asked in any case, but with only one such question queued for each.
            let can_wait = need == Need::Report || round.queued_until > now && round.queued_for <= need;
            due.push(((can_wait, need, round.tries, round.due), relay, curbs));
        }
        due.sort_by_key(|&(rank, ..)| rank);

        let ((count, urgency), has_budget) = (affordable(turn), budget.allows(turn));
        // A desk that has just started can sign nothing until the seats have answered it.
        let gives_way = budget.is_amendments_turn() || proposer.is_still_asking(now, false);
        let is_prompt = is_idle(turn) && !turn.carrier.is_jammed() && count > 0;
        let answers = charter.relays_in_service().filter_map(|relay| self.answered_at(relay));
        let is_in_touch = now.since(answers.fold(head_heard_at, Time::max)) < IN_TOUCH_GAP;
        let (mut asked, mut pages, mut bytes) = (0, 0, 0);
        self.rests_until = now;
        for ((can_wait, need, tries, _), relay, curbs) in due {
            let is_routine = need != Need::Curb;
            // A routine page of curbs nearly fills a frame, so each is charged before the next is allowed.
            let is_affordable =
                has_budget && (curbs.is_none() || pages == 0) && (need != Need::Report || !gives_way);
            if can_wait && asked >= count || is_routine && !is_affordable {
                self.rests_until = budget.retry_at(now);
                continue;
            }
            asked += 1;
            budget.has_reported |= need == Need::Report;
            pages += usize::from(curbs.is_some());
            bytes += QUESTION_BYTES + curbs.as_ref().map_or(0, CurbPage::bytes);
            let (round, question) =
                (&mut self.rounds[relay.index()], curbs.map_or(Question::Report, Question::Curbs));
            let urgency = if question == Question::Report {
                // As a text, a question for a dead relay would be offered to it by its neighbours for hours.
                if round.in_vain > 0 { Urgency::Payment } else { urgency }
            } else {
                (round.queued_until, round.queued_for) = (now + QUEUE_LIFE, need);
                Urgency::Payment
            };
            let serial = match need {
                Need::Curb => asker.ask_first(turn, relay, question),
                _ => asker.ask(turn, relay, question, urgency),
            };
            round.open.push_back((serial, turn.date()));
            let was_in_vain = round.is_awaited && tries > round.in_vain;
            round.in_vain += u32::from(is_prompt && is_in_touch && was_in_vain);
            round.open.drain(..round.open.len().saturating_sub(OPEN_MAX));
            (round.is_awaited, round.due, round.tries) = (true, need.ask_again_at(turn, tries), tries + 1);
        }
        if bytes > 0 {
            budget.charge(turn, bytes);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.due.max(self.rests_until)).min()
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
        self.rounds.get(relay.index()).filter(|it| it.has_answered).and(self.last(relay)).map(|(at, _)| at)
    }

    pub fn awaits(&self, relay: RelayId) -> bool {
        self.rounds[relay.index()].is_awaited
    }
}
