//! Orders and certificates, as format 15 saved them.

use std::collections::BTreeMap;

use harrow_charter::{Amount, MemberId, WardId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Order {
    pub payer: MemberId,
    pub seq: u32,
    pub deed: Deed,
    pub options: Options,
    pub all_receipted: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Deed {
    Pay(MemberId, Amount),
    Void(u8),
    Heed(u32, Amount),
    Claim,
}

type Mark = (u32, bool);

#[derive(Serialize, Deserialize)]
pub enum Options {
    None,
    LegacyMark(Mark),
    Extended(Option<Mark>, u16, PaidFor),
    DerivedMark(Mark, u16, PaidFor),
}

#[derive(Serialize, Deserialize)]
pub enum PaidFor {
    Anything,
    Sale(u16),
    Refund(u32),
}

/// Its ward, stamp, round and orders.
type Batch = (WardId, u32, u16, Vec<Order>);
/// Each seat's objections, and the signature.
type Tally = (BTreeMap<u64, BTreeMap<u8, u8>>, Vec<u8>);
pub type Certificate = (Batch, Tally);
