//! The link layer: what one hop costs, when a radio may send, and how the next radio says that it heard.

pub mod access;
pub mod acks;
pub mod airtime;
pub mod channels;
pub mod election;
pub mod estimator;
pub mod hop;
