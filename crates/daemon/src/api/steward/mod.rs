//! What a steward can ask of their handset, and what any member can of the steward's doing.

mod admitting;
pub mod books;
pub mod forms;
pub mod growth;
pub mod readiness;
mod records;
mod sheets;
pub mod succession;
mod terms;
mod welcoming;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::Time;
use harrow_charter::keys::Card;
use harrow_charter::stewardship::{Amendment, AmendmentError, Change, Move, Slip};
use harrow_charter::{Amount, Charter, HandsetId, MemberId, SiteId};
use harrow_node::Handset;
use harrow_steward::Desk;
use harrow_steward::desk::{Task, TaskError};
pub use terms::Unkeyed;
pub(super) use terms::await_terms;

use self::readiness::{Checkup, Readiness};
use super::{Caller, Household, Problem, Reply};
use crate::driver::{Handle, Turn};

type Form<T> = Result<Json<T>, JsonRejection>;

/// A request for what the desk withholds is refused after this long, before its client would give up on it.
const RELEASE_WAIT: Duration = Duration::from_secs(20);
const RELEASE_LOOK_GAP: Duration = Duration::from_millis(250);

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/notices", get(notices))
        .route("/v1/charter", get(charter))
        .route("/v1/directory/refresh", post(refresh))
        .route("/v1/steward", get(overview))
        .route("/v1/steward/members", get(members))
        .route("/v1/steward/admit", post(admitting::admit))
        .route(
            "/v1/steward/import",
            post(sheets::import).layer(DefaultBodyLimit::max(harrow_sheet::BYTES_MAX)),
        )
        .route("/v1/steward/expected", get(welcoming::expected))
        .route("/v1/steward/welcome", post(welcoming::welcome))
        .route("/v1/steward/limit", post(limit))
        .route("/v1/steward/freeze", post(freeze))
        .route("/v1/steward/move", post(move_account))
        .route("/v1/steward/replace", post(replace))
        .route("/v1/steward/proceed", post(proceed))
        .route("/v1/steward/notice", post(announce))
        .route("/v1/steward/relays", get(relays).post(ask_relays))
        .route("/v1/steward/readiness", get(readiness))
        .route("/v1/steward/audit", get(audit).post(begin_audit))
        .route("/v1/steward/rename", post(admitting::rename))
        .route("/v1/steward/opening", post(admitting::reassign))
        .merge(super::names::routes())
        .merge(books::routes())
        .merge(records::routes())
        .merge(succession::routes())
        .merge(growth::routes())
}

async fn notices(caller: Caller) -> Reply<Vec<forms::Notice>> {
    let ask =
        |turn: Turn<Handset>| (turn.node.notices(), turn.node.has_time().then(|| turn.node.date(turn.now)));
    let (notices, date) = caller.handle.ask(ask).await?;
    let aged = notices.iter().map(|notice| forms::Notice {
        age_s: date.map(|date| date.as_secs() as i64 - i64::from(notice.issued_s)),
        ..forms::Notice::new(&caller.charter(), notice)
    });
    Ok(Json(aged.collect()))
}

async fn charter(caller: Caller) -> Result<Vec<u8>, Problem> {
    let charter = caller.charter();
    await_release(&caller.handle, charter.amendments()).await?;
    Ok(charter.to_file())
}

/// Waits until the desk has released all of `log`, which begins at the first amendment. One that left by hand before its
/// number was reserved could be signed over, if the desk were then lost. One that is taken back meanwhile must never leave.
pub(super) async fn await_release(handle: &Handle<Handset>, log: &[Amendment]) -> Result<(), Problem> {
    let (began, last) = (Instant::now(), log.len() as u32);
    loop {
        let (is_withheld, charter) =
            handle.ask(move |turn| (turn.node.withholds(last), turn.node.charter().clone())).await?;
        let sentence = if !charter.amendments().starts_with(log) {
            "an amendment that had yet to leave this desk has been taken back: check the log, and try again"
                .into()
        } else if !is_withheld {
            return Ok(());
        } else if began.elapsed() > RELEASE_WAIT {
            format!(
                "amendment {last} cannot leave the desk until four relays of a ward have noted it: try again in a few minutes. If so many can never be reached, see `harrow steward proceed --help`"
            )
        } else {
            tokio::time::sleep(RELEASE_LOOK_GAP).await;
            continue;
        };
        return Err(Problem(StatusCode::CONFLICT, sentence));
    }
}

/// Gives a newcomer's admission time to leave the desk, since until then it turns away a payment or a text to them.
pub(super) async fn await_admission(caller: &Caller, member: MemberId) -> Result<(), Problem> {
    let look =
        move |turn: Turn<Handset>| Some((turn.node.withheld_admission(member)?, turn.node.charter().clone()));
    if let Some((number, charter)) = caller.handle.ask(look).await? {
        let _ = await_release(&caller.handle, &charter.amendments()[..number as usize]).await;
    }
    Ok(())
}

