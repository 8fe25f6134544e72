//! A batch's tour of the ward. The batch is called out once, and then only the running sum of votes goes from
//! seat to seat, until every order has five votes or cannot get them.
//!
//! Each step is said aloud, and names up to three seats in order. The first of them that can, adds its vote
//! and says the next step, which silences the others and tells the seat before that it was heard. So a
//! tour takes no acks, and one lost frame costs it a third of a second.
//!
//! A batch with an order that needs a clearance goes round twice: for prevotes, and then with those for votes.

use alloc::collections::BTreeSet;
use alloc::vec;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, QUORUM, Urgency};

use super::Votes;
use super::guests::{ECHO_WAIT, Guest, HOLD, Wait};
use super::telling::name_a_gap;
use crate::message::{Message, Spare, Step, Want};
use crate::papers::{Batch, Order, Phase, RecordKey, Reference, Seat, Seats, Stamp, Submission, Tally};
use crate::parameters::backfill::ABANDONED_AFTER;
use crate::parts::Indices;
use crate::rules::Objection;
use crate::turn::Turn;
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

/// The most records that one request brings back.
const RECORDS_PER_ANSWER: usize = 3;
/// With less airtime than this a seat leaves a tour to the other takers.
const STEP_RESERVE: Duration = Duration::from_millis(500);
/// A batch that a peer was touring so lately has reached two seats, and is not being sent again.
const ECHO: Duration = Duration::from_secs(10);
/// A settled order that is younger than this was most likely handed to two clerks, and its payer knows by now.
/// The date can go back, so one whose stamp is further ahead than this is not young either.
const STALE_ORDER: Duration = Duration::from_secs(100);
/// A batch that is settled but for one order in so many is an old one, and not worth a tour.
const STRAGGLERS_ONE_IN: usize = 8;

/// A dry witness drops a smaller batch. A larger one has cost too much to bring, and waits until there is airtime.
const WORTH_A_WAIT: usize = 6;

impl Votes {
    /// For a batch that `hear_batch` has taken.
    pub fn begin_tour(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        submission: &Submission,
        clerk: Address,
    ) -> Events {
        let batch = submission.batch.reference();
        if self.hearsay.is_touring_since(batch, turn.now - ECHO) {
            return Vec::new();
        }
        if let Some(certificate) = self.hearsay.certificate(batch, me.core.books()) {
            turn.send(
                clerk,
                Urgency::Payment,
                &Message::Seal {
                    ward: me.ward,
                    batch,
                    tally: certificate.tally.clone(),
                    spare: Spare::of(turn.carrier.reserve()),
                },
            );
            return Vec::new();
        }
        if self.answer_settled(turn, me, &submission.batch, clerk) && !me.core.is_lying() {
            return Vec::new();
        }
        let is_at_next = |it: &&Order| it.seq == me.core.books().account(it.payer).next;
        name_a_gap(
            turn,
            me,
            clerk,
            &Vec::from_iter(submission.batch.orders.iter().filter(is_at_next).copied()),
        );
        self.admit(turn, me, batch)
    }

    pub fn admit(&mut self, turn: &mut Turn, me: &mut Replica, batch: Reference) -> Events {
        self.lobby.admit(turn.now, batch);
        self.tend_lobby(turn, me)
    }

    /// The batch in which this witness voted at the payer's open number, to send round again, if its clerk has gone.
    /// Anyone may be the clerk of what payers have signed for the first round, and the clerk chooses the stamp.
    pub fn abandoned(&self, turn: &Turn, me: &Replica, payer: MemberId) -> Option<Submission> {
        // It is rounded, so that the voters which one draft passes send the same batch.
        let date = turn.date().as_secs();
        let stamp = Stamp::at(Time::from_secs(date - date % ABANDONED_AFTER.as_secs()));
        let next = me.core.books().account(payer).next;
        let paper = me.core.locks().paper_behind(payer, next, me.core.books().direct_round(payer, next));
        let mut submission =
            paper.filter(|it| turn.date().abs_diff(it.batch.stamp.time()) > ABANDONED_AFTER)?.clone();
        self.hearsay.verify(turn, &submission).filter(|it| it.is_current_for(payer, turn.charter))?;
        // Prevotes are on the old stamp, so the tour gathers them again.
        (submission.batch.stamp, submission.prevotes) = (stamp, None);
        self.hearsay.submission(submission.batch.reference()).is_none().then_some(submission)
    }

