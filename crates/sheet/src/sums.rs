//! What a sheet says of its own sums: which column is to be paid, and what they come to.

use anyhow::{Result, bail};

use crate::file::Mark;
use crate::headings::{column_of, has_word};
use crate::members::{BALANCE, LIMIT};
use crate::money::plain;
use crate::{Column, Row, Sheet};

/// What a pay sheet pays.
pub const AMOUNT: Column = &["amount", "sum", "pay", "wage", "wages"];
/// How a payroll heads the result of its reckoning.
const RESULT_WORDS: &[&str] = &["net", "nett", "total", "due", "payable", "owed", "owing"];

impl Sheet {
    /// Beside other sums, `Pay` may be gross and `Wage` may be for an hour. `Amount` is meant, unless another is a result.
    pub(crate) fn check_rival_amounts(&self) -> Result<()> {
        let Some((heading, _)) = self.place_of(AMOUNT).map(|place| &self.headings[place]) else {
            return Ok(());
        };
        let is_plain = column_of(heading, &[&AMOUNT[..1]]).is_some();
        let is_rival = |(other, cells): &(&str, Vec<&str>)| {
            cells.iter().any(|it| is_figure(it)) && (!is_plain || is_result(other))
        };
        let mut rivals = Vec::from_iter(self.other_columns().filter(is_rival).map(|it| it.0));
        rivals.sort_by_key(|it| is_result(it));
        let Some(rival) = rivals.last() else { return Ok(()) };
        bail!(
            "line {}: the columns “{heading}” and “{rival}” may each give what is to be paid: head the right one “amount”, and rename or delete the other",
            self.line
        )
    }

    /// A total that its lines do not come to shows that someone means other lines, or other sums.
    pub(crate) fn check_totals(&self) -> Result<(), String> {
        let Some((line, cells)) = &self.total else { return Ok(()) };
        let total = Row { sheet: self, line: *line, cells };
        for (column, place) in
            [AMOUNT, LIMIT, BALANCE].into_iter().filter_map(|it| Some((it, self.place_of(it)?)))
        {
            let rows = Vec::from_iter(self.table.rows.iter().map(|(line, cells)| Row {
                sheet: self,
                line: *line,
                cells,
            }));
            let sums = rows.iter().map(|it| it.money(column).map(|sum| i128::from(sum.unwrap_or(0))));
            // A bad line has a fault of its own, and a total that was never calculated says nothing.
            let (Ok(sum), true) =
                (sums.sum::<Result<i128>>(), total.optional(column).contains(char::is_numeric))
            else {
                continue;
            };
            let stated = total.money(column).map_err(|it| total.fault(&it))?.map_or(sum, i128::from);
            // Each formula's result is rounded by up to half a hundredth, and their total is not.
            let rounded = rows.iter().filter(|it| matches!(it.mark(place), Some(Mark::Computed(_)))).count();
            if sum.abs_diff(stated) > rounded.div_ceil(2) as u128 {
                let (heading, [sum, stated]) = (&self.headings[place].0, [sum, stated].map(shown));
                return Err(format!(
                    "line {line}: the total of “{heading}” is {stated}, and the lines above it come to {sum}: mend one or the other"
                ));
            }
        }
        Ok(())
    }
}

fn is_result(heading: &str) -> bool {
    has_word(heading, RESULT_WORDS)
        || column_of(heading, &[&["net_pay", "to_pay", "take_home", "take_home_pay"]]).is_some()
}

/// A sum, a count or hours, in any form, or a formula that is yet to be calculated. A date is none.
fn is_figure(cell: &str) -> bool {
    let cell = plain(cell);
    let is_date = ['/', '-', '.'].iter().any(|&it| cell.split(it).count() == 3 && !cell.contains(','));
    cell == "?" || !is_date && cell.chars().find(|it| it.is_alphanumeric()).is_some_and(char::is_numeric)
}

fn shown(hundredths: i128) -> String {
    format!(
        "{}{}.{:02}",
        if hundredths < 0 { "-" } else { "" },
        hundredths.abs() / 100,
        hundredths.abs() % 100
    )
}
