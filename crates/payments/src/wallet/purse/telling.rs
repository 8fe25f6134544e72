//! Telling a payee of an order that is still pending, so that the till can show it as in hand.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Urgency};

use crate::message::Message;
use crate::papers::{Order, SaleLink};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

const AGAIN: Backoff = Backoff::secs(15, 120);
const SENDINGS: u32 = 5;

struct Pending {
    order: Order,
    link: SaleLink,
    sendings: u32,
    due: Time,
}

/// The links of signed orders. Nothing acknowledges them, so each is sent a few times. If none is heard, the link
/// comes with the delivery.
#[derive(Default)]
pub struct Telling(Vec<Pending>);

impl Telling {
    pub fn add(&mut self, turn: &mut Turn, order: Order, link: SaleLink) {
        self.0.push_mut(Pending { order, link, sendings: 0, due: turn.now }).send(turn);
    }

    pub fn due(&self) -> Option<Time> {
        self.0.iter().map(|pending| pending.due).min()
    }

    /// `next` is the first number that is not settled. A crowded market has no channel to spare for repeats.
    pub fn handle_timeout(&mut self, turn: &mut Turn, next: Seq, is_thronged: bool) {
        let now = turn.now;
        self.0.retain(|it| it.order.seq >= next && it.sendings < SENDINGS && !is_thronged);
        self.0.iter_mut().filter(|it| it.due <= now).for_each(|it| it.send(turn));
    }
}

impl Pending {
    fn send(&mut self, turn: &mut Turn) {
        if let Some((payee, _)) = self.order.payment() {
            let message = Message::Link { order: self.order, link: self.link.clone(), wants_receipt: false };
            turn.send(Address::InEarshot(turn.charter.member(payee).handset), Urgency::Payment, &message);
        }
        (self.due, self.sendings) = (turn.now + AGAIN.after(self.sendings), self.sendings + 1);
    }
}
