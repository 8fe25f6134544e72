//! What a steward's desk keeps beside the database: its keys, and the list of those who have yet to join.
//! A backup brings both back. The steward's recovery words alone bring back a key that was made from them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use anyhow::Result;
use harrow_base::disk::{Damaged, Disk, Table};
use harrow_charter::keys::Secret;
use harrow_charter::{Charter, MemberId};
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::expected::{self, Expected};

/// Only in backups, where it is sealed with the seed of the member whose keys they are.
const FILES: Table<MemberId, DeskFiles> = Table::new(0x6e);

/// A line of `steward.key`: the seed in hex, after its maker's number and a colon if that is known.
pub(crate) struct StewardSeed {
    pub seed: [u8; 32],
    pub maker: Option<MemberId>,
}

impl StewardSeed {
    pub fn secret(&self) -> Secret {
        Secret::from_seed(&self.seed)
    }
}

impl FromStr for StewardSeed {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> Result<Self> {
        let (maker, seed) = line.split_once(':').map_or((None, line), |(maker, seed)| (Some(maker), seed));
        Ok(Self {
            seed: hex::FromHex::from_hex(seed)?,
            maker: maker.map(str::parse).transpose()?.map(MemberId),
        })
    }
}

impl fmt::Display for StewardSeed {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        self.maker.iter().try_for_each(|maker| write!(to, "{}:", maker.0))?;
        to.write_str(&hex::encode(self.seed))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DeskFiles {
    seeds: Vec<[u8; 32]>,
    /// As JSON, so that the list can gain fields.
    expected: Vec<u8>,
}

impl DeskFiles {
    /// The list alone.
    pub fn without_keys(folder: &Folder) -> Result<Self> {
        // A list that is damaged only fills in a form, and must not keep the keys out of a backup.
        let expected = serde_json::to_vec(&expected::read(folder).unwrap_or_default())?;
        Ok(Self { seeds: Vec::new(), expected })
    }

    /// Each key is its maker's. The key in office, and any whose maker is not known, go to the `holder` of the desk.
    pub fn by_owner(
        folder: &Folder,
        holder: MemberId,
        charter: &Charter,
    ) -> Result<BTreeMap<MemberId, Self>> {
        let mut all = BTreeMap::new();
        // A handover erases the key, and the successor may not have the list yet.
        let keeper = charter.records_keeper(charter.member(holder).handset);
        if charter.has_held_desk(keeper) && expected::read(folder).is_ok_and(|list| !list.is_empty()) {
            all.insert(keeper, Self::without_keys(folder)?);
        }
        for key in folder.steward_seeds()? {
            let is_in_office = charter.steward().is_some_and(|it| it.key == key.secret().enrol().key);
            let owner = key.maker.filter(|_| !is_in_office).unwrap_or(holder);
            all.entry(owner).or_insert(Self::without_keys(folder)?).seeds.push(key.seed);
        }
        Ok(all)
    }

    /// Takes every member's out of a backup's rows.
    pub fn take(rows: &mut Disk) -> Result<BTreeMap<MemberId, Self>, Damaged> {
        FILES.load(&rows.take_table(FILES.prefix))
    }

    pub fn put(&self, rows: &mut Disk, member: MemberId) {
        FILES.insert(rows, &member, self);
    }

    /// Adds to what the folder has, and takes nothing from it.
    pub fn add_to(&self, folder: &Folder, owner: MemberId) -> Result<()> {
        self.seeds.iter().try_for_each(|&seed| folder.add_steward_key(seed, Some(owner)))?;
        self.add_list_to(folder)
    }

    pub fn add_list_to(&self, folder: &Folder) -> Result<()> {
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
    let backup = DeskFiles::without_keys(&folder).unwrap();
    expected::write(&folder, &[person("Bo", 2)]).unwrap();
    backup.add_to(&folder, MemberId(0)).unwrap();
    assert_eq!(expected::read(&folder).unwrap(), [person("Ann", 1), person("Bo", 2)]);
}
