//! Those whom the steward listed at the founding, and who have yet to join. The list is on the steward's handset
//! alone, and does nothing but fill in the form that admits them.

use std::io::ErrorKind;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::{FileError, Folder, write_durably};

const FILE: &str = "expected.json";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expected {
    pub name: String,
    pub home: String,
    pub limit: u64,
}

pub fn read(folder: &Folder) -> Result<Vec<Expected>> {
    let path = folder.path().join(FILE);
    let cure = "remove it, and type each newcomer's village and limit yourself";
    match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        bytes => serde_json::from_slice(&bytes.reading(&path, cure)?).reading(&path, cure),
    }
}

pub fn write(folder: &Folder, list: &[Expected]) -> Result<()> {
    write_durably(&folder.path().join(FILE), &serde_json::to_vec_pretty(list)?)
}
