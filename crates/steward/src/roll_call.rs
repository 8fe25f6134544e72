//! A liveness probe of one ward's witnesses, for a member who wants to know why a payment is slow.
//!
//! It pings each seat. The answers only ever change what a page says, so they need no proof. Both go as urgently as a
//! payment, since the live witnesses of a stalled ward are busy with its retries. So it runs only when a member asks.

use harrow_base::Time;
use harrow_charter::{Address, RelayId, SEATS, Urgency};
use harrow_payments::Turn;

use crate::message::Message;
use crate::parameters::roll_call::*;

pub struct RollCall {
    pub began_at: Time,
    /// Each seat's relay, and whether it has been heard from since.
    pub seats: [(RelayId, bool); SEATS],
    calls: u32,
    /// Some seat has just started. So may the silent ones, which then cannot answer yet.
    is_starting: bool,
    /// When the silent seats are called again, or given up.
    due: Option<Time>,
}

impl RollCall {
    pub fn begin(turn: &mut Turn, seats: [RelayId; SEATS]) -> Self {
        let mut roll_call = Self {
            began_at: turn.now,
            seats: seats.map(|it| (it, false)),
            calls: 0,
            is_starting: false,
            due: None,
        };
        roll_call.handle_timeout(turn);
        roll_call
    }

    /// With long queues at the relays, silence would mean nothing, and asking would lengthen them.
    pub fn is_too_busy(turn: &Turn) -> bool {
        turn.is_queueing() || turn.is_any_jam_on()
    }

    /// Once it is over, a seat that has not been heard from is down or out of reach.
    pub fn is_over(&self) -> bool {
        self.due.is_none()
    }

    /// Whether it is too soon for another.
    pub fn is_recent(&self, now: Time) -> bool {
        now.since(self.began_at) < REST || !self.is_over()
    }

    pub fn hear_from(&mut self, from: Address) {
        for (relay, is_heard) in self.seats.iter_mut().filter(|_| self.due.is_some()) {
            *is_heard |= from == Address::Relay(*relay);
        }
        self.due = self.due.filter(|_| self.seats.iter().any(|(_, is_heard)| !is_heard));
    }

    pub fn hear_of_start(&mut self) {
        self.is_starting = true;
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.due
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let may_be_starting = self.is_starting || self.seats.iter().all(|(_, is_heard)| !is_heard);
        self.due = if self.calls < CALLS {
            Some(turn.now + CALL_GAP)
        } else {
            (may_be_starting && turn.now.since(self.began_at) < START_UP).then_some(turn.now + START_UP_GAP)
        };
        self.calls += 1;
        let ping = Message::Ping { is_repeat: self.calls > 1 };
        for &(relay, _) in self.seats.iter().filter(|(_, is_heard)| !is_heard && !self.is_over()) {
            ping.send(turn, Address::Relay(relay), Urgency::Payment);
        }
    }
}
