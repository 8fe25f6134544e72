//! A window of one batch for each ward, which is what keeps a slow ward from being sent more.
//!
//! An aggregator says when it sends its batch, and the others hold theirs back until they hear its certificate or its
//! timeout runs out. A backlog therefore waits at the market, in fuller batches, and leaves as fast as the ward
//! answers. Whoever holds a batch back, or sends it again, renews its payers' leases so that they do not offer afresh.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Channel, Class, MemberId};
use rand::Rng;

use super::{Aggregator, Lease};
use crate::message::{Message, Renewal};
use crate::params::{ANNOUNCEMENTS, LEASE_MAX, LEAVING_SPREAD, PAUSE_MAX};
use crate::turn::Turn;

impl Aggregator {
    /// Extends these payers' leases. `pause` asks the other aggregators to wait until some time, unless their batches
    /// were ready before some other.
    pub(super) fn renew(
        &mut self,
        turn: &mut Turn,
        payers: Vec<MemberId>,
        lease: Time,
        pause: Option<(Time, Time)>,
    ) {
        let seconds = |until: Time| until.since(turn.now).as_secs() as u32;
        let waited_s = |ready_at| turn.now.since(ready_at).min(LEASE_MAX).as_secs() as u32;
        let (pause_s, waited_s) =
            pause.map_or((0, 0), |(until, ready_at)| (seconds(until), waited_s(ready_at)));
        let renewal = Renewal { ward: self.ward, lease_s: seconds(lease), pause_s, waited_s, payers };
        if turn.carrier.is_at_market() && renewal.pause_s > 0 {
            let message = Message::Delayed { renewal: Renewal { payers: Vec::new(), ..renewal.clone() } };
            self.repeat(turn, Channel::Rendezvous(self.ward), message, &ANNOUNCEMENTS[..2]);
        }
        let (is_shared, message) = (renewal.payers.len() > 1, Message::Delayed { renewal });
        if is_shared && (harrow_base::knob(6, 0.0) == 0.0 || !turn.carrier.is_at_market()) {
            turn.send(Address::Broadcast(Channel::Common), Class::Standard, &message);
        }
        if turn.carrier.is_at_market() {
            self.repeat(turn, Channel::Trade, message, &ANNOUNCEMENTS[..2]);
        }
    }

    /// Anyone can send one, so neither wait is believed beyond its limit.
    pub(super) fn hear_renewal(&mut self, turn: &mut Turn, renewal: &Renewal) -> bool {
        let after = |seconds: u32, most| turn.now + Duration::from_secs(seconds.into()).min(most);
        let is_older = |ready_at| turn.now.since(ready_at).min(LEASE_MAX).as_secs() > renewal.waited_s.into();
        if !self.claim().is_some_and(is_older) {
            self.paused_until = self.paused_until.max(after(renewal.pause_s, PAUSE_MAX));
        }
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
        is_held.then(|| turn_to_leave(turn, self.paused_until, ready_at))
    }
}

/// After a pause those that have waited longest speak first, and the first to speak holds the rest again.
pub fn turn_to_leave(turn: &mut Turn, pause_end: Time, ready_at: Time) -> Time {
    let seniority = 1.0 + pause_end.since(ready_at).div_duration_f32(LEAVING_SPREAD * 8);
    pause_end + LEAVING_SPREAD.mul_f32(1.0 / seniority + turn.dice.random_range(0.0..0.1))
}
