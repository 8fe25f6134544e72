//! Everything that handsets and witnesses say to each other about money.

mod comparing;
mod fields;

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::radio::Purpose;
use harrow_charter::{Address, Charter, MemberId, SEATS, WardId};

pub use self::comparing::{Holding, LOG_END, Lacks, Position, Question};
pub use self::fields::{Nonce, is_device};
use crate::papers::{
    Batch, Certificate, Closing, Opening, Record, Reference, Reports, Seat, Seats, SignedOrder, Stamp,
    Statement, Submission, Tally, Wire,
};
use crate::rules::Seq;

/// Declares the messages once, and derives from that how each is written: its number, then its fields.
macro_rules! messages {
    ($($(#[$doc:meta])* $number:literal $name:ident $purpose:ident { $($field:ident: $type:ty),* })*) => {
        #[derive(Clone, Debug, PartialEq, Eq)]
        pub enum Message {
            $($(#[$doc])* $name { $($field: $type),* },)*
        }

        impl Message {
            /// The number of each kind.
            pub const NUMBERS: &[u64] = &[$($number),*];

            pub fn purpose(&self) -> Purpose {
                match self {
                    $(Self::$name { .. } => Purpose::$purpose,)*
                }
            }
        }

        impl Wire for Message {
            fn emit(&self, to: &mut Writer, charter: &Charter) {
                match self {
                    $(Self::$name { $($field),* } => {
                        to.number($number, 2);
                        $($field.emit(to, charter);)*
                    })*
                }
            }

            fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
                match from.number(2)? {
                    $($number => Ok(Self::$name { $($field: Wire::parse(from, charter)?),* }),)*
                    _ => Err(Malformed),
                }
            }
        }
    };
}

messages! {
    // A payment, from first to last.

    /// A clerk to the ward's room.
    5 Roll Orders { call: RollCall }
    /// A payer to whichever clerk is in the room. A stallholder is reluctant to be the next.
    4 Offer Orders { order: SignedOrder, is_reluctant: bool }
    /// A clerk to those nearby: a batch has left.
    6 Departed Orders { ticket: Ticket }
    /// A clerk to those nearby: its batch is not back yet, and is still in hand.
    11 Delayed Acks {}
    /// A clerk to a ward.
    0 Submit Orders { submission: Submission }
    /// A witness to those of its peers that may not have heard the batch.
    1 Call Orders { submission: Submission, clerk: Address }
    /// A witness to the next.
    2 Tour Votes { ward: WardId, step: Step }
    /// The last witness to the clerk. The others overhear it.
    3 Seal Certificates { ward: WardId, batch: Reference, tally: Tally, spare: Spare }
    /// A clerk to those nearby, with what the seal said while that is news. Or a payee to a payer that missed it.
    22 Cry Certificates { certificate: Certificate, spare: Option<Spare> }
    /// A witness to the clerk: some signature in the batch is false.
    12 Spoiled Retries { batch: Reference }
    /// A certificate or a statement, from anyone to anyone who may lack it.
    7 Show Certificates { record: Record }
    /// A payee to a payer.
    8 Receipt Acks { tag: Nonce }
    /// A stallholder to the payers in earshot.
    28 Receipts Acks { paid: Vec<Paid> }
    /// A payer to a payee who has most likely heard the certificate. The answer is `Receipt` or `Missed`.
    21 WantReceipt Retries { payer: MemberId, seq: Seq, payee: MemberId }
    /// A payer to those nearby or to their ward, or a payee to the payer: does anyone hold the certificate for this number?
    10 Missed Retries { payer: MemberId, seq: Seq }

    // Unlocking a number.

    /// A key holder to their ward, or a witness to a peer that wanted this paper.
    18 Open Retries { opening: Opening }
    /// A witness to the next, round all seven seats.
    13 Inquiry Retries { opening: Opening, asker: Address, trip: Trip, reports: Option<Reports> }
    /// The last witness to the key holder.
    14 Reported Retries { reports: Reports }
    /// A witness to a member's own handset: this number needs its attention.
    15 Nudge Upkeep { payer: MemberId, seq: Seq }

    // Statements.

    /// A handset to a ward.
    16 AskStatement Upkeep { ward: WardId, member: MemberId, challenge: Nonce, is_urgent: bool }
    /// A witness to the next.
    17 Draft Upkeep { statement: Statement, asker: Address, trip: Trip, redrafts: u32, is_urgent: bool }

    // Witnesses keeping up with each other.

    /// A witness to one peer, aloud.
    9 Want Retries { ward: WardId, of: Seats, want: Want }
    /// This is what I hold of the log. Tell me what I lack. It means nothing to a peer that has closed its
    /// books up to some other day.
    19 Compare Upkeep { ward: WardId, closed: Option<Stamp>, question: Question }
    /// The answer to `Compare`, with no `lacks` if the sketch was too short. `tag` authenticates it.
    20 Compared Upkeep { ward: WardId, lacks: Option<Lacks>, tag: Nonce }
    /// Send me these, which you named.
    23 Fetch Upkeep { ward: WardId, is_waking: bool, salt: Nonce, records: Vec<Reference>, papers: Vec<Reference> }
    /// A witness to all its peers: I have caught up.
    31 Awake Upkeep { ward: WardId }

    // Closing the books.

    /// A witness to the next.
    24 Close Upkeep { closing: Closing, trip: Trip }
    /// A witness to a peer: this is my latest closing. Tell me yours if it is later.
    25 Closed Upkeep { ward: WardId, closing: Option<Closing> }
    /// A witness to a peer.
    26 WantTotals Upkeep { ward: WardId, until: Stamp, page: u32 }
    /// The answer to `WantTotals`.
    27 Totals Upkeep { ward: WardId, until: Stamp, page: u32, bytes: Vec<u8> }
}

impl Message {
    /// If this shows that a clerk has its seal, the bytes that any other copy of the seal begins with.
    pub fn ends_seal(self, charter: &Charter) -> Option<[u8; 4]> {
        let Self::Cry { certificate: Certificate { batch, tally }, spare: Some(spare) } = self else {
            return None;
        };
        Self::Seal { ward: batch.ward, batch: batch.reference(), tally, spare }
            .to_bytes(charter)
            .first_chunk()
            .copied()
    }
}

/// A clerk's answer to offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollCall {
    pub ward: WardId,
    /// Picked by chance, to break a tie between two clerks.
    pub clerk: u8,
    /// How many payers are in the batch so far.
    pub orders: u8,
    pub leaves_in_s: u8,
    pub is_last: bool,
    pub taken: Vec<MemberId>,
    /// A payer who is to be the clerk from now on.
    pub successor: Option<MemberId>,
}

impl Wire for RollCall {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        to.bytes(&[self.clerk, self.orders, self.leaves_in_s]);
        to.flag(self.is_last);
        self.taken.emit(to, charter);
        self.successor.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, [clerk, orders, leaves_in_s], is_last) =
            (Wire::parse(from, charter)?, from.array()?, from.flag()?);
        let (taken, successor) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        Ok(Self { ward, clerk, orders, leaves_in_s, is_last, taken, successor })
    }
}

