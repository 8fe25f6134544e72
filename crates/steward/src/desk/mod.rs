//! The steward's own part, which runs on a handset beside its [`Reader`].

mod auditor;
mod departures;
mod notices;
mod reckoning;
mod reports;

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Start, Time};
use harrow_charter::keys::{PublicKey, Secret};
use harrow_charter::stewardship::{Amendment, AmendmentError, Change, Membership, NewRelay};
use harrow_charter::{Address, Charter, Class, HandsetId, MemberId, QUORUM, RelayId, SiteId, WardId};
use harrow_ledger::Turn;

use self::auditor::Auditor;
pub use self::departures::Departure;
use self::departures::Departures;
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
    #[error("the wards have not shown that the balance is at rest at zero: wait for that")]
    NotAtZero,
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
    fn ask(&mut self, turn: &mut Turn, relay: RelayId, question: Question, class: Class) -> u64 {
        self.serial = (self.serial + 1).max(turn.date.as_micros() / SERIAL_MICROS);
        let tag = question.tag(&self.secret, &turn.charter.relay(relay).key, self.serial);
        Message::Question { serial: self.serial, question, tag }.send(turn, Address::Relay(relay), class);
        self.serial
    }
}

/// A desk is silent unless the charter names its handset, and one of its keys, as the steward's.
pub struct Desk {
    handset: HandsetId,
    keys: Vec<(PublicKey, Secret)>,
    in_office: Option<PublicKey>,
    asker: Asker,
    departures: Departures,
    reports: Reports,
    vitals: BTreeMap<RelayId, Sample>,
    auditor: Auditor,
    notices: Notices,
}

impl Desk {
    pub fn new(
        turn: &mut Turn,
        handset: HandsetId,
        secret: Secret,
        disk: &Disk,
        start: Start,
    ) -> Result<Self, Damaged> {
        let mut desk = Self {
            handset,
            keys: [(secret.enrol().key, secret.clone())].into(),
            in_office: None,
            asker: Asker { secret, serial: 0 },
            departures: Departures::default(),
            reports: Reports::load(turn, disk, start)?,
            vitals: VITALS.load(disk)?,
            auditor: Auditor::load(disk)?,
            notices: Notices::load(disk)?,
        };
        desk.in_office = desk.appointed_key(turn.charter).map(|(key, _)| key.clone());
        desk.departures.follow(turn);
        Ok(desk)
    }

    /// Another key, to which the stewardship has been handed or may be.
    pub fn add_key(&mut self, turn: &Turn, secret: Secret) {
        let key = secret.enrol().key;
        self.keys.retain(|(known, _)| *known != key);
        self.keys.push((key, secret));
        self.handle_amendment(turn);
    }

    fn appointed_key(&self, charter: &Charter) -> Option<&(PublicKey, Secret)> {
        let steward = charter.steward().filter(|steward| steward.handset == self.handset)?;
        self.keys.iter().find(|(key, _)| *key == steward.key)
    }

    pub fn is_in_office(&self) -> bool {
        self.in_office.is_some()
    }

    /// Whether it has offered a key that has yet to be taken up.
    pub fn awaits_handover(&self, charter: &Charter) -> bool {
        self.keys.iter().any(|(key, _)| !charter.has_had_steward(key))
    }

    /// After the handset has taken up an amended charter, whoever signed it.
    pub fn handle_amendment(&mut self, turn: &Turn) {
        let appointed = self.appointed_key(turn.charter).cloned();
        let before = core::mem::replace(&mut self.in_office, appointed.as_ref().map(|(key, _)| key.clone()));
        if let Some((_, secret)) = appointed.filter(|_| before != self.in_office) {
            // Like a desk that has restarted, it signs nothing until its witnesses answer to the new key.
            self.asker.secret = secret;
            self.reports.begin(turn, Start::Restart);
        }
        self.reports.enrol_relays(turn);
        self.departures.follow(turn);
    }

    /// What the desk has to do of its own accord: to record that a member who is at zero has left.
    pub fn poll_task(&self, charter: &Charter) -> Option<Task> {
        let (member, _) =
            charter.leavers().find(|&(member, _)| self.may_go(member) && self.is_ready(charter))?;
        Some(Task::Amend(Change::Membership { member, membership: Membership::Left }))
    }

