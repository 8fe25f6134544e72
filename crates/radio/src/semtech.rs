//! Semtech's UDP packet forwarder protocol, version 2 (`packet_forwarder/PROTOCOL.md` in `sx1302_hal`).
//! The relay takes the part of the server, and sends raw LoRa with the same polarity that it hears.

mod concentrator;
mod datagram;
mod packets;

pub use concentrator::{Concentrator, Signal};
pub use datagram::{Datagram, Eui, Message};
pub use packets::{Rxpk, Txpk};
