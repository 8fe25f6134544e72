//! Reads a scenario's files. Its tables may have been through a spreadsheet, as a steward's survey will have.

use std::fs;
use std::path::Path;

use anyhow::{Context, bail};
use harrow_sheet::{Column, Row, Sheet};

use crate::draft::{HANDSETS, HandsetRow, LinkRow, MEMBERS, MemberRow, SITES, SiteKind, SiteRow};
use crate::error::{Placed, ScenarioError};

/// One valley has about 5,000 links.
const ROWS_MAX: usize = 1_000_000;

type Rows<T> = Result<Vec<T>, ScenarioError>;

pub fn sites(folder: &Path) -> Rows<SiteRow> {
    let needed @ [site, kind, village, x_km, y_km]: [Column; _] =
        [&["site"], &["kind"], &["village"], &["x_km"], &["y_km"]];
    let market: Column = &["market"];
    read_table(folder, SITES, &needed, &[market], |row| {
        let kind = match row.text(kind)?.to_lowercase().as_str() {
            "relay" => SiteKind::Relay,
            "spot" => SiteKind::Spot,
            other => bail!("“{other}” is no kind of site: write relay or spot"),
        };
        Ok(SiteRow {
            site: row.text(site)?,
            kind,
            village: row.optional(village),
            x_km: row.number(x_km)?,
            y_km: row.number(y_km)?,
            market: row.text(market).ok(),
        })
    })
}

pub fn links(folder: &Path, file: &str) -> Rows<LinkRow> {
    let needed @ [from, to, snr_db, loss]: [Column; _] = [&["from"], &["to"], &["snr_db"], &["loss"]];
    read_table(folder, file, &needed, &[], |row| {
        let (snr_db, loss) = (row.number(snr_db)? as f32, row.number(loss)? as f32);
        Ok(LinkRow { from: row.text(from)?, to: row.text(to)?, snr_db, loss })
    })
}

pub fn handsets(folder: &Path) -> Rows<HandsetRow> {
    let needed @ [handset, home]: [Column; _] = [&["handset"], &["home"]];
    read_table(folder, HANDSETS, &needed, &[], |row| {
        Ok(HandsetRow { handset: row.text(handset)?, home: row.text(home)? })
    })
}

pub fn members(folder: &Path) -> Rows<MemberRow> {
    let needed @ [member, handset, limit]: [Column; _] = [&["member"], &["handset"], &["credit_limit"]];
    read_table(folder, MEMBERS, &needed, &[], |row| {
        let credit_limit =
            row.text(limit)?.parse().ok().context("write “credit_limit” in hundredths, like 150050")?;
        Ok(MemberRow { member: row.text(member)?, handset: row.text(handset)?, credit_limit })
    })
}

pub fn read_text(folder: &Path, file: &str) -> Result<String, ScenarioError> {
    String::from_utf8(read(folder, file)?).map_err(|_| "save it as plain text in UTF-8").at(file)
}

fn read(folder: &Path, file: &str) -> Result<Vec<u8>, ScenarioError> {
    let path = folder.join(file);
    fs::read(&path)
        .map_err(|error| format!("{error}. Name a scenario's folder; `harrow draw` makes one"))
        .at(path.display())
}

fn read_table<T>(
    folder: &Path,
    file: &str,
    needed: &[Column],
    optional: &[Column],
    convert: impl FnMut(&Row) -> anyhow::Result<T>,
) -> Rows<T> {
    let sheet = Sheet::read_up_to(ROWS_MAX, &read(folder, file)?, &[needed, optional].concat()).at(file)?;
    if sheet.is_blank() {
        return Err(format!(
            "the file is empty: give it at least its headings, {}",
            needed.concat().join(",")
        ))
        .at(file);
    }
    needed.iter().try_for_each(|column| sheet.require(column)).and_then(|()| sheet.convert(convert)).at(file)
}
