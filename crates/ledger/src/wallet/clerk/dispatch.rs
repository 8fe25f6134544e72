//! Seeing a batch to its ward and back. The clerk keeps the batch, so only the votes need return.
//!
//! A batch that must wait its turn does so here, and not in the relays.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Assurance, Clerk};
use crate::message::{Message, Spare, Ticket};
use crate::papers::{Batch, Certificate, Record, Reference, SignedOrder, Stamp, Submission, Tally};
use crate::turn::Turn;
use crate::wallet::bustle::{Bustle, MARKET_ORDERS};
use crate::wallet::line::Line;
use crate::wallet::pace::market_gap;

/// How often a clerk that is held up looks whether it still is.
const LOOK: Duration = Duration::from_secs(10);

/// A look that is over sooner, since word of the line may come at any moment.
const GLANCE: Duration = Duration::from_secs(1);
/// Batches that wait for the same moment are spread over this long, to hear each other leave.
const SPREAD: Duration = Duration::from_secs(2);
/// Anyone can say that batches are leaving, so it is believed for only this long that the ward is taken.
const HOLD_UP_MAX: Duration = Duration::from_secs(600);
/// However many payers ask after a batch, they are answered this seldom.
const ANSWER_GAP: Duration = Duration::from_secs(5);
/// A market's batch is seen to for this long. Any other is sent twice, or once if it is itself a second try,
/// and then left to its payers.
const MARKET_LIFE: Duration = Duration::from_secs(1800);
const VILLAGE_SENDINGS: u32 = 2;
/// How often a second try goes to a seat picked by chance.
const ANY_SEAT_CHANCE: f64 = 0.33;
/// The wait for an answer doubles so many times.
const DOUBLINGS_MAX: u32 = 2;
/// How long a batch is remembered after that, in case its seal comes late.
const SEAL_WAIT: Duration = Duration::from_secs(3600);
/// With batches kept further apart than this, a lost one was most likely dropped by a dry relay, and must not add to its queue.
const HEAD_OF_LINE_GAP_MAX: Duration = Duration::from_secs(10);
const SENT_MAX: usize = 8;

pub(super) struct Sent {
    submission: Submission,
    reference: Reference,
    /// The separate signatures, to find a false one by.
    orders: Vec<SignedOrder>,
    /// Whether they have all been checked. Anyone can say that a batch is spoiled, and the check takes a minute.
    is_weeded: bool,
    sendings: u32,
    is_first_try: bool,
    /// When it was last sent, and from when it is taken to be lost whatever else is heard.
    away: Option<(Time, Time)>,
    /// The line ahead of it, once it has joined for its next sending.
    ahead: Option<Line>,
    /// Until when at most it then waits for its ward.
    held_until: Option<Time>,
    /// When to send it, or once it is given up, to forget it.
    send_at: Time,
    /// `None` once it is given up.
    assure_at: Option<Time>,
    assured_at: Time,
    /// Whether it has joined the line, or a payer has asked after it, since it was last spoken of.
    is_word_owed: bool,
}

impl Sent {
    pub fn due(&self) -> Time {
        self.assure_at.map_or(self.send_at, |at| at.min(self.send_at))
    }

    pub fn is_in_hand(&self) -> bool {
        self.assure_at.is_some()
    }

    pub fn is_shared(&self) -> bool {
        self.submission.batch.chains().nth(1).is_some()
    }

    fn is_worth_sending(&self, turn: &Turn, bustle: &Bustle) -> bool {
        // Its payers would never hear the certificate, and to ask the ward for it costs more than to order again.
        if bustle.has_just_left(turn) && self.is_shared() {
            false
        } else if self.is_shared() && bustle.is_thronged(turn) {
            turn.now.since(self.submission.batch.stamp.time()) < MARKET_LIFE
        } else {
            self.sendings < if self.is_first_try { VILLAGE_SENDINGS } else { 1 }
        }
    }

    /// When to look again, if it is not yet this batch's turn.
    fn wait_turn(&mut self, turn: &mut Turn, bustle: &mut Bustle) -> Option<Time> {
        let (now, gap, ticket) = (turn.now, market_gap(turn), Ticket::of(&self.submission.batch));
        let is_awaited = |&(sent_at, lost_at): &(Time, Time)| {
            now < lost_at && !bustle.lane(ticket.ward).has_overtaken(sent_at)
        };
        self.away = self.away.filter(is_awaited);

        if self.away.is_some() {
            return Some(now + GLANCE);
        } else if self.sendings == 1
            && gap <= HEAD_OF_LINE_GAP_MAX
            && !bustle.lane(ticket.ward).is_silent(now)
        {
            // A batch that was lost once has had its wait, but those who come after must allow for it.
            bustle.line.join(now, gap);
            return None;
        } else if self.ahead.is_none() && !bustle.lane(ticket.ward).is_silent(now) {
            let known_at = bustle.knows_line_at(turn, ticket);
            if known_at > now {
                return Some(known_at.min(now + GLANCE));
            }
            let Some(ahead) = bustle.line.join(now, gap) else {
                return Some(turn.after_about(LOOK + gap * 4));
            };
            // Those who come next must hear of it.
            (self.ahead, self.assure_at, self.is_word_owed) = (Some(ahead), Some(now), true);
        }
        if let Some(ahead) = &mut self.ahead {
            ahead.run_down(now, gap);
            if ahead.end(gap) > now {
                return Some(ahead.end(gap).min(now + LOOK));
            }
        }
        let held_until = *self.held_until.get_or_insert_with(|| turn.after_about(HOLD_UP_MAX));
        let opens_at = bustle.ward_opens_at(turn, ticket).min(held_until);
        (opens_at > now).then(|| opens_at.min(now + LOOK) + SPREAD.mul_f32(turn.dice.random()))
    }

