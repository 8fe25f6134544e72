//! Getting the open number settled: hand the signed order to an aggregator, mend what the witnesses object to, and
//! open further rounds if they are locked on something else or the member wants the payment released.
//!
//! While an aggregator's lease runs, the payer does nothing. After that it first asks what became of the order,
//! which costs little, and then hands it over again to go in a later batch.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Channel, Class, SEATS};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Heard;
use super::aggregator::Handover;
use super::pacing::Pacing;
use super::proposer::{Proposer, Step};
use super::purse::Purse;
use crate::message::{Message, Subject};
use crate::papers::{Order, Reports, Stamp, Submission};
use crate::params::{ASK_NEARBY, REORDER};
use crate::rules::Objection;
use crate::turn::Turn;

/// How often the stalls are asked for a certificate that may have been missed, and for one that is known to exist.
const ASKS_IN_DOUBT: u32 = 2;
const ASKS_WHEN_SURE: u32 = 4;
/// From this try on, an order now and then goes alone, so that no cheating aggregator can hold it for ever.
const WARY_FROM_TRY: u32 = 4;
const WARY_CHANCE: f64 = 0.05;
/// After this long it always does, unless the relays are busy enough to explain the delay.
const TRUST_MAX: Duration = Duration::from_secs(1200);
const EXCUSING_CONGESTION: f32 = 0.5;
/// A handset that has just started takes this long to find out whether it is at a market.
const BEARINGS_WAIT: Duration = Duration::from_secs(40);
/// However often it is renewed, another handset's lease ends this long after the try began.
const RENEWALS_MAX: Duration = Duration::from_secs(3000);
const STUCK_AFTER: Duration = Duration::from_secs(60);
/// Clocks differ, so a batch stamped this long before a try began may still be that try's.
const STAMP_SLACK: Duration = Duration::from_secs(20);

pub struct Attempt {
    since: Time,
    tried_at: Time,
    due: Time,
    tries: u32,
    /// The date on which the latest try began. `None` once the witnesses have answered it.
    began: Option<Time>,
    /// Whether the order may have been certified unheard, and who has been asked about that since.
    may_be_settled: bool,
    asks_nearby: u32,
    /// Whether the latest try went to an aggregator at a market.
    was_at_market: bool,
    is_told_settled: bool,
    objections: u32,
    is_unlocking: bool,
    proposer: Option<Proposer>,
}

impl Attempt {
    fn new(now: Time, is_unlocking: bool) -> Self {
        Self {
            since: now,
            tried_at: now,
            due: now,
            tries: 0,
            began: None,
            may_be_settled: false,
            asks_nearby: 0,
            was_at_market: false,
            is_told_settled: false,
            objections: 0,
            is_unlocking,
            proposer: None,
        }
    }

    pub fn unlocking(now: Time) -> Self {
        Self::new(now, true)
    }

    /// For the rest of a chain, whose first order has been certified without it.
    pub fn following(now: Time, earlier: Option<Self>) -> Self {
        let under_way = earlier.filter(|it| !it.is_unlocking && it.began.is_some());
        under_way.map_or(Self::new(now, false), |it| Self { asks_nearby: 0, ..it })
    }

    pub fn due(&self) -> Time {
        self.due
    }

    pub fn is_repeated(&self) -> bool {
        self.tries > 1
    }

    /// At a market an order waits for company, and anywhere else a long wait means that something is wrong.
    pub fn is_stuck(&self, now: Time) -> bool {
        self.is_repeated() || !self.was_at_market && now.since(self.since) > STUCK_AFTER
    }

    pub fn is_unlocking(&self) -> bool {
        self.is_unlocking
    }

    /// Whether it has asked the stalls for its certificate. The aggregator's own announcement is heard on any channel.
    pub fn awaits_broadcast(&self) -> bool {
        self.may_be_settled && !self.is_unlocking && self.asks_nearby > 0
    }

    /// The payee has heard the certificate. If no later copy comes, the payer asks for it.
    pub fn expect_announcement(&mut self, turn: &mut Turn) {
        if self.may_be_settled && !self.is_unlocking {
            (self.due, self.asks_nearby) = (self.due.min(turn.after_about(ASK_NEARBY.after(1))), 0);
        }
    }

