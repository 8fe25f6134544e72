//! Every witness needs every batch and every seal, and gets most of them by overhearing. What it has
//! missed it asks for: see `supplies.rs`.

use alloc::collections::BTreeMap;
use alloc::vec;
use alloc::vec::Vec;
use core::cell::OnceCell;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, QUORUM, Urgency};
use harrow_ledger::witness::Books;

use super::Votes;
use crate::message::{Message, Want};
use crate::papers::{
    Batch, Certificate, Record, RecordKey, Reference, Seat, Seats, Stamp, Submission, Tally, Verified,
};

use crate::turn::{Backoff, Turn};
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

/// From the last sign of a tour to asking how it ended.
const PATIENCE: Backoff = Backoff::secs(12, 120);
const DRY_PATIENCE: Duration = Duration::from_secs(200);
/// No aggregator sees to a batch for this long, so one whose stamp is further from the date had a wrong clock.
const STAMP_ERROR_MAX: Duration = Duration::from_secs(1500);
const ASKS_MAX: u32 = 3;
const BATCHES_MAX: usize = 128;

#[derive(Default)]
pub struct Hearsay {
    rumours: BTreeMap<Reference, Rumour>,
    /// The first `ask_at`, until a rumour changes. It is asked for after every frame.
    due: OnceCell<Option<Time>>,
}

/// What is known of a batch that was heard of lately.
#[derive(Default)]
struct Rumour {
    at: Time,
    /// The batch, if it was heard and is genuine, and its clerk.
    submission: Option<(Verified<Submission>, Address)>,
    /// A seal that came before its batch.
    tally: Option<Tally>,
    sealed: Option<RecordKey>,
    /// A seal that certifies nothing, and so is in no book.
    fruitless: Option<Tally>,
    /// The peers that were heard to have a hand in its tour.
    involved: Seats,
    /// Whether the collection of its votes has begun.
    has_begun: bool,
    called_at: Option<Time>,
    was_sent_back: bool,
    ask_at: Option<Time>,
    asks: u32,
}

impl Hearsay {
    pub fn due(&self) -> Option<Time> {
        *self.due.get_or_init(|| self.rumours.values().filter_map(|rumour| rumour.ask_at).min())
    }

    pub fn submission(&self, batch: Reference) -> Option<&(Verified<Submission>, Address)> {
        self.rumours.get(&batch)?.submission.as_ref()
    }

    /// A batch is checked again after any amendment, which may have moved a key that signed it.
    pub fn verify(&self, turn: &Turn, submission: &Submission) -> Option<Verified<Submission>> {
        let known = self.submission(submission.batch.reference()).map(|(known, _)| known.as_ref());
        let checked = known.filter(|known| known.is_current(turn.charter) && **known == submission);
        checked.or_else(|| submission.verify_in_part(turn.charter, turn.verifier)).map(Verified::cloned)
    }

    /// A batch is taken if it is genuine and could be handed on with its votes.
    pub fn admit(&self, turn: &Turn, submission: &Submission) -> Option<Verified<Submission>> {
        (!submission.batch.is_too_long(turn.charter)).then(|| self.verify(turn, submission))?
    }

