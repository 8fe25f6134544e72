//! A batch's tour of the ward. The batch is called out, and then only the running sum of votes goes from
//! seat to seat, until every order has five votes or cannot get them.
//!
//! Each step is said aloud, and names up to three seats in order. The first of them that can, adds its vote
//! and says the next step, which silences the others and tells the seat before that it was heard. So a
//! tour takes no acks, and one lost frame costs it a third of a second.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, QUORUM, Urgency};

use super::terms::Footing;
use super::{RECORDS_PER_ANSWER, Witness};
use crate::message::{Message, Spare, Step, Want};
use crate::papers::{Closing, Objections, Order, RecordKey, Reference, Seat, Seats, Submission, Tally};
use crate::rules::Objection;
use crate::turn::{Turn, earliest};

/// How long each named seat has to start speaking and be heard: a full frame, and a little.
const SLOT: Duration = Duration::from_millis(420);
/// How long a tour waits here for a batch or a certificate that this witness has missed.
const HOLD: Duration = Duration::from_secs(2);
/// A batch that a peer was touring so lately has reached two seats, and is not being sent again.
const ECHO: Duration = Duration::from_secs(10);
/// A settled order that is younger than this was most likely handed to two clerks, and its payer knows by now.
const STALE_ORDER: Duration = Duration::from_secs(100);
/// From this scarcity on, a step or the one that follows it is likelier to be waiting for airtime than lost,
const DRY_SCARCITY: f32 = 1.05;
/// and is given this long. Sent again after its slots, it forks the tour: `journal/storms.md`.
const DRY_FOLLOW: Duration = Duration::from_secs(50);
/// A batch that is settled but for one order in so many is an old one, and not worth a tour.
const STRAGGLERS_ONE_IN: usize = 8;
const TOURS_MAX: usize = 32;
/// A dry witness drops a smaller batch. A larger one has cost too much to bring, and waits until there is airtime.
const WORTH_A_WAIT: usize = 6;

#[derive(Default)]
pub struct Tours {
    guests: BTreeMap<Reference, Guest>,
    /// Steps that were said aloud and that nobody has been heard to follow yet.
    unanswered: BTreeMap<Reference, (Step, Time)>,
}

/// A tour that this seat may take on.
struct Guest {
    /// `None` where it began here.
    from: Option<Seat>,
    step: Step,
    /// When this seat's turn comes, or when it stops waiting for what it asked for.
    due: Time,
    has_asked: bool,
}

impl Tours {
    pub fn due(&self) -> Option<Time> {
        earliest([
            self.guests.values().map(|guest| guest.due).min(),
            self.unanswered.values().map(|(_, due)| *due).min(),
        ])
    }

    pub fn forget(&mut self, batch: Reference) {
        self.guests.remove(&batch);
        self.unanswered.remove(&batch);
    }

    /// A peer is asking for something, so a tour that it was named for is not lost but held.
    pub fn note_want(&mut self, now: Time, peer: Seat) {
        for (_, due) in self.unanswered.values_mut().filter(|(step, _)| step.takers.contains(&peer)) {
            *due = (*due).max(now + HOLD + SLOT * 2);
        }
    }
}

impl Witness {
    pub(super) fn begin_tour(&mut self, turn: &mut Turn, submission: Submission, clerk: Address) {
        let batch = submission.batch.reference();
        if !self.hear_batch(turn, submission.clone(), clerk) {
            return turn.send(clerk, Urgency::Payment, &Message::Spoiled { batch });
        }
        if self.hearsay.is_touring_since(batch, turn.now - ECHO) {
            return;
        }
        if let Some(certificate) = self.hearsay.certificate(batch, &self.books) {
            return turn.send(
                clerk,
                Urgency::Payment,
                &Message::Seal {
                    ward: self.ward,
                    batch,
                    tally: certificate.tally.clone(),
                    spare: Spare::of(turn.carrier.reserve()),
                },
            );
        }
        if self.answer_settled(turn, &submission.batch.orders, clerk) && !self.is_lying {
            return;
        }
        if submission.batch.orders.len() >= WORTH_A_WAIT {
            self.lobby.admit(turn.now, batch);
            self.tend_lobby(turn);
        } else if self.lobby.lets_small_pass(turn.now) {
            self.set_out(turn, batch, false);
        }
    }

    pub(super) fn set_out(&mut self, turn: &mut Turn, batch: Reference, has_waited: bool) {
        if let Some(trip) = self.begin_trip(turn, has_waited) {
            let step = Step {
                batch,
                trip,
                callers: Seats::default(),
                takers: Vec::new(),
                spare: Spare::PLENTY,
                tally: Tally::default(),
            };
            self.tours.guests.insert(batch, Guest { from: None, step, due: turn.now, has_asked: false });
            self.entertain(turn, batch);
        }
    }

