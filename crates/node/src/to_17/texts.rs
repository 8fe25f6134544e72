//! What orders texts. A recipient now keeps apart the tenures that it is sure of, and a replacement's texts from before there
//! were tenures no longer pass for the first handset's.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::string::String;
use alloc::vec::Vec;

use harrow_base::Time;
use harrow_base::disk::{Damaged, Disk, Table};
use serde::{Deserialize, Serialize};

type Pair = (u32, u32);
/// A life, and a position.
type Origin = (u32, u64);
type Tenure = (u32, u32);
type Key = [u32; 2];

const FIRST: Tenure = (0, 0);

#[derive(Serialize, Deserialize)]
struct Written {
    request: u64,
    life: u32,
    at: Time,
    folder: u8,
    body: String,
    is_overtaken: bool,
    tenure: Option<Tenure>,
    date: Option<Time>,
    block: Option<(Tenure, u32, u64)>,
}

/// The step, the tenure, and whether the disk is behind.
const TITLES: Table<u32, (u8, Tenure, bool)> = Table::new(0x2e);
const OUTBOX: Table<(Pair, u64), Written> = Table::new(0x30);
const ACKED: Table<Pair, u64> = Table::new(0x31);
/// Each life with the end of its texts, the highest tenure, and the recipient's own.
const REACHED: Table<Pair, (Vec<Origin>, Tenure, Tenure)> = Table::new(0x33);
const NEW_REACHED: Table<Pair, (Vec<Origin>, Tenure, Tenure, Tenure)> = Table::new(0x33);
const KEYS_STORED: Table<(Pair, Origin), Key> = Table::new(0x3a);
const NEW_KEYS_STORED: Table<(Pair, Origin), (Key, Tenure)> = Table::new(0x3a);

/// Format 16 took the highest tenure for sure, and the record goes on doing so.
pub fn note_sure_tenures(rows: &mut Disk) -> Result<(), Damaged> {
    for (pair, (runs, highest, own)) in REACHED.load::<Vec<_>>(rows)? {
        NEW_REACHED.insert(rows, &pair, &(runs, highest, own, highest));
    }
    for (text, key) in KEYS_STORED.load::<Vec<_>>(rows)? {
        NEW_KEYS_STORED.insert(rows, &text, &(key, FIRST));
    }
    Ok(())
}

/// Format 16 gave the first tenure, and no date, to every text of 0.5.0. One that waits on a handset which has replaced or met
/// another was written before that handset's takeover, like any text with no tenure.
pub fn withdraw_first_tenure(rows: &mut Disk) -> Result<(), Damaged> {
    let (titles, acked) = (TITLES.load::<BTreeMap<_, _>>(rows)?, ACKED.load::<BTreeMap<_, _>>(rows)?);
    let (mut undated, mut other_lives) = (Vec::new(), BTreeSet::new());
    for row in OUTBOX.rows(rows) {
        let ((pair, position), text) = row?;
        if text.tenure != Some(FIRST) || text.date.is_some() || text.block.is_some() {
            other_lives.insert((pair, text.life));
        } else if acked.get(&pair).is_none_or(|&it| it <= position)
            && titles.get(&pair.0).is_some_and(|it| *it != (0, FIRST, false))
        {
            undated.push(((pair, position), text));
        }
    }
    for (key, text) in undated.into_iter().filter(|((pair, _), it)| !other_lives.contains(&(*pair, it.life)))
    {
        OUTBOX.insert(rows, &key, &Written { tenure: None, ..text });
    }
    Ok(())
}

#[test]
fn only_a_replacements_own_waiting_texts_from_before_tenures_lose_the_first() {
    let mut rows = Disk::new();
    // Member 1 is taking over, and member 2 has done so since the last upgrade.
    TITLES.insert(&mut rows, &1, &(2, FIRST, false));
    TITLES.insert(&mut rows, &2, &(0, (0, 7), false));
    for pair in [(0, 9), (1, 9), (2, 9)] {
        ACKED.insert(&mut rows, &pair, &1);
        let kinds =
            [(5, None, None), (5, None, None), (6, Some(Time::ZERO), None), (7, None, Some((FIRST, 0, 0)))];
        for (position, (life, date, block)) in (0..).zip(kinds) {
            let (at, body, tenure) = (Time::ZERO, String::new(), Some(FIRST));
            let text =
                Written { request: 0, life, at, folder: 0, body, is_overtaken: false, tenure, date, block };
            OUTBOX.insert(&mut rows, &(pair, position), &text);
        }
    }
    withdraw_first_tenure(&mut rows).unwrap();
    let texts = OUTBOX.load::<Vec<_>>(&rows).unwrap().into_iter();
    let untenured = Vec::from_iter(texts.filter_map(|(key, it)| it.tenure.is_none().then_some(key)));
    assert_eq!(untenured, [((1, 9), 1), ((2, 9), 1)]);
}
