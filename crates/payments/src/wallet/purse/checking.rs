//! When a handset that has started asks for summaries, and when it fetches proof. `freshness.rs` has the rules.
//!
//! Each wait grows with the ward, so that the load on the witnesses is bounded however many handsets start at once.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, WardId};
use rand::Rng;

use super::shared_fence::has_large_market;
use super::{FENCE_DELAY, Purse};
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::papers::Seat;
use crate::rules::Seq;
use crate::turn::{Backoff, Turn};
use crate::wallet::freshness::Freshness;

/// For each member of the ward. Summaries are asked for at a random moment within the sum.
pub(super) const ASK_SPREAD: Duration = Duration::from_secs(15);
/// For each member of the ward, times the square of the number of wards: a proof takes a statement from each, and more
/// of them lie further away. Proof that nothing has prompted is fetched within the sum.
const SCRUB_SPREAD: Duration = Duration::from_secs(600);
/// For each member of the ward. While relays are busy, a payment that the disk cannot cover waits for summaries for the sum.
const FUNDS_WAIT: Duration = Duration::from_secs(30);
/// At a payment's urgency it asks so often, and after that for statements.
const URGENT_ASKS: u32 = 5;
const ASK_AGAIN_URGENTLY: Backoff = Backoff::secs(60, 600);
/// In a jam an answer takes hours, and no queue merges the repeats, since each says anew how long the till has been unchanged.
const ASK_AGAIN_IN_JAM: Backoff = Backoff::secs(1800, 4 * 3600);
/// The least time that a witness is given to answer a question that no payment waits for.
const ANSWER_WAIT: Duration = Duration::from_secs(1200);
/// Some relays are never idle, so outside a market the check is put off only so often. That is days in a large ward.
const PUT_OFFS_MAX: u32 = 30;
/// A member of a large market with under this share of the usual credit left will need the answer there, where it is
/// dear. So they ask beforehand unless the relays are queueing, and look again within `NEEDY_SPREAD`.
const NEEDY_SHARE: f64 = 0.25;
const NEEDY_SPREAD: Duration = Duration::from_secs(500);
/// An answer counts if it is to one of the last so many repeats, which is days of them in a large ward.
const REPEATS_KEPT: usize = 64;

pub(super) struct Check {
    freshness: Freshness,
    asked: Option<Asked>,
    ask_at: Time,
    scrub_at: Time,
    put_offs: u32,
    is_needy: bool,
    /// How often they have been asked at a payment's urgency.
    urgent_asks: u32,
    /// Once a payment has waited for them, when it turns to statements even though the relays are busy.
    statements_at: Option<Time>,
}

/// One question, however often it is repeated.
struct Asked {
    /// What each ward had paid the member.
    paid: Vec<Option<Checksum>>,
    nonce: Nonce,
    /// What the repeats said of how long the till had been unchanged, the latest first.
    unchanged_mins: VecDeque<u32>,
}

pub(in crate::wallet) fn is_idle(turn: &Turn) -> bool {
    !turn.carrier.is_in_crowd() && turn.are_relays_idle()
}

pub(super) fn spread(turn: &Turn, ward: WardId, each: Duration) -> Duration {
    each * turn.charter.ward(ward).members.len() as u32
}

fn within(turn: &mut Turn, spread: Duration) -> Time {
    turn.now + FENCE_DELAY + spread.mul_f64(turn.dice.random())
}

impl Check {
    pub fn new(turn: &mut Turn, member: MemberId, credit_left: i128) -> Self {
        let ward = turn.charter.member(member).ward;
        let (wards, members) = (turn.charter.wards.len(), &turn.charter.ward(ward).members);
        // A payment beyond the credit that is left needs the answer, so a member with less than most asks sooner.
        let limits: i128 = members.iter().map(|&it| i128::from(turn.charter.member(it).credit_limit)).sum();
        let leisure = (credit_left as f64 * members.len() as f64 / limits.max(1) as f64).clamp(0.0, 1.0);
        // Any five will do, so the nearest are asked first.
        let (charter, mut turns) = (turn.charter, Vec::from_iter(0..SEATS));
        let home = charter.handset(charter.member(member).handset).home;
        let km = |seat: usize| charter.survey.km(home, charter.ward(ward).seats[seat].into());
        turns.sort_by(|&one, &other| km(one).total_cmp(&km(other)));
        Self {
            freshness: Freshness::new(wards, turns),
            asked: None,
            ask_at: within(turn, spread(turn, ward, ASK_SPREAD).mul_f64(leisure)),
            scrub_at: within(turn, spread(turn, ward, SCRUB_SPREAD) * (wards * wards) as u32),
            put_offs: 0,
            is_needy: leisure < NEEDY_SHARE && has_large_market(turn, member),
            urgent_asks: 0,
            statements_at: None,
        }
    }

