//! The witnesses cannot tell two handsets with one key apart, and so nudge neither. One that may have a rival asks them
//! now and then whether the other has paid, and less often whether it has been paid. The answers are a lease on
//! calling the balance checked: if too few come, for whatever reason, the handset is in doubt until it has proof.

use harrow_base::{Duration, Time};
use harrow_charter::{Address, QUORUM, SEATS, Urgency, WardId};
use rand::Rng;

use super::Purse;
use super::checking::{ASK_SPREAD, is_idle, spread};
use crate::message::{Checksum, Message, Nonce, Summary};
use crate::papers::{Seat, Seats};
use crate::turn::Turn;
use crate::wallet::lease::Lease;

/// Between two questions, beside a share for each member of the ward.
const GAP: Duration = Duration::from_secs(1800);
/// A summary troubles every ward, so it is asked for only once a lease is so many gaps old.
const GAPS_PER_SUMMARY: u32 = 10;
/// After so many the lease has run out. Every seat can have been asked by then.
const GAPS_PER_LEASE: u32 = 16;
/// For this long after another handset has signed, every question asks for a summary.
const ALERT_SPELL: Duration = Duration::from_secs(3 * 86_400);

#[derive(Default)]
pub(super) struct Lookout {
    pub due: Option<Time>,
    asks: usize,
    question: Option<Question>,
    /// The seats whose summaries differed when the last question was asked.
    known_dissenters: Seats,
    /// On the account's open number. Each drawer has one on its ward's total.
    lease: Lease,
    /// When the device last signed at its open number.
    pub signed_at: Time,
    alert_until: Time,
}

/// For the summaries that are awaited.
struct Question {
    of: Seats,
    asked_at: Time,
    /// The nonce, and for how long the till was said to be unchanged.
    words: (Nonce, u32),
}

impl Lookout {
    /// Another handset with the key is in use, and is likely to be paid.
    pub fn note_rival(&mut self, now: Time) {
        self.alert_until = now + ALERT_SPELL;
    }

    pub fn is_alert(&self, now: Time) -> bool {
        now < self.alert_until
    }

    /// An order that no other device can have signed is settled, so none had got further when it was signed.
    pub fn note_own_order(&mut self) {
        self.lease.renew(self.signed_at);
    }
}

impl Purse {
    pub(super) fn tend_lookout(&mut self, turn: &mut Turn) {
        if !self.payer.may_have_rival() || self.payer.is_retired() {
            return self.lookout.due = None;
        }
        let gap = GAP + spread(turn, self.ward, ASK_SPREAD);
        if !self.awaits_summaries() {
            self.end_old_leases(turn, gap * GAPS_PER_LEASE);
        }
        if self.lookout.due.is_some_and(|due| turn.now < due) {
            return;
        }
        let is_due = self.lookout.due.replace(turn.after_about(gap)).is_some();
        if is_due && self.is_checked() && self.payer.account().signed.is_none() && !turn.is_queueing() {
            self.ask_after_rivals(turn, gap);
        }
    }

    /// The first lease runs from the start, since the balance was checked after that.
    fn age(&self, now: Time, borne_out_at: Time) -> Duration {
        now.since(borne_out_at.max(self.till.started_at))
    }

    pub(super) fn leases(&self) -> impl Iterator<Item = &Lease> {
        self.till.drawers.iter().map(|drawer| &drawer.lease).chain([&self.lookout.lease])
    }

    fn end_old_leases(&mut self, turn: &mut Turn, term: Duration) {
        for ward in (0..self.till.drawers.len()).map(WardId::at) {
            let drawer = &self.till.drawers[ward.index()];
            if drawer.is_certain() && self.age(turn.now, drawer.lease.began()) >= term {
                self.till.prove_again(turn, ward);
            }
        }
        if self.age(turn.now, self.lookout.lease.began()) >= term {
            self.fence_at.get_or_insert(turn.now);
        }
    }

    /// Asks the seats in turn. One that has no certificate of the open number does not answer.
    fn ask_after_rivals(&mut self, turn: &mut Turn, gap: Duration) {
        let (member, seats) = (self.member, turn.charter.ward(self.ward).seats.map(Address::Relay));
        let next = self.lookout.asks % SEATS;
        self.lookout.asks += 1;
        turn.send(
            seats[next],
            Urgency::Errand,
            &Message::Missed { payer: member, seq: self.payer.account().next },
        );

        let is_stale = |&seat: &Seat| {
            self.leases().any(|it| self.age(turn.now, it.agreed_at(seat)) >= gap * GAPS_PER_SUMMARY)
        };
        let stale = (next..SEATS).chain(0..next).filter(is_stale);
        let dissenters: Seats = self.leases().flat_map(|it| it.dissenters().iter()).collect();
        let lacking = stale.clone().count().saturating_sub(SEATS - QUORUM);
        // Some seats may be down after a silence, or lying if they differ, so it then asks all that could help.
        let was_silent = self.lookout.question.as_ref().is_some_and(|it| it.of.count() > 0);
        let wanted = if (was_silent || dissenters.count() > 0) && lacking > 0 { SEATS } else { lacking };
        let of: Seats = if dissenters.iter().any(|seat| !self.lookout.known_dissenters.contains(seat)) {
            (0..SEATS).collect()
        } else {
            stale.take(wanted).chain(self.lookout.is_alert(turn.now).then_some(next)).collect()
        };
        if of.count() > 0 && is_idle(turn) && !turn.is_any_jam_on() {
            let nonce = Nonce(turn.dice.random());
            let unchanged_min = self.unchanged_min(turn).min((gap.as_secs() / 60) as u32);
            self.lookout.question = Some(Question { of, asked_at: turn.now, words: (nonce, unchanged_min) });
            self.lookout.known_dissenters = dissenters;
            let question = Message::AskSummary { member, nonce, unchanged_min, is_urgent: false };
            of.iter().for_each(|seat| turn.send(seats[seat], Urgency::Errand, &question));
        }
    }

    pub(super) fn hear_lookouts_summary(
        &mut self,
        turn: &mut Turn,
        from: Address,
        tag: Nonce,
        summary: &Summary,
    ) {
        let Some(Question { of, asked_at, words }) = self.lookout.question else { return };
        let seat = self.summarys_seat(turn, from, (tag, summary), [words].into_iter());
        let Some(seat) = seat.filter(|&seat| of.contains(seat)) else { return };
        self.lookout.question = Some(Question { of: of.without(seat), asked_at, words });
        for (ward, &paid) in (0..self.till.drawers.len()).map(WardId::at).zip(&summary.paid) {
            let (drawer, Some(paid)) = (&mut self.till.drawers[ward.index()], paid) else { continue };
            let agrees = paid == Checksum::of(drawer.at_least());
            if drawer.lease.weigh(seat, asked_at, agrees) {
                self.till.prove_again(turn, ward);
            }
        }
        // An order of this device's own would be counted too, and will meet any other.
        if self.payer.account().signed.is_none()
            && self.lookout.lease.weigh(seat, asked_at, summary.used <= self.payer.account().next)
        {
            self.fence_at.get_or_insert(turn.now);
        }
    }
}
