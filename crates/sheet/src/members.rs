//! The columns of a list of members.

use anyhow::{Context, Result, ensure};

use crate::{Column, Row, Sheet};

pub const NAME: Column = &["name", "full_name", "member_name"];
const FIRST_NAME: Column = &["first_name", "forename", "given_name"];
const LAST_NAME: Column = &["last_name", "surname", "family_name"];
pub const NAMES: [Column; 3] = [NAME, FIRST_NAME, LAST_NAME];
pub const VILLAGE: Column = &["village"];
pub const LIMIT: Column = &["limit", "credit_limit"];
pub const BALANCE: Column = &["balance", "opening_balance"];
pub const HOUSEHOLD: Column = &["household"];
pub const APPLICATION: Column = &["application"];

impl Sheet {
    /// An export that has failed often leaves only the headings, or nothing.
    pub fn require_somebody(&self) -> Result<()> {
        ensure!(
            !self.table.rows.is_empty(),
            "that file lists nobody: put a line for each member under the headings"
        );
        Ok(())
    }

    pub fn require_names(&self) -> Result<()> {
        if self.has(FIRST_NAME) && self.has(LAST_NAME) { Ok(()) } else { self.require(NAME) }
    }
}

impl Row<'_> {
    /// Beside just one of a first and a last name, `name` is the other.
    pub fn name(&self) -> Result<String> {
        let is_given_twice =
            NAMES.iter().all(|column| self.sheet.has(column)) && !self.optional(NAME).is_empty();
        let parts = if is_given_twice { &[NAME][..] } else { &[FIRST_NAME, NAME, LAST_NAME] };
        let parts = Vec::from_iter(parts.iter().map(|it| self.optional(it)).filter(|it| !it.is_empty()));
        ensure!(!parts.is_empty(), "fill in “name”");
        Ok(parts.join(" "))
    }

    pub fn limit(&self) -> Result<Option<u64>> {
        let limit = self.money(LIMIT)?.map(u64::try_from).transpose();
        limit.ok().context("a limit is how far below zero someone may go: write it with no minus sign")
    }
}
