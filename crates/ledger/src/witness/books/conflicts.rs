//! Two certificates at one number. That takes three faulty witnesses, and the evidence is kept for good.

use alloc::collections::{BTreeMap, BTreeSet};

use harrow_charter::MemberId;

use super::Books;
use crate::papers::{Order, Record};
use crate::rules::Seq;

/// For each such number, the order that was seen first, and the others.
#[derive(Default)]
pub struct Conflicts(BTreeMap<(MemberId, Seq), (Order, BTreeSet<Order>)>);

fn certified(record: &Record) -> impl Iterator<Item = &Order> {
    let certificate = if let Record::Certificate(it) = record { Some(it) } else { None };
    certificate.into_iter().flat_map(|it| it.certified()).map(|(_, order)| order)
}

impl Conflicts {
    /// The records must have been verified.
    pub fn among<'a>(records: impl Iterator<Item = &'a Record>) -> Self {
        let (mut conflicts, mut first) = (Self::default(), BTreeMap::new());
        for order in records.flat_map(certified) {
            conflicts.note(**first.entry((order.payer, order.seq)).or_insert(order), *order);
        }
        conflicts
    }

    pub(super) fn note(&mut self, first: Order, other: Order) {
        if first != other {
            self.0.entry((first.payer, first.seq)).or_insert((first, BTreeSet::new())).1.insert(other);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each number's first comes before its others.
    pub fn orders(&self) -> impl Iterator<Item = &Order> {
        self.0.values().flat_map(|(first, others)| [first].into_iter().chain(others))
    }

    pub fn involve(&self, record: &Record) -> bool {
        !self.is_empty() && certified(record).any(|it| self.0.contains_key(&(it.payer, it.seq)))
    }
}

impl Books {
    pub fn conflicts(&self) -> &Conflicts {
        &self.conflicts
    }

    /// Another order that the log or the archive has at the same number.
    pub(super) fn rival_of(&self, order: &Order) -> Option<Order> {
        self.stamped(order.payer, order.seq).map(|(held, _)| held).filter(|held| held != order)
    }

    /// Whether the record, entered or not, is one side of a conflict.
    pub fn is_contested(&self, record: &Record) -> bool {
        self.conflicts.involve(record) || certified(record).any(|order| self.rival_of(order).is_some())
    }
}
