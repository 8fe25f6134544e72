//! Those whom the steward listed at the founding, and who have yet to join. The list is on the steward's handset
//! alone, and does nothing but fill in the form that admits them.

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{Folder, write_durably};

const FILE: &str = "expected.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    pub name: String,
    pub home: String,
    pub limit: u64,
}

pub fn read(folder: &Folder) -> Result<Vec<Expected>> {
    folder.json(FILE, "remove it, and type each newcomer's village and limit yourself")
}

pub fn write(folder: &Folder, list: &[Expected]) -> Result<()> {
    write_durably(&folder.path().join(FILE), &serde_json::to_vec_pretty(list)?)
}
