//! Who the steward is: offering a key, handing over to it, and naming a deputy who can take over.

use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::body::Bytes;
use harrow_base::Start;
use harrow_charter::keys::Secret;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::{Candidacy, Change, Membership, Slip, Successor};
use harrow_charter::{Charter, MemberId};
use harrow_node::Handset;
use harrow_steward::desk::Task;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Form, Steward, check_is, forms, problem, slip};
use crate::api::code::code;
use crate::api::forms::Code;
use crate::api::locks::read_words;
use crate::api::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::{entropy, hold, words};

/// What a successor hands to the steward, and the steward to the desk.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Offer {
    pub slip: String,
}

/// The same, with a code that holds it.
#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Offered {
    pub slip: String,
    pub code: Option<Code>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Appointment {
    /// Null to dismiss the deputy. It may not be left out, so that no slip of the hand does that.
    #[serde(deserialize_with = "Option::deserialize")]
    pub slip: Option<String>,
}

/// Where this handset stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Standing {
    pub deputy: bool,
    pub taking_over: bool,
    pub steward: bool,
}

impl Standing {
    fn of(handset: &Handset) -> Self {
        handset.desk().map_or_else(Self::default, |desk| Self {
            deputy: desk.is_deputy(handset.charter()),
            taking_over: desk.is_taking_over(),
            steward: desk.is_in_office(),
        })
    }
}

pub(super) fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/steward/successor", post(name_successor))
        .api_route("/v1/steward/hand-over", post(hand_over))
        .api_route("/v1/steward/deputy", post(appoint))
        .api_route("/v1/succession", get(standing).post(offer))
        .api_route("/v1/succession/take-over", post(take_over))
}

async fn appoint(steward: Steward, form: Form<Appointment>) -> Reply<forms::Entry> {
    let charter = steward.draft().await?;
    let deputy = form?.0.slip.map(|slip| candidate(&slip, &charter)).transpose()?.map(|(deputy, _)| deputy);
    if deputy.as_ref().zip(charter.steward()).is_some_and(|(deputy, own)| deputy.handset == own.handset) {
        return Err(Problem::invalid(
            "slip: a deputy on the steward's own handset would be lost with it: choose another",
        ));
    }
    steward.amend(Change::Deputy(deputy)).await
}

async fn standing(Steward(caller): Steward) -> Reply<Standing> {
    Ok(Json(caller.handle.ask(|turn| Standing::of(turn.node)).await?))
}

async fn take_over(Steward(caller): Steward) -> Reply<Standing> {
    let begin = |turn: Turn<Handset>| {
        if !Standing::of(turn.node).steward {
            turn.node.handle_task(turn.now, Task::TakeOver).map_err(problem)?;
        }
        Ok(Json(Standing::of(turn.node)))
    };
    caller.handle.ask(begin).await?
}

/// Signs nothing. It lets the steward see whose slip it is before the step that cannot be undone.
async fn name_successor(steward: Steward, form: Form<Offer>) -> Reply<forms::Named> {
    let charter = steward.draft().await?;
    let (_, member) = candidate(&form?.slip, &charter)?;
    Ok(Json(forms::Named { member: charter.member(member).name.to_owned() }))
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
    let (successor, _) = candidate(&form?.slip, &steward.draft().await?)?;
    steward.amend_and_wait(Change::HandOver(successor)).await
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct KeySource {
    /// The member's recovery words, which can then make the key again. Without them it is made at random.
    pub words: Option<String>,
}

/// On any handset. A key that has been offered is never dropped.
async fn offer(caller: Caller, body: Bytes) -> Reply<Offered> {
    let (folder, charter) = (caller.folder.clone(), caller.charter());
    let member = check_is(Charter::candidate, &caller)?;
    let (handset, name) = (charter.member(member).handset, caller.name(member));
    let own = folder.keys()?.by_member(&charter).get(&member).map(Secret::from_seed);
    let own = own.filter(|own| own.enrol().key == *charter.member(member).key).ok_or_else(|| {
        Problem::invalid(format!(
            "only {name} can be the steward on this handset: have them enter their words here"
        ))
    })?;
    let form = if body.is_empty() { None } else { Json::<Option<KeySource>>::from_bytes(&body)?.0 };
    let seed = match form.and_then(|form| form.words).filter(|typed| !typed.trim().is_empty()) {
        Some(typed) => {
            let words = read_words(&typed)?;
            if words::holder(&words, &charter).is_none_or(|(holder, _)| holder != member) {
                return Err(Problem::invalid(format!("words: those are not the recovery words of {name}")));
            }
            charter.next_steward_seed(member, &words)
        }
        // Not one from the folder, which may have come back with the backup of a stolen handset.
        None => {
            let mut last = hold(&caller.offered_seed);
            last.retain(|_, seed| !charter.has_had_steward(&Secret::from_seed(seed).enrol().key));
            *last.entry(member).or_insert_with(entropy)
        }
    };
    // On the node's thread, so that two requests cannot each write the file.
    let ask = move |turn: Turn<Handset>| {
        let secret = Secret::from_seed(&seed);
        folder.add_steward_key(seed, Some(member))?;
        turn.node.open_desk(turn.now, secret.clone(), &turn.store.disk()?, Start::Restart)?;
        anyhow::Ok(Candidacy::sign(Successor::sign(handset, &secret, &charter), &own, &charter).to_slip())
    };
    let slip = caller.handle.ask(ask).await??;
    Ok(Json(Offered { code: code(&format!("/#/succeed?slip={slip}")), slip }))
}
