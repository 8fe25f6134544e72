//! Handsets had no tenure, and two with one key took over from each other in turn. So each that has replaced or met another
//! takes over once more, and from then on the later one holds the account. An account's flag for being behind is now its title.

use harrow_base::disk::{Damaged, Disk, Table};

/// From which request on the disk was known to be behind, if it still is, and whether another handset may exist.
const RIVALS: Table<u32, (Option<u64>, bool)> = Table::new(0x2e);
/// The step, the tenure's generation and takeover, and whether the disk is behind.
const TITLES: Table<u32, (u8, u32, u32, bool)> = Table::new(0x2e);
const ACCOUNTS: Table<u32, ()> = Table::new(0x21);

const REPLACING: u8 = 1;
/// It gives way to a takeover that it has not seen, so a lost handset that is upgraded late does not win the account back.
const TAKING_OVER: u8 = 2;

pub fn give_titles(rows: &mut Disk) -> Result<(), Damaged> {
    for (member, (behind_from, may_exist)) in RIVALS.load::<Vec<_>>(&rows.take_table(RIVALS.prefix))? {
        if behind_from.is_some() || may_exist {
            let step = if behind_from.is_some() { REPLACING } else { TAKING_OVER };
            TITLES.insert(rows, &member, &(step, 0, 0, behind_from.is_some()));
        }
    }
    for (key, row) in rows.take_table(ACCOUNTS.prefix) {
        // The next number, the sum spent, and whether the last order was another device's come before the flag.
        let (_, from_flag) =
            postcard::take_from_bytes::<(u32, i128, bool)>(&row).map_err(|_| ACCOUNTS.damaged())?;
        let (_, after_flag) = from_flag.split_first().ok_or(ACCOUNTS.damaged())?;
        rows.insert(key, [&row[..row.len() - from_flag.len()], after_flag].concat());
    }
    Ok(())
}

#[test]
fn each_handset_that_has_replaced_or_met_another_takes_over_once() {
    use harrow_charter::Tenancy::{StoodDown, TakingOver};
    use harrow_ledger::wallet::{Passed, Title};

    let mut rows = Disk::new();
    for (member, rivals) in [(None, false), (None, true), (Some(3), true)].into_iter().enumerate() {
        RIVALS.insert(&mut rows, &(member as u32), &rivals);
    }
    rows.insert([0x21, 1], [0x80, 1, 6, 0, 1, 7, 8]);
    give_titles(&mut rows).unwrap();
    let titles = Table::<u32, Title>::new(0x2e).load::<Vec<_>>(&rows).unwrap().into_iter();
    let read = |(member, it): (_, Title)| {
        (member, it.tenancy(), it.is_behind(), it.after(Passed::Takeover).tenancy())
    };
    assert_eq!(
        Vec::from_iter(titles.map(read)),
        [(1, TakingOver, false, StoodDown), (2, TakingOver, true, TakingOver)]
    );
    assert_eq!(rows.iter().next().unwrap().1, [0x80, 1, 6, 0, 7, 8]);
}