    fn send(&mut self, turn: &mut Turn, to: Address, bustle: &mut Bustle) {
        let ticket = Ticket::of(&self.submission.batch);
        // A handset that has just started needs all that it earns for the batch itself.
        let calls = if turn.is_dry() { 0 } else { 1 + usize::from(bustle.is_thronged(turn)) };
        for _ in 0..calls {
            turn.send(
                Address::Nearby,
                Urgency::Payment,
                &Message::Departed { ticket, queue: bustle.queue(turn) },
            );
        }
        turn.send(to, Urgency::Payment, &Message::Submit { submission: self.submission.clone() });
        bustle.hear_departure(turn.now, ticket);
        let doublings = self.sendings.saturating_sub(bustle.is_thronged(turn).into()).min(DOUBLINGS_MAX);
        let lost_at = turn.now + bustle.patience(turn, ticket.ward) * (1 << doublings);
        self.away = Some((turn.now, lost_at));
        self.send_at = match bustle.is_thronged(turn) {
            true => lost_at.min(turn.now + bustle.lane(ticket.ward).patience(turn.now)),
            false => lost_at,
        };
        (self.sendings, self.ahead, self.held_until) = (self.sendings + 1, None, None);
    }
}

/// If earlier tries have failed, the nearest seat may be the trouble.
fn any_seat(turn: &mut Turn, ward: WardId) -> Address {
    let seats = turn.charter.ward(ward).seats.into_iter();
    let seat = seats.filter(|&seat| turn.carrier.price_of(seat).is_some()).choose(turn.dice);
    seat.map_or(Address::Ward(ward), Address::Relay)
}

/// The clerk has gone home with a market's batch. One of its payees can call it out, where otherwise every payer there
/// would fetch it from the ward.
fn send_back_to_market(turn: &mut Turn, certificate: &Certificate) {
    let payees = certificate.certified().filter_map(|(_, order)| Some(order.payment()?.0));
    if let (Some(payee), Some(near)) = (payees.last(), turn.charter.ward(certificate.batch.ward).market) {
        let to = Address::HandsetAt { handset: turn.charter.member(payee).handset, near };
        turn.send(to, Urgency::Payment, &Message::Show { record: Record::Certificate(certificate.clone()) });
    }
}

