//! Taking turns on a channel with a crowd: carrier sense, with slots after each frame that are kept for payments.
//! `journal/contention.md` has the trials.

use harrow_base::radio::SpreadingFactor::{self, Sf7};
use harrow_base::radio::{Answer, Command, Heard, TURNAROUND, Tuning};
use harrow_base::{Duration, Time};

use rand::Rng;

use super::persistence::Persistence;
use crate::channels::COMMON;
use crate::hop::Core;

/// Who may start first after a frame, once relays have had their chance.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    /// A clerk's answer in a room. It follows the next frame at once, as a relay does.
    Answer,
    /// A certificate. A collision loses it for all its payees at once.
    Call,
    /// Any other word of a payment's for all to hear, or for a ward.
    First,
    /// One of the hundreds that a rush brings to a room.
    Offer,
    /// The same on a narrow band, where it follows the slots that are kept for payments.
    NarrowOffer,
    Rest,
    /// Its sender will ask again. In a rush hundreds have one, and if they all stayed in line for the channel
    /// they would drown the very answers that they are waiting for.
    Question,
    /// A question that no payment waits for.
    Reminder,
    /// A text in a market.
    Text,
    /// One in a corner.
    Corner,
}

/// At this load most frames collide, and so go uncounted. A lull just after it is no sign that there is room.
const RUSH_LOAD: f32 = 0.42;
const RUSH_MEMORY: Duration = Duration::from_secs(60);
/// A jammed channel delivers few frames, and so looks idle to one who counts them. A text must instead find it clear so
/// many times, at least this far apart.
const TEXT_CLEARS: u8 = 4;
const TEXT_SENSE_GAP: Duration = Duration::from_millis(150);
/// If it does not, it waits this long, doubling so many times.
const TEXT_BACKOFF: Duration = Duration::from_millis(250);
const TEXT_DOUBLINGS_MAX: u8 = 7;

/// In a corner a frame is acked on its own channel. Two looks this far apart cannot both fall between the two.
const ACK_GAP: Duration = Duration::from_millis(35);
/// The same for a reminder.
const REMINDER_CLEARS: u8 = 2;
/// Slots for payments, for a channel full of long frames. With 20, nearly half of a rush's certificates collided.
const SLOTS_PER_LOAD: f32 = 90.0;
/// Those who have kept quiet for the relays come back over this long: with a payment's word, and with any other.
const RESUME_SPREADS: (Duration, Duration) = (Duration::from_millis(200), Duration::from_millis(1500));
/// Backoffs are given for the usual turnaround. A longer one stretches them by this at most.
const STRETCH_MAX: f32 = 8.0;

impl Rank {
    fn clears(self) -> u8 {
        match self {
            Self::Text => TEXT_CLEARS,
            Self::Reminder => REMINDER_CLEARS,
            Self::Corner => 2,
            _ => 1,
        }
    }

    /// Hundreds may have one of these, and if they waited for the end of the slots that are kept for payments they would collide
    /// there. An offer does wait: it would take a channel that is a third full for a jammed one.
    fn takes_kept_slots_for_busy(self) -> bool {
        matches!(self, Self::Question | Self::Reminder | Self::Text | Self::Corner)
    }

    /// The longest wait after so many busy answers in a row, at SF7.
    fn backoff(self, busy: u8) -> Duration {
        let doubled = |ms: u64, times_max: u8| Duration::from_millis(ms << busy.min(times_max));
        match self {
            Self::Answer | Self::First => Duration::from_millis(60) * (1 + u32::from(busy.min(24)) / 4),
            // Longer than a certificate, so that those who could not decode the last one do not all find its end together.
            Self::Call => Duration::from_millis(400),
            Self::Corner => doubled(360, 2),
            _ => doubled(120, 6),
        }
    }

    /// A slower modem leaves others longer to begin unsensed, and also widens the slots that are kept after each frame. So
    /// for as few collisions, attempts must be rarer by the square of the slot.
    fn draw_backoff(self, core: &mut Core, busy: u8, sf: SpreadingFactor) -> Duration {
        let slot = core.atlas.slot(Sf7);
        let slowness = slot.div_duration_f32(slot - core.atlas.turnaround() + TURNAROUND);
        let span = self.backoff(busy) * (1 << (sf as u32 - Sf7 as u32));
        slot + core.jitter(span.mul_f32((slowness * slowness).clamp(1.0, STRETCH_MAX)))
    }
}

