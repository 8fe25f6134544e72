//! What a payer or a standby makes of the word of another handset that holds its order.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_charter::Address;

use super::entrusted::Entrusted;
use super::sent::Sent;
use super::standby::Replica;
use super::{Assurance, Clerk, Source};
use crate::message::{Message, RollCall};
use crate::papers::SignedOrder;
use crate::turn::Turn;
use crate::wallet::bustle::Bustle;

/// The handsets whose word for a batch counts: its aggregator, and the last standby to say that it has taken over.
/// That one may be mistaken.
#[derive(Clone, Copy)]
pub struct Holders {
    clerk: Address,
    successor: Option<Address>,
}

impl Holders {
    pub fn new(clerk: Address) -> Self {
        Self { clerk, successor: None }
    }

    pub fn has(self, handset: Address) -> bool {
        self.clerk == handset || self.successor == Some(handset)
    }

    fn add(&mut self, handset: Address) {
        self.successor = Some(handset).filter(|&it| it != self.clerk).or(self.successor);
    }
}

impl Clerk {
    pub(super) fn hear_roll_call(
        &mut self,
        turn: &mut Turn,
        from: Address,
        call: &RollCall,
        bustle: &mut Bustle,
    ) -> Vec<Assurance> {
        bustle.hear_queue(turn, self.ward, call.queue);
        let closes_at = turn.now + Duration::from_secs(call.leaves_in_s.into());
        let at = closes_at.max(turn.now + bustle.queue_wait(turn, self.ward));
        let taken = self.room.hear_roll_call(turn, call, bustle);
        let is_in_market = turn.carrier.is_in_crowd() || turn.carrier.is_in_square();
        if is_in_market && !self.replicas.iter().any(Replica::is_gathering) {
            self.replicas.extend(Replica::begin(turn.now, from, call, &taken));
        }
        self.replicas.iter_mut().for_each(|it| it.hear_roll_call(turn, from, call, &taken, bustle));
        let entrust = |taken: &SignedOrder| {
            let payer = taken.order.payer;
            tracing::debug!(payer = payer.0, "an aggregator has taken the order");
            self.entrusted.retain(|other| other.payer != payer);
            self.entrusted.push(Entrusted::new(taken, from, closes_at));
            Assurance { payer, at, source: Source::Hearsay }
        };
        taken.iter().map(entrust).collect()
    }

    /// That handset has a closed batch in hand, or has just sent it.
    pub(super) fn hear_word(
        &mut self,
        turn: &Turn,
        from: Address,
        word: &Message,
        bustle: &Bustle,
    ) -> Option<Vec<Assurance>> {
        let payers = if let Message::Holding { payers, .. } = word { &payers[..] } else { &[] };
        let (mut assurances, mut is_replicated) = (Vec::new(), false);
        for replica in self.replicas.iter_mut().filter(|it| !it.is_sweeping()) {
            if payers.iter().filter(|&&it| replica.holds(it)).count() * 2 > payers.len() {
                replica.holders.add(from);
            }
            let is_own = |it: &Sent| it.sendings == 0 && it.closed_at == replica.closed_at;
            let may_stand_down = !replica.is_taken_over() || self.sent.iter().any(is_own);
            if replica.holders.has(from) && may_stand_down {
                if replica.is_taken_over() {
                    tracing::debug!(ward = self.ward.0, "the aggregator is there after all");
                    self.sent.retain(|it| !is_own(it));
                }
                replica.hear_word(turn, bustle);
                is_replicated = true;
            }
        }
        for entrusted in &mut self.entrusted {
            let payer = entrusted.payer;
            if payers.contains(&payer) {
                entrusted.holders.add(from);
            }
            if entrusted.holders.has(from) {
                entrusted.hear_word(turn.now, matches!(word, Message::Departed { .. }));
                let wait =
                    if entrusted.has_left { Duration::ZERO } else { bustle.queue_wait(turn, self.ward) };
                assurances.push(Assurance { payer, at: turn.now + wait, source: Source::Hearsay });
            }
        }
        (is_replicated || !assurances.is_empty()).then_some(assurances)
    }
}
