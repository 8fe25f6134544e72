//! A spreadsheet, read by its headings: an `.xlsx` workbook, or text parted by commas, semicolons or tabs. Columns may
//! come in any order and either case, under a title and over a total. Every cell is read, kept as it is, or named.

mod file;
mod headings;
mod hidden;
pub mod members;
mod money;
mod row;
mod sums;
mod text;
mod units;
mod workbook;

use anyhow::{Result, bail, ensure};
use csv::{QuoteStyle, WriterBuilder};
use itertools::Itertools;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use self::file::{Line, Table};
use self::headings::{Heading, is_title, is_total};
pub use self::row::Row;
pub use self::sums::AMOUNT;

/// Room for twenty thousand members with their applications.
pub const BYTES_MAX: usize = 16 << 20;
const ROWS_MAX: usize = 20_000;
/// How many faulty lines one error names.
const FAULTS_SHOWN_MAX: usize = 10;

/// What importing a sheet does, or would do.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Import {
    pub added: usize,
    pub updated: usize,
    pub unchanged: usize,
    /// The headings of the filled columns that Harrow has no use for.
    pub unused: Vec<String>,
    /// Sentences on how the file was read.
    pub notes: Vec<String>,
    /// One for each bad line. With any, nothing is imported.
    pub faults: Vec<String>,
}

impl Import {
    pub fn check(&self) -> Result<()> {
        let more =
            self.faults.len().checked_sub(FAULTS_SHOWN_MAX + 1).map(|it| format!("and {} more", it + 1));
        ensure!(self.faults.is_empty(), self.faults.iter().take(FAULTS_SHOWN_MAX).chain(&more).join("; "));
        Ok(())
    }
}

/// The headings that a column may have. Messages use the first.
pub type Column = &'static [&'static str];

/// The headings and cells of a row's columns that Harrow has no use for, in the sheet's order.
pub type OtherCells = Vec<(String, String)>;

pub struct Sheet {
    headings: Vec<Heading>,
    /// Their line in the file.
    line: usize,
    /// The count of cells in that line, with any blank ones at its end.
    header_cells: usize,
    /// The rows below them.
    table: Table,
    /// The row of totals below those.
    total: Option<Line>,
    /// By column: whether its cells show that a comma can only group thousands.
    groups_by_commas: Vec<bool>,
    /// By column: see [`Table::holds_figures`].
    holds_figures: Vec<bool>,
    currency: String,
}

impl Sheet {
    pub fn read(file: &[u8], known: &[Column]) -> Result<Self> {
        Self::read_up_to(ROWS_MAX, file, known)
    }

    pub fn read_up_to(rows_max: usize, file: &[u8], known: &[Column]) -> Result<Self> {
        let mut table = Table::read(file, rows_max, known)?;
        let place = headings::find(&table.rows, known).map_or(0, |it| it.0);
        let headings = headings::read(&table.rows[place..], known);
        let mut above = table.rows.drain(..table.rows.len().min(place + 1)).collect_vec();
        let (line, header) = above.pop().unwrap_or((1, csv::StringRecord::new()));
        let total = table.rows.pop_if(|(_, cells)| is_total(cells, &headings));
        for (line, cells) in above.iter().filter(|it| !headings::has_one_cell(&it.1)) {
            ensure!(
                is_title(cells, &headings, &table.rows),
                "line {line}: this is above the headings, and looks like the lines below them: move it there, or delete it"
            );
            table.notes.push(format!("Line {line} is a title, and is left out."));
        }
        table
            .notes
            .extend(total.as_ref().map(|(line, _)| format!("Line {line} is a total, and is left out.")));
        let holds_figures = (0..headings.len()).map(|place| table.holds_figures(place)).collect();
        let groups_by_commas = (0..headings.len()).map(|place| table.groups_by_commas(place)).collect();
        let sheet = Self {
            headings,
            line,
            header_cells: header.len(),
            table,
            total,
            groups_by_commas,
            holds_figures,
            currency: String::new(),
        };
        if let Some(twice) = sheet.headings.iter().filter_map(|it| it.1).duplicates().next() {
            let both = sheet.headings.iter().filter(|it| it.1 == Some(twice)).map(|it| &it.0).join("” and “");
            bail!("line {line}: the columns “{both}” both give the {}: keep one", twice[0]);
        }
        sheet.check_rival_sums().and(sheet.check_rival_amounts()).map(|()| sheet)
    }

