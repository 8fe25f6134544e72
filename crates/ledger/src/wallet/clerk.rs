//! Seeing a batch to its ward and back. The clerk keeps the batch, so only the votes need return, and it
//! calls out the certificate for the payers and payees in earshot.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, Urgency, WardId};
use rand::Rng;

use super::bustle::{Bustle, Departure, MARKET_ORDERS};
use super::room::{CRUSHES_MAX, Room};
use crate::message::Message;
use crate::papers::{Certificate, Record, Reference, SignedOrder, Stamp, Submission, Tally};
use crate::turn::{Turn, earliest};

/// Even on a quiet day, those who try again keep to a timetable, so that they can share a batch.
const RETRY_HEADWAY: Duration = Duration::from_secs(15);
/// Added to twice the usual round trip, before a batch is taken to be lost.
const RESEND_MARGIN: Duration = Duration::from_secs(6);
/// How long a batch is remembered after its last sending.
const SEAL_WAIT: Duration = Duration::from_secs(7200);
const CRUSH_DEPARTURES_MAX: u32 = 8;
const LONELY_ORDERS: usize = 3;
const TURNSTILE_LOOK: Duration = Duration::from_secs(3);
const TURNSTILE_SPREAD: Duration = Duration::from_millis(1500);
/// At a market a batch that has been away this long is sent again.
const JAM_RESEND: Duration = Duration::from_secs(150);
/// Any other batch is sent twice at most.
const MARKET_SENDINGS: u32 = 4;
const SENT_MAX: usize = 8;
const LONG_GONE: Duration = Duration::from_secs(120);
/// How many departures a thin batch may let pass.
const KEEPS_MAX: u32 = 3;

/// The pauses between the calls of a certificate. One call misses about one hearer in ten.
const CALL_GAPS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(5)];

/// What a purse wants sent to its ward.
pub enum Handover {
    Order {
        order: SignedOrder,
        manner: Manner,
        is_first_try: bool,
    },
    /// The same order with more chained to it, if it has not gone to the room yet.
    Longer(SignedOrder),
    /// A round after the first goes alone.
    Ballot(Submission),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// With whoever is gathering.
    Sociable,
    /// Likewise, but with somebody else as the clerk if at all possible.
    Stallholder,
    /// At once, and alone.
    Alone,
}

struct Sent {
    submission: Submission,
    reference: Reference,
    /// The separate signatures, to find a false one by.
    orders: Vec<SignedOrder>,
    due: Time,
    sendings: u32,
    /// It will not be sent again, and is kept only in case its seal comes late.
    is_done: bool,
}

/// Orders that were too few to send, and wait for more.
struct Kept {
    orders: Vec<SignedOrder>,
    departure: Departure,
}

pub struct Clerk {
    pub ward: WardId,
    room: Room,
    /// The household's orders that are waiting for their time to go to the room.
    booked: Vec<(SignedOrder, Departure, Manner)>,
    is_first_try: bool,
    is_stallholder: bool,
    kept: Option<Kept>,
    /// How many departures in a row it has let pass.
    keeps: u32,
    /// When the handset was last in the room.
    listening_since: Time,
    /// The stamp of a batch that has just left.
    pub departed: Option<Stamp>,
    sent: Vec<Sent>,
    /// Certificates to call out: when next, and how often they have been.
    calls: Vec<(Certificate, Time, usize)>,
}

impl Clerk {
    pub fn new(ward: WardId) -> Self {
        Self {
            ward,
            room: Room::new(ward),
            booked: Vec::new(),
            is_first_try: true,
            is_stallholder: false,
            kept: None,
            keeps: 0,
            listening_since: Time::ZERO,
            departed: None,
            sent: Vec::new(),
            calls: Vec::new(),
        }
    }

    pub fn due(&self) -> Option<Time> {
        earliest([
            self.room.due(),
            self.kept.as_ref().map(|kept| kept.departure.opens_at),
            self.booked.iter().map(|(_, departure, _)| departure.board_at).min(),
            self.sent.iter().map(|sent| sent.due).min(),
            self.calls.iter().map(|call| call.1).min(),
        ])
    }

