//! A newcomer on a blank handset: they show a code, scan the steward's, and choose a PIN. See [`welcome`].

use std::io::ErrorKind;
use std::sync::{Arc, Mutex};

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::extract::rejection::JsonRejection;
use harrow_charter::MemberId;
use harrow_charter::keys::Fingerprint;
use harrow_charter::stewardship::{AmendmentError, Slip, is_fit_name};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::{Blank, Shared};
use crate::FileError;
use crate::api::code::code;
use crate::api::forms::Code;
use crate::api::locks::{Door, pin_problem, read_words};
use crate::api::{Problem, Reply};
use crate::{Folder, hold, welcome, write_durably};

const FILE: &str = "applicant.json";

/// Kept on the disk, since the newcomer may not meet the steward for days. The words are not in it.
#[derive(Serialize, Deserialize)]
struct Applicant {
    name: String,
    #[serde(with = "hex")]
    seed: [u8; 32],
    recovery: Fingerprint,
    slip: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct NewApplicant {
    name: String,
    words: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Welcome {
    amendments: String,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct FirstPin {
    new_pin: String,
}

#[derive(Serialize, JsonSchema)]
struct Joining {
    /// Once they are admitted, it is the name that the steward gave.
    name: String,
    admitted: bool,
    code: Option<Code>,
}

pub(super) fn routes() -> ApiRouter<Arc<Mutex<Blank>>> {
    ApiRouter::new()
        .api_route("/v1/joining", get(async |blank: Shared| hold(&blank).joining()).post(apply))
        .api_route("/v1/joining/welcome", post(take_welcome))
        .api_route("/v1/joining/pin", post(set_pin))
}

fn applicant(folder: &Folder) -> anyhow::Result<Option<Applicant>> {
    let path = folder.path().join(FILE);
    let cure = "remove it, and press “I want to join” again, or “I already have recovery words” if you have been admitted";
    match std::fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => serde_json::from_slice(&bytes.reading(&path, cure)?).reading(&path, cure),
    }
}

/// For when the handset has its keys, whether the applicant's or someone else's.
pub(super) fn forget_applicant(folder: &Folder) {
    // There is none after a recovery.
    let _ = std::fs::remove_file(folder.path().join(FILE));
}

impl Blank {
    fn admitted(&self, applicant: &Applicant) -> Option<MemberId> {
        harrow_member::joining::admitted(&applicant.seed, applicant.recovery, &self.charter)
    }

    fn joining(&self) -> Reply<Option<Joining>> {
        let Some(applicant) = applicant(&self.folder)? else { return Ok(Json(None)) };
        let member = self.admitted(&applicant);
        let path = welcome::application_path(&applicant.name, self.charter.edition(), &applicant.slip);
        let name = member.map_or(applicant.name, |member| self.name(member));
        Ok(Json(Some(Joining { name, admitted: member.is_some(), code: code(&path) })))
    }
}

async fn apply(blank: Shared, form: Result<Json<NewApplicant>, JsonRejection>) -> Reply<Option<Joining>> {
    let (Json(NewApplicant { name, words }), blank) = (form?, hold(&blank));
    if !is_fit_name(&name) {
        return Err(Problem::invalid(format!("name: {}", AmendmentError::BadName)));
    }
    let words = read_words(&words)?;
    let applicant =
        Applicant { name, seed: words.seed(0), recovery: words.fingerprint(), slip: words.apply().to_slip() };
    let bytes = serde_json::to_vec(&applicant).expect("an applicant is plain data");
    write_durably(&blank.folder.path().join(FILE), &bytes)?;
    blank.joining()
}

async fn take_welcome(blank: Shared, form: Result<Json<Welcome>, JsonRejection>) -> Reply<Option<Joining>> {
    let (Json(Welcome { amendments }), mut blank) = (form?, hold(&blank));
    let refusal = |sentence: &str| Problem::invalid(format!("amendments: {sentence}"));
    let amendments = welcome::read_welcome(&amendments)
        .ok_or_else(|| refusal("that is not the whole of a steward's code: scan or copy it again"))?;
    if amendments[0].number > blank.charter.edition() + 1 {
        return Err(refusal("another of the steward's codes comes before that one: scan them in order"));
    }
    let amended = blank.folder.take_amendments(&amendments).map_err(|error| {
        if error.is::<AmendmentError>() {
            refusal(
                "that code is not from the steward of this handset's exchange: ask them for the right one",
            )
        } else {
            error.into()
        }
    })?;
    blank.adopt(amended);
    blank.joining()
}

async fn set_pin(blank: Shared, form: Result<Json<FirstPin>, JsonRejection>) -> Reply<Door> {
    let (Json(FirstPin { new_pin }), mut blank) = (form?, hold(&blank));
    let admitted = applicant(&blank.folder)?.and_then(|it| Some((blank.admitted(&it)?, it.seed)));
    let (member, seed) = admitted
        .ok_or_else(|| Problem::invalid("you are not a member yet: scan the steward's code first"))?;
    blank.pins.set(member, &new_pin).map_err(|error| pin_problem("new_pin", &error))?;
    blank.seeds = [(member, seed)].into();
    Ok(Json(blank.door()))
}