    pub fn certificate<'a>(&self, batch: Reference, books: &'a Books) -> Option<&'a Certificate> {
        match books.record(self.rumours.get(&batch)?.sealed.as_ref()?)? {
            Record::Certificate(certificate) => Some(certificate),
            _ => None,
        }
    }

    /// How the batch's tour ended, if that is known.
    pub fn seal<'a>(&'a self, batch: Reference, books: &'a Books) -> Option<&'a Tally> {
        self.certificate(batch, books).map(|it| &it.tally).or(self.rumours.get(&batch)?.fruitless.as_ref())
    }

    /// Whether any peer was heard to tour or seal this batch since `time`.
    pub fn is_touring_since(&self, batch: Reference, time: Time) -> bool {
        self.rumours.get(&batch).is_some_and(|rumour| {
            (rumour.involved.count() > 0 || rumour.sealed.is_some()) && rumour.at >= time
        })
    }

    /// Whether some collection has not ended, and may still be waiting for a dry seat's airtime.
    pub fn is_any_under_way(&self, now: Time) -> bool {
        let has_ended = |it: &Rumour| it.sealed.is_some() || it.fruitless.is_some() || it.tally.is_some();
        self.rumours.values().any(|it| it.has_begun && !has_ended(it) && now.since(it.at) < DRY_PATIENCE)
    }

    /// The peers that are known to hold the batch.
    pub fn holders(&self, batch: Reference) -> Seats {
        self.rumours.get(&batch).map_or(Seats::default(), |it| it.involved)
    }

    pub fn note_call(&mut self, now: Time, batch: Reference) {
        self.rumour(now, batch).called_at.get_or_insert(now);
    }

    pub fn note_part_called(&mut self, now: Time, batch: Reference) {
        self.rumour(now, batch).called_at = Some(now);
    }

    pub fn was_called_since(&self, batch: Reference, time: Time) -> bool {
        self.rumours.get(&batch).is_some_and(|rumour| rumour.called_at >= Some(time))
    }

    /// The answer to a peer's question may do for this witness too.
    pub fn hear_want(&mut self, turn: &mut Turn, want: Want) {
        if let Want::Seal(batch) | Want::Batch(batch, _) = want
            && let Some(ask_at) = self.rumours.get_mut(&batch).and_then(|rumour| rumour.ask_at.as_mut())
        {
            *ask_at = turn.after_about(PATIENCE.first).max(*ask_at);
            self.due.take();
        }
    }

    pub fn note_sealed(&mut self, now: Time, batch: Reference, key: RecordKey) {
        let rumour = self.rumour(now, batch);
        (rumour.sealed, rumour.ask_at, rumour.at) = (Some(key), None, now);
    }

    /// A tour is under way, so there will be a seal to learn of.
    pub fn note_tour(&mut self, turn: &mut Turn, batch: Reference, involved: Seats) {
        let rumour = self.rumour(turn.now, batch);
        rumour.has_begun = true;
        // A new tour may fare better than the last.
        rumour.fruitless.take_if(|_| turn.now.since(rumour.at) > PATIENCE.first);
        (rumour.at, rumour.involved) = (turn.now, rumour.involved.iter().chain(involved.iter()).collect());
        if rumour.sealed.is_none() && rumour.fruitless.is_none() && rumour.asks == 0 {
            rumour.ask_at = Some(turn.after_about(PATIENCE.first));
        }
    }

    fn rumour(&mut self, now: Time, batch: Reference) -> &mut Rumour {
        self.due.take();
        if self.rumours.len() >= BATCHES_MAX && !self.rumours.contains_key(&batch) {
            let oldest = self.rumours.iter().min_by_key(|(_, rumour)| rumour.at).map(|(batch, _)| *batch);
            oldest.map(|batch| self.rumours.remove(&batch));
        }
        self.rumours.entry(batch).or_insert_with(|| Rumour { at: now, ..Rumour::default() })
    }
}

impl Votes {
    /// Remembers a batch. `None` if it is not [admitted](Hearsay::admit).
    pub fn hear_batch(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        submission: Submission,
        clerk: Address,
    ) -> Option<Events> {
        let submission = self.hearsay.admit(turn, &submission)?;
        Some(self.keep_batch(turn, me, submission, clerk))
    }

    pub(super) fn keep_batch(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        submission: Verified<Submission>,
        clerk: Address,
    ) -> Events {
        let batch = submission.batch.reference();
        let sealed = self.hearsay.certificate(batch, me.core.books());
        let is_clash = sealed.is_some_and(|it| it.batch != submission.batch);
        let rumour = self.hearsay.rumour(turn.now, batch);
        // A reference is short, and another batch's seal would answer this one for as long as it was remembered.
        if is_clash {
            *rumour = Rumour { at: turn.now, ..Rumour::default() };
        }
        rumour.submission = Some((submission, clerk));
        let mut events =
            rumour.tally.take().map_or(Vec::new(), |it| self.hear_seal(turn, me, None, batch, it));
        self.guests.hear_batch(turn.now, batch);
        events.push(Event::Unblocked);
        events
    }