    /// Lets a heading name this currency, as in `Limit (Harrows)`.
    pub fn in_currency(self, currency: &str) -> Self {
        Self { currency: currency.into(), ..self }
    }

    /// A blank file has no rows, and needs no headings.
    pub fn require(&self, column: Column) -> Result<()> {
        ensure!(
            self.has(column) || self.is_blank(),
            "line {}: add a column headed “{}”, with the headings in the first line",
            self.line,
            column[0]
        );
        Ok(())
    }

    pub fn is_blank(&self) -> bool {
        self.headings.is_empty()
    }

    /// Sentences on what was left out.
    pub fn notes(&self) -> &[String] {
        &self.table.notes
    }

    pub fn has(&self, column: Column) -> bool {
        self.place_of(column).is_some()
    }

    fn place_of(&self, column: Column) -> Option<usize> {
        self.headings.iter().position(|(_, known)| *known == Some(column))
    }

    fn other_headings(&self) -> impl Iterator<Item = (usize, &str)> {
        let others = self.headings.iter().enumerate().filter(|(_, (_, known))| known.is_none());
        others.map(|(place, (heading, _))| (place, heading.as_str()))
    }

    /// The heading and the filled cells of each column that is not a known one.
    fn other_columns(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        self.other_headings().map(|(place, heading)| {
            let cells = self.table.rows.iter().filter_map(|(_, cells)| cells.get(place));
            (heading, cells.filter(|cell| !cell.is_empty()).collect())
        })
    }

    /// Converts every row, or names the lines that fail.
    pub fn convert<T>(&self, convert: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
        let (rows, import) = self.convert_each(convert);
        import.check().map(|()| rows)
    }

    /// Converts the rows that it can. The caller fills in the counts.
    pub fn convert_each<T>(&self, mut convert: impl FnMut(&Row) -> Result<T>) -> (Vec<T>, Import) {
        let converted = self.table.rows.iter().map(|(line, cells)| {
            let row = Row { sheet: self, line: *line, cells };
            row.check().and_then(|()| convert(&row)).map_err(|error| row.fault(&error))
        });
        let (rows, mut faults): (_, Vec<_>) = converted.partition_result();
        faults.extend(self.check_totals().err());
        let unused = self.other_columns().filter(|it| !it.1.is_empty()).map(|it| it.0.into()).collect();
        (rows, Import { faults, unused, notes: self.table.notes.clone(), ..Import::default() })
    }
}

/// Writes each row's own cells under `headings`, and its other cells under theirs.
pub fn write<'a, const N: usize>(
    headings: [&str; N],
    rows: impl Iterator<Item = ([String; N], &'a OtherCells)> + Clone,
) -> Vec<u8> {
    // A sheet may repeat a heading, so each is told apart by how often its row has had it before.
    let keyed = |cells: &'a OtherCells| {
        cells.iter().enumerate().map(|(place, (heading, cell))| {
            ((heading, cells[..place].iter().filter(|it| it.0 == *heading).count()), cell)
        })
    };
    let others = rows.clone().flat_map(|(_, cells)| keyed(cells).map(|it| it.0)).unique().collect_vec();
    let written = |style| {
        let mut table = WriterBuilder::new().quote_style(style).from_writer(Vec::new());
        let header = headings.into_iter().chain(others.iter().map(|(heading, _)| heading.as_str()));
        table.write_record(header).expect("memory takes any write");
        for (own, cells) in rows.clone() {
            let cells: std::collections::HashMap<_, _> = keyed(cells).collect();
            let rest = others.iter().map(|key| cells.get(key).map_or("", |cell| cell.as_str()));
            table
                .write_record(own.iter().map(String::as_str).chain(rest))
                .expect("each row has every column");
        }
        table.into_inner().expect("memory takes any write")
    };
    let plain = written(QuoteStyle::Necessary);
    if text::is_clearly_quoted(&String::from_utf8_lossy(&plain)) {
        plain
    } else {
        written(QuoteStyle::Always)
    }
}
