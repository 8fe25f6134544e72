//! The notices that a relay or a handset keeps.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::Charter;
use harrow_charter::keys::PublicKey;
use harrow_charter::signature::Verifier;
use harrow_charter::stewardship::Change;
use harrow_payments::Turn;

use crate::Notice;
use crate::notice::{CURRENT_S, NOTICES_MAX, ShortId, current_dates};

const NOTICES: Table<u32, Notice> = Table::new(0x71);

/// A notice is checked as it arrives and not as it is loaded, and a member can put any into a backup.
pub fn keep_genuine_notices(
    charter: &Charter,
    disk: &mut Disk,
    verifier: &dyn Verifier,
) -> Result<(), Damaged> {
    let (notices, mut writes) = (NOTICES.load::<BTreeMap<_, _>>(disk)?, Writes::default());
    for notice in notices.values().filter(|notice| notice.was_genuine(charter, verifier)) {
        NOTICES.put(&mut writes, &notice.issued_s, notice);
    }
    disk.retain(|key, _| !key.starts_with(&[NOTICES.prefix]));
    writes.apply_to(disk);
    Ok(())
}

pub struct Board {
    notices: BTreeMap<u32, Notice>,
    /// The steward's key when a notice was last kept.
    signer: Option<PublicKey>,
    /// Those under an earlier key. They stay listed, but nobody else would take them.
    superseded: BTreeSet<u32>,
}

impl Board {
    pub fn load(turn: &Turn, disk: &Disk) -> Result<Self, Damaged> {
        let (notices, mut superseded) = (NOTICES.load::<BTreeMap<_, _>>(disk)?, BTreeSet::new());
        if let Some((newest, _)) = notices.last_key_value()
            && turn.charter.amendments().iter().any(|it| matches!(it.change, Change::HandOver(_)))
        {
            let recent = notices.range(newest.saturating_sub(CURRENT_S)..).map(|(_, it)| it);
            superseded.extend(
                recent.filter(|it| !it.is_genuine(turn.charter, turn.verifier)).map(|it| it.issued_s),
            );
        }
        Ok(Self { notices, signer: signer(turn.charter).cloned(), superseded })
    }

    /// Oldest first.
    pub fn all(&self) -> impl Iterator<Item = &Notice> {
        self.notices.values()
    }

    /// Those that are still fetched by whoever lacks them, oldest first.
    pub fn current<'a>(&'a self, turn: &Turn) -> impl DoubleEndedIterator<Item = &'a Notice> + use<'a> {
        let is_same_key = self.signer.as_ref() == signer(turn.charter);
        let recent = self.notices.range(current_dates(turn.date())).map(|(_, it)| it);
        recent.filter(move |it| is_same_key && !self.superseded.contains(&it.issued_s))
    }

    /// How many of those are to all, and how many to a village.
    pub fn counts(&self, turn: &Turn) -> [u32; 2] {
        [false, true]
            .map(|is_local| self.current(turn).filter(|it| it.village.is_some() == is_local).count() as u32)
    }

    pub fn short_ids(&self, turn: &Turn) -> Vec<ShortId> {
        self.current(turn).map(Notice::short_id).collect()
    }

    pub fn holds(&self, notice: &Notice) -> bool {
        self.notices.get(&notice.issued_s) == Some(notice)
    }

    /// Checks a notice and saves it. Says whether it is the present steward's.
    pub fn keep(&mut self, turn: &mut Turn, notice: &Notice) -> bool {
        if self.signer.as_ref() != signer(turn.charter) {
            self.signer = signer(turn.charter).cloned();
            self.superseded = self.notices.keys().copied().collect();
        }
        let issued_s = notice.issued_s;
        let is_taken = self.notices.contains_key(&issued_s) && !self.superseded.contains(&issued_s);
        let is_genuine = is_taken && self.holds(notice) || notice.is_genuine(turn.charter, turn.verifier);
        if is_genuine && !is_taken {
            NOTICES.put(turn.writes(), &issued_s, notice);
            self.notices.insert(issued_s, notice.clone());
            self.superseded.remove(&issued_s);
        }
        if self.notices.len() > NOTICES_MAX
            && let Some(oldest) = Notice::first_to_go(&self.notices, turn.date())
        {
            self.notices.remove(&oldest);
            self.superseded.remove(&oldest);
            NOTICES.remove(turn.writes(), &oldest);
        }
        is_genuine
    }
}

fn signer(charter: &Charter) -> Option<&PublicKey> {
    charter.steward().map(|steward| &steward.key)
}
