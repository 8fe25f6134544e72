//! Only the key holder can close a number, and only the member's own handset shows their balance. So a
//! witness tells that handset when a number stays open, or when a guest has used one.
//!
//! The handset answers with a claim, which ends the nudging. If it stays silent the payee is asked
//! too, who may hold a certificate that no witness does. A payee who lacks it checks, and so has it finished. No check shows
//! a payment of nothing, so the witness sends that round again unasked.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, Urgency};
use rand::seq::IndexedRandom;

use super::{Witness, ask_payee};
use crate::message::Message;
use crate::papers::{Certificate, Order, Record};
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};

/// The seats take turns, this far apart, so that one nudge is usually all that is sent.
const SEAT_GAP: Duration = Duration::from_secs(300);
const AGAIN: Backoff = Backoff::secs(300 * SEATS as u64, 6 * 3600);
/// How often a nudge is put off because relays are queueing.
const PUT_OFFS_MAX: u32 = 12;
/// A gap is drawn from the first so many.
const GAPS_MAX: usize = 8;

struct Watch {
    seq: Seq,
    due: Time,
    sent: u32,
    put_offs: u32,
}

#[derive(Default)]
pub struct Nudges(BTreeMap<MemberId, Watch>);

impl Nudges {
    pub fn due(&self) -> Option<Time> {
        self.0.values().map(|watch| watch.due).min()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Witness {
    pub(super) fn watch_all(&mut self, turn: &Turn) {
        let payers: BTreeSet<_> = self.core.books().accounts().chain(self.core.locks().payers()).collect();
        payers.iter().for_each(|&payer| self.review_empty_payments(turn, payer));
        payers.into_iter().for_each(|payer| self.watch(turn, payer));
        self.review_all_takings(turn);
    }

    /// Starts or stops watching an account, after anything has happened to it.
    pub(super) fn watch(&mut self, turn: &Turn, payer: MemberId) {
        let account = self.core.books().account(payer);
        let claim = self.core.books().claimed(payer, account.next);
        let seq = if self.core.locks().is_open(payer) {
            account.next
        } else if account.guest_was_last && claim.is_none_or(|it| it.is_guests) {
            account.next - 1
        } else {
            self.nudges.0.remove(&payer);
            return;
        };
        let due = turn.now + SEAT_GAP * (1 + (self.seat + payer.index()) % SEATS) as u32;
        match self.nudges.0.get_mut(&payer).filter(|watch| watch.seq == seq) {
            // Some device of the member's is still at it.
            Some(watch) => watch.due = watch.due.max(due),
            None => _ = self.nudges.0.insert(payer, Watch { seq, due, sent: 0, put_offs: 0 }),
        }
    }

    /// A payer shows its last certificate again, so the numbers before it may be lost to the whole ward.
    pub(super) fn hear_shown_again(&self, turn: &mut Turn, from: Address, shown: &Certificate) {
        if shown.batch.ward == self.ward
            && self.core.books().record(&Record::Certificate(shown.clone()).key()).is_some()
        {
            self.name_a_gap(turn, from, &shown.batch.orders);
        }
    }

    /// Tells a payer of a number that was settled and is missing, as when the ward has gone on from one survivor's disk.
    /// Its payee holds the certificate, and the payer's handset is best placed to find that payee.
    pub(super) fn name_a_gap(&self, turn: &mut Turn, from: Address, orders: &[Order]) {
        // In a rush it has most likely only missed a seal. At other times the stuck payers' own tries may be the load.
        let is_rush = self.totals.is_market_on(turn.now) && (turn.is_queueing() || turn.is_any_jam_on());
        if !self.is_awake() || is_rush {
            return;
        }
        let (books, charter) = (self.core.books(), turn.charter);
        for payer in
            orders.iter().map(|it| it.payer).filter(|&it| from.handset() == Some(charter.member(it).handset))
        {
            let gaps = (books.account(payer).next..books.last_beyond_a_gap(payer).unwrap_or(0))
                .filter(|&it| books.settled(payer, it).is_none());
            // By chance, since one that nobody holds must not hide the rest.
            if let Some(&seq) = Vec::from_iter(gaps.take(GAPS_MAX)).choose(turn.dice) {
                return turn.send(from, Urgency::Payment, &Message::Lacking { payer, seq });
            }
        }
    }

    pub(super) fn send_nudges(&mut self, turn: &mut Turn) {
        let (now, is_awake) = (turn.now, self.is_awake());
        let mut empty = BTreeSet::new();
        for (&payer, watch) in self.nudges.0.iter_mut().filter(|(_, watch)| watch.due <= now) {
            // The number may only seem open, because this witness missed its certificate.
            self.catch_up.suspect_gap(turn);
            // Or its batch is in a queue. A nudge is short, but the answer to it is a whole certificate.
            if !is_awake || turn.is_queueing() && watch.put_offs < PUT_OFFS_MAX {
                (watch.due, watch.put_offs) = (now + SEAT_GAP * 2, watch.put_offs.saturating_add(1));
                continue;
            }
            let handset = Address::Handset(turn.charter.member(payer).handset);
            turn.send(handset, Urgency::Text, &Message::Nudge { payer, seq: watch.seq });
            if watch.sent > 0 && !turn.is_queueing() && !turn.is_any_jam_on() {
                let voted = self.core.locks().voted().filter(|it| (it.payer, it.seq) == (payer, watch.seq));
                for order in BTreeSet::from_iter(voted) {
                    ask_payee(turn, order);
                    let payment = order.payment().filter(|_| order.amount() == 0);
                    empty.extend(payment.map(|(payee, _)| (payer, payee)));
                }
            }
            watch.due = now + AGAIN.after(watch.sent);
            watch.sent += 1;
        }
        for (payer, payee) in empty {
            if turn.charter.is_member(payee) {
                self.finish_abandoned(turn, payer, Address::Handset(turn.charter.member(payee).handset));
            }
        }
    }
}
