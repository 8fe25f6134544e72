//! Tells each peer what the seat abstains from, since the desk may be gone before it has reached them all.
//!
//! Nothing is sent for a curb that the log brings promptly. Otherwise each pair of seats exchanges one statement each way.
//! A log that is late for want of airtime is the commonest cause, so then the statements go one at a time, and seldom.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{SEATS, Urgency};
use harrow_ledger::witness::{Abstentions, Hold};

use super::Witness;
use super::replica::Replica;
use crate::message::{Message, Nonce};
use crate::papers::Seat;
use crate::parameters::holds::*;
use crate::turn::Turn;

#[derive(Default)]
pub struct HoldSharing {
    peers: [Peer; SEATS],
    /// While airtime is short it tells no peer before then.
    rests_until: Option<Time>,
}

#[derive(Default)]
struct Peer {
    /// The last statement that it is taken to have.
    knows: Abstentions,
    /// The last that it was asked to answer, with its tag.
    asked: Option<(Nonce, Abstentions)>,
    /// While it lacks the present one.
    due: Option<Time>,
    tries: u32,
    /// Its waking is no news before then.
    start_noted_until: Time,
}

impl HoldSharing {
    /// After anything that may change what the seat abstains from.
    pub fn review(&mut self, turn: &mut Turn, me: &Replica) {
        let own = me.core.own_abstentions(turn.charter);
        for seat in me.peers() {
            let peer = &mut self.peers[seat];
            peer.knows.follow_log(turn.charter);
            if peer.knows == own {
                (peer.due, peer.tries) = (None, 0);
            } else if peer.due.is_none() {
                peer.due = Some(turn.after_about(FIRST_WAIT));
            }
        }
    }

    /// A peer that has started has forgotten what it was told, and is about to vote.
    pub fn note_waking(&mut self, now: Time, seat: Seat) {
        let peer = &mut self.peers[seat];
        if now >= peer.start_noted_until {
            *peer = Peer { due: Some(now), start_noted_until: now + AGAIN.longest, ..Peer::default() };
        } else {
            peer.knows = Abstentions::default();
        }
    }

    pub fn hear(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        seat: Seat,
        (stated, answers): (&Abstentions, Option<Nonce>),
        tag: Nonce,
    ) {
        if !me.core.hear_abstentions(&mut turn.context(), seat, (stated, answers), tag) {
            return;
        }
        let peer = &mut self.peers[seat];
        if answers.is_none() {
            // If this answer is lost, the peer asks again.
            (_, peer.knows) = state(turn, me, seat, Some(tag));
        } else if let Some((_, asked)) = peer.asked.take_if(|(tag, _)| Some(*tag) == answers) {
            peer.knows = asked;
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, me: &Replica) {
        self.review(turn, me);
        let is_due = |&seat: &Seat| self.peers[seat].due.is_some_and(|due| due <= turn.now);
        let mut seats = Vec::from_iter(me.peers().filter(is_due));
        seats.sort_by_key(|&seat| self.peers[seat].tries);
        for seat in seats {
            let peer = &mut self.peers[seat];
            if !turn.are_relays_idle() || turn.is_dry() || turn.carrier.is_jammed() {
                // The rest comes first, since the log is most likely on its way.
                let rests_until = *self.rests_until.get_or_insert(turn.now + BUSY_GAP);
                if turn.now < rests_until {
                    peer.due = Some(rests_until.min(turn.now + FIRST_WAIT));
                    continue;
                }
            }
            self.rests_until = None;
            peer.asked = Some(state(turn, me, seat, None));
            peer.due = Some(turn.after_about(turn.allow_for_queues(AGAIN.after(peer.tries))));
            peer.tries += 1;
        }
        self.rests_until = self.rests_until.filter(|_| self.due().is_some());
    }

    pub fn due(&self) -> Option<Time> {
        self.peers.iter().filter_map(|it| it.due).min()
    }
}

/// Returns what it has said, with the tag.
fn state(turn: &mut Turn, me: &Replica, peer: Seat, answers: Option<Nonce>) -> (Nonce, Abstentions) {
    let stated = me.core.own_abstentions(turn.charter);
    let tag = me.core.abstentions_tag((peer, me.seat), &stated, answers, turn.charter);
    let message = Message::Abstaining { ward: me.ward, stated: stated.clone(), answers, tag };
    turn.send(me.address_of(peer), Urgency::Payment, &message);
    (tag, stated)
}

impl Witness {
    /// See [`WitnessCore::hold`](harrow_ledger::witness::WitnessCore::hold).
    pub fn hold(&mut self, turn: &mut Turn, hold: Hold) {
        self.me.core.hold(&mut turn.context(), hold);
        self.hold_sharing.review(turn, &self.me);
    }
}
