//! Only the key holder can release an order, and only the member's own handset shows their balance. So a
//! witness tells that handset when a number stays open, or when a guest has used one.
//!
//! The handset answers with a claim, which ends the nudging. If it stays silent the payee is asked
//! too, who may hold a certificate that no witness does. A payee who lacks it checks, and so has it finished. No check shows
//! a payment of nothing, so the witness sends that round again unasked. It also asks its peers whether an order is under way,
//! which the ward then finishes.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, Urgency};

use crate::message::Message;
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};
use crate::witness::replica::{Replica, ask_payee};
use crate::witness::{Event, Events};

/// The seats take turns, this far apart, so that one nudge is usually all that is sent.
const SEAT_GAP: Duration = Duration::from_secs(300);
const AGAIN: Backoff = Backoff::secs(300 * SEATS as u64, 6 * 3600);
/// How often a nudge is put off because relays are queueing.
const PUT_OFFS_MAX: u32 = 12;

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

    /// Starts or stops watching an account, after anything has happened to it.
    pub fn watch(&mut self, turn: &Turn, me: &Replica, payer: MemberId) {
        let account = me.core.books().account(payer);
        let claim = me.core.books().claimed(payer, account.next);
        let seq = if me.core.locks().is_open(payer) {
            account.next
        } else if account.guest_was_last && claim.is_none_or(|it| it.is_guests) {
            account.next - 1
        } else {
            self.0.remove(&payer);
            return;
        };
        let due = turn.now + SEAT_GAP * (1 + (me.seat + payer.index()) % SEATS) as u32;
        match self.0.get_mut(&payer).filter(|watch| watch.seq == seq) {
            // Some device of the member's is still at it.
            Some(watch) => watch.due = watch.due.max(due),
            None => _ = self.0.insert(payer, Watch { seq, due, sent: 0, put_offs: 0 }),
        }
    }

    pub fn send_nudges(&mut self, turn: &mut Turn, me: &Replica) -> Events {
        let (now, is_awake) = (turn.now, me.is_awake());
        let (mut empty, mut stalled) = (BTreeSet::new(), Events::new());
        for (&payer, watch) in self.0.iter_mut().filter(|(_, watch)| watch.due <= now) {
            // Its batch may be in a queue. A nudge is short, but the answer to it is a whole certificate.
            if !is_awake || turn.is_queueing() && watch.put_offs < PUT_OFFS_MAX {
                (watch.due, watch.put_offs) = (now + SEAT_GAP * 2, watch.put_offs.saturating_add(1));
                continue;
            }
            let handset = Address::Handset(turn.charter.member(payer).handset);
            turn.send(handset, Urgency::Text, &Message::Nudge { payer, seq: watch.seq });
            if watch.sent > 0 && !turn.is_queueing() && !turn.is_any_jam_on() {
                let voted = me.core.locks().voted().filter(|it| (it.payer, it.seq) == (payer, watch.seq));
                let voted = BTreeSet::from_iter(voted);
                if !voted.is_empty() || me.core.knows_of_order_under_way(payer) {
                    stalled.push(Event::Stalled(payer));
                }
                for order in voted {
                    ask_payee(turn, order);
                    let payment = order.payment().filter(|_| order.amount() == 0);
                    empty.extend(payment.map(|(payee, _)| (payer, payee)));
                }
            }
            watch.due = now + AGAIN.after(watch.sent);
            watch.sent += 1;
        }
        let clerk_of = |payee| Address::Handset(turn.charter.member(payee).handset);
        let to_members = empty.into_iter().filter(|&(_, payee)| turn.charter.is_member(payee));
        to_members
            .map(|(payer, payee)| Event::Abandoned { payer, clerk: clerk_of(payee) })
            .chain(stalled)
            .collect()
    }
}
