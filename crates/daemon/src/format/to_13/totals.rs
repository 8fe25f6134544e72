//! Statements and reminders give way to running totals.

use std::collections::BTreeMap;

use harrow_base::Time;
use harrow_base::bits::Reader;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::{Amount, MemberId, RelayId, WardId};

type Stamp = u32;
/// How a taking begins: its payer, number, payee and amount, then its signers, certificate, arrival and stamp.
type Taking = (MemberId, u32, MemberId, Amount, Vec<RelayId>, Vec<u8>, Time, Stamp);
const TAKINGS: Table<(MemberId, MemberId, u32), Taking> = Table::new(0x23);
const FLOORS: Table<(MemberId, WardId), i128> = Table::new(0x43);
/// How a statement begins: its ward, member and challenge, then the least and most that were paid, and their latest stamp.
type Statement = (WardId, MemberId, u32, i128, i128, Stamp);
const STATEMENTS: Table<(MemberId, WardId), Statement> = Table::new(0x24);
/// A till's statements and its marks on restored ones. A witness's confirmed reminders, copies for leavers and stamps.
const DROPPED: [u8; 5] = [STATEMENTS.prefix, 0x4c, 0x1a, 0x1b, 0x1f];
/// The tables whose rows end with a closing's totals, which gain a map of digests.
const CLOSED_TOTALS: [u8; 3] = [0x13, 0x17, 0x75];

/// A till counted a statement's sum and the takings stamped after it. That becomes its floor, so its balance is unchanged.
pub fn replace_statements(rows: &mut Disk) -> Result<(), Damaged> {
    let (mut writes, mut statements) = (Writes::default(), STATEMENTS.load::<BTreeMap<_, _>>(rows)?);
    for (_, (_, _, payee, amount, _, certificate, _, stamp)) in TAKINGS.load::<Vec<_>>(rows)? {
        let ward = Reader::new(&certificate).small(2).map(WardId);
        if let Some((.., least, _, until)) = ward.ok().and_then(|it| statements.get_mut(&(payee, it)))
            && stamp > *until
        {
            *least += i128::from(amount);
        }
    }
    statements.iter().for_each(|(key, (.., least, _, _))| FLOORS.put(&mut writes, key, least));
    writes.apply_to(rows);
    rows.retain(|key, _| key.first().is_none_or(|table| !DROPPED.contains(table)));
    CLOSED_TOTALS.into_iter().for_each(|table| crate::format::append_to_rows(rows, table, &[0]));
    Ok(())
}
