//! The file in which a former steward hands on what is too long for the radio: the audits, the notices, and the list of
//! those who have yet to join. It is laid out as a backup, and sealed with the key that the two members share.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use harrow_base::disk::Disk;
use harrow_charter::keys::Secret;
use harrow_charter::{Charter, MemberId};
use harrow_node::Handset;
use harrow_steward::desk::{RECORD_TABLES, add_records, are_records_listed};
use schemars::JsonSchema;
use serde::Deserialize;

use super::{Steward, check_is};
use crate::api::upload::Upload;
use crate::api::{Caller, Household, Problem, Reply};
use crate::backup::{self, BackupError};
use crate::desk_files::DeskFiles;
use crate::driver::Turn;
use crate::{Folder, Store, StoreError};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Giver {
    from: String,
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/steward/records", get(give).post(take))
}

fn shared_seed(caller: &Caller, own: MemberId, other: MemberId) -> Result<[u8; 32], Problem> {
    let charter = caller.charter();
    let seed = caller.folder.keys()?.by_member(&charter).remove(&own);
    let seed = seed.ok_or_else(|| Problem::invalid("this handset lacks your key: enter your words here"))?;
    Ok(Secret::from_seed(&seed).shared_with(charter.member(other).key, "harrow 2027 desk records"))
}

async fn give(caller: Caller) -> Result<Vec<u8>, Problem> {
    let (own, charter) = (check_is(Charter::records_keeper, &caller)?, caller.charter());
    let successor = charter.steward().filter(|it| it.handset != charter.member(own).handset);
    let successor = successor.map(|it| charter.desk_holder(it.handset)).ok_or_else(|| {
        let sentence = "the records are sealed for a successor on another handset: hand over first";
        Problem(StatusCode::CONFLICT, sentence.into())
    })?;
    let read = |turn: Turn<Handset>| RECORD_TABLES.map(|table| turn.store.table(table));
    let mut rows = Disk::new();
    for table in caller.handle.ask(read).await? {
        rows.extend(table?);
    }
    DeskFiles::without_keys(&caller.folder)?.put(&mut rows, own);
    let seeds = [(own, shared_seed(&caller, own, successor)?)].into();
    Ok(backup::seal(&rows, charter.id, &seeds).map_err(StoreError::Unusable)?)
}

async fn take(
    steward: Steward,
    giver: Result<Query<Giver>, QueryRejection>,
    Upload(file): Upload,
) -> Reply<()> {
    steward.ask(None, |_, _, _| ()).await?;
    let (caller, charter) = (&steward.0, steward.0.charter());
    let giver = caller.anyone("from", &giver?.from)?;
    let seed = shared_seed(caller, check_is(Charter::desk_holder, caller)?, giver)?;
    let unfit = || {
        let name = caller.name(giver);
        Problem::invalid(format!(
            "file: that is damaged, or is not the records that {name} saved for you: have them save those again"
        ))
    };
    let mut records = match backup::open(file, charter.id, &[(giver, vec![seed])].into()) {
        Ok(opened) if are_records_listed(&opened.rows, &charter).is_ok_and(|it| it) => opened.rows,
        Err(BackupError::Format(error)) => return Err(Problem::invalid(format!("file: {error}"))),
        _ => return Err(unfit()),
    };
    let files = DeskFiles::take(&mut records).ok().and_then(|mut it| it.remove(&giver)).ok_or_else(unfit)?;
    let add = move |store: &Store, folder: &Folder| {
        let mut rows = store.disk()?;
        add_records(&mut rows, &records).map_err(StoreError::Unusable)?;
        files.add_list_to(folder)?;
        Ok(Json(store.change_to(&rows)?))
    };
    caller.handle.restart_after(add).await?
}
