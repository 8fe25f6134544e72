//! Earlier releases merged a backup's till into the live one, and kept two tables for that.
//!
//! One had the lines that a day had reduced to sums, which only a merge read. The other had the backup's refunds. The wallet
//! lists those from the account's history, so only the fact that the backup itself made one, and so counted it, is kept.

use harrow_base::disk::{Damaged, Disk, Table};

/// The customer, the taking's number, the sum, and which refund of that sum it is.
type Entry = (u32, u32, u64, Option<u32>);
/// When it was asked for, when it moved, and the date of its stamp if another disk made it.
type RefundTicks = (u64, Option<(u64, u64)>, Option<u64>);

const CARRIED_REFUNDS: Table<(u32, Entry), RefundTicks> = Table::new(0x65);
const KEPT_BOOKINGS: Table<(u32, Entry), u32> = Table::new(0x66);
const DROPPED_LINES: u8 = 0x68;
const COUNTED: u32 = 0;

pub fn end_merges(rows: &mut Disk) -> Result<(), Damaged> {
    rows.take_table(DROPPED_LINES);
    for (key, (.., made_on)) in CARRIED_REFUNDS.load::<Vec<_>>(&rows.take_table(CARRIED_REFUNDS.prefix))? {
        if made_on.is_none() {
            KEPT_BOOKINGS.insert(rows, &key, &COUNTED);
        }
    }
    Ok(())
}

#[test]
fn a_refund_that_the_backup_made_stays_counted() {
    let ([own, others], mut rows) = ([4, 5].map(|seq| (9, (2, seq, 400, Some(0)))), Disk::new());
    CARRIED_REFUNDS.insert(&mut rows, &own, &(7, Some((8, 90)), None));
    CARRIED_REFUNDS.insert(&mut rows, &others, &(7, Some((8, 90)), Some(80)));
    rows.insert([DROPPED_LINES, 9], [0]);
    end_merges(&mut rows).unwrap();
    assert_eq!((KEPT_BOOKINGS.load(&rows), rows.iter().count()), (Ok(vec![(own, COUNTED)]), 1));
}
