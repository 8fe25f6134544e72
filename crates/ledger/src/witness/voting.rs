//! Collecting the votes on a batch.
//!
//! The first seat multicasts the batch. Then only a token, the running sum of votes, passes from seat to seat,
//! until every order has five votes or cannot get them. The last seat sends the sum to the aggregator, and
//! multicasts it in the same frame, so that the others learn of the certificate. Nothing here is sent twice:
//! hops repair their own loss, and the aggregator owns the retry.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, Congestion, QUORUM, SEATS};

use super::Witness;
use super::batches::Known;
use super::terms::Footing;
use crate::message::{Message, Subject, Token, Trip, Want};
use crate::papers::{Certificate, Closing, Objections, Record, Reference, Seat, Seats, Submission, Tally};
use crate::params::{FETCH_WAIT, REPEAT_WAIT};
use crate::turn::Turn;

/// A batch or a token that comes within this of the last news of that batch is a duplicate, and not a retry.
const DUPLICATE_WINDOW: Duration = Duration::from_secs(8);
/// A witness that is behind on more of a batch's accounts than this abstains, if the ward can spare it.
const BEHIND_ACCOUNTS_MAX: usize = 2;
const WAITING_MAX: usize = 32;

/// A token that waits here for the batch, or for records that the vote needs.
pub struct Waiting {
    token: Token,
    /// `None` where it began here.
    from: Option<Seat>,
    congestion: Congestion,
    pub until: Time,
    has_asked_for_batch: bool,
    has_asked_for_records: bool,
    abstains: bool,
}

impl Witness {
    pub(super) fn hear_submission(
        &mut self,
        turn: &mut Turn,
        submission: Submission,
        aggregator: Address,
        retry_lap: Option<u8>,
    ) {
        let batch = submission.batch.reference();
        if !self.hear_batch(turn, submission, aggregator) {
            turn.send(aggregator, Class::Expedited, &Message::Spoiled { batch });
        } else if self.trips.was_seen_since(batch, turn.now - DUPLICATE_WINDOW)
            || self.answer_settled(turn, batch)
        {
        } else {
            let mut trip = self.begin_trip(turn, false);
            trip.lap = retry_lap.map_or(trip.lap, |lap| lap % Trip::RETRY_LAPS);
            self.hear_token(
                turn,
                None,
                Token {
                    batch,
                    trip,
                    reached: Seats::default(),
                    is_from_waking: false,
                    tally: Tally::default(),
                },
            );
        }
    }

    /// Says whether the batch is genuine.
    pub(super) fn hear_batch(
        &mut self,
        turn: &mut Turn,
        submission: Submission,
        aggregator: Address,
    ) -> bool {
        let batch = submission.batch.reference();
        if let Some(known) = self.batches.get_mut(batch).filter(|known| known.submission == submission) {
            known.aggregator = aggregator;
            return true;
        }
        if !submission.is_genuine(turn.charter, turn.verifier) {
            return false;
        }
        if let Some(tally) = self.batches.add(submission, aggregator) {
            self.hear_tally(turn, batch, tally);
        }
        self.resume_voting(turn);
        true
    }

    /// The votes on a batch, as they go to its aggregator.
    pub(super) fn hear_tally(&mut self, turn: &mut Turn, batch: Reference, tally: Tally) {
        match self.batches.get(batch) {
            Some(known) => {
                let certificate = Certificate { batch: known.submission.batch.clone(), tally };
                if self.learn(turn, Record::Certificate(certificate)) {
                    (0..Trip::LAPS).for_each(|lap| turn.cancel(Subject::Token(batch, lap).key()));
                }
            }
            None => self.batches.add_early(batch, tally),
        }
    }

    /// A batch that needs no more votes is answered from the books. Says whether it was.
    fn answer_settled(&mut self, turn: &mut Turn, batch: Reference) -> bool {
        let Some(Known { submission, aggregator, certified, .. }) = self.batches.get(batch).cloned() else {
            return false;
        };
        let orders = &submission.batch.orders;
        match certified {
            _ if self.is_lying() => return false,
            Some((_, at)) if turn.now.since(at) < DUPLICATE_WINDOW => {}
            Some((tally, _)) => self.reply(turn, aggregator, batch, tally),
            None if orders.iter().all(|order| self.books.can_show_settled(order)) => {
                let keys =
                    orders.iter().filter_map(|order| self.books.settling(order.payer, order.seq).next());
                self.tell(turn, aggregator, keys.take(1).collect(), &[batch]);
            }
            None => return false,
        }
        true
    }

