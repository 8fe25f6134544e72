//! Where a packet goes next: link-state routing over relays and crowds, priced by congestion.

pub mod directory;
pub mod link_state;
pub mod locator;
pub mod paths;
pub mod repeaters;
pub mod view;
