//! The steward's own part, which runs on a handset beside its [`Reader`].

mod auditor;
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
use harrow_ledger::{Backoff, Turn};

use self::auditor::Auditor;
pub use self::reckoning::{Audit, Entry, Verdict};
use self::reports::Reports;
use crate::gossip::accept;
use crate::message::{Answer, Message, Question, Report, tag};
use crate::pace::after_patience;
use crate::tree::keeper;
use crate::{NOTICE_BYTES_MAX, Notice, Reader};

const ISSUED: Table<u32, Notice> = Table::new(0x72);

const NOTICE_AGAIN: Backoff = Backoff::secs(40, 1800);
const NOTICE_TRIES_MAX: u32 = 8;
/// A member is told of their own limit or freeze, once they have had the chance to hear it cried.
const CRY_WAIT: Duration = Duration::from_secs(40);
const ISSUED_MAX: usize = 50;
/// A serial counts these.
const SERIAL_MICROS: u64 = 100_000;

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
        let tag = tag(&self.secret, &turn.charter.relay(relay).key, self.serial, ("question", &question));
        Message::Question { serial: self.serial, question, tag }.send(turn, Address::Relay(relay), urgency);
        self.serial
    }
}

pub struct Desk {
    asker: Asker,
    reports: Reports,
    auditor: Auditor,
    issued: BTreeMap<u32, Notice>,
    /// The relays that have yet to say that they have the last notice: when to try next, and how often they were.
    unnoted: BTreeMap<RelayId, (Time, u32)>,
}

impl Desk {
    pub fn new(turn: &mut Turn, secret: Secret, disk: &Disk, start: Start) -> Result<Self, Damaged> {
        Ok(Self {
            asker: Asker { secret, serial: 0 },
            reports: Reports::load(turn, disk, start)?,
            auditor: Auditor::load(disk)?,
            issued: ISSUED.load(disk)?,
            unnoted: BTreeMap::new(),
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
            Task::Announce { village, body } => self.announce(turn, reader, village, body)?,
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

    fn announce(
        &mut self,
        turn: &mut Turn,
        reader: &mut Reader,
        village: Option<SiteId>,
        body: String,
    ) -> Result<(), TaskError> {
        let charter = turn.charter;
        let is_listed = village.is_none_or(|site| site.index() < charter.survey.sites.len());
        if !is_listed || body.trim().is_empty() || body.len() > NOTICE_BYTES_MAX {
            return Err(TaskError::BadNotice);
        } else if self.unnoted.values().any(|&(_, tries)| tries <= 1) {
            return Err(TaskError::NoticeWaiting);
        }
        let issued_s = (turn.now.as_secs() as u32).max(self.issued.keys().last().map_or(0, |last| last + 1));
        let notice = Notice::sign(issued_s, village, body, &self.asker.secret, charter);
        let spots = (charter.relays.len()..charter.survey.sites.len()).map(SiteId::at);
        let relays: Vec<_> = match village {
            None => [own_relay(charter)].into(),
            Some(_) => {
                spots.filter(|&spot| notice.is_for(spot, charter)).map(|spot| keeper(charter, spot)).collect()
            }
        };
        self.unnoted = relays.into_iter().map(|relay| (relay, (turn.now, 0))).collect();
        reader.keep(turn, &notice);
        ISSUED.put(turn.writes(), &issued_s, &notice);
        self.issued.insert(issued_s, notice);
        if self.issued.len() > ISSUED_MAX
            && let Some((oldest, _)) = self.issued.pop_first()
        {
            ISSUED.remove(turn.writes(), &oldest);
        }
        Ok(())
    }

    pub fn handle_message(&mut self, turn: &mut Turn, reader: &mut Reader, from: Address, message: &Message) {
        let Address::Relay(relay) = from else { return };
        match *message {
            Message::Noted { issued_s } => {
                if let Some(last) = self.issued.values().last().filter(|last| last.issued_s == issued_s) {
                    self.unnoted.retain(|&other, _| other != relay && last.village.is_some());
                }
            }
            Message::Answer { serial, ref answer, tag: given }
                if given
                    == tag(
                        &self.asker.secret,
                        &turn.charter.relay(relay).key,
                        serial,
                        ("answer", answer),
                    ) =>
            {
                match *answer {
                    Answer::Report(report) => {
                        if self.reports.hear(turn, relay, serial, report) {
                            self.level_with(turn, reader, relay, report.edition);
                        }
                    }
                    Answer::Books(ref page) => self.auditor.hear(turn, relay, serial, page),
                }
            }
            _ => {}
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
        let now = turn.now;
        self.unnoted.retain(|_, &mut (due, tries)| due > now || tries < NOTICE_TRIES_MAX);
        for (&relay, (due, tries)) in self.unnoted.iter_mut().filter(|(_, (due, _))| *due <= now) {
            let Some(notice) = self.issued.values().last() else { break };
            // A notice to all can start from any relay, so it does not wait for one that is down.
            let stand_in =
                own_ward(turn.charter).map(|ward| turn.charter.ward(ward).seats[*tries as usize % QUORUM]);
            let to = stand_in.filter(|_| notice.village.is_none() && *tries % 2 == 1).unwrap_or(relay);
            Message::Notice(notice.clone()).send(turn, Address::Relay(to), Urgency::Text);
            (*due, *tries) = (after_patience(turn, NOTICE_AGAIN.after(*tries)), *tries + 1);
        }
        self.reports.handle_timeout(turn, &mut self.asker);
        self.auditor.handle_timeout(turn, &mut self.asker);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.unnoted.values().map(|(due, _)| *due).chain(self.reports.due()).chain(self.auditor.due()).min()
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
        (self.issued.values(), !self.unnoted.is_empty())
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
