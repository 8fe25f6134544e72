//! How a text keeps its identity through restarts, restores and blank handsets.
//!
//! A disk that is put back forks the history of a conversation, so a position alone does not name a text.
//! A life never forks, so the life that wrote a text and its position together do.

use alloc::vec::Vec;

use harrow_base::Dice;
use harrow_charter::Tenure;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// One run of a handset, from a start to the next loss of power.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Life(pub u32);

impl Life {
    /// The first life of every handset, which its peers therefore need not be told.
    pub const FOUNDING: Self = Self(0);

    pub fn draw(dice: &mut Dice) -> Self {
        Self(dice.random_range(1..=u32::MAX))
    }

    /// What a lineage gives as the author of this life's overtaken texts. The recipient passes over those without
    /// storing them, so it must remember them apart from those that it did store.
    pub fn overtaken(self) -> Self {
        Self(!self.0)
    }
}

/// What names a text in a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    pub author: Life,
    pub position: u64,
}

/// The texts that one life wrote in a conversation: those from the previous run's end to this one's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub life: Life,
    pub end: u64,
}

/// The runs of an outbox whose texts had these authors.
pub fn runs_of(authors: impl Iterator<Item = Life>) -> Vec<Run> {
    let mut runs: Vec<Run> = Vec::new();
    for (author, end) in authors.zip(1..) {
        match runs.last_mut() {
            Some(run) if run.life == author => run.end = end,
            _ => runs.push(Run { life: author, end }),
        }
    }
    runs
}

/// How many runs a lineage names on each side of the first unacknowledged text. Each costs 5 bytes of a
/// proof. A recipient that needs more asks for it.
pub const RUNS_EACH_WAY_MAX: usize = 16;

/// Which life wrote which of the texts in a sender's outbox.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Lineage {
    /// The life that is speaking.
    pub life: Life,
    pub earlier: Vec<Run>,
    /// Whether `life` wrote everything after the last run. If not, the list was cut short.
    pub complete: bool,
}

impl Lineage {
    pub const FOUNDING: Self = Self { life: Life::FOUNDING, earlier: Vec::new(), complete: true };

    /// The lineage of an outbox whose texts had these `authors`, and whose first `acked` are acknowledged.
    pub fn of(life: Life, authors: impl Iterator<Item = Life>, acked: u64) -> Self {
        let mut earlier = runs_of(authors.take_while(|&author| author != life));
        let behind = earlier.partition_point(|run| run.end <= acked);
        let complete = earlier.len() - behind <= RUNS_EACH_WAY_MAX;
        earlier.truncate(behind + RUNS_EACH_WAY_MAX);
        earlier.drain(..behind.saturating_sub(RUNS_EACH_WAY_MAX));
        Self { life, earlier, complete }
    }

    /// The run that holds this position, unless the list was cut short before it.
    pub fn run_at(&self, position: u64) -> Option<Run> {
        self.runs().find(|run| position < run.end)
    }

    pub fn holds(&self, other: Run) -> bool {
        self.runs().any(|run| run.life == other.life && other.end <= run.end)
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        let open = self.complete.then_some(Run { life: self.life, end: u64::MAX });
        self.earlier.iter().copied().chain(open)
    }
}

/// What a proof says of when its sender's unacknowledged texts were written. It holds for the whole of a life.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Standing {
    /// That of the life which is speaking.
    pub tenure: Tenure,
    /// The texts of other tenures come first. Each entry has the end of a run of them. A run has no tenure if its life
    /// ended while the handset was taking over.
    pub earlier: Vec<(u64, Option<Tenure>)>,
    /// The texts from here on were written, or confirmed by their member, since the handset started.
    pub fresh_from: u64,
}

impl Standing {
    pub fn tenure_at(&self, position: u64) -> Option<Tenure> {
        self.earlier.iter().find(|(end, _)| position < *end).map_or(Some(self.tenure), |(_, tenure)| *tenure)
    }

    /// A text with no tenure was written before the next that has one.
    pub fn tenure_at_most(&self, position: u64) -> Tenure {
        let mut from_there = self.earlier.iter().filter(|(end, _)| position < *end);
        from_there.find_map(|(_, tenure)| *tenure).unwrap_or(self.tenure)
    }
}
