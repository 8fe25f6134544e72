//! `docs/certificates.md` and `docs/checkpoints.md`, as a stranger would write them. It shares no code with the ledger, so
//! where the two agree, the document is enough and the certificates are what it says.

mod bits;
mod certificate;
mod checkpoint;
mod directory;
mod verify;

pub use certificate::{Certificate, Order, Vote};
pub use checkpoint::Checkpoint;
pub use directory::Directory;
