//! How a witness finds out that its disk was put back: it meets a signature of its own that the disk has no trace of.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::WardId;

use super::sources::save_memory;
use super::{Memory, loss_name};
use crate::Context;
use crate::papers::{Certificate, Order, Stamp};
use crate::witness::WitnessCore;

/// When the seat last woke from a known loss of memory. An older vote that it has forgotten tells it nothing new.
const FORGOT_UNTIL: Table<WardId, Stamp> = Table::new(0x05);
/// For a survivor's disk in another seat, until it first wakes there.
const UNTIL_WAKING: Stamp = Stamp(u32::MAX);

/// For a survivor's disk that keepers have given to another seat. They know that it lacks that seat's votes.
pub fn revive_seat(ward: WardId, writes: &mut Writes) {
    FORGOT_UNTIL.put(writes, &ward, &UNTIL_WAKING);
    loss_name::forget(ward, writes);
}

pub fn forgot_until(disk: &Disk, ward: WardId) -> Result<Option<Stamp>, Damaged> {
    Ok(FORGOT_UNTIL.load::<BTreeMap<_, _>>(disk)?.remove(&ward))
}

impl WitnessCore {
    /// A vote is saved before it leaves. A witness that is awake without one has woken on too little, and may lack more.
    pub(in crate::witness) fn check_memory(&mut self, certificate: &Certificate, writes: &mut Writes) {
        let is_forgotten = |(place, order): (usize, &Order)| {
            certificate.tally.backers(place).contains(self.seat)
                && order.seq >= self.books.account(order.payer).next
                && self.books.settled(order.payer, order.seq) != Some(order)
                && !self.locks.voted().any(|voted| voted == order)
        };
        if Some(certificate.batch.stamp) > self.catch_up.forgot_until
            && certificate.certified().any(is_forgotten)
        {
            self.note_old_disk(writes);
        }
    }

    /// For a checkpoint that the seat has signed, and has no trace of.
    pub(in crate::witness) fn note_forgotten_checkpoint(&mut self, writes: &mut Writes) {
        if !self.is_awake() && self.catch_up.forgot_until != Some(UNTIL_WAKING) {
            self.note_old_disk(writes);
        }
    }

    /// A disk is not put back under a running witness. So one that has woken has already made up for this loss once,
    /// and only has to wake again. Its date for that loss may be wrong or missing, which must not halt a revived ward.
    fn note_old_disk(&mut self, writes: &mut Writes) {
        let memory = if self.catch_up.has_woken { Memory::Unchecked } else { Memory::Lost };
        if self.catch_up.memory > memory && !self.is_lying() {
            self.catch_up.memory = memory;
            save_memory(memory, self.ward, writes);
            self.catch_up.loss_name.forget(writes);
            self.catch_up.save_wakefulness(self.ward, writes);
            // Its new questions tell the peers who have counted on it.
            self.catch_up.drop_comparisons();
        }
    }

    /// As it wakes.
    pub(super) fn date_loss_of_memory(&mut self, context: &mut Context) {
        let state = &mut self.catch_up;
        if state.memory == Memory::Lost || state.forgot_until == Some(UNTIL_WAKING) {
            FORGOT_UNTIL.put(context.writes, &self.ward, state.forgot_until.insert(Stamp::at(context.date)));
            // It has forgotten its peers' losses too.
            self.fence.note_loss(context, self.seat);
        }
    }
}
