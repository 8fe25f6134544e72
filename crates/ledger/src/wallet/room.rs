//! Gathering orders into a batch, on handsets' airtime.
//!
//! Shortly before a batch is due, a payer goes to its ward's room. A clerk there calls the roll every second: who it
//! is, when it will close, and whose orders it has lately taken. The payer offers its order after a roll
//! call, and leaves when it hears its name. If the room is silent, the payer becomes the clerk.
//!
//! Offers answer roll calls and never a timer, so a crowded room slows down rather than fills with repeats.
//! A clerk is not trusted. It can only make a payer try again.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency, WardId};
use rand::Rng;

use crate::message::{Message, RollCall};
use crate::papers::{Batch, SignedOrder, Stamp, Submission, Wire};
use crate::turn::Turn;

/// And up to half as much again, so that two clerks who cannot hear each other do not stay in step.
const CALL_GAP: Duration = Duration::from_millis(800);
/// After an offer the next roll call comes sooner, and answers all that arrive meanwhile.
const ANSWER_GAP: Duration = Duration::from_millis(600);
/// A room that has been silent for three roll calls has no clerk.
const SILENCE: Duration = Duration::from_millis(3000);
/// A clerk does not close while offers are still coming.
const LINGER: Duration = Duration::from_millis(1500);
/// A stallholder waits this much longer for somebody else to be the clerk.
const RELUCTANCE: Duration = Duration::from_secs(3);
/// Those who wait for a roll call must not all answer it at once.
const OFFER_SPREAD: Duration = Duration::from_millis(700);
/// An offer may still be waiting for a clear channel, and more so the more there have been.
const OFFER_AGAIN: Duration = Duration::from_millis(1800);
/// A clerk that has not taken an order after so many offers is given up on.
const OFFERS_MAX: u32 = 8;
/// A payer leaves a crush, and comes back later, after hearing so many others offer or after so many offers of its own.
const RIVALS_MAX: u32 = 24;
const CRUSH_OFFERS: u32 = 3;
pub const CRUSHES_MAX: u32 = 12;
/// What a batch must leave spare for the next order, and to travel in one piece as a call or a certificate.
const SPARE_BYTES: usize = 8;

#[derive(Clone)]
enum Duty {
    Away,
    Waiting { take_over_at: Time, offer_at: Option<Time>, offers: u32, rested_at: Time },
    Clerk { name: u8, closes_at: Time, call_at: Time, taken: [Vec<MemberId>; 2], is_stubborn: bool },
}

pub struct Room {
    ward: WardId,
    duty: Duty,
    /// The orders that this handset answers for: its members' own, and as a clerk other people's.
    tray: Vec<SignedOrder>,
    /// When the batch is due to leave.
    leaves_at: Time,
    /// In the room a stallholder is deaf to its customers, so it hands the clerk's duty on.
    is_reluctant: bool,
    /// When orders will leave that were handed to another clerk.
    pub departures: Vec<(MemberId, Time)>,
    /// Orders that came too late for the batch.
    pub left_behind: Vec<SignedOrder>,
    /// How many times in a row the room was too crowded to get an order taken.
    pub crushes: u32,
    /// The offers that were heard from others while waiting.
    rivals: u32,
    /// A tray that is ready to go to the ward.
    pub closed: Option<Vec<SignedOrder>>,
}

impl Room {
    pub fn new(ward: WardId) -> Self {
        let (tray, departures) = Default::default();
        Self {
            ward,
            duty: Duty::Away,
            tray,
            leaves_at: Time::ZERO,
            left_behind: Vec::new(),
            crushes: 0,
            rivals: 0,
            is_reluctant: false,
            departures,
            closed: None,
        }
    }

    pub fn is_inside(&self) -> bool {
        !matches!(self.duty, Duty::Away)
    }

    pub fn due(&self) -> Option<Time> {
        match self.duty {
            Duty::Away => None,
            Duty::Waiting { take_over_at, offer_at, .. } => {
                Some(offer_at.map_or(take_over_at, |at| at.min(take_over_at)))
            }
            Duty::Clerk { closes_at, call_at, .. } => Some(closes_at.min(call_at)),
        }
    }

    pub fn enter(&mut self, turn: &mut Turn, order: SignedOrder, leaves_at: Time, is_reluctant: bool) {
        self.withdraw(order.order.payer);
        self.tray.push(order);
        (self.leaves_at, self.is_reluctant) = (leaves_at, is_reluctant);
        if !self.is_inside() {
            self.rivals = 0;
            self.wait(turn);
        }
    }

