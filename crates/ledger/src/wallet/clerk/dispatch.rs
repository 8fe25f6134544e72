//! Seeing a batch to its ward and back. The clerk keeps the batch, so only the votes need return, and it
//! calls out the certificate for the payers and payees in earshot.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, SEATS, Urgency};
use rand::Rng;

use super::Clerk;
use crate::message::Message;
use crate::papers::{Certificate, Reference, SignedOrder, Stamp, Submission, Tally};
use crate::turn::Turn;
use crate::wallet::bustle::{Bustle, MARKET_ORDERS};

/// Added to twice the usual round trip, before a batch is taken to be lost.
const RESEND_MARGIN: Duration = Duration::from_secs(6);
/// The same wait in a jam.
const JAM_RESEND: Duration = Duration::from_secs(150);
/// How often a market's batch is sent. Any other is sent twice at most.
const MARKET_SENDINGS: u32 = 4;
/// How long a batch is remembered after its last sending.
const SEAL_WAIT: Duration = Duration::from_secs(7200);
const SENT_MAX: usize = 8;
/// How often a waiting clerk looks whether its turn has come, and over how long those who see so go.
const TURNSTILE_LOOK: Duration = Duration::from_secs(3);
const TURNSTILE_SPREAD: Duration = Duration::from_millis(1500);
/// A seal that is this late may find its clerk at home.
const LONG_GONE: Duration = Duration::from_secs(120);

pub(super) struct Sent {
    submission: Submission,
    reference: Reference,
    /// The separate signatures, to find a false one by.
    orders: Vec<SignedOrder>,
    pub due: Time,
    sendings: u32,
    /// It will not be sent again, and is kept only in case its seal comes late.
    is_done: bool,
}

