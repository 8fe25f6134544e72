//! The steward's own part, which runs on a handset beside its [`Reader`].

mod auditor;
mod notices;
mod reckoning;
mod reports;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Amendment, AmendmentError, Change};
use harrow_charter::{Address, Charter, QUORUM, RelayId, SiteId, Urgency, WardId};
use harrow_ledger::Turn;

use self::auditor::Auditor;
use self::notices::Notices;
pub use self::reckoning::{Audit, Entry, Verdict, reckon};
use self::reports::Reports;
use crate::gossip::accept;
use crate::message::{Answer, Message, Question, Report};
use crate::tree::keeper;
use crate::vitals::Sample;
use crate::{NOTICE_BYTES_MAX, Notice, Reader};

/// A member is told of their own limit or freeze, once they have had the chance to hear it cried.
const CRY_WAIT: Duration = Duration::from_secs(40);
/// A serial counts these.
const SERIAL_MICROS: u64 = 100_000;
const SERIALS_PER_S: u64 = 1_000_000 / SERIAL_MICROS;

const VITALS: Table<RelayId, Sample> = Table::new(0x7e);

/// What a steward can ask of their desk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    Amend(Change),
    /// `village` is any of its sites.
    Announce {
        village: Option<SiteId>,
        body: String,
    },
    AskForReports,
    Audit,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TaskError {
    #[error(transparent)]
    Amendment(#[from] AmendmentError),
    #[error("this handset does not hold the steward's key: use the one that does")]
    NotTheSteward,
    #[error("the relays have yet to confirm that this desk knows every amendment: try again in a minute")]
    CatchingUp,
    #[error("the new {0} has not reported that it has caught up: replace one relay of a ward at a time")]
    SeatChanging(String),
    #[error("a notice holds 1 to {NOTICE_BYTES_MAX} bytes: reword it")]
    BadNotice,
    #[error("the last notice has not reached the relays yet: wait for it to leave")]
    NoticeWaiting,
}

/// How far an amendment has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// How many of the seven witnesses have said that they hold it, in the ward where fewest have.
    pub witnesses: usize,
    pub is_in_force: bool,
}

/// The steward's key, as it puts questions to relays.
struct Asker {
    secret: Secret,
    serial: u64,
}

impl Asker {
    /// Returns the question's serial. Whatever answers a later one is no older.
    fn ask(&mut self, turn: &mut Turn, relay: RelayId, question: Question, urgency: Urgency) -> u64 {
        self.serial = (self.serial + 1).max(turn.now.as_micros() / SERIAL_MICROS);
        let tag = question.tag(&self.secret, &turn.charter.relay(relay).key, self.serial);
        Message::Question { serial: self.serial, question, tag }.send(turn, Address::Relay(relay), urgency);
        self.serial
    }
}

pub struct Desk {
    asker: Asker,
    reports: Reports,
    vitals: BTreeMap<RelayId, Sample>,
    auditor: Auditor,
    notices: Notices,
}

impl Desk {
    pub fn new(turn: &mut Turn, secret: Secret, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        Ok(Self {
            asker: Asker { secret, serial: 0 },
            reports: Reports::load(turn, disk, start)?,
            vitals: VITALS.load(disk)?,
            auditor: Auditor::load(disk)?,
            notices: Notices::load(disk)?,
        })
    }

    /// Returns the charter if the task amended it.
    pub fn handle_task(
        &mut self,
        turn: &mut Turn,
        reader: &mut Reader,
        task: Task,
    ) -> Result<Option<Charter>, TaskError> {
        match task {
            Task::Amend(change) => return self.amend(turn, reader, change).map(Some),
            Task::Announce { village, body } => {
                let notice = self.notices.issue(turn, &self.asker.secret, village, body)?;
                reader.keep(turn, &notice);
            }
            Task::AskForReports => self.reports.ask_all(turn),
            Task::Audit => self.auditor.begin(turn),
        }
        Ok(None)
    }

    fn amend(&mut self, turn: &mut Turn, reader: &mut Reader, change: Change) -> Result<Charter, TaskError> {
        if !self.reports.is_level(turn.charter) {
            return Err(TaskError::CatchingUp);
        }
        if let Change::Replace { relay, .. } = change
            && let Some(other) = self.changing_seat_beside(relay, turn.charter)
        {
            return Err(TaskError::SeatChanging(turn.charter.relay_name(other).into()));
        }
        let amendment = Amendment::sign(change, &self.asker.secret, turn.charter);
        let charter = accept(turn, &amendment)?;
        reader.gossip.call(Address::Relay(own_relay(&charter)), turn.now);
        if let Change::Limit { member, .. } | Change::Freeze { member, .. } = amendment.change
            && Some(charter.member(member).handset) != charter.steward().map(|steward| steward.handset)
        {
            reader.gossip.call(Address::Handset(charter.member(member).handset), turn.now + CRY_WAIT);
        }
        self.reports.follow(turn, &amendment);
        Ok(charter)
    }

    /// A new relay counts as its ward's one faulty witness until it has caught up.
    fn changing_seat_beside(&self, relay: RelayId, charter: &Charter) -> Option<RelayId> {
        let is_beside = |other| {
            charter.wards.iter().any(|ward| ward.seats.contains(&relay) && ward.seats.contains(&other))
        };
        charter.amendments().iter().find_map(|amendment| match amendment.change {
            Change::Replace { relay: other, .. } if other != relay && is_beside(other) => {
                (!self.progress(amendment, charter).is_in_force).then_some(other)
            }
            _ => None,
        })
    }

