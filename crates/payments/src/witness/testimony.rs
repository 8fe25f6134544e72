//! Answering a device that asks for its account's history.
//!
//! It needs three witnesses' answers, and those are nearly always the same. So among busy relays it asks only one. The
//! question then passes from seat to seat, each adds its tag, and one answer crosses the valley with all three.

use alloc::vec;
use alloc::vec::Vec;

use super::replica::Replica;
use crate::message::{Message, Testimony};
use crate::papers::{HistoryAnswer, Nonce, Seats};
use crate::rules::VOUCHERS;
use crate::turn::Turn;

/// Gives this seat's answer alone.
pub fn answer(turn: &mut Turn, me: &Replica, testimony: &Testimony) {
    if let Some((answer, tag)) = me.core.tell_history(&turn.context(), &testimony.query) {
        tell(turn, testimony, (answer, vec![tag]));
    }
}

/// Adds this seat's tag and passes the question on. An answer that differs from the others goes to the device by itself.
pub fn testify(turn: &mut Turn, me: &Replica, mut testimony: Testimony) {
    if testimony.visited.contains(me.seat) {
        return;
    }
    if let Some((answer, tag)) = me.core.tell_history(&turn.context(), &testimony.query) {
        testimony.answered = testimony.answered.with(me.seat);
        match &mut testimony.agreed {
            Some((agreed, tags)) if *agreed == answer => tags.push(tag),
            Some(_) => tell(turn, &testimony, (answer, vec![tag])),
            None => testimony.agreed = Some((answer, vec![tag])),
        }
    }
    testimony.visited = testimony.visited.with(me.seat);
    pass_on(turn, me, testimony);
}

/// A seat that may be dead would swallow what the others have said, so none such is asked.
pub fn pass_on(turn: &mut Turn, me: &Replica, mut testimony: Testimony) {
    let left_out = me.doubtful_seats(turn).iter().fold(testimony.visited, Seats::with);
    let next = (testimony.answered.count() < VOUCHERS).then(|| me.cheapest_peer(turn, left_out));
    if let Some(peer) = next.flatten() {
        turn.send(me.address_of(peer), testimony.attempt.urgency(), &Message::Testify { testimony });
    } else if let Some(agreed) = testimony.agreed.take() {
        tell(turn, &testimony, agreed);
    }
}

fn tell(turn: &mut Turn, testimony: &Testimony, (answer, tags): (HistoryAnswer, Vec<Nonce>)) {
    let message = Message::History { member: testimony.query.member, answer, tags };
    turn.send(testimony.asker.0, testimony.attempt.urgency(), &message);
}