    /// Says whether there was still anyone to ask.
    fn inquire(&mut self, turn: &mut Turn, order: &Order) -> bool {
        if !self.may_be_settled || self.is_unlocking {
            return false;
        }
        if turn.carrier.is_at_market()
            && self.asks_nearby < if self.is_told_settled { ASKS_WHEN_SURE } else { ASKS_IN_DOUBT }
        {
            ask_nearby(turn, order);
            (self.asks_nearby, self.due) =
                (self.asks_nearby + 1, turn.after_about(ASK_NEARBY.after(self.asks_nearby)));
            return true;
        }
        // A payer who has left the market would not have heard the certificate announced.
        let has_left = self.was_at_market && !turn.carrier.is_at_market();
        if core::mem::take(&mut self.is_told_settled) || has_left {
            let to = Address::Ward(turn.charter.member(order.payer).ward);
            // The answer is a whole batch's certificate, and the payee most likely has that already.
            let class = Class::Standard;
            turn.send(to, class, &Message::Missed { payer: order.payer, seq: order.seq });
            (self.was_at_market, self.due) =
                (false, turn.overdue_at(to, class, self.tries.saturating_sub(1)));
            return true;
        }
        false
    }
}

/// A certificate that was announced and missed can be had from its payee, at no cost to the relays.
fn ask_nearby(turn: &mut Turn, order: &Order) {
    let message = Message::Missed { payer: order.payer, seq: order.seq };
    turn.send(Address::Broadcast(Channel::Trade), Class::Bulk, &message);
}

impl Purse {
    pub(super) fn tend_attempt(&mut self, turn: &mut Turn, pacing: &Pacing) {
        let Some(order) = self.account.signed else { return };
        let must_unlock =
            self.account.round > 0 || self.wish() != Some(order) || self.account.must_read_first;
        let attempt = self.attempt.get_or_insert(Attempt::new(turn.now, must_unlock));
        if attempt.tries == 0 && core::mem::take(&mut self.has_order_from_disk) {
            attempt.due = turn.now + BEARINGS_WAIT;
        }
        if turn.now < attempt.due {
            return;
        }
        if attempt.inquire(turn, &order) {
            return;
        }
        let has_no_excuse = turn.now.since(attempt.since) >= TRUST_MAX
            && pacing.patience(turn, self.ward) < TRUST_MAX / 4
            && turn.congestion_in(self.ward).share() < EXCUSING_CONGESTION;
        let is_wary = has_no_excuse || attempt.tries >= WARY_FROM_TRY && turn.dice.random_bool(WARY_CHANCE);
        attempt.tried_at = turn.now;
        (attempt.tries, attempt.began, attempt.asks_nearby) = (attempt.tries + 1, Some(turn.date), 0);
        if attempt.is_unlocking {
            return self.open_round(turn, pacing);
        }
        if attempt.tries > 1 {
            self.prove_funds(turn);
        }
        self.sign_ahead(turn);
        self.hand_over(turn, order, is_wary);
    }

    fn hand_over(&mut self, turn: &Turn, order: Order, is_alone: bool) {
        let Some(attempt) = &mut self.attempt else { return };
        // The aggregator's lease sets the next time.
        (attempt.due, attempt.may_be_settled, attempt.was_at_market) =
            (Time::NEVER, true, turn.carrier.is_at_market());
        let order = order.sign_with(&self.account.ahead, &self.secret, turn.charter);
        self.handover = Some(Handover::Order { order, is_alone, is_repeated: attempt.is_repeated() });
    }

    pub(super) fn hear_lease(&mut self, turn: &mut Turn, until: Time) {
        if let Some(attempt) = self.attempt.as_mut().filter(|it| it.began.is_some()) {
            let is_own = until == Time::NEVER;
            let until = if is_own { until } else { until.min(attempt.tried_at + RENEWALS_MAX) };
            if until < turn.now && attempt.due < Time::NEVER {
                return;
            }
            // At a market another offer costs the relays nothing.
            let tries =
                if turn.carrier.is_at_market() { attempt.tries.min(WARY_FROM_TRY) } else { attempt.tries };
            attempt.due = until + turn.after_about(REORDER.after(tries.saturating_sub(1))).since(turn.now);
        }
    }