impl Clerk {
    pub(super) fn dispatch_orders(&mut self, turn: &mut Turn, mut orders: Vec<SignedOrder>) {
        // A cheat can fill a tray to the brim with short offers, before the household adds its own.
        if orders.iter().flat_map(SignedOrder::chain).count() > Batch::ORDERS_MAX {
            let half = orders.split_off(orders.len() / 2);
            [orders, half].into_iter().for_each(|orders| self.dispatch_orders(turn, orders));
        } else if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.now), turn.charter) {
            self.dispatch(turn, submission, orders);
        }
    }

    pub(super) fn dispatch(&mut self, turn: &mut Turn, submission: Submission, orders: Vec<SignedOrder>) {
        if self.sent.len() >= SENT_MAX {
            self.sent.remove(0);
        }
        let (reference, send_at, assure_at) = (submission.batch.reference(), turn.now, Some(turn.now));
        self.sent.push(Sent {
            reference,
            submission,
            is_first_try: self.is_first_try || orders.is_empty(),
            orders,
            is_weeded: false,
            sendings: 0,
            away: None,
            ahead: None,
            held_until: None,
            send_at,
            assure_at,
            assured_at: turn.now,
            is_word_owed: false,
        });
    }

    pub(super) fn send_due(&mut self, turn: &mut Turn, bustle: &mut Bustle) {
        let now = turn.now;
        self.sent.retain(|sent| sent.send_at > now || sent.assure_at.is_some());
        for sent in self.sent.iter_mut().filter(|sent| sent.due() <= now) {
            let sendings = sent.sendings;
            if sent.send_at <= now && !sent.is_worth_sending(turn, bustle) {
                (sent.send_at, sent.assure_at) = (now + SEAL_WAIT, None);
                continue;
            }
            if sent.send_at <= now && bustle.is_thronged(turn) {
                sent.send_at = sent.wait_turn(turn, bustle).unwrap_or(now);
            }
            if sent.send_at <= now {
                let is_doubtful = if bustle.is_thronged(turn) {
                    sendings % 4 == 3
                } else {
                    !sent.is_first_try && turn.dice.random_bool(ANY_SEAT_CHANCE)
                };
                let to = if is_doubtful { any_seat(turn, self.ward) } else { Address::Ward(self.ward) };
                sent.send(turn, to, bustle);
            }
            let stamp = sent.submission.batch.stamp;
            if sent.sendings == sendings {
                if sent.assure_at.is_some_and(|at| at > now) {
                    continue;
                }
                let goes_without_saying =
                    sendings == 0 && !sent.is_word_owed && bustle.is_queue_ahead(now, stamp);
                if (sent.is_shared() || sent.is_word_owed) && !goes_without_saying {
                    turn.send(
                        Address::Nearby,
                        Urgency::Payment,
                        &Message::Delayed { queue: bustle.queue(turn) },
                    );
                }
            }
            (sent.assured_at, sent.is_word_owed) = (now, false);
            sent.assure_at = Some(now + bustle.assurance_gap(turn, stamp.time()));
            let payers = sent.submission.batch.chains().map(|chain| chain[0].payer);
            self.assurances.extend(payers.map(|payer| Assurance { payer, at: now, is_hearsay: false }));
        }
    }

    /// Says whether the payer's order is in hand here, in which case its payers are soon told so again.
    pub(super) fn reassure(&mut self, payer: MemberId) -> bool {
        let holds =
            |sent: &&mut Sent| !sent.is_word_owed && sent.orders.iter().any(|held| held.order.payer == payer);
        let Some(sent) = self.sent.iter_mut().find(holds) else { return false };
        (sent.assure_at, sent.is_word_owed) = (sent.assure_at.map(|_| sent.assured_at + ANSWER_GAP), true);
        true
    }

    /// Returns the certificate when a seal completes one.
    pub fn hear_seal(
        &mut self,
        turn: &mut Turn,
        batch: Reference,
        tally: &Tally,
        spare: Spare,
        bustle: &Bustle,
    ) -> Option<Certificate> {
        let place = self.sent.iter().position(|sent| sent.reference == batch)?;
        let certificate =
            Certificate { batch: self.sent[place].submission.batch.clone(), tally: tally.clone() };
        if !certificate.is_telling() || !certificate.is_genuine(turn.charter, turn.verifier) {
            return None;
        }
        self.sent.remove(place);
        self.strike_off(turn, &certificate);
        // A payer that was alone delivers its own certificate.
        if bustle.is_called_out(turn, &certificate) {
            self.calls.add(turn.now, certificate.clone(), Some(spare));
        }
        if certificate.batch.orders.len() >= MARKET_ORDERS && !turn.carrier.is_in_crowd() {
            send_back_to_market(turn, &certificate);
        }
        Some(certificate)
    }

    /// Forgets the orders that some other batch has settled, and says whether there were any.
    pub(super) fn strike_off(&mut self, turn: &mut Turn, certificate: &Certificate) -> bool {
        let is_settled = |held: &SignedOrder| {
            certificate
                .certified()
                .any(|(_, order)| (order.payer, order.seq) == (held.order.payer, held.order.seq))
        };
        let is_news = self.sent.iter().flat_map(|sent| &sent.orders).any(is_settled);
        if !is_news || !certificate.is_genuine(turn.charter, turn.verifier) {
            return false;
        }
        // The ward would not answer a batch that is mostly settled with a seal.
        let is_spent = |sent: &mut Sent| {
            sent.orders.extract_if(.., |held| is_settled(held)).count() > 0
                && (sent.sendings == 0 || sent.orders.len() * 2 <= sent.submission.batch.chains().count())
        };
        for sent in self.sent.extract_if(.., is_spent).collect::<Vec<_>>() {
            if sent.is_in_hand() && !sent.orders.is_empty() {
                self.dispatch_orders(turn, sent.orders);
                // The rest keep their place in the line.
                if let Some(rest) = self.sent.last_mut() {
                    rest.ahead = sent.ahead;
                }
            }
        }
        true
    }

    /// An aggregate signature does not say which order spoiled it, so now each is checked, and the rest go again.
    pub(super) fn weed(&mut self, turn: &mut Turn, batch: Reference) {
        let is_suspect = |sent: &Sent| sent.reference == batch && !sent.is_weeded;
        let Some(place) = self.sent.iter().position(is_suspect) else { return };
        self.sent[place].is_weeded = true;
        let is_genuine =
            |signed: &&SignedOrder| turn.verifier.verify(&[signed.claim(turn.charter)], &signed.signature);
        let genuine: Vec<_> = self.sent[place].orders.iter().filter(is_genuine).copied().collect();
        if genuine.len() < self.sent[place].orders.len() {
            self.sent.remove(place);
            self.dispatch_orders(turn, genuine);
        }
    }
}