/// Carrier sense with backoff.
#[derive(Default)]
pub struct Access {
    last_end: Time,
    heard_on: Option<Tuning>,
    /// When the last frame of another's ended, and its length.
    last_heard: (Time, usize),
    /// The share of the last seconds that the channel was busy, as of `last_end`.
    load: f32,
    /// The same for long frames, which in a market are batches and certificates.
    long_load: f32,
    /// Texts keep off a market's channel until then.
    pub texts_from: Time,
    /// And out of its corners, whose channels a rush needs.
    pub rush_until: Time,
    /// The channel is left to the relays until then.
    pub reserved_until: Time,
    pub persistence: Persistence,
    /// Clear answers in a row for a text, and how often in a row one has been turned away.
    clears: u8,
    text_refusals: u8,
    /// When the load was last that of a crowd.
    pub crowd_heard: Option<Time>,
    /// Busy answers in a row.
    busy: u8,
    not_before: Time,
    awaits_gap: bool,
    /// `not_before` is the start of a slot. A timer that fires a little after it must not wait for the next.
    awaits_slot: bool,
    sensing: Option<(Tuning, Rank)>,
    clear: Option<(Tuning, Time)>,
}

impl Access {
    const MEMORY_S: f32 = 8.0;
    const CROWD_LOAD: f32 = 0.04;
    const PAYMENT_SLOTS_MIN: u32 = 3;
    const LONG_FRAME: Duration = Duration::from_millis(200);
    const CAREFUL_LOAD: f32 = 0.2;
    /// How long a careful handset waits for a frame to follow.
    const FRAME_WAIT: Duration = Duration::from_millis(700);
    /// A payer who has missed a certificate cannot pay again until a question is answered.
    const QUESTION_TRIES: u8 = 8;
    const REMINDER_TRIES: u8 = 3;
    /// A clear channel is no longer known to be clear after this.
    const CLEAR_LIFE: Duration = Duration::from_millis(100);

    /// Says whether the handset was waiting for this frame to end.
    pub fn heard(&mut self, now: Time, heard: Heard) -> bool {
        let airtime = heard.tuning.sf.time_on_air(heard.bytes.len());
        let share = airtime.as_secs_f32() / Self::MEMORY_S;
        self.long_load =
            self.long_load * self.kept(now) + if airtime > Self::LONG_FRAME { share } else { 0.0 };
        self.load = self.load(now) + share;
        (self.last_end, self.heard_on) = (now, Some(heard.tuning));
        if self.load > RUSH_LOAD && heard.tuning.channel == COMMON {
            self.hear_rush(now);
        }
        (self.last_heard, self.awaits_slot) = ((now, heard.bytes.len()), false);
        if self.awaits_gap {
            self.not_before = now;
        }
        core::mem::take(&mut self.awaits_gap)
    }

    pub fn hear_rush(&mut self, now: Time) {
        self.rush_until = now + RUSH_MEMORY;
        self.texts_from = self.texts_from.max(self.rush_until);
    }

    /// The last frame came from a market.
    pub fn heard_market(&mut self, now: Time) {
        if self.load > Self::CROWD_LOAD {
            self.crowd_heard = Some(now);
        }
    }

    pub fn load(&self, now: Time) -> f32 {
        self.load * self.kept(now)
    }

    fn kept(&self, now: Time) -> f32 {
        1.0 / (1.0 + now.since(self.last_end).as_secs_f32() / Self::MEMORY_S)
    }

    /// How many slots after a frame are kept for payments. With one, half of a rush's certificates met another.
    fn payment_slots(&self, now: Time) -> u32 {
        Self::PAYMENT_SLOTS_MIN + (self.long_load * self.kept(now) * SLOTS_PER_LOAD) as u32
    }

    /// Slotted CSMA: a handset senses only a whole number of slots after the last frame's sender did. Two then collide only if
    /// they pick the same slot, which is half as likely as their coming within a slot of each other. That sender kept to the
    /// same slots, so a crowd stays in step whichever frames each has missed.
    fn next_slot(&self, core: &Core, now: Time, sf: SpreadingFactor) -> Time {
        let (slot, (ended, bytes)) = (core.atlas.slot(sf), self.last_heard);
        let sensed = ended - core.atlas.charter().band.time_on_air(sf, bytes) - core.atlas.turnaround();
        sensed + slot * now.since(sensed).as_micros().div_ceil(slot.as_micros()) as u32
    }

    /// The tuning that has just been found clear, if any.
    pub fn take_clear(&mut self, now: Time) -> Option<Tuning> {
        self.clear.take().filter(|&(_, at)| now.since(at) <= Self::CLEAR_LIFE).map(|(tuning, _)| tuning)
    }

