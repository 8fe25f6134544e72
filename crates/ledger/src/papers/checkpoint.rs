//! Five witnesses' signatures on the hash of their ward's [`Totals`]. It holds no date.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::signature::Verifier;
use harrow_charter::{Charter, WardId};
use serde::{Deserialize, Serialize};

use super::{Attestation, Endorsed, Manifest, Record, Stamp, Totals, Wire, witness_heading};
use crate::wire_fields;

/// Says which of two checkpoints is worth a look. Only the totals show that one follows the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Height {
    /// Releases up to 0.3 named a checkpoint by a date, which may have been false.
    Midnight(Stamp),
    /// The sums of the accounts' next numbers, and of the direct rounds there.
    Count { numbers: u64, rounds: u64 },
}

impl Wire for Height {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(matches!(self, Self::Midnight(_)));
        match *self {
            Self::Midnight(stamp) => stamp.emit(to, charter),
            Self::Count { numbers, rounds } => [numbers, rounds].into_iter().for_each(|it| to.number(it, 8)),
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        match from.flag()? {
            true => Wire::parse(from, charter).map(Self::Midnight),
            false => Ok(Self::Count { numbers: from.number(8)?, rounds: from.number(8)? }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointBody {
    pub height: Height,
    pub totals: Manifest,
}

wire_fields!(CheckpointBody { height, totals });

impl Attestation for CheckpointBody {
    const KIND: &str = "checkpoint";

    fn message(paper: &Checkpoint, charter: &Charter) -> Vec<u8> {
        let (kind, height) = match paper.body.height {
            Height::Midnight(stamp) => ("closing", stamp.0.to_be_bytes().into()),
            Height::Count { numbers, rounds } => {
                (Self::KIND, [numbers, rounds].map(u64::to_be_bytes).concat())
            }
        };
        let (heading, Manifest { length, digest }) =
            (witness_heading(kind, paper.ward, charter), paper.body.totals);
        [&heading[..], &paper.ward.0.to_be_bytes(), &height, &length.to_be_bytes(), &digest].concat()
    }
}

pub type Checkpoint = Endorsed<CheckpointBody>;

impl Checkpoint {
    /// It has no signature yet.
    pub fn of(ward: WardId, height: Height, totals: &[u8]) -> Self {
        Self::unsigned(ward, CheckpointBody { height, totals: Manifest::of(totals) })
    }

    pub fn is_dated(&self) -> bool {
        matches!(self.body.height, Height::Midnight(_))
    }

    /// Whether its totals may count more than the other's.
    pub fn may_follow(&self, other: &Self) -> bool {
        self.outranks(other) || other.is_dated() && self.body.totals != other.body.totals
    }

    /// Totals of one height differ if their histories were begun from different checkpoints of an earlier release.
    /// All go on from the same one, or they could not compare their logs.
    fn outranks(&self, other: &Self) -> bool {
        let rank = |it: &Self| {
            let Manifest { length, digest } = it.body.totals;
            (it.body.height, (!it.is_dated()).then_some((length, digest)))
        };
        rank(self) > rank(other)
    }
}

/// A checkpoint, with the totals that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Checkpoint, Vec<u8>)")]
pub struct ClosedBooks {
    pub checkpoint: Checkpoint,
    bytes: Vec<u8>,
    #[serde(skip)]
    totals: Totals,
}

impl TryFrom<(Checkpoint, Vec<u8>)> for ClosedBooks {
    type Error = Malformed;

    /// Fails unless the bytes are the totals that the checkpoint names.
    fn try_from((checkpoint, bytes): (Checkpoint, Vec<u8>)) -> Result<Self, Malformed> {
        let read = if checkpoint.is_dated() { Totals::from_dated } else { Totals::from_stored };
        let totals =
            if Manifest::of(&bytes) == checkpoint.body.totals { read(&bytes) } else { Err(Malformed) }?;
        Ok(Self { checkpoint, bytes, totals })
    }
}

impl ClosedBooks {
    pub fn unsigned(ward: WardId, totals: Totals) -> Self {
        let bytes = totals.to_stored();
        Self { checkpoint: Checkpoint::of(ward, totals.height(), &bytes), bytes, totals }
    }

    /// Works a checkpoint's totals out from earlier ones and the first so many of the ward's records, in the order of
    /// the log. So trade that has gone on since is no obstacle. `None` if that gives other totals.
    pub fn derive(checkpoint: &Checkpoint, earlier: &Totals, records: &[&Record]) -> Option<Self> {
        let counts = Vec::from_iter(0..records.len());
        let count =
            counts.partition_point(|&it| earlier.after(&records[..it]).height() < checkpoint.body.height);
        let mut derived = Self::unsigned(checkpoint.ward, earlier.after(&records[..count]));
        derived.checkpoint.endorsement = checkpoint.endorsement;
        (derived.checkpoint == *checkpoint).then_some(derived)
    }

    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Never under a charter that lacks someone whom the totals name.
    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        if !self.totals.are_listed(charter) {
            verifier.note_unlisted();
            return false;
        }
        Manifest::of(&self.bytes) == self.checkpoint.body.totals
            && self.checkpoint.is_proof(charter, verifier)
    }

    /// Whether these are the later books.
    pub fn supersede(&self, other: &Self) -> bool {
        self.totals.follow(&other.totals)
            && (self.checkpoint.outranks(&other.checkpoint) || !other.totals.follow(&self.totals))
    }
}
