//! A desk kept the amendments that it withheld in its log, behind a mark. They now wait in its queue, as they were.
//! A relay no longer needs the serial of the last question that brought it curbs, since none is ever lifted.

use harrow_base::disk::{Damaged, Disk, Table};

const AMENDMENTS: u8 = 0x70;
/// The first withheld number. A repair wrote 0 if it could not tell.
const WITHHELD: Table<(), u32> = Table::new(0x77);
const LAST_CURBED: u8 = 0x8f;
const QUEUE: u8 = 0x91;

pub fn queue_withheld(rows: &mut Disk) -> Result<(), Damaged> {
    let first = WITHHELD.load::<Vec<_>>(rows)?.pop().map(|((), first)| first).filter(|&first| first > 0);
    rows.take_table(WITHHELD.prefix);
    rows.take_table(LAST_CURBED);
    let Some(first) = first else { return Ok(()) };
    for (key, row) in rows.take_table(AMENDMENTS) {
        let number: u32 = postcard::from_bytes(&key[1..]).map_err(|_| Damaged { table: AMENDMENTS })?;
        rows.insert([&[if number < first { AMENDMENTS } else { QUEUE }], &key[1..]].concat(), row);
    }
    Ok(())
}

#[test]
fn only_what_was_withheld_leaves_the_log() {
    let rows = |keys: &[&[u8]]| Disk::from_iter(keys.iter().map(|key| (key.to_vec(), vec![2])));
    let mut old = rows(&[&[0x70, 1], &[0x70, 2], &[0x70, 0x80, 1], &[0x77], &[0x8f]]);
    queue_withheld(&mut old).unwrap();
    assert_eq!(old, rows(&[&[0x70, 1], &[0x91, 2], &[0x91, 0x80, 1]]));
}