    /// Whoever asks about a settled number is told how it was settled. Says whether that was all but a few.
    fn answer_settled(&self, turn: &mut Turn, orders: &[Order], clerk: Address) -> bool {
        let settled = orders.iter().filter(|order| order.seq < self.books.account(order.payer).next);
        let keys: Vec<_> =
            settled.filter_map(|order| self.books.settling(order.payer, order.seq).next()).collect();
        let is_wanted = |key: &&RecordKey| {
            keys.len() == orders.len()
                || keys.iter().filter(|other| other == key).count() > 1
                || turn.now.since(key.stamp.time()) > STALE_ORDER
        };
        let wanted: BTreeSet<_> = keys.iter().filter(is_wanted).copied().collect();
        // At a market, payers can have their certificates from the stalls.
        let most = if orders.len() < WORTH_A_WAIT {
            RECORDS_PER_ANSWER
        } else {
            usize::from(2 * keys.len() >= orders.len())
        };
        self.send_records(turn, clerk, Urgency::Payment, wanted.into_iter().take(most));
        orders.len() - keys.len() <= orders.len() / STRAGGLERS_ONE_IN
    }

    /// `is_addressed` where the step was sent to this seat alone, and not said aloud.
    pub(super) fn hear_step(&mut self, turn: &mut Turn, from: Seat, mut step: Step, is_addressed: bool) {
        let batch = step.batch;
        step.trip = step.trip.past(from);
        self.hearsay.note_tour(turn, batch, step.tally.votes.keys().copied().collect());
        if !step.tally.votes.contains_key(&from) {
            self.catch_up.note_waking(turn, from, true);
        } else if self.catch_up.is_waking(turn.now, from) {
            self.catch_up.note_waking(turn, from, false);
        }
        let is_passed = |known: &Step| {
            known.trip.lap == step.trip.lap && known.trip.visited.count() < step.trip.visited.count()
        };
        self.tours.guests.retain(|_, guest| guest.step.batch != batch || !is_passed(&guest.step));
        self.tours.unanswered.retain(|_, (said, _)| said.batch != batch || !is_passed(said));

        let place = step
            .takers
            .iter()
            .position(|&seat| seat == self.seat)
            .or((is_addressed && step.takers.is_empty()).then_some(0));
        if let Some(place) = place.filter(|_| self.tours.guests.len() < TOURS_MAX) {
            let due = turn.now + SLOT * place as u32;
            self.tours.guests.insert(batch, Guest { from: Some(from), step, due, has_asked: false });
            self.entertain(turn, batch);
        }
    }

    pub(super) fn resume_tours(&mut self, turn: &mut Turn) {
        let batches: Vec<_> = self.tours.guests.keys().copied().collect();
        batches.into_iter().for_each(|batch| self.entertain(turn, batch));
    }

    pub(super) fn tend_tours(&mut self, turn: &mut Turn) {
        self.tend_lobby(turn);
        self.resume_tours(turn);
        // Nobody followed, or nobody was heard to. The mesh is left to make sure.
        let now = turn.now;
        let unanswered: Vec<_> = self.tours.unanswered.extract_if(.., |_, (_, due)| *due <= now).collect();
        for (_, (step, _)) in unanswered {
            let to = self.address_of(step.takers[0]);
            turn.send(
                to,
                Urgency::Payment,
                &Message::Tour { ward: self.ward, step: Step { takers: Vec::new(), ..step } },
            );
        }
    }

