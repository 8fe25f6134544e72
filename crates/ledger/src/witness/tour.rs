//! A batch's tour of the ward. The batch is said once, and overheard. Then only the running sum of
//! votes goes from seat to seat, until every order has five votes or cannot get them.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, QUORUM, Urgency};

use super::books::Books;
use super::locks::Paper;
use super::{RECORDS_PER_ANSWER, Witness};
use crate::message::{Message, Trip};
use crate::papers::{Certificate, Objections, Record, RecordKey, Reference, Seat, Seats, Submission, Tally};
use crate::rules::Objection;
use crate::turn::{Turn, earliest};

/// How long a tour waits here for a batch or a certificate that this witness has missed.
const HOLD: Duration = Duration::from_secs(4);
/// The first witness sends the batch just before the votes, and it may take a retry.
const CALL_LAG: Duration = Duration::from_millis(1500);
/// How long after hearing a batch a witness that has not overheard its seal asks for it.
const SEAL_PATIENCE: Duration = Duration::from_secs(18);

const STALE_ORDER: Duration = Duration::from_secs(75);
const BATCHES_MAX: usize = 128;

#[derive(Default)]
pub struct Tours {
    heard: BTreeMap<Reference, Heard>,
    guests: BTreeMap<Reference, Guest>,
    sealed: BTreeMap<Reference, (Time, RecordKey)>,
}

/// A genuine batch that was heard lately.
struct Heard {
    submission: Submission,
    clerk: Address,
    at: Time,
    ask_for_seal_at: Option<Time>,
    asks: u8,
    /// The peer most likely to have seen how the tour ended.
    passed_to: Option<Seat>,
}

/// A tour that is at this seat now.
struct Guest {
    /// `None` where it began here.
    from: Option<Seat>,
    trip: Trip,
    tally: Tally,
    due: Time,
    has_asked_for_batch: bool,
    has_asked_for_accounts: bool,
}

impl Tours {
    pub fn due(&self) -> Option<Time> {
        let asks = self.heard.values().filter_map(|heard| heard.ask_for_seal_at).min();
        earliest([asks, self.guests.values().map(|guest| guest.due).min()])
    }

    pub fn note_sealed(&mut self, now: Time, batch: Reference, key: RecordKey) {
        make_room(&mut self.sealed, |(at, _)| *at);
        self.sealed.insert(batch, (now, key));
        self.stop_asking(batch);
    }

    /// Whether the books hold a certificate for the whole of this batch.
    fn has_ended(&self, batch: Reference, books: &Books) -> bool {
        let record = self.sealed.get(&batch).and_then(|(_, key)| books.record(key));
        matches!(record, Some(Record::Certificate(it)) if it.certified().count() == it.batch.orders.len())
    }

    fn stop_asking(&mut self, batch: Reference) {
        self.heard.entry(batch).and_modify(|heard| heard.ask_for_seal_at = None);
    }

    pub fn submission(&self, batch: Reference) -> Option<&Submission> {
        self.heard.get(&batch).map(|heard| &heard.submission)
    }
}

fn make_room<V>(table: &mut BTreeMap<Reference, V>, age: impl Fn(&V) -> Time) {
    if table.len() >= BATCHES_MAX
        && let Some(oldest) = table.iter().min_by_key(|(_, value)| age(value)).map(|(key, _)| *key)
    {
        table.remove(&oldest);
    }
}

