//! How a market slows down on a narrow band, where all that is said in it shares one channel. `journal/one-channel.md`
//! has the trials.
//!
//! The square and the relays round it then carry about what a busy hour asks, and no rush. So a payment that there is no
//! room for waits unsigned on its payer's handset, where it costs nothing and the next can be chained to it.

use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use rand::Rng;

use super::bustle::Bustle;
use super::pace::market_gap;
use super::purse::Purse;
use crate::turn::{Backoff, Turn};

/// Between two roll calls. A payer in the room is deaf to nothing, and can wait.
pub const CALL_GAP: Duration = Duration::from_secs(8);
/// In the last of its headway a clerk leaves with the next offer, and that payer is the clerk. A room that is without
/// one wastes about five offers.
pub const LAST_CALL: Duration = Duration::from_secs(20);
pub const ASSURANCE_GAP: Duration = Duration::from_secs(60);

/// A stallholder reads out its receipts this often, each so many times. That takes half of what it did to read them at
/// once, and to be asked for the third that were missed.
const READING_GAP: Duration = Duration::from_secs(120);
const READINGS: u32 = 3;
/// A prime, so that neighbouring payees read far apart.
const READING_STAGGER_MS: u64 = 7919;
/// A payer asks for its receipt once the readings are over, and then this often, or this often from home.
pub const RECEIPT_WAIT: Duration = READING_GAP.saturating_mul(READINGS);
pub const ASK_GAP: Duration = READING_GAP;
pub const SEARCH_AGAIN: Backoff = Backoff::secs(3600, 9000);

/// The least time between two batches, and how much more for each step of the relays' strain. On a single channel a
/// batch costs the relays round the market 2.3 s, and with a second one 1.4 s.
const SINGLE_GAP: Duration = Duration::from_secs(20);
const SINGLE_GAP_PER_STRAIN: Duration = Duration::from_secs(4);
const GAPS: (Duration, Duration) = (Duration::from_secs(14), Duration::from_secs(7));
/// A payment is turned away while the line of batches is longer than this, and this share of its own wait. In a longer
/// line, more clerks go home with their batches.
const LINE_MAX: Duration = Duration::from_secs(90);
const AGE_SHARE: f32 = 0.05;
/// One that spends takings needs evidence, which costs the relays as much as a batch. Its payer has a stall and will stay,
/// while shoppers go home. So it waits for the line to be all but gone and the relays at ease.
const TAKINGS_LINE_MAX: Duration = Duration::from_secs(10);
const TAKINGS_STRAIN_MAX: f32 = 1.0;
/// About how soon a payment that was turned away tries again.
const LOOK: Duration = Duration::from_secs(150);

/// A clerk that left the square so lately may have a batch of the square's.
const JUST_LEFT: Duration = Duration::from_secs(600);
/// A payment from home costs the relays as much as a batch. So one that was taken away from a line waits this long, by
/// when the market has most likely eased.
const HOME_WAIT: Duration = Duration::from_secs(5 * 3600);
/// And then for the relays near home to be at ease. Looks are far apart, so that a village does not all go at once.
const HOME_STRAIN_MAX: f32 = 0.1;
const HOME_SCARCITY_MAX: f32 = 1.3;
const HOME_LOOK: Duration = Duration::from_secs(1800);
/// For so long after a market the relays are catching up, and its certificates and receipts travel as texts.
const AFTERMATH: Duration = Duration::from_secs(48 * 3600);

/// The last that a handset heard of a narrow market's line.
#[derive(Clone, Copy)]
pub struct Visit {
    at: Time,
    had_line: bool,
}

/// Any crowd is taken for a market in full swing. The orders that went alone in its first minute spent the relays for hours.
pub fn is_throng(turn: &Turn) -> bool {
    turn.is_narrow() && turn.carrier.is_in_crowd()
}

pub fn batch_gap(turn: &Turn) -> Duration {
    let (least, per_strain) =
        if turn.charter.band.channels > 1 { GAPS } else { (SINGLE_GAP, SINGLE_GAP_PER_STRAIN) };
    least + per_strain.mul_f32(turn.carrier.strain())
}

/// When a receipt that is owed from now is read out. Each payee has its own moment in the gap.
pub fn readings(now: Time, payee: MemberId) -> impl Iterator<Item = Time> {
    let gap_s = READING_GAP.as_secs();
    let phase = Duration::from_millis(payee.index() as u64 * READING_STAGGER_MS % (1000 * gap_s));
    let first = Time::from_secs(((now - phase).as_secs() + 1).next_multiple_of(gap_s)) + phase;
    (0..READINGS).map(move |reading| first + READING_GAP * reading)
}

impl Bustle {
    fn line_length(&self, turn: &Turn) -> Duration {
        self.line.end(market_gap(turn)).since(turn.now)
    }

    pub(super) fn note_visit(&mut self, turn: &Turn) {
        if is_throng(turn) {
            self.visit = Some(Visit { at: turn.now, had_line: self.line_length(turn) > LINE_MAX / 2 });
        }
    }

    pub fn has_just_left(&self, turn: &Turn) -> bool {
        !is_throng(turn) && self.visit.is_some_and(|visit| turn.now.since(visit.at) < JUST_LEFT)
    }

    pub fn is_aftermath(&self, now: Time) -> bool {
        self.visit.is_some_and(|visit| now.since(visit.at) < AFTERMATH)
    }
}

/// Why the next payment in line does not go ahead, and when to look again.
#[derive(Clone, Copy)]
pub struct Hold {
    pub until: Time,
    pub is_at_home: bool,
}

impl Purse {
    /// A member who asks to release a payment is never kept waiting.
    pub(super) fn review_hold(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let now = turn.now;
        let next = self.payments.first_in_line().filter(|(_, keyed)| !keyed.wants_release);
        let (Some((_, keyed)), Some(visit)) = (next, bustle.visit) else {
            self.hold = None;
            return;
        };
        let is_at_home = !is_throng(turn);
        if self.hold.is_some_and(|hold| now < hold.until && hold.is_at_home == is_at_home) {
            return;
        }
        let is_held = if is_at_home {
            let is_pressed =
                turn.carrier.strain() > HOME_STRAIN_MAX || turn.carrier.scarcity() > HOME_SCARCITY_MAX;
            visit.had_line
                && keyed.keyed_at < visit.at + LOOK
                && (now < visit.at + HOME_WAIT || is_pressed && bustle.is_aftermath(now))
        } else if self.account.signed.is_some() {
            false
        } else if i128::from(keyed.purchase.amount) > self.credit_left(turn) {
            bustle.line_length(turn) > TAKINGS_LINE_MAX || turn.carrier.strain() > TAKINGS_STRAIN_MAX
        } else {
            bustle.line_length(turn) > LINE_MAX + now.since(keyed.keyed_at).mul_f32(AGE_SHARE)
        };
        let gap = if is_at_home { HOME_LOOK } else { LOOK };
        let look = |turn: &mut Turn| now + gap.mul_f32(turn.dice.random_range(0.2..1.8));
        self.hold = is_held.then(|| Hold { until: look(turn), is_at_home });
    }
}
