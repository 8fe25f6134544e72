//! Komunitin's `members.csv` and `accounts.csv`, as it writes them. One has the names and the other the money, and an
//! account's code joins the two.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use harrow_daemon::money;
use harrow_daemon::names::{Names, spelling};
use harrow_sheet::members::{BALANCE, LIMIT, NAME};
use harrow_sheet::{Column, Import, Sheet};
use serde::Deserialize;

use crate::proposal::{Kind, Member, Proposal};
use crate::tables::Line;

const CODE: Column = &["code"];
const STATUS: Column = &["status"];
const LOCALITY: Column = &["address.locality"];
/// Such a member has no account, or an empty one.
const ABSENT: [&str; 3] = ["draft", "pending", "deleted"];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Export {
    pub members: String,
    pub accounts: String,
    /// For whoever lives in a place that is not on the map.
    pub village: Option<String>,
}

/// Each account's limit and balance, by its code.
fn read_accounts(file: &str) -> Result<BTreeMap<String, (u64, i64)>> {
    let (sheet, mut accounts) = (Sheet::read(file.as_bytes(), &[CODE, LIMIT, BALANCE])?, BTreeMap::new());
    [CODE, BALANCE, LIMIT].into_iter().try_for_each(|column| sheet.require(column))?;
    sheet.convert(|row| {
        let (code, balance) = (row.text(CODE)?, row.money(BALANCE)?.context("fill in “balance”")?);
        let limit = row.limit()?.context("fill in “creditLimit”")?;
        ensure!(
            accounts.insert(code.clone(), (limit, balance)).is_none(),
            "“{code}” is on an earlier line too"
        );
        Ok(())
    })?;
    Ok(accounts)
}

impl Proposal {
    /// As [`Self::import_members`].
    pub fn import_komunitin(&mut self, export: &Export, update: bool) -> Result<Import> {
        let mut accounts = read_accounts(&export.accounts).context("accounts.csv")?;
        let sheet = Sheet::read(export.members.as_bytes(), &[CODE, NAME, STATUS, LOCALITY]);
        let sheet = sheet
            .and_then(|it| it.require(CODE).and(it.require(NAME)).and(it.require_somebody()).map(|()| it));
        let villages = Vec::from_iter(self.of_kind(Kind::Village).map(|it| spelling(&it.name)));
        let (mut names, mut notes, mut moved, mut absent) = (Names::default(), Vec::new(), 0, 0);
        let mut import = self.merge_members(&sheet.context("members.csv")?, update, |row| {
            let (code, status, mut name) = (row.text(CODE)?, row.optional(STATUS), row.name()?);
            let account = accounts.remove(&code);
            if ABSENT.contains(&status.as_str()) && account.is_none_or(|it| it.1 == 0) {
                absent += 1;
                return Ok(None);
            }
            let (limit, balance) = account.with_context(|| {
                format!("“{code}” is on an earlier line, or not in accounts.csv: export both files afresh")
            })?;
            if names.add(&name).is_err() {
                name = format!("{name} {code}");
                notes.push(format!(
                    "“{name}” is given their code, since another member has a name like theirs."
                ));
            }
            notes.extend((!["", "active"].contains(&status.as_str())).then(|| {
                format!("“{name}” is {status} in Komunitin, and is listed so that their balance is kept.")
            }));
            let mut village = row.optional(LOCALITY);
            if let Some(fallback) =
                export.village.as_ref().filter(|_| !villages.contains(&spelling(&village)))
            {
                (village, moved) = (fallback.clone(), moved + 1);
            }
            ensure!(!village.is_empty(), "“{name}” has no locality: choose a village for such members");
            let (application, household, other) = (String::new(), String::new(), vec![("code".into(), code)]);
            let member = Member { name, village, limit, balance, application, household, other };
            Ok(Some(Line { member, has_limit: true, has_balance: true }))
        })?;
        import.faults.iter_mut().for_each(|it| it.insert_str(0, "members.csv: "));
        import.faults.extend(accounts.into_iter().filter(|(_, it)| it.1 != 0).map(|(code, (_, balance))| {
            let balance = money::show(i128::from(balance));
            format!("accounts.csv: “{code}” has a balance of {balance}, and no member: add a line to members.csv with that code and a name")
        }));
        notes.extend((moved > 0).then(|| {
            format!(
                "The locality of {moved} is not on the map, so they are put in the village that you chose."
            )
        }));
        notes.extend(
            (absent > 0).then(|| format!("{absent} are deleted or not yet accepted, and are left out.")),
        );
        import.notes.extend(notes);
        Ok(import)
    }
}
