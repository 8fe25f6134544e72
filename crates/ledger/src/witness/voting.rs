//! Casting a vote or a prevote: the gate, the lock and the signature, in one call.

use alloc::collections::BTreeSet;

use harrow_base::Time;
use harrow_charter::Charter;

use super::WitnessCore;
use super::fence::is_postdated;
use super::terms::Footing;
use crate::Context;
use crate::papers::{DAY, Objections, Order, Phase, Seats, Stamp, Submission, Tally, Verified};
use crate::rules::Objection;

/// What came of [`WitnessCore::vote`].
#[derive(Debug, Default)]
pub struct Cast {
    /// What it turned down, if it weighed the batch.
    pub objections: Option<Objections>,
    /// The tally that it was given was empty or did not verify, and has been begun again.
    pub is_new_tally: bool,
}

impl WitnessCore {
    /// Whether the batch is this ward's, bears about today's date. A false stamp is not
    /// unsafe, but its certificate would be dropped too soon, or be kept for too long.
    /// A ballot must be signed with today's keys. In any other batch that is asked of each order.
    pub fn is_in_order(&self, submission: Verified<&Submission>, charter: &Charter, date: Time) -> bool {
        submission.batch.ward == self.ward
            && (submission.is_current(charter) || !submission.batch.has_two_phases())
            && date.abs_diff(submission.batch.stamp.time()) <= DAY
    }

    /// Whether it would cast no first vote under this stamp, and would under a true new one.
    pub fn wants_new_stamp(&self, stamp: Stamp, context: &Context) -> bool {
        let is_barred = |stamp| self.fence.bars(stamp, context.date);
        context.has_date
            && (is_postdated(stamp, context)
                || self.fence.predates_starts(stamp, Seats::default(), context)
                || is_barred(stamp) && !is_barred(Stamp::at(context.date)))
    }

    /// Adds this seat's vote to `tally`, or its prevote if the batch needs `prevotes` and has none yet. Prevotes or a
    /// tally that do not verify are discarded first. A waking witness adds nothing.
    pub fn vote(
        &mut self,
        context: &mut Context,
        submission: Verified<&Submission>,
        prevotes: &mut Option<Tally>,
        tally: &mut Tally,
    ) -> Cast {
        let Context { charter, verifier, date, .. } = *context;
        if !self.is_in_order(submission, charter, date) {
            return Cast::default();
        }
        let is_sound = |phase, it: &Tally| it.is_genuine(phase, &submission.batch, charter, verifier);
        let has_false_prevotes = prevotes.take_if(|it| !is_sound(Phase::Prevote, it)).is_some();
        let phase = Phase::of(&submission.batch, prevotes.as_ref());
        let is_new_tally = has_false_prevotes || !is_sound(phase, tally);
        if is_new_tally {
            *tally = Tally::default();
        }
        let is_by_todays_key = |order: &Order| submission.is_current_for(order.payer, charter);
        let submission = Submission { prevotes: prevotes.clone(), ..Submission::clone(&submission) };
        let signers = tally.votes.keys().copied().collect();
        let objections = self.weigh(context, phase, &submission, signers, is_by_todays_key);
        if let Some(signed) = objections.clone().or(self.is_lying().then(Objections::new)) {
            tally.sign_in(phase, &submission.batch, self.seat, signed, &self.secret, charter);
        }
        Cast { objections, is_new_tally }
    }

    /// Takes the locks, and returns what it turned down. `None` for a batch that is postdated or fenced off, and while it
    /// is waking or has no date to judge that by.
    fn weigh(
        &mut self,
        context: &mut Context,
        phase: Phase,
        submission: &Submission,
        signers: Seats,
        is_by_todays_key: impl Fn(&Order) -> bool,
    ) -> Option<Objections> {
        if self.is_lying()
            || !self.is_awake()
            || !context.has_date
            || signers.count() == 0 && is_postdated(submission.batch.stamp, context)
            || self.fence.bars(submission.batch.stamp, context.date)
            || self.fence.predates_starts(submission.batch.stamp, signers, context)
        {
            return None;
        }
        let orders = &submission.batch.orders;
        let is_barred =
            |it: &&Order| !it.is_claim() && self.lost_numbers.bars(context, it.payer, &self.books);
        let is_open = |it: &&Order| it.seq >= self.books.account(it.payer).next;
        let mut barred = BTreeSet::from_iter(orders.iter().filter(is_open).filter(is_barred));
        barred.extend(self.abstentions(submission, context));
        barred.extend(orders.iter().filter(|it| !is_by_todays_key(it)));
        let footing = |order: &Order| if barred.contains(order) { Footing::Hearsay } else { Footing::Signed };
        let (books, Context { charter, writes, .. }) = (&mut self.books, context);
        let mut objections = match phase {
            Phase::Prevote => self.locks.prevote(submission, footing, books, charter, writes),
            Phase::Vote => {
                let mut objections = self.locks.vote(submission, footing, books, charter, writes);
                objections.extend(self.locks.back_claims(submission, footing, books, charter, writes));
                objections
            }
        };
        let places = (0..).zip(orders).filter(|(_, order)| barred.contains(order));
        objections.extend(places.map(|(place, _)| (place, Objection::Behind)));
        Some(objections)
    }
}
