//! A tour takes the cheapest way round the ward, so it passes the same seats nearly every time. A liar among them can
//! swallow each draft of a statement, or widen it, and honest witnesses cannot tell its figures from those of one that lags.
//!
//! So a till that has asked in vain also asks for *detours*, each of which leaves out two seats. A detour has a challenge
//! of its own, or the liar could end it with a spoiled answer to the ordinary question.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, MemberId, SEATS, Urgency, WardId};
use rand::Rng;

use super::drawer::{Drawer, Question};
use super::purse::is_idle;
use crate::message::{Message, Nonce};
use crate::papers::Scope;
use crate::turn::Turn;

/// Questions in a row that have had no answer, or an inexact one.
const VAIN_ASKS: u32 = 5;
/// So many leave out each seat.
const SWEEP: u32 = SEATS.div_ceil(2) as u32;
const GAP: Duration = Duration::from_secs(600);
/// Between sweeps. The cause is more often a ward that is down, or an abandoned payment.
const REST: Duration = Duration::from_secs(6 * 3600);
/// Anyone can claim a jam, so one holds a sweep back for only about a day.
const JAM_PUT_OFFS_MAX: u32 = 144;

#[derive(Default)]
pub struct Detours {
    /// The latest that has had no answer.
    pub question: Option<Question>,
    sent: u32,
    /// For a jam, since the last sweep ended.
    put_offs: u32,
    due: Time,
}

impl Drawer {
    pub fn detour_due(&self) -> Option<Time> {
        self.question.as_ref().filter(|it| self.inexact + it.tries >= VAIN_ASKS).map(|_| self.detours.due)
    }

    pub fn tend_detours(&mut self, turn: &mut Turn, ward: WardId, member: MemberId) {
        if self.detour_due().is_none_or(|due| turn.now < due) {
            return;
        }
        // Where relays are busy the answers are most likely only slow.
        let waits_out_jam = turn.is_any_jam_on() && self.detours.put_offs < JAM_PUT_OFFS_MAX;
        if !is_idle(turn) || waits_out_jam {
            self.detours.put_offs += u32::from(is_idle(turn));
            self.detours.due = turn.now + GAP;
            return;
        }
        let (challenge, sent) = (Scope::detour(self.detours.sent, turn.dice.random()), self.detours.sent + 1);
        let seats = Scope::left_out(challenge).others();
        let first = seats.iter().nth(turn.dice.random_range(0..seats.count())).unwrap_or_default();
        turn.send(
            Address::Relay(turn.charter.ward(ward).seats[first]),
            Urgency::Payment,
            &Message::AskStatement {
                ward,
                member,
                challenge: Nonce(challenge),
                is_urgent: true,
                sought: self.sought,
            },
        );
        let (wait, put_offs) =
            if sent.is_multiple_of(SWEEP) { (REST, 0) } else { (GAP, self.detours.put_offs) };
        let due = turn.after_about(wait);
        let question = Question {
            challenge,
            held: Some(self.held.sum(|_| true)),
            sought: self.sought,
            asked_at: turn.now,
            ..Question::default()
        };
        self.detours = Detours { question: Some(question), sent, put_offs, due };
    }
}
