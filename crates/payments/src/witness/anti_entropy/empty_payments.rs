//! A payment of nothing leaves no trace in any total, so no check or notice shows its payee that it is missing. The paying
//! ward names it to them instead, for as long as it may lack a receipt. Like a notice, that is upkeep.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency};

use crate::message::{Message, Nonce, holds_tag, notifying_seats};
use crate::papers::Order;
use crate::parameters::notices::{INTERVAL, QUIET, RETRY, SEAT_GAP};
use crate::parameters::queries::BUSY_POLL;
use crate::rules::Seq;
use crate::turn::Turn;
use crate::witness::replica::Replica;

/// It is read from the books, so after a start each payee is asked once more.
#[derive(Default)]
pub struct EmptyPayments {
    by_number: BTreeMap<(MemberId, Seq), Reminder>,
    paused_until: Time,
    sent_at: Time,
}

struct Reminder {
    payee: MemberId,
    /// `None` once the payee has said that they hold it.
    due: Option<Time>,
    tries: u32,
}

impl EmptyPayments {
    pub fn due(&self) -> Option<Time> {
        Some(self.first()?.0.max(self.paused_until))
    }

    fn first(&self) -> Option<(Time, (MemberId, Seq))> {
        self.by_number.iter().filter_map(|(&number, it)| Some((it.due?, number))).min()
    }

    /// After a certificate of this order. The history is long to read, and most orders change nothing here.
    pub fn follow_empty_payments(
        &mut self,
        turn: &Turn,
        me: &Replica,
        order @ &Order { payer, seq, .. }: &Order,
    ) {
        let fills_gap = seq.saturating_add(1) < me.core.books().account(payer).next;
        let has_any = self.by_number.range((payer, 0)..=(payer, seq)).next().is_some();
        if order.amount() == 0 || fills_gap || has_any {
            self.review_empty_payments(turn, me, payer);
        }
    }

    pub fn review_empty_payments(&mut self, turn: &Turn, me: &Replica, payer: MemberId) {
        let (books, known) = (me.core.books(), &mut self.by_number);
        let from = books.account(payer).unreceipted_from;
        known.retain(|&(of, seq), _| of != payer || seq >= from);
        let orders = books.unreceipted(payer).filter(|it| it.amount() == 0);
        for (seq, payee) in orders.filter_map(|it| Some((it.seq, it.payment()?.0))) {
            if let Some(place) = notifying_seats(payee).position(|seat| seat == me.seat) {
                let due = Some(turn.now + QUIET + SEAT_GAP * place as u32);
                known.entry((payer, seq)).or_insert(Reminder { payee, due, tries: 0 });
            }
        }
    }

    pub fn name_an_empty_payment(&mut self, turn: &mut Turn, me: &Replica) {
        let first = self.first().filter(|_| self.due() <= Some(turn.now));
        let Some((due, (payer, seq))) = first else { return };
        if me.defers_upkeep(turn, due.max(self.sent_at)) {
            return self.paused_until = turn.after_about(BUSY_POLL);
        }
        let Self { by_number, paused_until, sent_at } = self;
        let Reminder { payee, due, tries } = by_number.get_mut(&(payer, seq)).expect("it was just found");
        (*due, *tries) = (Some(turn.now + RETRY.after(*tries)), *tries + 1);
        (*paused_until, *sent_at) = (turn.now + INTERVAL, turn.now);
        if turn.charter.is_member(*payee) && !turn.charter.has_left(*payee) {
            let handset = Address::Handset(turn.charter.member(*payee).handset);
            turn.send(handset, Urgency::Errand, &Message::Owed { payer, seq, payee: *payee });
        }
    }

    pub fn hear_holds(&mut self, turn: &Turn, me: &Replica, payment: (MemberId, Seq), tag: Nonce) {
        if let Some(it) = self.by_number.get_mut(&payment)
            && turn.charter.is_member(it.payee)
            && tag == holds_tag(&me.agreement, turn.charter.member(it.payee).key, payment, turn.charter)
        {
            it.due = None;
        }
    }
}
