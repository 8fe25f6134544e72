//! When a radio may send: the law's limit, and how what it allows is shared out.

mod jams;
mod scarcity;
mod shares;

pub use jams::Jams;
pub use scarcity::Scarcity;
pub use shares::{Allowance, Shares};
