//! A rehearsal: a scenario played by real processes, with real sockets and disks.
//!
//! Nothing gives orders across the network. Each machine reads the same scenario and the same
//! [`Layout`], and does its own share by the common clock. One runs the [`air`], which plays what befalls
//! the radios. For each node, a keeper plays its [`script`] through signals, files and its HTTP API, and
//! writes a [`diary`]. Afterwards, [`merge`] makes one record of the diaries.

pub mod air;
mod cluster;
pub mod diary;
mod keeper;
mod layout;
mod live;
mod merge;
pub mod process;
pub mod script;
mod skew;
mod stage;
mod testbed;
mod translate;

pub use cluster::Cluster;
pub use layout::{Layout, Stretch};
pub use live::{Live, Sighting};
pub use merge::{Health, merge};
pub use skew::Skew;
pub use testbed::Testbed;
