//! A payee's word to each payer that it holds their certificate.

use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::keys::AgreementKey;
use harrow_charter::{Address, MemberId, Urgency};
use harrow_ledger::wallet::Counted;

use super::bustle::FULL_ORDERS;
use super::links::Links;
use super::{narrow, reading};
use crate::message::{Message, Paid};
use crate::papers::Batch;
use crate::turn::{Turn, earliest};

/// A certificate may be shown several times over, and one receipt answers them all.
const REPEAT_GAP: Duration = Duration::from_secs(5);
/// So many fit a frame.
const RECEIPTS_MAX: usize = 28;
/// A busy stallholder needs all its airtime to read out each receipt once. With less than this in hand it does no more.
const AMPLE_RESERVE: Duration = Duration::from_secs(11);

/// In a rush half the payers miss their reading. So whoever asks is answered aloud, with a *round-up* of the stall's other
/// receipts from the rush. Each is in so many of those, within so long.
const ROUND_UPS: u8 = 3;
const ROUND_UP_MEMORY: Duration = Duration::from_secs(900);
const OF_THE_RUSH_MAX: usize = 256;

pub fn has_ample_airtime(turn: &Turn) -> bool {
    turn.carrier.reserve() >= AMPLE_RESERVE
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
    /// When each that goes to one address was owed, and whether it has been sent.
    addressed: BTreeMap<(Counted, Address), (Time, bool)>,
    /// By when, where, and whether it can be left out for want of airtime.
    to_read_out: BTreeMap<(Time, Address, bool), Vec<Counted>>,
    /// In how many round-ups each has been, and when it came.
    of_the_rush: VecDeque<(u8, Time, Counted)>,
}

impl Receipts {
    pub fn send(&mut self, now: Time, order: Counted, to: Address) {
        self.addressed.retain(|_, (at, is_sent)| !*is_sent || now.since(*at) < REPEAT_GAP);
        self.addressed.entry((order, to)).or_insert((now, false));
    }

    /// For a payer who has asked.
    pub fn answer(&mut self, now: Time, order: Counted, to: Address) {
        self.forget_rush(now);
        self.of_the_rush.retain(|&(.., other)| other != order);
        if self.of_the_rush.is_empty() || !matches!(to, Address::InEarshot(_)) {
            return self.send(now, order, to);
        }
        self.of_the_rush.make_contiguous().sort();
        let round_up = self.to_read_out.entry((now, Address::Nearby, false)).or_default();
        round_up.push(order);
        for (times, _, other) in self.of_the_rush.iter_mut().take(RECEIPTS_MAX - 1) {
            *times += 1;
            round_up.push(*other);
        }
    }

    fn forget_rush(&mut self, now: Time) {
        self.of_the_rush.retain(|&(times, at, _)| times < ROUND_UPS && now.since(at) < ROUND_UP_MEMORY);
    }

    /// For the order at this place of a batch whose certificate has just been called out.
    pub fn read_out(&mut self, turn: &Turn, order: Counted, batch: &Batch, place: usize, is_rush: bool) {
        if let Some((payee, _)) = order.payment().filter(|_| narrow::is_throng(turn)) {
            for at in narrow::readings(turn.now, payee) {
                self.to_read_out.entry((at, Address::Nearby, false)).or_default().push(order);
            }
            return;
        }
        self.forget_rush(turn.now);
        if (is_rush || batch.orders.len() >= FULL_ORDERS) && self.of_the_rush.len() < OF_THE_RUSH_MAX {
            self.of_the_rush.push_back((0, turn.now, order));
        }
        let room = Address::Room(reading::room_for(batch, turn.charter));
        for (at, is_again) in reading::turns(turn.now, batch, place, is_rush).zip([false, true]) {
            self.to_read_out.entry((at, room, is_again)).or_default().push(order);
        }
    }

    /// On a narrow band a receipt costs a sixth as much in a reading as alone, and is often still due in the next ones.
    pub fn read_out_again(&mut self, now: Time, payee: MemberId, order: Counted) {
        for at in narrow::readings(now, payee).take(narrow::LINK_READINGS as usize) {
            let orders = self.to_read_out.entry((at, Address::Nearby, false)).or_default();
            if !orders.contains(&order) {
                orders.push(order);
            }
        }
    }

    pub fn due(&self) -> Option<Time> {
        let unsent = self.addressed.values().filter(|(_, is_sent)| !is_sent);
        earliest([unsent.map(|(at, _)| *at).min(), self.to_read_out.keys().next().map(|&(at, ..)| at)])
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, secret: &AgreementKey, links: &Links) {
        let (now, charter) = (turn.now, turn.charter);
        let tag = |order: &Counted| order.receipt(links.holds(order), secret, charter);
        for ((order, to), (_, is_sent)) in self.addressed.iter_mut().filter(|(_, (_, is_sent))| !is_sent) {
            let payee = order.payment().map_or(order.payer, |(payee, _)| payee);
            let urgency = urgency_of_answer(turn, order.payer, payee, *to);
            turn.send(*to, urgency, &Message::Receipt { tag: tag(order) });
            *is_sent = true;
        }
        for ((_, room, is_again), orders) in self.to_read_out.extract_if(.., |(at, ..), _| *at <= now) {
            if is_again && !has_ample_airtime(turn) {
                continue;
            }
            for orders in orders.chunks(RECEIPTS_MAX) {
                let paid = orders.iter().map(|order| Paid { payer: order.payer, tag: tag(order) }).collect();
                turn.send(room, Urgency::Payment, &Message::Receipts { paid });
            }
        }
    }
}
