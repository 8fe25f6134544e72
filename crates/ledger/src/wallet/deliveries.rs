//! Seeing a certified payment to its payee. The payer keeps the certificate, and goes on showing it,
//! until the payee's own receipt comes.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Charter, MemberId, Urgency};

use super::bustle::{Bustle, MARKET_ORDERS, to_scale};
use crate::message::{Message, Nonce};
use crate::papers::{Certificate, Order, Record};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

const DELIVERIES: Table<(MemberId, Seq), (Order, Certificate, Option<RequestId>)> = Table::new(0x22);

/// In a market the clerk calls the certificate out, and the payer steps in only if no receipt follows.
const CLERKS_CALLS: Duration = Duration::from_secs(10);
const AGAIN: Backoff = Backoff::secs(8, 90);
/// A payee that has been silent for this many tries is probably switched off, and is tried only rarely.
const PROMPT_TRIES: u32 = 16;
/// A certificate that is younger than this is not one that was left behind at the market.
const FRESH: Duration = Duration::from_secs(1200);
const THRONG_AGAIN: Backoff = Backoff::secs(20, 600);
const SEARCH_AGAIN: Backoff = Backoff::secs(3600, 3 * 3600);
/// The way back to a market that was jammed is a long queue.
const AFTER_MARKET_AGAIN: Backoff = Backoff::secs(1800, 2 * 3600);
const SLOW_AGAIN: Duration = Duration::from_secs(600);
/// In a market the payee is almost surely in earshot, so only one try in this many troubles the relays.
const TRIES_PER_SEARCH: u32 = 4;

/// What a payee sends to say that they hold the certificate. `secret` is either party's, and `other` the other party.
pub fn receipt(order: &Order, secret: &Secret, other: MemberId, charter: &Charter) -> Nonce {
    let key = secret.shared_with(&charter.member(other).key, "harrow 2027 receipt");
    Nonce::tag(&key, &[&charter.id[..], &order.canonical()].concat())
}

struct Delivery {
    certificate: Certificate,
    payee: MemberId,
    /// A payee cannot tell where a guest is, unless it is shown the certificate.
    is_from_guest: bool,
    /// `None` for a payment that was keyed in on another device, or forgotten.
    request: Option<RequestId>,
    receipt: Nonce,
    due: Time,
    tries: u32,
    /// The tries that troubled the relays.
    searches: u32,
    /// Whether the payee has been asked for the receipt, and has yet to say that they lack the certificate.
    has_asked: bool,
    /// Certified after the payer went home, so that the payee may well not have heard it called.
    is_from_home: bool,
}

impl Delivery {
    fn show(&self) -> Message {
        Message::Show { record: Record::Certificate(self.certificate.clone()) }
    }

    /// Where to show the certificate now, and how long to wait for the receipt.
    fn next_try(&self, turn: &Turn, bustle: &Bustle) -> (Address, Urgency, Duration) {
        let payee = Address::Handset(turn.charter.member(self.payee).handset);
        let is_search = self.tries % TRIES_PER_SEARCH == 1;
        // What was called out at a market has all but surely reached its payee, and only the receipt is missing.
        let was_called = self.certificate.batch.orders.len() >= MARKET_ORDERS;
        // Payers who go on showing certificates take each other for a throng long after the payee has left.
        let is_over = was_called && self.tries >= TRIES_PER_SEARCH && !bustle.is_busy(turn);
        let is_at_home = bustle.is_home_from_jam(turn);
        if bustle.is_thronged(turn)
            && !is_at_home
            && !is_over
            && self.tries < PROMPT_TRIES
            && (was_called || !is_search)
        {
            (Address::Nearby, Urgency::Payment, THRONG_AGAIN.after(self.tries))
        } else if self.is_from_home && self.searches == 1 {
            // The question may lie behind hours of texts, and a payment should not.
            (payee, Urgency::Payment, to_scale(turn, SEARCH_AGAIN.after(self.searches)))
        } else if was_called {
            (payee, Urgency::Text, to_scale(turn, SEARCH_AGAIN.after(self.searches)))
        } else if self.tries >= PROMPT_TRIES {
            (payee, Urgency::Text, SLOW_AGAIN)
        } else if bustle.is_brisk(turn.now) && !is_at_home && !is_search {
            (Address::Nearby, Urgency::Payment, AGAIN.after(self.tries))
        } else if bustle.was_jammed(turn.now) {
            (payee, Urgency::Text, to_scale(turn, AFTER_MARKET_AGAIN.after(self.searches)))
        } else {
            (payee, Urgency::Payment, AGAIN.after(self.tries))
        }
    }
}

