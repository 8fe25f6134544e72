//! Admitting many members, and changing many limits, from one spreadsheet.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, ensure};
use axum::Json;
use axum::body::Bytes;
use axum::extract::Query;
use axum::extract::rejection::{BytesRejection, QueryRejection};
use axum::http::StatusCode;
use harrow_charter::signature::Pairings;
use harrow_charter::stewardship::Change;
use harrow_charter::{Amount, Charter, MemberId};
use harrow_node::Handset;
use harrow_sheet::members::{APPLICATION, LIMIT, NAMES, VILLAGE};
use harrow_sheet::{Import, Row, Sheet};
use harrow_steward::desk::Task;
use schemars::JsonSchema;
use serde::Deserialize;

use super::admitting::Register;
use super::forms::Admission;
use super::{Steward, check_present, problem, slip};
use crate::api::{Problem, Reply};
use crate::driver::Turn;
use crate::money::show;
use crate::names::{Names, letters, spelling};

const LIMITS_NAMED_MAX: usize = 10;

#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Choice {
    accept: bool,
}

/// Says what the sheet would do, and does it if that is accepted. What is done already is passed over, so it can be repeated.
pub(super) async fn import(
    steward: Steward,
    choice: Result<Query<Choice>, QueryRejection>,
    file: Result<Bytes, BytesRejection>,
) -> Reply<Import> {
    let (file, (_guard, charter)) = (file?, steward.naming().await?);
    let (register, edition) = (Register::read(&steward.0.folder, &charter)?, charter.edition());
    let planned = tokio::task::spawn_blocking(move || plan(&file, charter, register));
    let (import, changes) = planned.await.map_err(anyhow::Error::from)?.map_err(Problem::unfit)?;
    if choice?.accept {
        import.check().map_err(Problem::unfit)?;
        // In one turn, so that all of it reaches the disk or none does.
        let amend = move |turn: Turn<Handset>| {
            if turn.node.draft_charter().edition() != edition {
                let sentence = "another change was made while the sheet was being read: import it again";
                return Err(Problem(StatusCode::CONFLICT, sentence.into()));
            }
            changes
                .into_iter()
                .try_for_each(|it| turn.node.handle_task(turn.now, Task::Amend(it)))
                .map_err(problem)
        };
        steward.0.handle.ask(amend).await??;
    }
    Ok(Json(import))
}

/// Tries each row's change on `charter`, a copy.
fn plan(file: &[u8], mut charter: Charter, mut register: Register) -> Result<(Import, Vec<Change>)> {
    let sheet = Sheet::read(file, &[&NAMES[..], &[VILLAGE, LIMIT, APPLICATION]].concat())?
        .in_currency(&charter.stewardship.currency);
    sheet.require_names().and(sheet.require_somebody())?;
    ensure!(sheet.has(LIMIT) || sheet.has(APPLICATION), "add a column headed “limit” or “application”");
    let mut in_sheet = Names::default();
    let directory = Vec::from_iter(charter.names().map(|(id, name)| (id, spelling(name))));
    // The desk's own export lists these too.
    let vacant = charter.openings.iter().map(|it| it.0).filter(|&it| !charter.is_member(it));
    let unjoined =
        BTreeMap::from_iter(vacant.map(|it| (charter.account_name(it), charter.member(it).credit_limit)));
    let (mut seen, mut movers, before) = (BTreeSet::new(), Vec::new(), charter.clone());
    let (changes, mut import) = sheet.convert_each(|row| {
        let name = row.name()?;
        in_sheet
            .add(&name)
            .ok()
            .with_context(|| format!("“{name}” is on an earlier line too, or is no name"))?;
        let sought = spelling(&name);
        let change = match directory.iter().find(|it| it.1 == sought) {
            Some(&(member, _)) => {
                ensure!(
                    seen.insert(member),
                    "“{name}” is on an earlier line too, under another of their names"
                );
                let (village, home) =
                    (row.optional(VILLAGE), charter.handset(charter.member(member).handset).home);
                let site = charter.survey.site(home);
                if !village.is_empty()
                    && ![&site.name, &site.village].iter().any(|it| letters(it) == letters(&village))
                {
                    movers.push(name);
                }
                new_limit(row, member, &charter)?
            }
            None if row.optional(APPLICATION).is_empty()
                && unjoined.get(&name).zip(row.limit()?).is_some_and(|(own, it)| own.hundredths() == it) =>
            {
                None
            }
            None => Some(newcomer(row, name, &charter, &mut register)?),
        };
        change.iter().try_for_each(|change| charter.try_out(change, &Pairings))?;
        Ok(change)
    });
    import.unchanged = changes.iter().filter(|it| it.is_none()).count();
    import.added = changes.iter().filter(|it| matches!(it, Some(Change::Admit { .. }))).count();
    import.updated = changes.len() - import.unchanged - import.added;
    let changes = Vec::from_iter(changes.into_iter().flatten());
    import.notes.extend(highest_limits(&changes, &before));
    import.notes.extend(movers.first().map(|first| {
        let count = movers.len();
        format!("A member's village cannot be changed, so it is left as it is on {count} of the lines, such as that of “{first}”.")
    }));
    Ok((import, changes))
}

