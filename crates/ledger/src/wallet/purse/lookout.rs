//! The witnesses cannot tell two handsets with one key apart, and so nudge neither. One that may have a rival asks them
//! now and then whether the other has paid, and less often whether it has been paid. The answers are a lease on
//! calling the balance checked: if none comes, for whatever reason, the handset is in doubt until it has statements.

use alloc::vec::Vec;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, SEATS, Urgency, WardId};
use rand::Rng;

use super::Purse;
use super::checking::{ASK_SPREAD, is_idle, spread};
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::papers::Seat;
use crate::turn::Turn;
use crate::wallet::drawer::Drawer;

/// Between two questions, beside a share for each member of the ward.
const GAP: Duration = Duration::from_secs(1800);
/// A summary troubles every ward, so it is asked for only once a ward's total has not been borne out for so many gaps.
const GAPS_PER_SUMMARY: u32 = 10;
/// After so many the lease has run out. Several seats will have been asked by then.
const GAPS_PER_LEASE: u32 = 16;
/// For this long after another handset has signed, every question asks for a summary.
const ALERT_SPELL: Duration = Duration::from_secs(3 * 86_400);

#[derive(Default)]
pub(super) struct Lookout {
    pub due: Option<Time>,
    asks: usize,
    /// For the summary that is awaited: who was asked, the nonce, and for how long the till was said to be unchanged.
    question: Option<(Seat, (Nonce, u32))>,
    /// The wards whose totals in the last summary were not the till's.
    odd: Vec<WardId>,
    alert_until: Time,
}

impl Lookout {
    /// Another handset with the key is in use, and is likely to be paid.
    pub fn note_rival(&mut self, now: Time) {
        self.alert_until = now + ALERT_SPELL;
    }
}

impl Purse {
    /// Asks the seats in turn. One that has no certificate of the open number does not answer.
    pub(super) fn tend_lookout(&mut self, turn: &mut Turn) {
        if !self.rivals.may_exist || self.lookout.due.is_some_and(|due| turn.now < due) {
            return;
        }
        let gap = GAP + spread(turn, self.ward, ASK_SPREAD);
        let is_due = self.lookout.due.replace(turn.after_about(gap)).is_some();
        if !is_due || self.awaits_summaries() {
            return;
        }
        let (now, started_at) = (turn.now, self.till.started_at);
        let age = |drawer: &Drawer| now.since(drawer.compared_at.max(started_at));
        let may_ask = self.is_checked() && self.account.signed.is_none() && !turn.is_queueing();
        let mut has_lapsed = false;
        for ward in (0..self.till.drawers.len()).map(WardId::at) {
            let drawer = &self.till.drawers[ward.index()];
            if drawer.is_certain() && age(drawer) >= gap * GAPS_PER_LEASE {
                self.till.prove_again(turn, ward);
                has_lapsed = true;
            }
        }
        if !may_ask && !has_lapsed {
            return;
        }
        let (member, lookout) = (self.member, &mut self.lookout);
        let seat = lookout.asks % SEATS;
        let witness = Address::Relay(turn.charter.ward(self.ward).seats[seat]);
        lookout.asks += 1;
        turn.send(witness, Urgency::Errand, &Message::Missed { payer: member, seq: self.account.next });
        let wants_summary = now < lookout.alert_until
            || !lookout.odd.is_empty()
            || self.till.drawers.iter().any(|drawer| age(drawer) >= gap * GAPS_PER_SUMMARY);
        if wants_summary && !has_lapsed && is_idle(turn) && !turn.is_any_jam_on() {
            let nonce = Nonce(turn.dice.random());
            let unchanged_min = self.unchanged_min(turn).min((gap.as_secs() / 60) as u32);
            self.lookout.question = Some((seat, (nonce, unchanged_min)));
            turn.send(
                witness,
                Urgency::Errand,
                &Message::AskSummary { member, nonce, unchanged_min, is_urgent: false },
            );
        }
    }

    /// One witness may lie or lag, or count a payment that is on its way. It takes two in a row to prompt a statement.
    pub(super) fn hear_lookouts_summary(
        &mut self,
        turn: &mut Turn,
        from: Address,
        tag: Nonce,
        summary: &Summary,
    ) {
        // Only the seat that was asked, or one liar could answer every question, and renew the lease for ever.
        let Some((seat, question)) = self.lookout.question else { return };
        if self.summarys_seat(turn, from, (tag, summary), [question].into_iter()) != Some(seat) {
            return;
        }
        self.lookout.question = None;
        let before = core::mem::take(&mut self.lookout.odd);
        for (ward, &paid) in (0..self.till.drawers.len()).map(WardId::at).zip(&summary.paid) {
            let (drawer, Some(paid)) = (&mut self.till.drawers[ward.index()], paid) else { continue };
            if paid == Checksum::of(drawer.at_least()) {
                drawer.compared_at = turn.now;
            } else if before.contains(&ward) {
                self.till.prove_again(turn, ward);
            } else {
                self.lookout.odd.push(ward);
            }
        }
    }
}
