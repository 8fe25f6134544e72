//! How sale links cross a market. Its common channel has no room for a frame from each payer, so a link is piggybacked on
//! its order's offer, and the clerk broadcasts those of the whole batch in one list.
//!
//! A clerk can neither read nor forge a link. If it drops one, the receipt shows that, and the payer sends it directly.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency};

use crate::message::{LinkList, Message, Ticket};
use crate::papers::{Batch, Order, SaleLink};
use crate::turn::{Backoff, Turn};

/// A link with no note, and its share of a list's header.
const LINK_BYTES: usize = 7;
/// A clerk may be gathering one batch while another waits for its seal.
const CARRIED_MAX: usize = 2 * Batch::ORDERS_MAX;
/// A list need only last until the next call of its certificate.
const LISTS_MAX: usize = 32;
const AWAITED_MAX: usize = Batch::ORDERS_MAX;

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, len_max: usize) {
    if queue.len() >= len_max {
        queue.pop_front();
    }
    queue.push_back(item);
}

/// Sends a link straight to its payee, once.
pub fn send_in_earshot(turn: &mut Turn, order: Order, link: SaleLink) {
    if let Some((payee, _)) = order.payment() {
        let payee = Address::InEarshot(turn.charter.member(payee).handset);
        turn.send(payee, Urgency::Payment, &Message::Link { order, link, wants_receipt: false });
    }
}

/// The links of orders that are pending away from a market. Nothing acknowledges them, and a payment that is slow is
/// the one for which the till most needs to show an order in hand, so each is said again a few times.
#[derive(Default)]
pub struct PendingLinks(Vec<(Order, SaleLink, u32, Time)>);

impl PendingLinks {
    const AGAIN: Backoff = Backoff::secs(15, 120);
    const REPEATS: u32 = 4;

    pub fn send(&mut self, turn: &mut Turn, order: Order, link: SaleLink) {
        send_in_earshot(turn, order, link.clone());
        self.0.push((order, link, 0, turn.after_about(Self::AGAIN.first)));
    }

    pub fn forget(&mut self, payer: MemberId) {
        self.0.retain(|(order, ..)| order.payer != payer);
    }

    pub fn due(&self) -> Option<Time> {
        self.0.iter().map(|&(.., due)| due).min()
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let now = turn.now;
        for (order, link, repeats, due) in self.0.iter_mut().filter(|(.., due)| *due <= now) {
            send_in_earshot(turn, *order, link.clone());
            *repeats += 1;
            *due = turn.after_about(Self::AGAIN.after(*repeats));
        }
        self.0.retain(|&(_, _, repeats, _)| repeats < Self::REPEATS);
    }
}

/// The links of the orders that a handset offers, or has taken as a clerk.
#[derive(Default)]
pub struct CarriedLinks(VecDeque<(Order, SaleLink)>);

impl CarriedLinks {
    /// An order's first link stands, so that a stranger who repeats an offer cannot spoil it.
    pub fn add(&mut self, order: Order, link: &SaleLink) {
        if !link.has_note() && self.of(&order).is_none() {
            push_bounded(&mut self.0, (order, link.clone()), CARRIED_MAX);
        }
    }

    pub fn of(&self, order: &Order) -> Option<SaleLink> {
        self.0.iter().find(|(held, _)| held == order).map(|(_, link)| link.clone())
    }

    /// Sends the batch's links to all in earshot, in lists of one frame each. A lone order's concerns only its payee.
    pub fn broadcast(&self, turn: &mut Turn, batch: &Batch) {
        if let [order] = batch.orders[..] {
            return self.of(&order).into_iter().for_each(|link| send_in_earshot(turn, order, link));
        }
        let links: Vec<_> = batch.orders.iter().map(|order| self.of(order)).collect();
        let message = |first: usize, links: &[Option<SaleLink>]| Message::Links {
            list: LinkList { ticket: Ticket::of(batch), first_place: first as u8, links: links.into() },
        };
        let frames = links.len().div_ceil(turn.carrier.piece_bytes() / LINK_BYTES);
        let per_frame = links.len().div_ceil(frames);
        for (index, links) in links.chunks(per_frame).enumerate() {
            if links.iter().any(Option::is_some) {
                turn.send(Address::Nearby, Urgency::Payment, &message(index * per_frame, links));
            }
        }
    }
}

/// A payee's side. A list names no order, so it is matched with its batch's certificate, whichever comes first.
#[derive(Default)]
pub struct HeardLists {
    lists: VecDeque<LinkList>,
    /// The orders that pay this member and lack a link, each with its batch and its place there.
    awaited: VecDeque<(Ticket, usize, Order)>,
}

impl HeardLists {
    /// Returns what the list gives as the links of awaited orders. They have yet to be checked.
    pub fn hear_list(&mut self, list: &LinkList) -> Vec<(Order, SaleLink)> {
        if self.lists.contains(list) {
            return Vec::new();
        }
        push_bounded(&mut self.lists, list.clone(), LISTS_MAX);
        let link = |&(ticket, place, order)| Some((order, list.link_at(ticket, place)?.clone()));
        self.awaited.iter().filter_map(link).collect()
    }

    /// Returns what the lists so far give as the link of the order at this place, and looks for it in those to come.
    pub fn await_link(&mut self, batch: &Batch, place: usize) -> Vec<SaleLink> {
        let ticket = Ticket::of(batch);
        push_bounded(&mut self.awaited, (ticket, place, batch.orders[place]), AWAITED_MAX);
        self.lists.iter().filter_map(|list| list.link_at(ticket, place)).cloned().collect()
    }
}
