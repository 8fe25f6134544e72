//! A certificate from its bytes: the document's "Layout".

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use crate::bits::Bits;
use crate::directory::{Directory, SEATS};

const ORDERS_MAX: u64 = 250;
const CHAIN_MAX: usize = 4;
pub const CLAIM: u8 = 5;
const LEASE: u8 = 6;
/// The subject whose number has eight bytes.
pub const LONG_SALE: u8 = 3;
pub const EXTENDED: u8 = 4;
const DERIVED: u8 = 8;
const PAYING_FORMS: [u64; 4] = [0, 1, 3, 6];
const SUM_BOUND: u64 = 1 << 53;

#[derive(Clone, Debug, PartialEq)]
pub struct Certificate {
    pub ward: u16,
    pub stamp: u32,
    pub round: u16,
    pub orders: Vec<Order>,
    pub votes: Vec<Vote>,
    pub signature: [u8; 48],
}

/// The fields of the canonical form.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Order {
    pub payer: u32,
    pub seq: u32,
    pub kind: u8,
    pub target: u32,
    pub sum: u64,
    pub receipted: bool,
    pub marking: u8,
    pub mark: u32,
    /// These three are signed only if `marking` is 4 or more.
    pub round: u16,
    pub subject: u8,
    pub reference: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Vote {
    pub seat: usize,
    /// Why, by place.
    pub objections: BTreeMap<u8, u8>,
}

impl Certificate {
    pub fn parse(bytes: &[u8], directory: &Directory) -> Result<Self> {
        let mut bits = Bits::new(bytes);
        let ward = bits.number(2, directory.wards.len() as u64)? as u16;
        let stamp = bits.number(20, 1 << 32)? as u32;
        let round = bits.number(0, 1 << 16)? as u16;
        let orders = orders(&mut bits, &directory.wards[usize::from(ward)].members, directory)?;
        let votes = votes(&mut bits)?;
        let mut signature = [0; 48];
        for byte in &mut signature {
            *byte = bits.fixed(8)? as u8;
        }
        bits.finish()?;
        Ok(Self { ward, stamp, round, orders, votes, signature })
    }
}

fn orders(bits: &mut Bits, payers: &[u32], directory: &Directory) -> Result<Vec<Order>> {
    let (members, capacity) = (directory.members.len() as u64, directory.capacity);
    let count = bits.number(2, ORDERS_MAX)? + 1;
    let has_rare = bits.flag()?;
    let (gaps, seqs, mut payees, mut base) = (bits.fixed(4)?, bits.fixed(4)?, bits.fixed(4)?, 0);
    if payees == 15 {
        (base, payees) = (bits.number(12, members)?, bits.fixed(4)?);
    }
    let (mut orders, mut along) = (Vec::new(), 0);
    for _ in 0..count {
        along += bits.ladder(gaps, payers.len() as u64)? as usize;
        let payer = *payers.get(along).context("a payer is not of the ward")?;
        let seq = bits.ladder(seqs, 1 << 32)? as u32;
        let mut order = Order { payer, seq, receipted: bits.flag()?, ..Order::default() };
        let is_plain = !has_rare || bits.flag()?;
        if is_plain || options(bits, &mut order)? {
            order.target = ((base + bits.number(payees, capacity)?) % capacity) as u32;
            ensure!(u64::from(order.target) < members, "a payee is not in this directory: get a later one");
            let (scale, digits) = if !bits.flag()? {
                (10, 6)
            } else if !bits.flag()? {
                (100, 3)
            } else {
                (1, 9)
            };
            order.sum = bits.ladder(digits, SUM_BOUND)? * scale;
            ensure!(order.sum < SUM_BOUND, "an amount is too large");
        } else if order.kind == LEASE {
            (order.target, order.sum) = (bits.number(20, 1 << 32)? as u32, bits.number(0, 1 << 32)?);
        } else if order.kind != CLAIM {
            order.kind = 1 + bits.fixed(2)? as u8;
            if order.kind == 4 {
                (order.target, order.sum) = (bits.number(4, 1 << 32)? as u32, bits.number(12, SUM_BOUND)?);
            }
        }
        orders.push(order);
    }
    for chain in orders.chunk_by(|one, next| one.payer == next.payer) {
        ensure!(chain.len() <= CHAIN_MAX, "a chain is too long");
        let follows = |pair: &[Order]| pair[0].seq.checked_add(1) == Some(pair[1].seq);
        ensure!(chain.windows(2).all(follows), "a chain skips a number");
    }
    Ok(orders)
}

/// Reads what stands between `plain` and the deed, and says whether the order pays.
fn options(bits: &mut Bits, order: &mut Order) -> Result<bool> {
    mark(bits, order)?;
    let pays = bits.flag()?;
    if !pays || order.marking > 0 {
        return Ok(pays);
    }
    order.round = bits.number(0, 1 << 16)? as u16;
    mark(bits, order)?;
    let mut form = bits.number(0, 8)?;
    if form == 5 {
        form = bits.number(0, 7)?;
        ensure!(
            order.marking > 0 && PAYING_FORMS.contains(&form),
            "only a marked payment has a derived mark"
        );
        order.marking += DERIVED;
    }
    match form {
        1 => (order.subject, order.reference) = (1, bits.fixed(16)?),
        2 => order.kind = CLAIM,
        3 => (order.subject, order.reference) = (2, bits.number(5, 1 << 32)?),
        6 => (order.subject, order.reference) = (LONG_SALE, long_sale(bits)?),
        7 => order.kind = LEASE,
        _ => {}
    }
    if order.round > 0 || order.marking > 0 || !matches!(form, 0 | 4) {
        order.marking += EXTENDED;
    }
    Ok(PAYING_FORMS.contains(&form))
}

fn long_sale(bits: &mut Bits) -> Result<u64> {
    let sale = if bits.flag()? { bits.fixed(50)? } else { bits.number(27, u64::MAX)? };
    ensure!((1 << 16..3 << 48).contains(&sale), "a sale's long number is out of range");
    Ok(sale)
}

fn mark(bits: &mut Bits, order: &mut Order) -> Result<()> {
    if bits.flag()? {
        (order.marking, order.mark) = (1 + u8::from(bits.flag()?), bits.fixed(32)? as u32);
    }
    Ok(())
}

fn votes(bits: &mut Bits) -> Result<Vec<Vote>> {
    let voters = bits.fixed(SEATS as u64)?;
    let (mut votes, mut objections) = (Vec::new(), BTreeMap::new());
    for seat in (0..SEATS).filter(|seat| voters >> (SEATS - 1 - seat) & 1 == 1) {
        if bits.flag()? {
            objections.clear();
            for _ in 0..bits.number(0, u64::MAX)? {
                objections.insert(bits.number(3, ORDERS_MAX)? as u8, bits.fixed(2)? as u8);
            }
        }
        votes.push(Vote { seat, objections: objections.clone() });
    }
    Ok(votes)
}
