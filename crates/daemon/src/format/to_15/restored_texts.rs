//! A handset counted the texts that came back with a backup, for their recipient to turn down. They are now delivered.

use harrow_base::disk::{Damaged, Disk, Table, Writes};

/// By sender and recipient.
const RESTORED: Table<(u32, u32), u64> = Table::new(0x36);

pub fn drop_marks(rows: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    RESTORED.load::<Vec<_>>(rows)?.iter().for_each(|(pair, _)| RESTORED.remove(&mut writes, pair));
    writes.apply_to(rows);
    Ok(())
}

#[test]
fn only_the_marks_go() {
    let mut rows = Disk::new();
    rows.insert([0x31, 0, 1], [2]);
    rows.insert([0x36, 0, 1], [3]);
    drop_marks(&mut rows).unwrap();
    assert_eq!(Vec::from_iter(rows.keys()), [[0x31, 0, 1]]);
}
