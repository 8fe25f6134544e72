//! Gathering the evidence. The desk compares its own pile of certificates with each witness's in turn, and
//! fetches and verifies what it lacks. So a certificate crosses the hills once, however many audits count it.
//! Where a ward has closed its books, the desk copies the totals, and drops the same certificates.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Time};
use harrow_charter::{Charter, MemberId, RelayId, SEATS, WardId};
use harrow_ledger::message::{LOG_END, Position};
use harrow_ledger::papers::{
    Certificate, ClosedBooks, Closing, Copying, Record, RecordKey, Seat, Stamp, Wire,
};
use harrow_ledger::{Backoff, Turn, position};

use super::Asker;
use super::reckoning::{Audit, Verdict, reckon};
use crate::message::{Page, Question, Summary, short};
use crate::pace::{after_patience, if_idle};

const PILE: Table<(WardId, RecordKey), Certificate> = Table::new(0x74);
const CLOSED: Table<WardId, ClosedBooks> = Table::new(0x75);

/// The books are compared as of this long ago, by when every witness should have heard of a certificate.
const SETTLING: Duration = Duration::from_secs(30);
/// A stretch in which the desk holds more than this is halved rather than listed.
const LIST_MAX: usize = 12;
/// Trade goes on, so only this many questions go on what is later than the audit's moment.
const LATER_QUESTIONS_MAX: u32 = 6;
/// A liar could otherwise have the desk halve the whole log, stretch by stretch.
const FRUITLESS_MAX: u32 = 64;
/// A page takes up to 100 s to cross an idle valley. Asking again after 30 had most pages sent twice.
const AGAIN: Backoff = Backoff::secs(150, 1800);
/// While a witness is answering, silence more likely means that errands have no airtime.
const TRIES_MAX: u32 = 4;
const TRIES_MAX_ONCE_HEARD: u32 = 12;

/// A sound witness may have missed a certificate. Being asked makes it compare its log with a peer's, so one that
/// differs is asked again, this much later and so many times.
const RECHECK_WAIT: Duration = Duration::from_secs(600);
const RECHECKS: u32 = 2;

type Stretch = (Position, Position);

/// The comparison with one seat of a ward.
struct Visit {
    seat: Seat,
    /// How many times the desk has been round the ward before.
    round: u32,
    has_answered: bool,
    /// The next is last.
    stretches: Vec<Stretch>,
    /// The serial of the first question about the next stretch, and whether it listed what the desk holds.
    asked: Option<(u64, bool)>,
    due: Time,
    tries: u32,
    later_questions: u32,
    fruitless: u32,
    /// While this seat has a later closing than the desk.
    copying: Option<Copying>,
}

impl Visit {
    fn new(seat: Seat, moment: Position, due: Time) -> Self {
        let stretches = [(moment, LOG_END), (0, moment)].into();
        let (round, has_answered, tries, later_questions, fruitless) = Default::default();
        let (asked, copying) = (None, None);
        Self { seat, round, has_answered, stretches, asked, due, tries, later_questions, fruitless, copying }
    }

    fn ask(&mut self, turn: &mut Turn, asker: &mut Asker, ward: WardId, question: Question) {
        let is_listed =
            if let Question::Books { held, .. } = &question { Some(held.is_some()) } else { None };
        let serial = asker.ask(turn, turn.charter.ward(ward).seats[self.seat], question, if_idle(turn));
        self.asked = self.asked.or(is_listed.map(|is_listed| (serial, is_listed)));
        (self.due, self.tries) = (after_patience(turn, AGAIN.after(self.tries)), self.tries + 1);
    }
}

pub struct Auditor {
    pile: BTreeMap<(WardId, RecordKey), Certificate>,
    closed: BTreeMap<WardId, ClosedBooks>,
    /// The audit is of all that was stamped before this.
    moment: Option<Stamp>,
    /// Those who had left when it began.
    had_left: Vec<MemberId>,
    visits: BTreeMap<WardId, Visit>,
    /// What each witness said of its books as of that moment.
    summaries: BTreeMap<(WardId, Seat), Summary>,
}

