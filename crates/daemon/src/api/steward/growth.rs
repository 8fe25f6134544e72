//! The changes to an exchange's size and stewardship: room, households, relays, leaving and handing over.

use std::sync::Arc;

use axum::body::Bytes;
use axum::routing::post;
use axum::{Json, Router};
use harrow_base::Start;
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{AmendmentError, Candidacy, Change, Membership, NewRelay, Slip, Successor};
use harrow_charter::{Charter, MemberId, SiteId};
use harrow_node::Handset;
use serde::{Deserialize, Serialize};

use super::{Form, Steward, amount, forms, problem, slip};
use crate::api::code::code;
use crate::api::forms::Code;
use crate::api::locks::read_words;
use crate::api::{Household, Problem, Reply};
use crate::driver::Turn;
use crate::names::{Names, folded};
use crate::{entropy, hold, words};

/// A position further out than this is a slip of the hand, and would not fit the amendment.
const MAP_KM_MAX: f64 = 100_000.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Room {
    pub home: String,
    pub count: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lodger {
    pub name: String,
    /// Any member of the household.
    pub household: String,
    pub limit: u64,
    pub application: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roof {
    pub name: String,
    pub x_km: f64,
    pub y_km: f64,
    pub card: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Leave {
    pub member: String,
    /// False to let them stay, or come back.
    pub leaving: bool,
}

/// What a successor hands to the steward, and the steward to the desk.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    pub slip: String,
}

/// The same, with a code that holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offered {
    pub slip: String,
    pub code: Option<Code>,
}

/// Whom a successor's slip names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heir {
    pub member: String,
}

pub(super) fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/steward/room", post(make_room))
        .route("/v1/steward/join", post(join))
        .route("/v1/steward/add-relay", post(add_relay))
        .route("/v1/steward/leave", post(leave))
        .route("/v1/steward/successor", post(name_successor))
        .route("/v1/steward/hand-over", post(hand_over))
        .route("/v1/succession", post(offer))
}

/// The spots at which members may live.
pub(super) fn homes(charter: &Charter) -> impl Iterator<Item = (SiteId, &str)> {
    let spots = (charter.relays.len()..charter.survey.sites.len()).map(SiteId::at);
    spots.map(|spot| (spot, charter.survey.site(spot).name.as_str()))
}

pub(super) fn home_named(charter: &Charter, name: &str) -> Result<SiteId, Problem> {
    let alike = homes(charter).filter(|it| folded(it.1) == folded(name));
    let found = alike.min_by_key(|it| it.1 != name).map(|(site, _)| site);
    found.ok_or_else(|| super::none_called("home", name, homes(charter).map(|(_, spot)| spot)))
}

async fn make_room(steward: Steward, form: Form<Room>) -> Reply<forms::Entry> {
    let (Json(Room { home: name, count }), charter) = (form?, steward.0.charter());
    if count == 0 {
        return Err(Problem::invalid("count: make room for one member at least"));
    }
    let home = home_named(&charter, &name)?;
    let ward = charter.ward_near(home).ok_or_else(|| problem(AmendmentError::Unknown.into()))?;
    steward.amend(Change::MakeRoom { home, ward, count }).await
}

async fn join(steward: Steward, form: Form<Lodger>) -> Reply<forms::Entry> {
    let (Json(Lodger { name, household, limit, application }), charter) = (form?, steward.0.charter());
    let household = charter.member(steward.0.anyone("household", &household)?).handset;
    if charter.residents(household).next().is_none() {
        return Err(Problem::invalid(
            "household: everyone on that handset has left: admit the newcomer with a handset of their own",
        ));
    }
    let member = super::vacancy_for(&name, charter.handset(household).home, "household", &charter)?;
    let (limit, application) = (amount(limit)?, slip("application", &application)?);
    let name = super::distinct_name(name, &mut Names::of(&charter))?;
    steward.amend(Change::Join { member, household, name, limit, application }).await
}

