//! The parts of what witnesses pass round a ward.

use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId, SEATS};

use crate::papers::{Reference, Seat, Seats, Tally, Wire};
use crate::rules::Seq;

/// How far something that collects signatures has got on its way round a ward.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trip {
    /// The seats that it has been to, or is to leave out.
    pub visited: Seats,
    /// Tells one try from another, and says which seats it [avoids](Self::avoided).
    pub lap: u8,
}

impl Trip {
    pub const LAPS: u8 = 16;
    /// The laps below this are for retries.
    pub const RETRY_LAPS: u8 = 2 * SEATS as u8;

    /// A retry goes to two of the seats only if it cannot do without them, so that no seat can swallow every try.
    pub fn avoided(lap: u8) -> Seats {
        let (first, gap) = (usize::from(lap) % SEATS, 1 + usize::from(lap) / SEATS);
        [first, (first + gap) % SEATS].into_iter().filter(|_| lap < Self::RETRY_LAPS).collect()
    }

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

/// The votes on a batch so far, on their way to the next seat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Token {
    pub batch: Reference,
    pub trip: Trip,
    /// The seats that the batch's multicasts have most likely reached.
    pub reached: Seats,
    /// The sender is still catching up, and has not voted.
    pub is_from_waking: bool,
    pub tally: Tally,
}

impl Wire for Token {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.batch.emit(to, charter);
        self.trip.emit(to, charter);
        self.reached.emit(to, charter);
        to.flag(self.is_from_waking);
        self.tally.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (batch, trip) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let reached = Wire::parse(from, charter)?;
        Ok(Self { batch, trip, reached, is_from_waking: from.flag()?, tally: Wire::parse(from, charter)? })
    }
}

/// What a witness lacks before it can vote on a batch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Want {
    /// The batch itself.
    pub batch: Option<Reference>,
    /// What settles each payer's numbers from this one on, or else what proves their latest takings, but for
    /// the records that the asker holds already, given by a byte of each one's hash.
    pub accounts: Vec<(MemberId, Seq, Reference)>,
    /// Batches that the asker holds without their votes, so that the votes alone will do.
    pub uncertified: Vec<Reference>,
}

impl Wire for Want {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.batch.emit(to, charter);
        to.number(self.accounts.len() as u64, 1);
        for (payer, next, held) in &self.accounts {
            payer.emit(to, charter);
            next.emit(to, charter);
            Some(*held).filter(|held| held.0 != [0; 3]).emit(to, charter);
        }
        self.uncertified.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (batch, count) = (Wire::parse(from, charter)?, from.number(1)?);
        let account = |_| {
            let (payer, next) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
            Ok((payer, next, Option::parse(from, charter)?.unwrap_or(Reference([0; 3]))))
        };
        let accounts = (0..count).map(account).collect::<Result<_, _>>()?;
        Ok(Self { batch, accounts, uncertified: Wire::parse(from, charter)? })
    }
}
