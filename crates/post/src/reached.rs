//! What a recipient remembers of the texts that it has stored from one sender, and the rule that orders the next.

use alloc::vec::Vec;
use core::cmp::Ordering;

use harrow_charter::Tenure;
use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::lineage::{Life, Lineage, Origin, Run, Standing};

/// Why a text cannot be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Refusal {
    /// A later text has been stored.
    Overtaken,
    /// A text of a later tenure has been stored, and none in the last so many seconds.
    Outranked { stored_s_ago: u32 },
    /// Texts of this later tenure have been stored, so the sender's handset has been replaced.
    Replaced(Tenure),
    /// The recipient cannot tell. It asks whether the text follows its latest, if that would settle it. If not, only the
    /// sender's member can.
    Unordered(Option<Latest>),
}

/// The recipient's latest text from this sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Latest {
    /// The run that it ends.
    pub run: Run,
    /// At least, by the recipient's own timer.
    pub stored_s_ago: u32,
}

/// The text whose turn has come, with all that its sender has said of it.
pub struct Candidate<'a> {
    pub lineage: &'a Lineage,
    pub standing: &'a Standing,
    pub position: u64,
    /// The text that its sender, when asked, has said that it follows.
    pub follows: Option<Run>,
}

/// It is saved together with the inbox, so the two are put back together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reached {
    /// For each life of the sender, the position below which all that it wrote has been stored at some time. The life
    /// that wrote the latest text comes last. None is ever forgotten, since a backup of any age may come back.
    runs: Vec<Run>,
    /// None of those texts is of a higher tenure.
    highest: Tenure,
    /// The recipient's own tenure when it stored the latest. Under any other, a lost disk may have stored more.
    stored_under: Tenure,
    /// One of them is surely of this tenure. One that has none does not count, and one with a key counts in [`Keys`].
    surely: Tenure,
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

    /// Why a new text cannot follow those that have been stored, if it cannot. It is overtaken only on proof of a later one,
    /// and stored only on proof that there is none.
    pub fn refusal(&self, keys: &Keys, text: &Candidate, stored_s_ago: u32) -> Option<Refusal> {
        let Candidate { lineage, standing, position, follows } = *text;
        let mut runs = lineage.runs().skip_while(|run| run.end <= position);
        let (author, tenure) = (runs.next()?.life, standing.tenure_at(position));
        if standing.tenure < self.highest {
            return Some(Refusal::Replaced(self.highest));
        } else if self.end_of(author.overtaken()) > 0 || runs.any(|later| self.end_of(later.life) > 0) {
            return Some(Refusal::Overtaken);
        }
        let latest = self.latest()?;
        if tenure.is_some_and(|it| it < self.highest && (it < self.surely || keys.outrank(it))) {
            // If it is written behind the latest, that one was confirmed on another copy of its disk.
            return Some(if lineage.holds(latest) {
                Refusal::Unordered(None)
            } else {
                Refusal::Outranked { stored_s_ago }
            });
        }
        // A handset that was taking over came after the member's first, but may have come before any other.
        let outranks = tenure.map_or(self.highest.takeover == 0, |it| it > self.highest);
        let is_later = lineage.holds(latest)
            || outranks
            || position >= standing.fresh_from && tenure == Some(self.highest)
            || follows == Some(latest)
            || self.has_only_repeats_beside(lineage, keys);
        (!is_later).then_some(Refusal::Unordered(Some(Latest { run: latest, stored_s_ago })))
    }

    /// Whether all that has been stored since a text of `lineage` came from blank handsets, and repeats its requests.
    fn has_only_repeats_beside(&self, lineage: &Lineage, keys: &Keys) -> bool {
        let is_own = |it: &Origin| {
            [it.author, it.author.overtaken()]
                .into_iter()
                .any(|life| lineage.holds(Run { life, end: it.position + 1 }))
        };
        let is_repeat = |author, position| keys.tries_of(Origin { author, position }).iter().any(is_own);
        let mut others = self.runs.iter().rev().take_while(|&&run| !lineage.holds(run));
        others.all(|run| (0..run.end).all(|position| is_repeat(run.life, position)))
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

    pub fn note_surely(&mut self, tenure: Tenure) {
        self.surely = self.surely.max(tenure);
    }

    /// Notes a text that is in the inbox. If that is news, it is taken to be the latest.
    pub fn note_text(&mut self, Origin { author, position }: Origin, tenure: Tenure) {
        self.highest = self.highest.max(tenure);
        if self.end_of(author) <= position {
            self.put_last(Run { life: author, end: position + 1 });
        }
    }

    /// Whether its latest text is later than the other record's, if the two show that.
    pub fn is_later_than(&self, other: &Self) -> Option<bool> {
        let knows =
            |one: &Self, other: &Self| other.latest().is_none_or(|run| one.end_of(run.life) >= run.end);
        let by_texts = knows(self, other).cmp(&knows(other, self));
        Some(by_texts.then(self.highest.cmp(&other.highest))).filter(|it| it.is_ne()).map(Ordering::is_gt)
    }

    /// Notes all that a later disk has stored, too.
    pub fn note_later(&mut self, later: &Self) {
        later.runs.iter().for_each(|&run| self.put_last(run));
        (self.highest, self.stored_under) = (self.highest.max(later.highest), later.stored_under);
        self.note_surely(later.surely);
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
