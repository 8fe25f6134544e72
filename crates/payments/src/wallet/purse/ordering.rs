//! Getting a signed order to its ward. `attempt.rs` times the tries, and the purse fetches what each one needs.

use harrow_base::Time;
use harrow_charter::{Address, Urgency};
use harrow_ledger::wallet::{Need, Step};
use rand::Rng;

use super::gaps::show_last;
use super::{Hearing, Purse};
use crate::parameters::pacing::HOLD_OFF;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::Heard;
use crate::wallet::attempt::{Attempt, Try, is_walking};
use crate::wallet::bustle::Bustle;
use crate::wallet::clerk::{Assurance, Handover};

impl Purse {
    pub fn is_deadlocked(&self) -> bool {
        self.payer.proposer().is_some_and(|it| it.is_deadlocked)
    }

    /// Whether the open number is being seen to.
    pub fn is_ordering(&self) -> bool {
        self.attempt.is_some()
    }

    /// Whether an order that a clerk has been given is still to go.
    pub fn wants_clerk(&self) -> bool {
        self.is_ordering() && !self.admission.is_holding()
    }

    pub(super) fn is_stuck(&self) -> bool {
        self.attempt.as_ref().is_some_and(Attempt::is_repeated)
    }

    pub(super) fn tend_attempt(&mut self, turn: &mut Turn, bustle: &Bustle) -> Option<Handover> {
        let first_round = match self.payer.poll_need() {
            Some(Need::Certify(order)) => Some(order),
            Some(Need::Unlock) => None,
            None => {
                self.attempt = None;
                return None;
            }
        };
        let is_walking = is_walking(&self.payer);
        let gathers_until = self.admission.gathers_until(turn, &self.payer, bustle);
        let may_rest = self.claims.is_unhurried(turn, &self.payer, bustle);
        let is_new = self.payer.payments().first_in_line().is_some_and(|(_, it)| it.keyed_at == turn.now);
        let attempt = self.attempt.get_or_insert_with(|| {
            let share =
                if is_new && bustle.may_meet_burst(turn, self.ward) { turn.dice.random() } else { 0.0 };
            Attempt::new((turn.now + HOLD_OFF.mul_f32(share)).max(self.listens_until))
        });
        let rest = |turn: &mut Turn, has_rested| self.claims.rest(turn, &self.payer, bustle, has_rested);
        if !attempt.is_due(turn, may_rest, rest) {
            return None;
        }
        match attempt.begin_try(turn, first_round, is_walking, bustle)? {
            Try::Round => {
                if attempt.open_round(turn, &mut self.payer, self.ward) {
                    self.history.catch_up(turn.now);
                }
                None
            }
            Try::Ballot(ballot) => Some(Handover::Ballot(ballot)),
            Try::Order => {
                if self.is_stuck() {
                    self.prove_funds(turn);
                }
                self.sign_ahead(turn);
                let may_hurry = !bustle.is_thronged(turn) && gathers_until.is_none();
                let is_alone =
                    self.attempt.as_ref()?.goes_alone(turn, bustle.lane(self.ward), is_walking, may_hurry);
                self.offer(turn, is_alone, !self.is_stuck(), gathers_until)
            }
        }
    }

    /// Chains on any payments that have been keyed in since the order went to a clerk, so that they catch the same batch.
    pub fn lengthen_order(&mut self, turn: &mut Turn) -> Option<Handover> {
        if !self.is_ordering() || self.payer.is_unlocking() {
            return None;
        }
        let before = self.payer.account().ahead.len();
        self.sign_ahead(turn);
        (self.payer.account().ahead.len() > before)
            .then(|| self.payer.offer(turn.charter))?
            .map(Handover::Addendum)
    }

    /// Signs any payments after the number `last`, whose batch is slow, and offers the whole chain for the next. The witnesses
    /// vote for its beginning whether or not the first batch has settled that.
    pub fn follow_order(&mut self, turn: &mut Turn, last: Seq) -> Option<Handover> {
        if !self.wants_clerk() || self.payer.is_unlocking() || !self.attempt.as_ref()?.is_entrusted() {
            return None;
        }
        self.sign_ahead(turn);
        let reach = self.payer.chain().last()?.seq;
        let order = (reach > last).then(|| self.payer.offer(turn.charter))??;
        self.attempt.as_mut()?.follow(turn.now, reach);
        Some(Handover::Sequel(order))
    }

    fn offer(
        &mut self,
        turn: &Turn,
        is_alone: bool,
        is_first_try: bool,
        gathers_until: Option<Time>,
    ) -> Option<Handover> {
        let order = self.payer.offer(turn.charter)?;
        let for_upkeep = self.claims.shared_until(turn, &self.payer, &order.order);
        let shared_until = gathers_until.or(for_upkeep).filter(|&at| turn.now < at);
        Some(Handover::Order { order, is_alone, is_first_try, shared_until })
    }

    pub fn hear_assurance(&mut self, turn: &mut Turn, assurance: &Assurance, bustle: &Bustle) {
        if let Some(attempt) = &mut self.attempt {
            attempt.hear_assurance(turn, self.ward, assurance, bustle);
        }
    }

    /// A batch came back in which the member's order did not get five votes.
    pub(super) fn hear_refusal(&mut self, turn: &mut Turn, heard: &Heard, place: usize) {
        let Some(attempt) = &mut self.attempt else { return };
        let Some(setback) = attempt.hear_refusal(turn, &mut self.payer, heard, place) else { return };
        if setback.is_device_behind {
            self.history.catch_up(turn.now);
        }
        if let Some(seat) = setback.doubter {
            self.evidence.doubt(turn, &self.till, self.ward, turn.charter.ward(self.ward).seats[seat]);
            self.prove_funds(turn);
        }
        if setback.is_ward_behind {
            show_last(turn, &self.payer, Address::Ward(self.ward), Urgency::Payment);
        }
    }

    pub(super) fn take_step(&mut self, turn: &mut Turn, step: Step) -> Hearing {
        let (Some(wish), Some(attempt)) = (self.payer.wish(), &mut self.attempt) else {
            return Hearing::Ours;
        };
        let Some(ballot) = attempt.take_step(turn, &self.payer, &wish, step) else { return Hearing::Ours };
        if ballot.batch.orders[0] != wish {
            self.finishing = Some(ballot.batch.orders[0]);
        }
        Hearing::Ballot(ballot)
    }
}