    pub(super) fn hear_token(&mut self, turn: &mut Turn, from: Option<Seat>, token: Token) {
        self.overhear_token(turn, from, &token);
        self.waiting.retain(|it| it.token.batch != token.batch || it.token.trip.lap != token.trip.lap);
        let (congestion, until) = (turn.congestion, turn.now + REPEAT_WAIT);
        self.vote(
            turn,
            Waiting {
                token,
                from,
                congestion,
                until,
                has_asked_for_batch: false,
                has_asked_for_records: false,
                abstains: false,
            },
        );
    }

    pub(super) fn overhear_token(&mut self, turn: &mut Turn, from: Option<Seat>, token: &Token) {
        // The token has gone further, so it does not matter whether this seat's hop was acked.
        if self.trips.is_ahead(turn.now, token.batch, token.trip, token.trip.visited.count()) {
            turn.cancel(Subject::Token(token.batch, token.trip.lap).key());
        }
        if let Some(peer) =
            from.filter(|&peer| token.is_from_waking || self.catch_up.is_waking(turn.now, peer))
        {
            self.catch_up.note_waking(turn, peer, token.is_from_waking);
        }
    }

    /// After anything that a waiting token may have needed, and when its time is up.
    pub(super) fn resume_voting(&mut self, turn: &mut Turn) {
        core::mem::take(&mut self.waiting).into_iter().for_each(|waiting| self.vote(turn, waiting));
    }

    fn vote(&mut self, turn: &mut Turn, mut waiting: Waiting) {
        let Token { batch, trip, .. } = waiting.token;
        let is_outrun =
            self.trips.progress(turn.now, batch, trip).is_some_and(|it| it > trip.visited.count());
        if is_outrun || self.answer_certified(turn, batch) {
            return;
        }
        let known = self.batches.get(batch).map(|known| known.submission.clone());
        if known.as_ref().is_some_and(|it| Closing::is_misdated(it.batch.stamp, turn.date)) {
            return;
        }
        if self.must_wait(turn, known.as_ref(), &mut waiting) {
            self.waiting.extend((self.waiting.len() < WAITING_MAX).then_some(waiting));
            return;
        }
        let Waiting { mut token, congestion, abstains, .. } = waiting;
        if let Some(submission) = known.as_ref().filter(|_| !abstains) {
            if !token.tally.votes.is_empty()
                && !token.tally.is_genuine(&submission.batch, turn.charter, turn.verifier)
            {
                token.tally = Tally::default();
            }
            self.cast_vote(turn, submission, &mut token.tally);
        }
        token.trip = token.trip.past(self.seat);
        token.is_from_waking = abstains || !self.is_awake() && !self.is_lying();
        self.trips.is_ahead(turn.now, batch, token.trip, token.trip.visited.count());
        turn.congestion = turn.congestion.max(congestion);
        self.pass_token(turn, token);
    }

    fn can_be_spared(&self, turn: &Turn, token: &Token) -> bool {
        token.tally.votes.len() + self.ready_peers(turn, token.trip.visited).count() >= QUORUM
    }

    fn answer_certified(&mut self, turn: &mut Turn, batch: Reference) -> bool {
        self.batches.get(batch).is_some_and(|known| known.certified.is_some())
            && self.answer_settled(turn, batch)
    }

    fn cast_vote(&mut self, turn: &mut Turn, submission: &Submission, tally: &mut Tally) {
        let objections = if self.is_lying() {
            Objections::new()
        } else if self.is_awake() {
            let writes = &mut turn.effects.writes;
            self.locks.vote(submission, |_| Footing::Signed, &mut self.books, turn.charter, writes)
        } else {
            return;
        };
        objections.values().for_each(|o| harrow_base::count("objection", *o as u32, 0.0)); // PROBE
        harrow_base::trace!(
            "voted w{} {:?} seat {} votes {} {:?}",
            self.ward.0,
            submission.batch.reference(),
            self.seat,
            tally.votes.len(),
            objections
        ); // PROBE
        tally.sign(&submission.batch, self.seat, objections, &self.secret, turn.charter);
        submission.batch.orders.iter().for_each(|order| self.watch(turn, order.payer));
    }

