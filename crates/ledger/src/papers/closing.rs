//! Closing the books. A ward signs the totals of its old records, and can then forget those records.
//!
//! The totals name, for each account, the number from which it is still open. An order is counted in them if
//! its number is lower, and by its certificate if not. So however late a certificate turns up, and whatever
//! its stamp says, no payment is counted twice or left out.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_base::{Duration, Time};
use harrow_charter::keys::Secret;
use harrow_charter::signature::Verifier;
use harrow_charter::{Amount, Charter, MemberId, WardId};
use serde::{Deserialize, Serialize};

use super::{Certificate, Endorsement, Order, Record, Seat, Stamp, Wire, witness_heading};
use crate::rules::Seq;

/// Records are kept for this many whole days. A witness that was away for less can do the sums itself, and a
/// backup of the last few days can still learn what became of its pending payments. Under a week, so that a log holds one
/// market day and not two.
const KEPT_DAYS: u64 = 5;
pub const DAY: Duration = Duration::from_secs(86_400);

/// What the closed numbers of one account come to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    /// The first number that is not closed. Its order says that all before it were receipted, so nobody
    /// is still owed a certificate that has been dropped.
    pub open_from: Seq,
    pub spent: i128,
    /// The latest amendment that was heeded, and its limit.
    pub heeded: Option<(u32, Amount)>,
}

/// All that a ward remembers of the records that it has dropped.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub accounts: BTreeMap<MemberId, Carried>,
    /// The other side of the same payments, by payee.
    pub paid: BTreeMap<MemberId, i128>,
    /// The most that the ward's members had proven of their takings from each ward. Like a voucher's
    /// figure, it is a floor, and is never added to.
    pub proven: BTreeMap<(MemberId, WardId), i128>,
    /// Filters that an earlier release kept. Nothing reads them, but its closings' hashes cover them.
    pub takeovers: Option<BTreeMap<MemberId, u128>>,
    /// The latest midnight that the ward has closed, if that is later than this closing's, since the date has gone back.
    pub later_midnight: Option<Stamp>,
    /// Those of the [totals](super::Total) in `paid`. Payments that an earlier version closed have none.
    pub digests: BTreeMap<MemberId, u16>,
}

impl Totals {
    pub fn account(&self, member: MemberId) -> Carried {
        self.accounts.get(&member).copied().unwrap_or_default()
    }

    pub fn counts(&self, order: &Order) -> bool {
        order.seq < self.account(order.payer).open_from
    }

    /// Whether these totals count every order that `earlier` ones do.
    pub fn follow(&self, earlier: &Self) -> bool {
        earlier.accounts.iter().all(|(&member, was)| was.open_from <= self.account(member).open_from)
    }

    /// Whether they count all those, and more.
    pub fn exceed(&self, earlier: &Self) -> bool {
        self.follow(earlier) && !earlier.follow(self)
    }

    /// Postcard writes `None` as a zero, which the closings of older totals were signed without.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = postcard::to_allocvec(self).expect("totals are plain data");
        let are_absent = [self.digests.is_empty(), self.later_midnight.is_none(), self.takeovers.is_none()];
        bytes.truncate(bytes.len() - are_absent.into_iter().take_while(|&it| it).count());
        bytes
    }

    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(&[bytes, &[0, 0, 0]].concat()).ok()
    }
}

/// A ward's word on its totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    pub ward: WardId,
    /// A midnight. A witness signs only one closing for it.
    pub until: Stamp,
    /// Of the totals, as bytes.
    pub length: u32,
    pub digest: [u8; 32],
    pub endorsement: Endorsement,
}

impl Closing {
    /// The totals are fetched in pages of this size: four frames for each question.
    pub const PAGE_BYTES: usize = 600;

    /// The midnight up to which books may be closed on the day of `now`. Zero while the exchange is young.
    pub fn latest_at(now: Time) -> Stamp {
        let day = (now.as_secs() / DAY.as_secs()).saturating_sub(KEPT_DAYS);
        Stamp::at(Time::from_secs(day * DAY.as_secs()))
    }

    /// Whether a batch is stamped more than a day from now, so that no witness votes on it. A false early
    /// stamp would have a young order closed, and a false late one would keep an account from ever closing.
    /// Neither is unsafe, so the `date` by radio is good enough, whatever the witness's own clock says.
    pub fn is_misdated(stamp: Stamp, date: Time) -> bool {
        date.abs_diff(stamp.time()) > DAY
    }

    /// Whether a closing up to `until` was made under a false date, if `date` is true. It stands, but an earlier
    /// midnight may follow it.
    pub fn is_premature(until: Stamp, date: Time) -> bool {
        until > Self::latest_at(date + DAY)
    }

    pub fn unsigned(ward: WardId, until: Stamp, totals: &[u8]) -> Self {
        let (length, digest) = (totals.len() as u32, blake3::hash(totals).into());
        Self { ward, until, length, digest, endorsement: Endorsement::NONE }
    }

