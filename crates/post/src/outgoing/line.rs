//! Which texts go next. A recipient knows a text by its life and position, so the waiting texts of an added backup cannot
//! join the outbox. They go as their own disk would have sent them, one life's run at a time, each at its place in the list.
//! Such a run, or the outbox as far as the next one, is a *line*. A life of the conversation speaks for one line only.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::iter;

use harrow_base::Time;
use harrow_base::disk::Writes;

use super::Outgoing;
use crate::lineage::{Life, Origin, Run, runs_of};
use crate::store::{ACKED, IdempotencyKey, KEYS_SENT, OUTBOX, SET_ASIDE, UNSENT, Unsent, Written};
use crate::{Effects, Folder, Notice};

/// How the texts at the head of the line have ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Stored,
    GivenUp,
}

impl Outgoing {
    /// The backup's run that is being sent, unless it is the outbox's turn.
    pub(super) fn detour(&self) -> Option<&Unsent> {
        self.unsent.first().filter(|run| run.before <= self.acked)
    }

    /// The position of the line's first waiting text.
    pub(super) fn head(&self) -> u64 {
        self.detour().map_or(self.acked, |run| run.first)
    }

    pub(super) fn line_end(&self) -> u64 {
        self.detour().map_or(self.unsent.first().map_or(self.written(), |next| next.before), Unsent::end)
    }

    /// A waiting text of the line, with its key.
    pub(super) fn in_line(&self, position: u64) -> Option<(&Written, Option<IdempotencyKey>)> {
        let place = position.checked_sub(self.head()).filter(|_| position < self.line_end())?;
        if let Some(run) = self.detour() {
            return run.texts.get(place as usize).map(|(written, key)| (written, *key));
        }
        let written = &self.outbox[position as usize];
        Some((written, self.keys.get(&Origin { author: written.life, position }).copied()))
    }

    pub(super) fn head_origin(&self) -> Option<Origin> {
        self.in_line(self.head()).map(|(written, _)| Origin { author: written.life, position: self.head() })
    }

    /// The author of each position, as the line's lineage gives it. No text may pass for stored unless it is known to be.
    pub(super) fn authors(&self) -> Vec<Life> {
        let Some(run) = self.detour() else { return self.outbox.iter().map(Written::author).collect() };
        let aside = self.aside.iter().map(|(at, it)| (*at, &it.written));
        let ended = (0..self.acked).zip(&self.outbox).chain(aside).filter(|(_, it)| !it.is_lost());
        let delivered = BTreeSet::from_iter(ended.map(|(at, it)| (it.author(), at)));
        let mut authors = Vec::new();
        for &Run { life, end } in run.earlier.iter().chain([&Run { life: run.life(), end: run.first }]) {
            let is_sure = |at| at < run.acked || delivered.contains(&(life, at));
            authors.extend(
                (authors.len() as u64..end).map(|at| if is_sure(at) { life } else { life.overtaken() }),
            );
        }
        authors.resize(run.end() as usize, run.life());
        authors
    }

    /// Whether the line is a backup's run, and the text that its life wrote before it never went.
    pub(super) fn is_behind_a_gap(&self) -> bool {
        self.detour()
            .is_some_and(|run| self.authors()[..run.first as usize].last() == Some(&run.life().overtaken()))
    }

    /// Every waiting text, in the order in which they go.
    pub(super) fn waiting(&self) -> impl Iterator<Item = (Origin, &Written)> {
        let ends = self.unsent.iter().map(|run| (run.before, Some(run))).chain([(self.written(), None)]);
        let mut next = self.acked;
        let texts = ends.flat_map(move |(end, run)| {
            let own = core::mem::replace(&mut next, end.max(self.acked))..end;
            let added = run.into_iter().flat_map(|run| iter::zip(run.first.., &run.texts));
            own.map(|at| (at, &self.outbox[at as usize])).chain(added.map(|(at, (it, _))| (at, it)))
        });
        texts.map(|(position, it)| (Origin { author: it.life, position }, it))
    }

