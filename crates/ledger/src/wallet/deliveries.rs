//! Seeing a certified payment to its payee. The payer keeps the certificate until the payee's own receipt comes,
//! and the sale link until a receipt covers that too.
//!
//! The payer owns the retries. At a market it asks by broadcast, which costs the relays nothing. After that, or
//! anywhere else, it sends to the payee's handset wherever that is.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_base::{RequestId, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Channel, Class, MemberId};

use super::receipts::ReceiptTags;
use crate::message::{Message, Nonce, Subject};
use crate::papers::{Certificate, Memo, Order, Record, SaleLink};
use crate::params::{ASK_NEARBY, ASKS_NEARBY, QUESTION_SPACING};
use crate::rules::Seq;
use crate::turn::Turn;

const DELIVERIES: Table<(MemberId, Seq), Row> = Table::new(0x22);
type Row = (Order, Certificate, Option<RequestId>, Option<Memo>);

struct Delivery {
    order: Order,
    certificate: Certificate,
    payee: MemberId,
    /// `None` for a payment that was keyed in on another device, or forgotten, or is already shown as completed.
    request: Option<RequestId>,
    link: Option<(Memo, SaleLink)>,
    receipt: ReceiptTags,
    /// The payee has most likely heard the certificate announced, so it is asked for the receipt and not shown it.
    is_likely_held: bool,
    /// The payee has been heard to make a sale nearby since the last question.
    is_trading: bool,
    due: Time,
    asks_nearby: u32,
    sendings: u32,
}

impl Delivery {
    /// Whether the link is all that the payee lacks. Only a payment that was keyed in here has one.
    fn owes_only_link(&self) -> bool {
        self.link.is_some() && self.request.is_none()
    }

    fn question(&self) -> Message {
        let Order { payer, seq, .. } = self.order;
        match &self.link {
            Some((_, link)) => Message::Link { order: self.order, link: link.clone(), wants_receipt: true },
            None => Message::WantReceipt { payer, seq, payee: self.payee },
        }
    }

    fn subject(&self) -> Subject {
        Subject::Delivery(self.order.payer, self.order.seq)
    }

    fn try_again(&mut self, turn: &mut Turn) {
        let key = self.subject().key();
        let is_trading = core::mem::take(&mut self.is_trading);
        if is_trading {
            self.asks_nearby = self.asks_nearby.min(ASKS_NEARBY / 2 - 1);
        }
        if turn.carrier.is_at_market() && self.is_likely_held && self.asks_nearby < ASKS_NEARBY {
            // A stall that has sold nothing yet is on the common channel.
            let channel = if self.asks_nearby == ASKS_NEARBY - 2 { Channel::Common } else { Channel::Trade };
            turn.send(Address::Broadcast(channel), Class::Bulk, &self.question()).key = Some(key);
            self.asks_nearby += 1;
            self.due = turn.after_about(ASK_NEARBY.after(self.asks_nearby));
            return;
        }
        let to = Address::Handset(turn.charter.member(self.payee).handset);
        // Nobody is waiting at a stall for a receipt from afar, nor for anything after the first try.
        let class = match (self.is_likely_held, self.sendings) {
            (false, 0) if self.request.is_some() => Class::Expedited,
            _ if self.request.is_some() => Class::Standard,
            _ => Class::Bulk,
        };
        if !turn.is_queued(key) {
            let show = Message::Show { record: Record::Certificate(self.certificate.clone()) };
            turn.send(to, class, &if self.is_likely_held { self.question() } else { show }).key = Some(key);
            // A question is a tenth of the size, and the certificate is sent again only if the answer calls for it.
            self.is_likely_held |= class != Class::Expedited;
        }
        self.due = turn.overdue_at(to, class, self.sendings);
        self.sendings += 1;
    }
}

fn make_link(turn: &Turn, order: &Order, memo: Memo, secret: &Secret) -> Option<(Memo, SaleLink)> {
    SaleLink::make(order, &memo, secret, turn.charter).map(|link| (memo, link))
}

pub struct Deliveries {
    payer: MemberId,
    open: BTreeMap<Seq, Delivery>,
}

impl Deliveries {
    pub fn load(turn: &Turn, payer: MemberId, secret: &Secret, disk: &Disk) -> Result<Self, Damaged> {
        let mut deliveries = Self { payer, open: BTreeMap::new() };
        for (_, row) in DELIVERIES.load::<Vec<_>>(disk)?.into_iter().filter(|((of, _), _)| *of == payer) {
            deliveries.open(turn, secret, row, true, turn.now);
        }
        Ok(deliveries)
    }

