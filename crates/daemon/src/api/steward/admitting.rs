//! Giving a newcomer a name, a vacancy and the opening balance that waits for them, and putting those right.

use axum::Json;
use harrow_charter::stewardship::{AmendmentError, Change};
use harrow_charter::{Charter, MemberId, SiteId};

use super::{Form, Steward, amount, forms, growth, problem, slip};
use crate::api::{Problem, Reply};
use crate::expected::{Awaited, Expected};
use crate::names::{Names, spelling};
use crate::{Folder, money};

/// What a newcomer's name is judged by.
pub(super) struct Register {
    pub awaited: Awaited,
    taken: Names,
}

impl Register {
    pub fn read(folder: &Folder, charter: &Charter) -> Result<Self, Problem> {
        Ok(Self { awaited: Awaited::read(folder, charter)?, taken: Names::of(charter) })
    }

    /// Takes the name. Returns the vacancy in which a balance waits for it, or else any that is free at `home`.
    pub fn enter(
        &mut self,
        name: &str,
        home: SiteId,
        field: &str,
        charter: &Charter,
    ) -> Result<MemberId, Problem> {
        let vacancy = match self.awaited.find(name).map_err(bad_name)? {
            Some(Expected { vacancy: Some(_), home: at, name, .. })
                if *at != charter.survey.site(home).name =>
            {
                return Err(Problem::invalid(format!(
                    "{field}: the balance of {name} waits at {at:?}: admit them there, or if this is someone else, add something to their name"
                )));
            }
            Some(&Expected { vacancy: Some(kept), .. }) => kept,
            _ => free_vacancy(home, field, charter)?,
        };
        self.taken.add(name).map(|()| vacancy).map_err(bad_name)
    }

    pub fn admission(&mut self, form: forms::Admission, charter: &Charter) -> Result<Change, Problem> {
        let forms::Admission { name, home, limit, application } = form;
        let member = self.enter(&name, growth::home_named(charter, &home)?, "home", charter)?;
        Ok(Change::Admit {
            member,
            name,
            limit: amount(limit)?,
            application: slip("application", &application)?,
        })
    }
}

fn bad_name(error: impl std::fmt::Display) -> Problem {
    Problem::invalid(format!("name: {error}"))
}

fn free_vacancy(home: SiteId, field: &str, charter: &Charter) -> Result<MemberId, Problem> {
    charter.vacancies().find(|&(_, at)| at == home).map(|(member, _)| member).ok_or_else(|| {
        let spot = &charter.survey.site(home).name;
        Problem::invalid(format!("{field}: there is no vacancy at {spot:?}: make room there first"))
    })
}

pub(super) async fn admit(steward: Steward, form: Form<forms::Admission>) -> Reply<forms::Entry> {
    let (_guard, charter) = steward.naming().await?;
    steward.amend(Register::read(&steward.0.folder, &charter)?.admission(form?.0, &charter)?).await
}

/// A new name moves no money, so it is never one for which a balance waits.
pub(super) async fn rename(steward: Steward, form: Form<forms::NewName>) -> Reply<forms::Entry> {
    let (Json(forms::NewName { member, name }), (_guard, charter)) = (form?, steward.naming().await?);
    let member = steward.anyone("member", &member, &charter)?;
    let awaited = Awaited::read(&steward.0.folder, &charter)?;
    if let Some(Expected { vacancy: Some(_), name, balance, .. }) = awaited.find(&name).map_err(bad_name)? {
        return Err(bad_name(format!(
            "an opening balance of {} waits for “{name}”: if it is this member's, give it to them first, under “Opening balance” or with `harrow steward opening`",
            money::show(*balance)
        )));
    }
    Names::of_others(&charter, Some(member)).add(&name).map_err(bad_name)?;
    steward.amend(Change::Rename { member, former: charter.member(member).name.to_owned(), name }).await
}

pub(super) async fn reassign(steward: Steward, form: Form<forms::Reassignment>) -> Reply<forms::Entry> {
    let (Json(forms::Reassignment { listed, member }), (_guard, charter)) = (form?, steward.naming().await?);
    let sought = spelling(&listed);
    let (from, listed) = charter.listed_balances().find(|it| spelling(&it.1) == sought).ok_or_else(|| {
        Problem::invalid(format!(
            "listed: no opening balance was kept for {listed:?}: write the name as the founding's list has it"
        ))
    })?;
    let to = match member {
        Some(name) => steward.anyone("member", &name, &charter)?,
        None if !charter.is_member(from) => return Err(problem(AmendmentError::NoChange.into())),
        None => {
            let mut vacant = charter.openings.iter().filter(|it| !charter.is_member(it.0));
            let emptied = vacant.find(|it| it.1.kept_for.as_ref() == Some(&listed));
            let home = charter.handset(charter.member(charter.first_holder(from)).handset).home;
            emptied.map_or_else(|| free_vacancy(home, "member", &charter), |it| Ok(it.0))?
        }
    };
    steward.amend(Change::Reassign { from, to }).await
}