    pub fn handle_message(&mut self, turn: &mut Turn, reader: &mut Reader, from: Address, message: &Message) {
        let Address::Relay(relay) = from else { return };
        match *message {
            Message::Noted { issued_s } => self.notices.hear_noted(relay, issued_s),
            Message::Answer { serial, ref answer, tag }
                if tag == answer.tag(&self.asker.secret, &turn.charter.relay(relay).key, serial) =>
            {
                self.hear_answer(turn, reader, relay, serial, answer)
            }
            _ => {}
        }
    }

    fn hear_answer(
        &mut self,
        turn: &mut Turn,
        reader: &mut Reader,
        relay: RelayId,
        serial: u64,
        answer: &Answer,
    ) {
        match *answer {
            Answer::Report(report, vitals) => {
                if self.reports.hear(turn, relay, serial, report) {
                    let (asked_s, heard_s) = (serial / SERIALS_PER_S, turn.now.as_secs());
                    let sample = Sample { vitals, asked_s: asked_s.min(heard_s), heard_s };
                    VITALS.put(turn.writes(), &relay, &sample);
                    self.vitals.insert(relay, sample);
                    self.level_with(turn, reader, relay, report.edition);
                }
            }
            Answer::Books(ref page) => self.auditor.hear(turn, relay, serial, page),
            Answer::Totals { ward, until, page, ref bytes } => {
                self.auditor.hear_totals(turn, relay, ward, until, page, bytes)
            }
        }
    }

    /// Gossip can be fooled by a stolen relay, so one that still lags after a while is sent what it lacks.
    fn level_with(&self, turn: &mut Turn, reader: &mut Reader, relay: RelayId, edition: u32) {
        let to = Address::Relay(relay);
        if let Some(next) =
            turn.charter.amendments().get(edition as usize).filter(|_| self.reports.is_overdue(relay))
        {
            Message::Amendment(next.clone()).send(turn, to, Urgency::Payment);
        } else if edition > turn.charter.edition() {
            reader.gossip.hear_edition(turn, to, edition, false);
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        self.notices.handle_timeout(turn);
        self.reports.handle_timeout(turn, &mut self.asker);
        self.auditor.handle_timeout(turn, &mut self.asker);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        [self.notices.due(), self.reports.due(), self.auditor.due()].into_iter().flatten().min()
    }

    pub fn progress(&self, amendment: &Amendment, charter: &Charter) -> Progress {
        let holders = |ward| {
            charter
                .ward(ward)
                .seats
                .iter()
                .filter(|&&seat| self.reports.holds(seat, amendment.number, charter))
                .count()
        };
        let fewest = wards_concerned(&amendment.change, charter).into_iter().map(holders).min();
        let has_woken = match amendment.change {
            Change::Replace { relay, .. } => self.reports.has_woken(relay, amendment.number),
            _ => true,
        };
        Progress {
            witnesses: fewest.unwrap_or(0),
            is_in_force: has_woken && fewest.is_none_or(|count| count >= QUORUM),
        }
    }

    /// Whether amendments can be signed.
    pub fn is_ready(&self, charter: &Charter) -> bool {
        self.reports.is_level(charter)
    }

    /// The relay's last report, and when it came.
    pub fn report(&self, relay: RelayId) -> Option<(Time, Report)> {
        self.reports.last(relay)
    }

    /// What came with the relay's last report.
    pub fn vitals(&self, relay: RelayId) -> Option<Sample> {
        self.vitals.get(&relay).copied()
    }

    /// Whether the relay has been asked for a report, and has not answered yet.
    pub fn awaits(&self, relay: RelayId) -> bool {
        self.reports.awaits(relay)
    }

    /// The last audit since the start, as far as it has got.
    pub fn audit(&self, charter: &Charter) -> Option<Audit> {
        self.auditor.reckon(charter)
    }

    /// Oldest first, and whether the last has yet to reach its relays.
    pub fn notices(&self) -> (impl Iterator<Item = &Notice>, bool) {
        (self.notices.issued.values(), !self.notices.unnoted.is_empty())
    }
}

fn own_ward(charter: &Charter) -> Option<WardId> {
    Some(charter.member(*charter.handset(charter.steward()?.handset).members.first()?).ward)
}

fn own_relay(charter: &Charter) -> RelayId {
    charter.steward().map_or(RelayId(0), |steward| keeper(charter, charter.handset(steward.handset).home))
}

/// The wards whose witnesses must know of a change for it to take effect.
fn wards_concerned(change: &Change, charter: &Charter) -> Vec<WardId> {
    match *change {
        Change::Admit { member, .. } | Change::Limit { member, .. } | Change::Freeze { member, .. } => {
            [charter.member(member).ward].into()
        }
        Change::Move(ref it) => [charter.member(it.member).ward].into(),
        Change::Replace { relay, .. } => (0..charter.wards.len())
            .map(WardId::at)
            .filter(|&ward| charter.ward(ward).seats.contains(&relay))
            .collect(),
    }
}
