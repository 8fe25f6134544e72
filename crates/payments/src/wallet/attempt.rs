//! Getting the open number settled: try the signed order, mend what the witnesses object to, and open
//! further rounds if they are locked on something else or the member wants the payment released.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, SEATS, Urgency};
use harrow_ledger::wallet::{Need, Payer, Step};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Heard;
use super::bustle::Bustle;
use super::clerk::{Assurance, Handover};
use super::purse::Purse;
use crate::message::Message;
use crate::papers::{Order, Reports, Submission};
use crate::rules::Objection;
use crate::turn::{Backoff, Turn, rest_after};

/// A clerk that has missed so many turns to say that a batch is in hand has gone.
const ASSURANCES_MISSED: f32 = 1.5;
/// A clerk's word is taken for this long. After that it is taken only while the ward is seen to be slow.
const TRUST: Duration = Duration::from_secs(300);
/// And never for longer than this, which is twice what a true clerk keeps a batch for: a cheat can make a ward seem slow.
const TRUST_MAX: Duration = Duration::from_secs(3600);
/// Before an order is tried again in a market, the payee and the clerk are asked so often what became of it,
const QUESTIONS: u32 = 3;
/// or so often if it is known to be settled, since the ward's answer costs the relays as much as three batches' seals,
const SETTLED_QUESTIONS: u32 = 9;
/// and have this long to answer.
const ANSWER_WAIT: Duration = Duration::from_secs(3);
/// The same for the ward, which answers only if the number is settled.
const WARD_QUESTIONS: u32 = 2;
const WARD_WAIT: Duration = Duration::from_secs(90);
/// Later tries are made at the multiples of this, so that all who are waiting for a ward share a batch.
const RETRY_GRID: Backoff = Backoff::secs(8, 256);
const RETRY_SPREAD: Duration = Duration::from_secs(6);
const SLOW_ANSWER_WAIT: Duration = Duration::from_secs(600);
/// From an objection to the next try, which leaves time for the cure to arrive first.
const OBJECTION_WAIT: Backoff = Backoff::secs(2, 120);
/// The same among queueing relays, once the ward has named a certificate that it lacks. That travels as a text does, and
/// the tries of a few payers would leave it no airtime.
const GAP_WAIT: Backoff = Backoff::secs(240, 7200);
const REPORTS_WAIT: Backoff = Backoff::secs(40, 240);
/// An unanswered ballot is most likely waiting for its tour, and an inquiry costs the ward as much as that tour. So it is
/// sent again so many times before the reports are asked for anew.
const BALLOT_TRIES: u32 = 3;
/// Each round that is given up adds this to the wait before the next. So a rival device or a lying witness would need
/// over a year to make a running handset use up its key's rounds.
const ROUND_WAIT: Duration = Duration::from_secs(5);
/// Stands in for the wait while the order is still being handed to a clerk.
const HANDOVER_WAIT: Duration = Duration::from_secs(3000);
/// A try that is this many after the first does not rely on other clerks, now and then.
const WARY_FROM_TRY: u32 = 3;
const WARY_CHANCE: f64 = 0.05;
/// Clocks differ, so a batch stamped this long before a try began may still be that try's.
const STAMP_SLACK: Duration = Duration::from_secs(15);

pub struct Attempt {
    due: Time,
    /// A claim that nothing waits for is put off until then.
    rests_until: Option<Time>,
    tries: u32,
    /// When the latest try began. `None` once the witnesses have answered it.
    began: Option<Time>,
    /// How often those nearby have been asked about it since it was last heard of.
    questions: u32,
    ward_questions: u32,
    /// Whether the latest try went to a clerk at a market.
    is_entrusted: bool,
    /// When the ward was last seen to be silent, which excuses a clerk.
    stalled_at: Time,
    /// When it last answered, or else was first asked.
    answered_at: Time,
    objections: u32,
    /// How often in a row it has had such a wait, and when the last ends.
    gap_waits: (u32, Time),
    /// How often the number was said to be settled. Only an order that goes alone is told how.
    told_settled: u32,
    /// One that has had no answer, and the last try at which it is sent again as it is.
    ballot: Option<(Submission, u32)>,
}

impl Attempt {
    pub fn new(now: Time) -> Self {
        Self {
            due: now,
            rests_until: None,
            tries: 0,
            began: None,
            questions: 0,
            ward_questions: 0,
            is_entrusted: false,
            stalled_at: now,
            answered_at: now,
            objections: 0,
            gap_waits: (0, Time::ZERO),
            told_settled: 0,
            ballot: None,
        }
    }

