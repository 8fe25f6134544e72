//! A standby's replica of a market's batch. Nothing tells an aggregator that it is about to be carried home, so two of its
//! payers stay in the room and keep each offer that it takes. If it falls silent, the first of them that is still there
//! sends the batch. A payer whose offer a replica lacks tries again as ever.
//!
//! A replica also keeps the longer chains that came too late for the batch. When the certificate is called out, the payers
//! who are still there offer the rest of theirs in the room. The standby listens to that, and then offers the others'.

use alloc::collections::VecDeque;
use alloc::vec::Vec;
use core::mem::take;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, WardId};

use super::checks::Checks;
use super::holders::Holders;
use super::sent::MARKET_LIFE;
use crate::message::RollCall;
use crate::papers::{Batch, Certificate, Order, SignedOrder};
use crate::parameters::rooms::LAST_OFFER;
use crate::parameters::standbys::{
    GATHERING_MAX, QUESTION_GAP, QUESTIONS, RANK_GAP, SWEEP_WAIT, UNNAMED_MAX,
};
use crate::turn::Turn;
use crate::wallet::attempt::ask_nearby;
use crate::wallet::bustle::Bustle;

pub struct Replica {
    ward: WardId,
    /// The household's member who was named.
    member: MemberId,
    pub holders: Holders,
    /// How many standbys come before this one.
    pub rank: usize,
    pub orders: Vec<SignedOrder>,
    checks: Checks,
    began_at: Time,
    /// When the batch was closed, or is to be.
    pub closed_at: Time,
    stage: Stage,
    /// When the stage ends, or its next question is asked.
    due: Time,
}

enum Stage {
    /// With the offers since its last roll call, the latest last. If it has gone they are for another.
    Gathering(VecDeque<SignedOrder>),
    Watching {
        questions: u32,
    },
    /// This handset has the batch in its own queue, which it gives up if the aggregator is heard again.
    TakenOver,
    /// The batch is certified, and the orders are the chains that it left unfinished.
    Sweeping,
}

/// What falls to a standby.
pub enum Duty {
    Send(Vec<SignedOrder>),
    Offer(Vec<SignedOrder>),
}

impl Replica {
    /// `taken` are the household's orders that the call names. `None` unless it names one of their payers as a standby.
    pub fn begin(now: Time, clerk: Address, call: &RollCall, taken: &[SignedOrder]) -> Option<Self> {
        let is_own = |it: &&MemberId| taken.iter().any(|own| own.order.payer == **it);
        let (rank, &member) = call.standbys.iter().enumerate().find(|(_, it)| is_own(it))?;
        tracing::debug!(ward = call.ward.0, rank, "standing by for an aggregator");
        Some(Self {
            ward: call.ward,
            member,
            holders: Holders::new(clerk),
            rank,
            orders: Vec::new(),
            checks: Checks::new(now),
            began_at: now,
            closed_at: now,
            stage: Stage::Gathering(VecDeque::new()),
            due: now,
        })
    }

    pub fn due(&self) -> Option<Time> {
        (!self.is_taken_over()).then_some(self.due)
    }

    pub fn is_in_room(&self) -> bool {
        matches!(self.stage, Stage::Gathering(_) | Stage::Sweeping)
    }

    pub fn is_gathering(&self) -> bool {
        matches!(self.stage, Stage::Gathering(_))
    }

    /// Anyone can say that a batch is to be gathered for longer, and a handset in the room hears nothing else.
    pub fn is_spent(&self, now: Time) -> bool {
        self.orders.is_empty()
            || now.since(self.closed_at) >= MARKET_LIFE
            || self.is_gathering() && now.since(self.began_at) >= GATHERING_MAX
    }

    pub fn is_sweeping(&self) -> bool {
        matches!(self.stage, Stage::Sweeping)
    }

    pub fn is_taken_over(&self) -> bool {
        matches!(self.stage, Stage::TakenOver)
    }

    /// Says whether the offer concerned this batch.
    pub fn hear_offer(&mut self, turn: &Turn, from: Address, offer: SignedOrder, is_addendum: bool) -> bool {
        let (is_held, is_from_clerk) = (self.holds(offer.order.payer), self.holders.has(from));
        match &mut self.stage {
            Stage::Sweeping => self.orders.retain(|it| it.order.payer != offer.order.payer),
            _ if is_addendum && is_held => self.keep(turn, offer),
            // It has yielded to another aggregator, who has standbys of its own.
            Stage::Gathering(_) if is_from_clerk => self.orders.clear(),
            Stage::Gathering(unnamed) => {
                unnamed.drain(..unnamed.len().saturating_sub(UNNAMED_MAX));
                unnamed.push_back(offer);
            }
            _ => return false,
        }
        true
    }

