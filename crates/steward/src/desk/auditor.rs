//! Gathering the evidence. The desk compares its own pile of certificates with each witness's in turn, and
//! fetches and verifies what it lacks. So a certificate crosses the hills once, however many audits count it.
//! It works the totals of a ward's checkpoint out from its pile, and copies them only if that has gaps.
//!
//! No finding rests on a date, since the desk's may be wrong and a clerk's false. Every witness is asked for all that it
//! holds. Trade goes on meanwhile, so a payment may be gathered without what it rested on. Whatever looks wrong is
//! therefore reported only after a second pass, which is held against what the first had gathered. The balances leave out
//! what was paid meanwhile, so that they are those of the audit's moment.

use alloc::collections::{BTreeMap, BTreeSet, VecDeque};
use alloc::format;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, Readings, Time};
use harrow_charter::{Charter, MemberId, QUORUM, RelayId, SEATS, WardId};
use harrow_ledger::papers::{
    Bypass, Certificate, Checkpoint, ClosedBooks, Cut, Download, Order, Record, RecordKey, Reference, Seat,
    Stamp, Totals, Wire,
};
use harrow_ledger::rules::VOUCHERS;
use harrow_ledger::witness::{Conflicts, Position, position};
use harrow_payments::{Backoff, Turn};

use super::archive::Archive;
use super::reckoning::{Audit, Verdict, reckon};
use super::{Asker, own_relay};
use crate::message::{Page, Question, Summary, short};
use crate::pace::{after_patience, if_idle, is_idle};
use crate::parameters::audits;

const PILE: Table<(WardId, RecordKey), Certificate> = Table::new(0x74);
const BYPASSES: Table<(WardId, RecordKey), Bypass> = Table::new(0x7b);
const CLOSED: Table<WardId, ClosedBooks> = Table::new(0x75);
/// The steward has asked for an audit that has yet to end.
const REQUESTED: Table<(), ()> = Table::new(0x8e);

/// The witnesses are asked this long after the audit's moment, by when each should have heard of a certificate.
const SETTLING: Duration = Duration::from_secs(30);
/// A stretch in which the desk holds more than this is halved rather than listed.
const LIST_MAX: usize = 12;
/// A liar could otherwise have the desk halve the whole log, stretch by stretch.
const FRUITLESS_MAX: u32 = 64;
/// What a page counts for that the desk cannot judge yet. So a liar who claims later amendments is waited for eight times.
const FRUITLESS_WHILE_BEHIND: u32 = FRUITLESS_MAX / 8;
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

/// What a witness said of its books as of the audit's moment.
enum Said {
    /// Beyond the cut of its checkpoint.
    Settled(Summary, Cut),
    /// Its checkpoint is earlier than the desk's.
    OlderCheckpoint,
}

/// The comparison with one seat of a ward.
struct Visit {
    seat: Seat,
    /// The seats that are still to be visited in this round.
    rest: VecDeque<Seat>,
    /// Those that did not answer at once, and were put off until its end.
    deferred: BTreeSet<Seat>,
    /// How many times the desk has been round the ward before.
    round: u32,
    /// What it has settled beyond its checkpoint, and that checkpoint.
    said: Option<(Summary, Option<Checkpoint>)>,
    /// The next is last.
    stretches: Vec<Stretch>,
    /// The serial of the first question about the next stretch, and whether it listed what the desk holds.
    asked: Option<(u64, bool)>,
    due: Time,
    tries: u32,
    fruitless: u32,
    /// The desk's edition when it last could not judge a page.
    behind_at: Option<u32>,
    /// While the totals of that checkpoint are being fetched.
    copying: Option<Download>,
}

impl Visit {
    /// To the first of these seats.
    fn new(mut rest: VecDeque<Seat>, moment: Position, due: Time) -> Option<Self> {
        let (seat, stretches) = (rest.pop_front()?, [(0, moment)].into());
        let (deferred, round, said, asked, tries, fruitless, behind_at, copying) = Default::default();
        Some(Self {
            seat,
            rest,
            deferred,
            round,
            said,
            stretches,
            asked,
            due,
            tries,
            fruitless,
            behind_at,
            copying,
        })
    }