    /// When each order leaves, or left, that has been placed in a batch since the last asking.
    pub fn take_departures(&mut self) -> Vec<(MemberId, Time)> {
        core::mem::take(&mut self.room.departures)
    }

    pub fn take(&mut self, turn: &mut Turn, handover: Handover, bustle: &Bustle) {
        match handover {
            Handover::Ballot(submission) => self.dispatch(turn, submission, Vec::new(), bustle),
            Handover::Longer(longer) => {
                self.booked
                    .iter_mut()
                    .filter(|(held, ..)| held.order == longer.order)
                    .for_each(|(held, ..)| *held = longer);
            }
            Handover::Order { order, manner, is_first_try } => {
                (self.is_first_try, self.is_stallholder) = (is_first_try, manner == Manner::Stallholder);
                self.withdraw(order.order.payer);
                match bustle
                    .headway(turn, self.ward)
                    .or((!is_first_try).then_some(RETRY_HEADWAY))
                    .filter(|_| manner != Manner::Alone)
                {
                    Some(headway) => {
                        self.booked.push((order, bustle.next_departure(turn, self.ward, headway), manner))
                    }
                    None => self.dispatch_orders(turn, [order].into(), bustle),
                }
            }
        }
    }

    /// Takes back an order that has not left this handset yet.
    pub fn withdraw(&mut self, payer: MemberId) {
        self.booked.retain(|(held, ..)| held.order.payer != payer);
        self.kept.iter_mut().for_each(|kept| kept.orders.retain(|held| held.order.payer != payer));
        self.room.withdraw(payer);
    }

    pub fn is_in_room(&self) -> bool {
        self.room.is_inside()
    }

    /// Returns the certificate when a seal completes one.
    pub fn handle_message(
        &mut self,
        turn: &mut Turn,
        from: Address,
        message: &Message,
        bustle: &Bustle,
    ) -> Option<Certificate> {
        match message {
            Message::Offer { order } => self.room.hear_offer(turn, *order),
            Message::Roll { call } => self.room.hear_roll_call(turn, call),
            Message::Seal { batch, tally, .. } => return self.hear_seal(turn, *batch, tally, bustle),
            Message::Spoiled { batch } => self.weed(turn, *batch, bustle),
            // A witness answered for some order of a batch that was sent, and its payer may not have heard.
            Message::Show { record: Record::Certificate(certificate) }
                if matches!(from, Address::Relay(_)) =>
            {
                self.pass_on(turn, certificate);
            }
            _ => {}
        }
        None
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn, bustle: &Bustle) {
        self.rebook(turn, bustle);
        let (now, headway) = (turn.now, bustle.headway(turn, self.ward).unwrap_or_default());
        // A handset that has just arrived may have learnt since that the timetable is a slower one.
        for (_, departure, _) in
            self.booked.iter_mut().filter(|(_, it, _)| it.board_at <= now && it.headway < headway)
        {
            *departure = bustle.next_departure(turn, self.ward, headway);
        }
        for (order, departure, manner) in
            self.booked.extract_if(.., |(_, departure, _)| departure.board_at <= now)
        {
            self.room.enter(turn, order, departure.leaves_at, manner == Manner::Stallholder);
        }
        if let Some(Kept { orders, departure }) = self.kept.take_if(|kept| kept.departure.opens_at <= now) {
            for order in orders {
                self.room.enter(turn, order, departure.leaves_at, self.is_stallholder);
            }
        }
        if self.room.is_inside() || self.room.closed.is_some() {
            self.listening_since = now;
        }
        if self.room.closed.is_none() {
            self.room.handle_timeout(turn);
        }
        if let Some(orders) = self.room.closed.take() {
            self.dispatch_or_keep(turn, orders, bustle);
        }
        self.send_due(turn, bustle);
        self.calls.retain_mut(|(certificate, due, times)| {
            if *due > turn.now {
                return true;
            }
            turn.send(
                Address::Nearby,
                Urgency::Payment,
                &Message::Show { record: Record::Certificate(certificate.clone()) },
            );
            *times += 1;
            CALL_GAPS.get(*times - 1).map(|&gap| *due = turn.after_about(gap)).is_some()
        });
    }

