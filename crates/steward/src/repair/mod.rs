//! Anti-entropy for the steward's log. Relays advertise their [head](crate::Head), and a node that is behind pulls what it
//! lacks after a random wait. A relay answers a handset with a broadcast, so the first to ask serves all the rest.

mod handset;
mod relay;

pub use handset::HandsetRepair;
use harrow_base::Time;
use harrow_charter::RelayId;
use harrow_payments::{Backoff, Turn};
use rand::Rng;
pub use relay::RelayRepair;

use crate::Head;

/// A pull goes at a random time within this, which grows fourfold with each that brings nothing.
const WINDOW: Backoff = Backoff::secs(600, 4 * 3600);

/// When to pull, and from whom.
#[derive(Default)]
struct Schedule {
    /// The last relay whose head showed something missing here.
    source: Option<(RelayId, Head)>,
    due: Option<Time>,
    /// Pulls since anything last came.
    tries: u32,
}

impl Schedule {
    fn note_lack(&mut self, turn: &mut Turn, relay: RelayId, head: Head) {
        self.source = Some((relay, head));
        let window = WINDOW.after(self.tries.saturating_mul(2));
        self.due.get_or_insert_with(|| turn.now + window.mul_f32(turn.dice.random()));
    }

    /// Only another head brings on the pull after this one, so a node that is out of reach stays silent.
    fn take_due(&mut self, now: Time) -> Option<(RelayId, Head)> {
        self.due.take_if(|due| *due <= now).and(self.source)
    }

    fn note_progress(&mut self) {
        (self.due, self.tries) = (None, 0);
    }
}