    /// Takes an order off the tray, because its number is settled or it is being replaced.
    pub fn withdraw(&mut self, payer: MemberId) {
        self.tray.retain(|held| held.order.payer != payer);
        if self.tray.is_empty() && matches!(self.duty, Duty::Waiting { .. }) {
            self.duty = Duty::Away;
        }
    }

    pub fn handle_timeout(&mut self, turn: &mut Turn) {
        let now = turn.now;
        match self.duty {
            // Frames that collide sound like silence, and a crush must not turn all who are in it into clerks.
            Duty::Waiting { take_over_at, .. } if take_over_at <= now => {
                if self.crushes < CRUSHES_MAX && turn.dice.random_range(0..=self.rivals / 3) > 0 {
                    self.give_way();
                } else {
                    self.take_over(turn, self.leaves_at, false);
                }
            }
            Duty::Waiting { offers: CRUSH_OFFERS.., offer_at: Some(_), .. }
                if self.rivals > CRUSH_OFFERS && self.crushes < CRUSHES_MAX =>
            {
                self.give_way()
            }
            Duty::Waiting { offers: OFFERS_MAX.., offer_at: Some(_), .. } => self.take_over(turn, now, true),
            Duty::Waiting { take_over_at, offer_at: Some(at), offers, .. } if at <= now => {
                for &order in &self.tray {
                    turn.send(Address::Room(self.ward), Urgency::Payment, &Message::Offer { order });
                }
                let rested_at = now + OFFER_AGAIN * (offers + 1);
                self.duty = Duty::Waiting { take_over_at, offer_at: None, offers: offers + 1, rested_at };
            }
            _ => {}
        }
        match self.duty {
            Duty::Clerk { closes_at, .. } if closes_at <= now => self.close(turn, None),
            Duty::Clerk { call_at, .. } if call_at <= now => self.call_roll(turn, None),
            _ => {}
        }
    }

    pub fn hear_offer(&mut self, turn: &mut Turn, offer: SignedOrder) {
        let payer = offer.order.payer;
        let is_for_us =
            matches!(self.duty, Duty::Clerk { .. }) && turn.charter.member(payer).ward == self.ward;
        // Somebody else has heard a clerk.
        if let Duty::Waiting { take_over_at, .. } = &mut self.duty
            && turn.charter.member(payer).ward == self.ward
        {
            *take_over_at = (*take_over_at).max(turn.now + SILENCE / 2);
        }
        self.rivals += 1;
        if matches!(self.duty, Duty::Waiting { .. })
            && self.rivals > RIVALS_MAX + 2 * self.tray.len() as u32
            && self.crushes < CRUSHES_MAX
        {
            return self.give_way();
        }
        if !is_for_us || !offer.signature.is_point() {
            return;
        }
        match self.tray.iter().find(|held| held.order.payer == payer) {
            // Signatures are not checked here, so a forged offer must not be able to push out a true one.
            Some(held) if *held != offer => return,
            Some(_) => {}
            None if self.is_reluctant && self.tray.len() == 1 => {
                self.call_roll(turn, Some(payer));
                return self.wait(turn);
            }
            None if Self::is_full(&self.tray, turn) => return self.close(turn, Some(payer)),
            None => self.tray.push(offer),
        }
        if let Duty::Clerk { call_at, closes_at, taken: [latest, _], .. } = &mut self.duty {
            if !latest.contains(&payer) {
                *closes_at = (*closes_at).max(turn.now + LINGER);
            }
            latest.retain(|other| *other != payer);
            latest.push(payer);
            *call_at = (*call_at).min(turn.now + ANSWER_GAP);
        }
    }

