//! Which checkpoint a witness may sign, and which it may go on from.
//!
//! It signs only totals that it has worked out from its own books, and that follow the last that it signed. Any two
//! checkpoints share a sound signer, so one follows the other. `tests/model/checkpoints.rs` searches that.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::WardId;

use super::WitnessCore;
use crate::Context;
use crate::papers::{Checkpoint, ClosedBooks, Verified};

/// The last that the seat has signed, until its books follow that. Five may have signed it, and liars may be hiding that.
const SIGNED: Table<WardId, ClosedBooks> = Table::new(0x17);

pub fn load_signed(ward: WardId, disk: &Disk) -> Result<Option<ClosedBooks>, Damaged> {
    Ok(SIGNED.load::<BTreeMap<_, _>>(disk)?.remove(&ward))
}

impl WitnessCore {
    /// A checkpoint's totals, if this witness can have them without asking.
    pub fn totals_of(&self, checkpoint: &Checkpoint) -> Option<ClosedBooks> {
        let signed =
            self.signed.as_ref().and_then(|it| (checkpoint.clone(), it.bytes().into()).try_into().ok());
        signed.or_else(|| self.derive(checkpoint))
    }

    fn derive(&self, checkpoint: &Checkpoint) -> Option<ClosedBooks> {
        ClosedBooks::derive(checkpoint, self.books.totals(), &self.books.tail())
    }

    /// Adds this seat's signature, and says whether it did. Signatures that do not verify are discarded.
    pub fn sign_checkpoint(&mut self, context: &mut Context, checkpoint: &mut Checkpoint) -> bool {
        let follows =
            |own: &ClosedBooks| self.signed.as_ref().is_none_or(|it| own.totals().follow(it.totals()));
        let own = self.derive(checkpoint).filter(follows);
        if !self.endorse(context, checkpoint, own.is_some()) {
            return false;
        }
        if let Some(own) = own {
            SIGNED.put(context.writes, &self.ward, self.signed.insert(own));
        }
        true
    }

    /// Goes on from these totals if they supersede the last, and says whether it did.
    pub fn close_books(&mut self, context: &mut Context, closed: Verified<&ClosedBooks>) -> bool {
        if closed.checkpoint.ward != self.ward
            || self.books.closed().is_some_and(|last| !closed.supersede(last))
        {
            return false;
        }
        let is_forgotten = self.signed.as_ref().is_none_or(|it| !it.totals().follow(closed.totals()));
        if closed.checkpoint.endorsement.signers.contains(self.seat)
            && is_forgotten
            && !closed.checkpoint.is_dated()
        {
            self.note_forgotten_checkpoint(context.writes);
        }
        if self.signed.take_if(|it| closed.totals().follow(it.totals())).is_some() {
            SIGNED.remove(context.writes, &self.ward);
        }
        if closed.totals().accounts.iter().any(|(&payer, it)| it.next > self.books.account(payer).next) {
            self.begin_refill(context.writes);
        }
        self.books.close(ClosedBooks::clone(&closed), context.charter, context.writes);
        self.locks.release(&self.books, context.writes);
        // Peers compare logs only under the same checkpoint.
        self.catch_up.drop_comparisons();
        true
    }

    /// Drops the records that are too old to be worth keeping.
    pub fn heed_date(&mut self, context: &mut Context) {
        self.books.heed_date(context);
    }
}