    /// A till would take a misdated payment for an earlier one, and a batch that is postdated, or older than a start, gets no vote.
    /// So the first voter tells the aggregator the date, once, in place of voting.
    /// Says whether it did. Behind queues the batch is more likely to be that old.
    pub(super) fn sends_back_misdated(&mut self, turn: &mut Turn, me: &Replica, batch: Reference) -> bool {
        let is_sure = me.is_awake()
            && turn.carrier.knows_date()
            && !turn.is_backlogged()
            && !turn.is_any_jam_on()
            && !me.is_market_on(turn.now);
        let is_misdated = |it: &Batch, turn: &mut Turn| {
            let is_far_out = turn.date().abs_diff(it.stamp.time()) > STAMP_ERROR_MAX;
            me.core.wants_new_stamp(it.stamp, &turn.context())
                || is_sure && is_far_out && !it.has_two_phases() && !it.is_from_market()
        };
        if let Some(Rumour { submission: Some((submission, clerk)), was_sent_back, .. }) =
            self.hearsay.rumours.get_mut(&batch)
            && is_misdated(&submission.batch, turn)
            && !core::mem::replace(was_sent_back, true)
        {
            turn.send(*clerk, Urgency::Payment, &Message::Misdated { batch, stamp: Stamp::at(turn.date()) });
            return true;
        }
        false
    }

    pub fn hear_call(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        submission: Submission,
        clerk: Address,
    ) -> Events {
        self.hearsay.note_call(turn.now, submission.batch.reference());
        self.hear_batch(turn, me, submission, clerk).unwrap_or_default()
    }

    pub fn hear_seal(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        from: Option<Seat>,
        batch: Reference,
        tally: Tally,
    ) -> Events {
        self.guests.forget(batch);
        self.gathering.stand_down(batch);
        tally.votes.keys().for_each(|&voter| me.note_life(turn.now, voter));
        let rumour = self.hearsay.rumour(turn.now, batch);
        if tally.votes.len() < QUORUM {
            (rumour.ask_at, rumour.fruitless) = (None, Some(tally));
        } else if let Some((submission, _)) = &rumour.submission {
            let certificate = Certificate { batch: submission.batch.clone(), tally };
            (rumour.ask_at, rumour.fruitless) =
                (None, certificate.backed().next().is_none().then(|| certificate.tally.clone()));
            return vec![Event::Sealed(certificate.into())];
        } else {
            rumour.tally = Some(tally);
            self.hearsay.note_tour(turn, batch, from.into_iter().collect());
        }
        Vec::new()
    }

    pub fn ask_for_the_missed(&mut self, turn: &mut Turn, me: &Replica) {
        let is_due = |rumour: &Rumour| rumour.ask_at.is_some_and(|at| at <= turn.now);
        let due: Vec<_> = self
            .hearsay
            .rumours
            .iter()
            .filter(|(_, it)| is_due(it))
            .map(|(batch, it)| (*batch, it.involved))
            .collect();
        for (batch, involved) in due {
            // In a dry ward the tour is most likely still waiting somewhere.
            let heard_at = self.hearsay.rumour(turn.now, batch).at;
            if me.is_ward_dry(turn) && turn.now < heard_at + DRY_PATIENCE {
                self.hearsay.rumour(turn.now, batch).ask_at = Some(heard_at + DRY_PATIENCE);
                continue;
            }
            let peer = me
                .cheapest_peer(turn, involved.others().with(me.seat))
                .filter(|&peer| me.topology.is_in_earshot(me.seat, peer));
            let anyone = me.cheapest_peer(turn, Seats::default());
            let held = self.gathering.held(batch);
            let rumour = self.hearsay.rumour(turn.now, batch);
            let peer = peer.filter(|_| rumour.asks == 0).or(anyone);
            let holders =
                if rumour.asks == 0 && rumour.submission.is_none() { involved } else { Seats::default() };
            rumour.asks += 1;
            rumour.ask_at =
                (rumour.asks < ASKS_MAX).then(|| turn.after_about(PATIENCE.after(2 * rumour.asks - 1)));
            let want = if rumour.submission.is_some() { Want::Seal(batch) } else { Want::Batch(batch, held) };
            // A ward that is short of airtime has better uses for it. What is needed will be asked for then.
            if let Some(peer) = peer.filter(|_| turn.carrier.reserve() > Duration::from_secs(1)) {
                me.want_of(turn, peer, want, holders);
            }
        }
    }
}