    /// Finds a later departure for orders that did not get into a batch.
    fn rebook(&mut self, turn: &mut Turn, bustle: &Bustle) {
        if !self.room.left_behind.is_empty() {
            let headway = bustle.headway(turn, self.ward).unwrap_or(RETRY_HEADWAY);
            let mut departure = bustle.next_departure(turn, self.ward, headway);
            if departure.leaves_at < turn.now + headway / 2 {
                departure = departure.later();
            }
            // Those whom a crush has driven out must not all come back together.
            for _ in 0..turn.dice.random_range(0..=(2 * self.room.crushes).min(CRUSH_DEPARTURES_MAX)) {
                departure = departure.later();
            }
            let orders = core::mem::take(&mut self.room.left_behind);
            self.booked.extend(orders.into_iter().map(|order| (order, departure, Manner::Sociable)));
        }
    }

    /// Most of what a batch costs is the same however few orders it has.
    fn dispatch_or_keep(&mut self, turn: &mut Turn, orders: Vec<SignedOrder>, bustle: &Bustle) {
        let count = orders.iter().flat_map(SignedOrder::chain).count();
        let is_thin = count < bustle.least_orders(turn, self.ward) && !Room::is_full(&orders, turn);
        // A clerk that nobody came to in a throng was most likely one of many, who drowned each other.
        if is_thin && orders.len() < LONELY_ORDERS && self.room.crushes < CRUSHES_MAX {
            self.room.left_behind.extend(orders);
            self.room.crushes += 1;
            return self.rebook(turn, bustle);
        }
        self.room.crushes = 0;
        match bustle.headway(turn, self.ward).filter(|_| {
            is_thin
                && self.keeps < if count < MARKET_ORDERS { 3 * KEEPS_MAX } else { KEEPS_MAX }
                && self.kept.is_none()
        }) {
            Some(headway) => {
                let mut departure = bustle.next_departure(turn, self.ward, headway);
                if departure.opens_at < turn.now {
                    departure = departure.later();
                }
                (self.kept, self.keeps) = (Some(Kept { orders, departure }), self.keeps + 1);
            }
            None => {
                self.keeps = 0;
                self.dispatch_orders(turn, orders, bustle);
            }
        }
    }

    fn dispatch_orders(&mut self, turn: &mut Turn, orders: Vec<SignedOrder>, bustle: &Bustle) {
        if let Some(submission) = Submission::gather(&orders, Stamp::at(turn.now), turn.charter) {
            self.dispatch(turn, submission, orders, bustle);
        }
    }

    fn dispatch(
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
    fn send_due(&mut self, turn: &mut Turn, bustle: &Bustle) {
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
            sent.is_done = sent.sendings
                >= match sent.orders.len() >= MARKET_ORDERS {
                    _ if bustle.was_jammed(now) && !turn.carrier.is_in_crowd() => 1,
                    true => MARKET_SENDINGS,
                    false => 2,
                };
            sent.due = match sent.is_done {
                true => now + SEAL_WAIT,
                false if is_slow => {
                    turn.after_about(JAM_RESEND * sent.sendings * if is_thronged { 1 } else { 4 })
                }
                false => turn.after_about((bustle.round_trip(now, ward) * 2 + RESEND_MARGIN) * sent.sendings),
            };
        }
    }

    fn hear_seal(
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

    fn pass_on(&mut self, turn: &mut Turn, certificate: &Certificate) {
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
    fn weed(&mut self, turn: &mut Turn, batch: Reference, bustle: &Bustle) {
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