/// What bystanders know a batch by. It takes no hashing, and a clash only upsets their count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub ward: WardId,
    pub stamp: Stamp,
    pub orders: u8,
}

impl Ticket {
    pub fn of(batch: &Batch) -> Self {
        Self { ward: batch.ward, stamp: batch.stamp, orders: batch.orders.len() as u8 }
    }
}

impl Wire for Ticket {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        self.stamp.emit(to, charter);
        to.index(self.orders.into(), Batch::ORDERS_MAX + 1);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, stamp) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        Ok(Self { ward, stamp, orders: from.index(Batch::ORDERS_MAX + 1)? as u8 })
    }
}

/// A receipt, and whose it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Paid {
    pub payer: MemberId,
    pub tag: Nonce,
}

impl Wire for Paid {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.payer.emit(to, charter);
        self.tag.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { payer: Wire::parse(from, charter)?, tag: Wire::parse(from, charter)? })
    }
}

/// The airtime that the hardest pressed of a batch's voters had in hand. Clerks pace the ward's next batches by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spare(u8);

impl Spare {
    pub const PLENTY: Self = Self(7);
    const UNIT: Duration = Duration::from_millis(1500);

    pub fn of(reserve: Duration) -> Self {
        Self((reserve.div_duration_f32(Self::UNIT) as u8).min(Self::PLENTY.0))
    }