/// The highest of the limits that these changes set, in sentences. A slip of the hand is likeliest to be among them.
fn highest_limits(changes: &[Change], charter: &Charter) -> Vec<String> {
    let highest = charter.directory().map(|(_, member)| member.credit_limit).max().unwrap_or(Amount::ZERO);
    let limits = changes.iter().filter_map(|change| match change {
        &Change::Limit { member, limit } => {
            let old = charter.member(member);
            Some((
                limit,
                format!(
                    "The limit of “{}” goes from {} to {}.",
                    old.name,
                    show(old.credit_limit),
                    show(limit)
                ),
            ))
        }
        Change::Admit { name, limit, .. } if *limit > highest => {
            Some((*limit, format!("“{name}” is admitted with a limit of {}.", show(*limit))))
        }
        _ => None,
    });
    let mut limits = Vec::from_iter(limits);
    limits.sort_by_key(|&(limit, _)| Reverse(limit));
    let warning = format!(" The highest so far is {}.", show(highest));
    let words = |(limit, words): (Amount, String)| if limit > highest { words + &warning } else { words };
    limits.into_iter().take(LIMITS_NAMED_MAX).map(words).collect()
}

fn new_limit(row: &Row, member: MemberId, charter: &Charter) -> Result<Option<Change>> {
    let (account, application) = (charter.member(member), row.optional(APPLICATION));
    if !application.is_empty() {
        let application: harrow_charter::keys::Application =
            slip("application", slip_in(&application)).map_err(reason)?;
        ensure!(
            charter.stewardship.recovery.get(member) == Some(application.recovery),
            "“{}” is a member already, with another application: if this is someone else, add something to tell them apart",
            account.name
        );
    }
    let limit = row.limit()?.map(TryInto::try_into).transpose()?;
    let Some(limit) = limit.filter(|&it| it != account.credit_limit) else { return Ok(None) };
    check_present(member, charter).map_err(reason)?;
    Ok(Some(Change::Limit { member, limit }))
}

/// What the row leaves blank is taken from the founding's list.
fn newcomer(row: &Row, name: String, charter: &Charter, register: &mut Register) -> Result<Change> {
    let application = slip_in(&row.optional(APPLICATION)).to_owned();
    ensure!(
        !application.is_empty(),
        "no member is called “{name}”: mend the name, or give their application"
    );
    let listed = register.awaited.find(&name)?;
    let home = row.text(VILLAGE).or_else(|blank| listed.map(|it| it.home.clone()).ok_or(blank))?;
    let limit = row.limit()?.or(listed.map(|it| it.limit)).context("fill in “limit”")?;
    register.admission(Admission { name, home, limit, application }, charter).map_err(reason)
}

/// A phone gives its application as a link that ends in the slip.
fn slip_in(application: &str) -> &str {
    application.rsplit_once("application=").map_or(application, |(_, slip)| slip)
}

fn reason(problem: Problem) -> anyhow::Error {
    anyhow!(problem.1)
}