    pub fn due(&self) -> Time {
        self.rests_until.unwrap_or(self.due).max(self.gap_waits.1)
    }

    /// The payees have been asked for a certificate that the ward lacks.
    pub fn await_missing_record(&mut self, turn: &mut Turn) {
        let (waits, _) = self.gap_waits;
        self.gap_waits = match turn.is_queueing() || turn.is_any_jam_on() {
            true => (waits + 1, turn.after_about(GAP_WAIT.after(waits))),
            false => (0, Time::ZERO),
        };
    }

    /// Whatever has held the order back has spaced its tries enough.
    pub fn resume(&mut self, now: Time) {
        self.due = self.due.min(now);
    }

    pub fn is_repeated(&self) -> bool {
        self.tries > 1
    }

    /// Whether the order went into a market's batch, and no objection to it has been heard.
    pub fn is_entrusted(&self) -> bool {
        self.is_entrusted && self.began.is_some()
    }

    /// An order that went in a market's batch and seems lost has most likely been certified unheard, or soon will be.
    /// To order again costs many times what it does to ask. Says whether there was still anyone to ask.
    fn inquire(&mut self, turn: &mut Turn, order: &Order, is_walking: bool, bustle: &Bustle) -> bool {
        let is_thronged = bustle.is_thronged(turn);
        // What a device has forgotten paying at a market, the stalls can tell it.
        let may_be_settled = self.began.is_some() || self.told_settled > 0 || is_walking && self.tries == 0;
        if !may_be_settled {
            return false;
        } else if is_thronged
            && self.questions < if self.told_settled > 0 { SETTLED_QUESTIONS } else { QUESTIONS }
        {
            ask_nearby(turn, order);
            self.questions += 1;
            self.due = turn.after_about(ANSWER_WAIT * self.questions + bustle.receipt_spread(turn.now) / 5);
            return true;
        }
        let has_left_market = self.is_entrusted && !is_thronged && !order.is_claim();
        if self.ward_questions >= if has_left_market { 1 } else { WARD_QUESTIONS }
            || !has_left_market && (self.told_settled == 0 || !is_thronged)
        {
            return false;
        }
        let ward = turn.charter.member(order.payer).ward;
        turn.send(
            Address::Ward(ward),
            Urgency::Payment,
            &Message::Missed { payer: order.payer, seq: order.seq },
        );
        self.ward_questions += 1;
        self.due = turn.after_about(if has_left_market {
            WARD_WAIT / 2
        } else {
            turn.allow_for_queues(WARD_WAIT) * self.ward_questions
        });
        true
    }

    fn wait(&self, backoff: Backoff) -> Duration {
        backoff.after(self.tries.saturating_sub(1))
    }
}

fn pause_after(setbacks: u32, payer: &Payer) -> Duration {
    let rounds = payer.proposer().map_or(0, |it| it.rounds_given_up);
    OBJECTION_WAIT.after(setbacks).max(ROUND_WAIT * rounds)
}

/// A certificate that was called out and missed can be had from its clerk or its payee, at no cost to the relays.
pub fn ask_nearby(turn: &mut Turn, order: &Order) {
    turn.send(Address::Nearby, Urgency::Payment, &Message::Missed { payer: order.payer, seq: order.seq });
}

impl Purse {
    pub(super) fn is_deadlocked(&self) -> bool {
        self.payer.proposer().is_some_and(|it| it.is_deadlocked)
    }

