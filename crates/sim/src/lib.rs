//! Every node in one process, on virtual time. Nodes share nothing but the frames that the medium delivers,
//! and one seed always gives one record.

mod alarms;
mod attribution;
mod backlog;
mod legs;
pub mod mischief;
mod options;
mod run;
mod simulation;
mod station;
pub mod swarm;
mod trace;
mod verifier;
mod watcher;

pub use backlog::Backlog;
pub use legs::{Legs, Milestones};
pub use options::Options;
pub use run::{Run, Workload};
pub use simulation::Simulation;
pub use station::successor_seed;
pub use trace::Trace;
pub use watcher::{Happening, Watcher};
