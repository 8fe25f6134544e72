//! Another disk's payment to a member who has left becomes unconfirmed.
//!
//! A payer that gives up on a leaver calls the payment receipted in its next order, and 0.4.0 believed that. No disk keeps the
//! receipt of a payment that another made, so none can tell its true lines from the false ones.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;

use super::orders::{Deed, Order};

const PAST: Table<(MemberId, u32), (Order, Time)> = Table::new(0x47);
const FORSAKEN: Table<(MemberId, u32), ()> = Table::new(0x4c);
const AMENDMENTS: u8 = 0x70;
/// The kind of amendment that says whether a member stays, and its word for one who has left.
const MEMBERSHIP: u8 = 8;
const LEFT: u8 = 2;

pub fn unconfirm_payments(rows: &mut Disk) -> Result<(), Damaged> {
    let amendments = rows.iter().filter(|(key, _)| key.first() == Some(&AMENDMENTS));
    let mut changes = Vec::from_iter(
        amendments
            .filter_map(|(_, row)| postcard::from_bytes::<(u32, u8, MemberId, u8)>(row).ok())
            .filter(|&(_, kind, ..)| kind == MEMBERSHIP),
    );
    changes.sort();
    let has_left: BTreeMap<_, _> = changes.into_iter().map(|(.., member, it)| (member, it == LEFT)).collect();
    let mut writes = Writes::default();
    for (number, (order, _)) in PAST.load::<Vec<_>>(rows)? {
        if matches!(order.deed, Deed::Pay(payee, _) if has_left.get(&payee) == Some(&true)) {
            FORSAKEN.put(&mut writes, &number, &());
        }
    }
    writes.apply_to(rows);
    Ok(())
}
