//! When a radio may send: the law's limit, and how what it allows is shared out.

mod jams;
mod queue_delay;
mod scarcity;
mod shares;

pub use jams::Jams;
pub use queue_delay::QueueDelay;
pub use scarcity::Scarcity;
pub use shares::{Allowance, Shares};