async fn add_relay(steward: Steward, form: Form<Roof>) -> Reply<forms::Entry> {
    let Json(Roof { name, x_km, y_km, card }) = form?;
    if x_km.abs().max(y_km.abs()) > MAP_KM_MAX {
        return Err(Problem::invalid(
            "x_km: that is off the map: give kilometres east and north, as on the founding's map",
        ));
    }
    let relay = NewRelay::estimate(name, (x_km, y_km), slip("card", &card)?, &steward.0.charter());
    steward.amend(Change::AddRelay(relay.ok_or_else(|| problem(AmendmentError::NoSpareRelay.into()))?)).await
}

async fn leave(steward: Steward, form: Form<Leave>) -> Reply<forms::Entry> {
    let Json(Leave { member, leaving }) = form?;
    let membership = if leaving { Membership::Leaving } else { Membership::Staying };
    steward.amend(Change::Membership { member: steward.0.anyone("member", &member)?, membership }).await
}

/// Signs nothing. It lets the steward see whose slip it is before the step that cannot be undone.
async fn name_successor(steward: Steward, form: Form<Offer>) -> Reply<Heir> {
    let charter = steward.0.charter();
    let (_, member) = candidate(&form?.slip, &charter)?;
    Ok(Json(Heir { member: charter.member(member).name.clone() }))
}

fn candidate(text: &str, charter: &Charter) -> Result<(Successor, MemberId), Problem> {
    let candidacy: Candidacy = slip("slip", text)?;
    let member = candidacy.candidate(charter, &Pairings).ok_or_else(|| {
        Problem::invalid(
            "slip: the member whom it names has not signed it, or is frozen: have them make it again on their own handset",
        )
    })?;
    let successor = candidacy.successor;
    if charter.residents(successor.handset).all(|member| charter.membership(member) != Membership::Staying) {
        return Err(Problem::invalid(
            "slip: everyone on that handset is leaving: let one of them stay, or choose another successor",
        ));
    }
    Ok((successor, member))
}

async fn hand_over(steward: Steward, form: Form<Offer>) -> Reply<forms::Entry> {
    let (successor, _) = candidate(&form?.slip, &steward.0.charter())?;
    steward.amend(Change::HandOver(successor)).await
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeySource {
    /// The member's recovery words, which can then make the key again. Without them it is made at random.
    pub words: Option<String>,
}

/// On any handset. A key that has been offered is never dropped.
async fn offer(Steward(caller): Steward, body: Bytes) -> Reply<Offered> {
    let (folder, charter) = (caller.folder.clone(), caller.charter());
    let handset = charter.member(caller.members()[0]).handset;
    let first = charter.residents(handset).next();
    let own = first.and_then(|first| Some((first, folder.keys().ok()?.by_member(&charter).remove(&first)?)));
    let own = own.map(|(first, seed)| (first, Secret::from_seed(&seed)));
    let (first, own) = own.filter(|(it, own)| own.enrol().key == charter.member(*it).key).ok_or_else(|| {
        Problem::invalid(
            "the steward must be the first member of their handset: have that member enter their words here",
        )
    })?;
    let form = if body.is_empty() { None } else { Json::<Option<KeySource>>::from_bytes(&body)?.0 };
    let seed = match form.and_then(|form| form.words).filter(|typed| !typed.trim().is_empty()) {
        Some(typed) => {
            let words = read_words(&typed)?;
            if words::holder(&words, &charter).is_none_or(|(holder, _)| holder != first) {
                let name = caller.name(first);
                return Err(Problem::invalid(format!("words: those are not the recovery words of {name}")));
            }
            charter.next_steward_seed(first, &words)
        }
        // Not one from the folder, which may have come back with the backup of a stolen handset.
        None => {
            let mut last = hold(&caller.offered_seed);
            last.take_if(|seed| charter.has_had_steward(&Secret::from_seed(seed).enrol().key));
            *last.get_or_insert_with(entropy)
        }
    };
    // On the node's thread, so that two requests cannot each write the file.
    let ask = move |turn: Turn<Handset>| {
        let secret = Secret::from_seed(&seed);
        folder.add_steward_key(&seed)?;
        turn.node.open_desk(turn.now, secret.clone(), &turn.store.disk()?, Start::Restart)?;
        anyhow::Ok(Candidacy::sign(Successor::sign(handset, &secret, &charter), &own, &charter).to_slip())
    };
    let slip = caller.handle.ask(ask).await??;
    Ok(Json(Offered { code: code(&format!("/#/succeed?slip={slip}")), slip }))
}
