//! A member goes on from a blank handset, a backup or a guest, and the lost handset may come back.

mod balances;
mod guests;
mod late_backups;
mod missed_takeovers;
mod recovery;
mod repeats;
mod shelved_payments;
mod takeovers;
mod tenure;

use harrow_base::disk::Disk;

use crate::exchange::*;

/// A blank handset has taken the place of Ann's, which is still running.
fn with_a_replacement() -> (Exchange, Paused) {
    let mut exchange = Exchange::new();
    let lost = exchange.pause(handset(ANN));
    exchange.settle_from(ANN, Disk::new());
    (exchange, lost)
}
