//! A payee's word to each payer that it holds their certificate.
//!
//! At a market, receipts are first read out in a room (`reading.rs`). All that are still wanted after that share one *bulletin*
//! on the common channel. The less airtime a stall has, the longer it lets them gather, and the less each costs.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::cmp::Reverse;

use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, Urgency};
use harrow_ledger::wallet::Counted;

use super::links::Links;
use super::reading;
use crate::message::{Message, Paid};
use crate::papers::Batch;
use crate::parameters::deliveries::URGENT_FOR;
use crate::parameters::receipts::{
    AMPLE_RESERVE, BULLETIN_LIFE, BULLETINS, ENTRY_EARNED_IN, GAP_PER_SHORTFALL, LISTED_MAX, NARROW_GAP,
    PER_FRAME, REPEAT_GAP, RESERVE_PER_READING, SPARE_RESERVE,
};
use crate::turn::{Turn, earliest};

pub fn has_ample_airtime(turn: &Turn) -> bool {
    turn.carrier.reserve() >= AMPLE_RESERVE
}

/// How much longer the next list waits, after one of so many entries.
pub fn time_to_earn(turn: &Turn, entries: usize) -> Duration {
    if turn.is_dry() { ENTRY_EARNED_IN * entries as u32 } else { Duration::ZERO }
}

/// For what payer and payee say of a payment that is certified. Between two markets it shares frames with the texts:
/// a frame of its own at each of twenty hops would cost as much as the certificate. So it does behind a backlog.
pub fn urgency_of_answer(turn: &Turn, payer: MemberId, payee: MemberId, asker: Address) -> Urgency {
    let is_queued = turn.is_narrow() && turn.is_queueing()
        || (turn.is_backlogged() || turn.carrier.is_jammed()) && !turn.carrier.is_in_crowd();
    let is_near =
        matches!(asker, Address::InEarshot(_)) || turn.charter.share_market(payer, payee) && !is_queued;
    if is_near { Urgency::Payment } else { Urgency::Text }
}

#[derive(Default)]
pub struct Receipts {
    addressed: BTreeMap<(Counted, Address), Addressed>,
    /// By when, in which room, and how many readings came before.
    readings: BTreeMap<(Time, Address, u32), Vec<Counted>>,
    bulletin: BTreeMap<Counted, Listed>,
    next_bulletin_at: Time,
}

/// A receipt that goes to one address.
struct Addressed {
    owed_at: Time,
    is_sent: bool,
    is_late: bool,
}

/// Ordered by its claim to a place in the next bulletin.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    /// How many more bulletins are sent for its sake.
    prompts: u8,
    /// How many more it is in.
    bulletins: u8,
    since: Reverse<Time>,
}

impl Receipts {
    pub fn send(&mut self, now: Time, order: Counted, to: Address) {
        self.send_again(now, order, to, Duration::ZERO);
    }

    /// For a payment that came this long ago. Nobody is standing by for a late receipt, so it shares frames with the texts.
    pub fn send_again(&mut self, now: Time, order: Counted, to: Address, age: Duration) {
        if matches!(to, Address::InEarshot(_)) {
            return self.list(now, order, 1);
        }
        self.addressed.retain(|_, it| !it.is_sent || now.since(it.owed_at) < REPEAT_GAP);
        self.addressed.entry((order, to)).or_insert(Addressed {
            owed_at: now,
            is_sent: false,
            is_late: age > URGENT_FOR,
        });
    }

    fn list(&mut self, now: Time, order: Counted, prompts: u8) {
        self.bulletin.insert(order, Listed { prompts, bulletins: BULLETINS, since: Reverse(now) });
        if self.bulletin.len() > LISTED_MAX
            && let Some((&last, _)) = self.bulletin.iter().min_by_key(|(_, listed)| **listed)
        {
            self.bulletin.remove(&last);
        }
    }

