//! A stallholder's sales, and which payment settles which.
//!
//! A payment on the air names no sale, since every byte of it is paid for on each hop. So the till pairs
//! them afterwards, by amount and customer. The pairing is worked out afresh each time and moves no money.

use std::collections::BTreeMap;

use harrow_base::disk::Table;
use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Amount, MemberId};
use harrow_node::{Outcome, Payment, Taking};
use serde::{Deserialize, Serialize};

pub const TABLE: u8 = 0x60;
pub const SALES: Table<RequestId, Sale> = Table::new(TABLE);
/// Five market days at the busiest stall. Forgetting a sale loses its note, and never its payment.
pub const SALES_MAX: usize = 10_000;

/// An older sale has probably been abandoned, so it gives way to a newer one of the same amount.
const FRESH: Duration = Duration::from_secs(10 * 60);
const LAPSE: Duration = Duration::from_secs(12 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sale {
    pub id: RequestId,
    pub seller: MemberId,
    pub amount: Amount,
    /// Who was asked by radio. Without one, anybody may pay it.
    pub customer: Option<MemberId>,
    pub note: String,
    pub opened_at: Time,
    pub cancelled_at: Option<Time>,
}

impl Sale {
    pub fn is_open(&self, at: Time) -> bool {
        (self.opened_at..self.cancelled_at.unwrap_or(self.opened_at + LAPSE)).contains(&at)
    }
}

/// One member's trade, each list oldest first.
pub struct Till {
    /// Each taking, with the sale that it settled.
    pub paid: Vec<(Taking, Option<Sale>)>,
    pub unpaid: Vec<Sale>,
}

impl Till {
    pub fn pair(mut sales: Vec<Sale>, takings: Vec<Taking>) -> Self {
        sales.sort_by_key(|sale| sale.opened_at);
        let mut coming = sales.into_iter().peekable();
        let mut unpaid: BTreeMap<Amount, Vec<Sale>> = BTreeMap::new();
        let settle = |taking: Taking| {
            let at = taking.received_at;
            while let Some(sale) = coming.next_if(|sale| sale.opened_at <= at) {
                unpaid.entry(sale.amount).or_default().push(sale);
            }
            let alike = unpaid.entry(taking.amount).or_default();
            let best = (alike.iter().enumerate())
                .filter(|(_, sale)| {
                    sale.is_open(at) && sale.customer.is_none_or(|asked| asked == taking.payer)
                })
                .min_by_key(|(_, sale)| (sale.customer.is_none(), at.since(sale.opened_at) > FRESH));
            let sale = best.map(|(place, _)| place).map(|place| alike.remove(place));
            (taking, sale)
        };
        let paid = takings.into_iter().map(settle).collect();
        let mut unpaid: Vec<_> = unpaid.into_values().flatten().chain(coming).collect();
        unpaid.sort_by_key(|sale| sale.opened_at);
        Self { paid, unpaid }
    }
}

/// A refund is an ordinary payment whose id follows from the taking, so that it can be made only once.
/// Returns the refund that is pending or completed, or else the id for the next try.
pub fn refund_of<'a>(
    taking: &Taking,
    payments: &'a BTreeMap<RequestId, Payment>,
) -> Result<&'a Payment, RequestId> {
    let mut tries = blake3::Hasher::new_derive_key("harrow 2027 refund")
        .update(&taking.payer.0.to_le_bytes())
        .update(&taking.seq.to_le_bytes())
        .finalize_xof();
    loop {
        let mut bytes = [0; 8];
        tries.fill(&mut bytes);
        let id = RequestId(u64::from_le_bytes(bytes) >> 11);
        let payment = payments.get(&id).ok_or(id)?;
        if matches!(payment.outcome, None | Some(Outcome::Completed)) {
            return Ok(payment);
        }
    }
}
