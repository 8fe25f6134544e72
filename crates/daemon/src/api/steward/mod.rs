//! What a steward can ask of their handset, and what any member can of the steward's doing.

mod admitting;
pub mod books;
pub mod closing;
pub mod countersigning;
pub mod dues;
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

use aide::axum::ApiRouter;
use aide::axum::routing::{get, post};
use axum::Json;
use axum::body::Bytes;
use axum::extract::rejection::JsonRejection;
use axum::extract::{DefaultBodyLimit, FromRequestParts};
use axum::http::StatusCode;
use axum::http::request::Parts;
use harrow_base::Time;
use harrow_charter::keys::Card;
use harrow_charter::signature::Pairings;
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

/// A request for what waits in the desk's queue is refused after this long, before its client would give up on it.
const DECISION_WAIT: Duration = Duration::from_secs(20);
const LOOK_GAP: Duration = Duration::from_millis(250);

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/notices", get(notices))
        .api_route("/v1/charter", get(charter))
        .api_route("/v1/directory/refresh", post(refresh))
        .api_route("/v1/steward", get(overview))
        .api_route("/v1/steward/members", get(members))
        .api_route("/v1/steward/admit", post(admitting::admit))
        .api_route(
            "/v1/steward/import",
            post(sheets::import).layer(DefaultBodyLimit::max(harrow_sheet::BYTES_MAX)),
        )
        .api_route("/v1/steward/expected", get(welcoming::expected))
        .api_route("/v1/steward/welcome", post(welcoming::welcome))
        .api_route("/v1/steward/limit", post(limit))
        .api_route("/v1/steward/freeze", post(freeze))
        .api_route("/v1/steward/mover", post(name_mover))
        .api_route("/v1/steward/move", post(move_account))
        .api_route("/v1/steward/replace", post(replace))
        .api_route("/v1/steward/proceed", post(proceed))
        .api_route("/v1/steward/notice", post(announce))
        .api_route("/v1/steward/relays", get(relays).post(ask_relays))
        .api_route("/v1/steward/readiness", get(readiness))
        .api_route("/v1/steward/audit", get(audit).post(begin_audit))
        .api_route("/v1/steward/dues", get(dues::list))
        .api_route("/v1/steward/rename", post(admitting::rename))
        .api_route("/v1/steward/opening", post(admitting::reassign))
        .merge(super::names::routes())
        .merge(books::routes())
        .merge(closing::routes())
        .merge(countersigning::routes())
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
    Ok(await_decision(&caller.handle, |_| true).await?.to_file())
}

/// Waits until those changes in the desk's queue are decided, and returns the charter. It is at once on any other handset.
pub(super) async fn await_decision(
    handle: &Handle<Handset>,
    is_awaited: impl Fn(&Change) -> bool + Send + 'static,
) -> Result<Arc<Charter>, Problem> {
    let last = move |turn: Turn<Handset>| {
        let waiting = &turn.node.draft_charter().amendments()[turn.node.charter().edition() as usize..];
        waiting.iter().rfind(|it| is_awaited(&it.change)).cloned()
    };
    let (began, awaited) = (Instant::now(), handle.ask(last).await?);
    loop {
        let look = |turn: Turn<Handset>| (turn.node.charter().clone(), turn.node.draft_charter().edition());
        let (charter, drafted) = handle.ask(look).await?;
        let Some(awaited @ Amendment { number, .. }) = &awaited else { return Ok(charter) };
        let sentence = match charter.amendments().get(*number as usize - 1) {
            Some(decided) if decided == awaited => return Ok(charter),
            None if drafted >= *number && began.elapsed() < DECISION_WAIT => {
                tokio::time::sleep(LOOK_GAP).await;
                continue;
            }
            None if drafted >= *number => format!(
                "amendment {number} cannot leave the desk until five relays of the steward's ward have noted it: try again in a few minutes. If so many can never be reached, see `harrow steward proceed --help`"
            ),
            _ => "a change that had yet to leave this desk has been dropped, since another desk is at work: check the log, and try again".into(),
        };
        return Err(Problem(StatusCode::CONFLICT, sentence));
    }
}

/// Gives a name that waits in the desk's queue time to be decided, since until then the handset knows no such member.
pub(super) async fn await_name(caller: &Caller, field: &str, name: &str) -> Result<(), Problem> {
    if caller.charter().named(name).is_some() {
        return Ok(());
    }
    let sought = name.to_owned();
    let gives_name = move |it: &Change| matches!(it, Change::Admit { name, .. } | Change::Join { name, .. } | Change::Rename { name, .. } if *name == sought);
    match await_decision(&caller.handle, gives_name).await {
        Err(Problem(StatusCode::CONFLICT, why)) => {
            Err(Problem::invalid(format!("{field}: their admission has yet to leave this desk: {why}")))
        }
        decided => decided.and(caller.catch_up().await),
    }
}

async fn refresh(caller: Caller) -> Reply<()> {
    Ok(Json(caller.handle.ask(|turn| turn.node.refresh_charter(turn.now)).await?))
}

/// The desk is behind the PIN of its holder. The charter says who that is, and their key may be away.
struct Steward(Caller);

impl aide::OperationInput for Steward {}

impl FromRequestParts<Arc<Household>> for Steward {
    type Rejection = Problem;

    async fn from_request_parts(request: &mut Parts, home: &Arc<Household>) -> Result<Self, Problem> {
        let caller = Caller::from_request_parts(request, home).await?;
        check_is(Charter::desk_holder, &caller).map(|_| Self(caller))
    }
}

