//! A closed batch: send it to the ward, make the reply into a certificate, and announce that.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::{Address, Channel, Class, Congestion};
use rand::Rng;

use super::{Aggregator, Lease};
use crate::message::{Message, Subject, Trip};
use crate::papers::{Certificate, Reference, SignedOrder, Stamp, Submission, Tally};
use crate::params::{ANNOUNCEMENTS, BATCH_SENDINGS};
use crate::turn::Turn;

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
    first_sent: Time,
}

impl Batch {
    pub fn of_ballot(now: Time, submission: Submission) -> Self {
        let reference = submission.batch.reference();
        Self { submission, reference, orders: Vec::new(), due: now, sendings: 0, is_repeated: true, is_from_market: false, first_sent: now }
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
    pub(super) fn close(&mut self, turn: &mut Turn, orders: Vec<SignedOrder>, leaves_at: Time, is_repeated: bool) {
        if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.date), turn.charter) {
            let is_from_market = turn.carrier.is_at_market();
            self.dispatch(turn, Batch { orders, is_repeated, is_from_market, ..Batch::of_ballot(leaves_at, submission) });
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
        self.leases.extend(batch.submission.batch.chains().map(|chain| Lease { payer: chain[0].payer, until }));
    }

    pub(super) fn tend_batches(&mut self, turn: &mut Turn, pacing: &mut crate::wallet::pacing::Pacing) {
        let (now, to) = (turn.now, Address::Ward(self.ward));
        let is_given_up = |batch: &mut Batch| batch.due <= now && batch.sendings == BATCH_SENDINGS;
        for batch in Vec::from_iter(self.batches.extract_if(.., is_given_up)) {
            harrow_base::count("batch given up", self.ward.0.into(), batch.orders.len() as f64);
            harrow_base::trace!("giveup w{} {:?}", self.ward.0, batch.reference);
            turn.cancel(Subject::Batch(batch.reference).key());
            self.lease_all(&batch, now);
            // A lone payer backs off by itself, and its ward may be cut off rather than busy.
            if batch.orders.len() > 1 {
                pacing.note_reply(now, self.ward, Congestion::MAX);
            }
        }
        for batch in self.batches.iter_mut().filter(|batch| batch.due <= now) {
            let is_repeated = batch.is_repeated || batch.sendings > 0;
            harrow_base::count(if batch.sendings > 0 { "batch resent" } else { "batch sent" }, self.ward.0.into(), batch.orders.len() as f64);
            harrow_base::trace!("submit w{} {:?} n{} sendings {}", self.ward.0, batch.reference, batch.orders.len(), batch.sendings);
            let retry_lap = is_repeated.then(|| turn.dice.random_range(0..Trip::RETRY_LAPS));
            let entry = retry_lap.map_or(to, |lap| Address::AnySeat { ward: self.ward, seats: Trip::avoided(lap).others().bits() });
            turn.send(entry, Class::Expedited, &Message::Submit { submission: batch.submission.clone(), retry_lap });
            (batch.due, batch.sendings) = (turn.overdue_at(to, Class::Expedited, batch.sendings), batch.sendings + 1);
        }
        for Announcement { channel, message, .. } in self.announcements.extract_if(.., |it| it.due <= now) {
            turn.send(Address::Broadcast(channel), Class::Expedited, &message);
        }
    }

    /// The certificate that these votes make of a batch of this aggregator's, and whether it is from a market.
    pub fn hear_votes(&mut self, turn: &mut Turn, reference: Reference, tally: &Tally) -> Option<(Certificate, bool)> {
        let place = self.batches.iter().position(|batch| batch.reference == reference)?;
        let certificate = Certificate { batch: self.batches[place].submission.batch.clone(), tally: tally.clone() };
        if !certificate.is_telling() || !certificate.is_genuine(turn.charter, turn.verifier) {
            return None;
        }
        let batch = self.batches.remove(place);
        harrow_base::count("round trip", self.ward.0.into(), turn.now.since(batch.first_sent).as_secs_f64());
        harrow_base::count("mark", self.ward.0.into(), turn.congestion.share().into());
        harrow_base::trace!("reply w{} {:?} rtt {:.1} c{}", self.ward.0, batch.reference, turn.now.since(batch.first_sent).as_secs_f64(), turn.congestion.0);
        turn.cancel(Subject::Batch(reference).key());
        self.lease_all(&batch, turn.now);
        Some((certificate, batch.is_from_market))
    }

    /// Says whether the certificate settles an order in a batch of this aggregator's, whose payer may lack it.
    pub fn hear_settled(&mut self, turn: &mut Turn, certificate: &Certificate) -> bool {
        let settles = |batch: &Batch| {
            let is_in = |order: &crate::papers::Order| certificate.order_of(order.payer, order.seq).is_some_and(|it| certificate.certifies(it.0));
            batch.submission.batch.orders.iter().filter(|order| is_in(order)).count()
        };
        let Some(place) = self.batches.iter().position(|batch| settles(batch) > 0) else { return false };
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
        for wait in ANNOUNCEMENTS {
            let message = Message::Certified { certificate: certificate.clone(), congestion };
            self.announcements.push(Announcement { due: turn.now + wait, channel, message });
        }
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