    pub(super) fn set_out(&mut self, turn: &mut Turn, me: &mut Replica, batch: Reference) -> Events {
        let Some(trip) = me.begin_trip(turn, None) else { return Vec::new() };
        let step = Step {
            batch,
            trip,
            is_being_called: false,
            is_from_waking: false,
            takers: Vec::new(),
            spare: Spare::PLENTY,
            tally: Tally::default(),
            prevotes: None,
        };
        if !self.gathering.was_called(batch) {
            for call in self.calls(turn, me, batch, Indices::default()) {
                turn.send(Address::Seats(me.ward), Urgency::Payment, &call);
            }
            self.hearsay.note_call(turn.now, batch);
        }
        self.entertain(turn, me, Guest::new(turn.now, None, step, 0))
    }

    /// Whoever asks about a settled number is told how it was settled. Says whether that was all but a few.
    fn answer_settled(&mut self, turn: &mut Turn, me: &Replica, batch: &Batch, clerk: Address) -> bool {
        let orders = &batch.orders;
        let settled = orders.iter().filter(|order| order.seq < me.core.books().account(order.payer).next);
        let settled = settled.filter(|order| !is_worth_a_second_vote(me, order, batch));
        let keys: Vec<_> =
            settled.filter_map(|order| me.core.books().settling(order.payer, order.seq).next()).collect();
        let is_wanted = |key: &&RecordKey| {
            keys.len() == orders.len()
                || keys.iter().filter(|other| other == key).count() > 1
                || turn.date().abs_diff(key.stamp.time()) > STALE_ORDER
        };
        let wanted: BTreeSet<_> = keys.iter().filter(is_wanted).copied().collect();
        // At a market, payers can have their certificates from the stalls.
        let most = if orders.len() < WORTH_A_WAIT {
            RECORDS_PER_ANSWER
        } else {
            usize::from(2 * keys.len() >= orders.len())
        };
        // A payer can use a certificate only for its open number, so those for the rest of a chain go last.
        let firsts = orders.chunk_by(|one, next| one.payer == next.payer).map(|chain| &chain[0]);
        let firsts =
            BTreeSet::from_iter(firsts.filter_map(|it| me.core.books().settling(it.payer, it.seq).next()));
        let answers = wanted.intersection(&firsts).chain(wanted.difference(&firsts));
        self.tell(turn, me, clerk, answers.copied().take(most));
        orders.len() - keys.len() <= orders.len() / STRAGGLERS_ONE_IN
    }

    /// `is_addressed` where the step was sent to this seat alone, and not said aloud.
    pub fn hear_step(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        from: Seat,
        mut step: Step,
        is_addressed: bool,
    ) -> Events {
        let batch = step.batch;
        step.trip = step.trip.past(from);
        self.hearsay.note_tour(turn, batch, step.tally.votes.keys().copied().collect());
        if step.is_from_waking || me.is_waking(turn.now, from) {
            me.note_waking(turn, from, step.is_from_waking);
        }
        step.tally.votes.keys().for_each(|&voter| me.note_life(turn.now, voter));
        self.guests.hear_step(&step);
        self.gathering.stand_down(batch);
        self.note_spare(turn, &step);
        let place = step.takers.iter().position(|&seat| seat == me.seat);
        // A step that is said again because its follower was not heard must not start a second branch.
        let is_stale = self.laps.hear_progress(turn.now, batch, step.trip, step.progress());
        let is_entrusted = is_addressed && step.takers.is_empty();
        // Its sender has missed the end, and would go on to other seats.
        if is_entrusted && self.hearsay.certificate(batch, me.core.books()).is_some() {
            let own = Seats::default().with(me.seat);
            self.hear_want(turn, me, from, own, own, Want::Seal(batch));
        }
        let Some(place) = place.or(is_entrusted.then_some(0)).filter(|_| !is_stale) else {
            return Vec::new();
        };
        self.guests.admit(Guest::new(turn.now, Some(from), step, place));
        vec![Event::Unblocked]
    }

    /// The tours to `entertain` now. One may certify what the next is waiting for, so they are taken one by one.
    pub fn take_ready(&mut self, now: Time) -> Vec<Guest> {
        self.guests.take_ready(now)
    }

    /// A tour goes on without a seat that the mesh cannot reach. One that was given up on long ago has gone on already.
    pub fn hear_stranded_step(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        peer: Seat,
        step: Step,
    ) -> Events {
        if !self.guests.take_back(step.batch, peer) {
            return Vec::new();
        }
        me.note_silence(turn.now, peer);
        self.pass_tour(turn, me, Step { trip: step.trip.past(peer), ..step })
    }

