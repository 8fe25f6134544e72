//! What a seat calls its latest loss of memory. Its peers put up one [fence](crate::witness::fence) for each name, and ration those.
//!
//! The name is saved, so that a restart is no new loss. Whatever finds a disk to be old must [`forget`] the name on it:
//! the peers have fenced that one already, and the seat may have voted since.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::WardId;

use crate::papers::Nonce;

const LOSS_NAMES: Table<WardId, u32> = Table::new(0x0b);

pub fn forget(ward: WardId, writes: &mut Writes) {
    LOSS_NAMES.remove(writes, &ward);
}

pub struct LossName {
    ward: WardId,
    name: Option<Nonce>,
}

impl LossName {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { ward, name: LOSS_NAMES.load::<BTreeMap<_, _>>(disk)?.remove(&ward).map(Nonce) })
    }

    /// A loss that has no name yet takes the `fresh` one.
    pub fn get_or_save(&mut self, fresh: Nonce, writes: &mut Writes) -> Nonce {
        *self.name.get_or_insert_with(|| {
            LOSS_NAMES.put(writes, &self.ward, &fresh.0);
            fresh
        })
    }

    pub fn forget(&mut self, writes: &mut Writes) {
        self.name = None;
        forget(self.ward, writes);
    }
}
