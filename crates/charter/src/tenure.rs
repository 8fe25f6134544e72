//! Which of a member's handsets holds the account. The ledger decides that, and texts are ordered by it.

use serde::{Deserialize, Serialize};

/// A handset's term as the holder of an account. A later one is greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenure {
    /// How often the account had been moved to a new key. It ranks first, so a new key outranks whatever a thief has claimed.
    pub generation: u32,
    /// One more than the number of the order by which the handset took over, or 0 for the member's first handset.
    pub takeover: u32,
}

/// Where a device stands with an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tenancy {
    /// It knows of no later takeover.
    Holds(Tenure),
    /// Its takeover has yet to be certified, so its tenure is unknown.
    TakingOver,
    /// Another handset holds the account. So it is for a guest, and for a key that has been retired.
    StoodDown,
}

impl Tenancy {
    pub fn tenure(self) -> Option<Tenure> {
        if let Self::Holds(tenure) = self { Some(tenure) } else { None }
    }
}
