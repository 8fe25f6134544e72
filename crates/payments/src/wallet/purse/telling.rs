//! Telling a payee of an order that is still pending, so that the till can show it as in hand, and that it has come to nothing.

use alloc::vec::Vec;

use harrow_base::{RequestId, Time};
use harrow_charter::{Address, Urgency};

use super::Purse;
use crate::message::Message;
use crate::papers::{Certificate, Order, Record, SaleLink};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

const AGAIN: Backoff = Backoff::secs(15, 120);
const SENDINGS: u32 = 5;
/// A retraction goes by relays, since the customer may have left, and so is repeated less.
const RETRACT_AGAIN: Backoff = Backoff::secs(900, 1800);
const RETRACTIONS: u32 = 3;

/// The certificate that has taken the number of an order which a till has in hand.
struct Retraction {
    certificate: Certificate,
    till: Address,
    sendings: u32,
    due: Time,
}

struct Pending {
    order: Order,
    link: SaleLink,
    sendings: u32,
    due: Time,
}

/// The links of signed orders. Nothing acknowledges them, so each is sent a few times. If none is heard, the link
/// comes with the delivery.
#[derive(Default)]
pub struct Telling {
    links: Vec<Pending>,
    retractions: Vec<Retraction>,
}

impl Telling {
    pub fn add(&mut self, turn: &mut Turn, order: Order, link: SaleLink) {
        self.links.push_mut(Pending { order, link, sendings: 0, due: turn.now }).send(turn);
    }

    pub fn retract(&mut self, now: Time, till: Address, certificate: &Certificate) {
        if !self.retractions.iter().any(|it| it.till == till && it.certificate == *certificate) {
            self.retractions.push(Retraction {
                certificate: certificate.clone(),
                till,
                sendings: 0,
                due: now,
            });
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.links.iter().map(|it| it.due).chain(self.retractions.iter().map(|it| it.due)).min()
    }

    /// `next` is the first number that is not settled. A crowded market has no channel to spare for repeats.
    pub fn handle_timeout(&mut self, turn: &mut Turn, next: Seq, is_thronged: bool) {
        let now = turn.now;
        self.links.retain(|it| it.order.seq >= next && it.sendings < SENDINGS && !is_thronged);
        self.links.iter_mut().filter(|it| it.due <= now).for_each(|it| it.send(turn));
        for it in self.retractions.iter_mut().filter(|it| it.due <= now) {
            turn.send(
                it.till,
                Urgency::Text,
                &Message::Show { record: Record::Certificate(it.certificate.clone()) },
            );
            (it.due, it.sendings) = (now + RETRACT_AGAIN.after(it.sendings), it.sendings + 1);
        }
        self.retractions.retain(|it| it.sendings < RETRACTIONS);
    }
}

impl Purse {
    /// The certificate has taken the number of this request's order. If a till was told of that order, it is shown so.
    pub(super) fn retract_link(&mut self, turn: &Turn, request: RequestId, certificate: &Certificate) {
        if let Some(keyed) = self.payer.payments().get(request).filter(|it| it.purchase.sale().is_some()) {
            let till = Address::Handset(turn.charter.member(keyed.purchase.payee).handset);
            self.telling.retract(turn.now, till, certificate);
        }
    }
}

impl Pending {
    fn send(&mut self, turn: &mut Turn) {
        // A repeat must not take the airtime that the order itself is waiting for.
        if let Some((payee, _)) = self.order.payment().filter(|_| self.sendings == 0 || !turn.is_dry()) {
            let message = Message::Link { order: self.order, link: self.link.clone(), wants_receipt: false };
            turn.send(Address::InEarshot(turn.charter.member(payee).handset), Urgency::Payment, &message);
        }
        (self.due, self.sendings) = (turn.now + AGAIN.after(self.sendings), self.sendings + 1);
    }
}