impl Witness {
    pub(super) fn begin_tour(&mut self, turn: &mut Turn, submission: Submission, clerk: Address) {
        let batch = submission.batch.reference();
        if !self.keep_batch(turn, submission.clone(), clerk) {
            return turn.send(clerk, Urgency::Payment, &Message::Spoiled { batch });
        }
        // Whoever asks about a settled number is told how it was settled, and needs no tour for that.
        let is_settled = |order: &&crate::papers::Order| order.seq < self.books.account(order.payer).next;
        let settled: Vec<_> = submission.batch.orders.iter().filter(is_settled).collect();
        let keys = settled.iter().filter_map(|order| self.books.settling(order.payer, order.seq).next());
        let keys: Vec<_> = keys.collect();
        // One settled order among fresh ones was most likely handed to two clerks, and its payer knows by now.
        let is_wanted = |key: &&RecordKey| {
            settled.len() == submission.batch.orders.len()
                || keys.iter().filter(|other| other == key).count() > 1
                || turn.now.since(key.stamp.time()) > STALE_ORDER
        };
        let wanted: BTreeSet<_> = keys.iter().filter(is_wanted).copied().collect();
        self.send_records(turn, clerk, Urgency::Payment, wanted.into_iter().take(RECORDS_PER_ANSWER));
        if settled.len() == submission.batch.orders.len() && !self.is_lying {
            return self.tours.stop_asking(batch);
        }
        match self.begin_trip(turn) {
            Some(trip) => self.receive_guest(turn, None, batch, trip, Tally::default()),
            None => self.tours.stop_asking(batch),
        }
    }

    pub(super) fn hear_batch(&mut self, turn: &mut Turn, submission: Submission, clerk: Address) {
        let batch = submission.batch.reference();
        if self.keep_batch(turn, submission, clerk) {
            self.entertain(turn, batch);
        }
    }

    /// Remembers a batch if it is genuine, and says whether it is.
    fn keep_batch(&mut self, turn: &mut Turn, submission: Submission, clerk: Address) -> bool {
        let batch = submission.batch.reference();
        if self.tours.submission(batch) == Some(&submission) {
            self.tours.heard.entry(batch).and_modify(|heard| heard.clerk = clerk);
            return true;
        }
        if !submission.is_genuine(turn.charter, turn.verifier) {
            return false;
        }
        let ask_for_seal_at =
            (!self.tours.sealed.contains_key(&batch)).then(|| turn.after_about(SEAL_PATIENCE));
        make_room(&mut self.tours.heard, |heard| heard.at);
        let heard = Heard { submission, clerk, at: turn.now, ask_for_seal_at, asks: 0, passed_to: None };
        self.tours.heard.insert(batch, heard);
        true
    }

    pub(super) fn host_tour(
        &mut self,
        turn: &mut Turn,
        from: Seat,
        batch: Reference,
        trip: Trip,
        tally: Tally,
    ) {
        if !tally.votes.contains_key(&from) {
            self.catch_up.note_waking(turn.now, from, true);
        }
        self.receive_guest(turn, Some(from), batch, trip.past(from), tally);
    }

    fn receive_guest(
        &mut self,
        turn: &mut Turn,
        from: Option<Seat>,
        batch: Reference,
        trip: Trip,
        tally: Tally,
    ) {
        let due = turn.now + if trip.visited.count() == 1 { CALL_LAG } else { Duration::ZERO };
        let guest =
            Guest { from, trip, tally, due, has_asked_for_batch: false, has_asked_for_accounts: false };
        make_room(&mut self.tours.guests, |guest| guest.due);
        self.tours.guests.insert(batch, guest);
        self.entertain(turn, batch);
    }

    pub(super) fn resume_tours(&mut self, turn: &mut Turn) {
        let batches: Vec<_> = self.tours.guests.keys().copied().collect();
        batches.into_iter().for_each(|batch| self.entertain(turn, batch));
    }

