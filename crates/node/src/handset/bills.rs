//! Keeps the record of [bills](crate::bills) as texts come.

use harrow_base::Time;
use harrow_base::disk::Writes;
use harrow_mesh::Port;

use super::Handset;
use crate::Notice;
use crate::bills::{Bills, Subject};

impl Handset {
    pub fn bills(&self) -> &Bills {
        &self.bills
    }

    /// Takes a bill off its customer's list. Its sender is not told.
    pub fn dismiss_bill(&mut self, now: Time, subject: Subject) {
        self.chassis.with_turn(now, |turn| self.bills.dismiss(subject, turn.writes()));
    }

    /// Enters the texts that have just been stored, which are the last so many. `None` stands for the whole inbox, at a start.
    pub(super) fn enter_texts(&mut self, now: Time, new: Option<usize>) {
        let Some(post) = self.post.as_ref().filter(|_| new != Some(0)) else { return };
        let mut writes = Writes::default();
        for entry in post.last_received(new.unwrap_or(usize::MAX)) {
            let heard_in = new.and_then(|_| self.wallet.tenancy(entry.text.recipient).tenure());
            self.bills.enter(&entry, heard_in, &mut writes);
        }
        self.chassis.take_on(now, Port::Post, writes, None::<Notice>, None);
    }
}