    fn may_go(&self, member: MemberId) -> bool {
        self.departure(member) == Some(Departure::Settled { balance: 0 })
    }

    /// `None` unless the member is leaving.
    pub fn departure(&self, member: MemberId) -> Option<Departure> {
        self.departures.of(member)
    }

    /// Returns the charter if the task amended it.
    pub fn handle_task(
        &mut self,
        turn: &mut Turn,
        reader: &mut Reader,
        task: Task,
    ) -> Result<Option<Charter>, TaskError> {
        match task {
            _ if !self.is_in_office() => return Err(TaskError::NotTheSteward),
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
        if matches!(change, Change::Membership { member, membership: Membership::Left } if !self.may_go(member))
        {
            return Err(TaskError::NotAtZero);
        }
        let amendment = Amendment::sign(change, &self.asker.secret, turn.charter);
        let charter = accept(turn, &amendment)?;
        // By the charter before it, since a relay that it adds is not on its roof yet.
        reader.gossip.call(Address::Relay(own_relay(turn.charter)), turn.now);
        if let Some(handset) = handset_concerned(&amendment.change, &charter).filter(|&it| it != self.handset)
        {
            reader.gossip.call(Address::Handset(handset), turn.now + CRY_WAIT);
        }
        self.reports.follow(turn, &amendment, &charter);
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
                    let (asked_s, heard_s) = (serial / SERIALS_PER_S, turn.date.as_secs());
                    let sample = Sample { vitals, asked_s: asked_s.min(heard_s), heard_s };
                    VITALS.put(turn.writes(), &relay, &sample);
                    self.vitals.insert(relay, sample);
                    self.level_with(turn, reader, relay, report.edition);
                }
            }
            Answer::Position { member, since, ward, position } => {
                self.departures.hear(turn.charter, relay, (member, since, ward), position)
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
            Message::Amendment(next.clone()).send(turn, to, Class::Expedited);
        } else if edition > turn.charter.edition() {
            reader.gossip.hear_edition(turn, to, edition, false);
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        self.notices.handle_timeout(turn);
        self.departures.handle_timeout(turn, &mut self.asker);
        self.reports.handle_timeout(turn, &mut self.asker);
        self.auditor.handle_timeout(turn, &mut self.asker);
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let dues = [self.notices.due(), self.departures.due(), self.reports.due(), self.auditor.due()];
        dues.into_iter().flatten().min().filter(|_| self.is_in_office())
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
            Change::Replace { relay, .. } | Change::AddRelay(NewRelay { relay, .. }) => {
                self.reports.has_woken(relay, amendment.number)
            }
            _ => true,
        };
        Progress {
            witnesses: fewest.unwrap_or(0),
            is_in_force: has_woken && fewest.is_none_or(|count| count >= QUORUM),
        }
    }

    /// Whether amendments can be signed.
    pub fn is_ready(&self, charter: &Charter) -> bool {
        self.is_in_office() && self.reports.is_level(charter)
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

/// The handset that should not have to find out about a change for itself.
fn handset_concerned(change: &Change, charter: &Charter) -> Option<HandsetId> {
    match *change {
        Change::Limit { member, .. }
        | Change::Freeze { member, .. }
        | Change::Join { member, .. }
        | Change::Membership { member, membership: Membership::Leaving | Membership::Staying } => {
            Some(charter.member(member).handset)
        }
        Change::HandOver(ref successor) => Some(successor.handset),
        _ => None,
    }
}

/// The wards whose witnesses must know of a change for it to take effect.
fn wards_concerned(change: &Change, charter: &Charter) -> Vec<WardId> {
    match *change {
        Change::Admit { member, .. }
        | Change::Limit { member, .. }
        | Change::Freeze { member, .. }
        | Change::Join { member, .. }
        | Change::Membership { member, .. } => [charter.member(member).ward].into(),
        Change::MakeRoom { ward, .. } => [ward].into(),
        Change::AddRelay(_) | Change::HandOver(_) => own_ward(charter).into_iter().collect(),
        Change::Move(ref it) => [charter.member(it.member).ward].into(),
        Change::Replace { relay, .. } => (0..charter.wards.len())
            .map(WardId::at)
            .filter(|&ward| charter.ward(ward).seats.contains(&relay))
            .collect(),
    }
}
