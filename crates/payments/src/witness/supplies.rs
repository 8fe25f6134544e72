//! Answering a peer that has missed something. It cannot know who has it, so it asks all in earshot. Those
//! that can answer wait their turn, first the one whose airtime is cheapest, and hold their peace once one has.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, MemberId, Urgency};

use super::Witness;
use super::guests::SLOT;
use crate::message::{Message, Spare, Want};
use crate::papers::{Record, Reference, Seat, Seats};
use crate::rules::Seq;
use crate::turn::Turn;

const OWED_MAX: usize = 16;
/// The time that the first to answer has. It may have to wait for the common channel.
const FIRSTS_SLOTS: u32 = 2;

#[derive(Default)]
pub struct Supplies(Vec<(Time, Message)>);

impl Supplies {
    pub fn due(&self) -> Option<Time> {
        self.0.iter().map(|(due, _)| *due).min()
    }

    pub fn hear_peer(&mut self, said: &Message) {
        self.0.retain(|(_, owed)| match (owed, said) {
            (Message::Seal { batch, .. }, Message::Seal { batch: other, .. }) => batch != other,
            (Message::Seal { batch, .. }, Message::Show { record: Record::Certificate(it) }) => {
                *batch != it.batch.reference()
            }
            _ => owed != said,
        });
    }
}

impl Witness {
    /// Asks all in earshot. Where that is nobody, or `peer` is known to be the one, the mesh carries it there.
    pub(super) fn want(&self, turn: &mut Turn, peer: Seat, want: Want) {
        let to = self.aloud_to(peer);
        let of = if to == Address::Nearby {
            self.topology.in_earshot_of(self.seat)
        } else {
            Seats::default().with(peer)
        };
        // Only the asker can choose. Peers who each judged their own airtime would often answer together.
        let first =
            of.iter().min_by_key(|&peer| self.cost_of_answer(turn, peer) as u64).into_iter().collect();
        turn.send(to, Urgency::Payment, &Message::Want { ward: self.ward, of, first, want });
    }

    pub(super) fn want_account(&self, payer: MemberId) -> Want {
        let mut latest = self.core.books().latest_takings(payer).map(|key| key.hash[0]);
        Want::Account(
            payer,
            self.core.books().account(payer).next,
            Reference(core::array::from_fn(|_| latest.next().unwrap_or(0))),
        )
    }

    pub(super) fn supply(&mut self, turn: &mut Turn, peer: Seat, asked: Seats, first: Seats, want: Want) {
        let is_aloud = self.aloud_to(peer) == Address::Nearby;
        let place = self.topology.place_among(first.iter().fold(asked, Seats::without), self.seat, peer);
        let slots = if first.contains(self.seat) { 0 } else { first.count() as u32 * FIRSTS_SLOTS + place };
        for answer in self.answers(turn, want) {
            if !is_aloud {
                turn.send(self.address_of(peer), Urgency::Payment, &answer);
            } else if self.supplies.0.len() < OWED_MAX
                && self.supplies.0.iter().all(|(_, owed)| *owed != answer)
            {
                self.supplies.0.push((turn.now + SLOT * slots, answer));
            }
        }
        self.send_supplies(turn);
    }

    /// Whatever one peer has missed, others may have too, so it is said to all the seats.
    pub(super) fn send_supplies(&mut self, turn: &mut Turn) {
        let now = turn.now;
        for (_, answer) in self.supplies.0.extract_if(.., |(due, _)| *due <= now) {
            if let Message::Call { submission, .. } = &answer {
                self.hearsay.note_call(now, submission.batch.reference());
            }
            turn.send(Address::Seats(self.ward), Urgency::Payment, &answer);
        }
    }

    fn answers(&self, turn: &Turn, want: Want) -> Vec<Message> {
        let batch = match want {
            Want::Account(payer, next, held) => return self.account_answers(payer, next, held),
            Want::Seal(batch) | Want::Batch(batch) => batch,
        };
        let answer = match (want, self.hearsay.certificate(batch, self.core.books())) {
            (Want::Seal(_), _) => self.hearsay.seal(batch, self.core.books()).map(|tally| Message::Seal {
                ward: self.ward,
                batch,
                tally: tally.clone(),
                spare: Spare::of(turn.carrier.reserve()),
            }),
            (_, Some(certificate)) => {
                Some(Message::Show { record: Record::Certificate(certificate.clone()) })
            }
            (_, None) => self
                .hearsay
                .submission(batch)
                .cloned()
                .map(|(submission, clerk)| Message::Call { submission: submission.into_inner(), clerk }),
        };
        answer.into_iter().collect()
    }

    fn account_answers(&self, payer: MemberId, next: Seq, held: Reference) -> Vec<Message> {
        let mut keys: BTreeSet<_> = self.core.books().settling(payer, next).take(2).collect();
        if next >= self.core.books().account(payer).next {
            keys.extend(self.core.books().latest_takings(payer).filter(|key| !held.0.contains(&key.hash[0])));
        }
        let records = keys.iter().filter_map(|key| self.core.books().record(key));
        records.map(|record| Message::Show { record: record.clone() }).collect()
    }
}
