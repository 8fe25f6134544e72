//! A till's base had a digest of 16 bits, and now needs one of 64. It is marked as lacking that, until a check supplies it.
//! It also gains a place for the paper that its ward signs.
//!
//! The other saved digests, and a ceiling's challenge, have grown too. Postcard writes a number alike in any width.

use harrow_base::disk::{Damaged, Disk, Table, Writes};

/// The cut, the total, and whether that has its digest.
type Base = (Vec<(u32, u32)>, (i128, u16), bool);
/// By payee and paying ward.
const BASES: Table<(u32, u16), Base> = Table::new(0x46);
const NEW_BASES: Table<(u32, u16), (Base, Option<()>)> = Table::new(0x46);

pub fn forget_digests(rows: &mut Disk) -> Result<(), Damaged> {
    let mut writes = Writes::default();
    for (key, (cut, total, _)) in BASES.load::<Vec<_>>(rows)? {
        NEW_BASES.put(&mut writes, &key, &((cut, total, false), None));
    }
    writes.apply_to(rows);
    Ok(())
}

#[test]
fn a_base_keeps_its_cut_and_its_sum() {
    let mut rows = Disk::new();
    rows.insert([0x46, 9, 1], [1, 4, 30, 80, 7, 1]);
    forget_digests(&mut rows).unwrap();
    assert_eq!(NEW_BASES.load(&rows), Ok(vec![((9, 1), ((vec![(4, 30)], (40, 7), false), None))]));
}