    pub(super) fn tend_attempt(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let first_round = match self.payer.poll_need() {
            Some(Need::Certify(order)) => Some(order),
            Some(Need::Unlock) => None,
            None => return self.attempt = None,
        };
        let (is_walking, gathers_until) = (self.is_walking(), self.gathers_until(turn, bustle));
        let may_rest = self.is_claim_unhurried(turn, bustle);
        let attempt = self.attempt.get_or_insert(Attempt::new(turn.now.max(self.listens_until)));
        attempt.rests_until.take_if(|_| !may_rest);
        if turn.now < attempt.due() {
            return;
        }
        if may_rest && attempt.began.is_some() {
            let has_rested = attempt.rests_until.is_some();
            let until = self.rest_claim(turn, bustle, has_rested);
            self.attempt.iter_mut().for_each(|it| it.rests_until = until);
        } else {
            attempt.rests_until = None;
        }
        let Some(attempt) = self.attempt.as_mut().filter(|it| it.rests_until.is_none()) else { return };
        if first_round.is_some_and(|order| attempt.inquire(turn, &order, is_walking, bustle)) {
            return;
        }
        (attempt.tries, attempt.began) = (attempt.tries + 1, Some(turn.now));
        (attempt.questions, attempt.ward_questions, attempt.is_entrusted) = (0, 0, false);
        let Attempt { tries, objections, told_settled, .. } = *attempt;
        attempt.ballot.take_if(|(_, last_try)| tries > *last_try);
        if first_round.is_none() && attempt.ballot.is_none() {
            return self.open_round(turn);
        }
        attempt.due = turn.now + HANDOVER_WAIT;
        if let Some((ballot, _)) = &attempt.ballot {
            return self.handover = Some(Handover::Ballot(ballot.clone()));
        }
        if tries > 1 {
            self.prove_funds(turn);
        }
        self.sign_ahead(turn);
        let lane = bustle.lane(self.ward);
        let is_owed_haste = tries == 1 && is_walking || tries == 2 && objections == 1 || told_settled > 1;
        let is_wary = tries > WARY_FROM_TRY
            && !lane.is_silent(turn.now)
            && !turn.is_queueing()
            && turn.dice.random_bool(WARY_CHANCE);
        let is_alone = is_wary || is_owed_haste && !bustle.is_thronged(turn) && gathers_until.is_none();
        self.hand_over(turn, is_alone, tries == 1, gathers_until);
    }

    /// Chains on any payments that have been keyed in since the order went to a clerk, so that they catch the same batch.
    pub(super) fn lengthen_order(&mut self, turn: &mut Turn) {
        let before = self.payer.account().ahead.len();
        if self.attempt.is_some() && !self.payer.is_unlocking() && self.handover.is_none() {
            self.sign_ahead(turn);
            if self.payer.account().ahead.len() > before {
                self.hand_over(turn, false, true, None);
            }
        }
    }

    /// Since the first payment in line was keyed in.
    fn waited(&self, now: Time) -> Duration {
        self.payer.payments().first_in_line().map_or(Duration::ZERO, |(_, keyed)| now.since(keyed.keyed_at))
    }

    fn hand_over(&mut self, turn: &Turn, is_alone: bool, is_first_try: bool, gathers_until: Option<Time>) {
        let Some(order) = self.payer.offer(turn.charter) else { return };
        let waited = self.waited(turn.now);
        let for_claim = self.appointment.filter(|it| it.offer_at <= turn.now && order.order.is_claim());
        let shared_until = gathers_until.or(for_claim.map(|it| it.leaves_at)).filter(|&at| turn.now < at);
        self.handover = Some(Handover::Order { order, is_alone, is_first_try, waited, shared_until });
    }

    /// The order is not tried again for as long as its clerk is seeing to it.
    pub(super) fn hear_assurance(&mut self, turn: &mut Turn, assurance: &Assurance, bustle: &Bustle) {
        let Some(attempt) = &mut self.attempt else { return };
        let Some(began) = attempt.began else { return };
        if bustle.may_have_queue(turn, self.ward) {
            attempt.stalled_at = turn.now;
        }
        let trusted_until = (began.max(attempt.stalled_at) + TRUST).min(began + TRUST_MAX);
        if assurance.is_hearsay && turn.now > trusted_until {
            return;
        }
        let missed = if assurance.is_hearsay { ASSURANCES_MISSED } else { 1.0 };
        let grid_s = turn.allow_for_queues(attempt.wait(RETRY_GRID)).min(SLOW_ANSWER_WAIT).as_secs();
        // At a market a try costs only a place in a batch.
        let rest = if bustle.is_thronged(turn) {
            Duration::ZERO
        } else {
            rest_after(began.since(attempt.answered_at))
        };
        let earliest = (assurance.at + bustle.assurance_gap(turn, began).mul_f32(missed)).max(began + rest);
        let on_grid = turn.carrier.date(earliest).as_secs().next_multiple_of(grid_s) + 1;
        attempt.due = turn.reading_at(Time::from_secs(on_grid)) + RETRY_SPREAD.mul_f32(turn.dice.random());
        attempt.questions = 0;
        attempt.is_entrusted |= assurance.is_hearsay && bustle.is_thronged(turn);
    }

