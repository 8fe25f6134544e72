//! How a text keeps its identity through restarts, restores and blank handsets.
//!
//! A disk that is put back forks the history of a conversation, so a position alone does not name a text.
//! A life never forks, so the life that wrote a text and its position together do.

use alloc::vec::Vec;

use harrow_base::{Dice, Time};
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

/// Stands last in [`Reached`] while the recipient cannot tell which of the texts that it has stored was written last.
const UNKNOWN: Run = Run { life: Life(1), end: 0 };

/// Stands for [`UNKNOWN`] after a text that [may be passed](Order::MayBePassed).
const MAY_BE_PASSED: Run = Run { life: Life(2), end: 0 };

impl Run {
    fn is_doubt(&self) -> bool {
        self.end == 0
    }
}

/// When a new text was written, as far as its recipient can prove.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// After all that have been stored.
    Latest,
    /// Before one that has been stored.
    Overtaken,
    /// On another history of the sender's disk than the latest, and nothing links the two.
    Unknown,
    /// By the running life, and so after all that ended lives wrote. But it waited, and a second handset may have written since.
    MayBePassed,
}

/// How many runs a lineage names on each side of the first unacknowledged text. Each costs 5 bytes of a
/// proof. Those behind it matter only to a recipient that has lost its disk.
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
        let mut earlier: Vec<Run> = Vec::new();
        for (author, end) in authors.take_while(|&author| author != life).zip(1..) {
            match earlier.last_mut() {
                Some(run) if run.life == author => run.end = end,
                _ => earlier.push(Run { life: author, end }),
            }
        }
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

    fn holds(&self, other: Run) -> bool {
        self.runs().any(|run| run.life == other.life && other.end <= run.end)
    }

    fn runs(&self) -> impl Iterator<Item = Run> {
        let open = self.complete.then_some(Run { life: self.life, end: u64::MAX });
        self.earlier.iter().copied().chain(open)
    }
}

/// For each life of a sender, the position below which all that it wrote has been stored at some time. The life
/// that wrote the latest text comes last. None is ever forgotten, since a backup of any age may come back.
/// It is saved together with the inbox, so the two are put back together.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reached(Vec<Run>);

impl Reached {
    /// The run that the latest text ends.
    pub fn latest(&self) -> Option<&Run> {
        self.0.last()
    }

    /// Notes that every text of `lineage` below `next` has been stored, and the `order` of the last.
    pub fn note(&mut self, lineage: &Lineage, next: u64, order: Order) {
        self.0.retain(|run| !run.is_doubt());
        // A life that has not advanced keeps its place, ahead of those that followed it on another fork of the sender's disk.
        let mut has_advanced = false;
        for run in lineage.runs() {
            let place = self.0.iter().rposition(|known| known.life == run.life);
            has_advanced |= place.is_none_or(|place| self.0[place].end < run.end.min(next));
            if has_advanced {
                let known_end = place.map_or(0, |place| self.0.remove(place).end);
                self.0.push(Run { life: run.life, end: run.end.min(next).max(known_end) });
            }
            if next <= run.end {
                break;
            }
        }
        match order {
            Order::Unknown => self.0.push(UNKNOWN),
            Order::MayBePassed => self.0.push(MAY_BE_PASSED),
            Order::Latest | Order::Overtaken => {}
        }
    }

    /// Notes that the text which came last may not be the latest. The next from a running life will be.
    pub fn doubt_latest(&mut self) {
        self.0.retain(|run| !run.is_doubt());
        self.0.push(UNKNOWN);
    }

    /// Places the new text at `position`. It is overtaken if a stored text follows it in this lineage, or in one that gave
    /// it up, or if its life was heard from before that of the latest, unless that `is_repeat`. It is the latest if its life is
    /// still running, or follows that of the latest.
    pub fn order(&self, lineage: &Lineage, position: u64, is_repeat: impl Fn(Origin) -> bool) -> Order {
        let mut runs = lineage.runs().skip_while(|run| run.end <= position);
        let latest = self.0.iter().rfind(|&&run| run != MAY_BE_PASSED);
        let (Some(&latest), Some(author)) = (latest, runs.next()) else { return Order::Latest };
        if self.knows(author.life.overtaken()) || runs.any(|later| self.knows(later.life)) {
            Order::Overtaken
        } else if author.life == lineage.life || !self.has_forked_from(lineage) {
            Order::Latest
        } else if self.knows(author.life)
            && latest != UNKNOWN
            && !lineage.holds(latest)
            && !is_repeat(Origin { author: latest.life, position: latest.end.saturating_sub(1) })
        {
            Order::Overtaken
        } else {
            Order::Unknown
        }
    }

