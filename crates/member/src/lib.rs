//! What a member types and is told: sums, names, words and PINs, and where an account and its payments stand.
//!
//! The daemon and the pocket handset both go by this, so that they read and answer alike.
#![no_std]

extern crate alloc;

pub mod account;
pub mod groups;
pub mod joining;
pub mod names;
pub mod pin;
pub mod requests;
pub mod words;

pub use harrow_node::money;
