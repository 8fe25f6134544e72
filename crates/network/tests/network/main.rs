//! Relays and handsets on the real radio medium, with nothing above the network layer. `valley` is the harness.

mod addressing;
mod clock;
mod congestion;
mod custody;
mod duty;
mod faults;
mod links;
mod mobility;
mod parcels;
mod terrain;
mod valley;
mod wire;

use harrow_charter::parcel::{Address, Channel, Class, Congestion, Key, Parcel};