    /// Votes and sends a tour on, unless it is worth holding for something that a peer can supply.
    fn entertain(&mut self, turn: &mut Turn, batch: Reference) {
        let Some(mut guest) = self.tours.guests.remove(&batch) else { return };
        let Some(submission) = self.tours.submission(batch).cloned() else {
            return self.wait_for_batch(turn, batch, guest);
        };
        if !guest.tally.is_genuine(&submission.batch, turn.charter, turn.verifier) {
            guest.tally = Tally::default();
            guest.trip.visited = guest.from.into_iter().collect();
        }
        // A branch that forked off a tour which has ended since.
        if guest.from.is_some() && self.tours.has_ended(batch, &self.books) {
            return;
        }
        if self.is_lying {
            guest.tally.sign(&submission.batch, self.seat, Objections::new(), &self.secret, turn.charter);
        } else if self.is_awake() {
            if self.wait_for_accounts(turn, &submission, &mut guest) {
                self.tours.guests.insert(batch, guest);
                return;
            }
            let objections =
                self.locks.vote(&submission, false, &mut self.books, turn.charter, &mut turn.effects.writes);
            guest.tally.sign(&submission.batch, self.seat, objections, &self.secret, turn.charter);
            submission.batch.orders.iter().for_each(|order| self.watch(turn, order.payer));
        }
        let trip = guest.trip.past(self.seat);
        if self.trips.is_ahead(turn.now, batch, trip, guest.tally.votes.len()) {
            self.pass_tour(turn, batch, trip, guest.tally);
        }
    }

    fn wait_for_batch(&mut self, turn: &mut Turn, batch: Reference, mut guest: Guest) {
        let Some(from) = guest.from.map(|from| self.address_of(from)) else { return };
        if self.tours.has_ended(batch, &self.books) {
            return;
        }
        if turn.now >= guest.due && guest.has_asked_for_batch {
            // Handed back, unless it was itself handed back to this seat.
            if !guest.trip.visited.contains(self.seat) {
                let tour = Message::Tour {
                    ward: self.ward,
                    batch,
                    trip: guest.trip.past(self.seat),
                    tally: guest.tally,
                };
                turn.send(from, Urgency::Payment, &tour);
            }
            return;
        }
        if turn.now >= guest.due {
            turn.send(from, Urgency::Payment, &Message::WantPaper { ward: self.ward, paper: batch });
            (guest.has_asked_for_batch, guest.due) = (true, turn.now + HOLD);
        }
        self.tours.guests.insert(batch, guest);
    }

    /// Whether to hold the tour because this witness, unlike those before it, lacks some record.
    fn wait_for_accounts(&mut self, turn: &mut Turn, submission: &Submission, guest: &mut Guest) -> bool {
        let lacking: Vec<_> = (submission.batch.orders.iter().enumerate())
            .filter(|(place, order)| {
                let verdict = self.books.admits(order, submission.is_under_way(), turn.charter);
                let may_be_supplied = guest.tally.votes.is_empty() || guest.tally.backers(*place).count() > 0;
                may_be_supplied && matches!(verdict, Err(Objection::Behind | Objection::Funds))
            })
            .map(|(_, order)| order.payer)
            .collect();
        if lacking.is_empty() {
            return false;
        }
        if !guest.has_asked_for_accounts {
            (guest.has_asked_for_accounts, guest.due) = (true, turn.now + HOLD);
            let peer = guest.from.or_else(|| self.cheapest_peer(turn, Seats::default()));
            for (peer, payer) in peer.into_iter().cycle().zip(lacking).take(RECORDS_PER_ANSWER) {
                let want = Message::WantAccount { payer, next: self.books.account(payer).next };
                turn.send(self.address_of(peer), Urgency::Payment, &want);
            }
        }
        if turn.now >= guest.due {
            self.catch_up.suspect_gap(turn);
        }
        turn.now < guest.due
    }

    pub(super) fn pass_tour(&mut self, turn: &mut Turn, batch: Reference, trip: Trip, tally: Tally) {
        let Some(Heard { submission, clerk, passed_to, .. }) = self.tours.heard.get(&batch) else { return };
        let votes_wanted = (0..submission.batch.orders.len())
            .map(|place| QUORUM.saturating_sub(tally.backers(place).count()));
        let stops = votes_wanted.filter(|wanted| (1..=trip.visited.others().count()).contains(wanted)).max();
        let Some(next) = stops.and_then(|stops| self.next_stop(turn, trip.visited, stops)) else {
            turn.send(
                *clerk,
                Urgency::Payment,
                &Message::Seal { ward: self.ward, batch, tally: tally.clone() },
            );
            return self.hear_seal(turn, None, batch, tally);
        };
        let to = self.address_of(next);
        if passed_to.is_none() && trip.visited.count() == 1 {
            turn.send(to, Urgency::Payment, &Message::Call { submission: submission.clone(), clerk: *clerk });
        }
        turn.send(to, Urgency::Payment, &Message::Tour { ward: self.ward, batch, trip, tally });
        self.tours.heard.entry(batch).and_modify(|heard| heard.passed_to = Some(next));
    }

