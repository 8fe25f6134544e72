//! The changes that the steward has made and the seats have yet to decide. They are no part of the handset's charter, so
//! nothing can rest on them or carry them off.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::Charter;
use harrow_charter::stewardship::{Amendment, AmendmentError};
use harrow_payments::Turn;

/// Each under the number that it will have, unless another desk takes that first.
pub const QUEUE: Table<u32, Amendment> = Table::new(0x91);
const DROPPED: Table<(), RangeInclusive<u32>> = Table::new(0x92);

pub struct Queue {
    /// The charter with every change of the queue, while there is any.
    draft: Option<Charter>,
    /// The edition that they follow.
    decided: u32,
    /// The numbers of those that were last dropped, until the steward makes another.
    dropped: Option<RangeInclusive<u32>>,
}

impl Queue {
    pub fn load(turn: &mut Turn, disk: &Disk) -> Result<Self, Damaged> {
        let (kept, charter) = (QUEUE.load::<BTreeMap<_, _>>(disk)?, turn.charter);
        let dropped = DROPPED.load::<Vec<_>>(disk)?.pop().map(|((), numbers)| numbers);
        let mut queue = Self { draft: None, decided: charter.edition(), dropped };
        let last = kept.keys().next_back().copied().unwrap_or_default();
        for (&number, amendment) in &kept {
            if charter.amendments().get((number as usize).wrapping_sub(1)) == Some(amendment) {
                QUEUE.remove(turn.writes(), &number);
            } else if let Ok(draft) = queue.draft(charter).amended(amendment, turn.verifier) {
                queue.draft = Some(draft);
            } else {
                kept.range(number..).for_each(|(number, _)| QUEUE.remove(turn.writes(), number));
                queue.note_dropped(turn, number..=last);
                break;
            }
        }
        Ok(queue)
    }

    /// The charter as it will be.
    pub fn draft<'a>(&'a self, charter: &'a Charter) -> &'a Charter {
        self.draft.as_ref().unwrap_or(charter)
    }

    pub fn decided(&self) -> u32 {
        self.decided
    }

    pub fn waiting(&self) -> &[Amendment] {
        self.draft.as_ref().map_or(&[], |draft| &draft.amendments()[self.decided as usize..])
    }

    pub fn dropped(&self) -> Option<RangeInclusive<u32>> {
        self.dropped.clone()
    }

    pub fn push(&mut self, turn: &mut Turn, amendment: &Amendment) -> Result<(), AmendmentError> {
        self.draft = Some(self.draft(turn.charter).amended(amendment, turn.verifier)?);
        QUEUE.put(turn.writes(), &amendment.number, amendment);
        if self.dropped.take().is_some() {
            DROPPED.remove(turn.writes(), &());
        }
        Ok(())
    }

    /// After the charter has grown. Once another desk has used a number, no change that waited is kept: it was judged by
    /// a log that is not to be, and might undo what that desk has done since. Says whether that has happened.
    pub fn follow(&mut self, turn: &mut Turn) -> bool {
        let news = &turn.charter.amendments()[self.decided as usize..];
        let decided = self.waiting().iter().zip(news).take_while(|(own, it)| own == it).count();
        self.waiting()[..decided].iter().for_each(|it| QUEUE.remove(turn.writes(), &it.number));
        let is_overtaken = decided < news.len();
        self.decided += decided as u32;
        if is_overtaken || self.waiting().is_empty() {
            self.clear(turn);
        }
        self.decided = turn.charter.edition();
        is_overtaken
    }

    /// Drops the last change.
    pub fn pop(&mut self, turn: &mut Turn) {
        let Some((last, earlier)) = self.waiting().split_last() else { return };
        let (number, amend) = (last.number, |draft: Charter, it| draft.amended(it, turn.verifier).ok());
        self.draft = earlier.iter().try_fold(turn.charter.clone(), amend).filter(|_| !earlier.is_empty());
        QUEUE.remove(turn.writes(), &number);
        self.note_dropped(turn, number..=number);
    }

    fn clear(&mut self, turn: &mut Turn) {
        let numbers = self.decided + 1..=self.decided + self.waiting().len() as u32;
        self.draft = None;
        if !numbers.is_empty() {
            numbers.clone().for_each(|number| QUEUE.remove(turn.writes(), &number));
            self.note_dropped(turn, numbers);
        }
    }

    fn note_dropped(&mut self, turn: &mut Turn, numbers: RangeInclusive<u32>) {
        tracing::warn!(?numbers, "dropped changes that were never decided");
        DROPPED.put(turn.writes(), &(), self.dropped.insert(numbers));
    }
}
