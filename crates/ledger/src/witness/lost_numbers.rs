//! A number below a certified one was settled, though its certificate may be lost to the whole ward, as after a revival.
//!
//! Its payee may still hold that certificate, so a witness backs no order there. Nobody can tell a payee who is away from
//! one who has lost it too. So it takes a person to give the payment up: the steward, by moving the account to a new key.

use alloc::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::{MemberId, WardId};

use super::Books;
use crate::Context;
use crate::rules::Seq;

const FOUND_LOST: Table<(WardId, MemberId), (Seq, usize)> = Table::new(0x07);

pub struct LostNumbers {
    ward: WardId,
    /// An account's last certified number, and how often it had been moved when one below that was first found missing.
    found: BTreeMap<(WardId, MemberId), (Seq, usize)>,
}

impl LostNumbers {
    pub fn load(ward: WardId, disk: &Disk) -> Result<Self, Damaged> {
        Ok(Self { ward, found: FOUND_LOST.load(disk)? })
    }

    /// After a certificate of the account's has been entered.
    pub fn review(&mut self, context: &mut Context, payer: MemberId, books: &Books) {
        let key = (self.ward, payer);
        if let Some(last) = books.last_beyond_a_gap(payer)
            && self.found.get(&key).is_none_or(|&(known, _)| known != last)
        {
            self.found.insert(key, (last, context.charter.moves(payer)));
            FOUND_LOST.put(context.writes, &key, &self.found[&key]);
        }
    }

    /// Whether the account's next number is known to have been used, and has not been given up.
    pub fn bars(&mut self, context: &mut Context, payer: MemberId, books: &Books) -> bool {
        self.review(context, payer, books);
        let is_unmoved = |last| self.found[&(self.ward, payer)] == (last, context.charter.moves(payer));
        books.last_beyond_a_gap(payer).is_some_and(is_unmoved)
    }
}
