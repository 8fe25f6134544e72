//! Each member has a share of a relay's airtime. Beyond it their pieces count as errands, and only a
//! few of those are taken.

use alloc::collections::BTreeMap;

use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::{Charter, MemberId, RelayId};

use crate::hop::{Proofs, digest};
use crate::wire::{End, Hop, Opened, Piece, Pocket, Speaker};

/// A share is a byte in this time: a twentieth of what a relay can send.
const BYTE_TIME: Duration = Duration::from_millis(3000);
/// What can be saved up: a clerk's run of batches, or three of the longest texts.
const BYTES_SAVED_MAX: u32 = 4000;
/// How much more is taken as errands.
const BYTES_OVER_MAX: u32 = 4000;
/// What a piece costs beside its bytes.
const PIECE_BYTES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Within,
    Over,
    /// It has no proof, and its other pieces are dropped.
    OnlyForRelays,
    /// The frame is not taken.
    Refused,
}

impl Standing {
    pub fn admits(self, piece: &Piece) -> bool {
        self != Self::Refused && (self != Self::OnlyForRelays || matches!(piece.to, End::Relay(_)))
    }
}

#[derive(Default)]
pub struct Share {
    whole_at: Time,
}

impl Share {
    pub fn charge(&mut self, now: Time, pieces: &[(Hop, Piece)]) -> Standing {
        let bytes: usize = pieces.iter().map(|(_, piece)| piece.bytes.len() + PIECE_BYTES).sum();
        let after = self.whole_at.max(now) + BYTE_TIME * bytes as u32;
        if after > now + BYTE_TIME * (BYTES_SAVED_MAX + BYTES_OVER_MAX) {
            return Standing::Refused;
        }
        self.whole_at = after;
        if after > now + BYTE_TIME * BYTES_SAVED_MAX { Standing::Over } else { Standing::Within }
    }

    fn credit(&mut self, piece: &Piece) {
        self.whole_at = self.whole_at - BYTE_TIME * (piece.bytes.len() + PIECE_BYTES) as u32;
    }
}

pub struct Fairness {
    pub proofs: Proofs<MemberId>,
    id: RelayId,
    shares: BTreeMap<MemberId, Share>,
    unproved: Share,
}

impl Fairness {
    pub fn new(id: RelayId, secret: Secret) -> Self {
        Self { proofs: Proofs::new(secret), id, shares: BTreeMap::new(), unproved: Share::default() }
    }

    /// This relay has handed a piece to its handset. One who is sent much may answer as much, as a treasurer must. Other members
    /// have paid for it from their own shares, so all together can send at most twice those.
    pub fn credit_delivery(&mut self, charter: &Charter, piece: &Piece) {
        if let (End::Pocket(..), End::Pocket(Pocket::Handset(id), _)) = (piece.from, piece.to)
            && !piece.is_for_same_address()
            && let Some(share) = charter.handset(id).members.first().and_then(|it| self.shares.get_mut(it))
        {
            share.credit(piece);
        }
    }

    /// Charges a frame to the member who sent it. `proof` is the place of this relay's among its proofs.
    pub fn charge(&mut self, charter: &Charter, now: Time, frame: &Opened, proof: usize) -> Standing {
        // A handset may lack the key of someone who has joined its household, or left it.
        let household = match &frame.speaker {
            Speaker::Relay { .. } => return Standing::Within,
            Speaker::Handset { id, .. } => charter.handset(*id).members,
            Speaker::Guest { member, .. } => core::slice::from_ref(member),
        };
        let Some(&member) = household.first() else { return Standing::Refused };
        let pieces = &frame.body.pieces;
        let mut expected = household
            .iter()
            .map(|&it| self.proofs.make(it, charter.member(it).key, frame.ticks, digest(pieces)));
        if !expected.any(|expected| frame.body.proofs.get(proof) == Some(&expected)) && !cfg!(fuzzing) {
            // A handset that hears no other relay can learn of this one's new key, or that it was added, only by asking it.
            // And the steward's may have a new key by an amendment that no relay has had from it yet.
            let is_desk = charter
                .steward()
                .is_some_and(|it| matches!(frame.speaker, Speaker::Handset { id, .. } if id == it.handset));
            let has_new_key = || charter.was_replaced(self.id) || self.id.index() >= charter.founded().relays;
            let is_for = |is_it: &dyn Fn(RelayId) -> bool| {
                pieces.iter().any(|(_, piece)| matches!(piece.to, End::Relay(to) if is_it(to)))
            };
            let has_excuse = has_new_key() && is_for(&|to| to == self.id) || is_desk && is_for(&|_| true);
            return if has_excuse && self.unproved.charge(now, pieces) != Standing::Refused {
                Standing::OnlyForRelays
            } else {
                Standing::Refused
            };
        }
        self.shares.entry(member).or_default().charge(now, pieces)
    }
}

#[cfg(test)]
mod tests {
    use harrow_charter::Urgency;

    use super::*;
    use crate::Port;

    #[test]
    fn deliveries_restore_a_share_and_cannot_be_saved_up_past_it() {
        let piece = Piece::new(Port::Ledger, Urgency::Text, End::Nearby, End::Nearby, alloc::vec![0; 90]);
        let (frame, now) = ([(Hop::All, piece.clone())], Time::from_secs(100_000));
        let mut share = Share::default();
        for _ in 0..200 {
            assert_eq!(share.charge(now, &frame), Standing::Within);
            (0..2).for_each(|_| share.credit(&piece));
        }
        let within = (0..200).filter(|_| share.charge(now, &frame) == Standing::Within).count();
        assert_eq!(within, 40);
    }
}
