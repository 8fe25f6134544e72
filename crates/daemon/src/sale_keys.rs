//! The numbers of a member's requests by radio come from their first key, so that a repeat has its number after a move too.
//! Only the recovery words give that key, so what is derived from it is saved as they are entered.
//! A handset whose member moved under an earlier release has only the present key, so a repeat tries the later keys too.

use std::path::PathBuf;

use anyhow::Result;
use harrow_charter::keys::Secret;
use harrow_node::pairing::sale_number_key;

use crate::{Folder, write_durably};

/// `seeds` are those of every key that the member has had, in order.
pub fn keep(folder: &Folder, seeds: &[[u8; 32]]) -> Result<()> {
    let keys =
        Vec::from_iter(seeds.iter().map(Secret::from_seed).map(|it| sale_number_key(&it, &it.enrol().key)));
    if let [_, .., present] = keys[..] {
        write_durably(&path(folder, present), keys.as_flattened())?;
    }
    Ok(())
}

/// Oldest first. An account that has never moved has no file.
pub fn all(folder: &Folder, present: [u8; 32]) -> Vec<[u8; 32]> {
    let file = std::fs::read(path(folder, present)).unwrap_or_default();
    let (keys, _) = file.as_chunks();
    if keys.is_empty() { vec![present] } else { keys.to_vec() }
}

/// The key that `was_used` for a request, or else the first.
pub fn choose(folder: &Folder, present: [u8; 32], was_used: impl Fn(&[u8; 32]) -> bool) -> [u8; 32] {
    let keys = all(folder, present);
    *keys.iter().find(|key| was_used(key)).unwrap_or(&keys[0])
}

fn path(folder: &Folder, present: [u8; 32]) -> PathBuf {
    folder.path().join(format!("sale-key-{}", &blake3::hash(&present).to_hex()[..16]))
}
