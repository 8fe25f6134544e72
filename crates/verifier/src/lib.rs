//! `docs/certificates.md`, as a stranger would write it. It shares no code with the ledger, so
//! where the two agree, the document is enough and the certificates are what it says.

mod bits;
mod certificate;
mod directory;
mod verify;

pub use certificate::{Certificate, Order, Vote};
pub use directory::Directory;
