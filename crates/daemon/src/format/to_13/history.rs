//! A request's fate is looked up in the ward's history, and its payee is no longer asked.

use std::collections::BTreeSet;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_base::{RequestId, Time};
use harrow_charter::{Amount, MemberId};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Keyed {
    place: u64,
    /// The payer, payee, amount, note and purpose.
    purchase: (MemberId, MemberId, Amount, String, PaidFor),
    keyed_at: Time,
    mark: u32,
    is_marked: bool,
    wants_release: bool,
    stage: Stage,
    keyed_on: Option<Time>,
}

#[derive(Serialize, Deserialize)]
enum PaidFor {
    Anything,
    Sale(u16),
    Refund(u32),
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Stage {
    InLine,
    Certified,
    Done(u8),
    Lapsed,
    PayeeLeft,
    LapsedUnpaid,
    Lapsing,
}

const PAYMENTS: Table<RequestId, Keyed> = Table::new(0x20);
const TRACES: Table<(MemberId, RequestId), ()> = Table::new(0x29);
/// The member's funds when each request was keyed in.
const MEANS: u8 = 0x2a;

/// A request whose payee was being asked about it may be in books that were closed with no history, so it lapses.
pub fn end_traces(rows: &mut Disk) -> Result<(), Damaged> {
    let traced =
        BTreeSet::from_iter(TRACES.load::<Vec<_>>(rows)?.into_iter().map(|((_, request), ())| request));
    let mut writes = Writes::default();
    for (request, keyed) in PAYMENTS.load::<Vec<_>>(rows)? {
        if traced.contains(&request) && keyed.stage == Stage::InLine {
            PAYMENTS.put(&mut writes, &request, &Keyed { stage: Stage::Lapsing, ..keyed });
        }
    }
    writes.apply_to(rows);
    rows.retain(|key, _| !key.first().is_some_and(|table| [TRACES.prefix, MEANS].contains(table)));
    Ok(())
}