    /// Votes and sends a tour on, once it is this seat's turn and it has all that it needs or can get.
    fn entertain(&mut self, turn: &mut Turn, batch: Reference) {
        let is_ready = |guest: &Guest| guest.has_asked || guest.due <= turn.now;
        if !self.tours.guests.get(&batch).is_some_and(is_ready) {
            return;
        }
        let Some(mut guest) = self.tours.guests.remove(&batch) else { return };
        let submission = (self.hearsay.submission(batch).map(|(submission, _)| submission.clone()))
            .filter(|submission| !Closing::is_backdated(submission.batch.stamp, turn.now));
        let has_others = guest.step.takers.last().is_some_and(|&last| last != self.seat);
        let can_vote = submission.is_some() && self.is_awake() || self.is_lying;
        if self.hearsay.has_ended(batch, &self.books) && guest.from.is_some() || has_others && !can_vote {
            return;
        }
        if self.hold(turn, submission.as_ref(), &mut guest) {
            self.tours.guests.insert(batch, guest);
            return;
        }
        let Guest { from, mut step, .. } = guest;
        let Some(submission) = submission else {
            // Handed back, unless it was itself handed back to this seat.
            if let Some(from) = from.filter(|_| !step.trip.visited.contains(self.seat)) {
                let step = Step { trip: step.trip.past(self.seat), takers: Vec::new(), ..step };
                turn.send(self.address_of(from), Urgency::Payment, &Message::Tour { ward: self.ward, step });
            }
            return;
        };
        if !step.tally.is_genuine(&submission.batch, turn.charter, turn.verifier) {
            (step.tally, step.trip.visited) = (Tally::default(), from.into_iter().collect());
        }
        if self.is_lying {
            step.tally.sign(&submission.batch, self.seat, Objections::new(), &self.secret, turn.charter);
        } else if self.is_awake() {
            let objections = self.locks.vote(
                &submission,
                |_| Footing::Signed,
                &mut self.books,
                turn.charter,
                &mut turn.effects.writes,
            );
            step.tally.sign(&submission.batch, self.seat, objections, &self.secret, turn.charter);
            submission.batch.orders.iter().for_each(|order| self.watch(turn, order.payer));
        }
        step.trip = step.trip.past(self.seat);
        step.spare = step.spare.min(Spare::of(turn.carrier.reserve()));
        if self.trips.is_ahead(turn.now, batch, step.trip, step.tally.votes.len()) {
            self.pass_tour(turn, step);
        }
    }

    /// Whether to hold the tour for something that this witness lacks and a peer may have. It asks once.
    fn hold(&mut self, turn: &mut Turn, submission: Option<&Submission>, guest: &mut Guest) -> bool {
        let tally = &guest.step.tally;
        let wants: Vec<_> = match submission {
            None => [Want::Batch(guest.step.batch)].into(),
            Some(_) if !self.is_awake() || self.is_lying => Vec::new(),
            Some(submission) => (submission.batch.orders.iter().enumerate())
                .filter(|(place, _)| submission.batch.before(*place).is_none())
                .filter(|(place, _)| tally.votes.is_empty() || tally.backers(*place).count() > 0)
                .filter(|(_, order)| {
                    let verdict = self.books.admits(order, &[], submission.is_under_way(), turn.charter);
                    matches!(verdict, Err(Objection::Behind | Objection::Funds))
                })
                .map(|(_, order)| self.want_account(order.payer))
                .collect(),
        };
        if wants.is_empty() {
            return false;
        }
        if !guest.has_asked {
            (guest.has_asked, guest.due) = (true, turn.now + HOLD);
            if let Some(peer) = guest.from.or_else(|| self.cheapest_peer(turn, Seats::default())) {
                wants.into_iter().take(2).for_each(|want| self.want(turn, peer, want));
            }
        }
        if turn.now >= guest.due {
            self.catch_up.suspect_gap(turn);
        }
        turn.now < guest.due
    }

    pub(super) fn pass_tour(&mut self, turn: &mut Turn, mut step: Step) {
        let (batch, ward) = (step.batch, self.ward);
        let Some((submission, clerk)) = self.hearsay.submission(batch).cloned() else { return };
        let wanted = (0..submission.batch.orders.len())
            .map(|place| QUORUM.saturating_sub(step.tally.backers(place).count()));
        let left = self.stops_left(turn, step.trip.visited);
        let stops = wanted.filter(|wanted| (1..=left).contains(wanted)).max();
        let ranked = stops.map(|stops| self.next_stops(turn, step.trip.visited, stops)).unwrap_or_default();
        let Some(&next) = ranked.first() else {
            // A tour that merely ran out of witnesses tells the clerk nothing.
            let votes = &step.tally.votes;
            if votes.len() >= QUORUM || votes.values().any(|objections| !objections.is_empty()) {
                turn.send(
                    clerk,
                    Urgency::Payment,
                    &Message::Seal { ward, batch, tally: step.tally.clone(), spare: step.spare },
                );
            }
            return self.hear_seal(turn, None, batch, step.tally);
        };
        self.hearsay.note_tour(turn, batch, Seats::default());
        step.takers = self.trips.takers(self.seat, &ranked);
        let to = if step.takers.is_empty() { self.address_of(next) } else { Address::Nearby };
        let is_called = self.trips.is_worth_calling(self.seat, step.callers, step.trip.visited, next);
        if is_called {
            step.callers = step.callers.with(self.seat);
            turn.send(to, Urgency::Payment, &Message::Call { submission, clerk });
        }
        turn.send(to, Urgency::Payment, &Message::Tour { ward, step: step.clone() });
        if !step.takers.is_empty() {
            let slots = step.takers.len() as u32 + 1 + u32::from(is_called);
            let wait = if turn.carrier.scarcity() >= DRY_SCARCITY { DRY_FOLLOW } else { SLOT * slots };
            self.tours.unanswered.insert(batch, (step, turn.now + wait));
        }
    }
}