    /// Asks the radio, or wakes the handset when its backoff is over.
    pub fn sense(&mut self, core: &mut Core, now: Time, tuning: Tuning, rank: Rank) -> Option<Command> {
        let slots = self.payment_slots(now);
        let (first, count) = match rank {
            Rank::Answer => (0, 1),
            Rank::Call | Rank::First => (1, slots),
            Rank::Offer => (1, 3),
            Rank::NarrowOffer | Rank::Rest | Rank::Question | Rank::Reminder | Rank::Text => (1 + slots, 6),
            Rank::Corner => (1 + slots, 14),
        };
        let (gap, end) = (core.atlas.slot(Sf7) * first, core.atlas.slot(Sf7) * (first + count));
        // On a crowded channel, the only safe time to start is in a slot after a frame.
        let is_crowded = self.heard_on == Some(tuning) && self.load(now) > Self::CAREFUL_LOAD;
        let is_careful = is_crowded && matches!(rank, Rank::Call | Rank::First);
        let is_in_gap = now < self.last_end + gap;
        if is_in_gap && rank.takes_kept_slots_for_busy() && now >= self.not_before {
            self.sensing = Some((tuning, rank));
            self.handle_answer(core, now, Answer::Busy);
        } else if is_in_gap {
            // All who were put off by the gap must not come back at its end together.
            let slot = gap + core.atlas.slot(Sf7) * core.dice.random_range(0..count);
            self.not_before = self.not_before.max(self.last_end + slot);
        } else if is_careful && (end..Self::FRAME_WAIT).contains(&now.since(self.last_end)) {
            (self.not_before, self.awaits_gap) =
                (self.last_end + Self::FRAME_WAIT + core.jitter(Self::FRAME_WAIT / 2), true);
        }
        if now.max(self.not_before) < self.reserved_until && rank != Rank::Call {
            let spread = if rank == Rank::First { RESUME_SPREADS.0 } else { RESUME_SPREADS.1 };
            (self.not_before, self.awaits_slot) = (self.reserved_until + core.jitter(spread), false);
        }
        if now >= self.not_before && !core::mem::take(&mut self.awaits_slot) && is_crowded {
            let start = self.next_slot(core, now, tuning.sf);
            (self.not_before, self.awaits_slot) = (start, start > now);
        }
        if now < self.not_before {
            core.wake_at(self.not_before);
            return None;
        }
        self.sensing = Some((tuning, rank));
        core.await_answer();
        Some(Command::Sense(tuning))
    }

    pub fn handle_answer(&mut self, core: &mut Core, now: Time, answer: Answer) {
        match (answer, self.sensing.take()) {
            (_, Some((tuning, Rank::Offer | Rank::NarrowOffer))) => {
                match self.persistence.handle_answer(core, now, answer) {
                    Some(next_look) => self.not_before = next_look,
                    None => self.clear = Some((tuning, now)),
                }
            }
            (Answer::Clear, Some((_, rank))) if self.clears + 1 < rank.clears() => {
                self.clears += 1;
                self.not_before = now
                    + if rank == Rank::Corner {
                        ACK_GAP
                    } else {
                        TEXT_SENSE_GAP + core.jitter(TEXT_SENSE_GAP)
                    };
            }
            (Answer::Clear, Some((tuning, Rank::Text))) => {
                (self.clear, self.clears, self.text_refusals) = (Some((tuning, now)), 0, 0);
            }
            (Answer::Busy, Some((_, Rank::Text))) => {
                let span = TEXT_BACKOFF * (1 << self.text_refusals.min(TEXT_DOUBLINGS_MAX));
                self.texts_from = self.texts_from.max(now + span / 2 + core.jitter(span));
                (self.clears, self.text_refusals) = (0, self.text_refusals.saturating_add(1));
                // A text that is too old to be held back would otherwise sense again without a pause.
                self.not_before = now + Rank::Text.draw_backoff(core, 0, Sf7);
            }
            (Answer::Clear, Some((tuning, _))) => {
                (self.clear, self.busy, self.clears) = (Some((tuning, now)), 0, 0)
            }
            (Answer::Busy, Some((tuning, rank))) => {
                self.not_before = now + rank.draw_backoff(core, self.busy, tuning.sf);
                (self.busy, self.clears) = (self.busy.saturating_add(1), 0);
                self.awaits_gap = matches!(rank, Rank::Answer | Rank::Call | Rank::First);
            }
            _ => self.last_end = now,
        }
    }

    pub fn turns_texts_away(&self) -> bool {
        self.text_refusals >= TEXT_DOUBLINGS_MAX
    }

    /// Whether a frame that its sender will repeat has found the channel busy too often to stay in line.
    pub fn is_crowded_out(&self, rank: Rank) -> bool {
        match rank {
            Rank::Question => self.busy >= Self::QUESTION_TRIES,
            Rank::Reminder => self.busy >= Self::REMINDER_TRIES,
            _ => false,
        }
    }

    /// Something that goes first need not sit out the backoff of something that did not.
    pub fn hurry(&mut self) {
        (self.not_before, self.busy) = (Time::ZERO, 0);
    }
}
