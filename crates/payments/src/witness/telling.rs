//! Telling members how their numbers were settled. A whole certificate costs the way what three seals do, and when a
//! seal goes astray all the payers of its batch ask at once. One answer does for a market, where it is called out.

use alloc::collections::VecDeque;

use harrow_base::{Duration, Time};
use harrow_charter::{Address, Urgency};

use super::Witness;
use crate::message::Message;
use crate::papers::{Record, RecordKey};
use crate::turn::Turn;

/// An answer that left so lately may still be on its way.
const ON_ITS_WAY: Duration = Duration::from_secs(20);
const REMEMBERED_MAX: usize = 32;

/// The latest answers, oldest first.
#[derive(Default)]
pub struct Told(VecDeque<(RecordKey, Address, Time)>);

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
                _ => earlier == to,
            };
            let wait = turn.allow_for_queues(ON_ITS_WAY);
            let told = &mut self.told.0;
            if told
                .iter()
                .any(|&(it, earlier, at)| it == key && would_reach(earlier) && turn.now.since(at) < wait)
            {
                continue;
            }
            if told.len() >= REMEMBERED_MAX {
                told.pop_front();
            }
            told.push_back((key, to, turn.now));
            turn.send(to, Urgency::Payment, &Message::Show { record: record.clone() });
        }
    }
}
