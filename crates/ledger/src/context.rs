//! What a rule has at hand. It has no way to send, and no sight of the network's load.

use alloc::vec::Vec;

use harrow_base::disk::Writes;
use harrow_base::{Dice, Time};
use harrow_charter::Charter;
use harrow_charter::signature::Verifier;

use crate::wallet::Notice;

pub struct Context<'a> {
    /// By this node's own clock.
    pub now: Time,
    /// The time by radio. It can jump either way, and a cheat can set it.
    pub date: Time,
    /// Whether a relay has borne that date out.
    pub has_date: bool,
    pub charter: &'a Charter,
    pub verifier: &'a dyn Verifier,
    pub dice: &'a mut Dice,
    /// The caller puts these on disk before it sends or shows anything that the ledger has returned.
    pub writes: &'a mut Writes,
    /// What a member is to be shown.
    pub notices: &'a mut Vec<Notice>,
}
