//! The section "Bytes" of `docs/checkpoints.md`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::bits::Bits;
use crate::directory::{Directory, SEATS};
use crate::verify::{QUORUM, heading, verify_sum};

const U32: u64 = 1 << 32;

/// What a ward's checkpoint proves, by member.
#[derive(Debug, PartialEq, Eq)]
pub struct Checkpoint {
    /// Each account's next number, and what it has spent before that.
    pub accounts: BTreeMap<u64, (u64, u128)>,
    pub paid: BTreeMap<u64, u128>,
}

impl Checkpoint {
    pub fn verify(checkpoint: &[u8], totals: &[u8], directory: &Directory) -> Result<Self> {
        let mut bits = Bits::new(checkpoint);
        let ward = bits.number(2, 1 << 16)? as u16;
        ensure!(!bits.flag()?, "it is an earlier release's closing");
        let (numbers, rounds) = (bits.number(8, u64::MAX)?, bits.number(8, u64::MAX)?);
        let (length, digest) = (bits.number(12, U32)? as u32, array::<32>(&mut bits)?);
        let has_signed = (0..SEATS).map(|_| bits.flag()).collect::<Result<Vec<_>>>()?;
        let (signers, signature) = ((0..SEATS).filter(|&seat| has_signed[seat]), array(&mut bits)?);
        bits.finish()?;

        ensure!(signers.clone().count() >= QUORUM, "fewer than five signed");
        ensure!(totals.len() == length as usize && blake3::hash(totals) == digest, "these are other totals");
        let body = [
            &directory.id[..],
            &ward.to_be_bytes(),
            &numbers.to_be_bytes(),
            &rounds.to_be_bytes(),
            &length.to_be_bytes(),
            &digest,
        ]
        .concat();
        let message = |bench| [heading("checkpoint", bench).as_bytes(), &body].concat();
        verify_sum(&signature, ward, directory, |bench| {
            signers.clone().map(|seat| (seat, message(bench))).collect()
        })?;
        Self::read(totals, numbers, rounds)
    }

    fn read(totals: &[u8], numbers: u64, rounds: u64) -> Result<Self> {
        let mut bits = Bits::new(totals);
        let accounts = list(&mut bits, |bits| {
            let (next, spent) = (bits.number(4, U32)?, sum(bits)?);
            let (_unreceipted, _is_guests) = (bits.number(1, next + 1)?, bits.flag()?);
            if bits.flag()? {
                let (_amendment, _limit) = (bits.number(4, U32)?, sum(bits)?);
            }
            Ok((next, spent))
        })?;
        let claims = list(&mut bits, |bits| Ok((bits.number(1, 1 << 16)?, bits.flag()?).0))?;
        let paid = list(&mut bits, |bits| Ok((sum(bits)?, bits.fixed(16)?).0))?;
        if bits.left() >= 8 {
            paid.values().try_for_each(|_| bits.fixed(48).map(drop))?;
        }
        if bits.left() >= 8 {
            let _histories = list(&mut bits, |bits| Ok((bits.number(0, U32)?, array::<16>(bits)?)))?;
        }
        bits.finish()?;
        ensure!(
            (accounts.values().map(|it| it.0).sum(), claims.values().sum()) == (numbers, rounds),
            "the height is false"
        );
        ensure!(
            accounts.values().map(|it| it.1).sum::<u128>() == paid.values().sum::<u128>(),
            "the two sides differ"
        );
        Ok(Self { accounts, paid })
    }
}

fn array<const N: usize>(bits: &mut Bits) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    for byte in &mut bytes {
        *byte = bits.fixed(8)? as u8;
    }
    Ok(bytes)
}

fn sum(bits: &mut Bits) -> Result<u128> {
    Ok((u128::from(bits.number(0, U32)?) << 60) + u128::from(bits.number(12, 1 << 60)?))
}

fn list<T>(bits: &mut Bits, line: impl Fn(&mut Bits) -> Result<T>) -> Result<BTreeMap<u64, T>> {
    let mut lines = BTreeMap::new();
    for _ in 0..bits.number(4, U32)? {
        let member = lines.last_key_value().map_or(0, |(last, _)| last + 1) + bits.number(0, U32)?;
        lines.insert(member, line(bits)?);
    }
    Ok(lines)
}
