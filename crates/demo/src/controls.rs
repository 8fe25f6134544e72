//! What the demo's page reads, and the mischief that it can do.

use std::sync::Arc;

use axum::extract::rejection::{JsonRejection, QueryRejection};
use axum::extract::{Query, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_charter::{MemberId, RelayId, SiteId};
use harrow_cluster::Live;
use harrow_daemon::api::Problem;
use harrow_daemon::words;
use harrow_scenario::{NodeId, Part, Scenario};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::valley::{SHOPPER, STALLHOLDER, STEWARD};

/// With the node whose radio the pocket handset has. No process runs there.
type Shared = State<(Arc<Live>, Option<NodeId>)>;

#[derive(Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
enum Mischief {
    Kill {
        node: String,
    },
    Start {
        node: String,
    },
    /// Puts a blank handset in its place.
    Lose {
        node: String,
    },
    /// Parts these villages from the rest.
    Cut {
        villages: Vec<String>,
    },
    /// Ends the cut, and starts whatever was killed.
    Heal,
}

#[derive(Deserialize)]
struct Cursor {
    after: u64,
}

pub fn routes(live: Arc<Live>, pocket: Option<NodeId>) -> Router {
    Router::new()
        .route("/v1/valley", get(valley))
        .route("/v1/frames", get(frames))
        .route("/v1/mischief", post(make))
        .with_state((live, pocket))
        .merge(harrow_pages::routes("demo"))
}

async fn valley(State((live, pocket)): Shared) -> Json<Value> {
    let (scenario, cut, on) = (live.scenario(), live.behind_cut(), live.running().await);
    let charter = &scenario.charter;
    let sites = charter.survey.sites.iter().enumerate().map(|(index, site)| {
        let is_cut_off = cut.contains(&SiteId::at(index));
        json!({ "name": site.name, "village": site.village, "x_km": site.x_km, "y_km": site.y_km, "cut_off": is_cut_off })
    });
    let member = |&member: &MemberId| json!({ "name": charter.member(member).name, "words": words::of(&scenario.member_words(member)) });
    let is_witness = |relay: RelayId| charter.witnesses(crate::member(scenario, SHOPPER)).contains(&relay);
    let nodes = scenario.node_ids().map(|id| {
        let (node, folder) = (scenario.node(id), live.folder(id));
        let members = match node.part {
            Part::Handset(handset) => charter.handset(handset).members.iter().map(member).collect(),
            Part::Relay(_) | Part::Clone(_) => Vec::new(),
        };
        json!({
            "name": node.name,
            "site": node.site,
            "on": on.contains(&id),
            "pocket": pocket == Some(id),
            "relay": scenario.is_relay(id),
            "witness": matches!(node.part, Part::Relay(relay) if is_witness(relay)),
            "members": members,
            "folder": folder.path(),
            "link": folder.link().ok(),
        })
    });
    let (sites, nodes): (Vec<_>, Vec<_>) = (sites.collect(), nodes.collect());
    Json(
        json!({ "sites": sites, "nodes": nodes, "shopper": SHOPPER, "stallholder": STALLHOLDER, "steward": STEWARD }),
    )
}

async fn frames(
    State((live, _)): Shared,
    cursor: Result<Query<Cursor>, QueryRejection>,
) -> Result<Json<Value>, Problem> {
    let frames = live.frames_after(cursor?.after).into_iter().map(|frame| {
        let hearers: Vec<_> = frame.hearers.iter().map(|node| node.0).collect();
        json!({ "number": frame.number, "sender": frame.sender.0, "hearers": hearers, "bytes": frame.bytes })
    });
    Ok(Json(frames.collect()))
}

async fn make(
    State((live, pocket)): Shared,
    form: Result<Json<Mischief>, JsonRejection>,
) -> Result<Json<Value>, Problem> {
    let scenario = live.scenario();
    let find = |name: &str| find(scenario, name, pocket);
    match form?.0 {
        Mischief::Kill { node } => live.kill(find(&node)?).await?,
        Mischief::Start { node } => live.switch_on(find(&node)?).await?,
        Mischief::Lose { node } => live.lose(find(&node)?).await?,
        Mischief::Cut { villages } => {
            let sites = scenario.charter.survey.sites.iter().enumerate();
            live.cut(
                sites
                    .filter(|(_, site)| villages.contains(&site.village))
                    .map(|(at, _)| SiteId::at(at))
                    .collect(),
            );
        }
        Mischief::Heal => {
            live.cut(Vec::new());
            for node in scenario.node_ids().filter(|&it| Some(it) != pocket) {
                live.switch_on(node).await?;
            }
        }
    }
    Ok(valley(State((live, pocket))).await)
}

fn find(scenario: &Scenario, name: &str, pocket: Option<NodeId>) -> Result<NodeId, Problem> {
    let found = scenario.node_ids().find(|&node| scenario.node(node).name == name && Some(node) != pocket);
    found.ok_or_else(|| Problem::invalid(format!("node: there is no {name:?}: pick one from /v1/valley")))
}
