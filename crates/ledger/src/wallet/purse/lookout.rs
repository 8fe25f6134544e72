//! The witnesses cannot tell two handsets with one key apart, and so nudge neither. One that may have a rival asks them
//! now and then whether the other has paid, and less often whether it has been paid.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, SEATS, Urgency, WardId};
use rand::Rng;

use super::Purse;
use super::checking::{ASK_SPREAD, is_idle, spread};
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::turn::Turn;

/// Between two questions, beside a share for each member of the ward.
const GAP: Duration = Duration::from_secs(1800);
/// So many are about the open number for each that is for a summary, which troubles every ward.
const ASKS_PER_SUMMARY: usize = 8;

#[derive(Default)]
pub(super) struct Lookout {
    pub due: Option<Time>,
    asks: usize,
    /// Of the summary that is awaited.
    nonce: Option<Nonce>,
    /// The wards whose totals in the last summary were not the till's.
    odd: Vec<WardId>,
}

impl Purse {
    /// Asks the seats in turn. One that has no certificate of the open number does not answer.
    pub(super) fn tend_lookout(&mut self, turn: &mut Turn) {
        if !self.rivals.may_exist || self.lookout.due.is_some_and(|due| turn.now < due) {
            return;
        }
        let gap = GAP + spread(turn, self.ward, ASK_SPREAD);
        let is_due = self.lookout.due.replace(turn.after_about(gap)).is_some();
        if !is_due || !self.is_checked() || self.account.signed.is_some() || turn.is_queueing() {
            return;
        }
        let (member, lookout) = (self.member, &mut self.lookout);
        let seat = Address::Relay(turn.charter.ward(self.ward).seats[lookout.asks % SEATS]);
        lookout.asks += 1;
        turn.send(seat, Urgency::Errand, &Message::Missed { payer: member, seq: self.account.next });
        let wants_summary = lookout.asks.is_multiple_of(ASKS_PER_SUMMARY) || !lookout.odd.is_empty();
        if wants_summary && is_idle(turn) && !turn.is_any_jam_on() {
            let nonce = *lookout.nonce.insert(Nonce(turn.dice.random()));
            let unchanged_min = self.unchanged_min(turn).min((gap.as_secs() / 60) as u32);
            turn.send(
                seat,
                Urgency::Errand,
                &Message::AskSummary { member, nonce, unchanged_min, is_urgent: false },
            );
        }
    }

    /// One witness may lie or lag, or count a payment that is on its way. It takes two in a row to prompt a statement.
    pub(super) fn hear_lookouts_summary(&mut self, turn: &mut Turn, nonce: Nonce, summary: &Summary) {
        if self.lookout.nonce.take_if(|asked| *asked == nonce).is_none() {
            return;
        }
        let before = core::mem::take(&mut self.lookout.odd);
        for (ward, &paid) in (0..self.till.drawers.len()).map(WardId::at).zip(&summary.paid) {
            let own = Checksum::of(self.till.drawers[ward.index()].at_least());
            if paid.is_none_or(|paid| paid == own) {
                continue;
            } else if before.contains(&ward) {
                self.till.drawers[ward.index()].forget_ceiling();
                self.till.prove(turn, ward);
            } else {
                self.lookout.odd.push(ward);
            }
        }
    }
}
