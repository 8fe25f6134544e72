//! A scenario says where the radios are, what members do and what goes wrong. A run plays it and leaves a
//! record. `docs/simulator.md` gives the files of both.
//!
//! A folder is read into a [`Draft`], which is checked and founded as a [`Scenario`]. A runner plays its
//! events and fills a [`Record`], from which come the [`Figures`].

mod clock;
pub mod costs;
pub mod draft;
pub mod draw;
mod error;
mod events;
pub mod fates;
pub mod figures;
mod join;
mod names;
pub mod promises;
mod record;
pub mod sample;
mod scale;
mod scenario;
pub mod spending;
mod stewardship;
mod tables;
pub mod verdict;

pub use clock::NodeClock;
pub use draft::Draft;
pub use error::ScenarioError;
pub use events::{Action, Event, is_remittance};
pub use figures::Figures;
pub use record::{Record, Seen, Sent, Usage};
pub use scenario::{Node, NodeId, Part, Scenario, check_settings};