    /// Whether the latest text comes from outside this lineage, or may.
    pub fn has_forked_from(&self, lineage: &Lineage) -> bool {
        self.latest().is_some_and(|&latest| !lineage.holds(latest))
    }

    /// The texts that have been stored at some time, and that `lineage` does not hold. It may name more.
    pub fn outside(&self, lineage: &Lineage) -> impl Iterator<Item = Origin> {
        self.0.iter().flat_map(|known| {
            let held = lineage.runs().find(|run| run.life == known.life).map_or(0, |run| run.end);
            (held..known.end).map(|position| Origin { author: known.life, position })
        })
    }

    fn knows(&self, life: Life) -> bool {
        self.0.iter().any(|known| known.life == life)
    }

    /// The pairs of lives that only their dates can order: each record lacks one, and no life of both stands between them.
    pub fn unlinked_with(&self, other: &Self) -> Vec<[Life; 2]> {
        let [own, others] = [(self, other), (other, self)]
            .map(|(one, other)| Vec::from_iter(one.0.split(|run| !run.is_doubt() && other.knows(run.life))));
        let pairs = own.into_iter().zip(others).flat_map(|(own, others)| {
            own.iter().flat_map(move |one| others.iter().map(|other| [one.life, other.life]))
        });
        pairs.collect()
    }

    /// The lives that this record has next after one of which `other` has more. That one may have gone on beside them.
    pub fn overlapped_by(&self, other: &Self) -> impl Iterator<Item = Life> {
        let has_more = |run: Run| other.0.iter().any(|it| it.life == run.life && run.end < it.end);
        self.0.windows(2).filter(move |it| has_more(it[0]) && !other.knows(it[1].life)).map(|it| it[1].life)
    }

    /// Where a text stands in the order of writing, if it has been stored at some time.
    pub fn rank(&self, Origin { author, position }: Origin) -> Option<(usize, u64)> {
        Some((self.0.iter().position(|run| run.life == author && position < run.end)?, position))
    }

    /// Notes all that `other` has stored, too. Each of its lives that is news stays after those before it, and is taken to
    /// be the latest unless the `dates`, which are [these](crate::store::DATES), put it before one of this record's.
    pub fn add(&mut self, other: &Self, dates: impl Fn(Life) -> Option<Option<Time>>) {
        let is_in_doubt = self.latest().into_iter().chain(other.latest()).any(Run::is_doubt);
        let mut first = 0;
        for (index, &run) in other.0.iter().enumerate() {
            if let Some(place) = self.0.iter().position(|known| known.life == run.life) {
                first = first.max(place + 1);
                if run.end <= self.0[place].end {
                    continue;
                }
                self.0.remove(place);
                first -= 1;
            }
            // A life that is known only from a lineage goes with the next.
            let date = other.0[index..].iter().find_map(|it| dates(it.life));
            let is_later = |known: &Run| match (date, dates(known.life)) {
                (Some(Some(date)), Some(Some(known))) => date < known,
                (date, known) => date.is_none() && known.is_some(),
            };
            first += self.0[first..].iter().take_while(|known| !is_later(known)).count();
            self.0.insert(first, run);
            first += 1;
        }
        if is_in_doubt {
            self.doubt_latest();
        }
    }

    /// Notes a text that is in the inbox. If that is news, it is taken to be the latest.
    pub fn add_text(&mut self, Origin { author, position }: Origin) {
        self.add(&Self([Run { life: author, end: position + 1 }].into()), |_| None);
    }

    /// The first position of `lineage`, from `next` on, whose text is not known to have been stored.
    pub fn first_new(&self, lineage: &Lineage, mut next: u64) -> u64 {
        while let Some(run) = lineage.run_at(next)
            && let Some(known) = self.0.iter().find(|known| known.life == run.life && next < known.end)
        {
            next = known.end.min(run.end);
        }
        next
    }
}
