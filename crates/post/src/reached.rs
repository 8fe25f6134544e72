//! What a recipient remembers of the texts that it has stored from one sender, and the rule that orders the next.

use alloc::vec::Vec;

use harrow_charter::Tenure;
use serde::{Deserialize, Serialize};

use crate::lineage::{Life, Lineage, Origin, Run, Standing};

/// Why a text cannot be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Refusal {
    /// A later text has been stored.
    Overtaken,
    /// Texts of this later tenure have been stored, so the sender's handset has been replaced.
    Replaced(Tenure),
    /// Two disks have written, and no tenure orders them. Only their member knows which did so last.
    Forked,
}

/// It is saved together with the inbox, so the two are put back together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reached {
    /// For each life of the sender, the position below which all that it wrote has been stored at some time. The life
    /// that wrote the latest text comes last. None is ever forgotten, since a backup of any age may come back.
    runs: Vec<Run>,
    /// The highest tenure of any of those texts.
    highest: Tenure,
    /// The recipient's own tenure when it stored the latest. Under any other, a lost disk may have stored more.
    stored_under: Tenure,
}

impl Reached {
    /// The run that the latest text ends.
    pub fn latest(&self) -> Option<Run> {
        self.runs.last().copied()
    }

    pub fn highest(&self) -> Tenure {
        self.highest
    }

    pub fn stored_under(&self) -> Tenure {
        self.stored_under
    }

    /// Why the new text at `position` cannot follow those that have been stored, if it cannot.
    pub fn refusal(&self, lineage: &Lineage, standing: &Standing, position: u64) -> Option<Refusal> {
        let mut runs = lineage.runs().skip_while(|run| run.end <= position);
        let (author, tenure) = (runs.next()?.life, standing.tenure_at(position));
        let has_forked = self.latest().is_some_and(|latest| !lineage.holds(latest));
        // A handset that was taking over came after the member's first, but may have come before any other.
        let is_level = tenure.map_or(self.highest.takeover > 0, |it| it == self.highest);
        if standing.tenure < self.highest {
            Some(Refusal::Replaced(self.highest))
        } else if tenure.is_some_and(|it| it < self.highest)
            || self.end_of(author.overtaken()) > 0
            || runs.any(|later| self.end_of(later.life) > 0)
        {
            Some(Refusal::Overtaken)
        } else if is_level && has_forked && position < standing.fresh_from {
            Some(Refusal::Forked)
        } else {
            None
        }
    }

    /// Notes that the text at `position` is the latest, and so that all before it in `lineage` have been stored.
    pub fn note(&mut self, lineage: &Lineage, position: u64, tenure: Tenure, own: Option<Tenure>) {
        assert!(tenure >= self.highest, "a text of a replaced handset is refused");
        for run in lineage.runs() {
            self.put_last(Run { end: run.end.min(position + 1), ..run });
            if position < run.end {
                break;
            }
        }
        (self.highest, self.stored_under) = (tenure, own.unwrap_or(self.stored_under));
    }

    /// Notes a text that is in the inbox. If that is news, it is taken to be the latest.
    pub fn note_text(&mut self, Origin { author, position }: Origin, tenure: Tenure) {
        self.highest = self.highest.max(tenure);
        if self.end_of(author) <= position {
            self.put_last(Run { life: author, end: position + 1 });
        }
    }

    /// Notes all that a later disk has stored, too.
    pub fn note_later(&mut self, later: &Self) {
        later.runs.iter().for_each(|&run| self.put_last(run));
        (self.highest, self.stored_under) = (self.highest.max(later.highest), later.stored_under);
    }

    /// The first position of `lineage`, from `next` on, whose text is not known to have been stored.
    pub fn first_new(&self, lineage: &Lineage, mut next: u64) -> u64 {
        while let Some(run) = lineage.run_at(next).filter(|run| next < self.end_of(run.life)) {
            next = self.end_of(run.life).min(run.end);
        }
        next
    }

    fn end_of(&self, life: Life) -> u64 {
        self.runs.iter().rfind(|known| known.life == life).map_or(0, |known| known.end)
    }

    fn put_last(&mut self, run: Run) {
        let place = self.runs.iter().rposition(|known| known.life == run.life);
        let known_end = place.map_or(0, |place| self.runs.remove(place).end);
        self.runs.push(Run { end: run.end.max(known_end), ..run });
    }
}