    pub fn due(&self) -> Time {
        if self.freshness.has_heard_enough() { self.scrub_at } else { self.ask_at.min(self.scrub_at) }
    }
}

impl Purse {
    pub(super) fn awaits_summaries(&self) -> bool {
        !self.payer.is_retired()
            && self.check.as_ref().is_some_and(|check| !check.freshness.has_heard_enough())
    }

    /// The next payment needs more than the disk shows. That is seldom for want of a forgotten taking, and five
    /// statements for each such payment can jam a market. So it first asks for the summaries. They go at a payment's
    /// urgency only while the relays are idle, since they cross the valley and would jam a market too, or if the payment
    /// holds up another that the member's credit covers, and has not [let it pass](Self::spares_summaries).
    pub(super) fn seek_takings(&mut self, turn: &mut Turn) {
        let has_cause = self.has_cause();
        let credit_left = self.credit_left(turn);
        let holds_up_another = self
            .payer
            .payments()
            .line()
            .skip(1)
            .any(|(_, keyed)| i128::from(keyed.purchase.amount) <= credit_left);
        let Some(check) = self.check.as_mut().filter(|_| !has_cause) else {
            return self.till.hurry_uncertain(turn);
        };
        let is_news = holds_up_another && check.urgent_asks == 0;
        if check.statements_at.is_some() && turn.now < check.ask_at && !is_news {
            return;
        }
        let statements_at =
            *check.statements_at.get_or_insert(turn.now + spread(turn, self.ward, FUNDS_WAIT));
        let is_urgent = is_idle(turn) || holds_up_another;
        let (wait, is_exhausted) = if is_urgent {
            (
                turn.allow_for_queues(ASK_AGAIN_URGENTLY.after(check.urgent_asks)),
                check.urgent_asks >= URGENT_ASKS,
            )
        } else {
            let asks = check.asked.as_ref().map_or(0, |it| it.unchanged_mins.len() as u32);
            let least = if turn.is_any_jam_on() { ASK_AGAIN_IN_JAM.after(asks) } else { Duration::ZERO };
            (turn.allow_for_queues(ASK_AGAIN_URGENTLY.longest).max(least), statements_at <= turn.now)
        };
        check.ask_at = turn.after_about(wait);
        if is_exhausted {
            return self.till.hurry_uncertain(turn);
        } else if is_urgent {
            check.urgent_asks += 1;
        } else {
            check.ask_at = check.ask_at.min(statements_at);
        }
        self.ask_summaries(turn, is_urgent);
    }

    /// Whether a payment that waits for summaries is to let later ones pass, and not hurry them. Where there is a large
    /// market, one member's urgent summaries cost the relays as much as several batches, and a few dozen jam it.
    pub(super) fn spares_summaries(&self, turn: &Turn) -> bool {
        self.awaits_summaries() && !self.has_cause() && !is_idle(turn) && has_large_market(turn, self.member)
    }

    /// For thinking that the disk is old.
    pub(super) fn has_cause(&self) -> bool {
        self.fence_at.is_some() || !self.till.is_certain()
    }

    /// For how many minutes the till has been as it is. Totals that a witness has fetched since then will do.
    pub(super) fn unchanged_min(&self, turn: &Turn) -> u32 {
        let changed_at = self.till.takings().map(|it| it.received_at).fold(self.till.started_at, Time::max);
        (turn.now.since(changed_at).as_secs() / 60) as u32
    }