/// An admission can be taken back while a request waits, and the newcomer's number may be another's by then.
pub(super) fn check_still_named(
    node: &Handset,
    field: &str,
    name: &str,
    member: MemberId,
) -> Result<(), Problem> {
    if node.charter().named(name) != Some(member) {
        return Err(Problem::invalid(format!(
            "{field}: the admission of {name} has been taken back: check the log"
        )));
    }
    Ok(())
}

async fn refresh(caller: Caller) -> Reply<()> {
    Ok(Json(caller.handle.ask(|turn| turn.node.refresh_charter(turn.now)).await?))
}

/// The desk is behind the PIN of its holder. The charter says who that is, and their key may be away.
struct Steward(Caller);

impl FromRequestParts<Arc<Household>> for Steward {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, home: &Arc<Household>) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(request, home).await?;
        check_is(Charter::desk_holder, &caller).map(|_| Self(caller))
    }
}

/// The member who has this role on the caller's handset, if the caller is they.
fn check_is(role: fn(&Charter, HandsetId) -> MemberId, caller: &Caller) -> Result<MemberId, Problem> {
    let (members, charter) = (caller.members(), caller.charter());
    let member = role(&charter, charter.member(members[0]).handset);
    if !caller.sees()(member) {
        let cure =
            if members.contains(&member) { "unlock it as them" } else { "have them enter their words here" };
        let sentence =
            format!("only {} can do a steward's work on this handset: {cure}", caller.name(member));
        return Err(Problem(StatusCode::LOCKED, sentence));
    }
    Ok(member)
}

impl Steward {
    /// Does the task, if there is one, and then looks at the desk.
    async fn ask<T: Send + 'static>(
        &self,
        task: Option<Task>,
        look: impl FnOnce(&Desk, &Charter, Time) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.ask_handset(task, move |desk, turn| look(desk, turn.node.charter(), turn.now)).await
    }

    /// The same, with more than the desk in sight.
    async fn ask_handset<T: Send + 'static>(
        &self,
        task: Option<Task>,
        look: impl FnOnce(&Desk, &Turn<Handset>) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let ask = move |turn: Turn<Handset>| {
            // The desk judges a task for itself: one that has handed over may still have to proceed.
            turn.node
                .desk()
                .filter(|desk| task.is_some() || desk.is_in_office())
                .ok_or(TaskError::NotTheSteward)?;
            task.map(|task| turn.node.handle_task(turn.now, task)).transpose()?;
            Ok(look(turn.node.desk().ok_or(TaskError::NotTheSteward)?, &turn))
        };
        self.0.handle.ask(ask).await?.map_err(problem)
    }

    async fn amend(&self, change: Change) -> Reply<forms::Entry> {
        let last = |desk: &Desk, charter: &Charter, _| {
            forms::Entry::new(
                &desk.holdings(charter),
                charter,
                charter.amendments().last().expect("one has just been made"),
            )
        };
        Ok(Json(self.ask(Some(Task::Amend(change)), last).await?))
    }

    /// The charter, to which no other request adds a name for as long as the guard is held.
    async fn naming(&self) -> Result<(tokio::sync::MutexGuard<'_, ()>, Arc<Charter>), Problem> {
        let guard = self.0.naming.lock().await;
        Ok((guard, self.ask_handset(None, |_, turn| turn.node.charter().clone()).await?))
    }

    fn present_member(&self, name: &str) -> Result<MemberId, Problem> {
        let member = self.0.anyone("member", name)?;
        check_present(member, &self.0.charter()).map(|()| member)
    }

    async fn relays(&self, task: Option<Task>) -> Reply<Vec<forms::Relay>> {
        let list = |desk: &Desk, turn: &Turn<Handset>| {
            let (charter, checkup) = (turn.node.charter(), Checkup::new(turn.node, desk, turn.now));
            charter
                .relays_in_service()
                .map(|it| forms::Relay::new(desk, charter, it, checkup.health(it)))
                .collect()
        };
        Ok(Json(self.ask_handset(task, list).await?))
    }

    async fn audit(&self, task: Option<Task>) -> Reply<Option<forms::Audit>> {
        let look =
            |desk: &Desk, charter: &Charter, _| desk.audit(charter).map(|it| forms::Audit::new(charter, it));
        Ok(Json(self.ask(task, look).await?))
    }

    async fn overview(&self, task: Option<Task>) -> Reply<forms::Overview> {
        let clock = self.0.clock;
        let has_radio = self.0.handle.ask(|turn| turn.is_radio_answering).await?;
        let look = move |desk: &Desk, charter: &Charter, now| {
            forms::Overview::new(desk, charter, clock, now, has_radio)
        };
        Ok(Json(self.ask(task, look).await?))
    }
}

