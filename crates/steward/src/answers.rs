//! A relay's answers to the desk: how it is, and what its books hold.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{Change, Steward};
use harrow_charter::{Address, Charter, Urgency};
use harrow_ledger::papers::{Wire, page_of};
use harrow_ledger::witness::{LOG_END, Position, WitnessCore, position};
use harrow_payments::{Turn, Witness};
use serde::{Deserialize, Serialize};

use crate::curbs::{Coverage, held_after};
use crate::message::{
    Answer, LogHead, Message, Page, Promise, Question, Recovery, Report, SERIAL_COUNT_BITS, Settled, Summary,
    short,
};
use crate::pace::if_idle;
use crate::vitals::{Symptoms, Vitals};

const RESERVED: Table<(), LogHead> = Table::new(0x76);
const PROMISED: Table<(), Ballot> = Table::new(0x78);
const LAST_CURBED: Table<(), u64> = Table::new(0x8f);

/// A question of an older session could be played again, at the cost of one answer that the desk ignores.
const SESSIONS_MAX: usize = 64;
/// An answer to the auditor stops at the certificate that takes it past this: about three frames.
const PAGE_BYTES: usize = 320;

/// How hard the relay's radio is working, and on how much charge.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub airtime_left_percent: u8,
    pub queued: u16,
    pub battery_percent: Option<u8>,
}

/// One start of one desk. Every seat puts them in the same order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ballot {
    /// So that no term of a former steward's, however high, can keep a later one out.
    handovers: u32,
    term: u32,
    session: u64,
}

pub struct Answerer {
    secret: Secret,
    /// The last serial of each of the desk's sessions, the latest last.
    serials: VecDeque<u64>,
    /// The furthest that a desk has said that it has signed. See `desk/reports.rs`.
    reserved: Option<LogHead>,
    /// The session that said so, which may add to its own reservation before it has heard that it holds.
    reserved_by: Option<u64>,
    /// It reserves nothing for an earlier one.
    promised: Ballot,
    coverage: Coverage,
    /// The serial of the last question that brought curbs. An earlier one of its session could lift some of them.
    last_curbed: Option<u64>,
}

impl Answerer {
    pub fn new(secret: Secret, disk: &Disk) -> Result<Self, Damaged> {
        let reserved = RESERVED.load::<Vec<_>>(disk)?.pop().map(|((), head)| head);
        let promised = PROMISED.load::<Vec<_>>(disk)?.pop().map(|((), ballot)| ballot).unwrap_or_default();
        Ok(Self {
            secret,
            serials: VecDeque::new(),
            reserved,
            reserved_by: None,
            promised,
            coverage: Coverage::load(disk)?,
            last_curbed: LAST_CURBED.load::<Vec<_>>(disk)?.pop().map(|((), serial)| serial),
        })
    }

    /// Whose the question is, if it is new, and the steward's or the deputy's. A deputy who is taking over is to a relay
    /// one more desk of the same steward.
    pub fn admit(
        &mut self,
        charter: &Charter,
        serial: u64,
        question: &Question,
        tag: u32,
    ) -> Option<Steward> {
        let is_of_session = |other: u64| other >> SERIAL_COUNT_BITS == serial >> SERIAL_COUNT_BITS;
        if self.serials.iter().chain(&self.last_curbed).any(|&last| is_of_session(last) && last >= serial) {
            return None;
        }
        let has_asked = |it: &Steward| tag == question.tag(&self.secret, &it.key, serial);
        let deputy =
            || charter.deputy().and_then(|it| Some(Steward { key: it.card.key()?, handset: it.handset }));
        let asker = charter.steward().cloned().filter(has_asked).or_else(|| deputy().filter(has_asked))?;
        self.serials.retain(|&last| !is_of_session(last));
        self.serials.push_back(serial);
        self.serials.drain(..self.serials.len().saturating_sub(SESSIONS_MAX));
        Some(asker)
    }

    /// Returns the charter if the question brought curbs.
    pub fn answer(
        &mut self,
        turn: &mut Turn,
        steward: &Steward,
        serial: u64,
        question: &Question,
        witnesses: &[Witness],
        condition: (Load, impl FnOnce() -> Symptoms),
    ) -> Option<Charter> {
        let (known, session) = (self.head(turn.charter), serial >> SERIAL_COUNT_BITS);
        let promise = match *question {
            Question::Promise { term } | Question::Reserve { term, .. } => {
                Some(self.promise(turn, term, session))
            }
            _ => None,
        };
        if let Question::Reserve { after, head, .. } = *question
            && promise == Some(Promise::Given)
            && head.edition > known.edition
            && (known.edition <= after || (self.reserved, self.reserved_by) == (Some(known), Some(session)))
        {
            RESERVED.put(turn.writes(), &(), &head);
            (self.reserved, self.reserved_by) = (Some(head), Some(session));
        }
        let curbed = match question {
            Question::Reserve { curbs: Some(page), .. } if promise == Some(Promise::Given) => {
                LAST_CURBED.put(turn.writes(), &(), self.last_curbed.insert(serial));
                self.coverage.accept(turn, page)
            }
            _ => None,
        };
        let Some(answer) = self.look_up(turn, question, promise, witnesses, condition) else {
            return curbed;
        };
        let urgency = match question {
            // A freeze may be waiting for it.
            Question::Promise { .. } | Question::Reserve { .. } | Question::Curbs { .. } => Urgency::Payment,
            Question::Report => Urgency::Text,
            _ => if_idle(turn),
        };
        let tag = answer.tag(&self.secret, &steward.key, serial);
        Message::Answer { serial, answer, tag }.send(turn, Address::Handset(steward.handset), urgency);
        curbed
    }