    pub(super) fn hear_seal(&mut self, turn: &mut Turn, from: Option<Seat>, batch: Reference, tally: Tally) {
        if let Some(submission) = self.tours.submission(batch) {
            let certificate = Certificate { batch: submission.batch.clone(), tally };
            self.tours.stop_asking(batch);
            self.learn(turn, Record::Certificate(certificate));
        } else if let Some(from) =
            from.filter(|_| tally.votes.len() >= QUORUM && self.tours.first_miss(turn.now, batch))
        {
            turn.send(
                self.address_of(from),
                Urgency::Text,
                &Message::WantPaper { ward: self.ward, paper: batch },
            );
        }
    }

    pub(super) fn send_seal(&mut self, turn: &mut Turn, peer: Seat, batch: Reference) {
        let record = self.tours.sealed.get(&batch).and_then(|(_, key)| self.books.record(key));
        if let Some(Record::Certificate(Certificate { tally, .. })) = record {
            let seal = Message::Seal { ward: self.ward, batch, tally: tally.clone() };
            turn.send(self.address_of(peer), Urgency::Payment, &seal);
        }
    }

    pub(super) fn send_paper(&mut self, turn: &mut Turn, peer: Seat, paper: Reference) {
        let is_waking = self.catch_up.is_waking(turn.now, peer);
        let sealed = self.tours.sealed.get(&paper).and_then(|(_, key)| self.books.record(key));
        let message = match (self.locks.papers().get(&paper), sealed, self.tours.heard.get(&paper)) {
            (Some(Paper::Opening(opening)), ..) => Message::Open { opening: *opening },
            (Some(Paper::Submission(submission)), _, heard) if is_waking || heard.is_none() => {
                Message::Submit { submission: submission.clone() }
            }
            (_, Some(record), _) => Message::Show { record: record.clone() },
            (.., Some(heard)) => Message::Call { submission: heard.submission.clone(), clerk: heard.clerk },
            _ => return,
        };
        turn.send(self.address_of(peer), Urgency::Payment, &message);
    }

    pub(super) fn tend_tours(&mut self, turn: &mut Turn) {
        self.resume_tours(turn);
        let now = turn.now;
        let is_overdue = |heard: &Heard| heard.ask_for_seal_at.is_some_and(|at| at <= now);
        let overdue: Vec<_> =
            self.tours.heard.iter().filter(|(_, heard)| is_overdue(heard)).map(|(batch, _)| *batch).collect();
        for batch in overdue {
            let neighbour = self.cheapest_peer(turn, Seats::default());
            let Some(heard) = self.tours.heard.get_mut(&batch) else { continue };
            let peer = heard.passed_to.filter(|_| heard.asks == 0).or(neighbour);
            heard.asks += 1;
            // Only a witness that holds locks from the batch has reason to insist.
            let insists = heard.asks == 1 && heard.passed_to.is_some();
            heard.ask_for_seal_at = insists.then(|| turn.after_about(SEAL_PATIENCE * 4));
            if let Some(peer) = peer {
                turn.send(
                    self.address_of(peer),
                    Urgency::Text,
                    &Message::WantSeal { ward: self.ward, batch },
                );
            }
        }
    }
}

impl Tours {
    /// Whether this is the first sign of a batch that was missed altogether. A seal is overheard on several hops.
    fn first_miss(&mut self, now: Time, batch: Reference) -> bool {
        let is_first = !self.sealed.contains_key(&batch);
        if is_first {
            self.note_sealed(now, batch, RecordKey::default());
        }
        is_first
    }
}