    pub fn hear_roll_call(&mut self, turn: &mut Turn, call: &RollCall) {
        if call.ward != self.ward || !self.is_inside() {
            return;
        }
        let other_closes_at = call.closing_time(turn.now);
        for held in self.tray.extract_if(.., |held| {
            call.taken.contains(&held.order.payer) && matches!(self.duty, Duty::Waiting { .. })
        }) {
            self.departures.push((held.order.payer, other_closes_at));
        }

        match self.duty {
            Duty::Waiting { .. } if self.tray.is_empty() => (self.duty, self.crushes) = (Duty::Away, 0),
            Duty::Waiting { .. } if self.tray.iter().any(|held| Some(held.order.payer) == call.successor) => {
                self.take_over(turn, self.leaves_at, false);
            }
            Duty::Waiting { offers: 0, .. }
                if call.is_last && call.successor.is_none() && self.leaves_at < turn.now + SILENCE * 2 =>
            {
                (self.duty, self.left_behind) = (Duty::Away, core::mem::take(&mut self.tray));
            }
            Duty::Waiting { offer_at, offers, rested_at, .. } => {
                let may_offer = rested_at <= turn.now && !call.is_last;
                let offer_at =
                    offer_at.or(may_offer.then(|| turn.now + OFFER_SPREAD.mul_f32(turn.dice.random())));
                let take_over_at = self.after_silence(turn);
                self.duty = Duty::Waiting { take_over_at, offer_at, offers, rested_at };
            }
            // Of two clerks in one room, the one with the higher number hands its orders over.
            Duty::Clerk { name, is_stubborn: false, .. } if !call.is_last && call.clerk < name => {
                self.wait(turn);
                self.hear_roll_call(turn, call);
            }
            _ => {}
        }
    }

    fn after_silence(&self, turn: &mut Turn) -> Time {
        turn.after_about(SILENCE) + if self.is_reluctant { RELUCTANCE } else { Duration::ZERO }
    }

    fn wait(&mut self, turn: &mut Turn) {
        let take_over_at = self.after_silence(turn);
        self.duty = Duty::Waiting { take_over_at, offer_at: None, offers: 0, rested_at: turn.now };
    }

    fn give_way(&mut self) {
        (self.duty, self.left_behind) = (Duty::Away, core::mem::take(&mut self.tray));
        self.crushes += 1;
    }

    fn take_over(&mut self, turn: &mut Turn, closes_at: Time, is_stubborn: bool) {
        // A clerk that starts later gets a higher number, and so is the one to give way.
        let lateness = 63u64.saturating_sub(closes_at.since(turn.now).as_secs()) as u8;
        let (name, call_at) = (lateness << 2 | turn.dice.random_range(0..4), turn.now);
        let closes_at = closes_at.max(turn.now + if is_stubborn { Duration::ZERO } else { LINGER * 2 });
        self.duty = Duty::Clerk { name, closes_at, call_at, taken: Default::default(), is_stubborn };
    }

    fn roll_call(&self, successor: Option<MemberId>, is_last: bool) -> Option<Message> {
        let Duty::Clerk { name, closes_at, taken: [latest, before], .. } = &self.duty else { return None };
        // Each name is in two calls, since one may be missed.
        let taken =
            latest.iter().chain(before.iter().filter(|payer| !latest.contains(payer))).copied().collect();
        let closes_at_s = closes_at.as_secs() as u8;
        Some(Message::Roll {
            call: RollCall { ward: self.ward, clerk: *name, closes_at_s, is_last, taken, successor },
        })
    }

    fn call_roll(&mut self, turn: &mut Turn, successor: Option<MemberId>) {
        if let Some(call) = self.roll_call(successor, false) {
            turn.send(Address::Room(self.ward), Urgency::Payment, &call);
        }
        if let Duty::Clerk { call_at, taken: [latest, before], .. } = &mut self.duty {
            (*call_at, *before) = (turn.after_about(CALL_GAP), core::mem::take(latest));
        }
    }

    fn close(&mut self, turn: &mut Turn, successor: Option<MemberId>) {
        if let Duty::Clerk { closes_at, .. } = &mut self.duty {
            *closes_at = turn.now;
        }
        // Whoever misses this goes on to make a batch of their own, so it is said twice.
        for call in core::iter::repeat_n(self.roll_call(successor, true), 2).flatten() {
            turn.send(Address::Room(self.ward), Urgency::Payment, &call);
        }
        (self.duty, self.closed) = (Duty::Away, Some(core::mem::take(&mut self.tray)));
    }

    pub fn is_full(tray: &[SignedOrder], turn: &Turn) -> bool {
        let submission = Submission::unsigned(tray, Stamp::at(turn.now), turn.charter);
        let bytes =
            submission.map_or(0, |submission| Message::Submit { submission }.to_bytes(turn.charter).len());
        bytes + SPARE_BYTES > turn.carrier.piece_bytes()
            || tray.iter().flat_map(SignedOrder::chain).count() + SignedOrder::AHEAD_MAX >= Batch::ORDERS_MAX
    }
}
