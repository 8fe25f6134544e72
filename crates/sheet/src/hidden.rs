//! Which rows and columns of a worksheet a person does not see. The reader of its cells does not say.

use std::collections::BTreeSet;
use std::io::{BufReader, Cursor};
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};
use zip::ZipArchive;

type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;

/// Both count from 1.
#[derive(Default)]
pub struct Hidden {
    lines: BTreeSet<usize>,
    columns: Vec<RangeInclusive<usize>>,
}

impl Hidden {
    pub fn of(archive: &mut Archive, worksheet: &str) -> Result<Self> {
        let id = look_up(archive, "xl/workbook.xml", ("name", worksheet), "id")?;
        let target = look_up(archive, "xl/_rels/workbook.xml.rels", ("Id", &id), "Target")?;
        let path = target.strip_prefix('/').map_or_else(|| format!("xl/{target}"), String::from);
        let (mut hidden, mut line) = (Self::default(), 0);
        each_element(archive, &path, |element| {
            let number = |name| attribute(element, name)?.parse::<usize>().ok();
            let is_unseen = |size| {
                attribute(element, "hidden").is_some_and(|it| it == "1" || it == "true")
                    || attribute(element, size).is_some_and(|it| it.parse() == Ok(0.0))
            };
            match element.local_name().as_ref() {
                "row" => {
                    line = number("r").unwrap_or(usize::saturating_add(line, 1));
                    hidden.lines.extend(is_unseen("ht").then_some(line));
                }
                "col" if is_unseen("width") => {
                    hidden.columns.extend(number("min").zip(number("max")).map(|(min, max)| min..=max));
                }
                _ => {}
            }
        })?;
        Ok(hidden)
    }

    pub fn has_line(&self, line: usize) -> bool {
        self.lines.contains(&line)
    }

    /// `place` counts from 0.
    pub fn has_column(&self, place: usize) -> bool {
        self.columns.iter().any(|it| it.contains(&(place + 1)))
    }
}

/// The `wanted` attribute of the first element that has it, and whose `key` has this value.
fn look_up(archive: &mut Archive, path: &str, (key, value): (&str, &str), wanted: &str) -> Result<String> {
    let mut found = None;
    each_element(archive, path, |element| {
        if found.is_none() && attribute(element, key).is_some_and(|it| it == value) {
            found = attribute(element, wanted);
        }
    })?;
    found.with_context(|| format!("{path} lacks {value}"))
}

fn each_element(archive: &mut Archive, path: &str, mut visit: impl FnMut(&BytesStart)) -> Result<()> {
    let (mut reader, mut buffer) = (Reader::from_reader(BufReader::new(archive.by_name(path)?)), Vec::new());
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Start(element) | Event::Empty(element) => visit(&element),
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
    }
}

fn attribute(element: &BytesStart, name: &str) -> Option<String> {
    let found = element.attributes().flatten().find(|it| it.key.local_name().as_ref() == name)?;
    found.normalized_value(quick_xml::XmlVersion::Implicit1_0).ok().map(String::from)
}
