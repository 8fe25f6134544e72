//! When the balance of an account whose payments have been halted is known for good.
//!
//! A witness answers only once it holds the halt, and while it has no vote open on a payment from or to the account.
//! A payment that three witnesses have voted for may still be finished.

use harrow_charter::SEATS;

/// Any certificate has an honest voter among so many, so it is counted. The seventh, with one liar, cannot give a new
/// payment three votes.
pub const AGREEING_MIN: usize = SEATS - 1;
/// In the account's own ward, before its balance is given to another. With two liars the seventh could have that spent too.
pub const AGREEING_TO_CLOSE: usize = SEATS;

/// The answer that so many of a ward's seats have given.
pub fn agreed<T: PartialEq>(answers: impl Iterator<Item = T> + Clone, needed: usize) -> Option<T> {
    answers.clone().find(|answer| answers.clone().filter(|other| other == answer).count() >= needed)
}
