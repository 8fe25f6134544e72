//! The statements that 0.1.0 left in a witness's log become floors under its members' takings.

use std::collections::BTreeMap;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{MemberId, WardId};

/// How the log's rows begin: the key with the witness's ward, and the record with its variant.
const RECORDS: Table<WardId, u8> = Table::new(0x10);
const STATEMENT: u8 = 1;
/// A statement goes on with the paying ward, the member, a challenge and the least that was paid.
const STATEMENTS: Table<WardId, (u8, WardId, MemberId, u32, i128)> = Table::new(0x10);
/// A floor, and the running total.
type Credit = (i128, (i128, u16));
const CREDITS: Table<(WardId, MemberId, WardId), Credit> = Table::new(0x19);

pub fn replace_by_floors(rows: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, mut credits) = (Writes::default(), CREDITS.load::<BTreeMap<_, _>>(rows)?);
    for (key, row) in rows.iter() {
        let Some((_, variant)) = RECORDS.read(key, row)? else { continue };
        if variant > STATEMENT {
            writes.0.insert(key.into(), Some([&[variant - 1], &row[1..]].concat()));
        } else if variant == STATEMENT
            && let Some((ward, (_, from, member, _, least))) = STATEMENTS.read(key, row)?
        {
            let credit = credits.entry((ward, member, from)).or_default();
            credit.0 = credit.0.max(least);
            CREDITS.put(&mut writes, &(ward, member, from), credit);
            writes.0.insert(key.into(), None);
        }
    }
    writes.apply_to(rows);
    Ok(())
}

#[test]
fn the_best_statement_becomes_the_floor_and_other_records_are_kept() {
    let (mut rows, source) = (Disk::new(), (WardId(3), MemberId(9), WardId(4)));
    // Postcard writes the sums 40 and 25 as 80 and 50.
    let records: [&[u8]; 4] = [&[0, 7], &[1, 4, 9, 0, 80, 7], &[1, 4, 9, 0, 50, 7], &[4, 7]];
    (0..).zip(records).for_each(|(place, record)| rows.insert([0x10, 3, place], record));
    replace_by_floors(&mut rows).unwrap();
    assert_eq!(CREDITS.load(&rows), Ok(vec![(source, (40, (0, 0)))]));
    assert_eq!(Vec::from_iter(rows.iter().filter(|it| it.0[0] == 0x10).map(|it| it.1)), [[0, 7], [3, 7]]);
}