    /// For the order at this place of a batch whose certificate has just been called out.
    pub fn read_out(&mut self, turn: &Turn, order: Counted, batch: &Batch, place: usize, is_rush: bool) {
        // A narrow band has no rooms.
        if turn.is_in_narrow_crowd() {
            return self.list(turn.now, order, BULLETINS - 1);
        }
        // Half of a rush's payers miss their reading, so the first who asks is answered for all.
        if is_rush {
            self.list(turn.now, order, 0);
        }
        for (after, repeats) in reading::turns(batch, place, is_rush).into_iter().zip(0..) {
            self.readings
                .entry((turn.now + after, Address::Room(batch.ward), repeats))
                .or_default()
                .push(order);
        }
    }

    fn bulletin_due(&self) -> Option<Time> {
        self.bulletin.values().any(|it| it.prompts > 0).then_some(self.next_bulletin_at)
    }

    pub fn due(&self) -> Option<Time> {
        let unsent = self.addressed.values().filter(|it| !it.is_sent);
        earliest([
            unsent.map(|it| it.owed_at).min(),
            self.readings.keys().next().map(|&(at, ..)| at),
            self.bulletin_due(),
        ])
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, secret: &AgreementKey, links: &Links) {
        let (now, charter) = (turn.now, turn.charter);
        let tag = |order: &Counted| order.receipt(links.memo_of(order), secret, charter);
        let list = |orders: &[Counted]| {
            Vec::from_iter(orders.iter().map(|order| Paid { payer: order.payer, tag: tag(order) }))
        };
        let say = |turn: &mut Turn, to, orders: &[Counted]| {
            turn.send(to, Urgency::Payment, &Message::Receipts { paid: list(orders) });
        };
        let mut unsent = BTreeMap::<_, Vec<_>>::new();
        for (&(order, to), it) in self.addressed.iter_mut().filter(|(_, it)| !it.is_sent) {
            let payee = order.payment().map_or(order.payer, |(payee, _)| payee);
            // From a market a text may wait for the close.
            let is_late = it.is_late && !turn.carrier.is_in_crowd();
            let urgency =
                if is_late { Urgency::Text } else { urgency_of_answer(turn, order.payer, payee, to) };
            unsent.entry((to, urgency)).or_default().push(order);
            it.is_sent = true;
        }
        for ((to, urgency), orders) in unsent {
            if orders.iter().all(|it| it.payer == orders[0].payer) {
                orders.iter().for_each(|it| turn.send(to, urgency, &Message::Receipt { tag: tag(it) }));
            } else {
                turn.send(to, urgency, &Message::PassOn { paid: list(&orders) });
            }
        }
        for ((_, room, repeats), orders) in self.readings.extract_if(.., |(at, ..), _| *at <= now) {
            if turn.carrier.reserve() >= RESERVE_PER_READING * repeats {
                orders.chunks(PER_FRAME).for_each(|orders| say(turn, room, orders));
            }
        }
        if self.bulletin_due().is_some_and(|due| due <= now) {
            let orders = self.take_bulletin(turn);
            self.next_bulletin_at += time_to_earn(turn, orders.len());
            say(turn, Address::Nearby, &orders);
        }
    }

    fn take_bulletin(&mut self, turn: &mut Turn) -> Vec<Counted> {
        let gap = AMPLE_RESERVE.saturating_sub(turn.carrier.reserve()) * GAP_PER_SHORTFALL;
        self.next_bulletin_at =
            turn.after_about(gap.max(if turn.is_in_narrow_crowd() { NARROW_GAP } else { Duration::ZERO }));
        self.bulletin
            .retain(|_, it| it.prompts > 0 || it.bulletins > 0 && turn.now.since(it.since.0) < BULLETIN_LIFE);
        let may_repeat = turn.carrier.reserve() >= SPARE_RESERVE;
        let mut listed =
            Vec::from_iter(self.bulletin.iter_mut().filter(|(_, it)| may_repeat || it.prompts > 0));
        listed.sort_by_key(|(_, it)| Reverse(**it));
        let take = |(order, it): (&Counted, &mut Listed)| {
            (it.prompts, it.bulletins) = (it.prompts.saturating_sub(1), it.bulletins - 1);
            *order
        };
        listed.into_iter().take(PER_FRAME).map(take).collect()
    }
}
