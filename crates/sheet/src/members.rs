//! The columns of a list of members.

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;

use crate::headings::{column_of, has_word};
use crate::money::{hundredths, is_negative};
use crate::{Column, Row, Sheet};

pub const NAME: Column = &["name", "full_name", "member_name"];
const FIRST_NAME: Column = &["first_name", "forename", "given_name"];
const LAST_NAME: Column = &["last_name", "surname", "family_name"];
pub const NAMES: [Column; 3] = [NAME, FIRST_NAME, LAST_NAME];
pub const VILLAGE: Column = &["village"];
pub const LIMIT: Column = &["limit", "credit_limit"];
pub const BALANCE: Column = &["balance", "opening_balance"];
pub(crate) const SUMS: [Column; 2] = [LIMIT, BALANCE];
pub const HOUSEHOLD: Column = &["household"];
pub const APPLICATION: Column = &["application"];

/// How books name a balance or one side of it.
const BALANCE_WORDS: &[&str] =
    &["balance", "balances", "bal", "credit", "cr", "debit", "dr", "debt", "owes", "owed", "owing"];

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

    /// Beside `Closing balance`, `Opening balance` may not be the one that is meant. Plain `Balance` is.
    pub(crate) fn check_rival_sums(&self) -> Result<()> {
        for column in SUMS {
            let plain = &column[..1];
            let is_rival = |(heading, cells): &(&str, Vec<&str>)| {
                has_word(heading, plain) || column == BALANCE && self.are_balances(heading, cells)
            };
            if let Some((heading, _)) = self.place_of(column).map(|place| &self.headings[place])
                && (column_of(heading, &[plain]).is_none() || heading.contains(char::is_numeric))
                && let Some((rival, _)) = self.unread_figures().find(is_rival)
            {
                let (line, word) = (self.line, column[0]);
                bail!(
                    "line {line}: the columns “{heading}” and “{rival}” may each give the {word}: head the right one “{word}”, and no other “{heading}”"
                );
            }
        }
        Ok(())
    }

    /// Balances sum to zero, so under any heading the debts have a sign, a mark or a column of their own.
    fn are_balances(&self, heading: &str, cells: &[&str]) -> bool {
        let total = |cells: &[&str]| {
            cells.iter().map(|it| hundredths(it, false).map(i128::from)).sum::<Option<i128>>()
        };
        let balanced = self.unread_figures().filter_map(|it| total(&it.1)).duplicates().collect_vec();
        let is_headed = |word| heading.to_lowercase().contains(word);
        is_headed("balance")
            || has_word(heading, BALANCE_WORDS) && !is_headed("limit")
            || cells
                .iter()
                .any(|cell| !cell.contains(char::is_alphabetic) && is_negative(cell) || is_marked(cell))
            || total(cells).is_some_and(|it| balanced.contains(&it))
    }

    /// Refuses a sheet with sums of money that an exchange would be founded without.
    pub fn require_sums_read(&self) -> Result<()> {
        for (heading, cells) in self.unread_figures() {
            let is_headed = |word| heading.to_lowercase().contains(word);
            let mut figures = cells.iter().filter(|cell| !cell.contains(char::is_alphabetic));
            ensure!(
                self.has(BALANCE) || !self.are_balances(heading, &cells),
                "the column “{heading}” seems to hold balances: give them in one column headed “balance”, with a minus before each debt, or else add an empty column “balance”"
            );
            ensure!(
                self.has(LIMIT) || !is_headed("limit") && figures.next().is_none(),
                "the column “{heading}” holds numbers, and no column gives the credit limits: head it “limit” if it does, or else add a column “limit”"
            );
        }
        Ok(())
    }

    /// Each column that is not a known one, with those of its cells that have a digit above 0, if any do.
    fn unread_figures(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        let columns =
            self.other_columns().update(|it| it.1.retain(|cell| cell.contains(|it| matches!(it, '1'..='9'))));
        columns.filter(|it| !it.1.is_empty())
    }
}

/// Whether it is a sum like `130.50 DR`.
fn is_marked(cell: &str) -> bool {
    let cell = cell.to_lowercase();
    ["dr", "cr"].iter().any(|mark| {
        let sum = cell.strip_prefix(mark).or(cell.trim_end_matches('.').strip_suffix(mark));
        sum.is_some_and(|it| hundredths(it, false).is_some())
    })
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
