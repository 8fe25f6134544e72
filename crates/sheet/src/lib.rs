//! A spreadsheet, read by its headings: an `.xlsx` workbook, or text parted by commas, semicolons or tabs. Columns may
//! come in any order and either case, under a title and over a total. Every cell is read, kept as it is, or named.

mod file;
pub mod members;
mod money;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::file::Table;
pub use self::money::is_negative;

/// Room for twenty thousand members with their applications.
pub const BYTES_MAX: usize = 16 << 20;
const ROWS_MAX: usize = 20_000;
/// How many faulty lines one error names.
const FAULTS_SHOWN_MAX: usize = 10;

/// What importing a sheet does, or would do.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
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
    /// As they were written, each with its column if that is a known one.
    headings: Vec<(String, Option<Column>)>,
    /// Their line in the file.
    line: usize,
    /// The rows below them.
    table: Table,
}

impl Sheet {
    pub fn read(file: &[u8], known: &[Column]) -> Result<Self> {
        Self::read_up_to(ROWS_MAX, file, known)
    }

    pub fn read_up_to(rows_max: usize, file: &[u8], known: &[Column]) -> Result<Self> {
        let mut table = Table::read(file, rows_max, |mut rows| {
            let header = (&mut rows).find(|cells| !is_title(cells, known));
            header.map_or(0, |cells| cells.iter().filter_map(|cell| column_of(cell, known)).count())
        })?;
        let place = table.rows.iter().position(|(_, cells)| !is_title(cells, known)).unwrap_or(0);
        let (line, header) =
            table.rows.drain(..table.rows.len().min(place + 1)).next_back().unwrap_or_default();
        if let Some((line, _)) = table.rows.pop_if(|(_, cells)| is_total(cells, &header, known)) {
            table.notes.push(format!("Line {line} is a total, and is left out."));
        }
        let headings = header.iter().take(width(&header)).map(|it| (it.into(), column_of(it, known)));
        let sheet = Self { headings: headings.collect(), line, table };
        if let Some(twice) = sheet.headings.iter().filter_map(|it| it.1).duplicates().next() {
            let both = sheet.headings.iter().filter(|it| it.1 == Some(twice)).map(|it| &it.0).join("” and “");
            bail!("line {line}: the columns “{both}” both give the {}: keep one", twice[0]);
        }
        Ok(sheet)
    }

    /// A blank file has no rows, and needs no headings.
    pub fn require(&self, column: Column) -> Result<()> {
        ensure!(
            self.has(column) || self.headings.is_empty(),
            "line {}: add a column headed “{}”, with the headings in the first line",
            self.line,
            column[0]
        );
        Ok(())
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
    pub fn other_columns(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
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
            let row = Row { sheet: self, cells };
            row.check_width().and_then(|()| convert(&row)).map_err(|error| format!("line {line}: {error:#}"))
        });
        let (rows, faults) = converted.partition_result();
        let unused = self.other_columns().filter(|it| !it.1.is_empty()).map(|it| it.0.into()).collect();
        (rows, Import { faults, unused, notes: self.table.notes.clone(), ..Import::default() })
    }
}

pub struct Row<'a> {
    sheet: &'a Sheet,
    cells: &'a StringRecord,
}

impl Row<'_> {
    pub fn optional(&self, column: Column) -> String {
        self.sheet.place_of(column).and_then(|place| self.cells.get(place)).unwrap_or_default().into()
    }

    pub fn text(&self, column: Column) -> Result<String> {
        let text = Some(self.optional(column)).filter(|text| !text.is_empty());
        text.with_context(|| format!("fill in “{}”", column[0]))
    }

    /// In hundredths, or `None` if the cell is blank. It is refused if a comma may have split it in two.
    pub fn money(&self, column: Column) -> Result<Option<i64>> {
        let cell = self.optional(column);
        let next =
            self.sheet.place_of(column).and_then(|place| self.cells.get(place + 1)).unwrap_or_default();
        let is_ragged =
            self.sheet.table.delimiter == Some(b',') && self.cells.len() != self.sheet.headings.len();
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        ensure!(
            !(is_ragged
                && cell.ends_with(|it: char| it.is_ascii_digit())
                && next.split('.').next().is_some_and(|it| it.len() == 3)
                && next.split('.').all(is_digits)),
            "“{cell},{next}” may be one number or two cells: write “{}” with no comma, and give the line a cell for each heading",
            column[0]
        );
        // A spreadsheet's accounting format shows zero as a dash.
        let is_zero = cell.trim_start_matches(['£', '$', '€', ' ']) == "-";
        let sum = money::hundredths(&cell, self.sheet.table.delimiter == Some(b';')).or(is_zero.then_some(0));
        ensure!(
            sum.is_some() || cell.is_empty(),
            "mend “{}”, which is “{cell}”: write it in digits with at most two after the point, like 1500.50",
            column[0]
        );
        Ok(sum)
    }

    pub fn number(&self, column: Column) -> Result<f64> {
        let text = self.text(column)?;
        let number = text.replace(',', ".").replace('−', "-").parse().ok().filter(|it: &f64| it.is_finite());
        number.with_context(|| format!("“{text}” is no number: write “{}” like 1.25", column[0]))
    }

    pub fn other_cells(&self) -> OtherCells {
        let cell = |place| self.cells.get(place).unwrap_or_default().into();
        self.sheet.other_headings().map(|(place, heading)| (heading.into(), cell(place))).collect()
    }

    fn check_width(&self) -> Result<()> {
        match self.cells.iter().skip(self.sheet.headings.len()).find(|cell| !cell.is_empty()) {
            Some(extra) => bail!(
                "“{extra}” is under no heading: write numbers with no comma, like 1500.50, and put quotes round a name that has one"
            ),
            None => Ok(()),
        }
    }
}

/// The count of cells up to the last that is filled.
fn width(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.is_empty()).count()
}

/// Its first word says so, and any others are remarks in columns that Harrow has no use for.
fn is_total(cells: &StringRecord, header: &StringRecord, known: &[Column]) -> bool {
    let mut words = cells.iter().enumerate().filter(|(_, cell)| cell.contains(char::is_alphabetic));
    words
        .next()
        .is_some_and(|(_, cell)| column_of(cell, &[&["total", "totals", "grand_total", "sum"]]).is_some())
        && words.all(|(place, _)| header.get(place).and_then(|it| column_of(it, known)).is_none())
}

fn is_title(cells: &StringRecord, known: &[Column]) -> bool {
    let only = cells.iter().filter(|cell| !cell.is_empty()).exactly_one();
    only.is_ok_and(|cell| column_of(cell, known).is_none())
}

/// Capitals, punctuation and a unit in brackets do not matter, so `Credit limit (£)` is `credit_limit`.
fn column_of(heading: &str, known: &[Column]) -> Option<Column> {
    let heading = heading.to_lowercase();
    let words =
        |text: &str| text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).join("_");
    let readings = [words(&heading), words(heading.split('(').next().unwrap_or_default())];
    known.iter().copied().find(|column| readings.iter().any(|reading| column.contains(&reading.as_str())))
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
    let mut table = csv::Writer::from_writer(Vec::new());
    let header = headings.into_iter().chain(others.iter().map(|(heading, _)| heading.as_str()));
    table.write_record(header).expect("memory takes any write");
    for (own, cells) in rows {
        let cells: std::collections::HashMap<_, _> = keyed(cells).collect();
        let rest = others.iter().map(|key| cells.get(key).map_or("", |cell| cell.as_str()));
        table.write_record(own.iter().map(String::as_str).chain(rest)).expect("each row has every column");
    }
    table.into_inner().expect("memory takes any write")
}
