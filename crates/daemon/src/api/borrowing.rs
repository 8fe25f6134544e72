//! A spare handset that a member has borrowed to pay with. It holds their key as a guest, until they hand it back.

use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use aide::axum::ApiRouter;
use aide::axum::routing::post;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use harrow_node::{Handset, Payment};
use schemars::JsonSchema;
use serde::Deserialize;

use super::forms::State;
use super::handset::retired_key;
use super::{Caller, Household, Problem, Reply};
use crate::driver::{Turn, say};
use crate::server::EARLIER_PORT;

/// For the answer to leave.
const RESTART_WAIT: Duration = Duration::from_millis(300);

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new().api_route("/v1/hand-back", post(hand_back))
}

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
struct HandBack {
    /// Notes that have yet to reach their payees are erased too.
    without_notes: bool,
}

/// The program starts again, and wipes the folder before anything has it open.
async fn hand_back(caller: Caller, form: Result<Query<HandBack>, QueryRejection>) -> Reply<()> {
    let Query(HandBack { without_notes }) = form?;
    if !caller.folder.is_borrowed() {
        return Err(Problem::invalid("this handset is not a borrowed one, so nothing is erased"));
    }
    let unkeyed = caller.unkeyed.clone();
    let ask = move |turn: Turn<Handset>| {
        unkeyed.key_in(turn.node, turn.now);
        // Under a retired key it would never end.
        let may_end =
            |it: &Payment| State::of(it) == State::Pending && retired_key(&turn, it.purchase.payer).is_none();
        if turn.node.payments().iter().any(may_end) {
            let sentence = "a payment is still pending here: wait for it to end, or cancel it";
            return Err(Problem(StatusCode::CONFLICT, sentence.into()));
        }
        if let Some(payee) = turn.node.awaiting_notes().next().filter(|_| !without_notes) {
            let sentence = format!(
                "without_notes: your note has yet to reach {}, and only this handset has it: wait a few minutes, or hand it back without the note, or with `harrow hand-back --without-notes`",
                turn.node.charter().member(payee).name
            );
            return Err(Problem(StatusCode::CONFLICT, sentence));
        }
        turn.folder.hand_back()?;
        Ok(())
    };
    caller.handle.ask(ask).await??;
    // On the node's thread, so that no payment is keyed in meanwhile.
    tokio::spawn(async move {
        let restart = |turn: Turn<Handset>| {
            std::thread::sleep(RESTART_WAIT);
            let port = turn.folder.address().map(|it| (EARLIER_PORT, it.port().to_string()));
            let exec = |program| {
                std::process::Command::new(program).args(std::env::args_os().skip(1)).envs(port).exec()
            };
            let error = std::env::current_exe().map_or_else(|error| error, exec);
            say(&format!(
                "the handset cannot restart itself ({error}): start it again, and it will be blank"
            ));
            std::process::exit(1)
        };
        let _: Result<(), _> = caller.handle.ask(restart).await;
    });
    Ok(Json(()))
}
