//! Saving a backup, and restoring one on a handset that is in use.

pub mod shelves;

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use harrow_base::disk::Disk;
use harrow_node::Handset;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::upload::Upload;
use super::{Caller, Household, Problem, Reply};
use crate::backup::Sealer;
use crate::desk_files::DeskFiles;
use crate::driver::Turn;
use crate::restore::restore;
use crate::{Folder, Store, StoreError, backup, hold};

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Loss {
    /// What a damaged disk has lost, or a backup could not bring back.
    pub loss: Option<String>,
    /// The ids of the shelves that a backup has been put on, or has put this handset's wallets on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub shelves: Vec<u64>,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/backup", get(back_up).post(take_backup))
        .api_route("/v1/loss/dismiss", post(dismiss))
        .merge(shelves::routes())
}

async fn back_up(caller: Caller) -> Result<Vec<u8>, Problem> {
    let (charter, mut desk) = (caller.charter(), Disk::new());
    let mut seeds = caller.folder.keys()?.by_member(&charter);
    // A member who has left has taken their words with them.
    if seeds.keys().any(|&member| !charter.has_left(member)) {
        seeds.retain(|&member, _| !charter.has_left(member));
    }
    let holder = charter.desk_holder(charter.member(caller.members()[0]).handset);
    for (owner, files) in DeskFiles::by_owner(&caller.folder, holder, &charter)? {
        if seeds.contains_key(&owner) {
            files.put(&mut desk, owner);
        }
    }
    let gather = move |turn: Turn<Handset>| {
        turn.node.note_backup();
        let mut sealer = Sealer::new(&seeds);
        let mut add = |key: &[u8], value: &[u8]| sealer.add(key, value).map_err(StoreError::Unusable);
        turn.store.each_row(&mut add)?;
        desk.iter().try_for_each(|(key, value)| add(key, value)).map(|()| sealer)
    };
    Ok(caller.handle.ask(gather).await??.finish(charter.id))
}

async fn take_backup(caller: Caller, Upload(file): Upload) -> Reply<Loss> {
    if caller.is_guest {
        return Err(Problem::invalid("a guest can only pay: restore the backup on the member's own handset"));
    }
    let charter = caller.charter();
    let seeds = caller.folder.keys()?.by_member(&charter);
    let past = hold(&caller.past_seeds).clone();
    let sealers =
        seeds.iter().map(|(&member, &seed)| (member, past.get(&member).cloned().unwrap_or(vec![seed])));
    let (exchange, sealers) = (charter.id, sealers.collect());
    // On the node's thread, whose allocator has the memory that the start freed.
    let opened = caller.handle.ask(move |_| backup::open(file, exchange, &sealers)).await??;
    let sees = caller.sees();
    let add = move |store: &Store, folder: &Folder| {
        let restored = restore(store.disk()?, opened, &charter, &seeds, sees)?;
        restored.save(store, folder)?;
        Ok(Json(Loss { loss: restored.left_out, shelves: restored.shelves }))
    };
    caller.handle.restart_after(add).await?
}

async fn dismiss(caller: Caller) -> Reply<Loss> {
    caller.folder.forget_loss().map_err(StoreError::from)?;
    Ok(Json(Loss { loss: None, shelves: Vec::new() }))
}
