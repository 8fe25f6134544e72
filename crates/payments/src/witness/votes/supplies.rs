//! Answering a peer that has missed something. It cannot know who has it, so it asks all in earshot. Those
//! that can answer wait their turn, first the one whose airtime is cheapest, and hold their peace once one has.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, SEATS, Urgency, WardId};

use super::Votes;
use super::guests::SLOT;
use crate::message::{Message, Spare, Want};
use crate::papers::{Record, Seat, Seats};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::witness::replica::Replica;

const OWED_MAX: usize = 16;
/// Proofs of takings in one answer.
const PROOFS_MAX: usize = 4;
/// The time that the first to answer has. It may have to wait for the common channel.
const FIRSTS_SLOTS: u32 = 2;

#[derive(Default)]
pub struct Supplies(Vec<(Time, Message)>);

impl Supplies {
    pub fn due(&self) -> Option<Time> {
        self.0.iter().map(|(due, _)| *due).min()
    }

    pub fn hear_peer(&mut self, said: &Message) {
        // One part is as good as another.
        if let Message::CallPart { part, is_answer: true, .. } = said {
            let is_alike = |(_, owed): &(_, _)| matches!(owed, Message::CallPart { part: it, .. } if it.name == part.name);
            let same = self.0.iter().position(|(_, owed)| owed == said);
            same.or(self.0.iter().position(is_alike)).map(|place| self.0.remove(place));
        }
        self.0.retain(|(_, owed)| match (owed, said) {
            (Message::Seal { batch, .. }, Message::Seal { batch: other, .. }) => batch != other,
            (Message::Seal { batch, .. }, Message::Show { record: Record::Certificate(it) }) => {
                *batch != it.batch.reference()
            }
            _ => owed != said,
        });
    }
}

impl Votes {
    pub fn hear_want(
        &mut self,
        turn: &mut Turn,
        me: &Replica,
        peer: Seat,
        asked: Seats,
        first: Seats,
        want: Want,
    ) {
        self.guests.hear_want(turn.now, peer);
        self.hearsay.hear_want(turn, want.clone());
        if !asked.contains(me.seat) {
            return;
        }
        let is_aloud = me.aloud_to(peer) == Address::Nearby && want != Want::Word;
        let place = me.topology.place_among(first.iter().fold(asked, Seats::without), me.seat, peer);
        let slots = if first.contains(me.seat) { 0 } else { first.count() as u32 * FIRSTS_SLOTS + place };
        // Whoever has the whole batch can make a part that serves every seat, and so goes first.
        let has_only_parts =
            matches!(want, Want::Batch(batch, _) if self.hearsay.submission(batch).is_none());
        let slots = slots + if has_only_parts { SEATS as u32 } else { 0 };
        for answer in self.answers(turn, me, want) {
            if !is_aloud {
                turn.send(me.address_of(peer), Urgency::Payment, &answer);
            } else if self.supplies.0.len() < OWED_MAX
                && self.supplies.0.iter().all(|(_, owed)| *owed != answer)
            {
                self.supplies.0.push((turn.now + SLOT * slots, answer));
            }
        }
        self.send_supplies(turn, me);
    }

    /// Whatever one peer has missed, others may have too, so it is said to all the seats.
    pub fn send_supplies(&mut self, turn: &mut Turn, me: &Replica) {
        let now = turn.now;
        for (_, answer) in self.supplies.0.extract_if(.., |(due, _)| *due <= now) {
            if let Message::Call { submission, .. } = &answer {
                self.hearsay.note_call(now, submission.batch.reference());
            }
            let batch = match &answer {
                Message::Call { submission, .. } => Some(submission.batch.reference()),
                Message::CallPart { part, .. } => Some(part.name),
                Message::Show { record: Record::Certificate(it) } => Some(it.batch.reference()),
                _ => None,
            };
            let lacking = batch.map_or(Seats::default(), |it| self.hearsay.holders(it)).others();
            let to = Address::SomeSeats(me.ward, lacking.iter().fold(0, |bits, seat| bits | 1 << seat));
            turn.send(to, Urgency::Payment, &answer);
        }
    }

    fn answers(&self, turn: &Turn, me: &Replica, want: Want) -> Vec<Message> {
        let seal = |batch| {
            let (tally, spare) =
                (self.hearsay.seal(batch, me.core.books())?, Spare::of(turn.carrier.reserve()));
            Some(Message::Seal { ward: me.ward, batch, tally: tally.clone(), spare })
        };
        match want {
            Want::Account(payer, next, proven) => account_answers(me, payer, next, &proven),
            Want::Word => Vec::from_iter(me.is_awake().then_some(Message::Awake { ward: me.ward })),
            Want::Seal(batch) => Vec::from_iter(seal(batch)),
            Want::Batch(batch, held) => {
                let mut answers = self.calls(turn, me, batch, held);
                match (self.hearsay.certificate(batch, me.core.books()), answers.first()) {
                    (Some(_), Some(Message::CallPart { .. })) => answers.extend(seal(batch)),
                    (Some(it), _) => {
                        answers = [Message::Show { record: Record::Certificate(it.clone()) }].into()
                    }
                    _ => {}
                }
                answers
            }
        }
    }
}

fn account_answers(me: &Replica, payer: MemberId, next: Seq, proven: &[(WardId, i128)]) -> Vec<Message> {
    let books = me.core.books();
    let settling = BTreeSet::from_iter(books.settling(payer, next).take(2));
    let theirs = |ward| proven.iter().find(|it| it.0 == ward).map_or(0, |it| it.1);
    let wards = books.proven_by_ward(payer).into_keys().filter(|_| next >= books.account(payer).next);
    let proofs = wards.flat_map(|ward| books.proofs_beyond(payer, ward, theirs(ward))).take(PROOFS_MAX);
    let records = settling.iter().filter_map(|key| books.record(key)).chain(proofs);
    records.map(|record| Message::Show { record: record.clone() }).collect()
}
