//! From a file's bytes to its rows.

use std::collections::BTreeMap;
use std::io::Cursor;

use anyhow::{Result, ensure};
use csv::StringRecord;

use crate::{BYTES_MAX, Column, money, text, workbook};

const COLUMNS_MAX: usize = 200;
pub const UNREADABLE: &str =
    "that file is neither text nor a workbook that Harrow reads: save it as .xlsx or as CSV";

/// A row's line in the file, and its cells.
pub type Line = (usize, StringRecord);

#[derive(Default)]
pub struct Table {
    /// Those that are not blank.
    pub rows: Vec<Line>,
    /// By line and column.
    pub marks: BTreeMap<(usize, usize), Mark>,
    /// `None` for a workbook.
    pub delimiter: Option<u8>,
    /// What the reader should know of how the file was read.
    pub notes: Vec<String>,
}

/// What a workbook says of a cell beyond its text.
#[derive(Clone, Copy, PartialEq)]
pub enum Mark {
    /// A formula's result, which may have any number of decimals.
    Computed(f64),
    /// It is no name or number. This says what it holds, and the cure.
    Unfit(&'static str),
}

impl Table {
    /// Whether some cell of this column has a decimal point, or the sign of a currency that is written with one, and none has a
    /// decimal comma. Otherwise `12,375` may be twelve and a bit.
    pub fn groups_by_commas(&self, place: usize) -> bool {
        let cells = self.rows.iter().filter_map(|(_, cells)| cells.get(place));
        // A workbook's numbers are written out here, and not as their owner sees them.
        let typed = cells.filter(|it| self.delimiter.is_some() || it.parse::<f64>().is_err());
        let points = Vec::from_iter(typed.filter_map(money::decimal_mark));
        self.delimiter != Some(b';') && points.contains(&'.') && !points.contains(&',')
    }

    /// The `known` headings decide the delimiter or the worksheet.
    pub fn read(file: &[u8], rows_max: usize, known: &[Column]) -> Result<Self> {
        ensure!(file.len() <= BYTES_MAX, "keep the file to {} MB", BYTES_MAX >> 20);
        match zip::ZipArchive::new(Cursor::new(file)) {
            Ok(archive) => workbook::read(archive, rows_max, known),
            Err(_) => text::read(file, rows_max, known),
        }
    }

    /// Whether every row reaches this column, and several fill it, all with figures. Those that could all be the
    /// hundredths of a sum, or all the digits after its thousands, do not count.
    pub fn holds_figures(&self, place: usize) -> bool {
        let mut cells = self.rows.iter().map(|(_, cells)| cells.get(place));
        let filled = cells.clone().flatten().filter(|it| !it.is_empty());
        let digits =
            Vec::from_iter(filled.map(|it| money::plain(it).bytes().take_while(u8::is_ascii_digit).count()));
        digits.len() > 1
            && [2, 3].iter().all(|tail| digits.iter().any(|it| it != tail))
            && cells.all(|cell| cell.is_some_and(|it| !it.contains(char::is_alphabetic)))
    }
}

pub fn check_size(rows: usize, rows_max: usize, columns: usize) -> Result<()> {
    ensure!(rows <= rows_max, "keep the sheet to {rows_max} rows");
    ensure!(columns <= COLUMNS_MAX, "keep the sheet to {COLUMNS_MAX} columns");
    Ok(())
}

/// The count of cells up to the last that is filled.
pub fn width(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.is_empty()).count()
}
