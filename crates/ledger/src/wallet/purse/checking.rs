//! When a handset that has started asks for summaries, and when it fetches proof. `freshness.rs` has the rules.
//!
//! Each wait grows with the ward, so that the load on the witnesses is bounded however many handsets start at once.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Class, SEATS, WardId};
use rand::Rng;

use super::{FENCE_DELAY, Purse};
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::wallet::freshness::Freshness;

/// For each member of the ward. Summaries are asked for at a random moment within the sum.
const ASK_SPREAD: Duration = Duration::from_secs(15);
/// For each member of the ward, times the square of the number of wards: a proof takes a statement from each, and more
/// of them lie further away. Proof that nothing has prompted is fetched within the sum.
const SCRUB_SPREAD: Duration = Duration::from_secs(600);
/// For each member of the ward. While relays are busy, a payment waits for summaries for about the sum.
const FUNDS_WAIT: Duration = Duration::from_secs(30);
/// The least time that a witness is given to answer.
const ANSWER_WAIT: Duration = Duration::from_secs(600);
/// Nothing unprompted is asked for once the relays in earshot have spent this share of their airtime.
const IDLE_LOAD_MAX: f32 = 0.5;
/// But some relays are never idle, so outside a market the check is put off only so often. That is days in a large ward.
const PUT_OFFS_MAX: u32 = 30;

pub(super) struct Check {
    freshness: Freshness,
    /// Tells this life's summaries from old ones.
    nonce: Nonce,
    ask_at: Time,
    scrub_at: Time,
    put_offs: u32,
    /// From then on, a payment that the disk cannot cover fetches statements. `ask_at` wakes the purse for it.
    statements_at: Option<Time>,
}

fn is_idle(turn: &Turn) -> bool {
    !turn.carrier.hears_market() && turn.carrier.load() < IDLE_LOAD_MAX
}

fn spread(turn: &Turn, ward: WardId, each: Duration) -> Duration {
    each * turn.charter.ward(ward).members.len() as u32
}

fn within(turn: &mut Turn, spread: Duration) -> Time {
    turn.now + FENCE_DELAY + spread.mul_f64(turn.dice.random())
}

impl Check {
    pub fn new(turn: &mut Turn, ward: WardId, credit_left: i128) -> Self {
        let (wards, members) = (turn.charter.wards.len(), &turn.charter.ward(ward).members);
        // A payment beyond the credit that is left needs the answer, so a member with less than most asks sooner.
        let limits: i128 = members.iter().map(|&it| i128::from(turn.charter.member(it).credit_limit)).sum();
        let leisure = (credit_left as f64 * members.len() as f64 / limits.max(1) as f64).clamp(0.0, 1.0);
        Self {
            freshness: Freshness::new(wards, turn.dice.random_range(0..SEATS)),
            nonce: Nonce(turn.dice.random()),
            ask_at: within(turn, spread(turn, ward, ASK_SPREAD).mul_f64(leisure)),
            scrub_at: within(turn, spread(turn, ward, SCRUB_SPREAD) * (wards * wards) as u32),
            put_offs: 0,
            statements_at: None,
        }
    }

    pub fn due(&self) -> Time {
        if self.freshness.has_heard_enough() { self.scrub_at } else { self.ask_at.min(self.scrub_at) }
    }
}

impl Purse {
    pub(super) fn awaits_summaries(&self) -> bool {
        self.check.as_ref().is_some_and(|check| !check.freshness.has_heard_enough())
    }

    /// The next payment needs more than the disk shows. That is seldom for want of a forgotten taking, and five
    /// statements for each such payment can jam a market. So unless the relays are idle, it waits for the summaries.
    pub(super) fn seek_takings(&mut self, turn: &mut Turn) {
        let has_cause = self.fence_at.is_some() || !self.till.is_certain();
        let wait = if is_idle(turn) { Duration::ZERO } else { spread(turn, self.ward, FUNDS_WAIT) };
        let check = self.check.as_mut().filter(|_| !has_cause);
        if check.is_none_or(|check| *check.statements_at.get_or_insert(turn.now + wait) <= turn.now) {
            self.till.hurry_uncertain(turn);
        }
    }

    pub(super) fn tend_check(&mut self, turn: &mut Turn) {
        let Some(check) = self.check.as_mut().filter(|check| check.due() <= turn.now) else { return };
        let spread = spread(turn, self.ward, ASK_SPREAD);
        let is_in_crowd = turn.carrier.is_at_market();
        if !is_idle(turn) && (is_in_crowd || check.put_offs < PUT_OFFS_MAX) {
            check.put_offs += u32::from(!is_in_crowd);
            check.ask_at = within(turn, spread);
            check.scrub_at = check.scrub_at.max(check.ask_at);
        } else if check.scrub_at <= turn.now {
            self.check = None;
            self.fence_at = self.fence_at.or(self.is_unfenced.then_some(turn.now));
            (0..turn.charter.wards.len()).for_each(|ward| self.till.prove(turn, WardId::at(ward)));
        } else {
            let question = Message::AskSummary { member: self.member, nonce: check.nonce };
            for seat in check.freshness.next_to_ask() {
                turn.send(Address::Relay(turn.charter.ward(self.ward).seats[seat]), Class::Bulk, &question);
            }
            check.ask_at = turn.after_about(ANSWER_WAIT + spread / 2);
        }
    }

    pub(super) fn hear_summary(&mut self, turn: &mut Turn, from: Address, nonce: Nonce, summary: &Summary) {
        let Some(check) = self.check.as_mut().filter(|check| check.nonce == nonce) else { return };
        let seats = turn.charter.ward(self.ward).seats;
        let Some(seat) = seats.iter().position(|&relay| from == Address::Relay(relay)) else { return };
        let signed = self.account.signed.iter().chain(&self.account.ahead).count() as Seq;
        let paid = self.till.drawers.iter().map(|drawer| Some(Checksum::of(drawer.at_least()))).collect();
        let own = Summary { used: self.account.next.saturating_add(signed), paid };
        let doubts = check.freshness.weigh(seat, summary, &own);
        for (ward, drawer) in self.till.drawers.iter_mut().enumerate() {
            drawer.seems_current = check.freshness.has_heard_of(WardId::at(ward));
        }
        if doubts.is_account_behind && self.is_unfenced {
            (self.fence_at, self.account.must_read_first) = (Some(turn.now), true);
        }
        doubts.takings.into_iter().for_each(|ward| self.till.prove(turn, ward));
    }
}
