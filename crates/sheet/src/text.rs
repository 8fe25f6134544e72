//! The rows of text that is parted by commas, semicolons or tabs.

use anyhow::{Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use itertools::Itertools;

use crate::Column;
use crate::file::{Line, Table, UNREADABLE, check_size, width};
use crate::headings::{self, TOP_ROWS};

pub fn read(file: &[u8], rows_max: usize, known: &[Column]) -> Result<Table> {
    // A byte-order mark, such as that of UTF-16, overrules the encoding.
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(file);
    ensure!(!text.contains('\0'), UNREADABLE);
    // The reader counts lines by their feeds, which Excel's “CSV (Macintosh)” lacks.
    let text = if text.contains('\n') { text } else { text.replace('\r', "\n").into() };
    if is_malformed {
        let line = 1 + text.lines().take_while(|it| !it.contains(char::REPLACEMENT_CHARACTER)).count();
        bail!(
            "line {line}: an accent or a sign such as £ is in an older encoding than UTF-8: save the file as “CSV UTF-8” or as .xlsx"
        );
    }
    let fit = |delimiter: &u8| {
        let top = records(&text, *delimiter).flatten().map(|it| it.0).take(TOP_ROWS).collect_vec();
        headings::find(&top, known).map(|it| it.1)
    };
    let delimiter = b"\t;,".iter().copied().max_by_key(fit).expect("there are three");
    let mut rows = Vec::new();
    for record in records(&text, delimiter) {
        let ((line, cells), has_stray_quote) = record?;
        ensure!(
            !has_stray_quote,
            "line {line}: a quote (\") opens a cell, and takes in the cells or lines after it: delete the quote, or close it in that cell"
        );
        check_size(rows.len() + 1, rows_max, width(&cells))?;
        rows.push((line, cells));
    }
    Ok(Table { rows, delimiter: Some(delimiter), ..Table::default() })
}

/// The rows that are not blank, each with whether it has a stray quote.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<(Line, bool)>> {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(delimiter).flexible(true).has_headers(false);
    let mut all = builder.from_reader(text.as_bytes()).into_records();
    let next = move || {
        let start = all.reader().position().clone();
        Some(all.next()?.map(|mut cells| {
            // A record starts where the last one ended, which is before any line ends that lie between.
            let span = &text[start.byte() as usize..all.reader().position().byte() as usize];
            let source = span.trim_start_matches(['\r', '\n']);
            let line = start.line() as usize + span[..span.len() - source.len()].matches('\n').count();
            let is_doubtful = has_stray_quote(source, &cells, delimiter.into());
            cells.trim();
            ((line, cells), is_doubtful)
        }))
    };
    std::iter::from_fn(next).filter_ok(|((_, cells), _)| width(cells) > 0)
}

/// Whether a quote that was typed as text may have joined cells or lines. The CSV reader refuses no quoting, and two
/// ditto marks even make a well-formed cell.
fn has_stray_quote(source: &str, cells: &StringRecord, delimiter: char) -> bool {
    let quoted = |cell: &str| format!("\"{}\"", cell.replace('"', "\"\""));
    let holds_rows =
        source.lines().filter(|it| it.split(delimiter).count() >= cells.len().max(2)).count() > 1;
    let (mut rest, mut is_all_quoted, mut is_doubtful) = (source, true, holds_rows);
    for cell in cells {
        let after = rest.strip_prefix(&quoted(cell));
        is_all_quoted &= after.is_some();
        if cell.contains([delimiter, '\n']) {
            // The reader adds to the cell any spaces that follow its closing quote.
            let Some(after) = after.or_else(|| rest.strip_prefix(&quoted(cell.trim_end()))) else {
                return true;
            };
            // Its closing quote stands where a cell would begin.
            is_doubtful |= cell.ends_with(delimiter) && (cell.starts_with(delimiter) || cell.contains('\n'));
            rest = after;
        }
        rest = rest.split_once(delimiter).map_or("", |it| it.1);
    }
    is_doubtful && !is_all_quoted
}

/// Whether `read` would take every quote of this comma-separated text as meant.
pub fn is_clearly_quoted(text: &str) -> bool {
    records(text, b',').flatten().all(|(_, has_stray_quote)| !has_stray_quote)
}