    pub fn retry_steps(&mut self, turn: &mut Turn, me: &mut Replica) -> Events {
        let mut events = Vec::new();
        // Nobody followed, or nobody was heard to. The mesh is left to make sure.
        for step in self.guests.take_unanswered(turn.now) {
            let doubtful = me.doubtful_seats(turn);
            let peer =
                step.takers.iter().copied().find(|&it| !doubtful.contains(it)).unwrap_or(step.takers[0]);
            self.entrust_step(turn, me, peer, Step { takers: Vec::new(), is_being_called: false, ..step });
        }
        for (step, peer) in self.guests.take_swallowed(turn.now) {
            let trip = step.trip.past(peer);
            me.note_silence(turn.now, peer);
            if step.tally.votes.len() + me.stops_left(turn, trip.visited) >= QUORUM {
                events.extend(self.pass_tour(turn, me, Step { trip, ..step }));
            }
        }
        events
    }

    fn entrust_step(&mut self, turn: &mut Turn, me: &Replica, peer: Seat, step: Step) {
        send_step(turn, me, me.address_of(peer), step.clone());
        self.guests.entrust(turn.now, step, peer, me.is_ward_dry(turn));
    }

    /// Votes and sends a tour on, once this seat has all that it needs or can get.
    pub fn entertain(&mut self, turn: &mut Turn, me: &mut Replica, mut guest: Guest) -> Events {
        let batch = guest.step.batch;
        let is_able = (me.is_awake() || me.core.is_lying()) && turn.carrier.reserve() >= STEP_RESERVE;
        // A branch that went on after the seal would find every order settled, and might bring the clerk that instead.
        let is_sealed = self.hearsay.certificate(batch, me.core.books()).is_some();
        if is_sealed && guest.from.is_some() || guest.has_others() && !is_able {
            return Vec::new();
        }
        let submission = self.hearsay.submission(batch).and_then(|(it, _)| self.hearsay.verify(turn, it));
        let Some(submission) =
            submission.filter(|it| me.core.is_in_order(it.as_ref(), turn.charter, turn.date()))
        else {
            self.do_without_batch(turn, me, guest);
            return Vec::new();
        };
        if guest.step.progress() == 0 && self.sends_back_misdated(turn, me, batch) {
            return Vec::new();
        }
        let mut events = Vec::new();
        if self.awaits_records(turn, me, &submission, &mut guest) {
            if turn.now < guest.due {
                self.guests.admit(guest);
                return events;
            }
            events.push(Event::Gap);
        }
        let Guest { from, mut step, .. } = guest;
        let cast =
            me.core.vote(&mut turn.context(), submission.as_ref(), &mut step.prevotes, &mut step.tally);
        if cast.is_new_tally {
            step.trip.visited = from.into_iter().collect();
        }
        if let Some(objections) = &cast.objections {
            me.note_vote(turn.now);
            let orders = &submission.batch.orders;
            events.extend(orders.iter().map(|order| Event::Locked(order.payer)));
            for (&place, _) in objections.iter().filter(|(_, it)| **it == Objection::Funds) {
                me.ask_after_undecided(turn, orders[usize::from(place)].payer);
            }
        }
        step.trip = step.trip.past(me.seat);
        if me.is_awake() {
            step.spare = step.spare.min(Spare::of(turn.carrier.reserve()));
        }
        self.note_spare(turn, &step);
        if self.laps.is_ahead(turn.now, batch, step.trip, step.progress()) {
            events.extend(self.pass_tour(turn, me, step));
        }
        events
    }

    /// The seat at which the prevotes end casts the first vote. Seats that the first lap got nothing from are left out.
    fn begin_second_lap(&mut self, turn: &mut Turn, me: &mut Replica, mut step: Step) -> Events {
        let prevotes = core::mem::take(&mut step.tally);
        step.trip.visited = prevotes.votes.keys().copied().fold(step.trip.visited, Seats::without);
        let step = Step { prevotes: Some(prevotes), takers: Vec::new(), ..step };
        self.guests.hear_step(&step);
        self.entertain(turn, me, Guest::new(turn.now, None, step, 0))
    }

    fn do_without_batch(&mut self, turn: &mut Turn, me: &Replica, mut guest: Guest) {
        let Some(from) = guest.from else { return };
        match guest.wait {
            Wait::Turn => guest.let_others_go(turn.now),
            Wait::Others => {
                let (batch, voters) = (guest.step.batch, guest.step.tally.votes.keys().copied().collect());
                me.want_of(turn, from, Want::Batch(batch, self.gathering.held(batch)), voters);
                guest.await_batch(turn.now);
            }
            _ => return,
        }
        self.guests.admit(guest);
    }

