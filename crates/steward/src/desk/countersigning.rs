//! Asks the first ward's relays to [countersign](Countersignatures) a package. It waits for all seven, since a handset
//! may not know the keys of those that were replaced since its last upgrade.

use alloc::vec::Vec;

use harrow_base::Time;
use harrow_charter::signature::Signature;
use harrow_charter::stewardship::{COUNTERSIGNING_WARD, Countersignatures, Release};
use harrow_charter::{Class, RelayId, Urgency};
use harrow_payments::Turn;

use super::Asker;
use crate::message::Question;
use crate::pace::{EARNING, after_patience};
use crate::parameters::countersigning::*;

/// For one package. Nothing of it is saved.
pub struct Countersigning {
    release: Release,
    signatures: Countersignatures,
    tries: u32,
    /// `None` once all have signed or been asked in vain.
    due: Option<Time>,
}

impl Countersigning {
    /// Goes on from an `earlier` attempt, if that was for the same.
    pub(super) fn begin(turn: &Turn, package: [u8; 32], earlier: Option<Self>) -> Self {
        let release = Release::of(package, turn.charter);
        let none =
            || Countersignatures::none(release.edition, turn.charter).expect("it is the desk's own log");
        let signatures = earlier.filter(|it| it.release == release).map_or_else(none, |it| it.signatures);
        Self { release, signatures, tries: 0, due: Some(turn.now) }
    }

    pub fn package(&self) -> [u8; 32] {
        self.release.package
    }

    /// As far as they have come.
    pub fn signatures(&self) -> &Countersignatures {
        &self.signatures
    }

    pub fn is_asking(&self) -> bool {
        self.due.is_some()
    }

    pub(super) fn hear(&mut self, turn: &Turn, relay: RelayId, signature: Signature) {
        let seat = turn.charter.ward(COUNTERSIGNING_WARD).seats.iter().position(|&it| it == relay);
        if let Some(seat) = seat {
            self.signatures.add(seat, signature, &self.release.package, turn.charter, turn.verifier);
        }
        self.due.take_if(|_| self.signatures.missing().next().is_none());
    }

    pub(super) fn handle_timeout(&mut self, turn: &mut Turn, asker: &mut Asker) {
        if self.due.is_none_or(|due| turn.now < due) {
            return;
        }
        let seats = turn.charter.ward(COUNTERSIGNING_WARD).seats;
        let missing = Vec::from_iter(self.signatures.missing().map(|seat| seats[seat]));
        self.due = if self.tries > 0 && turn.carrier.is_sending_upkeep(Class::Query) {
            // The last questions may not have left yet.
            Some(turn.now + EARNING)
        } else if missing.is_empty() || self.tries == ASKINGS {
            tracing::info!(?missing, "done asking for countersignatures");
            None
        } else {
            for relay in missing {
                asker.ask(turn, relay, Question::Countersign(self.release), Urgency::Payment);
            }
            self.tries += 1;
            Some(after_patience(turn, GAP))
        };
    }

    pub(super) fn due(&self) -> Option<Time> {
        self.due
    }
}
