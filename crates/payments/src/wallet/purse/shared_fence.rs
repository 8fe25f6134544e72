//! When a handset claims: because its disk may lack an order, or ahead of need. `journal/claims.md` has the trials.
//!
//! A claim is twice as long as an order, and a payment that has to wait for one takes two round trips. Neither matters at
//! home, and both do at a market. So neighbours claim in one batch, at an appointment, while the relays are idle. A handset
//! that has missed them all claims as it reaches the market.

use harrow_base::{Duration, Time};
use harrow_charter::{MemberId, Tenancy, Ward};
use harrow_ledger::wallet::{DeviceState, Payer};
use rand::Rng;

use crate::papers::{Deed, Order, Reason};
use crate::turn::{Turn, earliest};
use crate::wallet::bustle::Bustle;

/// A claim that no payment needs waits about this long, so that one which comes meanwhile can be the takeover.
const FENCE_DELAY: Duration = Duration::from_secs(90);
/// A spot's residents claim in shifts of two batches. A whole village at once can run a ward dry before anyone sees that.
const SHIFT_MEMBERS_MAX: usize = 36;
/// Each shift has one appointment in this long. The appointments are spread over it.
const PERIOD: Duration = Duration::from_secs(3600);
/// A claim saves a market more than it costs, so it is signed among busier relays than a routine check is asked of.
const SCARCITY_MAX: f32 = 0.65;
/// The batch leaves this long after the appointment. Claims are offered in the first part of that, and the rest allows
/// for clocks that differ.
const GATHERING: Duration = Duration::from_secs(60);
const OFFERING: Duration = Duration::from_secs(45);
/// A handset that has just started has by then earned the airtime to be a clerk.
const FIRST_WAIT: Duration = Duration::from_secs(360);
/// A ward with fewer members seldom fills a batch, so a claim at its market costs nothing.
const WARD_MEMBERS_MIN: usize = 100;

#[derive(Clone, Copy)]
struct Appointment {
    offer_at: Time,
    leaves_at: Time,
}

impl Appointment {
    /// `None` for a member whose claim would not slow any market.
    fn first(turn: &mut Turn, member: MemberId) -> Option<Self> {
        has_large_market(turn, member).then(|| Self::after(turn, member, turn.now + FIRST_WAIT))
    }

    fn after(turn: &mut Turn, member: MemberId, earliest: Time) -> Self {
        let begins = shift_after(turn, member, earliest);
        Self { offer_at: begins + OFFERING.mul_f32(turn.dice.random()), leaves_at: begins + GATHERING }
    }
}

pub(in crate::wallet) fn has_large_market(turn: &Turn, member: MemberId) -> bool {
    is_large_with_market(turn.charter.ward(turn.charter.member(member).ward))
}

pub(in crate::wallet) fn is_in_large_crowd(turn: &Turn) -> bool {
    turn.carrier.is_in_crowd()
        && turn.carrier.is_market_day()
        && turn.charter.wards.iter().any(is_large_with_market)
}

fn is_large_with_market(ward: &Ward) -> bool {
    ward.market.is_some() && ward.members.len() >= WARD_MEMBERS_MIN
}

/// Multiples of the golden ratio put numbers that are next to each other far apart in the period.
pub(in crate::wallet) fn phase(period: Duration, number: u16) -> Duration {
    period.mul_f32(f32::from(number.wrapping_mul(40_503)) / 65_536.0)
}

/// By this handset's own clock. It is worked out from the relays' time, so everyone who lives at one spot agrees on it.
pub(in crate::wallet) fn beginning_after(
    turn: &Turn,
    member: MemberId,
    period: Duration,
    earliest: Time,
) -> Time {
    let home = turn.charter.handset(turn.charter.member(member).handset).home;
    let date = turn.carrier.date(earliest) + phase(period, home.0);
    earliest + Time::from_secs((date.as_secs() + 1).next_multiple_of(period.as_secs())).since(date)
}

/// When the member's shift next has its appointment. A spot's residents fill its shifts in the order of their numbers.
fn shift_after(turn: &Turn, member: MemberId, earliest: Time) -> Time {
    let home_of = |it| turn.charter.handset(turn.charter.member(it).handset).home;
    let members = turn.charter.ward(turn.charter.member(member).ward).members.iter();
    let residents = members.filter(|&&it| home_of(it) == home_of(member));
    let shifts = residents.clone().count().div_ceil(SHIFT_MEMBERS_MAX).max(1) as u32;
    let lead =
        PERIOD / shifts * (residents.take_while(|&&it| it != member).count() / SHIFT_MEMBERS_MAX) as u32;
    beginning_after(turn, member, PERIOD, earliest + lead) - lead
}

pub(super) struct Claims {
    member: MemberId,
    /// When to claim or sign a void, if the payer doubts its disk or owes an order.
    due_at: Option<Time>,
    /// No request in line could be decided in the last turn, so a claim or a fence may go first.
    is_line_stalled: bool,
    /// The next chance to share one with the neighbours, until the first since the start is made.
    appointment: Option<Appointment>,
}

