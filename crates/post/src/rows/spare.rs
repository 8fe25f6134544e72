//! A second copy of the rows that waiting texts rest on. A text that waits is nowhere else, so a driver keeps these where
//! no damage to the first copy can reach.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Writes, try_retain};
use serde::de::DeserializeOwned;

use crate::lineage::Origin;
use crate::store::{ACKED, KEYS_SENT, OUTBOX, Pair, SET_ASIDE, UNSENT, VOUCHED};

/// Each outbox from its last ended text on, which tells whose life the next one follows, with its keys and its count. While
/// an added backup's texts wait, it has all that conversation's sent texts, since any may be in their lineage.
#[derive(Default)]
pub struct Spare {
    pub rows: Disk,
}

impl Spare {
    /// No row of any other is copied.
    pub const TABLES: [u8; 6] =
        [OUTBOX.prefix, ACKED.prefix, KEYS_SENT.prefix, SET_ASIDE.prefix, VOUCHED.prefix, UNSENT.prefix];

    pub fn of(disk: &Disk) -> Result<Self, Damaged> {
        let (needs, mut rows) = (Needs::of(disk)?, Disk::new());
        for (key, value) in disk.iter().filter(|(key, _)| is_copied(key)) {
            needs.includes(key)?.then(|| rows.insert(key, value));
        }
        Ok(Self { rows })
    }

    /// Takes up the changes of one commit to the first copy, and returns those that it has made.
    pub fn follow<'a>(
        &mut self,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Result<Writes, Damaged> {
        let mut writes = Writes::default();
        for (key, value) in changes.filter(|(key, _)| is_copied(key)) {
            writes.0.insert(key.into(), value.map(Vec::from));
        }
        writes.clone().apply_to(&mut self.rows);
        if !writes.is_empty() {
            let needs = Needs::of(&self.rows)?;
            try_retain(&mut self.rows, |key, _| {
                let is_needed = needs.includes(key)?;
                writes.0.extend((!is_needed).then(|| (key.into(), None)));
                Ok(is_needed)
            })?;
        }
        Ok(writes)
    }

    /// Mends what is left of a damaged disk, before it is [trimmed](super::trim). That may be of the commit before, so the
    /// copy's rows win. It gives nothing to an outbox that another image of the disk has written.
    pub fn refill(self, disk: &mut Disk) -> Result<(), Damaged> {
        let mut forked = Vec::new();
        for (key, value) in self.rows.iter() {
            let kept = disk.get(key).map(|kept| OUTBOX.read(key, kept)).transpose()?.flatten();
            if let Some((((pair, _), kept), (_, copy))) = kept.zip(OUTBOX.read(key, value)?) {
                forked.extend((kept.life != copy.life && !kept.is_lost() && !copy.is_lost()).then_some(pair));
            }
        }
        for (key, value) in self.rows.iter() {
            if !forked.contains(&start_of(key)?) {
                disk.insert(key, value);
            }
        }
        Ok(())
    }
}

/// Every key here begins with its conversation.
fn start_of<T: DeserializeOwned>(key: &[u8]) -> Result<T, Damaged> {
    postcard::from_bytes(&key[1..]).map_err(|_| Damaged { table: key[0] })
}

fn is_copied(key: &[u8]) -> bool {
    key.first().is_some_and(|table| Spare::TABLES.contains(table))
}

struct Needs {
    acked: BTreeMap<Pair, u64>,
    /// The conversations in which a backup's texts wait.
    detours: BTreeSet<Pair>,
}

impl Needs {
    fn of(rows: &Disk) -> Result<Self, Damaged> {
        let detours = UNSENT.rows(rows).map(|row| row.map(|((pair, _), _)| pair));
        Ok(Self { acked: ACKED.load(rows)?, detours: detours.collect::<Result<_, _>>()? })
    }

    fn includes(&self, key: &[u8]) -> Result<bool, Damaged> {
        let pair = start_of(key)?;
        let first_waiting = self.acked.get(&pair).copied().unwrap_or(0);
        Ok(if self.detours.contains(&pair) {
            true
        } else if key[0] == OUTBOX.prefix {
            start_of::<(Pair, u64)>(key)?.1.saturating_add(1) >= first_waiting
        } else if key[0] == KEYS_SENT.prefix {
            start_of::<(Pair, Origin)>(key)?.1.position >= first_waiting
        } else {
            key[0] != SET_ASIDE.prefix
        })
    }
}