    /// `taken` are the household's orders that the call names.
    pub fn hear_roll_call(
        &mut self,
        turn: &Turn,
        from: Address,
        call: &RollCall,
        taken: &[SignedOrder],
        bustle: &Bustle,
    ) {
        let is_named = |it: &SignedOrder| call.taken.contains(&it.order.payer);
        match &mut self.stage {
            Stage::Sweeping => self.orders.retain(|it| !is_named(it)),
            Stage::Gathering(unnamed) if self.holders.has(from) => {
                // An offer that is not named may have been in a call that was missed, or else is about to be made again.
                let mut heard = take(unnamed);
                heard.retain(|it| !call.is_last || is_named(it));
                heard.iter().chain(taken).for_each(|&order| self.keep(turn, order));
                self.closed_at = turn.now + Duration::from_secs(call.leaves_in_s.into());
                self.due = self.closed_at + LAST_OFFER;
                if call.is_last {
                    self.hear_word(turn, bustle);
                }
            }
            _ => {}
        }
    }

    pub fn holds(&self, payer: MemberId) -> bool {
        self.orders.iter().any(|held| held.order.payer == payer)
    }

    pub fn keep(&mut self, turn: &Turn, offer: SignedOrder) {
        let has_room = self.orders.len() < Batch::ORDERS_MAX;
        match self.orders.iter_mut().find(|held| held.order.payer == offer.order.payer) {
            Some(held) => *held = if self.checks.may_replace(turn, held, &offer) { offer } else { *held },
            None if has_room && turn.charter.member(offer.order.payer).ward == self.ward => {
                self.orders.push(offer)
            }
            None => {}
        }
    }

    /// Another handset has closed the batch, and still sees to it.
    pub fn hear_word(&mut self, turn: &Turn, bustle: &Bustle) {
        self.closed_at = self.closed_at.min(turn.now);
        self.await_word(turn.now + bustle.silence_max(turn, self.closed_at));
    }

    /// Where the aggregator can hear them, the last question is asked at about that time.
    fn await_word(&mut self, until: Time) {
        self.stage = Stage::Watching { questions: 0 };
        self.due = until + RANK_GAP * self.rank as u32 - QUESTION_GAP * (QUESTIONS - 1);
    }

    /// The certificate is not checked, since a cheat could as well speak for the aggregator.
    pub fn hear_certificate(&mut self, now: Time, certificate: &Certificate) {
        let certifies = |order: Order| certificate.certified().any(|(_, it)| *it == order);
        let answered = self.orders.iter().filter(|it| certificate.batch.orders.contains(&it.order)).count();
        if answered * 2 > self.orders.len() && !self.is_sweeping() {
            self.orders.retain(|it| it.order.payer != self.member && certifies(it.order));
            (self.stage, self.due) = (Stage::Sweeping, now + SWEEP_WAIT + RANK_GAP * self.rank as u32);
        }
        self.orders.retain(|it| !certifies(it.last()));
    }

    /// A handset that `is_deaf` to the aggregator cannot tell whether that has gone.
    pub fn handle_timeout(&mut self, turn: &mut Turn, is_deaf: bool, bustle: &Bustle) -> Option<Duty> {
        self.due().filter(|&due| due <= turn.now)?;
        match self.stage {
            Stage::Sweeping => return Some(Duty::Offer(take(&mut self.orders))),
            Stage::Watching { questions: QUESTIONS } if !is_deaf => {
                self.stage = Stage::TakenOver;
                return Some(Duty::Send(self.orders.clone()));
            }
            Stage::Watching { questions } if !is_deaf => {
                // A stall answers only its own customer.
                let asked = self.orders.iter().min_by_key(|it| it.order.payer != self.member)?;
                ask_nearby(turn, &asked.order);
                self.stage = Stage::Watching { questions: questions + 1 };
                self.due = turn.now + QUESTION_GAP + bustle.deafness(turn, self.ward) / QUESTIONS;
            }
            _ => self.await_word(turn.now + bustle.assurance_gap(turn, self.closed_at)),
        }
        None
    }
}