    fn promise(&mut self, turn: &mut Turn, term: u32, session: u64) -> Promise {
        let handovers =
            turn.charter.amendments().iter().filter(|it| matches!(it.change, Change::HandOver(_)));
        let ballot = Ballot { handovers: handovers.count() as u32, term, session };
        if ballot > self.promised {
            PROMISED.put(turn.writes(), &(), &ballot);
            self.promised = ballot;
        }
        if ballot == self.promised { Promise::Given } else { Promise::Outbid(self.promised.term) }
    }

    fn head(&self, charter: &Charter) -> LogHead {
        self.reserved.filter(|it| it.edition > charter.edition()).unwrap_or_else(|| LogHead::of(charter))
    }

    fn look_up(
        &self,
        turn: &Turn,
        question: &Question,
        promise: Option<Promise>,
        witnesses: &[Witness],
        (load, symptoms): (Load, impl FnOnce() -> Symptoms),
    ) -> Option<Answer> {
        let charter = turn.charter;
        let witness_of = |ward| witnesses.iter().map(Witness::core).find(|witness| witness.ward() == ward);
        Some(match *question {
            Question::Report | Question::Promise { .. } | Question::Reserve { .. } => {
                let vitals = Vitals::own(turn.now, load.battery_percent);
                let coverage = self.coverage.beyond(charter.edition());
                Answer::Report(
                    report(charter, witnesses, load),
                    self.head(charter),
                    promise,
                    vitals,
                    coverage,
                    symptoms(),
                )
            }
            Question::Curbs { after } => Answer::Curbs { after, curbs: held_after(charter, after) },
            Question::Books { ward, from, until, ref held } => {
                Answer::Books(page(charter, witness_of(ward)?, from, until, held.as_deref())?)
            }
            Question::Totals { ward, page } => {
                let closed = witness_of(ward)?.books().closed()?;
                Answer::Totals {
                    ward,
                    name: closed.checkpoint.body.totals.name(),
                    page,
                    bytes: page_of(closed.bytes(), page),
                }
            }
            Question::Position { member, since, ward } => {
                let witness =
                    witness_of(ward).filter(|_| charter.halted().any(|it| it == (member, since)))?;
                Answer::Position { member, since, ward, position: witness.net_position(member, charter)? }
            }
        })
    }
}

fn report(
    charter: &Charter,
    witnesses: &[Witness],
    Load { airtime_left_percent, queued, .. }: Load,
) -> Report {
    let LogHead { edition, check: log_check } = LogHead::of(charter);
    Report {
        edition,
        log_check,
        recovery: match () {
            () if witnesses.iter().all(Witness::has_caught_up) => Recovery::CaughtUp,
            () if witnesses.iter().all(Witness::is_awake) => Recovery::Refilling,
            () if witnesses.iter().any(|it| it.core().is_missing_records()) => Recovery::Lost,
            () => Recovery::Waking,
        },
        airtime_left_percent,
        queued,
    }
}

fn page(
    charter: &Charter,
    witness: &WitnessCore,
    from: Position,
    until: Position,
    held: Option<&[[u8; 4]]>,
) -> Option<Page> {
    let own = witness.own_records(from, until)?;
    let stretch = || own.clone();
    let is_wanted = |key| held.is_some_and(|held| !held.contains(&short(key)));
    let (mut records, mut bytes) = (Vec::new(), 0);
    for record in stretch().filter(|(key, _)| is_wanted(key)).map(|(_, it)| it.to_bytes(charter)) {
        bytes += record.len();
        records.push(record);
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    Some(Page {
        ward: witness.ward(),
        edition: charter.edition(),
        summary: Summary::of(stretch().map(|(key, _)| key)),
        settled: (from == 0)
            .then(|| Settled::of(stretch().map(|(_, it)| it), &witness.books().totals().cut())),
        records,
        end: (from == 0)
            .then(|| witness.own_records(until, LOG_END)?.last())
            .flatten()
            .map(|(key, _)| position(key) + 1),
        checkpoint: witness.books().checkpoint().filter(|_| from == 0).cloned(),
        has_conflict: !witness.books().conflicts().is_empty(),
    })
}
