//! One row's cells, read by their columns.

use anyhow::{Context, Error, Result, bail, ensure};
use csv::StringRecord;

use crate::file::Mark;
use crate::headings::{has_one_cell, is_total};
use crate::members::SUMS;
use crate::{Column, OtherCells, Sheet, money, units};

pub struct Row<'a> {
    pub(crate) sheet: &'a Sheet,
    pub(crate) line: usize,
    pub(crate) cells: &'a StringRecord,
}

impl Row<'_> {
    /// In the file, from 1.
    pub fn line(&self) -> usize {
        self.line
    }

    /// A no-break space, as in a name that was copied from a web page, becomes one that can be typed.
    pub fn optional(&self, column: Column) -> String {
        let cell = self.sheet.place_of(column).and_then(|place| self.cells.get(place));
        cell.unwrap_or_default().replace(['\u{a0}', '\u{202f}'], " ")
    }

    pub fn text(&self, column: Column) -> Result<String> {
        let text = Some(self.optional(column)).filter(|text| !text.is_empty());
        text.with_context(|| format!("fill in “{}”", column[0]))
    }

    /// In hundredths, or `None` if the cell is blank. It is refused if a comma may have split it in two.
    pub fn money(&self, column: Column) -> Result<Option<i64>> {
        let Some(place) = self.sheet.place_of(column) else { return Ok(None) };
        self.check_whole(place, column)?;
        let heading = &self.sheet.headings[place].0;
        ensure!(
            units::is_plain(heading, &self.sheet.currency),
            "“{heading}” may give its sums another scale or sign: write them like 15.50, with a minus for a debt, and head the column “{}”",
            column[0]
        );
        let cell = match self.mark(place) {
            Some(Mark::Computed(result)) => (((result * 1e9).round() / 1e7).round() / 100.0).to_string(),
            _ => self.optional(column),
        };
        // A spreadsheet's accounting format shows zero as a dash.
        let is_zero = cell.trim_start_matches(['£', '$', '€', ' ']) == "-";
        let sum = money::hundredths(&cell, !self.sheet.groups_by_commas[place]).or(is_zero.then_some(0));
        ensure!(
            sum.is_some() || money::hundredths(&cell, false).is_none(),
            "“{cell}” may have a decimal comma or count thousands: write “{}” with no comma, like 1500 or 1.50",
            column[0]
        );
        ensure!(
            sum.is_some() || cell.is_empty(),
            "mend “{}”, which is “{cell}”: write it in digits with at most two after the point, like 1500.50",
            column[0]
        );
        Ok(sum)
    }

    pub fn number(&self, column: Column) -> Result<f64> {
        let text = self.text(column)?;
        let number = money::plain(&text)
            .replace(',', ".")
            .replace('−', "-")
            .parse()
            .ok()
            .filter(|it: &f64| it.is_finite());
        number.with_context(|| format!("“{text}” is no number: write “{}” like 1.25", column[0]))
    }

    pub fn other_cells(&self) -> OtherCells {
        let cell = |place| self.cells.get(place).unwrap_or_default().into();
        self.sheet.other_headings().map(|(place, heading)| (heading.into(), cell(place))).collect()
    }

    pub(crate) fn mark(&self, place: usize) -> Option<Mark> {
        self.sheet.table.marks.get(&(self.line, place)).copied()
    }

    /// A sum and the next cell that also read as one sum are two only where the sheet's layout shows it.
    fn check_whole(&self, place: usize, column: Column) -> Result<()> {
        let Sheet { headings, table, holds_figures, .. } = self.sheet;
        let [cell, next] = [place, place + 1].map(|it| money::plain(self.cells.get(it).unwrap_or_default()));
        let may_be_one = table.delimiter == Some(b',')
            && cell.ends_with(|it: char| it.is_ascii_digit())
            && next.starts_with(|it: char| it.is_ascii_digit())
            && money::hundredths(&format!("{cell},{next}"), false).is_some();
        let is_full = [headings.len(), self.sheet.header_cells].contains(&self.cells.len());
        let are_two = match headings.get(place + 1) {
            // A short line such as `50,0` is common, and stray hundredths would keep the balances from summing to zero.
            // The end of `1,000` would not.
            Some((_, Some(beside))) if SUMS.contains(beside) => {
                is_full && !next.starts_with("000") || next.len() < 3
            }
            Some(_) => is_full && holds_figures[place + 1],
            None => false,
        };
        ensure!(
            !may_be_one || are_two,
            "“{cell},{next}” may be one number or two cells: write “{}” with a point and no comma, like 1500.00",
            column[0]
        );
        Ok(())
    }

    /// Each cell must be under a heading, and fit to be read if that is a known one.
    pub(crate) fn check(&self) -> Result<()> {
        for (place, (heading, column)) in self.sheet.headings.iter().enumerate() {
            if let (Some(_), Some(Mark::Unfit(what))) = (column, self.mark(place)) {
                bail!("“{heading}” holds {what}");
            }
        }
        if let Some(extra) = self.cells.iter().skip(self.sheet.headings.len()).find(|cell| !cell.is_empty()) {
            let or_commas = match self.sheet.table.delimiter {
                Some(b',') => {
                    ", or write numbers with no comma, like 1500.50, and put quotes round a name that has one"
                }
                _ => "",
            };
            bail!("“{extra}” is under no heading: give its column a heading, such as “notes”{or_commas}");
        }
        Ok(())
    }

    /// Says why the row is refused. One that may be no entry at all is not left out, since it may be half of one.
    pub(crate) fn fault(&self, error: &Error) -> String {
        let has_words = self.cells.as_slice().contains(char::is_alphabetic);
        let may_be_aside =
            !has_words || has_one_cell(self.cells) || is_total(self.cells, &self.sheet.headings);
        let advice = if may_be_aside { "delete this line if it is a note or a total. If not, " } else { "" };
        format!("line {}: {advice}{error:#}", self.line)
    }
}
