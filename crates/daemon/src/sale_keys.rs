//! The numbers of a member's requests by radio come from their first key, so that a repeat has its number after a move too.
//! Only the recovery words give that key, so what is derived from it is saved as they are entered.

use std::path::PathBuf;

use anyhow::Result;
use harrow_charter::keys::Secret;
use harrow_node::pairing::sale_number_key;

use crate::{Folder, write_durably};

/// `seeds` are those of every key that the member has had, in order.
pub fn keep(folder: &Folder, seeds: &[[u8; 32]]) -> Result<()> {
    if let [first, .., present] = seeds {
        let [first, present] =
            [first, present].map(Secret::from_seed).map(|it| sale_number_key(&it, &it.enrol().key));
        write_durably(&path(folder, present), &first)?;
    }
    Ok(())
}

/// An account that has never moved has no file.
pub fn first(folder: &Folder, present: [u8; 32]) -> [u8; 32] {
    std::fs::read(path(folder, present)).ok().and_then(|bytes| bytes.try_into().ok()).unwrap_or(present)
}

fn path(folder: &Folder, present: [u8; 32]) -> PathBuf {
    folder.path().join(format!("sale-key-{}", &blake3::hash(&present).to_hex()[..16]))
}
