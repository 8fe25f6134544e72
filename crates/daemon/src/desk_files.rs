//! What a steward's desk keeps beside the database: its keys, and the list of those who have yet to join.
//! A backup brings both back. The steward's recovery words alone bring back a key that was made from them.

use std::collections::BTreeMap;

use anyhow::Result;
use harrow_base::disk::{Damaged, Disk, Table, Writes};
use harrow_charter::MemberId;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::expected::{self, Expected};

/// Only in backups, where it is sealed with the seed of the member who works the desk.
const FILES: Table<MemberId, DeskFiles> = Table::new(0x6e);

#[derive(Serialize, Deserialize)]
pub(crate) struct DeskFiles {
    seeds: Vec<[u8; 32]>,
    /// As JSON, so that the list can gain fields.
    expected: Vec<u8>,
}

impl DeskFiles {
    pub fn read(folder: &Folder) -> Result<Self> {
        // A list that is damaged only fills in a form, and must not keep the keys out of a backup.
        let expected = serde_json::to_vec(&expected::read(folder).unwrap_or_default())?;
        Ok(Self { seeds: folder.steward_seeds()?, expected })
    }

    /// Takes every member's out of a backup's rows.
    pub fn take(rows: &mut Disk) -> Result<BTreeMap<MemberId, Self>, Damaged> {
        FILES.load(&rows.take_table(FILES.prefix))
    }

    /// Whether this row holds that member's.
    pub fn are_of(member: MemberId, key: &[u8], value: &[u8]) -> Result<bool, Damaged> {
        Ok(FILES.read(key, value)?.is_some_and(|(owner, _)| owner == member))
    }

    pub fn put(&self, rows: &mut Disk, member: MemberId) {
        if !self.seeds.is_empty() {
            let mut writes = Writes::default();
            FILES.put(&mut writes, &member, self);
            writes.apply_to(rows);
        }
    }

    /// Adds to what the folder has, and takes nothing from it.
    pub fn add_to(&self, folder: &Folder) -> Result<()> {
        self.seeds.iter().try_for_each(|seed| folder.add_steward_key(seed))?;
        let mut list: Vec<Expected> = serde_json::from_slice(&self.expected).unwrap_or_default();
        let own = expected::read(folder).unwrap_or_default();
        list.retain(|person| own.iter().all(|it| it.name != person.name));
        if !list.is_empty() {
            expected::write(folder, &[list, own].concat())?;
        }
        Ok(())
    }
}

#[test]
fn a_backup_adds_to_the_list_of_those_who_have_yet_to_join() {
    let place = tempfile::tempdir().unwrap();
    let folder = Folder::at(place.path());
    let person = |name: &str, limit| Expected {
        name: name.into(),
        home: "Mill".into(),
        limit,
        balance: 0,
        vacancy: None,
    };
    expected::write(&folder, &[person("Ann", 1), person("Bo", 1)]).unwrap();
    let backup = DeskFiles::read(&folder).unwrap();
    expected::write(&folder, &[person("Bo", 2)]).unwrap();
    backup.add_to(&folder).unwrap();
    assert_eq!(expected::read(&folder).unwrap(), [person("Ann", 1), person("Bo", 2)]);
}
