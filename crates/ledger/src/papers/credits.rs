//! What a ward signs about its members' payments to others. Each paper stays true for ever, and none holds a date.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Charter, MemberId, SEATS, WardId};
use serde::{Deserialize, Serialize};

use super::{Attestation, Manifest, OpenPayments, Total, Wire};
use crate::rules::Seq;
use crate::wire_fields;

/// The ward has paid each of these members at least so much. It lets them spend that, and stands in for any number of
/// certificates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher {
    pub lines: Vec<(MemberId, i128)>,
}
wire_fields!(Voucher { lines });

impl Attestation for Voucher {
    const KIND: &str = "voucher";
}

impl Voucher {
    /// So many fit a frame with the signature.
    pub const LINES_MAX: usize = 20;

    pub fn sum_for(&self, member: MemberId) -> i128 {
        self.lines.iter().find(|(of, _)| *of == member).map_or(0, |&(_, sum)| sum)
    }
}

/// Exactly what the ward had paid some members of another, at some moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningTotals {
    pub to: WardId,
    pub lines: Vec<(MemberId, Total)>,
    pub ceiling: Option<Ceiling>,
}
wire_fields!(RunningTotals { to, lines, ceiling });

impl Attestation for RunningTotals {
    const KIND: &str = "running totals";
}

impl RunningTotals {
    /// Three frames' worth.
    pub const LINES_MAX: usize = 40;
}

/// Every payment to that other ward which was final before the challenge was drawn is in `certified` or in `open`.
/// Each signer holds exactly `certified`, and has no vote that `open` leaves out. Five signers include an honest voter
/// of every certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ceiling {
    pub challenge: Challenge,
    pub certified: Total,
    pub open: OpenPayments,
}
wire_fields!(Ceiling { challenge, certified, open });

/// A random number from each seat of the asking ward, or zero. A seat that finds its own in a paper knows, by its own
/// clock, a moment before the paper was signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Challenge(pub [u32; SEATS]);

impl Wire for Challenge {
    fn emit(&self, to: &mut Writer, _: &Charter) {
        self.0.iter().for_each(|&token| to.fixed(token.into(), u32::BITS));
    }

    fn parse(from: &mut Reader, _: &Charter) -> Result<Self, Malformed> {
        let mut challenge = Self::default();
        for token in &mut challenge.0 {
            *token = from.fixed(u32::BITS)? as u32;
        }
        Ok(challenge)
    }
}

/// What the ward's members paid one member at the numbers below a [`Cut`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BroughtForward {
    pub member: MemberId,
    pub total: Total,
    pub cut: Manifest,
}
wire_fields!(BroughtForward { member, total, cut });

impl Attestation for BroughtForward {
    const KIND: &str = "brought forward";
}

/// A number for each of a ward's accounts. It parts the payments that a sum stands for from those that count singly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut(pub BTreeMap<MemberId, Seq>);

impl Cut {
    pub fn at(&self, payer: MemberId) -> Seq {
        self.0.get(&payer).copied().unwrap_or(0)
    }

    /// The numbers, in the order of the ward's list of members. `None` if this charter lacks one of the accounts.
    pub fn to_bytes(&self, ward: WardId, charter: &Charter) -> Option<Vec<u8>> {
        let mut numbers = Vec::from_iter(charter.ward(ward).members.iter().map(|&payer| self.at(payer)));
        // So that the bytes are the same under every edition that lists the accounts.
        numbers.truncate(numbers.iter().rposition(|&seq| seq > 0).map_or(0, |last| last + 1));
        let is_used = |seq: &&Seq| **seq > 0;
        (numbers.iter().filter(is_used).count() == self.0.values().filter(is_used).count())
            .then(|| numbers.to_bytes(charter))
    }

    /// Fails if this charter lacks one of the accounts.
    pub fn from_bytes(bytes: &[u8], ward: WardId, charter: &Charter) -> Result<Self, Malformed> {
        let (numbers, members) = (Vec::<Seq>::from_bytes(bytes, charter)?, &charter.ward(ward).members);
        let used = numbers.into_iter().enumerate().filter(|&(_, seq)| seq > 0);
        let accounts = used.map(|(place, seq)| Ok((*members.get(place).ok_or(Malformed)?, seq)));
        accounts.collect::<Result<_, _>>().map(Self)
    }
}
