//! Short numbers for everything that the charter lists. Each is a place in one of its lists.

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(FromBytes, IntoBytes, Immutable)]
        #[repr(transparent)]
        pub struct $name(pub $int);

        impl $name {
            pub fn at(index: usize) -> Self {
                Self(index.try_into().expect("the charter's lists fit their numbers"))
            }

            pub const fn index(self) -> usize {
                self.0 as usize
            }
        }
    };
}

number!(MemberId(u32));
number!(HandsetId(u32));
number!(RelayId(u16));
number!(WardId(u16));
number!(
    /// A place in the survey. The relays come first, so relay 3 stands at site 3; then the spots.
    SiteId(u16)
);

impl From<RelayId> for SiteId {
    fn from(relay: RelayId) -> Self {
        Self(relay.0)
    }
}
