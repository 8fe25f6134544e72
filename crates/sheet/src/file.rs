//! From a file's bytes to its rows.

use std::collections::BTreeMap;
use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use calamine::{Data, DataRef, Reader, Xlsx};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use csv::{ReaderBuilder, StringRecord, Trim};
use itertools::Itertools;

use crate::{BYTES_MAX, width};

const COLUMNS_MAX: usize = 200;
/// A worksheet's headings are sought in so many rows.
const TOP_ROWS: usize = 20;
const UNPACKED_BYTES_MAX: u128 = 100 << 20;
const UNREADABLE: &str =
    "that file is neither text nor a workbook that Harrow reads: save it as .xlsx or as CSV";

pub struct Table {
    /// Those that are not blank, each with its line in the file.
    pub rows: Vec<(usize, StringRecord)>,
    /// `None` for a workbook.
    pub delimiter: Option<u8>,
    /// What the reader should know of how the file was read.
    pub notes: Vec<String>,
}

impl Table {
    /// Text is split at the delimiter under which `fit` scores its first rows highest. Of a workbook, the first
    /// worksheet that scores at all is read.
    pub fn read(
        file: &[u8],
        rows_max: usize,
        fit: impl Fn(&mut dyn Iterator<Item = StringRecord>) -> usize,
    ) -> Result<Self> {
        ensure!(file.len() <= BYTES_MAX, "keep the file to {} MB", BYTES_MAX >> 20);
        if let Ok(archive) = zip::ZipArchive::new(Cursor::new(file)) {
            let is_small = archive.decompressed_size().is_none_or(|size| size <= UNPACKED_BYTES_MAX);
            ensure!(
                is_small,
                "the workbook unpacks to over {} MB: save the one sheet as CSV",
                UNPACKED_BYTES_MAX >> 20
            );
            return Self::of_workbook(file, rows_max, fit);
        }
        let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
        detector.feed(file, true);
        let (text, encoding, is_garbled) = detector.guess(None, Utf8Detection::Allow).decode(file);
        ensure!(!is_garbled && !text.contains('\0'), UNREADABLE);
        // The reader counts lines by their feeds, which Excel's “CSV (Macintosh)” lacks.
        let text = if text.contains('\n') { text } else { text.replace('\r', "\n").into() };
        let score = |delimiter: &u8| fit(&mut text_rows(&text, *delimiter).flatten().map(|(_, cells)| cells));
        let delimiter = b"\t;,".iter().copied().max_by_key(score).expect("there are three");
        let mut rows = Vec::new();
        for row in text_rows(&text, delimiter) {
            let (line, cells) = row?;
            check_size(rows.len() + 1, rows_max, width(&cells))?;
            rows.push((line, cells));
        }
        let is_unicode = encoding.output_encoding() == encoding_rs::UTF_8;
        let note = format!("The file was read as {}, so check the accents.", encoding.name());
        Ok(Self { rows, delimiter: Some(delimiter), notes: Vec::from_iter((!is_unicode).then_some(note)) })
    }

    fn of_workbook(
        file: &[u8],
        rows_max: usize,
        fit: impl Fn(&mut dyn Iterator<Item = StringRecord>) -> usize,
    ) -> Result<Self> {
        let mut workbook = Xlsx::new(Cursor::new(file)).ok().context(UNREADABLE)?;
        let names = workbook.sheet_names();
        let fits = |name: &&String| {
            worksheet_rows(&mut workbook, name, TOP_ROWS)
                .is_ok_and(|top| fit(&mut top.into_iter().map(|it| it.1)) > 0)
        };
        let name = names.iter().find_or_first(fits).context(UNREADABLE)?;
        let rows = worksheet_rows(&mut workbook, name, rows_max)?;
        check_size(rows.len(), rows_max, 0)?;
        let note = (names.len() > 1).then(|| format!("Only the worksheet “{name}” is read."));
        Ok(Self { rows, delimiter: None, notes: Vec::from_iter(note) })
    }
}

/// The rows that are not blank, each with its line. It stops once it has more than `rows_max`.
fn worksheet_rows(
    workbook: &mut Xlsx<Cursor<&[u8]>>,
    name: &str,
    rows_max: usize,
) -> Result<Vec<(usize, StringRecord)>> {
    // Cell by cell, since a whole range would be as large as its furthest cell makes it.
    let mut cells = workbook.worksheet_cells_reader(name).context(UNREADABLE)?;
    let mut rows = BTreeMap::<usize, Vec<String>>::new();
    while let Some(cell) = cells.next_cell().context(UNREADABLE)? {
        let text = match cell.get_value() {
            // A formula leaves binary dust, as in 12.300000000000001.
            DataRef::Float(number) => ((number * 1e9).round() / 1e9).to_string(),
            other => Data::from(other.clone()).to_string().trim().into(),
        };
        if !text.is_empty() {
            let (line, place) = (cell.get_position().0 as usize + 1, cell.get_position().1 as usize);
            if rows.len() > rows_max {
                break;
            }
            check_size(0, rows_max, place + 1)?;
            let row = rows.entry(line).or_default();
            row.resize(row.len().max(place + 1), String::new());
            row[place] = text;
        }
    }
    Ok(rows.into_iter().map(|(line, cells)| (line, cells.into())).collect())
}

fn check_size(rows: usize, rows_max: usize, columns: usize) -> Result<()> {
    ensure!(rows <= rows_max, "keep the sheet to {rows_max} rows");
    ensure!(columns <= COLUMNS_MAX, "keep the sheet to {COLUMNS_MAX} columns");
    Ok(())
}

/// The rows that are not blank, each with its line.
fn text_rows(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<(usize, StringRecord)>> {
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
