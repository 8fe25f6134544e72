//! What a rule has at hand. It has no way to send, and no sight of the network's load.

use harrow_base::Time;
use harrow_base::disk::Writes;
use harrow_charter::Charter;
use harrow_charter::signature::Verifier;

pub struct Context<'a> {
    /// By this node's own clock.
    pub now: Time,
    /// The time by radio. It can jump either way, and a cheat can set it.
    pub date: Time,
    pub charter: &'a Charter,
    pub verifier: &'a dyn Verifier,
    /// The caller puts these on disk before it sends or shows anything that the ledger has returned.
    pub writes: &'a mut Writes,
}