    /// Puts off a seat that has not answered at all, so that a dead one does not hold up the others. Says whether it did.
    fn defer(&mut self, turn: &Turn) -> bool {
        let is_overdue = self.said.is_none() && self.tries >= if is_idle(turn) { 1 } else { TRIES_MAX - 1 };
        let defers = is_overdue && self.deferred.insert(self.seat);
        self.rest.extend(defers.then_some(self.seat));
        defers
    }

    fn ask(&mut self, turn: &mut Turn, asker: &mut Asker, ward: WardId, question: Question) {
        let is_listed =
            if let Question::Books { held, .. } = &question { Some(held.is_some()) } else { None };
        let serial = asker.ask(turn, turn.charter.ward(ward).seats[self.seat], question, if_idle(turn));
        self.asked = self.asked.or(is_listed.map(|is_listed| (serial, is_listed)));
        // No question follows the last, so among idle relays there is nothing to back off for.
        let is_last = self.said.is_none() && self.tries + 1 == TRIES_MAX && is_idle(turn);
        let wait = AGAIN.after(if is_last { 1 } else { self.tries });
        (self.due, self.tries) = (after_patience(turn, wait), self.tries + 1);
    }
}

pub struct Auditor {
    pile: BTreeMap<(WardId, RecordKey), Record>,
    closed: BTreeMap<WardId, ClosedBooks>,
    /// The witnesses are compared on what was stamped before this.
    moment: Option<Stamp>,
    /// The date of the latest answer. A stamp well beyond it is false, and so is no reason to leave a payment out.
    heard_until: Time,
    /// Whether the moment is by the date on the air. If not, the audit begins again once the desk has it.
    is_dated: bool,
    /// Those who had left when it began.
    had_left: Vec<MemberId>,
    visits: BTreeMap<WardId, Visit>,
    /// By each witness whose visit has ended, with whether it had shown all that it holds.
    summaries: BTreeMap<(WardId, Seat), (Said, bool)>,
    /// The witnesses that say that they have seen two certificates at one number.
    alarmed: BTreeSet<(WardId, Seat)>,
    /// What the second pass has added to the pile, once that has begun.
    second_pass: Option<BTreeSet<(WardId, RecordKey)>>,
    /// The steward asked for the audit under way.
    is_requested: bool,
    /// When to see whether an audit is due.
    look_at: Time,
    pub archive: Archive,
}

impl Auditor {
    /// A payer whom the charter lacks shows that amendments are missing. A payee may be a vacancy for good.
    pub fn load(disk: &Disk, charter: &Charter, now: Time) -> Result<Self, Damaged> {
        let (certificates, bypasses) = (PILE.load::<Vec<_>>(disk)?, BYPASSES.load::<Vec<_>>(disk)?);
        let closed: BTreeMap<_, ClosedBooks> = CLOSED.load(disk)?;
        let is_known = |order: &Order| charter.is_member(order.payer) && order.is_listed(charter);
        let are_known = |totals: &Totals| {
            totals.accounts.keys().all(|&payer| charter.is_member(payer)) && totals.are_listed(charter)
        };
        if !certificates.iter().flat_map(|(_, it)| it.certified()).all(|(_, order)| is_known(order)) {
            return Err(PILE.damaged());
        } else if !bypasses.iter().all(|(_, it)| charter.is_member(it.0.payer)) {
            return Err(BYPASSES.damaged());
        } else if !closed.values().map(ClosedBooks::totals).all(are_known) {
            return Err(CLOSED.damaged());
        }
        let certificates = certificates.into_iter().map(|(key, it)| (key, Record::Certificate(it)));
        let bypasses = bypasses.into_iter().map(|(key, it)| (key, Record::Bypass(it)));
        let mut auditor = Self {
            pile: certificates.chain(bypasses).collect(),
            closed,
            moment: None,
            heard_until: Time::ZERO,
            is_dated: false,
            had_left: Vec::new(),
            visits: BTreeMap::new(),
            summaries: BTreeMap::new(),
            alarmed: BTreeSet::new(),
            second_pass: None,
            is_requested: !REQUESTED.load::<Vec<_>>(disk)?.is_empty(),
            look_at: now + audits::LOOK_GAP,
            archive: Archive::load(disk, charter)?,
        };
        if auditor.is_requested {
            auditor.moment = Some(Stamp::at(now).max(Stamp(1)));
            auditor.begin_pass(charter, now);
        }
        Ok(auditor)
    }

