//! The bytes of a ward's totals, whose hash a checkpoint names. `docs/checkpoints.md` specifies them.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::bits::{Malformed, Reader, Writer};
use harrow_charter::{Amount, MemberId, WardId};
use serde::Deserialize;

use crate::papers::total::{SHORT_DIGEST_BITS, emit_sum, parse_sum};
use crate::papers::{AccountState, Claimed, HistoryHash, SignedHistory, Stamp, Total, Totals};
use crate::rules::Seq;

/// As releases up to 0.3 wrote them, in postcard. The earliest had only the first three fields.
#[derive(Deserialize)]
struct DatedTotals {
    accounts: BTreeMap<MemberId, DatedAccount>,
    paid: BTreeMap<MemberId, i128>,
    proven: BTreeMap<(MemberId, WardId), i128>,
    _takeovers: Option<BTreeMap<MemberId, u128>>,
    _later_midnight: Option<Stamp>,
    digests: BTreeMap<MemberId, u16>,
}

type DatedAccount = (Seq, i128, Option<(u32, Amount)>);

impl Totals {
    pub fn to_stored(&self) -> Vec<u8> {
        let mut to = Writer::new();
        emit_by_member(&self.accounts, &mut to, |account, to| {
            to.number(account.next.into(), 4);
            emit_sum(account.spent, to);
            to.number((account.next - account.unreceipted_from).into(), 1);
            to.flag(account.guest_was_last);
            to.flag(account.heeded.is_some());
            if let Some((amendment, limit)) = account.heeded {
                to.number(amendment.into(), 4);
                emit_sum(limit.into(), to);
            }
        });
        emit_by_member(&self.claims, &mut to, |claim, to| {
            to.number(claim.round.into(), 1);
            to.flag(claim.is_guests);
        });
        emit_by_member(&self.paid, &mut to, |total, to| {
            emit_sum(total.sum, to);
            to.fixed(total.digest, SHORT_DIGEST_BITS);
        });
        // Releases up to 0.4 ended here.
        let high_bits = self.paid.values().map(|total| total.digest >> SHORT_DIGEST_BITS);
        if high_bits.clone().any(|bits| bits != 0) || !self.histories.is_empty() {
            high_bits.for_each(|bits| to.fixed(bits, u64::BITS - SHORT_DIGEST_BITS));
        }
        // And those up to 0.6 here.
        if !self.histories.is_empty() {
            emit_by_member(&self.histories, &mut to, |history, to| {
                to.number(history.since.into(), 0);
                to.bytes(&history.hash.0);
            });
        }
        to.finish()
    }

    pub fn from_stored(bytes: &[u8]) -> Result<Self, Malformed> {
        let mut from = Reader::new(bytes);
        let accounts = parse_by_member(&mut from, |from| {
            let (next, spent): (Seq, _) = (from.small(4)?, parse_sum(from)?);
            let unreceipted_from = next.checked_sub(from.small(1)?).ok_or(Malformed)?;
            let guest_was_last = from.flag()?;
            let heeded = from.flag()?.then(|| Ok((from.small(4)?, parse_limit(from)?))).transpose()?;
            Ok(AccountState { next, spent, unreceipted_from, guest_was_last, heeded })
        })?;
        let claims = parse_by_member(&mut from, |from| {
            Ok(Claimed { round: from.small(1)?, is_guests: from.flag()? })
        })?;
        let mut paid = parse_by_member(&mut from, |from| {
            Ok(Total { sum: parse_sum(from)?, digest: from.fixed(SHORT_DIGEST_BITS)? })
        })?;
        if from.clone().finish().is_err() {
            for total in paid.values_mut() {
                total.digest |= from.fixed(u64::BITS - SHORT_DIGEST_BITS)? << SHORT_DIGEST_BITS;
            }
        }
        let history =
            |from: &mut Reader| Ok(SignedHistory { since: from.small(0)?, hash: HistoryHash(from.array()?) });
        let histories = match from.clone().finish() {
            Ok(()) => BTreeMap::new(),
            Err(_) => parse_by_member(&mut from, history)?,
        };
        from.finish().map(|()| Self { accounts, claims, paid, histories, proven: BTreeMap::new() })
    }

    pub(in crate::papers) fn from_dated(bytes: &[u8]) -> Result<Self, Malformed> {
        let DatedTotals { accounts, paid, proven, digests, .. } =
            postcard::from_bytes(&[bytes, &[0, 0, 0]].concat()).map_err(|_| Malformed)?;
        let account = |(member, (next, spent, heeded))| {
            (member, AccountState { next, spent, unreceipted_from: next, guest_was_last: false, heeded })
        };
        let total =
            |(payee, sum)| (payee, Total { sum, digest: digests.get(&payee).map_or(0, |&it| it.into()) });
        let (accounts, paid) = (accounts.into_iter().map(account), paid.into_iter().map(total));
        Ok(Self { accounts: accounts.collect(), paid: paid.collect(), proven, ..Self::default() })
    }
}

fn parse_limit(from: &mut Reader) -> Result<Amount, Malformed> {
    u64::try_from(parse_sum(from)?).ok().and_then(|it| it.try_into().ok()).ok_or(Malformed)
}

fn emit_by_member<T>(lines: &BTreeMap<MemberId, T>, to: &mut Writer, emit: impl Fn(&T, &mut Writer)) {
    to.number(lines.len() as u64, 4);
    let mut first = 0;
    for (member, line) in lines {
        to.number((member.0 - first).into(), 0);
        emit(line, to);
        first = member.0 + 1;
    }
}

fn parse_by_member<T>(
    from: &mut Reader,
    parse: impl Fn(&mut Reader) -> Result<T, Malformed>,
) -> Result<BTreeMap<MemberId, T>, Malformed> {
    let (count, mut first) = (from.number(4)?, 0u32);
    let line = |_| {
        let member = first.checked_add(from.small(0)?).ok_or(Malformed)?;
        first = member.checked_add(1).ok_or(Malformed)?;
        Ok((MemberId(member), parse(from)?))
    };
    (0..count).map(line).collect()
}
