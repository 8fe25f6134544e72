//! Turning payments away when a market has more than the relays can carry. `journal/overload.md` and
//! `journal/one-channel.md` have the trials.
//!
//! A payment that there is no room for waits unsigned on its payer's handset, where it costs nothing and the next can be
//! chained to it. In a long line it would be taken home by its clerk, given up for lost, and sent twice.

use harrow_base::{Duration, Time};
use rand::Rng;

use super::bustle::Bustle;
use super::pace::market_gap;
use super::purse::Purse;
use crate::turn::Turn;

struct Limits {
    /// A payment is turned away while the line of batches is longer than this, and a share of its own wait.
    line: Duration,
    /// One that spends takings needs evidence, which costs the relays as much as a batch. Its payer has a stall and will
    /// stay, while shoppers go home. So it waits for a shorter line, and for relays under less strain.
    takings_line: Duration,
    takings_strain: f32,
    /// A payment from home costs as much too. So one that was taken away from a line waits for the relays near home to be
    /// at ease. Looks are far apart, so that a village does not all go at once.
    home_look: Duration,
    /// The relays near home know nothing of those round the market. So while any relay has a jam, such a payment waits this
    /// long, which is until that market has closed. On a narrow band its tour and its certificate would slow the line there,
    /// and so send more payments home.
    jam_wait: Duration,
}

/// A rush's line, or a storm's, seldom comes to half of this.
const WIDE: Limits = Limits {
    line: Duration::from_secs(480),
    takings_line: Duration::from_secs(240),
    takings_strain: f32::INFINITY,
    home_look: Duration::from_secs(900),
    jam_wait: Duration::ZERO,
};
const NARROW: Limits = Limits {
    line: Duration::from_secs(90),
    takings_line: Duration::from_secs(10),
    takings_strain: 1.0,
    home_look: Duration::from_secs(1800),
    jam_wait: Duration::from_secs(5 * 3600),
};
const AGE_SHARE: f32 = 0.05;
/// About how soon a payment that was turned away tries again.
const LOOK: Duration = Duration::from_secs(150);
/// It waits this long whatever the relays say. Any member can tell of a line that is not there, and the longest has run
/// down in twenty minutes, so the two together stay within an hour.
const HOME_WAIT: Duration = Duration::from_secs(2400);
/// Any member can tell of a jam too, and the word lasts 48 minutes. A payment that waits for one looks about this often, so
/// that these two stay within an hour as well.
const JAM_LOOK: Duration = Duration::from_secs(300);
const HOME_STRAIN_MAX: f32 = 0.1;
const HOME_SCARCITY_MAX: f32 = 1.3;
/// A clerk that left the square so lately may have a batch of the square's.
const JUST_LEFT: Duration = Duration::from_secs(600);
/// For so long after such a market the relays are catching up, and its certificates and receipts travel as texts.
const AFTERMATH: Duration = Duration::from_secs(48 * 3600);

fn limits(turn: &Turn) -> Limits {
    if turn.is_narrow() { NARROW } else { WIDE }
}

/// The last that a handset heard of a market that was overloaded, as any on a narrow band is taken to be.
#[derive(Clone, Copy)]
pub struct Visit {
    at: Time,
    had_line: bool,
}

impl Bustle {
    fn line_length(&self, turn: &Turn) -> Duration {
        self.line.wait(turn.now, market_gap(turn))
    }

    pub(super) fn note_visit(&mut self, turn: &Turn) {
        if turn.carrier.is_in_crowd() {
            let had_line = self.line_length(turn) > limits(turn).line / 2;
            self.visit = (had_line || turn.is_narrow()).then_some(Visit { at: turn.now, had_line });
        }
    }

    pub fn has_just_left(&self, turn: &Turn) -> bool {
        !turn.carrier.is_in_crowd() && self.visit.is_some_and(|visit| turn.now.since(visit.at) < JUST_LEFT)
    }

    /// On a wide band it is only hearsay that there was a line, so the relays must bear that out.
    pub fn is_aftermath(&self, turn: &Turn) -> bool {
        self.visit.is_some_and(|visit| turn.now.since(visit.at) < AFTERMATH)
            && (turn.is_narrow() || turn.is_queueing() || turn.is_any_jam_on())
    }
}

/// Why the next payment in line does not go ahead, and when to look again.
#[derive(Clone, Copy)]
pub struct Hold {
    pub until: Time,
    pub is_at_home: bool,
}

impl Purse {
    /// A member who asks to release a payment is never kept waiting. Numbers are settled in order, so the payments
    /// before it go ahead too.
    pub(super) fn review_hold(&mut self, turn: &mut Turn, bustle: &Bustle) {
        let (now, limits) = (turn.now, limits(turn));
        let is_curbed = self.payer.is_curbed();
        let is_release_wanted =
            || is_curbed || self.payer.payments().line().any(|(_, keyed)| keyed.wants_release);
        let visit = bustle.visit.filter(|_| !is_release_wanted());
        let (Some((_, keyed)), Some(visit)) = (self.payer.payments().first_in_line(), visit) else {
            self.hold = None;
            return;
        };
        let is_at_home = !turn.carrier.is_in_crowd();
        if self.hold.is_some_and(|hold| now < hold.until && hold.is_at_home == is_at_home) {
            return;
        }
        let waits_for_jam = turn.is_any_jam_on() && now < visit.at + limits.jam_wait;
        let is_held = if is_at_home {
            let is_pressed =
                turn.carrier.strain() > HOME_STRAIN_MAX || turn.carrier.scarcity() > HOME_SCARCITY_MAX;
            // A square that has gone quiet sounds like home. One who has gone home has by now placed themselves there.
            let is_market_over = turn.carrier.is_in_square() && !bustle.has_just_left(turn) && !is_pressed;
            visit.had_line
                && !is_market_over
                && keyed.keyed_at < visit.at + LOOK
                && (now < visit.at + HOME_WAIT || waits_for_jam || is_pressed && bustle.is_aftermath(turn))
        } else if self.payer.account().signed.is_some() {
            false
        } else if i128::from(keyed.purchase.amount) > self.credit_left(turn) {
            bustle.line_length(turn) > limits.takings_line || turn.carrier.strain() > limits.takings_strain
        } else {
            bustle.line_length(turn) > limits.line + now.since(keyed.keyed_at).mul_f32(AGE_SHARE)
        };
        let home_look = if waits_for_jam { JAM_LOOK } else { limits.home_look };
        let gap = if is_at_home { home_look } else { LOOK };
        let look = |turn: &mut Turn| now + gap.mul_f32(turn.dice.random_range(0.2..1.8));
        let latest = Some(visit.at + HOME_WAIT).filter(|&end| is_at_home && now < end);
        self.hold = is_held
            .then(|| look(turn))
            .map(|at| Hold { until: latest.map_or(at, |end| end.min(at)), is_at_home });
    }
}
