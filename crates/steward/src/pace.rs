//! The steward's business gives way to trade and texts.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Charter, Urgency};
use harrow_payments::Turn;
use harrow_payments::message::is_device;

/// The least wait before asking again once the relays nearby are spent. An answer then queues for minutes,
/// and asking every minute or so kept small valleys in the swarm at full load for hours.
const WHEN_SPENT: Duration = Duration::from_secs(300);
/// Below this scarcity nothing queues for long.
const EASY: f32 = 0.5;

/// A question is put for each so much airtime that the handset has in hand. That leaves room for a long frame.
const IN_HAND_PER_QUESTION: Duration = Duration::from_secs(1);
/// With less in hand a handset holds its texts back, for up to 12 hours.
const IN_HAND_FOR_TEXTS: Duration = Duration::from_secs(4);
/// A handset earns the airtime of a short frame in about this long.
pub const EARNING: Duration = Duration::from_secs(10);

/// How many questions the desk can send at once, and as what. In the hour after a start it has little airtime.
/// Questions that it could not send would queue, and their repeats behind them, until no answer came in time.
pub fn affordable(turn: &Turn) -> (usize, Urgency) {
    let in_hand = turn.carrier.reserve();
    let count = in_hand.div_duration_f32(IN_HAND_PER_QUESTION) as usize;
    if in_hand < IN_HAND_FOR_TEXTS { (count.min(1), Urgency::Payment) } else { (count, Urgency::Text) }
}

/// When to ask again: after about `wait`, or later if airtime is short.
pub fn after_patience(turn: &mut Turn, wait: Duration) -> Time {
    let pressure = ((turn.carrier.scarcity() - EASY) / (1.0 - EASY)).clamp(0.0, 1.0);
    turn.after_about(wait + WHEN_SPENT.mul_f32(pressure))
}

pub fn is_idle(turn: &Turn) -> bool {
    turn.carrier.scarcity() < EASY
}

/// For the audit. Errands wait for company at every hop, which about doubles the time that it takes.
pub fn if_idle(turn: &Turn) -> Urgency {
    if is_idle(turn) { Urgency::Text } else { Urgency::Errand }
}

/// The airtime that routine changes leave in hand, so that a curb can be sent and passed on at once. It is half of what a
/// radio can save up at a duty cycle of 1%, and pays for a question to each of seven witnesses at the slowest rate, twice.
const KEPT_FOR_CURBS: Duration = Duration::from_secs(7);
/// What routine changes may send all the same, in bytes. A radio that is busy with payments never has airtime in hand,
/// and the payments may be failing for want of an amendment. The rate is about a third of what it earns at SF7,
/// and a full bucket at SF10 is less than [`KEPT_FOR_CURBS`].
const ROUTINE_BYTES: Bucket = Bucket { gap: Duration::from_secs(1), saved_max: 600 };
/// A decision may go so much further into each of those, so that it never waits behind the spreading of earlier ones.
const DECISIONS_LEAD: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(200));
/// A question with its share of a frame, and the ack of its answer.
pub const QUESTION_BYTES: usize = 50;
/// The radio gives up an urgent message that it has had no airtime for in this long.
pub const QUEUE_LIFE: Duration = Duration::from_secs(600);
/// The time on air of a byte at SF10, with its share of a frame.
const BYTE_SENT_IN: Duration = Duration::from_millis(10);

/// The amendments that a relay sends to single devices, whose requests anyone can forge. One that nobody acks takes
/// seconds at the slowest rate, so a relay that has no airtime to spare sends far fewer.
const TO_DEVICES: Bucket = Bucket { gap: Duration::from_secs(120), saved_max: 24 };
const TO_DEVICES_WHEN_SHORT: Bucket = Bucket { gap: Duration::from_secs(3600), saved_max: 3 };
/// Only what it has beyond this is spare, which is the last sixth of what it can save up. An answer's repeats come out of
/// the rest, and so must the several seconds that a payment takes over a faint link.
const KEPT_FROM_DEVICES: Duration = Duration::from_secs(12);

/// The share of a relay's airtime that all devices together can draw by asking for amendments.
#[derive(Default)]
pub struct DevicesShare {
    /// When each bucket will be full again.
    rested: Time,
    rested_when_short: Time,
    /// Every other answer goes to the oldest request, or a poser's urgent ones would take them all.
    pub is_oldests_turn: bool,
}