/// The member who has this role on the caller's handset, if the caller is they.
pub(super) fn check_is(
    role: fn(&Charter, HandsetId) -> MemberId,
    caller: &Caller,
) -> Result<MemberId, Problem> {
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

    /// The same, with the changes that wait in the queue.
    async fn ask_draft<T: Send + 'static>(
        &self,
        task: Option<Task>,
        look: impl FnOnce(&Desk, &Charter, Time) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        self.ask_handset(task, move |desk, turn| look(desk, turn.node.draft_charter(), turn.now)).await
    }

    /// The charter by which the next change is judged.
    async fn draft(&self) -> Result<Charter, Problem> {
        self.ask_draft(None, |_, draft, _| draft.clone()).await
    }

    /// Does the task, and then looks with more than the desk in sight.
    async fn ask_handset<T: Send + 'static>(
        &self,
        task: Option<Task>,
        look: impl FnOnce(&Desk, &Turn<Handset>) -> T + Send + 'static,
    ) -> Result<T, Problem> {
        let ask = move |turn: Turn<Handset>| {
            let desk = turn.node.desk().ok_or(TaskError::NotTheSteward)?;
            if task.is_none() && !desk.is_in_office() {
                return Err(desk.why_closed());
            }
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
        Ok(Json(self.ask_draft(Some(Task::Amend(change)), last).await?))
    }

    /// The draft, to which no other request adds a name for as long as the guard is held.
    async fn naming(&self) -> Result<(tokio::sync::MutexGuard<'_, ()>, Charter), Problem> {
        let guard = self.0.naming.lock().await;
        Ok((guard, self.draft().await?))
    }

    fn anyone(&self, field: &str, name: &str, draft: &Charter) -> Result<MemberId, Problem> {
        draft.named(name).map_or_else(|| self.0.anyone(field, name), Ok)
    }

    async fn present_member(&self, name: &str) -> Result<MemberId, Problem> {
        let draft = self.draft().await?;
        let member = self.anyone("member", name, &draft)?;
        check_present(member, &draft).map(|()| member)
    }

    /// For a change that the next request will expect to find made. If it stays undecided, its entry says what it waits for.
    async fn amend_and_wait(&self, change: Change) -> Reply<forms::Entry> {
        let entry = self.amend(change).await?;
        _ = await_decision(&self.0.handle, |_| true).await;
        Ok(entry)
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
        Ok(Json(self.ask_draft(task, look).await?))
    }
}

fn problem(error: TaskError) -> Problem {
    let (status, field) = match error {
        TaskError::NotTheSteward | TaskError::TakenOver(..) | TaskError::NotTheDeputy => {
            (StatusCode::FORBIDDEN, "")
        }
        TaskError::CatchingUp
        | TaskError::Missing(..)
        | TaskError::StillAsking
        | TaskError::SeatChanging(_)
        | TaskError::PeerRefilling(_)
        | TaskError::NoticeWaiting
        | TaskError::NoDate
        | TaskError::DatesDiffer
        | TaskError::Fall(_)
        | TaskError::Closure(_)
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

async fn proceed(steward: Steward, body: Bytes) -> Reply<forms::Overview> {
    let form = if body.is_empty() { None } else { Json::<Option<forms::Proceeding>>::from_bytes(&body)?.0 };
    let task = if form.is_some_and(|it| it.force) { Task::Force } else { Task::Proceed };
    steward.0.handle.ask(|turn| turn.node.discount_questions(turn.radio_since)).await?;
    steward.overview(Some(task)).await
}

async fn members(steward: Steward) -> Reply<Vec<forms::Member>> {
    Ok(Json(steward.ask_draft(None, |desk, charter, _| forms::Member::all(desk, charter)).await?))
}

async fn limit(steward: Steward, form: Form<forms::NewLimit>) -> Reply<forms::Entry> {
    let Json(forms::NewLimit { member, limit }) = form?;
    steward
        .amend(Change::Limit { member: steward.present_member(&member).await?, limit: amount(limit)? })
        .await
}

async fn freeze(steward: Steward, form: Form<forms::Freeze>) -> Reply<forms::Entry> {
    let Json(forms::Freeze { member, frozen }) = form?;
    steward.amend(Change::Freeze { member: steward.present_member(&member).await?, is_frozen: frozen }).await
}

/// Signs nothing. It lets the steward see whose account a slip moves.
async fn name_mover(steward: Steward, form: Form<forms::NewKey>) -> Reply<forms::Named> {
    let (_, member) = mover(&steward, form?.0).await?;
    Ok(Json(forms::Named { member }))
}

/// The move in a slip that could be signed, and the name of its member.
async fn mover(steward: &Steward, form: forms::NewKey) -> Result<(Change, String), Problem> {
    let (proof, mut draft) = (slip::<Move>("proof", &form.proof)?, steward.draft().await?);
    let (member, change) = (proof.member, Change::Move(proof));
    draft.try_out(&change, &Pairings).map_err(|error| problem(error.into()))?;
    let name = draft.member(member).name.to_owned();
    match form.member {
        Some(meant) if steward.anyone("member", &meant, &draft)? != member => Err(Problem::invalid(format!(
            "proof: that slip moves the account of {name}, and not of {meant}: paste the right one"
        ))),
        _ => Ok((change, name)),
    }
}

async fn move_account(steward: Steward, form: Form<forms::NewKey>) -> Reply<forms::Entry> {
    let (change, _) = mover(&steward, form?.0).await?;
    steward.amend(change).await
}

async fn replace(steward: Steward, form: Form<forms::Replacement>) -> Reply<forms::Entry> {
    let (Json(forms::Replacement { relay: name, card }), charter) = (form?, steward.draft().await?);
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
