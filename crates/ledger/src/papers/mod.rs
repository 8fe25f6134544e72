//! Everything that is signed, and how it is written on the air. `stored` has the one encoding that never changes.

mod batch;
mod batch_wire;
mod bypass;
mod certificate;
mod check;
mod checkpoint;
mod credits;
mod derive;
mod endorsement;
mod history;
mod history_hash;
mod nonce;
mod open_payments;
mod order;
mod pages;
mod pledge;
mod record;
mod sale_link;
mod sale_number;
mod sales_wire;
mod stored;
mod total;
mod totals;
mod unlocking;
mod verified;

use alloc::vec::Vec;

pub(crate) use batch::KEPT_DAYS;
pub use batch::{Batch, DAY, Reference, Stamp, Submission};
pub use bypass::Bypass;
pub use certificate::{Certificate, Objections, Phase, Tally};
pub use check::{AgeSecs, Check, Checks, Credited, View};
pub use checkpoint::{Checkpoint, CheckpointBody, ClosedBooks, Height};
pub use credits::{BroughtForward, Ceiling, Challenge, Cut, RunningTotals, Voucher};
pub use endorsement::{Attestation, Endorsed, Endorsement};
use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::keys::SigningKey;
use harrow_charter::signature::Signature;
use harrow_charter::{Charter, MemberId, SEATS, WardId};
pub use history::{HistoryAnswer, HistoryPage, HistoryQuery};
pub use history_hash::{HistoryHash, SignedHistory};
pub use nonce::Nonce;
pub use open_payments::OpenPayments;
pub use order::{Deed, Mark, Order, Reason, SignedOrder};
pub use pages::{Download, Manifest, PAGE_BYTES, page_of};
pub use pledge::Pledge;
pub use record::{Record, RecordKey};
pub use sale_link::{Memo, NOTE_BYTES_MAX, PaidFor, SaleLink};
pub use sale_number::{Hour, Lease, Leased, NoSuchSale, SaleNumber};
use serde::{Deserialize, Serialize};
pub use total::Total;
pub use totals::{AccountState, Claimed, Totals};
pub use unlocking::{Clearance, Grounds, Opening, Reports, first_round, is_keys_own};
pub use verified::Verified;

/// A thing with a form on the air. `parse` accepts only members and wards that the charter lists.
pub trait Wire: Sized {
    fn emit(&self, to: &mut Writer, charter: &Charter);
    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed>;

    fn to_bytes(&self, charter: &Charter) -> Vec<u8> {
        let mut writer = Writer::new();
        self.emit(&mut writer, charter);
        writer.finish()
    }

    fn from_bytes(bytes: &[u8], charter: &Charter) -> Result<Self, Malformed> {
        let mut reader = Reader::new(bytes);
        let parsed = Self::parse(&mut reader, charter)?;
        reader.finish().map(|()| parsed)
    }
}

impl Wire for u32 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number((*self).into(), 4);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.small(4)
    }
}

impl Wire for u16 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number((*self).into(), 1);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.small(1)
    }
}

impl Wire for u8 {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.fixed((*self).into(), 8);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        Ok(from.fixed(8)? as Self)
    }
}

impl Wire for bool {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.flag(*self);
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        from.flag()
    }
}

impl Wire for MemberId {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number(self.0.into(), 11);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        listed(from.small(11)?, charter.members.len()).map(Self::at)
    }
}

impl Wire for WardId {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        to.number(self.0.into(), 2);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        listed(from.small(2)?, charter.wards.len()).map(Self::at)
    }
}

crate::wire_fields!(Signature { 0 });

impl<T: Wire + Copy + Default, const N: usize> Wire for [T; N] {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.iter().for_each(|item| item.emit(to, charter));
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let mut items = [T::default(); N];
        for item in &mut items {
            *item = T::parse(from, charter)?;
        }
        Ok(items)
    }
}

impl<T: Wire> Wire for Option<T> {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.flag(self.is_some());
        if let Some(inner) = self {
            inner.emit(to, charter);
        }
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        from.flag()?.then(|| T::parse(from, charter)).transpose()
    }
}

impl<A: Wire, B: Wire> Wire for (A, B) {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.0.emit(to, charter);
        self.1.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        Ok((A::parse(from, charter)?, B::parse(from, charter)?))
    }
}

/// Every item takes at least a bit, so the input's length bounds the list's.
impl<T: Wire> Wire for Vec<T> {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        to.number(self.len() as u64, 1);
        self.iter().for_each(|item| item.emit(to, charter));
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        (0..from.number(1)?).map(|_| T::parse(from, charter)).collect()
    }
}

fn listed(index: usize, count: usize) -> Result<usize, Malformed> {
    if index < count { Ok(index) } else { Err(Malformed) }
}

/// A witness's place among its ward's seven.
pub type Seat = usize;

/// Some of a ward's seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seats(u8);

impl Seats {
    pub fn with(self, seat: Seat) -> Self {
        Self(self.0 | 1 << seat)
    }

    pub fn without(self, seat: Seat) -> Self {
        Self(self.0 & !(1 << seat))
    }

    pub fn contains(self, seat: Seat) -> bool {
        self.0 >> seat & 1 == 1
    }

    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = Seat> {
        (0..SEATS).filter(move |&seat| self.contains(seat))
    }

    pub fn others(self) -> Self {
        Self(!self.0 & ((1 << SEATS) - 1))
    }
}

impl FromIterator<Seat> for Seats {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> Self {
        seats.into_iter().fold(Self::default(), Self::with)
    }
}

impl Wire for Seats {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        (0..SEATS).for_each(|seat| to.flag(self.contains(seat)));
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        (0..SEATS)
            .try_fold(Self::default(), |seats, seat| Ok(if from.flag()? { seats.with(seat) } else { seats }))
    }
}

fn seat_key(charter: &Charter, ward: WardId, seat: Seat) -> &SigningKey {
    &charter.relay(charter.ward(ward).seats[seat]).key.signing
}

/// The start of a signed message. It keeps kinds of message, and exchanges, apart.
fn heading(kind: &str, charter: &Charter) -> Vec<u8> {
    [b"harrow ", kind.as_bytes(), &[0], &charter.id].concat()
}

/// The same for what a witness signs. It names the bench once any of the ward's relays has been replaced.
fn witness_heading(kind: &str, ward: WardId, charter: &Charter) -> Vec<u8> {
    match charter.bench(ward) {
        0 => heading(kind, charter),
        bench => heading(&alloc::format!("{kind} {bench}"), charter),
    }
}
