//! Summaries for handsets that have started. `wallet/freshness.rs` says what they are for.
//!
//! Only the payers' wards know what a member has been paid. So a witness gathers its members' questions, and asks
//! each other ward about all of them in one message. It asks the seat with its own number, so that a handset which
//! asks three seats hears from three relays in every ward. Nothing here is saved or repeated: the handset asks again.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, MemberId, WardId};
use rand::Rng;

use super::Witness;
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::rules::Seq;
use crate::turn::Turn;

/// As many members as can be named in one frame. Further questions are dropped.
const BATCH_MAX: usize = 64;
/// For each member of the ward. Questions are gathered for the sum.
const BATCH_INTERVAL: Duration = Duration::from_secs(2);
/// After this long the summaries go out without the wards that have not answered.
const ANSWER_WAIT: Duration = Duration::from_secs(1200);

/// Where each member's handset is, and its nonce.
type Askers = BTreeMap<MemberId, (Address, Nonce)>;

#[derive(Default)]
pub struct Summaries {
    gathered: Askers,
    gathers_until: Time,
    batch: Option<Batch>,
}

struct Batch {
    askers: Askers,
    nonce: Nonce,
    /// Each ward's answer, in the order of `askers`.
    paid: BTreeMap<WardId, Vec<Checksum>>,
    until: Time,
}

impl Summaries {
    pub fn due(&self) -> Option<Time> {
        let gathering = (!self.gathered.is_empty()).then_some(self.gathers_until);
        self.batch.as_ref().map(|batch| batch.until).or(gathering)
    }
}

impl Witness {
    pub(super) fn gather_question(
        &mut self,
        turn: &mut Turn,
        member: MemberId,
        asker: Address,
        nonce: Nonce,
    ) {
        let state = &mut self.summaries;
        if state.gathered.is_empty() {
            let members =
                if turn.charter.wards.len() > 1 { turn.charter.ward(self.ward).members.len() } else { 0 };
            state.gathers_until = turn.now + BATCH_INTERVAL * members as u32;
        }
        if state.gathered.len() < BATCH_MAX {
            state.gathered.insert(member, (asker, nonce));
        }
    }

    pub(super) fn tend_summaries(&mut self, turn: &mut Turn) {
        if self.summaries.due().is_none_or(|due| turn.now < due) {
            return;
        }
        if let Some(batch) = self.summaries.batch.take() {
            return self.send_summaries(turn, batch);
        }
        let (askers, nonce) = (core::mem::take(&mut self.summaries.gathered), Nonce(turn.dice.random()));
        if !self.is_awake() {
            return;
        }
        let members: Vec<_> = askers.keys().copied().collect();
        for ward in (0..turn.charter.wards.len()).map(WardId::at).filter(|&ward| ward != self.ward) {
            let question = Message::AskPaid { ward, asker: self.ward, nonce, members: members.clone() };
            turn.send(self.counterpart(turn, ward), Class::Bulk, &question);
        }
        self.summaries.batch =
            Some(Batch { askers, nonce, paid: BTreeMap::new(), until: turn.now + ANSWER_WAIT });
        self.note_paid(turn, self.ward, nonce, self.paid(&members));
    }

    /// A message from a relay that may sit in another ward.
    pub(super) fn handle_counterpart(&mut self, turn: &mut Turn, from: Address, message: &Message) {
        match *message {
            Message::AskPaid { asker, nonce, ref members, .. }
                if self.is_awake() && members.len() <= BATCH_MAX && from == self.counterpart(turn, asker) =>
            {
                let paid = self.paid(members);
                turn.send(from, Class::Bulk, &Message::Paid { ward: asker, payer: self.ward, nonce, paid });
            }
            Message::Paid { payer, nonce, ref paid, .. } if from == self.counterpart(turn, payer) => {
                self.note_paid(turn, payer, nonce, paid.clone());
            }
            _ => {}
        }
    }

    fn counterpart(&self, turn: &Turn, ward: WardId) -> Address {
        Address::Relay(turn.charter.ward(ward).seats[self.seat])
    }

    /// A liar denies every payment, which would leave an old backup in peace.
    fn paid(&self, members: &[MemberId]) -> Vec<Checksum> {
        let total = |&member| self.books.paid_to(member).certified + self.locks.voted_to(member);
        members.iter().map(|member| Checksum::of(if self.is_lying() { 0 } else { total(member) })).collect()
    }

    fn note_paid(&mut self, turn: &mut Turn, ward: WardId, nonce: Nonce, paid: Vec<Checksum>) {
        let Some(batch) = self.summaries.batch.as_mut().filter(|batch| batch.nonce == nonce) else { return };
        batch.paid.insert(ward, paid);
        if let Some(batch) =
            self.summaries.batch.take_if(|batch| batch.paid.len() == turn.charter.wards.len())
        {
            self.send_summaries(turn, batch);
        }
    }

    fn send_summaries(&self, turn: &mut Turn, batch: Batch) {
        for (place, (member, (asker, nonce))) in batch.askers.into_iter().enumerate() {
            let of_ward = |ward| batch.paid.get(&WardId::at(ward))?.get(place).copied();
            let paid = (0..turn.charter.wards.len()).map(of_ward).collect();
            let used = self.books.account(member).next.saturating_add(Seq::from(self.locks.is_open(member)));
            let summary = Summary { used: if self.is_lying() { 0 } else { used }, paid };
            turn.send(asker, Class::Bulk, &Message::Summary { member, nonce, summary });
        }
    }
}
