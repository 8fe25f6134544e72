//! Trying Harrow out: making scenarios, and playing them on virtual time or with real processes.

pub mod air;
pub mod bench;
pub mod cluster;
pub mod demo;
pub mod draw;
pub mod join;
pub mod scale;
pub mod sim;
mod summary;
pub mod swarm;
