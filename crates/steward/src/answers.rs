//! A relay's answers to the desk: how it is, how it votes, and what its books hold.

use alloc::collections::{BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk};
use harrow_charter::keys::Secret;
use harrow_charter::stewardship::{COUNTERSIGNING_WARD, Steward};
use harrow_charter::{Address, Charter, Parcel, RelayId, SEATS, Urgency};
use harrow_ledger::papers::{Wire, page_of};
use harrow_ledger::witness::{LOG_END, Position, WitnessCore, position};
use harrow_payments::{Turn, Witness};

use crate::curbs::Coverage;
use crate::message::{
    Answer, Circuit, LogHead, Message, Page, Question, Recovery, Report, SERIAL_COUNT_BITS, Settled, Summary,
    short,
};
use crate::pace::if_idle;
use crate::parameters::holds::PAGE_MAX;
use crate::seat::Seat;
use crate::vitals::{Symptoms, Vitals};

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

/// The serials that have been answered, as in IPsec. A question on a circuit may be overtaken by later ones.
#[derive(Clone, Copy)]
struct ReplayWindow {
    last: u64,
    /// Bit `n` is for the serial `last - n`.
    seen: u64,
}

impl ReplayWindow {
    /// `None` if the serial has been answered, or is too old to tell.
    fn with(self, serial: u64) -> Option<Self> {
        let shifted = |bits: u64, by: u64| bits.checked_shl(by.try_into().ok()?);
        if serial > self.last {
            return Some(Self {
                last: serial,
                seen: shifted(self.seen, serial - self.last).unwrap_or(0) | 1,
            });
        }
        let bit = shifted(1, self.last - serial).filter(|bit| self.seen & bit == 0)?;
        Some(Self { seen: self.seen | bit, ..self })
    }
}

pub struct Answerer {
    secret: Secret,
    /// For each of the desk's sessions, the latest last.
    windows: VecDeque<ReplayWindow>,
    seat: Seat,
    coverage: Coverage,
}

impl Answerer {
    pub fn new(secret: Secret, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self {
            secret,
            windows: VecDeque::new(),
            seat: Seat::load(disk)?,
            coverage: Coverage::load(disk)?,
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
        let window = self.windows.iter().find(|it| is_of_session(it.last)).copied();
        let window = window.map_or(Some(ReplayWindow { last: serial, seen: 1 }), |it| it.with(serial))?;
        let has_asked = |it: &Steward| tag == question.tag(&self.secret, &it.key, serial);
        let deputy =
            || charter.deputy().and_then(|it| Some(Steward { key: it.card.key()?, handset: it.handset }));
        let asker = charter.steward().cloned().filter(has_asked).or_else(|| deputy().filter(has_asked))?;
        self.windows.retain(|it| !is_of_session(it.last));
        self.windows.push_back(window);
        self.windows.drain(..self.windows.len().saturating_sub(SESSIONS_MAX));
        Some(asker)
    }

    /// Returns the charter if the question brought curbs.
    pub fn answer(
        &mut self,
        turn: &mut Turn,
        steward: &Steward,
        serial: u64,
        question: &Question,
        witnesses: &mut [Witness],
        condition: (Load, impl FnOnce() -> Symptoms),
    ) -> Option<Charter> {
        if matches!(question, Question::Holds(_) | Question::Countersign(_)) {
            // A deputy can do neither before taking over.
            turn.charter.steward().filter(|&it| it == steward)?;
        }
        if let Question::Holds(holds) = question {
            for witness in witnesses.iter_mut() {
                holds.iter().for_each(|&hold| witness.hold(turn, hold));
            }
        }
        let curbed =
            if let Question::Curbs(page) = question { self.coverage.accept(turn, page) } else { None };
        let Some(answer) = self.look_up(turn, question, witnesses, condition) else { return curbed };
        let urgency = match question {
            // A freeze may be waiting for it.
            Question::Promise { .. } | Question::Accept(_) | Question::Curbs(_) | Question::Holds(_) => {
                Urgency::Payment
            }
            Question::Countersign(_) => Urgency::Payment,
            Question::Report => Urgency::Text,
            _ => if_idle(turn),
        };
        let tag = answer.tag(&self.secret, &steward.key, serial);
        Message::Answer { serial, answer, tag }.send(turn, Address::Handset(steward.handset), urgency);
        curbed
    }

    /// Adds its vote, and returns the circuit for passing on.
    pub fn answer_circuit(&mut self, turn: &mut Turn, mut circuit: Circuit) -> Option<Parcel> {
        let (serial, question, (own, tag)) =
            (circuit.serial, circuit.question.as_ref()?, circuit.stops.pop()?);
        let Question::Accept(proposal) = question else { return None };
        let is_listed = |&(relay, _): &(RelayId, u32)| relay.index() < turn.charter.relays.len();
        (circuit.stops.iter().all(is_listed) && circuit.stops.len() + circuit.answers.len() < SEATS)
            .then_some(())?;
        let steward = self.admit(turn.charter, serial, question, tag)?;
        let answer = Answer::Vote(self.seat.accept(turn, proposal));
        let tag = answer.tag(&self.secret, &steward.key, serial);
        circuit.answers.push((own, answer, tag));
        let next = circuit.stops.last().map(|&(relay, _)| Address::Relay(relay));
        circuit.question.take_if(|_| next.is_none());
        Some(
            Message::Circuit(circuit)
                .to_parcel(next.unwrap_or(Address::Handset(steward.handset)), Urgency::Payment),
        )
    }

    fn look_up(
        &mut self,
        turn: &mut Turn,
        question: &Question,
        witnesses: &[Witness],
        (load, symptoms): (Load, impl FnOnce() -> Symptoms),
    ) -> Option<Answer> {
        let charter = turn.charter;
        let witness_of = |ward| witnesses.iter().map(Witness::core).find(|witness| witness.ward() == ward);
        Some(match *question {
            Question::Report | Question::Curbs(_) => {
                let vitals = Vitals::own(turn.now, load.battery_percent);
                let coverage = self.coverage.beyond(charter.edition());
                let holds = witnesses.iter().flat_map(|it| it.core().standing_holds(charter));
                let holds = BTreeSet::from_iter(holds).into_iter().take(PAGE_MAX).collect();
                Answer::Report(report(charter, witnesses, load), vitals, coverage, symptoms(), holds)
            }
            Question::Promise { ballot, edition } => Answer::Vote(self.seat.promise(turn, ballot, edition)),
            Question::Accept(ref proposal) => Answer::Vote(self.seat.accept(turn, proposal)),
            Question::Holds(_) => Answer::Held,
            Question::Countersign(release) => {
                // A relay that was wiped has forgotten the handovers, and wakes only once it has its peers' edition.
                witness_of(COUNTERSIGNING_WARD).filter(|it| it.is_awake())?;
                Answer::Countersignature(release.countersign(&self.secret, charter)?)
            }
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
