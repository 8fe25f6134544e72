//! Places and members as CSV. The same readers take the folder's own files and a spreadsheet's export: columns may
//! come in any order and either case, unknown ones are passed over, and semicolons or tabs may part them.

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{ReaderBuilder, StringRecord, Trim};
use harrow_daemon::money;

use crate::{Kind, Member, Place};

/// A degree of latitude. Over a valley's length the Earth can be taken as flat.
const KM_PER_DEGREE: f64 = 111.2;

struct Row<'a> {
    header: &'a [String],
    cells: StringRecord,
}

impl Row<'_> {
    fn optional(&self, column: &str) -> String {
        let place = self.header.iter().position(|name| name == column);
        place.and_then(|place| self.cells.get(place)).unwrap_or_default().into()
    }

    fn text(&self, column: &str) -> Result<String> {
        ensure!(
            self.header.iter().any(|name| name == column),
            "add a column headed “{column}”, with the headings in the first line"
        );
        Some(self.optional(column))
            .filter(|text| !text.is_empty())
            .with_context(|| format!("fill in “{column}”"))
    }

    fn number(&self, column: &str) -> Result<f64> {
        let number =
            self.text(column)?.replace(',', ".").parse().ok().filter(|number: &f64| number.is_finite());
        number.with_context(|| format!("write “{column}” as a number, like 1.25"))
    }
}

fn read<T>(text: &str, convert: impl Fn(&Row) -> Result<T>) -> Result<Vec<T>> {
    let first_line = text.lines().next().unwrap_or_default().as_bytes();
    let delimiter = b";\t".iter().copied().find(|it| first_line.contains(it)).unwrap_or(b',');
    let mut reader = ReaderBuilder::new();
    reader.delimiter(delimiter).trim(Trim::All).flexible(true);
    let mut table = reader.from_reader(text.as_bytes());
    let header: Vec<_> = table.headers()?.iter().map(|name| name.to_lowercase().replace(' ', "_")).collect();
    let mut rows = Vec::new();
    for cells in table.records() {
        let row = Row { header: &header, cells: cells? };
        if row.cells.iter().any(|cell| !cell.is_empty()) {
            let line = row.cells.position().map_or(0, csv::Position::line);
            rows.push(convert(&row).with_context(|| format!("line {line}"))?);
        }
    }
    Ok(rows)
}

/// Positions are `east_km` and `north_km`, or `latitude` and `longitude`. Then the first place is at 0, 0.
pub fn read_places(text: &str) -> Result<Vec<Place>> {
    let origin = std::cell::OnceCell::new();
    read(text, |row| {
        let kind = match row.text("kind")?.to_lowercase().as_str() {
            "relay" => Kind::Relay,
            "village" => Kind::Village,
            "market" => Kind::Market,
            other => bail!("“{other}” is no kind of place: write relay, village or market"),
        };
        let [east_km, north_km] = if row.header.iter().any(|name| name == "latitude") {
            let here = [row.number("latitude")?, row.number("longitude")?];
            ensure!(
                here[0].abs() <= 90.0 && here[1].abs() <= 180.0,
                "give “latitude” and “longitude” in degrees"
            );
            project(here, *origin.get_or_init(|| here))
        } else {
            [row.number("east_km")?, row.number("north_km")?]
        };
        let (market, card) = (row.optional("market"), row.optional("card"));
        Ok(Place { name: row.text("name")?, kind, east_km, north_km, market, card })
    })
}

/// An equirectangular projection about `origin`, to the nearest metre.
fn project([latitude, longitude]: [f64; 2], origin: [f64; 2]) -> [f64; 2] {
    let east = (longitude - origin[1] + 180.0).rem_euclid(360.0) - 180.0;
    [east * origin[0].to_radians().cos(), latitude - origin[0]]
        .map(|degrees| (degrees * KM_PER_DEGREE * 1000.0).round() / 1000.0)
}

/// A `limit` is written as people write money, and is 0 if left out.
pub fn read_members(text: &str) -> Result<Vec<Member>> {
    read(text, |row| {
        let limit = match row.optional("limit").replace(',', ".").as_str() {
            "" => 0,
            written => money::parse(written).map_err(|cure| anyhow!("mend “limit”: {cure}"))?,
        };
        let (application, household) = (row.optional("application"), row.optional("household"));
        Ok(Member { name: row.text("name")?, village: row.text("village")?, limit, application, household })
    })
}

pub(crate) fn write_places(places: &[Place]) -> Vec<u8> {
    write(&["name", "kind", "east_km", "north_km", "market", "card"], places)
}

pub(crate) fn write_members(members: &[Member]) -> Vec<u8> {
    let rows = members
        .iter()
        .map(|it| (&it.name, &it.village, money::show(it.limit), &it.household, &it.application));
    write(&["name", "village", "limit", "household", "application"], rows)
}

fn write(header: &[&str], rows: impl IntoIterator<Item = impl serde::Serialize>) -> Vec<u8> {
    let mut table = csv::WriterBuilder::new().has_headers(false).from_writer(Vec::new());
    table.write_record(header).expect("memory takes any write");
    rows.into_iter().try_for_each(|row| table.serialize(row)).expect("each row has the header's columns");
    table.into_inner().expect("memory takes any write")
}