    /// A batch came back in which the member's order did not get five votes.
    pub(super) fn hear_refusal(&mut self, turn: &mut Turn, heard: &Heard, place: usize) {
        let Some(attempt) = &mut self.attempt else { return };
        let is_ballot = attempt.ballot.as_ref().is_some_and(|(it, _)| it.batch == heard.certificate.batch);
        let is_current = attempt.began.is_some_and(|began| {
            is_ballot || turn.carrier.date(began) - STAMP_SLACK <= heard.certificate.batch.stamp.time()
        });
        let objections: Vec<_> = heard.certificate.tally.objections_to(place).collect();
        let Some(votes) = (is_current && !objections.is_empty()).then(|| heard.verify(turn)).flatten() else {
            return;
        };
        self.payer.hear_objections(votes, turn.charter);
        attempt.due = turn.after_about(pause_after(attempt.objections, &self.payer));
        (attempt.began, attempt.objections) = (None, attempt.objections + 1);
        (attempt.answered_at, attempt.ballot) = (turn.now, None);
        // A chained order shares the objection to the one before it, which another batch may have settled.
        let is_settled =
            objections.contains(&Objection::Settled) && heard.certificate.batch.before(place).is_none();
        attempt.told_settled += u32::from(is_settled);

        let is_repeated = attempt.objections > 1;
        if is_settled && (is_repeated || self.payer.lacks_epoch()) {
            self.catch_up(turn.now);
        }
        let votes = heard.certificate.tally.votes.iter();
        let doubters =
            votes.filter(|(_, objections)| objections.get(&(place as u8)) == Some(&Objection::Funds));
        if let Some((&seat, _)) = doubters.choose(turn.dice) {
            self.evidence.doubt(turn, &self.till, self.ward, turn.charter.ward(self.ward).seats[seat]);
            self.prove_funds(turn);
        }
        // The first time, the witnesses will have asked each other, and every payer of the batch has the same to show.
        if objections.contains(&Objection::Behind) && is_repeated {
            self.show_last(turn, Address::Ward(self.ward), Urgency::Payment);
        }
    }

    fn open_round(&mut self, turn: &mut Turn) {
        let Some(attempt) = &mut self.attempt else { return };
        let Some(opening) = self.payer.open_round(&mut turn.context()) else { return };
        let seats = turn.charter.ward(self.ward).seats;
        if let Some(reports) = self.payer.proposer().and_then(|it| it.cause.clone()) {
            let cause = Message::Reported { reports };
            seats.iter().for_each(|&relay| turn.send(Address::Relay(relay), Urgency::Payment, &cause));
        }
        let wait = turn.allow_for_queues(attempt.wait(REPORTS_WAIT)).min(SLOW_ANSWER_WAIT);
        attempt.due = turn.after_about(wait.max(rest_after(turn.now.since(attempt.answered_at))));
        let tries = attempt.tries;
        let any_seat = seats[turn.dice.random_range(0..SEATS)];
        let to = if tries % 2 == 1 { Address::Ward(self.ward) } else { Address::Relay(any_seat) };
        // Witnesses that missed the number before cannot report on this one.
        if tries % 3 == 0 {
            self.show_last(turn, to, Urgency::Payment);
            self.catch_up(turn.now);
        }
        turn.send(to, Urgency::Payment, &Message::Open { opening });
    }

    pub(super) fn hear_reports(&mut self, turn: &mut Turn, reports: &Reports) {
        if let Some(step) = self.payer.hear_reports(&turn.context(), reports) {
            self.take_step(turn, step);
        }
    }

    /// Says whether the paper was one that this purse was waiting for.
    pub(super) fn hear_paper(&mut self, turn: &mut Turn, paper: &Submission) -> bool {
        let Some(step) = self.payer.hear_paper(&turn.context(), paper) else { return false };
        self.take_step(turn, step);
        true
    }

    fn take_step(&mut self, turn: &mut Turn, step: Step) {
        let (Some(wish), Some(attempt)) = (self.payer.wish(), &mut self.attempt) else { return };
        match step {
            Step::Wait => {}
            Step::Reopen => attempt.due = turn.after_about(pause_after(attempt.tries, &self.payer)),
            Step::Fetch(votes) => {
                for (round, seats) in votes {
                    let Some(seat) = seats.iter().choose(turn.dice) else { continue };
                    let to = Address::Relay(turn.charter.ward(self.ward).seats[seat]);
                    turn.send(
                        to,
                        Urgency::Payment,
                        &Message::WantPaper { payer: wish.payer, seq: wish.seq, round },
                    );
                }
            }
            Step::Submit(submission) => {
                (attempt.began, attempt.answered_at) = (Some(turn.now), turn.now);
                if submission.batch.orders[0] != wish {
                    self.finishing = Some(submission.batch.orders[0]);
                }
                attempt.ballot = Some((submission.clone(), attempt.tries + BALLOT_TRIES));
                self.handover = Some(Handover::Ballot(submission));
            }
        }
    }
}