    /// Ends the line's texts before `position`. If another line is next, this life is spent.
    pub(super) fn advance(&mut self, position: u64, end: End, effects: &mut Effects) {
        assert!(self.head() < position && position <= self.line_end(), "only waiting texts can end");
        let line = self.detour().map(Unsent::life);
        if line.is_some() {
            self.advance_detour(position, end, effects);
        } else {
            for at in core::mem::replace(&mut self.acked, position)..position {
                let written = &mut self.outbox[at as usize];
                if end == End::GivenUp {
                    written.is_overtaken = true;
                    OUTBOX.put(&mut effects.writes, &(self.pair, at), written);
                } else if !written.is_lost() {
                    effects.notices.push(Notice::Acked(written.request));
                }
            }
            ACKED.put(&mut effects.writes, &self.pair, &position);
        }
        self.is_spent |= end == End::GivenUp || self.detour().map(Unsent::life) != line;
    }

    /// Has every text wait again that is not known to be from before this `date`, as far back as all still have their words.
    /// One with no date is known to be so only by a later one. Says whether any had been acknowledged. A new life must then begin.
    pub fn take_back_acks(
        &mut self,
        now: Time,
        today: Option<Time>,
        date: Time,
        writes: &mut Writes,
    ) -> bool {
        let is_earlier = |&at: &u64| {
            let it = &self.outbox[at as usize];
            let by_timer = today.filter(|_| at >= self.written_from).map(|today| today - now.since(it.at));
            it.date.or(by_timer).is_some_and(|written| written < date)
        };
        let may_go_again = |&at: &u64| {
            let it = &self.outbox[at as usize];
            it.folder != Folder::Deleted && !it.is_overtaken
        };
        let since = (0..self.written()).rfind(is_earlier).map_or(0, |at| at + 1);
        let Some(first) = (since..self.acked).rev().take_while(may_go_again).last() else { return false };
        tracing::info!(pair = ?self.pair, first, "texts go again, since a replaced handset may have taken them");
        // The second copy of the waiting texts takes up only what is written.
        for at in first.saturating_sub(1)..core::mem::replace(&mut self.acked, first) {
            let written = &self.outbox[at as usize];
            OUTBOX.put(writes, &(self.pair, at), written);
            let origin = Origin { author: written.life, position: at };
            self.keys.get(&origin).inspect(|key| KEYS_SENT.put(writes, &(self.pair, origin), key));
        }
        ACKED.put(writes, &self.pair, &first);
        true
    }

    fn advance_detour(&mut self, position: u64, end: End, effects: &mut Effects) {
        let earlier = runs_of(self.authors().into_iter().take(position as usize));
        let run = &mut self.unsent[0];
        (run.earlier, run.acked) = (earlier, position);
        let (author, ended) = (run.life(), core::mem::replace(&mut run.first, position)..position);
        run.texts.drain(..(ended.end - ended.start) as usize);
        if run.texts.is_empty() {
            UNSENT.remove(&mut effects.writes, &(self.pair, author));
            self.unsent.remove(0);
        } else {
            UNSENT.put(&mut effects.writes, &(self.pair, author), run);
        }
        for (position, aside) in self.aside.iter_mut().filter(|_| end == End::Stored) {
            if aside.written.life == author && ended.contains(position) {
                aside.written.is_overtaken = false;
                SET_ASIDE.put(
                    &mut effects.writes,
                    &(self.pair, Origin { author, position: *position }),
                    aside,
                );
                effects.notices.push(Notice::Acked(aside.written.request));
            }
        }
    }

    /// Gives up the line's texts that the head's life wrote. A lineage cannot say that a life's text was passed over and its
    /// next one stored.
    pub(super) fn give_up_run(&mut self, effects: &mut Effects) {
        let Some(Origin { author, position }) = self.head_origin() else { return };
        tracing::info!(pair = ?self.pair, position, "texts are given up");
        let is_of_run = |at: &u64| self.in_line(*at).is_some_and(|(it, _)| it.life == author);
        let count = (position..).take_while(is_of_run).count() as u64;
        self.advance(position + count, End::GivenUp, effects);
    }

    /// Changes the waiting texts of the outbox from `first` on, and of the backups' runs that are `chosen`.
    pub(super) fn restamp(
        &mut self,
        first: u64,
        chosen: impl Fn(&Unsent) -> bool,
        stamp: impl Fn(&mut Written) -> bool,
        writes: &mut Writes,
    ) {
        for (position, written) in (0..).zip(&mut self.outbox).skip(first.max(self.acked) as usize) {
            if stamp(written) {
                OUTBOX.put(writes, &(self.pair, position), written);
            }
        }
        for run in self.unsent.iter_mut().filter(|run| chosen(run)) {
            run.texts.iter_mut().for_each(|(written, _)| _ = stamp(written));
            UNSENT.put(writes, &(self.pair, run.life()), run);
        }
    }
}
