//! A handset's part in making batches for one ward: when its orders go to the room, and whether what it
//! has gathered there is worth sending yet.

mod dispatch;

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use self::dispatch::Sent;
use super::bustle::{Bustle, Departure, MARKET_ORDERS};
use super::room::{CRUSHES_MAX, Room};
use crate::message::Message;
use crate::papers::{Certificate, Record, SignedOrder, Stamp, Submission};
use crate::turn::{Turn, earliest};

/// Even on a quiet day, those who try again keep to a timetable, so that they can share a batch.
const RETRY_HEADWAY: Duration = Duration::from_secs(15);
/// Those whom a crush has driven out of the room come back up to so many departures later.
const CRUSH_DEPARTURES_MAX: u32 = 8;
/// With fewer orders than this in a throng, a clerk takes the room to have been in a crush.
const LONELY_ORDERS: usize = 3;
/// How many departures a thin batch may let pass, and one of a few orders only.
const KEEPS_MAX: u32 = 3;
const FEW_KEEPS_MAX: u32 = 9;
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
        let keeps_max = if count < MARKET_ORDERS { FEW_KEEPS_MAX } else { KEEPS_MAX };
        let is_kept = is_thin && self.keeps < keeps_max && self.kept.is_none();
        match bustle.headway(turn, self.ward).filter(|_| is_kept) {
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
}
