//! What two witnesses say of their logs.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId};

use super::EarlyCurb;
use crate::papers::{Nonce, Order, Pledge, Reference, Seats, Stamp, Wire};
use crate::rules::Seq;
use crate::wire_fields;

/// A place in a log: a record's stamp, then the first 16 bits of its hash.
pub type Position = u64;
/// The last of them.
pub const LOG_END: Position = (1 << 48) - 1;

/// What a witness's word on its ward's past is worth, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Memory {
    /// Its disk was emptied or is known to be old, and it has not caught up since.
    Lost,
    /// It is waking, so its disk may be an old one.
    Unchecked,
    /// It has forgotten no vote, but may lack old records. Either it is waking and its keeper has vouched for its disk,
    /// or it is awake and has yet to get the records that a copied checkpoint counts.
    Current,
    /// It is awake.
    #[default]
    Checked,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Question {
    pub is_waking: bool,
    /// When a waking asker started, if it knows the date.
    pub started: Option<Stamp>,
    /// The asker's memory is [`Memory::Lost`], which it may have found out since it last answered.
    pub has_forgotten: bool,
    /// A name for that loss, for as long as the asker is waking from it or has doubts from it. Peers fence each off once.
    pub loss: Option<Nonce>,
    /// The asker is waking, or has doubts left from that, and wants the peer's locks in full.
    pub wants_pledges: bool,
    /// Who is to answer.
    pub of: Seats,
    pub holding: Holding,
    /// From a waking witness, with its first stretch: a sketch of its locks.
    pub locks: Vec<Reference>,
}

/// What a witness holds of one stretch of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Holding {
    /// What the records are named by.
    pub salt: Nonce,
    /// Only the ward's own records that the checkpoint does not count are compared.
    pub is_of_tail: bool,
    pub from: Position,
    /// `None` for no end.
    pub until: Option<Position>,
    pub sketch: Vec<Reference>,
    /// Where the peer's last list of locks ended, if it had more.
    pub locks_from: Option<Reference>,
}

/// Enough of an order's hash that nobody can make two alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint(pub [Reference; 5]);

impl Fingerprint {
    pub fn of(order: &Order) -> Self {
        Self::of_bytes(&order.canonical())
    }

    /// Stands for a promise of the last round at this number.
    pub fn of_last_promise((payer, seq): (MemberId, Seq)) -> Self {
        Self::of_bytes([payer.0.to_be_bytes(), seq.to_be_bytes()].as_flattened())
    }

    pub(super) fn of_bytes(bytes: &[u8]) -> Self {
        let hash = blake3::hash(bytes);
        Self(core::array::from_fn(|part| Reference(hash.as_bytes().as_chunks().0[part])))
    }
}

/// What the one who asked lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lacks {
    pub records: Vec<Reference>,
    /// Where to ask again from, if there are too many to name.
    pub rest: Option<Position>,
    /// For a waking witness's first stretch: the peer's locks, but for some that the two share.
    pub open: Vec<Reference>,
    /// With those: the orders that it has voted for and that the steward has since overtaken, or that rest on other wards' payments,
    /// its promises of the last round, and the warrants of its votes.
    pub overtaken: Vec<Fingerprint>,
    /// With the first stretch, if they were asked for: all that the peer has pledged at open numbers, or may have
    /// before it lost its memory.
    pub pledges: Vec<Pledge>,
    /// And what it may have pledged if its disk is an old image.
    pub untraced: Vec<Pledge>,
    /// With those: the curbs that it heeds ahead of the log.
    pub curbs: Vec<EarlyCurb>,
    /// Where to ask again from, if there are too many of all these to name. No records are named until the last of them.
    pub locks_rest: Option<Reference>,
    /// That of the one who answers.
    pub memory: Memory,
}

impl Wire for Question {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let Holding { salt, is_of_tail, from, until, sketch, locks_from } = &self.holding;
        to.flag(self.is_waking);
        to.flag(self.has_forgotten);
        to.flag(self.wants_pledges);
        if self.is_waking {
            self.started.emit(to, charter);
        }
        if self.wants_pledges {
            self.loss.emit(to, charter);
        }
        self.of.emit(to, charter);
        (*salt, *is_of_tail).emit(to, charter);
        emit_position(to, Some(*from).filter(|&from| from > 0));
        emit_position(to, *until);
        sketch.emit(to, charter);
        locks_from.emit(to, charter);
        self.locks.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (is_waking, has_forgotten, wants_pledges) = (from.flag()?, from.flag()?, from.flag()?);
        let started = if is_waking { Wire::parse(from, charter)? } else { None };
        let loss = if wants_pledges { Wire::parse(from, charter)? } else { None };
        let (of, (salt, is_of_tail)) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let (start, until) = (parse_position(from)?.unwrap_or(0), parse_position(from)?);
        let (sketch, locks_from) = Wire::parse(from, charter)?;
        let holding = Holding { salt, is_of_tail, from: start, until, sketch, locks_from };
        let locks = Wire::parse(from, charter)?;
        until
            .is_none_or(|until| start <= until)
            .then_some(Self { is_waking, started, has_forgotten, loss, wants_pledges, of, holding, locks })
            .ok_or(Malformed)
    }
}

impl Wire for Lacks {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.records.emit(to, charter);
        emit_position(to, self.rest);
        self.open.emit(to, charter);
        self.overtaken.emit(to, charter);
        self.pledges.emit(to, charter);
        self.untraced.emit(to, charter);
        self.curbs.emit(to, charter);
        self.locks_rest.emit(to, charter);
        to.fixed(self.memory as u64, 2);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (records, rest) = (Wire::parse(from, charter)?, parse_position(from)?);
        let ((open, overtaken), (pledges, untraced)) = Wire::parse(from, charter)?;
        let ((curbs, locks_rest), memory) = (Wire::parse(from, charter)?, from.fixed(2)? as usize);
        let memory = [Memory::Lost, Memory::Unchecked, Memory::Current, Memory::Checked][memory];
        Ok(Self { records, rest, open, overtaken, pledges, untraced, curbs, locks_rest, memory })
    }
}

wire_fields!(Fingerprint { 0 });

fn emit_position(to: &mut Writer, position: Option<Position>) {
    to.flag(position.is_some());
    position.inspect(|&position| to.fixed(position, 48));
}

fn parse_position(from: &mut Reader) -> Result<Option<Position>, Malformed> {
    from.flag()?.then(|| from.fixed(48)).transpose()
}