    pub fn at_least(self) -> Duration {
        Self::UNIT * self.0.into()
    }
}

impl Wire for Spare {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed(self.0.into(), 3);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(Self(from.fixed(3)? as u8))
    }
}

/// One step of a batch's tour.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Step {
    pub batch: Reference,
    pub trip: Trip,
    /// The batch has just been called out, and an echo may yet bring it to those who lack it.
    pub is_being_called: bool,
    /// The speaker is still catching up, and has not voted.
    pub is_from_waking: bool,
    /// Who is to go on, the first that can. Empty in a step that is sent to one seat.
    pub takers: Vec<Seat>,
    pub spare: Spare,
    pub tally: Tally,
}

impl Step {
    pub const TAKERS_MAX: usize = 3;
}

impl Wire for Step {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.batch.emit(to, charter);
        self.trip.emit(to, charter);
        to.flag(self.is_being_called);
        to.flag(self.is_from_waking);
        to.index(self.takers.len(), Self::TAKERS_MAX + 1);
        self.takers.iter().for_each(|&seat| to.index(seat, SEATS));
        self.spare.emit(to, charter);
        self.tally.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (batch, trip) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let (is_being_called, is_from_waking) = (from.flag()?, from.flag()?);
        let takers =
            (0..from.index(Self::TAKERS_MAX + 1)?).map(|_| from.index(SEATS)).collect::<Result<_, _>>()?;
        let (spare, tally) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        Ok(Self { batch, trip, is_being_called, is_from_waking, takers, spare, tally })
    }
}

/// What a witness has missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Want {
    /// The votes on a batch that it has.
    Seal(Reference),
    /// A batch, with its votes if it has them yet.
    Batch(Reference),
    /// What settles this payer's numbers from this one on, or else what proves their latest takings, but
    /// for the records that the asker holds already, given by a byte of each one's hash.
    Account(MemberId, Seq, Reference),
}

impl Wire for Want {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        let (kind, reference) = match *self {
            Self::Seal(reference) => (0, reference),
            Self::Batch(reference) => (1, reference),
            Self::Account(payer, next, held) => {
                to.fixed(2, 2);
                payer.emit(to, charter);
                next.emit(to, charter);
                return held.emit(to, charter);
            }
        };
        to.fixed(kind, 2);
        reference.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(match from.fixed(2)? {
            0 => Self::Seal(Wire::parse(from, charter)?),
            1 => Self::Batch(Wire::parse(from, charter)?),
            2 => Self::Account(
                Wire::parse(from, charter)?,
                Wire::parse(from, charter)?,
                Wire::parse(from, charter)?,
            ),
            _ => return Err(Malformed),
        })
    }
}

/// How far something has got on its way round a ward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trip {
    pub visited: Seats,
    /// Tells one try from another.
    pub lap: u8,
}

impl Trip {
    pub const LAPS: u8 = 32;

    pub fn past(self, seat: Seat) -> Self {
        Self { visited: self.visited.with(seat), ..self }
    }
}

impl Wire for Trip {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.visited.emit(to, charter);
        to.index(self.lap.into(), Self::LAPS.into());
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok(Self { visited: Wire::parse(from, charter)?, lap: from.index(Self::LAPS.into())? as u8 })
    }
}
