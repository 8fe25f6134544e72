//! Every member has the network key, so a relay needs more than the seal to know whose share of its
//! airtime a handset's frame draws on.

use alloc::collections::BTreeMap;

use harrow_base::Time;
use harrow_charter::keys::{PublicKey, Secret};

use crate::wire::{Hop, PLACE_PROOF_BITS, Piece, Place};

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
        self.make_long(peer, key, ticks, digest) as u16
    }

    /// The same where nothing limits how fast it can be guessed at.
    pub fn make_long(&mut self, peer: Peer, key: &PublicKey, ticks: u64, digest: [u8; 32]) -> u32 {
        if self.keys.len() >= KEYS_MAX && !self.keys.contains_key(&peer) {
            self.keys.pop_first();
        }
        let shared =
            self.keys.entry(peer).or_insert_with(|| self.secret.shared_with(key, "harrow 2027 uplink"));
        let code = blake3::Hasher::new_keyed(shared).update(&ticks.to_le_bytes()).update(&digest).finalize();
        u32::from_le_bytes(core::array::from_fn(|byte| code.as_bytes()[byte]))
    }

    /// A handset's proof to the keeper of its home that it was at this place at this date.
    pub fn of_place(&mut self, peer: Peer, key: &PublicKey, place: Place, date: Time) -> u32 {
        let [low, high] = place.spot.0.to_le_bytes();
        let digest = blake3::hash(&[low, high, place.sf as u8]).into();
        self.make_long(peer, key, date.as_secs(), digest) % (1 << PLACE_PROOF_BITS)
    }
}

pub fn digest(pieces: &[(Hop, Piece)]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new();
    for (_, piece) in pieces {
        hasher.update(&piece.name(piece.gist()).to_le_bytes());
    }
    hasher.finalize().into()
}