    pub fn add(
        &mut self,
        turn: &mut Turn,
        secret: &Secret,
        order: Order,
        certificate: Certificate,
        known: Option<(RequestId, Option<Memo>)>,
        was_announced: bool,
    ) {
        let (request, memo) = known.unzip();
        let due = if was_announced && turn.carrier.is_at_market() {
            turn.after_about(ASK_NEARBY.after(2))
        } else {
            turn.now
        };
        let row = (order, certificate, request, memo.flatten());
        DELIVERIES.put(turn.writes(), &(self.payer, order.seq), &row);
        self.open(turn, secret, row, was_announced || request.is_none(), due);
    }

    fn open(&mut self, turn: &Turn, secret: &Secret, row: Row, is_likely_held: bool, due: Time) {
        let (order, certificate, request, memo) = row;
        let Some((payee, _)) = order.payment() else { return };
        let receipt = ReceiptTags::of(&order, secret, payee, turn.charter);
        let link = memo.and_then(|memo| make_link(turn, &order, memo, secret));
        let delivery = Delivery {
            order,
            certificate,
            payee,
            request,
            link,
            receipt,
            is_likely_held,
            is_trading: false,
            due,
            asks_nearby: 0,
            sendings: 0,
        };
        self.open.insert(order.seq, delivery);
    }

    /// Expects each receipt under the key that its payee has now.
    pub fn rekey(&mut self, turn: &Turn, secret: &Secret) {
        for delivery in self.open.values_mut() {
            delivery.receipt = ReceiptTags::of(&delivery.order, secret, delivery.payee, turn.charter);
            delivery.link =
                delivery.link.take().and_then(|(memo, _)| make_link(turn, &delivery.order, memo, secret));
        }
    }

    /// If the receipt is for a delivery, returns the request that it completes.
    pub fn hear_receipt(&mut self, turn: &mut Turn, tag: Nonce) -> Option<Option<RequestId>> {
        let (&seq, delivery) = self.open.iter_mut().find(|(_, delivery)| delivery.receipt.contains(tag))?;
        let (request, key) = (delivery.request.take(), delivery.subject().key());
        match delivery.link.as_ref().filter(|_| tag != delivery.receipt.with_link) {
            Some((memo, _)) if request.is_some() => {
                let row = (delivery.order, delivery.certificate.clone(), None, Some(memo.clone()));
                DELIVERIES.put(turn.writes(), &(self.payer, seq), &row);
                (delivery.due, delivery.is_likely_held, delivery.asks_nearby, delivery.sendings) =
                    (turn.now, true, 0, 0);
            }
            Some(_) => return Some(None),
            None => {
                self.open.remove(&seq);
                DELIVERIES.remove(turn.writes(), &(self.payer, seq));
            }
        }
        turn.cancel(key);
        Some(request)
    }

    /// Another payer has broadcast a link, which is a question if it `wants_receipt` and a new sale if not.
    ///
    /// Each question puts this payer's own off a little, so that however many wait, the channel carries few. A new sale
    /// shows that its payee is trading here, and need not be looked for through the relays.
    pub fn overhear_link(&mut self, order: &Order, wants_receipt: bool) {
        let payee = order.payment().map(|(payee, _)| payee);
        for delivery in self.open.values_mut().filter(|it| it.is_likely_held && it.sendings == 0) {
            if wants_receipt && delivery.asks_nearby > 0 {
                delivery.due += QUESTION_SPACING;
            } else if !wants_receipt && payee == Some(delivery.payee) {
                delivery.is_trading = true;
            }
        }
    }

    /// The payee says that the certificate never came.
    pub fn hear_missed(&mut self, turn: &mut Turn, from: Address, payer: MemberId, seq: Seq) {
        let was_asked = |it: &&mut Delivery| payer == self.payer && it.is_likely_held;
        let Some(delivery) = self.open.get_mut(&seq).filter(was_asked) else { return };
        if matches!(from, Address::Broadcast(_)) {
            let message = Message::Certified { certificate: delivery.certificate.clone(), congestion: None };
            turn.send(Address::Broadcast(Channel::Trade), Class::Expedited, &message);
        } else if from.handset() == Some(turn.charter.member(delivery.payee).handset) {
            turn.cancel(delivery.subject().key());
            (delivery.is_likely_held, delivery.due) = (false, turn.now);
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.open
            .values_mut()
            .filter(|delivery| delivery.due <= now)
            .for_each(|delivery| delivery.try_again(turn));
    }

    pub fn due(&self) -> Option<Time> {
        self.open.values().map(|delivery| delivery.due).min()
    }

    /// Whether a receipt may be broadcast for it at any moment.
    pub fn awaits_broadcast(&self) -> bool {
        self.open.values().any(|delivery| delivery.is_likely_held && delivery.sendings == 0)
    }

    /// Whether every payee holds their certificate, though some may lack the link.
    pub fn are_receipted(&self) -> bool {
        self.open.values().all(Delivery::owes_only_link)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }
}
