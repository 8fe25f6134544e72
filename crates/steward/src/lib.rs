//! The steward's business on the air. What an amendment *means* is in the charter and the ledger. This
//! crate carries it.
//!
//! - A [`Desk`] on the steward's handset has amendments decided by the steward's ward (`run.rs`, `seat.rs`), signs
//!   them and notices, asks for reports, and audits.
//! - A [`Crier`] on each relay passes them on, says them once to its handsets, and answers the desk.
//! - A [`Reader`] on each handset keeps notices, and fetches amendments when it has reason to.
//! - Relays advertise the [`Head`] of the log, and whoever is behind pulls the rest (`repair/`).
//! - Relays watch their neighbours, and tell the desk of any that falls silent (`watchdog.rs`).
//! - A [`RollCall`] tells a member which of their witnesses answer.
//!
//! Where the charter names no steward, none of them ever says anything.
#![no_std]

extern crate alloc;

mod answers;
mod board;
mod check;
mod crier;
mod curbs;
pub mod desk;
mod gossip;
mod head;
pub mod message;
mod notice;
mod pace;
mod parameters;
mod reader;
mod repair;
mod roll_call;
mod run;
mod seat;
mod tree;
pub mod vitals;
mod watchdog;

pub use answers::Load;
pub use board::keep_genuine_notices;
pub use crier::{Audience, Crier};
pub use curbs::restore_curbs;
pub use desk::Desk;
pub use gossip::{drop_rivals, has_foreign_amendments, keep_amendments, restore};
pub use head::Head;
pub use notice::{NOTICE_BYTES_MAX, NOTICES_MAX, Notice};
pub use reader::Reader;
pub use roll_call::RollCall;
