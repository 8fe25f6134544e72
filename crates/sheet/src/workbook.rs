//! The rows of an `.xlsx` workbook, as a person sees them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io::{Cursor, Read, read_to_string};

use anyhow::{Context, Result, ensure};
use calamine::{Data, DataRef, ExcelDateTime, Reader, SheetVisible, Xlsx};
use zip::ZipArchive;

use crate::file::{Mark, Table, UNREADABLE, check_size};
use crate::headings::{self, TOP_ROWS};
use crate::hidden::Hidden;
use crate::{BYTES_MAX, Column};

const UNPACKED_BYTES_MAX: u128 = 100 << 20;

const DATE: Mark = Mark::Unfit("a date or a time: format the cell as a number or as text, and type it again");
const ERROR: Mark = Mark::Unfit("a formula's error: mend the formula");
const MERGED: Mark = Mark::Unfit("a part of a merged cell: unmerge it, and fill in each part");
const HIDDEN_ROW: Mark = Mark::Unfit("a cell of a hidden row: unhide the row to have it read, or delete it");
const HIDDEN_COLUMN: Mark = Mark::Unfit("a hidden column: unhide it to have it read, or delete it");
const UNCALCULATED: Mark = Mark::Unfit(
    "a formula that has not been calculated: open the workbook in a spreadsheet program, recalculate and save it",
);

struct Workbook<'a> {
    xlsx: Xlsx<Cursor<&'a [u8]>>,
    /// A library that writes formulas sets this, and may store 0 or empty text as the result of each.
    awaits_calculation: bool,
}

/// Reads the first of the visible worksheets whose headings fit best.
pub fn read(mut archive: ZipArchive<Cursor<&[u8]>>, rows_max: usize, known: &[Column]) -> Result<Table> {
    ensure!(
        archive.decompressed_size().is_none_or(|size| size <= UNPACKED_BYTES_MAX),
        "the workbook unpacks to over {} MB: save the one sheet as CSV",
        UNPACKED_BYTES_MAX >> 20
    );
    let settings = archive.by_name("xl/workbook.xml").ok();
    let settings = settings.and_then(|it| read_to_string(it.take(BYTES_MAX as u64)).ok()).unwrap_or_default();
    let awaits_calculation =
        ["1", "true"].iter().any(|it| settings.contains(&format!("fullCalcOnLoad=\"{it}\"")));
    let xlsx = Xlsx::new(archive.clone().into_inner()).ok().context(UNREADABLE)?;
    let all = xlsx.sheets_metadata().to_vec();
    let mut workbook = Workbook { xlsx, awaits_calculation };
    let shown = all.iter().filter(|it| it.visible == SheetVisible::Visible).map(|it| &it.name);
    let best = shown.min_by_key(|name| {
        let top = workbook.worksheet(name, TOP_ROWS).unwrap_or_default();
        Reverse(headings::find(&top.rows, known).map(|it| it.1))
    });
    let name = best.context("every worksheet is hidden: unhide the one to be read")?;
    let mut table = workbook.worksheet(name, rows_max)?;
    check_size(table.rows.len(), rows_max, 0)?;
    workbook.mark_merged_cells(name, &mut table)?;
    mark_hidden_cells(&Hidden::of(&mut archive, name).ok().context(UNREADABLE)?, &mut table);
    table.notes.extend((all.len() > 1).then(|| format!("Only the worksheet “{name}” is read.")));
    Ok(table)
}

/// What is hidden may be meant, as under a filter, or may not, as a leaver's line is.
fn mark_hidden_cells(hidden: &Hidden, table: &mut Table) {
    let width = table.rows.iter().map(|(_, cells)| cells.len()).max().unwrap_or(0);
    let columns = Vec::from_iter((0..width).filter(|&place| hidden.has_column(place)));
    for &(line, _) in &table.rows {
        table.marks.extend(columns.iter().map(|&place| ((line, place), HIDDEN_COLUMN)));
        if hidden.has_line(line) {
            table.marks.extend((0..width).map(|place| ((line, place), HIDDEN_ROW)));
        }
    }
}

