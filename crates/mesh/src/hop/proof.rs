//! Every member has the network key, so a relay needs more than the seal to know whose share of its
//! airtime a handset's frame draws on.

use alloc::collections::BTreeMap;

use harrow_charter::keys::{PublicKey, Secret};

use crate::wire::{Hop, Piece};

/// Agreeing a key takes a handset a tenth of a second, so they are kept.
const KEYS_MAX: usize = 2048;

/// `Peer` names the other end: a relay, or for a relay a member.
pub struct Proofs<Peer> {
    secret: Secret,
    keys: BTreeMap<Peer, [u8; 32]>,
}

impl<Peer: Ord> Proofs<Peer> {
    pub fn new(secret: Secret) -> Self {
        Self { secret, keys: BTreeMap::new() }
    }

    pub fn forget(&mut self) {
        self.keys.clear();
    }

    /// A code that only these two can make, for the pieces with this digest at this tick.
    pub fn make(&mut self, peer: Peer, key: &PublicKey, ticks: u64, digest: [u8; 32]) -> u16 {
        if self.keys.len() >= KEYS_MAX && !self.keys.contains_key(&peer) {
            self.keys.pop_first();
        }
        let shared =
            self.keys.entry(peer).or_insert_with(|| self.secret.shared_with(key, "harrow 2027 uplink"));
        let code = blake3::Hasher::new_keyed(shared).update(&ticks.to_le_bytes()).update(&digest).finalize();
        u16::from_le_bytes([code.as_bytes()[0], code.as_bytes()[1]])
    }
}

pub fn digest(pieces: &[(Hop, Piece)]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for (_, piece) in pieces {
        hasher.update(&piece.name(piece.gist()).to_le_bytes());
    }
    hasher.finalize().into()
}