    /// For the steward. Does nothing while an audit that they asked for is under way.
    pub fn request(&mut self, turn: &mut Turn) {
        if self.visits.is_empty() || !self.is_requested {
            REQUESTED.put(turn.writes(), &(), &());
            self.begin(turn, true);
        }
    }

    /// Begins an audit if the last is old, and the valley has airtime to spare.
    pub fn begin_if_due(&mut self, turn: &Turn, is_in_office: bool) {
        if turn.now >= self.look_at {
            self.look_at = turn.now + audits::LOOK_GAP;
            let last = self.archive.last.as_ref();
            let last_s = last.map_or(0, |audit| audit.as_of.as_secs());
            let gap =
                if last.is_none_or(|audit| audit.is_complete) { audits::GAP } else { audits::RETRY_GAP };
            let is_due = last_s.abs_diff(turn.date().as_secs()) >= gap.as_secs();
            let is_quiet = is_idle(turn) && !turn.carrier.is_in_crowd() && !turn.carrier.are_texts_jammed();
            if is_due && is_quiet && is_in_office && self.visits.is_empty() && self.can_date(turn) {
                self.begin(turn, false);
            }
        }
    }

    /// An audit that is dated before the last one opens the books again as far back, so that takes a date that is borne out.
    /// One that is dated ahead is put right by the next, and so a desk whose clock is wrong goes on collecting certificates.
    fn can_date(&self, turn: &Turn) -> bool {
        let readings = Readings { by_clock: turn.now, by_relays: turn.date() };
        let is_in_order =
            self.archive.last.as_ref().is_none_or(|it| it.as_of <= readings.by_relays + Stamp::UNIT);
        turn.carrier.knows_date() && (is_in_order || readings.borne_out().is_some())
    }

    fn begin(&mut self, turn: &Turn, is_requested: bool) {
        self.moment = Some(Stamp::at(turn.date() + Stamp::UNIT));
        self.had_left =
            turn.charter.accounts().map(|it| it.0).filter(|&it| turn.charter.has_left(it)).collect();
        (self.second_pass, self.is_requested, self.is_dated) = (None, is_requested, self.can_date(turn));
        self.begin_pass(turn.charter, turn.now + Stamp::UNIT + SETTLING);
    }

