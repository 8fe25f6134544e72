//! Texts were ordered by lives and dates. They are now ordered by tenure, and all that 0.5.0 kept is of the first.

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use serde::{Deserialize, Serialize};

type Pair = (u32, u32);
/// A life, and a position.
type Origin = (u32, u64);
type Tenure = (u32, u32);
/// No field that is added as one of these has a value yet.
type Absent = Option<()>;

#[derive(Serialize, Deserialize)]
struct Written {
    request: u64,
    life: u32,
    at: Time,
    folder: u8,
    body: String,
    is_overtaken: bool,
}

impl Written {
    /// With its tenure, its date by radio and its block.
    fn widened(self) -> (Self, Option<Tenure>, Absent, Absent) {
        (self, Some((0, 0)), None, None)
    }
}

type Stored = (Pair, Time, u8, String, Option<Origin>);

const OUTBOX: Table<(Pair, u64), Written> = Table::new(0x30);
const INBOX: Table<u64, Stored> = Table::new(0x32);
/// Each life, with the end of its texts. One that ended at 0 said that the latest text was unknown.
const REACHED: Table<Pair, Vec<(u32, u64)>> = Table::new(0x33);
const DATES: u8 = 0x37;
const HEARD_LATE: u8 = 0x3b;
const SET_ASIDE: Table<(Pair, Origin), (Written, (u64, u64))> = Table::new(0x3c);

pub fn give_first_tenure(rows: &mut Disk) -> Result<(), Damaged> {
    rewrite(rows, &OUTBOX, Written::widened)?;
    rewrite(rows, &SET_ASIDE, |(written, place)| (written.widened(), place, Absent::None))?;
    rewrite(rows, &INBOX, |stored| (stored, Tenure::default(), Absent::None, Absent::None))?;
    rewrite(rows, &REACHED, |mut runs| {
        runs.retain(|&(_, end)| end > 0);
        (runs, Tenure::default(), Tenure::default())
    })?;
    rows.retain(|key, _| !matches!(key.first(), Some(&(DATES | HEARD_LATE))));
    Ok(())
}

fn rewrite<K, V, W>(rows: &mut Disk, table: &Table<K, V>, change: impl Fn(V) -> W) -> Result<(), Damaged>
where
    K: Serialize + for<'a> Deserialize<'a>,
    V: Serialize + for<'a> Deserialize<'a>,
    W: Serialize + for<'a> Deserialize<'a>,
{
    let old = rows.take_table(table.prefix);
    table.rows(&old).try_for_each(|row| {
        row.map(|(key, value)| Table::new(table.prefix).insert(rows, &key, &change(value)))
    })
}

#[test]
fn a_reader_forgets_its_doubt_and_its_dates_and_nothing_else() {
    let mut rows = Disk::new();
    REACHED.insert(&mut rows, &(0, 1), &vec![(7, 3), (1, 0)]);
    rows.insert([DATES, 0, 1, 7], [0]);
    rows.insert([0x38, 0, 1, 7, 2], []);
    give_first_tenure(&mut rows).unwrap();
    let (reached, marked): (&[u8], &[u8]) = (&[0x33, 0, 1], &[0x38, 0, 1, 7, 2]);
    assert_eq!(Vec::from_iter(rows.iter()), [(reached, &[1, 7, 3, 0, 0, 0, 0][..]), (marked, &[])]);
}