impl DevicesShare {
    pub fn allows(&self, turn: &Turn) -> bool {
        TO_DEVICES.token_at(self.rested) <= turn.now
            && (has_spare_airtime(turn) || TO_DEVICES_WHEN_SHORT.token_at(self.rested_when_short) <= turn.now)
    }

    pub fn charge(&mut self, turn: &Turn) {
        self.is_oldests_turn ^= true;
        TO_DEVICES.draw(&mut self.rested, turn.now);
        if !has_spare_airtime(turn) {
            TO_DEVICES_WHEN_SHORT.draw(&mut self.rested_when_short, turn.now);
        }
    }
}

pub fn has_spare_airtime(turn: &Turn) -> bool {
    turn.carrier.reserve() >= KEPT_FROM_DEVICES
}

/// At the slowest rate.
pub fn time_to_send(bytes: usize) -> Duration {
    BYTE_SENT_IN * bytes as u32
}

/// One node's budget for routine changes: spare airtime, or else a small token bucket.
#[derive(Default)]
pub struct RoutineBudget {
    /// When the bucket will be full again.
    rested: Time,
    /// What the radio had [repeated](harrow_payments::Carrier::repeated_upkeep) by the last charge.
    repeats_charged: usize,
    /// Until then the last message may still be queued, and the airtime in hand does not show its cost.
    sent_by: Time,
    /// An amendment is waiting for the budget.
    pub is_awaited: bool,
    /// A report has been asked for since the last amendment was sent.
    pub has_reported: bool,
}

impl RoutineBudget {
    pub fn allows(&self, turn: &Turn) -> bool {
        let has_tokens = self.rested_at(turn).since(turn.now) < ROUTINE_BYTES.span();
        turn.now >= self.sent_by && (turn.carrier.reserve() >= KEPT_FOR_CURBS || has_tokens)
    }

    pub fn allows_decision(&self, turn: &Turn) -> bool {
        let (airtime, tokens) = DECISIONS_LEAD;
        turn.carrier.reserve() + airtime >= KEPT_FOR_CURBS
            || self.rested_at(turn).since(turn.now) < ROUTINE_BYTES.span() + tokens
    }

    /// Reports and amendments take turns, or asking who holds an amendment would keep it from being sent.
    pub fn is_amendments_turn(&self) -> bool {
        self.is_awaited && self.has_reported
    }

    /// Curbs and spare airtime empty the bucket too, or routine changes would go on to spend the reserve.
    pub fn charge(&mut self, turn: &Turn, bytes: usize) {
        let (now, rested) = (turn.now, self.rested_at(turn));
        self.repeats_charged = turn.carrier.repeated_upkeep();
        self.rested = rested.clamp(now, now + ROUTINE_BYTES.span() + DECISIONS_LEAD.1)
            + ROUTINE_BYTES.gap * bytes as u32;
        self.sent_by = now + time_to_send(bytes);
    }

    /// On a faint link, or beside relays that have no airtime for acks, the radio's repeats cost more than the message did.
    fn rested_at(&self, turn: &Turn) -> Time {
        let repeats = turn.carrier.repeated_upkeep().wrapping_sub(self.repeats_charged);
        self.rested + ROUTINE_BYTES.gap * repeats as u32
    }

    /// When to try again with what it does not allow now.
    pub fn retry_at(&self, now: Time) -> Time {
        if self.sent_by > now { self.sent_by } else { now + EARNING }
    }
}

/// Answers to unsigned requests wait in a fair queue, with one place for each asker. Guests' numbers can be made up
/// without end, so all guests count as one. A poser then puts at most one answer for each name ahead of a true one.
pub fn is_same_asker(one: Address, other: Address) -> bool {
    one == other || is_device(one) && is_device(other) && one.handset() == other.handset()
}

/// The places in such a queue.
pub fn askers_max(charter: &Charter) -> usize {
    charter.handsets.len() + charter.relays.len() + 1
}

/// A token bucket that earns one token in each `gap`.
pub struct Bucket {
    pub gap: Duration,
    pub saved_max: u32,
}

impl Bucket {
    /// How long it takes to fill.
    fn span(&self) -> Duration {
        self.gap * self.saved_max
    }

    /// When it next has a token, if it will be full again at `rested`.
    pub fn token_at(&self, rested: Time) -> Time {
        rested + Duration::from_micros(1) - self.span()
    }

    /// Takes a token, if there is one. `rested` is when the bucket will be full again.
    pub fn draw(&self, rested: &mut Time, now: Time) -> bool {
        let has_token = self.token_at(*rested) <= now;
        if has_token {
            *rested = now.max(*rested) + self.gap;
        }
        has_token
    }
}