    fn ask_summaries(&mut self, turn: &mut Turn, is_urgent: bool) {
        let unchanged_min = self.unchanged_min(turn);
        let Some(check) = &mut self.check else { return };
        let paid: Vec<_> = self.till.drawers.iter().map(|it| Some(Checksum::of(it.at_least()))).collect();
        // An answer to an earlier question may be older than a taking that has come since.
        check.asked.take_if(|earlier| earlier.paid != paid);
        let first = || Asked { paid, nonce: Nonce(turn.dice.random()), unchanged_mins: VecDeque::new() };
        let asked = check.asked.get_or_insert_with(first);
        asked.unchanged_mins.truncate(REPEATS_KEPT - 1);
        asked.unchanged_mins.push_front(unchanged_min);
        let nonce = asked.nonce;
        let question = Message::AskSummary { member: self.member, nonce, unchanged_min, is_urgent };
        for seat in check.freshness.next_to_ask() {
            turn.send(
                Address::Relay(turn.charter.ward(self.ward).seats[seat]),
                Summary::urgency(is_urgent),
                &question,
            );
        }
    }

    pub(super) fn tend_check(&mut self, turn: &mut Turn) {
        let Some(check) = self.check.as_mut().filter(|check| check.due() <= turn.now) else { return };
        let is_in_crowd = turn.carrier.is_in_crowd();
        let (spread, is_busy) = match check.is_needy {
            true => (NEEDY_SPREAD, is_in_crowd || turn.is_queueing()),
            false => (spread(turn, self.ward, ASK_SPREAD), !is_idle(turn)),
        };
        let is_busy = is_busy || turn.is_any_jam_on();
        // Summaries are tagged for the account's present key.
        if self.payer.is_retired() || is_busy && (is_in_crowd || check.put_offs < PUT_OFFS_MAX) {
            check.put_offs += u32::from(!is_in_crowd);
            check.ask_at = within(turn, spread);
            check.scrub_at = check.scrub_at.max(check.ask_at);
        } else if check.scrub_at <= turn.now {
            let is_routine = check.freshness.has_heard_enough();
            let fence_at = if is_routine { &mut self.scrub_fence_at } else { &mut self.fence_at };
            *fence_at = fence_at.or(self.payer.is_unfenced().then_some(turn.now));
            self.check = None;
            self.till.scrub(turn, is_routine);
        } else {
            check.ask_at = turn.after_about(ANSWER_WAIT + spread / 4);
            self.ask_summaries(turn, false);
        }
    }

    /// The seat that a summary claims to be from, if its tag shows that that witness has answered one of these questions.
    pub(super) fn summarys_seat(
        &self,
        turn: &Turn,
        from: Address,
        (tag, summary): (Nonce, &Summary),
        mut questions: impl Iterator<Item = (Nonce, u32)>,
    ) -> Option<Seat> {
        let (charter, seats) = (turn.charter, turn.charter.ward(self.ward).seats);
        let seat = seats.iter().position(|&relay| from == Address::Relay(relay))?;
        let key = Summary::key(self.payer.key(), &charter.relay(seats[seat]).key);
        questions.any(|question| tag == summary.tag(&key, self.member, question, charter)).then_some(seat)
    }

    pub(super) fn hear_summary(&mut self, turn: &mut Turn, from: Address, tag: Nonce, summary: &Summary) {
        let Some(asked) = self.check.as_ref().and_then(|check| check.asked.as_ref()) else { return };
        let questions = asked.unchanged_mins.iter().map(|&minutes| (asked.nonce, minutes));
        let (seat, paid) = (self.summarys_seat(turn, from, (tag, summary), questions), asked.paid.clone());
        let (Some(seat), Some(check)) = (seat, &mut self.check) else { return };
        let signed = self.payer.chain().count() as Seq;
        let own = Summary { used: self.payer.account().next.saturating_add(signed), paid };
        let doubts = check.freshness.weigh(seat, summary, &own);
        for (ward, drawer) in self.till.drawers.iter_mut().enumerate() {
            drawer.seems_current |= check.freshness.has_heard_of(WardId::at(ward));
        }
        if (doubts.is_account_behind || summary.used > self.payer.account().next) && self.payer.is_unfenced()
        {
            // The order that the witness knows of may be this device's own, or a forgotten payment at the same number.
            self.fence_at = Some(turn.now);
        }
        doubts.takings.into_iter().for_each(|ward| self.till.prove(turn, ward));
    }
}
