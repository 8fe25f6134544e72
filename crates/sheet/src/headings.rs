//! Which row holds the headings, which column each names, and which rows are titles and totals.

use std::cmp::Reverse;

use csv::StringRecord;
use itertools::Itertools;

use crate::Column;
use crate::file::{Line, width};
use crate::members::{NAME, NAMES};

/// The headings are sought in so many rows that are not blank.
pub const TOP_ROWS: usize = 100;

/// As it was written, with its column if that is a known one.
pub type Heading = (String, Option<Column>);

/// How surely a row is the headings: whether one is for names, and whether several are known. A title or a
/// summary may well have one known word.
pub type Fit = (bool, bool);

/// The place of the first of the rows that fit best, if any has a known heading.
pub fn find(rows: &[Line], known: &[Column]) -> Option<(usize, Fit)> {
    let fits = (0..rows.len().min(TOP_ROWS)).filter_map(|place| {
        let columns = read(&rows[place..], known).into_iter().filter_map(|it| it.1).collect_vec();
        let fit = (columns.iter().any(|it| NAMES.contains(it)), columns.len() > 1);
        (!columns.is_empty()).then_some((place, fit))
    });
    fits.min_by_key(|it| Reverse(it.1))
}

/// Takes the first of `rows` as the headings of the rest.
pub fn read(rows: &[Line], known: &[Column]) -> Vec<Heading> {
    let Some(((_, header), below)) = rows.split_first() else { return Vec::new() };
    let mut all: Vec<Heading> =
        header.iter().take(width(header)).map(|it| (it.into(), column_of(it, known))).collect();
    // “Member” as often heads a membership number, so it gives the names only where nothing else does.
    if known.contains(&NAME)
        && !all.iter().filter_map(|it| it.1).any(|it| NAMES.contains(&it))
        && let Some(place) = all.iter().position(|it| column_of(&it.0, &[&["member"]]).is_some())
        && below.iter().take(1).all(|(_, cells)| Shape::at(cells, place).has_letters)
    {
        all[place].1 = Some(NAME);
    }
    all
}

/// Capitals, spaces, punctuation and a unit in brackets do not matter, so `Credit limit (£)` is `credit_limit`.
pub fn column_of(heading: &str, known: &[Column]) -> Option<Column> {
    fn letters(text: &str) -> impl Iterator<Item = char> {
        text.chars().filter(|it| it.is_alphanumeric()).flat_map(char::to_lowercase)
    }
    let readings = [heading, heading.split('(').next().unwrap_or_default()];
    let is_meant = |name: &&str| readings.iter().any(|it| letters(it).eq(letters(name)));
    known.iter().copied().find(|column| column.iter().any(is_meant))
}

/// Whether one of `words`, which are in lower case, is a word of the text.
pub fn has_word(text: &str, words: &[&str]) -> bool {
    text.to_lowercase().split(|it: char| !it.is_alphabetic()).any(|it| words.contains(&it))
}

/// Its first word says so, and any others are remarks in columns that Harrow has no use for.
pub fn is_total(cells: &StringRecord, headings: &[Heading]) -> bool {
    let mut words = cells.iter().enumerate().filter(|(_, cell)| cell.contains(char::is_alphabetic));
    words
        .next()
        .is_some_and(|(_, cell)| column_of(cell, &[&["total", "totals", "grand_total", "sum"]]).is_some())
        && words.all(|(place, _)| headings.get(place).and_then(|it| it.1).is_none())
}

/// Whether a row above the headings is unlike each of the rows `below`. Sorting a sheet can put a member there.
pub fn is_title(cells: &StringRecord, headings: &[Heading], below: &[Line]) -> bool {
    let is_like = |other: &StringRecord| {
        headings.iter().positions(|it| it.1.is_some()).all(|place| {
            let (ours, theirs) = (Shape::at(cells, place), Shape::at(other, place));
            // A sum may be left blank.
            ours == theirs || !ours.has_letters && !theirs.has_letters
        })
    };
    !below.iter().any(|it| is_like(&it.1))
}

pub fn has_one_cell(cells: &StringRecord) -> bool {
    cells.iter().filter(|cell| !cell.is_empty()).count() == 1
}

#[derive(PartialEq)]
struct Shape {
    has_letters: bool,
    has_digits: bool,
}

impl Shape {
    fn at(cells: &StringRecord, place: usize) -> Self {
        let cell = cells.get(place).unwrap_or_default();
        Self { has_letters: cell.contains(char::is_alphabetic), has_digits: cell.contains(char::is_numeric) }
    }
}