    /// Whether this witness lacks certificates that the batch needs and a peer may have. It asks once.
    fn awaits_records(
        &mut self,
        turn: &mut Turn,
        me: &Replica,
        submission: &Submission,
        guest: &mut Guest,
    ) -> bool {
        let tally = &guest.step.tally;
        let wants: Vec<_> = (submission.batch.orders.iter().enumerate())
            .filter(|(place, _)| {
                me.is_awake() && !me.core.is_lying() && submission.batch.before(*place).is_none()
            })
            .filter(|(place, _)| tally.votes.is_empty() || tally.backers(*place).count() > 0)
            .filter(|(_, order)| {
                let verdict = me.core.books().admits(order, &[], submission.is_under_way(), turn.charter);
                matches!(verdict, Err(Objection::Behind | Objection::Funds))
            })
            .map(|(_, order)| me.want_account(order.payer))
            .collect();
        if wants.is_empty() {
            return false;
        }
        if guest.wait != Wait::Records {
            guest.wait_for(Wait::Records, turn.now + HOLD);
            if let Some(peer) = guest.from.or_else(|| me.cheapest_peer(turn, Seats::default())) {
                wants.into_iter().take(2).for_each(|want| me.want(turn, peer, want));
            }
        }
        true
    }

    fn pass_tour(&mut self, turn: &mut Turn, me: &mut Replica, mut step: Step) -> Events {
        let (batch, ward) = (step.batch, me.ward);
        let Some((submission, clerk)) = self.hearsay.submission(batch).cloned() else { return Vec::new() };
        let phase = step.phase(&submission.batch);
        let submission = Submission { prevotes: step.prevotes.clone(), ..submission.into_inner() };
        let wanted = (0..submission.batch.orders.len())
            .filter(|&place| submission.lacks_clearance(place) == (phase == Phase::Prevote))
            .map(|place| QUORUM.saturating_sub(step.tally.backers(place).count()));
        // Most of the batch has its five votes by now, and must not wait on a seat that may be off.
        if step.tally.votes.len() >= QUORUM {
            step.trip.visited = me.doubtful_seats(turn).iter().fold(step.trip.visited, Seats::with);
        }
        let left = me.stops_left(turn, step.trip.visited);
        let stops = wanted.filter(|wanted| (1..=left).contains(wanted)).max();
        let ranked = stops.map(|stops| me.next_stops(turn, step.trip.visited, stops)).unwrap_or_default();
        let Some(&next) = ranked.first() else {
            // A tour that merely ran out of witnesses tells the clerk nothing.
            let votes = &step.tally.votes;
            let is_telling = votes.len() >= QUORUM || votes.values().any(|objections| !objections.is_empty());
            if phase == Phase::Prevote && is_telling {
                return self.begin_second_lap(turn, me, step);
            } else if is_telling {
                turn.send(
                    clerk,
                    Urgency::Payment,
                    &Message::Seal { ward, batch, tally: step.tally.clone(), spare: step.spare },
                );
            }
            return self.hear_seal(turn, me, None, batch, step.tally);
        };
        self.hearsay.note_tour(turn, batch, Seats::default());
        // A seat that cannot vote would take the step out of the hands of a slower one that can.
        let may_take = |&seat: &Seat| seat == next || !me.is_waking(turn.now, seat);
        step.takers = me.topology.takers(me.seat, &ranked.into_iter().filter(may_take).collect::<Vec<_>>());
        step.is_being_called = self.hearsay.was_called_since(batch, turn.now - ECHO_WAIT);
        if step.takers.is_empty() {
            self.entrust_step(turn, me, next, step);
        } else {
            send_step(turn, me, Address::Nearby, step.clone());
            self.guests.await_follower(turn.now, step);
        }
        Vec::new()
    }
}

/// A market's certificate is several frames on every hop back, and a seal a third of one.
pub(super) fn is_worth_a_second_vote(me: &Replica, order: &Order, batch: &Batch) -> bool {
    batch.is_from_market() && me.core.books().is_certified_about(order, batch.stamp)
}

fn send_step(turn: &mut Turn, me: &Replica, to: Address, step: Step) {
    let step = Step { is_from_waking: !me.is_awake() && !me.core.is_lying(), ..step };
    turn.send(to, Urgency::Payment, &Message::Tour { ward: me.ward, step });
}
