//! Every order in which a node can commit, write its mark and speak, while the power is cut between any two of those, its
//! memory is blanked, and its card is copied and put back. A card that drops a confirmed write is such a copy.
//!
//! The node is as much of a witness as the rule needs. It makes promises only while it is awake, it wakes by learning from
//! others all that it has let out, and it says in a run table that it has.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use harrow_base::Start;
use harrow_base::disk::{Disk, Table, Writes};
use harrow_ledger::continuity::{self, DiskMark, RunTable, Verdict, run_table};

const PROMISES: Table<u8, ()> = Table::new(0x01);
const AWAKE: Table<(), ()> = run_table(RunTable::AwakeSeats);
const COMMITS_MAX: u8 = 6;

/// A [`Disk`] that can be hashed.
type Card = BTreeMap<Vec<u8>, Vec<u8>>;

fn disk(card: &Card) -> Disk {
    card.iter().collect()
}

fn promises(card: &Card) -> BTreeSet<u8> {
    PROMISES.rows(&disk(card)).map(|row| row.unwrap().0).collect()
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Step {
    Off,
    Committed(DiskMark),
    Marked,
    Idle,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    card: Card,
    image: Card,
    memory: Option<DiskMark>,
    step: Step,
    is_awake: bool,
    commits: u8,
    /// What others may hold the node to.
    let_out: BTreeSet<u8>,
    /// Nothing but power cuts has befallen it since a mark was last written.
    is_untouched: bool,
}

impl World {
    fn commit(mut self, mut writes: Writes) -> Self {
        self.commits += 1;
        let fresh = DiskMark([self.commits; 16]);
        continuity::stamp(&mut writes, self.memory, fresh);
        for (key, value) in writes.0 {
            match value {
                Some(value) => self.card.insert(key, value),
                None => self.card.remove(&key),
            };
        }
        Self { step: Step::Committed(fresh), ..self }
    }

    fn start(&self) -> Self {
        let (disk, lacks_any) = (disk(&self.card), !promises(&self.card).is_superset(&self.let_out));
        let verdict = continuity::judge(&disk, self.memory);
        let is_awake = verdict.start() == Start::Resume && AWAKE.rows(&disk).next().is_some();
        assert!(!(is_awake && lacks_any), "it has woken at once, and has forgotten a promise");
        assert!(
            verdict == Verdict::Current || !self.is_untouched,
            "a power cut has made a current disk {verdict:?}"
        );
        let is_marked = self.memory.is_some() && !self.card.is_empty();
        assert_eq!(verdict == Verdict::Unknown, !is_marked, "an old image goes unnoticed");
        Self { is_awake, ..self.clone() }.commit(continuity::begin_run(&disk, verdict.start()))
    }

    fn work(&self) -> Self {
        let mut writes = Writes::default();
        if self.is_awake {
            PROMISES.put(&mut writes, &self.commits, &());
        } else {
            self.let_out.iter().for_each(|promise| PROMISES.put(&mut writes, promise, &()));
            AWAKE.put(&mut writes, &(), &());
        }
        Self { is_awake: true, ..self.clone() }.commit(writes)
    }

    fn next(&self) -> Vec<Self> {
        let (may_commit, it) = (self.commits < COMMITS_MAX, || self.clone());
        let mut next = vec![
            Self { image: self.card.clone(), ..it() },
            Self { step: Step::Off, is_awake: false, ..it() },
        ];
        match self.step {
            Step::Off => {
                next.push(Self { card: self.image.clone(), is_untouched: false, ..it() });
                next.push(Self { memory: None, is_untouched: false, ..it() });
                next.extend(may_commit.then(|| self.start()));
            }
            Step::Committed(mark) => {
                next.push(Self { memory: Some(mark), is_untouched: true, step: Step::Marked, ..it() })
            }
            // It may repeat anything that its disk holds.
            Step::Marked => {
                next.push(Self { let_out: &self.let_out | &promises(&self.card), step: Step::Idle, ..it() })
            }
            Step::Idle => next.extend(may_commit.then(|| self.work())),
        }
        next
    }
}

#[test]
fn a_node_that_wakes_at_once_has_forgotten_nothing_and_no_power_cut_makes_it_doubt() {
    let (card, image, let_out) = Default::default();
    let first = World {
        card,
        image,
        memory: None,
        step: Step::Off,
        is_awake: false,
        commits: 0,
        let_out,
        is_untouched: false,
    };
    let (mut seen, mut open) = (HashSet::from([first.clone()]), vec![first]);
    while let Some(world) = open.pop() {
        open.extend(world.next().into_iter().filter(|it| seen.insert(it.clone())));
    }
    let has_promised = |it: &World| it.is_awake && it.let_out.len() == 2 && it.commits == COMMITS_MAX;
    assert!(seen.iter().any(has_promised), "{} states", seen.len());
}

#[test]
fn a_run_that_keeps_no_mark_leaves_a_disk_that_proves_nothing() {
    let (mut disk, mut writes, mark) = (Disk::new(), Writes::default(), DiskMark([1; 16]));
    continuity::stamp(&mut writes, None, mark);
    writes.apply_to(&mut disk);
    assert_eq!(continuity::judge(&disk, Some(mark)), Verdict::Current);
    continuity::begin_run(&disk, Start::Restart).apply_to(&mut disk);
    assert_eq!(continuity::judge(&disk, Some(mark)), Verdict::Unknown);
}
