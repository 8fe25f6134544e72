//! What a witness asks a peer for when it cannot vote, and how it answers such a question or a member's.
//!
//! Repair is lazy. A witness that misses a multicast does nothing about it until a vote needs what it missed.

use alloc::collections::{BTreeSet, VecDeque};

use harrow_base::Time;
use harrow_charter::{Address, Class, SiteId};

use super::Witness;
use crate::message::{Message, Want};
use crate::papers::{Record, RecordKey, Reference, Seat, Submission, Tally};
use crate::params::ANSWER_MEMORY;
use crate::rules::Objection;
use crate::turn::Turn;

/// The most accounts that one question names, and the most records that it brings back.
const ACCOUNTS_MAX: usize = 8;
const RECORDS_MAX: usize = 4;

/// The records that were lately sent to each spot. Whoever asked announces one there, so the others who missed it
/// need no copy of their own.
#[derive(Default)]
pub struct Answered(VecDeque<(RecordKey, SiteId, Time)>);

impl Answered {
    const MAX: usize = 64;

    pub fn is_first(&mut self, now: Time, key: RecordKey, asker: Address) -> bool {
        let Address::HandsetAt { near, .. } = asker else { return true };
        self.0.retain(|&(.., at)| now.since(at) < ANSWER_MEMORY);
        let is_first = !self.0.iter().any(|&(other, spot, _)| (other, spot) == (key, near));
        if is_first {
            self.0.truncate(Self::MAX - 1);
            self.0.push_front((key, near, now));
        }
        is_first
    }
}

impl Witness {
    /// The records that might turn this witness's objections into votes, where others have voted for the order.
    pub(super) fn lacking_for(&self, turn: &Turn, submission: &Submission, tally: &Tally) -> Want {
        let mut want = Want::default();
        for (place, order) in submission.batch.orders.iter().enumerate() {
            let is_said_settled = tally.objections_to(place).any(|it| it == Objection::Settled);
            let is_backed = tally.votes.is_empty() || tally.backers(place).count() > 0 || is_said_settled;
            if !is_backed || submission.batch.before(place).is_some() || want.accounts.len() == ACCOUNTS_MAX {
                continue;
            }
            let (payer, next) = (order.payer, self.books.account(order.payer).next);
            let verdict = self.books.admits(order, &[], submission.is_under_way(), turn.charter);
            match if verdict.is_ok() && is_said_settled { Err(Objection::Behind) } else { verdict } {
                Err(Objection::Behind) => match self.batches.uncertified_with(payer, next) {
                    Some(batch) if want.uncertified.contains(&batch) => {}
                    batch => {
                        want.uncertified.extend(batch);
                        want.accounts.push((payer, next, Reference([0; 3])));
                    }
                },
                Err(Objection::Funds) => {
                    let mut latest = self.books.latest_takings(payer).map(|key| key.hash[0]);
                    want.accounts.push((
                        payer,
                        next,
                        Reference(core::array::from_fn(|_| latest.next().unwrap_or(0))),
                    ));
                }
                _ => {}
            }
        }
        want
    }

    pub(super) fn supply(&self, turn: &mut Turn, peer: Seat, want: &Want) {
        if let Some(known) = want.batch.and_then(|batch| self.batches.get(batch)) {
            let message = Message::Batch {
                submission: known.submission.clone(),
                aggregator: known.aggregator,
                token: None,
            };
            turn.send(self.address_of(peer), Class::Expedited, &message).copy_to = Some(self.ward);
        }
        let mut keys = BTreeSet::new();
        for &(payer, next, held) in want.accounts.iter().take(ACCOUNTS_MAX) {
            if self.books.account(payer).next > next {
                keys.extend(self.books.settling(payer, next).take(2));
            } else if held.0 != [0; 3] || want.uncertified.is_empty() {
                keys.extend(self.books.latest_takings(payer).filter(|key| !held.0.contains(&key.hash[0])));
            }
        }
        self.tell(turn, self.address_of(peer), keys, &want.uncertified);
    }

    /// Sends records. Where the asker holds a certificate's batch, it gets only the votes.
    pub(super) fn tell(&self, turn: &mut Turn, to: Address, keys: BTreeSet<RecordKey>, held: &[Reference]) {
        for record in keys.iter().take(RECORDS_MAX).filter_map(|key| self.books.record(key)) {
            let message = match record {
                Record::Certificate(it) if held.contains(&it.batch.reference()) => {
                    Message::Votes { ward: self.ward, batch: it.batch.reference(), tally: it.tally.clone() }
                }
                _ => Message::Show { record: record.clone() },
            };
            // What one seat has missed, its neighbours have most likely missed too.
            turn.send(to, turn.class, &message).copy_to = self.seat_of(to).map(|_| self.ward);
        }
    }
}
