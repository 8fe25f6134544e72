//! A chain that another handset has taken into its batch. A later payment is signed and handed over at once, so that it does
//! not go home with its payer. The aggregator adds it to the batch if that has yet to leave, and the standbys keep it in any case.

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency};

use super::holders::Holders;
use crate::message::Message;
use crate::papers::SignedOrder;
use crate::parameters::rooms::{ADDENDUM_GAP, ADDENDUM_OFFERS, FOLLOW_WAIT, LAST_OFFER};
use crate::rules::Seq;
use crate::turn::{Turn, earliest};

pub struct Entrusted {
    pub payer: MemberId,
    /// The number of the last order that the aggregator is taken to have.
    pub last: Seq,
    pub holders: Holders,
    /// When the aggregator means to close the batch.
    pub closes_at: Time,
    /// Until that is heard, the aggregator may have stayed on.
    pub has_closed: bool,
    pub has_left: bool,
    /// Whether later orders no longer wait for its certificate.
    is_overdue: bool,
    addendum: Option<Addendum>,
}

/// A longer chain that is to be offered aloud.
#[derive(Clone, Copy)]
struct Addendum {
    order: SignedOrder,
    offers: u32,
    due: Time,
}

impl Entrusted {
    pub fn new(taken: &SignedOrder, clerk: Address, closes_at: Time) -> Self {
        Self {
            payer: taken.order.payer,
            last: taken.last().seq,
            holders: Holders::new(clerk),
            closes_at,
            has_closed: false,
            has_left: false,
            is_overdue: false,
            addendum: None,
        }
    }

    pub fn due(&self) -> Option<Time> {
        earliest([(!self.is_overdue).then_some(self.closes_at + FOLLOW_WAIT), self.addendum.map(|it| it.due)])
    }

    /// Whether the aggregator is in the room, and will be for a while.
    pub fn is_gathering(&self, now: Time) -> bool {
        now + LAST_OFFER < self.closes_at
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.closes_at + FOLLOW_WAIT <= now
    }

    /// It is offered once the batch has closed, unless a roll call has named it by then.
    pub fn lengthen(&mut self, now: Time, order: SignedOrder) {
        self.addendum = Some(Addendum { order, offers: 0, due: now.max(self.closes_at + LAST_OFFER) });
    }

    /// Its aggregator has closed the batch, and still sees to it.
    pub fn hear_word(&mut self, now: Time, has_left: bool) {
        if now < self.closes_at {
            self.closes_at = now;
            self.addendum.iter_mut().for_each(|it| it.due = now);
        }
        (self.has_closed, self.has_left) = (true, self.has_left || has_left);
    }

    /// Nobody answers an addendum, since that would take all the airtime that the aggregator earns.
    pub fn handle_timeout(&mut self, turn: &mut Turn, may_speak: bool) {
        self.is_overdue = self.is_overdue(turn.now);
        let due = self.addendum.take_if(|it| it.due <= turn.now);
        let Some(Addendum { order, offers, .. }) = due.filter(|_| may_speak) else { return };
        offer_addendum(turn, order);
        if !self.has_left {
            self.last = order.last().seq;
        }
        let again = Addendum { order, offers: offers + 1, due: turn.after_about(ADDENDUM_GAP) };
        self.addendum = (again.offers < ADDENDUM_OFFERS).then_some(again);
    }
}

/// For those who have the chain's beginning, and have left the room.
pub fn offer_addendum(turn: &mut Turn, order: SignedOrder) {
    turn.send(
        Address::Nearby,
        Urgency::Payment,
        &Message::Offer { order, is_reluctant: true, is_addendum: true },
    );
}
