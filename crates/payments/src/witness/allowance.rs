//! One short request from a member makes the ward send several frames, so each device may ask only so often.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::Address;
use harrow_ledger::witness::WitnessCore;

use crate::message::Message;
use crate::turn::Turn;

/// Enough for a blank handset to find its place, and for a day's shopping done at once.
const BURST: u32 = 24;
const REFILL: Duration = Duration::from_secs(90);
const DEVICES_MAX: usize = 4096;

/// When each device's allowance will be whole again.
#[derive(Default)]
pub struct Allowances(BTreeMap<Address, Time>);

impl Allowances {
    /// Takes one request from the device's allowance, if there is one left.
    pub fn draw(&mut self, now: Time, device: Address) -> bool {
        if self.0.len() >= DEVICES_MAX {
            self.0.retain(|_, whole_at| *whole_at > now);
        }
        if self.0.len() >= DEVICES_MAX && !self.0.contains_key(&device) {
            // The table is there to catch the greedy, so it is the most modest that makes room.
            let modest = self.0.iter().min_by_key(|(_, whole_at)| **whole_at).map(|(device, _)| *device);
            modest.map(|device| self.0.remove(&device));
        }
        let whole_at = self.0.entry(device).or_insert(now);
        let is_allowed = whole_at.since(now) < REFILL * BURST;
        if is_allowed {
            *whole_at = (*whole_at).max(now) + REFILL;
        }
        is_allowed
    }
}

/// Anyone can use up a device's allowance by speaking in its name. So a payer has a second one, which
/// takes their signature on something that could settle their next number.
pub(super) fn signer_of(turn: &Turn, core: &WitnessCore, message: &Message) -> Option<Address> {
    let (charter, verifier) = (turn.charter, turn.verifier);
    let payer = match message {
        Message::Submit { submission } => (submission.batch.orders.iter())
            .find(|order| core.books().admits(order, &[], submission.is_under_way(), charter).is_ok())
            .filter(|_| submission.is_genuine(charter, verifier))
            .map(|order| order.payer),
        Message::Open { opening } => (opening.seq == core.books().account(opening.payer).next
            && opening.is_genuine(charter, verifier))
        .then_some(opening.payer),
        _ => None,
    };
    payer.map(|payer| Address::Handset(charter.member(payer).handset))
}