impl Claims {
    pub fn new(turn: &mut Turn, member: MemberId, payer: &Payer) -> Self {
        let may_wait = payer.is_holder() && payer.state() == DeviceState::Claiming;
        let appointment = Appointment::first(turn, member).filter(|_| may_wait);
        Self { member, due_at: None, is_line_stalled: false, appointment }
    }

    /// Sets the timers by the payer's state, as a turn begins.
    pub fn review(&mut self, turn: &mut Turn, payer: &Payer) {
        self.is_line_stalled = false;
        self.due_at = (payer.doubts_disk() || payer.owes_order())
            .then(|| self.due_at.unwrap_or_else(|| turn.after_about(FENCE_DELAY)));
        self.appointment.take_if(|_| !payer.is_holder() || payer.state() == DeviceState::Current);
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.due_at.is_some_and(|at| at <= now)
    }

    /// There is a sign that the disk lacks an order.
    pub fn want_now(&mut self, now: Time, payer: &mut Payer) {
        payer.suspect_lag();
        self.due_at = payer.doubts_disk().then(|| self.due_at.map_or(now, |at| at.min(now)));
    }

    /// A claim that something waits for goes at once.
    pub fn cancel_appointment(&mut self) {
        self.appointment = None;
    }

    pub fn note_line_stalled(&mut self, is_stalled: bool) {
        self.is_line_stalled = is_stalled;
    }

    pub fn due(&self, payer: &Payer) -> Option<Time> {
        let is_free = || payer.is_open_number_free() && payer.payments().first_in_line().is_none();
        earliest([
            self.due_at.filter(|_| self.is_line_stalled || is_free()),
            self.appointment.map(|it| it.offer_at).filter(|_| is_free()),
        ])
    }

    /// When the batch leaves, of an appointment that has begun. A till's void gathers too, since all days end at midnight.
    pub fn shared_until(&self, turn: &Turn, payer: &Payer, order: &Order) -> Option<Time> {
        let is_unawaited =
            matches!(payer.tenancy(), Tenancy::Holds(_)) && payer.payments().first_in_line().is_none();
        if order.deed == Deed::Void(Reason::Fence) && is_unawaited && has_large_market(turn, self.member) {
            return Some(turn.now + GATHERING);
        }
        self.appointment.filter(|it| it.offer_at <= turn.now && order.is_claim()).map(|it| it.leaves_at)
    }

    /// Whether the order in hand is a claim ahead of need. Hundreds of those, each tried every few minutes,
    /// would keep a slow ward dry for hours.
    pub fn is_unhurried(&self, turn: &Turn, payer: &Payer, bustle: &Bustle) -> bool {
        payer.in_hand().is_some_and(|order| order.is_claim())
            && payer.payments().first_in_line().is_none()
            && self.due_at.is_none()
            && has_large_market(turn, self.member)
            && !bustle.is_at_market(turn)
    }

    /// Neighbours whose claims went unanswered try again together, on the same terms as at first. Returns until when this one waits.
    pub fn rest(
        &mut self,
        turn: &mut Turn,
        payer: &Payer,
        bustle: &Bustle,
        has_rested: bool,
    ) -> Option<Time> {
        if !has_rested {
            self.appointment = Some(Appointment::after(turn, self.member, turn.now));
        }
        let is_kept = self.keeps_appointment(turn, payer, bustle);
        self.appointment.filter(|_| !is_kept).map(|it| it.offer_at)
    }

    /// Those who only live beside the square have not come. They would all claim in the minute that it opens.
    pub fn has_come_unclaimed(&self, turn: &Turn, payer: &Payer, bustle: &Bustle) -> bool {
        self.appointment.is_some()
            && payer.is_open_number_free()
            && bustle.is_thronged(turn)
            && turn.carrier.is_in_square()
    }

    /// Says whether to claim now. It is asked only when there is nothing else to sign.
    pub fn keeps_appointment(&mut self, turn: &mut Turn, payer: &Payer, bustle: &Bustle) -> bool {
        if self.has_come_unclaimed(turn, payer, bustle) {
            self.appointment = None;
            return true;
        } else if self.appointment.is_none_or(|it| it.offer_at > turn.now) {
            return false;
        }
        // The handset may have learnt the time since it made the appointment.
        let begins = shift_after(turn, self.member, turn.now - GATHERING);
        let is_kept = begins <= turn.now
            && !bustle.is_at_market(turn)
            && turn.carrier.scarcity() < SCARCITY_MAX
            && !turn.is_any_jam_on();
        self.appointment = Some(match is_kept {
            true => Appointment { offer_at: turn.now, leaves_at: begins + GATHERING },
            false => Appointment::after(turn, self.member, turn.now),
        });
        is_kept
    }
}