    /// Whether to keep the token for something that this witness lacks and a peer may have. It asks once for each.
    fn must_wait(&mut self, turn: &mut Turn, submission: Option<&Submission>, waiting: &mut Waiting) -> bool {
        let want = match submission {
            _ if !self.is_awake() || self.is_lying() && submission.is_some() => return false,
            None if turn.now < waiting.until || waiting.has_asked_for_batch => {
                return turn.now < waiting.until;
            }
            None => {
                waiting.has_asked_for_batch = true;
                Want { batch: Some(waiting.token.batch), ..Want::default() }
            }
            Some(submission) => {
                let want = self.lacking_for(turn, submission, &waiting.token.tally);
                if want.accounts.is_empty() {
                    return false;
                } else if !waiting.has_asked_for_records
                    && want.accounts.len() > BEHIND_ACCOUNTS_MAX
                    && self.can_be_spared(turn, &waiting.token)
                {
                    // It is far behind. It catches up at leisure, and tells the others to leave it out for a while.
                    if let Some(to) = waiting.from.map(|peer| self.address_of(peer)).or(self.next_stop(
                        turn,
                        waiting.token.trip,
                        1,
                    )) {
                        turn.send(to, Class::Standard, &Message::Want { ward: self.ward, want });
                    }
                    waiting.abstains = true;
                    return false;
                } else if core::mem::replace(&mut waiting.has_asked_for_records, true) {
                    if turn.now >= waiting.until {
                        self.catch_up.suspect_gap(turn);
                    }
                    return turn.now < waiting.until;
                }
                want
            }
        };
        harrow_base::trace!(
            "want w{} seat {} {:?}",
            self.ward.0,
            self.seat,
            if want.batch.is_some() {
                "batch"
            } else if !want.uncertified.is_empty() {
                "votes"
            } else if want.accounts.iter().any(|it| self.books.account(it.0).next
                == submission.unwrap().batch.orders.iter().find(|o| o.payer == it.0).unwrap().seq)
            {
                "funds"
            } else {
                "cert"
            }
        ); // PROBE
        let anyone = || self.next_stop(turn, waiting.token.trip, 1);
        let Some(to) = waiting.from.map(|peer| self.address_of(peer)).or_else(anyone) else { return false };
        turn.send(to, Class::Expedited, &Message::Want { ward: self.ward, want }).deadline = Some(FETCH_WAIT);
        waiting.until = turn.now + FETCH_WAIT;
        true
    }

    pub(super) fn pass_token(&mut self, turn: &mut Turn, mut token: Token) {
        let Token { batch, trip, ref tally, .. } = token;
        let orders = self.batches.get(batch).map_or(&[][..], |known| &known.submission.batch.orders);
        let lacking: Vec<_> = (orders.iter().enumerate())
            .filter(|(_, order)| order.seq >= self.books.account(order.payer).next)
            .map(|(place, _)| QUORUM.saturating_sub(tally.backers(place).count()))
            .collect();
        // Once most of the batch has its five votes, it does not wait on a seat that may be off.
        let left = match tally.votes.len() {
            QUORUM.. => self.ready_peers(turn, trip.visited).count(),
            _ => trip.visited.others().count(),
        };
        // A seat that could not get the batch cannot reply either, so it passes the token on in any case.
        let needed =
            if orders.is_empty() { Some(1) } else { lacking.into_iter().filter(|&it| it <= left).max() };
        let Some(Address::AnySeat { ward, seats }) = needed.and_then(|it| self.next_stop(turn, trip, it))
        else {
            return self.end_voting(turn, token);
        };
        // A ward is often too wide for one multicast. A later seat sends the batch again if that reaches all the rest,
        // or if no seat that has it is left.
        let (reached, reach) = (token.reached.bits(), turn.carrier.multicast_reach(ward));
        let unreached = trip.visited.others().bits() & !reached;
        let is_due = reached == 0 || seats & reached == 0 || unreached != 0 && unreached & !reach == 0;
        let known = self.batches.get(batch).filter(|_| is_due).cloned();
        if known.is_some() {
            token.reached = (0..SEATS).filter(|seat| (reached | reach) >> seat & 1 == 1).collect();
        }
        let seats =
            Some(seats & token.reached.bits()).filter(|&it| it != 0 && known.is_none()).unwrap_or(seats);
        let (congestion, copy_to) = (turn.congestion, known.is_some().then_some(ward));
        let message = match known {
            Some(Known { submission, aggregator, .. }) => {
                Message::Batch { submission, aggregator, token: Some(token) }
            }
            None => Message::Token { ward, token },
        };
        let parcel = turn.send(Address::AnySeat { ward, seats }, Class::Expedited, &message);
        (parcel.congestion, parcel.copy_to) = (congestion, copy_to);
    }

    /// A token that merely ran out of seats has nothing to tell the aggregator.
    fn end_voting(&mut self, turn: &mut Turn, Token { batch, tally, .. }: Token) {
        let Some(known) = self.batches.get(batch) else { return };
        if tally.votes.len() >= QUORUM || tally.votes.values().any(|objections| !objections.is_empty()) {
            self.reply(turn, known.aggregator, batch, tally.clone());
            self.hear_tally(turn, batch, tally);
        }
    }

    fn reply(&self, turn: &mut Turn, aggregator: Address, batch: Reference, tally: Tally) {
        let (ward, congestion) = (self.ward, turn.congestion);
        let parcel = turn.send(aggregator, Class::Expedited, &Message::Votes { ward, batch, tally });
        (parcel.congestion, parcel.copy_to) = (congestion, Some(ward));
    }
}