impl Clerk {
    pub(super) fn dispatch_orders(&mut self, turn: &mut Turn, orders: Vec<SignedOrder>, bustle: &Bustle) {
        if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.now), turn.charter) {
            self.dispatch(turn, submission, orders, bustle);
        }
    }

    pub(super) fn dispatch(
        &mut self,
        turn: &mut Turn,
        submission: Submission,
        orders: Vec<SignedOrder>,
        bustle: &Bustle,
    ) {
        self.room.departures.extend(submission.batch.orders.iter().map(|order| (order.payer, turn.now)));
        if self.sent.len() >= SENT_MAX {
            self.sent.remove(0);
        }
        let reference = submission.batch.reference();
        self.sent.push(Sent { reference, submission, orders, due: turn.now, sendings: 0, is_done: false });
        self.send_due(turn, bustle);
    }

    /// Sends each batch whose turn has come. One that seems lost is sent again, but when the ward is silent
    /// altogether it is left to the payers to try again, at their slower pace.
    pub(super) fn send_due(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let (now, ward, is_thronged) = (turn.now, self.ward, bustle.is_thronged(turn));
        self.sent.retain(|sent| sent.due > now || !sent.is_done);
        for sent in self.sent.iter_mut().filter(|sent| sent.due <= now) {
            let stamp = sent.submission.batch.stamp;
            let opens_at = bustle.turnstile.opens_at(turn, ward, stamp, self.listening_since);
            if (is_thronged || bustle.has_left_jam(turn))
                && (opens_at > now || self.room.is_inside() || self.departed.is_some())
            {
                let opens_at = opens_at.max(now) + TURNSTILE_SPREAD.mul_f32(turn.dice.random_range(0.1..1.0));
                sent.due = opens_at.min(turn.after_about(TURNSTILE_LOOK));
                continue;
            }
            let is_slow = is_thronged && bustle.is_jammed(turn, ward) || bustle.was_jammed(now);
            if sent.sendings == 0 || is_slow || self.is_first_try || bustle.is_answering(now, ward) {
                let sayings = if is_thronged || bustle.has_left_jam(turn) {
                    2
                } else {
                    usize::from(!bustle.is_brisk(now) && sent.sendings == 0)
                };
                for _ in 0..sayings {
                    turn.send(Address::Nearby, Urgency::Payment, &Message::Departed { ward, stamp });
                }
                self.departed = Some(stamp);
                // If earlier tries have failed too, the nearest seat may be the trouble.
                let any_seat =
                    Address::Relay(turn.charter.ward(ward).seats[turn.dice.random_range(0..SEATS)]);
                let to = if sent.sendings == 0 || self.is_first_try || is_slow {
                    Address::Ward(ward)
                } else {
                    any_seat
                };
                turn.send(to, Urgency::Payment, &Message::Submit { submission: sent.submission.clone() });
            }
            sent.sendings += 1;
            let most = if sent.orders.len() >= MARKET_ORDERS { MARKET_SENDINGS } else { 2 };
            sent.is_done = sent.sendings >= most || bustle.is_home_from_jam(turn);
            sent.due = match sent.is_done {
                true => now + SEAL_WAIT,
                false if is_slow => {
                    turn.after_about(JAM_RESEND * sent.sendings * if is_thronged { 1 } else { 4 })
                }
                false => turn.after_about((bustle.round_trip(now, ward) * 2 + RESEND_MARGIN) * sent.sendings),
            };
        }
    }

    pub(super) fn hear_seal(
        &mut self,
        turn: &mut Turn,
        batch: Reference,
        tally: &Tally,
        bustle: &Bustle,
    ) -> Option<Certificate> {
        let place = self.sent.iter().position(|sent| sent.reference == batch)?;
        let certificate =
            Certificate { batch: self.sent[place].submission.batch.clone(), tally: tally.clone() };
        // A tour that ran out of witnesses says nothing, and another branch of it may yet succeed.
        let is_telling = certificate.certified().next().is_some()
            || tally.votes.values().any(|objections| !objections.is_empty());
        if !is_telling || !certificate.is_genuine(turn.charter, turn.verifier) {
            return None;
        }
        self.sent.remove(place);
        // A payer that was alone delivers its own certificate.
        if certificate.batch.orders.len() > 1 || bustle.is_brisk(turn.now) {
            self.calls.push((certificate.clone(), turn.now, 0));
        }
        let is_late = turn.now.since(certificate.batch.stamp.time()) > LONG_GONE;
        if certificate.batch.orders.len() >= MARKET_ORDERS
            && !turn.carrier.is_in_crowd()
            && (is_late || bustle.was_jammed(turn.now))
        {
            // The clerk has gone home meanwhile, and a stallholder will still be there.
            if let Some((payee, _)) = certificate.certified().find_map(|(_, order)| order.payment()) {
                let stall = Address::Handset(turn.charter.member(payee).handset);
                turn.send(stall, Urgency::Payment, &Message::Cry { certificate: certificate.clone() });
            }
        }
        Some(certificate)
    }

    pub fn call_out(&mut self, turn: &Turn, certificate: &Certificate) {
        if self.calls.len() < SENT_MAX {
            self.calls.push((certificate.clone(), turn.now, 0));
        }
    }

    pub(super) fn pass_on(&mut self, turn: &mut Turn, certificate: &Certificate) {
        let is_settled = |held: &SignedOrder| {
            certificate
                .certified()
                .any(|(_, order)| (order.payer, order.seq) == (held.order.payer, held.order.seq))
        };
        let is_news = self.sent.iter().flat_map(|sent| &sent.orders).any(is_settled);
        if !is_news || !certificate.is_genuine(turn.charter, turn.verifier) {
            return;
        }
        let mut is_for_others = false;
        self.sent.retain_mut(|sent| {
            let settled = sent.orders.extract_if(.., |held| is_settled(held)).count();
            is_for_others |= settled > 0 && sent.submission.batch.orders.len() > 1;
            settled == 0 || !sent.orders.is_empty()
        });
        if is_for_others {
            self.calls.push((certificate.clone(), turn.now, 0));
        }
    }

    /// An aggregate signature does not say which order spoiled it, so now each is checked, and the rest go again.
    pub(super) fn weed(&mut self, turn: &mut Turn, batch: Reference, bustle: &Bustle) {
        let Some(place) = self.sent.iter().position(|sent| sent.reference == batch) else { return };
        let is_genuine =
            |signed: &&SignedOrder| turn.verifier.verify(&[signed.claim(turn.charter)], &signed.signature);
        let genuine: Vec<_> = self.sent[place].orders.iter().filter(is_genuine).copied().collect();
        if genuine.len() < self.sent[place].orders.len() {
            self.sent.remove(place);
            self.dispatch_orders(turn, genuine, bustle);
        }
    }
}
