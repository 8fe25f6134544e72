//! A household's address can be on the air twice: on a handset that has been replaced and on its replacement, or on two that
//! hold different housemates' accounts. Nobody else can tell them apart.
//!
//! So a handset acks only what it can keep. Whoever carries any other piece then goes on looking, as for a handset that is away.

use harrow_base::Time;
use harrow_base::radio::Heard;
use harrow_charter::Address;

use super::{Handset, Name};
use crate::hop::{Held, Seen, patience};
use crate::wire::{Opened, Part, Piece, Preopened};
use crate::{Event, Kind, Mesh, Port};

/// Says whether a parcel, with its port and its source, is for a member whose account is on another handset.
pub type IsForOther<'a> = &'a dyn Fn(Port, Address, &[u8]) -> bool;

/// Parcels are remembered by their [checks](Part::check_of), which no relay changes.
#[derive(Default)]
pub struct SharedAddress {
    /// The handset holds no account, so it keeps out of the relays' word of where the household is.
    is_vacant: bool,
    /// Those that it has sent to its own address.
    sent: Seen,
    /// The long ones that it has found to be its own.
    kept: Seen,
}

fn check_of(piece: &Piece) -> u64 {
    piece.part.map_or_else(|| Part::check_of(&piece.bytes), |part| part.check).into()
}

impl SharedAddress {
    pub fn is_vacant(&self) -> bool {
        self.is_vacant
    }

    pub fn note_sending(&mut self, now: Time, piece: &Piece) {
        if piece.is_for_same_address() {
            self.sent.renew(now, check_of(piece), patience::life(harrow_charter::Urgency::Errand));
        }
    }
}

impl Mesh {
    /// As [`Self::handle_preopened`], for a handset that does not hold all its household's accounts.
    pub fn handle_at_shared_address(
        &mut self,
        now: Time,
        heard: Heard,
        preopened: Option<&Preopened>,
        is_for_other: IsForOther,
    ) -> bool {
        let Kind::Handset(handset) = &mut self.0 else { unreachable!("a relay has an address of its own") };
        handset.hear_frame(now, heard, preopened, Some(is_for_other))
    }

    /// Handsets only: whether it has nothing to receive but answers to its own questions.
    pub fn set_vacant(&mut self, now: Time, is_vacant: bool) {
        if let Kind::Handset(handset) = &mut self.0
            && core::mem::replace(&mut handset.core.address.is_vacant, is_vacant)
            && !is_vacant
        {
            handset.locator.tell_soon(now);
            handset.core.wake_at(now);
        }
    }
}

impl Handset {
    /// Whether it is a household's, and may speak unasked in that name. Relays take each such frame to say where the household is.
    pub(super) fn speaks_for_household(&self) -> bool {
        matches!(self.name, Name::Household(_)) && !self.core.address.is_vacant
    }

    /// For a frame in this handset's name. Any other may be a recording of its own.
    pub(super) fn is_for_twin(&self, frame: &Opened) -> bool {
        !frame.body.acks.is_empty() || frame.body.pieces.iter().any(|(_, piece)| piece.is_for_same_address())
    }

    /// Whether it has come back on its search for the other handset.
    pub(super) fn has_sent(&self, now: Time, piece: &Piece) -> bool {
        piece.is_for_same_address() && self.core.address.sent.contains(now, check_of(piece))
    }

    /// Takes a piece that is for this address, and says whether it has reached the end of its way. Nothing says whom a part is
    /// for until its parcel is whole, so at a shared address most parts are acked only when they come again.
    pub(super) fn take_own(&mut self, now: Time, held: Held, is_for_other: Option<IsForOther>) -> bool {
        let (is_new, piece, told) = (self.core.is_new(now, &held), held.piece, self.core.events.len());
        let Some(is_for_other) = is_for_other else {
            is_new.then(|| self.core.arrive(now, piece));
            return true;
        };
        let (check, life) = (check_of(&piece), patience::life_of(&piece));
        let is_own = |from| !is_for_other(piece.port, from, &piece.bytes);
        let is_whole_and_own = piece.part.is_none().then(|| piece.from.address().is_none_or(is_own));
        is_new.then(|| self.core.arrive(now, piece));
        is_whole_and_own.unwrap_or_else(|| {
            if let Some(Event::Arrived { port, from, bytes, .. }) = self.core.events.get(told)
                && !is_for_other(*port, *from, bytes)
            {
                self.core.address.kept.renew(now, check, life);
            }
            self.core.address.kept.contains(now, check)
        })
    }
}
