//! A payee's word to each payer that it holds their certificate.
//!
//! In a market receipts are read out a few at a time, and nobody acks them. A payer who misses theirs asks.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::mem;

use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, MemberId, Urgency};

use crate::message::{Message, Nonce, Paid};
use crate::papers::Order;
use crate::turn::{Turn, earliest};

/// A certificate may be shown several times over, and one receipt answers them all.
const REPEAT_GAP: Duration = Duration::from_secs(5);
/// A receipt that was read out this lately is read out once more with the next, since it may have been missed.
const ENCORE: Duration = Duration::from_secs(180);
/// So many fit in a frame.
const READ_OUT_MAX: usize = 28;

/// What a payee sends to say that they hold the certificate. `secret` is either party's, and `other` the other party.
pub fn receipt(order: &Order, secret: &Secret, other: MemberId, charter: &Charter) -> Nonce {
    let key = secret.shared_with(&charter.member(other).key, "harrow 2027 receipt");
    Nonce::tag(&key, &[&charter.id[..], &order.canonical()].concat())
}

#[derive(Default)]
pub struct Receipts {
    /// When each that goes to one address was owed, and whether it has been sent.
    addressed: BTreeMap<(Order, Address), (Time, bool)>,
    to_read_out: Vec<Order>,
    read_out_at: Option<Time>,
    last_read_out: (Time, Vec<Paid>),
}

impl Receipts {
    pub fn send(&mut self, now: Time, order: Order, to: Address) {
        self.addressed.retain(|_, (at, is_sent)| !*is_sent || now.since(*at) < REPEAT_GAP);
        self.addressed.entry((order, to)).or_insert((now, false));
    }

    /// By then at the latest.
    pub fn read_out(&mut self, order: Order, by: Time) {
        self.to_read_out.push(order);
        self.read_out_at.get_or_insert(by);
    }

    pub fn due(&self) -> Option<Time> {
        let unsent = self.addressed.values().filter(|(_, is_sent)| !is_sent);
        earliest([unsent.map(|(at, _)| *at).min(), self.read_out_at])
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, secret: &Secret) {
        let (now, charter) = (turn.now, turn.charter);
        let tag = |order: &Order| receipt(order, secret, order.payer, charter);
        for ((order, to), (_, is_sent)) in self.addressed.iter_mut().filter(|(_, (_, is_sent))| !is_sent) {
            turn.send(*to, Urgency::Payment, &Message::Receipt { tag: tag(order) });
            *is_sent = true;
        }
        if self.read_out_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let fresh: Vec<_> =
            self.to_read_out.drain(..).map(|order| Paid { payer: order.payer, tag: tag(&order) }).collect();

        let (at, mut all) = mem::replace(&mut self.last_read_out, (now, fresh.clone()));
        all.truncate(if now.since(at) < ENCORE { READ_OUT_MAX.saturating_sub(fresh.len()) } else { 0 });
        all.extend(fresh);
        for paid in all.chunks(READ_OUT_MAX) {
            // The rest of the crowd can drop a frame unopened that is for one.
            let to = match paid {
                [one] => Address::InEarshot(charter.member(one.payer).handset),
                _ => Address::Nearby,
            };
            turn.send(to, Urgency::Payment, &Message::Receipts { paid: paid.into() });
        }
    }
}
