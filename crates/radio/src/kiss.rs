//! MeshCore's KISS modem protocol (`docs/kiss_modem_protocol.md` in its repository), as an SX1262
//! board speaks it on a serial port or over TCP.

mod energy;
mod framing;
mod line;
mod messages;
mod modem;

pub use framing::Deframer;
pub use line::{Port, Signal};
pub use messages::{FromModem, Modulation, ToModem};
pub use modem::Modem;
