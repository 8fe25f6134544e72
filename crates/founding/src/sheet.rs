//! A spreadsheet's CSV export, read by its headings. Columns may come in any order and either case, under a title,
//! and parted by commas, semicolons or tabs. Every cell is read, kept as it is, or named in an error.

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use itertools::Itertools;

/// How many faulty lines one error names.
const FAULTS_SHOWN_MAX: usize = 10;
const COLUMNS_MAX: usize = 200;

/// The headings that a column may have. Messages use the first.
pub type Column = &'static [&'static str];

/// The headings and cells of a row's columns that Harrow has no use for, in the sheet's order.
pub type OtherCells = Vec<(String, String)>;

pub struct Sheet {
    /// As they were written, each with its column if that is a known one.
    headings: Vec<(String, Option<Column>)>,
    /// Each with its line in the file.
    records: Vec<(usize, StringRecord)>,
    delimiter: u8,
}

impl Sheet {
    /// The `required` columns must be among the `known`. A blank file has no rows, and needs no headings.
    pub fn read(text: &str, known: &[Column], required: &[Column]) -> Result<Self> {
        let count_known = |&delimiter: &u8| {
            let header = records(text, delimiter).flatten().find(|(_, cells)| !is_title(cells, known));
            header.map_or(0, |(_, cells)| cells.iter().filter_map(|cell| column_of(cell, known)).count())
        };
        let delimiter = b"\t;,".iter().copied().max_by_key(count_known).expect("there are three");
        let mut records: Vec<_> = records(text, delimiter).try_collect()?;
        if records.is_empty() {
            return Ok(Self { headings: Vec::new(), records, delimiter });
        }
        let place = records.iter().position(|(_, cells)| !is_title(cells, known)).unwrap_or(0);
        let (line, header) = records.drain(..=place).next_back().expect("the range is not empty");
        ensure!(width(&header) <= COLUMNS_MAX, "keep the sheet to {COLUMNS_MAX} columns");
        let headings = header.iter().take(width(&header)).map(|it| (it.into(), column_of(it, known)));
        let sheet = Self { headings: headings.collect(), records, delimiter };
        if let Some(missing) = required.iter().find(|column| !sheet.has(column)) {
            bail!("line {line}: add a column headed “{}”, with the headings in the first line", missing[0]);
        }
        if let Some(twice) = sheet.headings.iter().filter_map(|it| it.1).duplicates().next() {
            let both = sheet.headings.iter().filter(|it| it.1 == Some(twice)).map(|it| &it.0).join("” and “");
            bail!("line {line}: the columns “{both}” both give the {}: keep one", twice[0]);
        }
        Ok(sheet)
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
            let cells = self.records.iter().filter_map(|(_, cells)| cells.get(place));
            (heading, cells.filter(|cell| !cell.is_empty()).collect())
        })
    }

    /// Converts every row, or names the lines that fail.
    pub fn convert<T>(&self, mut convert: impl FnMut(&Row) -> Result<T>) -> Result<Vec<T>> {
        let converted = self.records.iter().map(|(line, cells)| {
            let row = Row { sheet: self, cells };
            row.check_width().and_then(|()| convert(&row)).map_err(|error| format!("line {line}: {error:#}"))
        });
        let (rows, mut faults): (Vec<_>, Vec<_>) = converted.partition_result();
        if faults.len() > FAULTS_SHOWN_MAX {
            let more = faults.split_off(FAULTS_SHOWN_MAX).len();
            faults.push(format!("and {more} more"));
        }
        ensure!(faults.is_empty(), faults.join("; "));
        Ok(rows)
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

    /// The cell with a point for any decimal comma. It is refused if a comma may have split it in two.
    pub fn figures(&self, column: Column) -> Result<String> {
        let cell = self.optional(column);
        let next =
            self.sheet.place_of(column).and_then(|place| self.cells.get(place + 1)).unwrap_or_default();
        let is_ragged = self.sheet.delimiter == b',' && self.cells.len() != self.sheet.headings.len();
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        ensure!(
            !(is_ragged && is_digits(&cell) && next.split('.').all(is_digits)),
            "“{cell},{next}” may be one number or two cells: write “{}” with no comma, and give the line a cell for each heading",
            column[0]
        );
        Ok(cell.replace(',', "."))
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

/// The rows that are not blank, each with its line.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<(usize, StringRecord)>> {
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).trim(Trim::All).flexible(true).has_headers(false);
    let all = reader.from_reader(text.as_bytes()).into_records();
    all.filter_ok(|cells| width(cells) > 0).map_ok(|cells| {
        // A record's position is where the last one ended, which is before any line ends that lie between.
        let position = cells.position().expect("a reader gives each record its position");
        let gap = text.bytes().skip(position.byte() as usize).take_while(|byte| b"\r\n".contains(byte));
        (position.line() as usize + gap.filter(|&byte| byte == b'\n').count(), cells)
    })
}

/// The count of cells up to the last that is filled.
fn width(cells: &StringRecord) -> usize {
    cells.len() - cells.iter().rev().take_while(|cell| cell.is_empty()).count()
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