pub struct Deliveries {
    payer: MemberId,
    open: BTreeMap<Seq, Delivery>,
}

impl Deliveries {
    pub fn load(turn: &Turn, payer: MemberId, secret: &Secret, disk: &Disk) -> Result<Self, Damaged> {
        let mut deliveries = Self { payer, open: BTreeMap::new() };
        for (_, row) in DELIVERIES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == payer) {
            deliveries.open(turn, secret, row, turn.now);
        }
        Ok(deliveries)
    }

    pub fn add(
        &mut self,
        turn: &mut Turn,
        secret: &Secret,
        order: Order,
        certificate: Certificate,
        request: Option<RequestId>,
        bustle: &Bustle,
    ) {
        let is_called = certificate.batch.orders.len() > 1 || bustle.is_brisk(turn.now);
        let due = if is_called {
            turn.after_about(CLERKS_CALLS + bustle.receipt_spread(turn.now))
        } else {
            turn.now
        };
        let is_from_home =
            bustle.is_home_from_jam(turn) && turn.now.since(certificate.batch.stamp.time()) < FRESH;
        let row = (order, certificate, request);
        DELIVERIES.put(turn.writes(), &(self.payer, order.seq), &row);
        self.open(turn, secret, row, due);
        self.open.entry(order.seq).and_modify(|delivery| delivery.is_from_home = is_from_home);
    }

    fn open(
        &mut self,
        turn: &Turn,
        secret: &Secret,
        row: (Order, Certificate, Option<RequestId>),
        due: Time,
    ) {
        let (order, certificate, request) = row;
        if let Some((payee, _)) = order.payment() {
            let receipt = receipt(&order, secret, payee, turn.charter);
            self.open.insert(
                order.seq,
                Delivery {
                    certificate,
                    payee,
                    is_from_guest: order.is_from_guest(),
                    request,
                    receipt,
                    due,
                    tries: 0,
                    searches: 0,
                    has_asked: false,
                    is_from_home: false,
                },
            );
        }
    }

    /// Expects each receipt under the key that its payee has now.
    pub fn rekey(&mut self, turn: &Turn, secret: &Secret) {
        for (seq, delivery) in &mut self.open {
            if let Some((_, order)) = delivery.certificate.order_of(self.payer, *seq) {
                delivery.receipt = receipt(order, secret, delivery.payee, turn.charter);
            }
        }
    }

    /// If the receipt ends a delivery, returns that delivery's request.
    pub fn hear_receipt(&mut self, turn: &mut Turn, tag: Nonce) -> Option<Option<RequestId>> {
        let (seq, delivery) = self.open.extract_if(.., |_, delivery| delivery.receipt == tag).next()?;
        DELIVERIES.remove(turn.writes(), &(self.payer, seq));
        Some(delivery.request)
    }

    pub fn hear_missed(&mut self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq) {
        if let Some(delivery) = self.open.get_mut(&seq).filter(|it| payer == self.payer && it.has_asked)
            && from == Address::Handset(turn.charter.member(delivery.payee).handset)
        {
            delivery.has_asked = false;
            turn.send(from, Urgency::Payment, &delivery.show());
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let now = turn.now;
        for (&seq, delivery) in self.open.iter_mut().filter(|(_, delivery)| delivery.due <= now) {
            let (to, urgency, wait) = delivery.next_try(turn, bustle);
            delivery.has_asked = urgency == Urgency::Text && !delivery.is_from_guest;
            let message = if delivery.has_asked {
                Message::WantReceipt { payer: self.payer, seq, payee: delivery.payee }
            } else {
                delivery.show()
            };
            turn.send(to, urgency, &message);
            delivery.searches += u32::from(to != Address::Nearby);
            (delivery.due, delivery.tries) = (turn.after_about(wait), delivery.tries + 1);
        }
    }

    pub fn due(&self) -> Option<Time> {
        self.open.values().map(|delivery| delivery.due).min()
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}
