//! What each relay last said of itself. A relay reports only when asked: about once a day, and until it
//! is seen to hold an amendment that concerns one of its seats.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::stewardship::{Amendment, Change};
use harrow_charter::{Charter, Class, QUORUM, RelayId};
use harrow_ledger::{Backoff, Turn};
use serde::{Deserialize, Serialize};

use super::{Asker, own_ward, wards_concerned};
use crate::message::{Question, Report};
use crate::pace::after_patience;

const HEARD: Table<RelayId, Heard> = Table::new(0x73);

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

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Heard {
    at: Time,
    report: Report,
    /// Its edition when it last said that it was awake.
    awake_at_edition: Option<u32>,
}

struct Round {
    due: Time,
    tries: u32,
    /// The serial of the first question that has not been answered.
    since: Option<u64>,
    /// Whether it has answered since the desk started.
    is_fresh: bool,
}

pub struct Reports {
    heard: BTreeMap<RelayId, Heard>,
    rounds: Vec<Round>,
    /// The desk may be an old backup, and must not use an amendment's number twice.
    may_lag: bool,
}

impl Reports {
    pub fn load(turn: &mut Turn, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        let mut reports = Self { heard: HEARD.load(disk)?, rounds: Vec::new(), may_lag: false };
        reports.begin(turn, start);
        Ok(reports)
    }

    /// At the desk's start, and when its key comes into office.
    pub fn begin(&mut self, turn: &Turn, start: Start) {
        (self.rounds, self.may_lag) = (Vec::new(), start == Start::Restart);
        self.enrol_relays(turn);
        if let Some(ward) = own_ward(turn.charter).filter(|_| self.may_lag) {
            turn.charter.ward(ward).seats.into_iter().for_each(|seat| self.ask_by(seat, turn.now));
        }
    }

    /// Gives a round to each relay in service that has none.
    pub fn enrol_relays(&mut self, turn: &Turn) {
        let first =
            |place| Round { due: turn.now + FIRST_PACE * place, tries: 0, since: None, is_fresh: false };
        let missing = turn.charter.relays_in_service().skip(self.rounds.len()).count();
        self.rounds.extend((1..).map(first).take(missing));
    }

    fn ask_by(&mut self, relay: RelayId, at: Time) {
        let round = &mut self.rounds[relay.index()];
        (round.due, round.tries) = (round.due.min(at), 0);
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
            HEARD.remove(turn.writes(), &relay);
            self.heard.remove(&relay);
            self.ask_by(relay, at);
        }
    }

    /// Says whether the report answers an open question.
    pub fn hear(&mut self, turn: &mut Turn, relay: RelayId, serial: u64, report: Report) -> bool {
        let Some(round) = self.rounds.get_mut(relay.index()) else { return false };
        if round.since.take_if(|since| *since <= serial).is_none() {
            return false;
        }
        round.is_fresh = true;
        if report.is_awake && report.edition == turn.charter.edition() {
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
            awake_at_edition: report.is_awake.then_some(report.edition).or(earlier),
        };
        HEARD.put(turn.writes(), &relay, &heard);
        self.heard.insert(relay, heard);
        self.may_lag = !self.is_level(turn.charter);
        true
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker) {
        let now = turn.now;
        for (relay, round) in (0..).map(RelayId).zip(&mut self.rounds).filter(|(_, round)| round.due <= now) {
            let serial = asker.ask(turn, relay, Question::Report, Class::Standard);
            round.since.get_or_insert(serial);
            (round.due, round.tries) = (after_patience(turn, AGAIN.after(round.tries)), round.tries + 1);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.rounds.iter().map(|round| round.due).min()
    }

    /// Whether five of the steward's own witnesses, asked since the start, know of no amendment that the desk lacks.
    pub fn is_level(&self, charter: &Charter) -> bool {
        let vouches = |seat: &&RelayId| self.rounds[seat.index()].is_fresh && self.holds(**seat, 0, charter);
        !self.may_lag
            || own_ward(charter)
                .is_some_and(|ward| charter.ward(ward).seats.iter().filter(vouches).count() >= QUORUM)
    }

    pub fn holds(&self, relay: RelayId, amendment: u32, charter: &Charter) -> bool {
        self.last(relay).is_some_and(|(_, report)| report.edition >= amendment && report.agrees_with(charter))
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

    pub fn awaits(&self, relay: RelayId) -> bool {
        self.rounds[relay.index()].since.is_some()
    }
}