impl Auditor {
    pub fn load(disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self {
            pile: PILE.load(disk)?,
            closed: CLOSED.load(disk)?,
            moment: None,
            had_left: Vec::new(),
            visits: BTreeMap::new(),
            summaries: BTreeMap::new(),
        })
    }

    /// Does nothing while an audit is under way.
    pub fn begin(&mut self, turn: &Turn) {
        if self.visits.is_empty() {
            self.moment = Some(Stamp::at(turn.date() - SETTLING));
            self.had_left =
                turn.charter.accounts().map(|it| it.0).filter(|&it| turn.charter.has_left(it)).collect();
            self.summaries.clear();
            let first = |ward| (WardId::at(ward), Visit::new(0, self.moment(), turn.now));
            self.visits = (0..turn.charter.wards.len()).map(first).collect();
        }
    }

    fn moment(&self) -> Position {
        position(&RecordKey { stamp: self.moment.unwrap_or_default(), hash: [0; 16] })
    }

    fn held(&self, ward: WardId, (from, until): Stretch) -> impl Iterator<Item = &RecordKey> {
        let first = RecordKey { stamp: Stamp((from >> 16) as u32), hash: [0; 16] };
        let keys =
            self.pile.range((ward, first)..).map_while(move |((of, key), _)| (*of == ward).then_some(key));
        keys.skip_while(move |key| position(key) < from).take_while(move |key| position(key) < until)
    }

    fn settled(&self, ward: WardId, until: Position) -> Summary {
        Summary::of_orders(self.held(ward, (0, until)).map(|key| &self.pile[&(ward, *key)]))
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker) {
        let due: Vec<_> = self.visits.extract_if(.., |_, visit| visit.due <= turn.now).collect();
        for (ward, mut visit) in due {
            let is_over = visit.tries >= if visit.has_answered { TRIES_MAX_ONCE_HEARD } else { TRIES_MAX }
                || visit.round > 0 && visit.has_answered
                || visit.later_questions >= LATER_QUESTIONS_MAX
                || visit.fruitless >= FRUITLESS_MAX;
            match self.next_question(ward, &visit).filter(|_| !is_over) {
                Some(question) => visit.ask(turn, asker, ward, question),
                None => {
                    let Some(next) = self.next_visit(turn.now, ward, &visit) else { continue };
                    visit = next;
                }
            }
            self.visits.insert(ward, visit);
        }
    }

    fn next_visit(&self, now: Time, ward: WardId, last: &Visit) -> Option<Visit> {
        let proven = self.settled(ward, self.moment());
        let differs = |&seat: &Seat| self.summaries.get(&(ward, seat)).is_some_and(|&said| said != proven);
        if let Some(seat) = (last.seat + 1..SEATS).find(|seat| last.round == 0 || differs(seat)) {
            return Some(Visit { round: last.round, ..Visit::new(seat, self.moment(), now) });
        }
        let seat = (0..SEATS).find(differs).filter(|_| last.round < RECHECKS)?;
        Some(Visit { round: last.round + 1, ..Visit::new(seat, self.moment(), now + RECHECK_WAIT) })
    }

    fn next_question(&self, ward: WardId, visit: &Visit) -> Option<Question> {
        if let Some(copying) = &visit.copying {
            return Some(Question::Totals { ward, page: copying.next_page() });
        }
        let &(from, until) = visit.stretches.last()?;
        let held: Vec<_> = self.held(ward, (from, until)).take(LIST_MAX + 1).map(short).collect();
        Some(Question::Books { ward, from, until, held: (held.len() <= LIST_MAX).then_some(held) })
    }

    pub fn hear(&mut self, turn: &mut Turn, relay: RelayId, serial: u64, page: &Page) {
        let Page { ward, summary, settled, ref certificates, ref closing } = *page;
        let Some(visit) =
            self.visits.get_mut(&ward).filter(|visit| turn.charter.ward(ward).seats[visit.seat] == relay)
        else {
            return;
        };
        let Some((_, is_listed)) = visit.asked.take_if(|(since, _)| *since <= serial) else { return };
        let Some((from, until)) = visit.stretches.pop() else { return };
        if !core::mem::replace(&mut visit.has_answered, true) {
            self.summaries.insert((ward, visit.seat), settled.unwrap_or(summary));
        }
        let closed_until = self.closed.get(&ward).map(|closed| closed.closing.until);
        if from == 0 && closing.as_ref().map(|closing| closing.until) != closed_until {
            // Logs that were closed on different days cannot be compared.
            let is_later = |it: &&Closing| {
                it.ward == ward && Some(it.until) > closed_until && it.is_proof(turn.charter, turn.verifier)
            };
            visit.copying = closing.as_ref().filter(is_later).cloned().map(Copying::new);
            (visit.stretches, visit.due, visit.tries) = (Vec::new(), turn.now, 0);
            return;
        }
        let reached = certificates.iter().filter_map(|bytes| self.add(turn, ward, bytes)).max();

        let held: Vec<_> = self.held(ward, (from, until)).collect();
        let mut next = Vec::new();
        let has_nothing_new = summary.count == 0 || from == 0 && settled == Some(self.settled(ward, until));
        if !has_nothing_new && summary != Summary::of(held.iter().copied()) {
            // What is missing is usually recent, so the later part is the smaller.
            let cut =
                held.get(held.len() * 3 / 4).map(|key| position(key)).filter(|&cut| !is_listed && cut > from);
            next.extend(cut.into_iter().flat_map(|cut| [(cut, until), (from, cut)]));
            next.extend(
                reached.filter(|reached| (from..until).contains(reached)).map(|reached| (reached, until)),
            );
        }
        let is_later = from >= self.moment();
        let Some(visit) = self.visits.get_mut(&ward) else { return };
        visit.stretches.extend(next);
        visit.later_questions += u32::from(is_later);
        visit.fruitless = if reached.is_some() { 0 } else { visit.fruitless + 1 };
        (visit.due, visit.tries) = (turn.now, 0);
    }

    pub fn hear_totals(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        ward: WardId,
        until: Stamp,
        page: u32,
        bytes: &[u8],
    ) {
        let is_visited = |visit: &&mut Visit| turn.charter.ward(ward).seats[visit.seat] == relay;
        let Some(visit) = self.visits.get_mut(&ward).filter(is_visited) else { return };
        if !visit.copying.as_mut().is_some_and(|copying| copying.add(until, page, bytes)) {
            return;
        }
        (visit.due, visit.tries) = (turn.now, 0);
        let copied = visit.copying.take_if(|copying| copying.is_whole());
        let Some(closed) = copied.and_then(|mut copying| copying.finish()) else { return };
        for (key, _) in self.pile.extract_if(.., |(of, _), it| *of == ward && closed.cover(it)) {
            PILE.remove(turn.writes(), &key);
        }
        CLOSED.put(turn.writes(), &ward, &closed);
        self.closed.insert(ward, closed);
        self.summaries.retain(|(of, _), _| *of != ward);
        self.visits.insert(ward, Visit::new(0, self.moment(), turn.now));
    }

    /// Keeps a certificate if it is new and proves something, and returns its place in the log.
    fn add(&mut self, turn: &mut Turn, ward: WardId, bytes: &[u8]) -> Option<Position> {
        let certificate =
            Certificate::from_bytes(bytes, turn.charter).ok().filter(|it| it.batch.ward == ward)?;
        let record = Record::Certificate(certificate.clone());
        let key = (ward, record.key());
        let is_closed = self.closed.get(&ward).is_some_and(|closed| closed.cover(&certificate));
        (!is_closed && !self.pile.contains_key(&key) && record.is_proof(turn.charter, turn.verifier)).then(
            || {
                PILE.put(turn.writes(), &key, &certificate);
                self.pile.insert(key, certificate);
                position(&key.1)
            },
        )
    }

    pub fn due(&self) -> Option<Time> {
        self.visits.values().map(|visit| visit.due).min()
    }

    pub fn reckon(&self, charter: &Charter) -> Option<Audit> {
        let mut audit = reckon(charter, self.moment?, &self.had_left, &self.closed, self.pile.values());
        audit.is_finished = self.visits.is_empty();
        for (ward, seats) in (0..).map(WardId).zip(charter.wards.iter().map(|ward| ward.seats)) {
            let (proven, visit) = (self.settled(ward, self.moment()), self.visits.get(&ward));
            for (seat, relay) in seats.into_iter().enumerate() {
                let verdict = match self.summaries.get(&(ward, seat)) {
                    _ if visit.is_some_and(|it| it.round == 0 && it.seat <= seat) => Verdict::Waiting,
                    None => Verdict::Silent,
                    Some(&said) if said == proven => Verdict::Agrees,
                    Some(said) => Verdict::Disagrees { claims: said.count, proven: proven.count },
                };
                audit.witnesses.push((ward, relay, verdict));
            }
        }
        Some(audit)
    }
}
