//! A payee's word to each payer that it holds their certificate.
//!
//! At a market the receipts go out together on the trade channel. A busy stall sends longer lists less often, as
//! its airtime allows, so a backlog makes each receipt cheaper.

use alloc::collections::{BTreeSet, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Address, Channel, Charter, Class, MemberId};

use super::links::Links;
use crate::message::{Message, Nonce, Paid, Subject};
use crate::papers::Order;
use crate::turn::{Turn, earliest};

/// So many fit a frame.
const LIST_MAX: usize = 28;
/// A list repeats up to this many receipts of the lists just before it, for payers who missed those.
const REPEATS_MAX: usize = 3;
const REPEAT_MEMORY: Duration = Duration::from_secs(20);
/// One certificate prompts many stalls at once. They wait for its second announcement, and then each takes the slot
/// of its place in the batch.
const FIRST_SLOT: Duration = Duration::from_millis(1800);
const SLOT: Duration = Duration::from_millis(110);
/// And this share of the time that it needs to earn back the airtime that it has spent.
const DEBT_SHARE: f32 = 0.012;

/// What a payee sends to say that they hold an order's certificate. Which of the two it is acknowledges the sale link,
/// at no cost in bytes.
#[derive(Clone, Copy)]
pub struct ReceiptTags {
    pub without_link: Nonce,
    pub with_link: Nonce,
}

impl ReceiptTags {
    /// `secret` is either party's, and `other` the other party.
    pub fn of(order: &Order, secret: &Secret, other: MemberId, charter: &Charter) -> Self {
        let key = secret.shared_with(&charter.member(other).key, "harrow 2027 receipt");
        let tag = |suffix: &[u8]| Nonce::tag(&key, &[&charter.id[..], &order.canonical(), suffix].concat());
        Self { without_link: tag(&[]), with_link: tag(&[1]) }
    }

    pub fn contains(self, tag: Nonce) -> bool {
        tag == self.without_link || tag == self.with_link
    }
}

#[derive(Default)]
pub struct Receipts {
    addressed: BTreeSet<(Order, Address, Class)>,
    /// Those to be broadcast, and when the next list goes.
    unlisted: Vec<Order>,
    list_due: Option<Time>,
    /// The latest that were, newest first.
    listed: VecDeque<(Time, Order, Paid)>,
}

impl Receipts {
    /// An answer to a broadcast is broadcast too. Any other travels in the class that its question did.
    pub fn owe(&mut self, turn: &mut Turn, order: Order, to: Address, place: Option<usize>) {
        if !matches!(to, Address::Broadcast(_)) {
            self.addressed.insert((order, to, turn.class));
        } else if !self.unlisted.contains(&order) {
            self.unlisted.push(order);
            let wait = place.map_or(Duration::ZERO, |place| FIRST_SLOT + SLOT * place as u32)
                + turn.carrier.airtime_debt().mul_f32(DEBT_SHARE);
            self.list_due.get_or_insert(turn.now + wait);
        }
    }

    pub fn due(&self) -> Option<Time> {
        earliest([(!self.addressed.is_empty()).then_some(Time::ZERO), self.list_due])
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, payee: MemberId, secret: &Secret, links: &Links) {
        let (now, charter) = (turn.now, turn.charter);
        let paid = |order: &Order| {
            let tags = ReceiptTags::of(order, secret, order.payer, charter);
            Paid {
                payer: order.payer,
                tag: if links.holds(order) { tags.with_link } else { tags.without_link },
            }
        };
        for (order, to, class) in core::mem::take(&mut self.addressed) {
            turn.send(to, class, &Message::Receipt { tag: paid(&order).tag });
        }
        if self.list_due.take_if(|due| *due <= now).is_none() {
            return;
        }
        // The last list has not found the channel clear yet, so this one takes its place and its receipts.
        let key = Subject::Receipts(payee).key();
        let unsent_at = self.listed.front().map(|&(at, ..)| at).filter(|_| turn.is_queued(key));
        self.listed.retain(|(at, order, _)| {
            !self.unlisted.contains(order) && (Some(*at) == unsent_at || now.since(*at) < REPEAT_MEMORY)
        });
        let unsent = self
            .listed
            .iter_mut()
            .filter(|(at, ..)| Some(*at) == unsent_at)
            .map(|(at, ..)| *at = now)
            .count();
        let fresh = self.unlisted.len().min(LIST_MAX.saturating_sub(unsent));
        self.unlisted.drain(..fresh).for_each(|order| self.listed.push_front((now, order, paid(&order))));
        self.listed.truncate((fresh + unsent + REPEATS_MAX).min(LIST_MAX));
        self.list_due = (!self.unlisted.is_empty()).then(|| turn.after_about(FIRST_SLOT));
        let paid = self.listed.iter().map(|&(.., paid)| paid).collect();
        turn.send(Address::Broadcast(Channel::Trade), Class::Standard, &Message::Receipts { paid }).key =
            Some(key);
    }
}
