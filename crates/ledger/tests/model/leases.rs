//! Every order in which up to three lives of one till can ask for leases, read the account, skip a part of it and be copied.
//!
//! The other models show that each number of an account is settled by one order, so here the account is a list. A life
//! that is left alone for a while is an old image, and one that is never looked at again has crashed.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use harrow_base::Start;
use harrow_base::disk::{Disk, Writes};
use harrow_charter::{Amount, MemberId};
use harrow_ledger::continuity::begin_run;
use harrow_ledger::papers::{Deed, Hour, Lease, Mark, Order, SaleNumber};
use harrow_ledger::wallet::Leases;

const STALL: MemberId = MemberId(0);
/// Each life's date may be any of these at any time: before a term, at both its ends, and just after it.
const HOURS: [Hour; 4] = [9, 10, 9 + Lease::TERM_HOURS, 10 + Lease::TERM_HOURS];

#[derive(Clone, PartialEq, Eq, Hash)]
struct Life {
    /// These three are on its disk.
    next: usize,
    signed: Option<Order>,
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    leases: Leases,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    account: Vec<Order>,
    lives: Vec<Life>,
    given: BTreeSet<SaleNumber>,
}

impl Life {
    fn ask(&mut self, hour: Hour, mark: u32) {
        if self.leases.clone().take_number(&mut Writes::default(), hour, Amount::ZERO).is_some() {
            return;
        }
        (0..3).for_each(|_| _ = self.sell(hour));
        let seq = self.next as u32;
        self.signed = self.leases.wanted(seq).map(|lease| Order {
            mark: Some(Mark::new(mark)),
            ..Order::plain(STALL, seq, Deed::Lease(lease))
        });
        self.signed.inspect(|&order| self.leases.note_signed(order));
    }

    fn sell(&mut self, hour: Hour) -> Option<SaleNumber> {
        let mut writes = Writes::default();
        let number = self.leases.take_number(&mut writes, hour, Amount::ZERO);
        self.save(writes);
        number
    }

    fn save(&mut self, writes: Writes) {
        for (key, value) in writes.0 {
            match value {
                Some(value) => self.rows.insert(key, value),
                None => self.rows.remove(&key),
            };
        }
    }

    fn start(&mut self, start: Start) {
        let disk = Disk::from_iter(&self.rows);
        self.leases = Leases::load(STALL, &disk, start).unwrap();
        self.save(begin_run(&disk, start));
    }

    /// Moves on by one number, whose order it may not see.
    fn pass(&mut self, order: Option<&Order>) {
        let mut writes = Writes::default();
        match order {
            Some(order) => self.leases.note_settled(&mut writes, order),
            None => self.leases.note_unseen(&mut writes),
        }
        self.save(writes);
        (self.next, self.signed) = (self.next + 1, None);
    }
}

impl World {
    /// After so many starts that have each taken a lease in one hour.
    fn after(starts: u32) -> Self {
        let leases = Leases::load(STALL, &Disk::new(), Start::Restart).unwrap();
        let life = Life { next: 0, signed: None, rows: BTreeMap::new(), leases };
        let mut world = Self { account: Vec::new(), lives: vec![life], given: BTreeSet::new() };
        for start in 0..starts {
            world.lives[0].ask(HOURS[1], 100 + start);
            world.account.extend(world.lives[0].signed);
            world.read(0).unwrap();
            world.lives[0].start(Start::Restart);
        }
        world
    }

    /// The life sees its open number settled, and sells twice in each hour. Returns any number that was given out before.
    fn read(&mut self, at: usize) -> Result<(), SaleNumber> {
        let life = &mut self.lives[at];
        life.pass(Some(&self.account[life.next]));
        let mut numbers = Vec::from_iter(HOURS.into_iter().filter_map(|hour| life.sell(hour)));
        // A life that resumes goes on just as it would have.
        let mut resumed = life.clone();
        resumed.start(Start::Resume);
        for hour in HOURS {
            let number = life.sell(hour);
            assert_eq!(resumed.sell(hour), number);
            numbers.extend(number);
        }
        let mut numbers = numbers.into_iter();
        numbers.find(|&number| !self.given.insert(number)).map_or(Ok(()), Err)
    }
}

/// Returns how many numbers the busiest world gave out, or one that was given out twice. With `forgets_gaps` a life does
/// not note that it has skipped a number.
fn search(first: World, (lives, orders): (usize, usize), forgets_gaps: bool) -> Result<usize, SaleNumber> {
    let (end, mut most) = (first.account.len() + orders, 0);
    let (mut seen, mut left) = (HashSet::new(), vec![first]);
    while let Some(world) = left.pop() {
        if !seen.insert(world.clone()) {
            continue;
        }
        most = most.max(world.given.len());
        for (at, life) in world.lives.iter().enumerate() {
            if life.next < world.account.len() {
                left.push_mut(world.clone()).read(at)?;
                let skipper = &mut left.push_mut(world.clone()).lives[at];
                if forgets_gaps {
                    (skipper.next, skipper.signed) = (life.next + 1, None)
                } else {
                    skipper.pass(None)
                }
            } else if life.next < end {
                for hour in HOURS {
                    // All who are at the head ask at once, and this one's order takes the number.
                    let mut next = world.clone();
                    let rivals = (0..).zip(&mut next.lives).filter(|(_, it)| it.next == life.next);
                    rivals.for_each(|(mark, it)| it.ask(hour, mark));
                    next.account.extend(next.lives[at].signed);
                    left.extend(next.lives[at].signed.map(|_| next));
                }
            }
            if world.lives.len() < lives {
                let mut copy = life.clone();
                copy.start(Start::Restart);
                copy.start(Start::Resume);
                left.push_mut(world.clone()).lives.push(copy);
            }
        }
    }
    Ok(most)
}

#[test]
fn no_number_is_given_out_twice() {
    // The last search runs out of shared lanes.
    for (starts, (lives, orders)) in [(0, (2, 3)), (0, (3, 2)), (15, (2, 3))] {
        let first = World::after(starts);
        let before = first.given.len();
        assert!(
            search(first, (lives, orders), false).unwrap() >= before + 2 * orders,
            "too few leases were held"
        );
    }
}

#[test]
fn but_one_is_if_a_life_does_not_note_what_it_skips() {
    assert!(search(World::after(0), (2, 2), true).is_err());
}
