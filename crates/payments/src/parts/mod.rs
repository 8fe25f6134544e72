//! Batches and certificates that are longer than a frame. The mesh would cut them too, but its pieces must all reach one
//! place, and one that is lost loses the rest. These parts travel by themselves, and are erasure coded: any `count` different
//! ones make the whole. So a sender need not know which was lost, and one more part serves all who lack one.

mod assembly;
mod code;

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Address, Charter, Urgency};

pub use self::assembly::{Assembly, Broadcasts};
use crate::message::{Load, Message};
use crate::papers::{Certificate, Reference, Submission, Wire};
use crate::turn::Turn;

/// What a part's message adds to its bytes, with the aggregator's address in a call.
const HEADING_BYTES: usize = 9;
/// What is said aloud names no relay, so its frame has room for so much more.
const ALOUD_BYTES: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// A batch's reference, or a hash of a certificate's bytes.
    pub name: Reference,
    /// How many make the whole: from 2 to [`Part::COUNT_MAX`].
    pub count: u8,
    /// Below [`Part::INDICES`].
    pub index: u8,
    pub bytes: Vec<u8>,
}

impl Part {
    pub const COUNT_MAX: u8 = 9;
    pub const INDICES: u8 = 16;
}

/// It takes all that is left of its message.
impl Wire for Part {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.name.emit(to, charter);
        to.index(usize::from(self.count - 2), usize::from(Self::COUNT_MAX - 1));
        to.index(self.index.into(), Self::INDICES.into());
        to.bytes(&self.bytes);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let name = Wire::parse(from, charter)?;
        let count = from.index(usize::from(Self::COUNT_MAX - 1))? as u8 + 2;
        let index = from.index(Self::INDICES.into())? as u8;
        Ok(Self { name, count, index, bytes: from.bytes(from.bits_left() / 8)? })
    }
}

/// A set of parts' indices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Indices(u16);

impl Indices {
    pub fn with(self, index: u8) -> Self {
        Self(self.0 | 1 << index)
    }

    pub fn contains(self, index: u8) -> bool {
        self.with(index) == self
    }

    pub(crate) fn len(self) -> u8 {
        self.0.count_ones() as u8
    }

    /// How many more to ask for. Whoever holds enough and still asks has a false one.
    pub(crate) fn short_of(self, count: u8) -> u8 {
        count.saturating_sub(self.len()).max(1)
    }
}

impl Wire for Indices {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number(self.0.into(), 0);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.small(0).map(Self)
    }
}

/// The source of as many parts as are wanted.
pub(crate) struct Coded {
    name: Reference,
    pub count: u8,
    /// Padded with zeros to a multiple of `count`.
    bytes: Vec<u8>,
}

impl Coded {
    fn new(mut bytes: Vec<u8>, room: usize, name: impl FnOnce(&[u8]) -> Reference) -> Option<Self> {
        let count = bytes.len().div_ceil(room.max(1)).max(2);
        bytes.resize(bytes.len().next_multiple_of(count), 0);
        (count <= Part::COUNT_MAX.into()).then(|| Self { name: name(&bytes), count: count as u8, bytes })
    }

    /// `None` for a batch that goes whole. A ballot does, since its reference leaves out its grounds.
    pub fn of_batch(turn: &Turn, submission: &Submission) -> Option<Self> {
        let bytes = submission.to_bytes(turn.charter);
        (is_first_round(submission) && bytes.len() > capacity(turn, 1)).then_some(())?;
        Self::new(bytes, room(turn), |_| submission.batch.reference())
    }

    pub fn part(&self, index: u8) -> Part {
        let data = Vec::from_iter((0..).zip(self.bytes.chunks(self.bytes.len() / usize::from(self.count))));
        let index = index % Part::INDICES;
        Part { name: self.name, count: self.count, index, bytes: code::interpolate(&data, index) }
    }
}

pub(crate) fn is_first_round(submission: &Submission) -> bool {
    submission.batch.round == 0 && submission.grounds.is_none() && submission.prevotes.is_none()
}

fn name_of(bytes: &[u8]) -> Reference {
    Reference::of(blake3::hash(bytes).as_bytes())
}

fn room(turn: &Turn) -> usize {
    turn.carrier.piece_bytes().saturating_sub(HEADING_BYTES)
}

/// The bytes of a [`Submission`] that go in so many frames.
pub fn capacity(turn: &Turn, frames: usize) -> usize {
    // A `Submit` adds three bits.
    if frames == 1 { turn.carrier.piece_bytes() - 1 } else { frames * room(turn) }
}

pub fn frames(turn: &Turn, submission: &Submission) -> usize {
    Coded::of_batch(turn, submission).map_or(1, |it| it.count.into())
}

/// A batch on its way to its ward, a frame at a time.
pub struct Outbound {
    submission: Submission,
    coded: Option<Coded>,
    next: u8,
}

impl Outbound {
    pub fn new(turn: &Turn, submission: &Submission) -> Self {
        Self { submission: submission.clone(), coded: Coded::of_batch(turn, submission), next: 0 }
    }

    /// How many it takes, if none is lost. Each one after those makes up for any that was, or draws the seal again.
    pub fn frames(&self) -> usize {
        self.coded.as_ref().map_or(1, |it| it.count.into())
    }

    pub fn send_next(&mut self, turn: &mut Turn, to: Address) {
        let message = match &self.coded {
            Some(coded) => Message::Part { ward: self.submission.batch.ward, part: coded.part(self.next) },
            None => Message::Submit { submission: self.submission.clone() },
        };
        self.next = self.next.wrapping_add(1);
        turn.send(to, Urgency::Payment, &message);
    }
}

/// A certificate that is said to all in earshot, again and again.
pub struct Broadcast {
    pub certificate: Certificate,
    next: u8,
}

impl Broadcast {
    pub fn new(certificate: Certificate) -> Self {
        Self { certificate, next: 0 }
    }

    /// A long one goes with one part to spare. A repeat is half as long, since most who still lack it have some parts.
    pub fn send(&mut self, turn: &mut Turn, load: Option<Load>, is_repeat: bool) {
        let bytes = self.certificate.to_bytes(turn.charter);
        let is_long = bytes.len() > capacity(turn, 1) + ALOUD_BYTES - 1;
        let Some(coded) = is_long.then(|| Coded::new(bytes, room(turn) + ALOUD_BYTES, name_of)).flatten()
        else {
            let cry = Message::Cry { certificate: self.certificate.clone(), load };
            return turn.send(Address::Nearby, Urgency::Payment, &cry);
        };
        for _ in 0..if is_repeat { coded.count.div_ceil(2) } else { coded.count + 1 } {
            turn.send(
                Address::Nearby,
                Urgency::Payment,
                &Message::CryPart { load, part: coded.part(self.next) },
            );
            self.next = self.next.wrapping_add(1);
        }
    }
}
