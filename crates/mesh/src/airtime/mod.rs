//! When a radio may send: the law's limit, and how what it allows is shared out.

mod scarcity;
mod shares;

pub use scarcity::Scarcity;
pub(crate) use shares::{Allowance, Shares};