    /// A batch came back in which the member's order did not get five votes.
    pub(super) fn hear_refusal(&mut self, turn: &mut Turn, heard: &Heard, place: usize) {
        let Some(attempt) = &mut self.attempt else { return };
        let is_current =
            attempt.began.is_some_and(|began| began - STAMP_SLACK <= heard.certificate.batch.stamp.time());
        let objections: Vec<_> = heard.certificate.tally.objections_to(place).collect();
        if !is_current || !heard.is_genuine(turn) {
            return;
        }
        let is_repeated = attempt.objections > 0;
        attempt.is_told_settled = objections.contains(&Objection::Settled);
        (attempt.may_be_settled, attempt.asks_nearby) = (attempt.is_told_settled, 0);
        attempt.due = if objections.is_empty() {
            turn.now
        } else {
            turn.after_about(REORDER.after(attempt.objections))
        };
        (attempt.began, attempt.objections) = (None, attempt.objections + u32::from(!objections.is_empty()));
        attempt.is_unlocking |= objections.contains(&Objection::Locked);
        if objections.contains(&Objection::Settled) && is_repeated {
            self.ask_if_closed(turn);
        }
        let votes = heard.certificate.tally.votes.iter();
        let doubters =
            votes.filter(|(_, objections)| objections.get(&(place as u8)) == Some(&Objection::Funds));
        if let Some((&seat, _)) = doubters.choose(turn.dice) {
            self.evidence.doubt(turn, turn.charter.ward(self.ward).seats[seat]);
            self.prove_funds(turn);
        }
        // The first time, the witnesses will have asked each other, and every payer of the batch has the same to show.
        if objections.contains(&Objection::Behind) && is_repeated {
            self.show_last(turn, Address::Ward(self.ward), Class::Expedited);
        }
    }

    fn open_round(&mut self, turn: &mut Turn, pacing: &Pacing) {
        let Some(attempt) = &mut self.attempt else { return };
        let proposer = (attempt.proposer)
            .get_or_insert_with(|| Proposer::new(self.member, self.account.next, turn.dice.random()));
        let opening = proposer.open(self.account.round, &self.secret, turn.charter);
        let (ward, tries) = (Address::Ward(self.ward), attempt.tries);
        // A round costs the ward as much as two batches, and serves one payer.
        let patience = pacing.patience(turn, self.ward);
        attempt.due = turn.overdue_at(ward, Class::Expedited, tries.min(6)) + patience;
        self.account.round = opening.round;
        self.save(turn);

        let any_seat = turn.charter.ward(self.ward).seats[turn.dice.random_range(0..SEATS)];
        let to = if tries % 2 == 1 { ward } else { Address::Relay(any_seat) };
        // Witnesses that missed the number before cannot report on this one.
        if tries % 3 == 0 {
            self.show_last(turn, to, Class::Expedited);
            self.ask_if_closed(turn);
        }
        turn.send(to, Class::Expedited, &Message::Open { opening }).key =
            Some(Subject::Number(self.member).key());
    }

    pub(super) fn hear_reports(&mut self, turn: &mut Turn, reports: &Reports) {
        let proposer = self.attempt.as_mut().and_then(|it| it.proposer.as_mut());
        if proposer.is_some_and(|it| it.hear_reports(reports, turn.charter, turn.verifier)) {
            self.propose(turn);
        }
    }

    /// Says whether the paper was one that this purse was waiting for.
    pub(super) fn hear_paper(&mut self, turn: &mut Turn, paper: &Submission) -> bool {
        let last = self.account.last.as_ref();
        let before = last.and_then(|it| Some(it.order_of(self.member, self.account.next.checked_sub(1)?)?.1));
        let proposer = self.attempt.as_mut().and_then(|it| it.proposer.as_mut());
        let is_evidence =
            proposer.is_some_and(|it| it.hear_paper(paper, before, turn.charter, turn.verifier));
        if is_evidence {
            self.propose(turn);
        }
        is_evidence
    }

    fn propose(&mut self, turn: &mut Turn) {
        let (Some(wish), Some(attempt)) = (self.wish(), &mut self.attempt) else { return };
        let Some(proposer) = &mut attempt.proposer else { return };
        match proposer.step(&wish, Stamp::at(turn.date), &self.secret, turn.charter) {
            Step::Wait => {}
            Step::Reopen => attempt.due = turn.after_about(REORDER.after(attempt.tries)),
            Step::Fetch(votes) => {
                for (round, seats) in votes {
                    let Some(seat) = seats.iter().choose(turn.dice) else { continue };
                    let to = Address::Relay(turn.charter.ward(self.ward).seats[seat]);
                    turn.send(
                        to,
                        Class::Expedited,
                        &Message::WantPaper { payer: wish.payer, seq: wish.seq, round },
                    );
                }
            }
            Step::Submit(submission) => {
                attempt.began = Some(turn.date);
                self.handover = Some(Handover::Ballot(submission));
            }
        }
    }
}
