//! Telling members how their numbers were settled. A whole certificate costs the way what three seals do, and when a
//! seal goes astray all the payers of its batch ask at once. One answer does for a market, where it is called out.

use alloc::collections::{BTreeMap, VecDeque};

use harrow_base::{Duration, Time};
use harrow_charter::{Address, HandsetId, Urgency};

use super::Witness;
use crate::message::Message;
use crate::papers::{Record, RecordKey};
use crate::turn::Turn;

/// An answer that left so lately may still be on its way.
const ON_ITS_WAY: Duration = Duration::from_secs(20);
const REMEMBERED_MAX: usize = 32;
/// Whoever is told may keep it to themselves. So a handset is passed over only this often for answers to others.
const PASSES_MAX: u8 = 2;

#[derive(Default)]
pub struct Told {
    /// The latest answers, oldest first.
    answers: VecDeque<(RecordKey, Address, Time)>,
    /// What each handset was last passed over for, and how often.
    passes: BTreeMap<HandsetId, (RecordKey, u8)>,
}

impl Told {
    /// Counts a pass, unless it is this handset's turn for an answer of its own.
    fn passes_over(&mut self, handset: HandsetId, key: RecordKey) -> bool {
        let passes = self.passes.remove(&handset).filter(|it| it.0 == key).map_or(0, |it| it.1);
        if passes < PASSES_MAX {
            self.passes.insert(handset, (key, passes + 1));
        }
        passes < PASSES_MAX
    }
}

impl Witness {
    pub(super) fn tell(&mut self, turn: &mut Turn, to: Address, keys: impl IntoIterator<Item = RecordKey>) {
        for key in keys {
            let Some(record) = self.core.books().record(&key) else { continue };
            let is_called_out = matches!(record, Record::Certificate(it) if it.batch.is_from_market());
            let would_reach = |earlier: Address| match (earlier, to) {
                (Address::HandsetAt { near: there, .. }, Address::HandsetAt { near, .. })
                    if is_called_out =>
                {
                    there == near
                }
                _ => false,
            };
            let wait = turn.allow_for_queues(ON_ITS_WAY);
            let recent =
                self.told.answers.iter().filter(|&&(it, _, at)| it == key && turn.now.since(at) < wait);
            let mut recent = recent.map(|&(_, earlier, _)| earlier);
            if recent.clone().any(|earlier| earlier == to)
                || recent.any(would_reach) && to.handset().is_some_and(|it| self.told.passes_over(it, key))
            {
                continue;
            }
            let told = &mut self.told.answers;
            if told.len() >= REMEMBERED_MAX {
                told.pop_front();
            }
            told.push_back((key, to, turn.now));
            turn.send(to, Urgency::Payment, &Message::Show { record: record.clone() });
        }
    }
}
