//! Whether this handset keeps a stall in the market that it is at. One that does will stay, so it can keep a batch that has
//! long to wait. It has one receiver, so the stalls with the fewest sales do that, and ask afterwards for what they missed.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, Urgency};
use rand::Rng;

use crate::message::{Message, Vacancy};
use crate::parameters::custody::*;
use crate::turn::Turn;

#[derive(Default)]
pub struct Stall {
    /// The certificates that have lately paid it in a crowd, as of then.
    sales: (f32, Time),
    absence: Option<Absence>,
}

/// A time off the common channel.
struct Absence {
    since: Time,
    due: Time,
    told: u32,
}

impl Stall {
    fn sales(&self, now: Time) -> f32 {
        self.sales.0 * libm::expf(-now.since(self.sales.1).div_duration_f32(SALES_MEMORY))
    }

    pub fn note_sale(&mut self, turn: &Turn) {
        if turn.carrier.is_in_crowd() {
            self.sales = (self.sales(turn.now) + 1.0, turn.now);
        }
    }

    pub fn is_open(&self, now: Time) -> bool {
        self.sales(now) >= SALES_MIN
    }

    /// How long it leaves the others to answer first. `None` if one of them most likely will.
    pub fn wait_to_answer(&self, turn: &mut Turn, vacancy: &Vacancy) -> Option<Duration> {
        let silences =
            vacancy.tries.min(TRIES).checked_sub(CUSTODIANS_TRIES).filter(|_| self.is_open(turn.now))?;
        let briskness = (self.sales(turn.now) / QUIET_SALES).max(1.0);
        let spread = STALLS_SPREAD.mul_f32(briskness * briskness) / EAGERNESS.pow(silences.into());
        Some(CUSTODIANS_SPREAD + spread.mul_f32(turn.dice.random())).filter(|&wait| wait < STALLS_WAIT)
    }

    pub fn due(&self) -> Option<Time> {
        self.absence.as_ref().map(|it| it.due)
    }

    /// `is_away` while it takes others' orders, or listens for their seal.
    pub fn handle_timeout(&mut self, turn: &mut Turn, payees: impl Iterator<Item = MemberId>, is_away: bool) {
        let now = turn.now;
        if is_away && self.is_open(now) && !turn.is_narrow() {
            let since = self.absence.as_ref().map_or(now, |it| it.since);
            self.absence = Some(Absence { since, due: now + RETURN_LOOK, told: 0 });
        }
        let Some(absence) = self.absence.as_mut().filter(|it| it.due <= now) else { return };
        let (listened, lately) = (turn.carrier.listened_for(), now.since(absence.since));
        absence.due = now + RETURN_LOOK;
        if listened.is_zero() {
            return;
        }
        let is_missed = lately.saturating_sub(listened) >= ABSENCE_MIN && turn.carrier.is_in_crowd();
        absence.told += 1;
        for payee in payees.filter(|_| is_missed) {
            let away_s = lately.as_secs().try_into().unwrap_or(u32::MAX);
            turn.send(Address::Nearby, Urgency::Payment, &Message::Returned { payee, away_s });
        }
        self.absence.take_if(|it| !is_missed || it.told >= RETURN_SAYINGS);
    }
}
