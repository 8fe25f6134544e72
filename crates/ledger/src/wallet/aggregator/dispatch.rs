//! A closed batch: send it to the ward, make the reply into a certificate, and announce that.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Channel, Class, Congestion};
use rand::Rng;

use super::window::turn_to_leave;
use super::{Aggregator, Lease};
use crate::message::{Message, Subject, Trip};
use crate::papers::{Certificate, Reference, SignedOrder, Stamp, Submission, Tally};
use crate::params::{ANNOUNCEMENTS, BATCH_SENDINGS, CLAIM_WAIT, LEASE_SLACK};
use crate::turn::Turn;

/// Each order lengthens its batch's timeout by this share of the patience.
const SLACK_PER_ORDER: f32 = 0.003;
const BATCHES_MAX: usize = 16;

pub struct Batch {
    submission: Submission,
    reference: Reference,
    /// Each payer's own signature, which their sum does not yield, in case one is false.
    orders: Vec<SignedOrder>,
    due: Time,
    sendings: u32,
    /// Its orders have been tried before.
    is_repeated: bool,
    /// It was collected at a market, where its payees are.
    is_from_market: bool,
    /// When it could first have left.
    ready_at: Time,
    place: Place,
}

/// Where a batch stands with the ward's window.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Free,
    Waiting,
    /// It has said that it goes next, and is listening for an older one that says the same.
    Claimed,
}

impl Batch {
    pub fn of_ballot(now: Time, submission: Submission) -> Self {
        let reference = submission.batch.reference();
        Self {
            submission,
            reference,
            orders: Vec::new(),
            due: now,
            sendings: 0,
            is_repeated: true,
            is_from_market: false,
            ready_at: now,
            place: Place::Free,
        }
    }

    pub fn due(&self) -> Time {
        self.due
    }
}

pub struct Announcement {
    due: Time,
    channel: Channel,
    message: Message,
}

impl Announcement {
    pub fn due(&self) -> Time {
        self.due
    }
}