impl Workbook<'_> {
    /// It stops once it has more than `rows_max` rows.
    fn worksheet(&mut self, name: &str, rows_max: usize) -> Result<Table> {
        // Cell by cell, since a whole range would be as large as its furthest cell makes it.
        let mut cells = self.xlsx.worksheet_cells_reader(name).context(UNREADABLE)?;
        let (mut rows, mut marks) = (BTreeMap::<usize, Vec<String>>::new(), BTreeMap::new());
        while let Some(cell) = cells.next_cell_with_formula_metadata().context(UNREADABLE)? {
            let (text, mark) = read_cell(cell.value, cell.formula.is_some(), self.awaits_calculation);
            if !text.is_empty() {
                let (line, place) = (cell.pos.0 as usize + 1, cell.pos.1 as usize);
                if rows.len() > rows_max {
                    break;
                }
                check_size(0, rows_max, place + 1)?;
                let row = rows.entry(line).or_default();
                row.resize(row.len().max(place + 1), String::new());
                row[place] = text;
                marks.extend(mark.map(|it| ((line, place), it)));
            }
        }
        let rows = rows.into_iter().map(|(line, cells)| (line, cells.into())).collect();
        Ok(Table { rows, marks, ..Table::default() })
    }

    /// Only the first part holds the value, which may be meant for each part, or for them all together.
    fn mark_merged_cells(&mut self, name: &str, table: &mut Table) -> Result<()> {
        let width = table.rows.iter().map(|(_, cells)| cells.len()).max().unwrap_or(0);
        for merged in self.xlsx.merge_cells_by_sheet_name(name).context(UNREADABLE)? {
            let [first, last] =
                [merged.start, merged.end].map(|(row, place)| (row as usize + 1, place as usize));
            let rows = &table.rows[table.rows.partition_point(|(line, _)| *line < first.0)..];
            for &(line, _) in rows.iter().take_while(|(line, _)| *line <= last.0) {
                for part in
                    (first.1..width.min(last.1 + 1)).map(|place| (line, place)).filter(|&it| it != first)
                {
                    // Merged cells never overlap, which bounds this work.
                    ensure!(table.marks.insert(part, MERGED) != Some(MERGED), UNREADABLE);
                }
            }
        }
        Ok(())
    }
}

fn read_cell(value: DataRef, is_formula: bool, awaits_calculation: bool) -> (String, Option<Mark>) {
    let placeholders = [DataRef::Float(0.0), DataRef::String(String::new())];
    if is_formula && (value == DataRef::Empty || awaits_calculation && placeholders.contains(&value)) {
        return ("?".into(), Some(UNCALCULATED));
    }
    match value {
        // Arithmetic leaves binary dust, as in 12.300000000000001.
        DataRef::Float(it) => {
            (((it * 1e9).round() / 1e9).to_string(), is_formula.then_some(Mark::Computed(it)))
        }
        DataRef::DateTime(it) => (show_time(it), Some(DATE)),
        DataRef::DateTimeIso(it) | DataRef::DurationIso(it) => (it, Some(DATE)),
        DataRef::Error(it) => (it.to_string(), Some(ERROR)),
        other => (Data::from(other).to_string().trim().into(), None),
    }
}

/// A workbook stores a count of days.
fn show_time(time: ExcelDateTime) -> String {
    /// Spreadsheets show no date past the year 9999.
    const DATES: std::ops::Range<f64> = 1.0..2_958_466.0;
    if time.is_duration() || !DATES.contains(&time.as_f64()) {
        let minutes = (time.as_f64() * 24.0 * 60.0).round() as i64;
        return format!("{}:{:02}", minutes / 60, (minutes % 60).abs());
    }
    let (year, month, day, hour, minute, ..) = time.to_ymd_hms_milli();
    format!("{year}-{month:02}-{day:02} {hour:02}:{minute:02}").trim_end_matches(" 00:00").into()
}
