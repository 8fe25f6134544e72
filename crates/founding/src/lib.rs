//! From nothing to an exchange. `docs/founding.md` is the steward's guide to it.
//!
//! A [`Proposal`] is a folder with the map, the list of members and the exchange's terms. The [`pages`] edit it, and
//! [`tables`] reads it from spreadsheets. As a [`scenario`](Proposal::scenario) it can be planned and played like any
//! other, which is where its [`Review`] comes from. [`found`] makes the charter, and a folder for each node.

mod folders;
mod found;
pub mod komunitin;
mod layout;
pub mod pages;
mod proposal;
#[cfg(feature = "rehearsal")]
mod rehearsal;
mod review;
mod scenario;
pub mod tables;

pub use folders::Founded;
pub use found::found;
pub use proposal::{Kind, Member, Place, Proposal, Terms};
pub use review::Review;
pub use scenario::read_draft;