    fn begin_pass(&mut self, charter: &Charter, now: Time) {
        self.summaries.clear();
        for ward in (0..charter.wards.len()).map(WardId::at) {
            let first = Visit::new(itinerary(charter, ward).into(), self.moment(), now);
            self.visits.extend(first.map(|visit| (ward, visit)));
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

    fn settled(&self, ward: WardId, until: Position, closed: &Cut) -> Summary {
        Summary::of_orders(self.held(ward, (0, until)).map(|key| &self.pile[&(ward, *key)]), closed)
    }

    /// Returns the relays that it has put off for not answering.
    pub fn handle_timeout(
        &mut self,
        turn: &mut Turn,
        asker: &mut Asker,
        is_silent: impl Fn(RelayId) -> bool,
    ) -> Vec<RelayId> {
        if !self.visits.is_empty() && !self.is_dated && self.can_date(turn) {
            self.begin(turn, self.is_requested);
        }
        let due: Vec<_> = self.visits.extract_if(.., |_, visit| visit.due <= turn.now).collect();
        let (was_at_work, mut passed_over) = (!due.is_empty(), Vec::new());
        for (ward, mut visit) in due {
            if visit.said.is_none() {
                self.drop_old(turn, ward);
            }
            let (relay, is_deferred) = (turn.charter.ward(ward).seats[visit.seat], visit.defer(turn));
            passed_over.extend(is_deferred.then_some(relay));
            let is_over = is_deferred
                || visit.tries > 0 && is_silent(relay)
                || visit.tries >= if visit.said.is_some() { TRIES_MAX_ONCE_HEARD } else { TRIES_MAX }
                || visit.fruitless >= FRUITLESS_MAX;
            match self.next_question(ward, &visit).filter(|_| !is_over) {
                Some(question) => visit.ask(turn, asker, ward, question),
                None => {
                    let has_shown_all = visit.stretches.is_empty() && visit.copying.is_none();
                    let said =
                        visit.said.take().map(|(summary, checkpoint)| self.weigh(ward, summary, checkpoint));
                    self.summaries.extend(said.map(|said| ((ward, visit.seat), (said, has_shown_all))));
                    let Some(next) = self.next_visit(turn, ward, visit) else { continue };
                    visit = next;
                }
            }
            self.visits.insert(ward, visit);
        }
        if was_at_work && self.visits.is_empty() {
            self.end_pass(turn);
        }
        passed_over
    }

    fn end_pass(&mut self, turn: &mut Turn) {
        let Some(audit) = self.reckon(turn.charter) else { return };
        if audit.is_complete && !audit.findings.is_empty() && self.second_pass.is_none() {
            self.second_pass = Some(BTreeSet::new());
            return self.begin_pass(turn.charter, turn.now);
        }
        if self.is_requested {
            REQUESTED.remove(turn.writes(), &());
        }
        if self.is_dated {
            self.archive.keep(audit, turn.writes());
            self.moment = None;
        }
    }

    fn weigh(&self, ward: WardId, summary: Summary, checkpoint: Option<Checkpoint>) -> Said {
        let closed = self.closed.get(&ward);
        match checkpoint.map(|it| it.body.totals) == closed.map(|it| it.checkpoint.body.totals) {
            true => {
                Said::Settled(summary, closed.map(ClosedBooks::totals).map(Totals::cut).unwrap_or_default())
            }
            false => Said::OlderCheckpoint,
        }
    }

    fn verdict(&self, ward: WardId, seat: Seat) -> Verdict {
        match self.summaries.get(&(ward, seat)) {
            None | Some((_, false)) => Verdict::Silent,
            Some((Said::OlderCheckpoint, _)) => Verdict::Behind,
            Some((Said::Settled(said, cut), _)) => match self.settled(ward, self.moment(), cut) {
                proven if *said == proven => Verdict::Agrees,
                proven if said.count < proven.count => Verdict::Behind,
                proven => Verdict::Disagrees { claims: said.count, proven: proven.count },
            },
        }
    }

    fn next_visit(&self, turn: &Turn, ward: WardId, mut last: Visit) -> Option<Visit> {
        let (now, seats) = (turn.now, itinerary(turn.charter, ward));
        let differs =
            |&seat: &Seat| matches!(self.verdict(ward, seat), Verdict::Behind | Verdict::Disagrees { .. });
        last.rest.retain(|seat| last.round == 0 || differs(seat));
        if let Some(next) = Visit::new(last.rest, self.moment(), now) {
            return Some(Visit { round: last.round, deferred: last.deferred, ..next });
        }
        let again = seats.into_iter().filter(|seat| last.round < RECHECKS && differs(seat)).collect();
        Some(Visit { round: last.round + 1, ..Visit::new(again, self.moment(), now + RECHECK_WAIT)? })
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
        let Page { ward, edition, summary, settled, ref records, end, ref checkpoint, has_conflict } = *page;
        let Some(visit) =
            self.visits.get_mut(&ward).filter(|visit| turn.charter.ward(ward).seats[visit.seat] == relay)
        else {
            return;
        };
        let Some((_, is_listed)) = visit.asked.take_if(|(since, _)| *since <= serial) else { return };
        if !self.is_dated || edition > turn.charter.edition() {
            turn.verifier.note_unlisted();
            let has_advanced =
                visit.behind_at.replace(turn.charter.edition()).is_some_and(|it| it < turn.charter.edition());
            visit.fruitless += if has_advanced { 0 } else { FRUITLESS_WHILE_BEHIND };
            (visit.due, visit.tries) = (turn.now + AGAIN.first, 0);
            return;
        }
        let Some((from, until)) = visit.stretches.pop() else { return };
        self.heard_until = turn.date();
        self.alarmed.extend(has_conflict.then_some((ward, visit.seat)));
        if visit.said.is_none() {
            visit.said = Some((settled.map_or(summary, |it| it.open), checkpoint.clone()));
            visit.stretches.extend(end.filter(|&end| end > until).map(|end| (until, end)));
        }
        let reached = records.iter().filter_map(|bytes| self.add(turn, ward, bytes)).max();

        let held: Vec<_> = self.held(ward, (from, until)).collect();
        let mut next = Vec::new();
        let has_nothing_new = summary.count == 0
            || from == 0 && settled.map(|it| it.all) == Some(self.settled(ward, until, &Cut::default()));
        if !has_nothing_new && summary != Summary::of(held.iter().copied()) {
            // What is missing is usually recent, so the later part is the smaller.
            let cut =
                held.get(held.len() * 3 / 4).map(|key| position(key)).filter(|&cut| !is_listed && cut > from);
            next.extend(cut.into_iter().flat_map(|cut| [(cut, until), (from, cut)]));
            next.extend(
                reached.filter(|reached| (from..until).contains(reached)).map(|reached| (reached, until)),
            );
        }
        let Some(visit) = self.visits.get_mut(&ward) else { return };
        visit.stretches.extend(next);
        visit.fruitless = if reached.is_some() { 0 } else { visit.fruitless + 1 };
        (visit.due, visit.tries) = (turn.now, 0);
        if let Some((_, Some(checkpoint))) = visit.said.clone().filter(|_| visit.stretches.is_empty()) {
            self.take_up(turn, ward, &checkpoint);
        }
    }

    /// For the checkpoint of a witness that has shown all its records.
    fn take_up(&mut self, turn: &mut Turn, ward: WardId, checkpoint: &Checkpoint) {
        let closed = self.closed.get(&ward);
        let is_news =
            checkpoint.ward == ward && closed.is_none_or(|it| checkpoint.may_follow(&it.checkpoint));
        if !is_news || !checkpoint.is_proof(turn.charter, turn.verifier) {
            return;
        }
        let totals = closed.map(ClosedBooks::totals).cloned().unwrap_or_default();
        let records = self.held(ward, (0, Position::MAX)).map(|key| &self.pile[&(ward, *key)]);
        let tail = Vec::from_iter(records.filter(|it| !totals.cover(it)));
        if let Some(closed) = ClosedBooks::derive(checkpoint, &totals, &tail) {
            self.close(turn, closed);
        } else if let Some(visit) = self.visits.get_mut(&ward) {
            visit.copying = Some(Download::new(checkpoint.body.totals));
        }
    }

    pub fn hear_totals(
        &mut self,
        turn: &mut Turn,
        relay: RelayId,
        ward: WardId,
        name: Reference,
        page: u32,
        bytes: &[u8],
    ) {
        let moment = self.moment();
        let Some(visit) =
            self.visits.get_mut(&ward).filter(|visit| turn.charter.ward(ward).seats[visit.seat] == relay)
        else {
            return;
        };
        let (Some(copying), Some((_, Some(checkpoint)))) = (&mut visit.copying, &visit.said) else { return };
        if name != copying.manifest.name() {
            // The witness has gone on to another checkpoint, so the visit begins again.
            (visit.said, visit.copying, visit.stretches) = (None, None, [(0, moment)].into());
            visit.fruitless += FRUITLESS_MAX / 4;
            (visit.due, visit.tries) = (turn.now, 0);
        } else if copying.add(name, page, bytes) {
            (visit.due, visit.tries) = (turn.now, 0);
            let bytes = visit.copying.take_if(|it| it.is_whole()).and_then(|mut it| it.finish());
            if let Some(Ok(closed)) = bytes.map(|bytes| (checkpoint.clone(), bytes).try_into()) {
                self.close(turn, closed);
            }
        }
    }

    fn close(&mut self, turn: &mut Turn, closed: ClosedBooks) {
        let ward = closed.checkpoint.ward;
        if self.closed.get(&ward).is_none_or(|held| closed.supersede(held))
            && closed.is_proof(turn.charter, turn.verifier)
        {
            CLOSED.put(turn.writes(), &ward, &closed);
            self.closed.insert(ward, closed);
        }
    }

    /// Drops the same records that the witnesses leave out.
    fn drop_old(&mut self, turn: &mut Turn, ward: WardId) {
        let Some(totals) = self.closed.get(&ward).map(ClosedBooks::totals) else { return };
        let horizon = Stamp::horizon(self.moment.unwrap_or_default().time());
        let conflicts = Conflicts::among(self.pile.iter().filter(|((of, _), _)| *of == ward).map(|it| it.1));
        let is_old = |it: &Record| totals.supplant(it, horizon) && !conflicts.involve(it);
        for (key, record) in self.pile.extract_if(.., |(of, _), it| *of == ward && is_old(it)) {
            match record {
                Record::Bypass(_) => BYPASSES.remove(turn.writes(), &key),
                _ => PILE.remove(turn.writes(), &key),
            }
        }
    }

    /// Keeps a certificate or a bypass of the ward's if it is new and proves something, and returns its place in the log.
    fn add(&mut self, turn: &mut Turn, ward: WardId, bytes: &[u8]) -> Option<Position> {
        let record = Record::from_bytes(bytes, turn.charter).ok()?;
        let key = (ward, record.key());
        if self.pile.contains_key(&key) || !record.is_proof(turn.charter, turn.verifier) {
            return None;
        }
        match &record {
            Record::Certificate(it) if it.batch.ward == ward => PILE.put(turn.writes(), &key, it),
            Record::Bypass(it) if turn.charter.member(it.0.payer).ward == ward => {
                BYPASSES.put(turn.writes(), &key, it)
            }
            _ => return None,
        }
        self.pile.insert(key, record);
        self.second_pass.iter_mut().for_each(|added| _ = added.insert(key));
        Some(position(&key.1))
    }

    pub fn due(&self) -> Option<Time> {
        self.visits.values().map(|visit| visit.due).chain([self.look_at]).min()
    }

    pub fn reckon(&self, charter: &Charter) -> Option<Audit> {
        let Some(moment) = self.moment else { return self.archive.last.clone() };
        let (as_of, is_finished, mut witnesses) = (moment.time(), self.visits.is_empty(), Vec::new());
        let mut is_complete = is_finished;
        for (ward, seats) in (0..).map(WardId).zip(charter.wards.iter().map(|ward| ward.seats)) {
            let visit = self.visits.get(&ward);
            let verdicts: [_; SEATS] = core::array::from_fn(|seat| match visit {
                Some(visit) if visit.round == 0 && (visit.seat == seat || visit.rest.contains(&seat)) => {
                    Verdict::Waiting
                }
                _ => self.verdict(ward, seat),
            });
            is_complete &= verdicts.iter().filter(|&&it| it == Verdict::Agrees).count() >= QUORUM;
            witnesses.extend(seats.into_iter().zip(verdicts).map(|(relay, verdict)| (ward, relay, verdict)));
        }
        let is_judged = |key| self.second_pass.as_ref().is_none_or(|added| !added.contains(key));
        let records = self.pile.iter().map(|(key, record)| (record, is_judged(key)));
        let mut sums = reckon(charter, is_complete, &self.had_left, &self.closed, records);
        for ward in (0..charter.wards.len()).map(WardId::at) {
            let count = self.alarmed.range((ward, 0)..(ward, SEATS)).count();
            if count >= VOUCHERS {
                sums.findings.push(format!(
                    "{count} witnesses of ward {} have seen two certificates at one number",
                    ward.0
                ));
            }
        }
        Some(
            Audit { as_of, is_finished, witnesses, ..sums }
                .without(as_of..=self.heard_until + SETTLING, charter),
        )
    }
}

/// A ward's seats, the nearest to the desk first. The first sends nearly all the certificates, a page for each round
/// trip, and a page can wait a minute at every hop.
fn itinerary(charter: &Charter, ward: WardId) -> [Seat; SEATS] {
    let desk = own_relay(charter).into();
    let km = |seat: Seat| charter.survey.km(desk, charter.ward(ward).seats[seat].into());
    let mut seats = core::array::from_fn(|seat| seat);
    seats.sort_by(|&a, &b| km(a).total_cmp(&km(b)));
    seats
}