fn problem(error: TaskError) -> Problem {
    let (status, field) = match error {
        TaskError::NotTheSteward | TaskError::NotTheDeputy => (StatusCode::FORBIDDEN, ""),
        TaskError::CatchingUp
        | TaskError::StillAsking
        | TaskError::SeatChanging(_)
        | TaskError::PeerRefilling(_)
        | TaskError::NoticeWaiting
        | TaskError::NoDate
        | TaskError::Fall(_)
        | TaskError::NotAtZero => (StatusCode::CONFLICT, ""),
        TaskError::BadNotice => (StatusCode::UNPROCESSABLE_ENTITY, "body: "),
        TaskError::Amendment(
            AmendmentError::BadName | AmendmentError::NameTaken | AmendmentError::SiteNameTaken,
        ) => (StatusCode::UNPROCESSABLE_ENTITY, "name: "),
        TaskError::Amendment(_) => (StatusCode::UNPROCESSABLE_ENTITY, ""),
    };
    Problem(status, format!("{field}{error}"))
}

fn slip<T: Slip>(field: &str, text: &str) -> Result<T, Problem> {
    T::from_slip(text).map_err(|error| Problem::invalid(format!("{field}: {error}")))
}

/// The steward's handset has no map to look a name up on, so this lists the names that there are.
fn none_called<'a>(field: &str, name: &str, names: impl Iterator<Item = &'a str>) -> Problem {
    let names = Vec::from_iter(BTreeSet::from_iter(names.filter(|name| !name.is_empty()))).join(", ");
    Problem::invalid(format!("{field}: no village is called {name:?}: pick one of {names}"))
}

fn check_present(member: MemberId, charter: &Charter) -> Result<(), Problem> {
    if charter.has_left(member) {
        let name = charter.member(member).name;
        return Err(Problem::invalid(format!(
            "member: {name} has left the exchange: let them come back first"
        )));
    }
    Ok(())
}

fn amount(limit: u64) -> Result<Amount, Problem> {
    limit.try_into().map_err(|error| Problem::invalid(format!("limit: {error}")))
}

async fn overview(steward: Steward) -> Reply<forms::Overview> {
    steward.overview(None).await
}

async fn proceed(steward: Steward) -> Reply<forms::Overview> {
    steward.0.handle.ask(|turn| turn.node.discount_questions(turn.radio_since)).await?;
    steward.overview(Some(Task::Proceed)).await
}

async fn members(steward: Steward) -> Reply<Vec<forms::Member>> {
    Ok(Json(steward.ask(None, |desk, charter, _| forms::Member::all(desk, charter)).await?))
}

async fn limit(steward: Steward, form: Form<forms::NewLimit>) -> Reply<forms::Entry> {
    let Json(forms::NewLimit { member, limit }) = form?;
    steward.amend(Change::Limit { member: steward.present_member(&member)?, limit: amount(limit)? }).await
}

async fn freeze(steward: Steward, form: Form<forms::Freeze>) -> Reply<forms::Entry> {
    let Json(forms::Freeze { member, frozen }) = form?;
    steward.amend(Change::Freeze { member: steward.present_member(&member)?, is_frozen: frozen }).await
}

async fn move_account(steward: Steward, form: Form<forms::NewKey>) -> Reply<forms::Entry> {
    steward.amend(Change::Move(slip::<Move>("proof", &form?.proof)?)).await
}

async fn replace(steward: Steward, form: Form<forms::Replacement>) -> Reply<forms::Entry> {
    let (Json(forms::Replacement { relay: name, card }), charter) = (form?, steward.0.charter());
    let relay = charter.relays_in_service().find(|&relay| charter.relay_name(relay) == name);
    let relay = relay.ok_or_else(|| {
        Problem::invalid(format!(
            "relay: none is called {name:?}: pick one under Relays, or from `harrow steward relays`"
        ))
    })?;
    steward.amend(Change::Replace { relay, card: slip::<Card>("card", &card)? }).await
}

async fn announce(steward: Steward, form: Form<forms::NewNotice>) -> Reply<forms::Overview> {
    let (Json(forms::NewNotice { village, body }), charter) = (form?, steward.0.charter());
    let find = |name: String| {
        let site = charter.survey.sites.iter().position(|site| site.village == name).map(SiteId::at);
        let villages = charter.survey.sites.iter().map(|site| site.village.as_str());
        site.ok_or_else(|| none_called("village", &name, villages))
    };
    steward.overview(Some(Task::Announce { village: village.map(find).transpose()?, body })).await
}

async fn relays(steward: Steward) -> Reply<Vec<forms::Relay>> {
    steward.relays(None).await
}

async fn readiness(steward: Steward) -> Reply<Readiness> {
    let look = |desk: &Desk, turn: &Turn<Handset>| {
        Checkup::new(turn.node, desk, turn.now).readiness(turn.is_radio_answering)
    };
    Ok(Json(steward.ask_handset(None, look).await?))
}

async fn ask_relays(steward: Steward) -> Reply<Vec<forms::Relay>> {
    steward.relays(Some(Task::AskForReports)).await
}

async fn audit(steward: Steward) -> Reply<Option<forms::Audit>> {
    steward.audit(None).await
}

async fn begin_audit(steward: Steward) -> Reply<Option<forms::Audit>> {
    steward.audit(Some(Task::Audit)).await
}
