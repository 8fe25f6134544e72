//! What keeps a slow ward from being sent more. An aggregator that has to send its batch again says so. Its payers
//! then go on waiting instead of offering their orders afresh, and the other aggregators hold their batches back.
//! So however long the backlog, a ward that does not answer is sent about one batch for each timeout.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Channel, Class, MemberId};

use super::{Aggregator, Lease};
use crate::message::{Message, Renewal};
use crate::params::{LEASE_MAX, PAUSE_MAX};
use crate::turn::Turn;

impl Aggregator {
    /// Extends these payers' leases, and asks the other aggregators to wait until `pause`.
    pub(super) fn renew(&mut self, turn: &mut Turn, payers: Vec<MemberId>, lease: Time, pause: Time) {
        let seconds = |until: Time| until.since(turn.now).as_secs() as u32;
        let renewal = Renewal { ward: self.ward, lease_s: seconds(lease), pause_s: seconds(pause), payers };
        if turn.carrier.is_at_market() && renewal.pause_s > 0 {
            let message = Message::Delayed { renewal: Renewal { payers: Vec::new(), ..renewal.clone() } };
            self.repeat(turn, Channel::Rendezvous(self.ward), message);
        }
        if turn.carrier.is_at_market() {
            self.repeat(turn, Channel::Trade, Message::Delayed { renewal });
        } else if renewal.payers.len() > 1 {
            turn.send(Address::Broadcast(Channel::Common), Class::Standard, &Message::Delayed { renewal });
        }
    }

    /// Anyone can send one, so neither wait is believed beyond its limit.
    pub(super) fn hear_renewal(&mut self, turn: &mut Turn, renewal: &Renewal) -> bool {
        let after = |seconds: u32, most| turn.now + Duration::from_secs(seconds.into()).min(most);
        self.paused_until = self.paused_until.max(after(renewal.pause_s, PAUSE_MAX));
        let until = after(renewal.lease_s, LEASE_MAX);
        for &payer in &renewal.payers {
            self.withdraw(turn, payer);
            self.leases.push(Lease { payer, until });
        }
        !renewal.payers.is_empty()
    }

    /// When a batch that has been ready since `ready_at` may leave, if that is not now.
    pub(super) fn held_until(&self, turn: &mut Turn, ready_at: Time) -> Option<Time> {
        let is_held = turn.now < self.paused_until && turn.now.since(ready_at) < LEASE_MAX;
        // Those that waited leave one by one, and the first to be overdue holds the rest again.
        is_held.then(|| self.paused_until + self.paused_until.since(turn.now).mul_f32(rand::Rng::random(turn.dice)))
    }
}