impl Aggregator {
    /// A full batch is closed early, and still waits until `leaves_at`. That is the admission control.
    pub(super) fn close(
        &mut self,
        turn: &mut Turn,
        orders: Vec<SignedOrder>,
        leaves_at: Time,
        is_repeated: bool,
    ) {
        if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.date), turn.charter) {
            let is_from_market = turn.carrier.is_at_market();
            #[rustfmt::skip] harrow_base::count("closed", orders.len().min(3) as u32 + 10 * u32::from(is_from_market), 0.0); // PROBE
            let place = if leaves_at + CLAIM_WAIT < turn.now { Place::Waiting } else { Place::Free };
            self.dispatch(
                turn,
                Batch {
                    orders,
                    is_repeated,
                    is_from_market,
                    place,
                    ..Batch::of_ballot(leaves_at, submission)
                },
            );
        }
    }

    pub(super) fn dispatch(&mut self, turn: &mut Turn, batch: Batch) {
        if self.batches.len() == BATCHES_MAX {
            let oldest = self.batches.remove(0);
            self.lease_all(&oldest, turn.now);
        }
        self.lease_all(&batch, Time::NEVER);
        self.batches.push(batch);
    }

    /// This handset's own purses are told exactly when it stops answering for their orders.
    fn lease_all(&mut self, batch: &Batch, until: Time) {
        if batch.due == Time::NEVER {
            return;
        }
        self.leases
            .extend(batch.submission.batch.chains().map(|chain| Lease { payer: chain[0].payer, until }));
    }

    pub(super) fn tend_batches(&mut self, turn: &mut Turn, pacing: &mut crate::wallet::pacing::Pacing) {
        let (now, to) = (turn.now, Address::Ward(self.ward));
        for place in 0..self.batches.len() {
            let Batch { due, sendings, ready_at, reference, .. } = self.batches[place];
            if due > now {
                continue;
            }
            let held_until = self.held_until(turn, ready_at);
            let batch = &mut self.batches[place];
            let payers: Vec<_> = batch.submission.batch.chains().map(|chain| chain[0].payer).collect();
            // A lone order whose payer has since found itself at a market is better off in the next batch there.
            let is_astray = !batch.is_from_market && batch.orders.len() == 1 && turn.carrier.is_at_market();
            if sendings == BATCH_SENDINGS || sendings > 0 && is_astray {
                // It is kept, since votes that come late still make its certificate.
                batch.due = Time::NEVER;
                turn.cancel(Subject::Batch(reference).key());
                self.leases.extend(payers.into_iter().map(|payer| Lease { payer, until: now }));
            } else if let Some(until) = held_until {
                (batch.due, batch.place) = (until, Place::Waiting);
                let allowance = turn.overdue_at(to, Class::Expedited, 1).since(now);
                self.renew(turn, payers, until + allowance + now.since(ready_at) + LEASE_SLACK, None);
            } else if batch.place == Place::Waiting {
                (batch.due, batch.place) = (now + CLAIM_WAIT, Place::Claimed);
                self.renew(turn, Vec::new(), now, Some((now + CLAIM_WAIT * 4, ready_at)));
            } else {
                let (submission, is_repeated) = (batch.submission.clone(), batch.is_repeated || sendings > 0);
                let retry_lap = is_repeated.then(|| turn.dice.random_range(0..Trip::RETRY_LAPS));
                let entry = retry_lap.map_or(to, |lap| Address::AnySeat {
                    ward: self.ward,
                    seats: Trip::avoided(lap).others().bits(),
                });
                harrow_base::count(
                    if sendings > 0 { "batch resent" } else { "batch sent" },
                    self.ward.0.into(),
                    submission.batch.orders.len() as f64,
                ); // PROBE
                harrow_base::trace!(
                    "submit w{} {:?} n{} sendings {}",
                    self.ward.0,
                    reference,
                    submission.batch.orders.len(),
                    sendings
                ); // PROBE
                turn.send(entry, Class::Expedited, &Message::Submit { submission, retry_lap });
                // Large batches take longer, and so do relays that have been marking their replies.
                let slack = pacing
                    .patience(turn, self.ward)
                    .mul_f32(SLACK_PER_ORDER * batch.submission.batch.orders.len() as f32);
                let overdue = turn.overdue_at(to, Class::Expedited, sendings) + slack;
                (batch.due, batch.sendings, batch.place) = (overdue, sendings + 1, Place::Free);
                // A lone payer backs off by itself, and its ward may be cut off rather than busy.
                if sendings > 0 && payers.len() > 1 {
                    pacing.note_reply(now, self.ward, Congestion::MAX);
                }
                self.renew(
                    turn,
                    if sendings > 0 { payers } else { Vec::new() },
                    overdue + now.since(ready_at) + LEASE_SLACK,
                    Some((overdue, Time::ZERO)),
                );
            }
        }
        for Announcement { channel, message, .. } in self.announcements.extract_if(.., |it| it.due <= now) {
            turn.send(Address::Broadcast(channel), Class::Expedited, &message);
        }
    }

    /// The certificate that these votes make of a batch of this aggregator's, and whether it is from a market.
    pub fn hear_votes(
        &mut self,
        turn: &mut Turn,
        reference: Reference,
        tally: &Tally,
    ) -> Option<(Certificate, bool)> {
        let place = self.batches.iter().position(|batch| batch.reference == reference)?;
        let certificate =
            Certificate { batch: self.batches[place].submission.batch.clone(), tally: tally.clone() };
        if !certificate.is_telling() || !certificate.is_genuine(turn.charter, turn.verifier) {
            return None;
        }
        let batch = self.batches.remove(place);
        harrow_base::count("round trip", self.ward.0.into(), turn.now.since(batch.ready_at).as_secs_f64()); // PROBE
        harrow_base::count("mark", self.ward.0.into(), turn.congestion.share().into()); // PROBE
        harrow_base::trace!(
            "reply w{} {:?} rtt {:.1} c{}",
            self.ward.0,
            batch.reference,
            turn.now.since(batch.ready_at).as_secs_f64(),
            turn.congestion.0
        ); // PROBE
        turn.cancel(Subject::Batch(reference).key());
        self.lease_all(&batch, turn.now);
        Some((certificate, batch.is_from_market))
    }

    /// Says whether the certificate settles an order in a batch of this aggregator's, whose payer may lack it.
    pub fn hear_settled(&mut self, turn: &mut Turn, certificate: &Certificate) -> bool {
        let settles = |batch: &Batch| {
            let is_in = |order: &crate::papers::Order| {
                certificate.order_of(order.payer, order.seq).is_some_and(|it| certificate.certifies(it.0))
            };
            batch.submission.batch.orders.iter().filter(|order| is_in(order)).count()
        };
        let Some(place) = self.batches.iter().rposition(|batch| settles(batch) > 0) else { return false };
        if !certificate.is_genuine(turn.charter, turn.verifier) {
            return false;
        }
        let has_others = self.batches[place].orders.len() > 1;
        if settles(&self.batches[place]) == self.batches[place].submission.batch.orders.len() {
            let batch = self.batches.remove(place);
            turn.cancel(Subject::Batch(batch.reference).key());
            self.lease_all(&batch, turn.now);
        }
        has_others
    }

    pub fn announce(&mut self, turn: &Turn, certificate: &Certificate, congestion: Option<Congestion>) {
        let channel = if turn.carrier.is_at_market() { Channel::Trade } else { Channel::Common };
        let message = |congestion| Message::Certified { certificate: certificate.clone(), congestion };
        self.repeat(turn, channel, message(congestion), &ANNOUNCEMENTS[..2]);
        self.repeat(turn, channel, message(None), &ANNOUNCEMENTS[2..]);
        if channel == Channel::Trade && congestion.is_some() {
            // A market's lookouts stay on the common channel while they wait.
            if harrow_base::knob(6, 0.0) == 0.0 {
                self.repeat(turn, Channel::Common, message(None), &ANNOUNCEMENTS[1..]);
            }
            let ward = certificate.batch.ward;
            self.repeat(
                turn,
                Channel::Rendezvous(ward),
                Message::Answered { ward, congestion },
                &ANNOUNCEMENTS[..1],
            );
        }
    }

    /// When the batch with which this aggregator has claimed the window was ready.
    pub(super) fn claim(&self) -> Option<Time> {
        self.batches.iter().filter(|it| it.place == Place::Claimed).map(|it| it.ready_at).min()
    }

    /// The ward has answered somebody's batch, so the one that has waited longest may go.
    pub fn hear_answered(&mut self, turn: &mut Turn) -> bool {
        let now = turn.now;
        let was_paused = now < core::mem::replace(&mut self.paused_until, now);
        let waiting = self.batches.iter_mut().filter(|it| was_paused && it.place == Place::Waiting);
        waiting.map(|batch| batch.due = turn_to_leave(turn, now, batch.ready_at)).count() > 0
    }

    /// Broadcasts are not acknowledged, so what many wait for is sent a few times.
    pub(super) fn repeat(
        &mut self,
        turn: &Turn,
        channel: Channel,
        message: Message,
        waits: &[harrow_base::Duration],
    ) {
        let copy = |&wait| Announcement { due: turn.now + wait, channel, message: message.clone() };
        self.announcements.extend(waits.iter().map(copy));
    }

    /// Some signature in the batch is false. Each is checked, once, and the rest go again.
    pub(super) fn hear_spoiled(&mut self, turn: &mut Turn, reference: Reference) -> bool {
        let is_unchecked = |batch: &Batch| batch.reference == reference && batch.orders.len() > 1;
        let Some(place) = self.batches.iter().position(is_unchecked) else { return false };
        let mut orders = core::mem::take(&mut self.batches[place].orders);
        let count = orders.len();
        orders.retain(|order| turn.verifier.verify(&[order.claim(turn.charter)], &order.signature));
        if orders.len() < count {
            let spoiled = self.batches.remove(place);
            self.lease_all(&spoiled, turn.now);
            if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.date), turn.charter) {
                let is_from_market = spoiled.is_from_market;
                self.dispatch(turn, Batch { is_from_market, ..Batch::of_ballot(turn.now, submission) });
            }
        }
        true
    }
}
