//! When a ward makes a checkpoint. The seats take turns to draft one, and each of the others does the same sums and signs
//! if they come out alike. If they do not, the logs differ, and are compared before the next seat tries.

use harrow_base::Time;
use harrow_charter::{Address, Urgency};

use super::AntiEntropy;
use crate::message::{Asker, Draft, Message, Route, Try};
use crate::papers::{Checkpoint, ClosedBooks, Record};
use crate::parameters::checkpoints::*;
use crate::parameters::queries::DEFERRAL_MAX;
use crate::turn::Turn;
use crate::witness::replica::Replica;

#[derive(Default)]
pub struct Checkpointer {
    pub due: Time,
    /// The number of its next try. The first few are counted for the whole ward, and the rest for this seat.
    tries: u16,
    /// Since when it has let its turns pass for a jam.
    deferred_since: Option<Time>,
    /// The hash of the last checkpoint that the witness copied and could not go on from, and its charter's edition then.
    pub turned_down: Option<([u8; 32], u32)>,
    /// Neither that nor the witness's own follows the other, which takes three faulty seats. The next will follow both.
    pub is_forked: bool,
}

impl Checkpointer {
    pub fn note_try(&mut self, attempt: Try) {
        self.tries = self.tries.max(attempt.number.min(UNANIMOUS_TRIES) + 1);
    }

    pub fn note_checkpoint(&mut self) {
        (self.tries, self.is_forked) = (0, false);
    }
}

impl AntiEntropy {
    pub(super) fn schedule_checkpoint(&mut self, turn: &Turn, me: &Replica) {
        self.checkpointer.due = me.next_turn(turn, SEAT_GAP);
    }

    pub(super) fn tend_checkpoint(&mut self, turn: &mut Turn, me: &mut Replica) {
        if turn.now < self.checkpointer.due {
            return;
        }
        self.schedule_checkpoint(turn, me);
        // Logs differ while records queue, so most tries fail. One that succeeds without a lagging seat has that copy all
        // the totals, which takes hours of the ward's airtime.
        let deferred_since = &mut self.checkpointer.deferred_since;
        *deferred_since = deferred_since.or(Some(turn.now)).filter(|_| turn.is_any_jam_on());
        if deferred_since.is_none_or(|since| turn.now.since(since) >= DEFERRAL_MAX)
            && me.is_awake()
            && !me.is_market_on(turn.now)
            && let Some(checkpoint) = self.draft_checkpoint(turn, me)
        {
            let attempt = Try { number: self.checkpointer.tries, is_urgent: false };
            self.checkpointer.deferred_since = None;
            self.checkpointer.tries = attempt.number.wrapping_add(1);
            let route = Route::new(Asker(me.address_of(me.seat)), attempt);
            self.begin_draft(turn, me, Draft::Checkpoint(checkpoint), route);
        }
    }

    /// `None` unless one is worth its airtime now.
    fn draft_checkpoint(&self, turn: &Turn, me: &Replica) -> Option<Checkpoint> {
        let (books, mut tail) = (me.core.books(), me.core.books().tail());
        let is_young = |record: &&Record| matches!(record, Record::Certificate(it) if turn.date().abs_diff(it.batch.stamp.time()) < SETTLING);
        tail.truncate(tail.iter().position(is_young).unwrap_or(tail.len()));
        let is_busy = turn.carrier.scarcity() >= SCARCITY_MAX || turn.is_any_jam_on();
        let is_pressing = self.checkpointer.is_forked || books.checkpoint().is_some_and(Checkpoint::is_dated);
        let is_worth = |records: &[&Record]| {
            let is_old =
                |it: &&Record| matches!(it, Record::Certificate(it) if it.batch.stamp < books.horizon());
            records.len() >= RECORDS_MIN << u8::from(is_busy)
                || !is_busy && records.iter().any(|it| is_pressing || is_old(it))
        };
        let totals = is_worth(&tail).then(|| books.totals().after(&tail))?;
        tail.retain(|it| totals.cover(it));
        is_worth(&tail).then(|| ClosedBooks::unsigned(me.ward, totals).checkpoint)
    }

    /// A draft has five signatures, and has been to every seat that it was for.
    pub(super) fn finish_checkpoint(
        &mut self,
        turn: &mut Turn,
        me: &mut Replica,
        checkpoint: Checkpoint,
        route: Route,
    ) {
        let doubtful = me.doubtful_seats(turn);
        let differs = |seat| !checkpoint.endorsement.signers.contains(seat) && !doubtful.contains(seat);
        if route.attempt.number >= UNANIMOUS_TRIES || !route.visited.iter().any(differs) {
            let closed = Message::Closed { ward: me.ward, checkpoint: Some(checkpoint.clone()) };
            turn.send(Address::Seats(me.ward), Urgency::Payment, &closed);
            self.hear_checkpoint(turn, me, me.seat, Some(checkpoint));
        }
    }
}