    fn message(&self, charter: &Charter) -> Vec<u8> {
        let heading = witness_heading("closing", self.ward, charter);
        let (ward, until, length) =
            (self.ward.0.to_be_bytes(), self.until.0.to_be_bytes(), self.length.to_be_bytes());
        [&heading[..], &ward, &until, &length, &self.digest].concat()
    }

    pub fn sign(&mut self, seat: Seat, secret: &Secret, charter: &Charter) {
        self.endorsement.add(seat, &secret.sign(&self.message(charter)));
    }

    /// Whether the signers so far did sign.
    pub fn is_genuine(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.is_genuine(self.ward, self.message(charter), charter, verifier)
    }

    /// Whether five witnesses did sign it.
    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        self.endorsement.has_quorum() && charter.ever(self.ward, &[], |then| self.is_genuine(then, verifier))
    }
}

impl Wire for Closing {
    fn emit(&self, to: &mut Writer, charter: &Charter) {
        self.ward.emit(to, charter);
        self.until.emit(to, charter);
        to.number(self.length.into(), 12);
        to.bytes(&self.digest);
        self.endorsement.emit(to, charter);
    }

    fn parse(from: &mut Reader, charter: &Charter) -> Result<Self, Malformed> {
        let (ward, until) = (Wire::parse(from, charter)?, Wire::parse(from, charter)?);
        let (length, digest) = (from.small(12)?, from.array()?);
        Ok(Self { ward, until, length, digest, endorsement: Wire::parse(from, charter)? })
    }
}

/// A closing, with the totals that it vouches for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClosedBooks {
    pub closing: Closing,
    pub totals: Totals,
}

impl ClosedBooks {
    /// `None` unless the bytes are the totals that the closing names.
    pub fn read(closing: &Closing, bytes: &[u8]) -> Option<Self> {
        let totals = (blake3::hash(bytes) == closing.digest).then(|| Totals::from_bytes(bytes))??;
        Some(Self { closing: closing.clone(), totals })
    }

    pub fn is_proof(&self, charter: &Charter, verifier: &dyn Verifier) -> bool {
        blake3::hash(&self.totals.to_bytes()) == self.closing.digest
            && self.closing.is_proof(charter, verifier)
    }

    /// Whether these are the later books. What they count decides, since a date can be false.
    pub fn supersede(&self, other: &Self) -> bool {
        self.totals.exceed(&other.totals)
            || self.totals.follow(&other.totals) && self.closing.until > other.closing.until
    }

    /// Every certificate that the ward has dropped, in this closing or any before it, was stamped earlier.
    pub fn latest_midnight(&self) -> Stamp {
        self.totals.later_midnight.unwrap_or(self.closing.until)
    }

    /// Empty beyond the last page.
    pub fn page(&self, page: u32) -> Vec<u8> {
        self.totals.to_bytes().chunks(Closing::PAGE_BYTES).nth(page as usize).unwrap_or_default().into()
    }

    /// Whether a certificate has nothing left to say, not even by its stamp.
    pub fn cover(&self, certificate: &Certificate) -> bool {
        certificate.batch.stamp < self.closing.until
            && certificate.backed().all(|(_, order)| self.totals.counts(order))
    }

    /// Whether the ward has no more need of a record that it holds.
    pub fn supplant(&self, record: &Record) -> bool {
        match record {
            Record::Certificate(it) if it.batch.ward == self.closing.ward => self.cover(it),
            Record::Certificate(it) => it.batch.stamp < self.closing.until,
            Record::Statement(it) => it.figures.until < self.closing.until,
            Record::Voucher(_) | Record::Totals(_) => true,
            Record::Bypass(it) => it.0.seq < self.totals.account(it.0.payer).open_from,
        }
    }
}

/// The totals of a closing, as far as their pages have come.
pub struct Copying {
    pub closing: Closing,
    bytes: Vec<u8>,
}

impl Copying {
    pub fn new(closing: Closing) -> Self {
        Self { closing, bytes: Vec::new() }
    }

    pub fn next_page(&self) -> u32 {
        (self.bytes.len() / Closing::PAGE_BYTES) as u32
    }

    /// Says whether it was the page that is wanted.
    pub fn add(&mut self, until: Stamp, page: u32, bytes: &[u8]) -> bool {
        let length = (self.closing.length as usize - self.bytes.len()).min(Closing::PAGE_BYTES);
        let is_wanted = (until, page, bytes.len()) == (self.closing.until, self.next_page(), length);
        self.bytes.extend(bytes.iter().filter(|_| is_wanted));
        is_wanted
    }

    pub fn is_whole(&self) -> bool {
        self.bytes.len() == self.closing.length as usize
    }

    /// `None` if some page was false. The copying then starts again.
    pub fn finish(&mut self) -> Option<ClosedBooks> {
        ClosedBooks::read(&self.closing, &core::mem::take(&mut self.bytes))
    }
}
