//! Whom each member has muted. Their texts are stored and acknowledged as usual, and the pages keep them out of sight.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::rejection::JsonRejection;
use harrow_charter::MemberId;
use schemars::JsonSchema;
use serde::Deserialize;

use super::{Caller, Household, Reply};
use crate::{Folder, write_durably};

pub(crate) const FILE: &str = "muted.json";

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Muting {
    sender: String,
    muted: bool,
}

pub fn routes() -> ApiRouter<Arc<Household>> {
    let change = async |caller, form: Result<Json<Muting>, JsonRejection>| list(caller, Some(form?.0)).await;
    ApiRouter::new().api_route("/v1/muted", get(async |caller| list(caller, None).await).post(change))
}

pub(crate) fn load(folder: &Folder) -> anyhow::Result<BTreeMap<MemberId, BTreeSet<MemberId>>> {
    folder.json(FILE, "restart the handset, and mute them again")
}

async fn list(caller: Caller, change: Option<Muting>) -> Reply<Vec<String>> {
    let (own, folder) = (caller.own("member", None)?, caller.folder.clone());
    let change =
        change.map(|it| caller.anyone("sender", &it.sender).map(|sender| (sender, it.muted))).transpose()?;
    // On the node's thread, so that no two changes overlap.
    let muted = caller.handle.ask(move |_| {
        let mut all = load(&folder)?;
        if let Some((sender, is_muted)) = change {
            let muted = all.entry(own).or_default();
            _ = if is_muted { muted.insert(sender) } else { muted.remove(&sender) };
            write_durably(&folder.path().join(FILE), &serde_json::to_vec(&all)?)?;
        }
        anyhow::Ok(all.remove(&own).unwrap_or_default())
    });
    let charter = caller.charter();
    Ok(Json(
        muted.await??.into_iter().filter(|&it| charter.is_member(it)).map(|it| caller.name(it)).collect(),
    ))
}
