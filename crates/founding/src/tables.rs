//! Places and members as sheets. The same readers take the folder's own files and a spreadsheet's export.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use harrow_daemon::money;
use harrow_daemon::names::{Names, spelling};
use harrow_sheet::members::{APPLICATION, BALANCE, HOUSEHOLD, LIMIT, NAME, NAMES, VILLAGE};
use harrow_sheet::{Column, Import, Row, Sheet};

use crate::{Kind, Member, Place, Proposal};

/// A degree of latitude. Over a valley's length the Earth can be taken as flat.
const KM_PER_DEGREE: f64 = 111.2;

const KIND: Column = &["kind"];
const EAST: Column = &["east_km"];
const NORTH: Column = &["north_km"];
const LATITUDE: Column = &["latitude"];
const LONGITUDE: Column = &["longitude"];
const MARKET: Column = &["market"];
const CARD: Column = &["card"];

/// Positions are `east_km` and `north_km`, or `latitude` and `longitude`. Then the first place is at 0, 0.
pub fn read_places(file: &[u8]) -> Result<Vec<Place>> {
    let sheet = Sheet::read(file, &[NAME, KIND, EAST, NORTH, LATITUDE, LONGITUDE, MARKET, CARD])?;
    sheet.require(NAME).and(sheet.require(KIND))?;
    let mut origin = None;
    sheet.convert(|row| {
        let kind = match row.text(KIND)?.to_lowercase().as_str() {
            "relay" => Kind::Relay,
            "village" => Kind::Village,
            "market" => Kind::Market,
            other => bail!("“{other}” is no kind of place: write relay, village or market"),
        };
        let [east_km, north_km] = if sheet.has(LATITUDE) {
            let here = [row.number(LATITUDE)?, row.number(LONGITUDE)?];
            ensure!(
                here[0].abs() <= 90.0 && here[1].abs() <= 180.0,
                "give “latitude” and “longitude” in degrees"
            );
            project(here, *origin.get_or_insert(here))
        } else {
            [row.number(EAST)?, row.number(NORTH)?]
        };
        let (market, card, other) = (row.optional(MARKET), row.optional(CARD), row.other_cells());
        Ok(Place { name: row.text(NAME)?, kind, east_km, north_km, market, card, other })
    })
}

/// An equirectangular projection about `origin`, to the nearest metre.
fn project([latitude, longitude]: [f64; 2], origin: [f64; 2]) -> [f64; 2] {
    let east = (longitude - origin[1] + 180.0).rem_euclid(360.0) - 180.0;
    [east * origin[0].to_radians().cos(), latitude - origin[0]]
        .map(|degrees| (degrees * KM_PER_DEGREE * 1000.0).round() / 1000.0)
}

/// A `limit` is written as people write money, and is 0 if left out.
pub fn read_members(file: &[u8], currency: &str) -> Result<Vec<Member>> {
    let mut names = Names::default();
    members_sheet(file)?
        .in_currency(currency)
        .convert(|row| read_member(row).and_then(|it| it.check_name(&mut names).map(|()| it)))
}

/// It is refused if it has sums of money that the exchange would be founded without.
pub(crate) fn members_sheet(file: &[u8]) -> Result<Sheet> {
    let sheet =
        Sheet::read(file, &[&NAMES[..], &[VILLAGE, LIMIT, BALANCE, HOUSEHOLD, APPLICATION]].concat())?;
    sheet.require_names().and(sheet.require(VILLAGE))?;
    sheet.require_sums_read().map(|()| sheet)
}

/// What one row of a sheet says of a member.
pub(crate) struct Line {
    pub member: Member,
    pub has_limit: bool,
    pub has_balance: bool,
}

fn read_member(row: &Row) -> Result<Member> {
    let (limit, balance) = (row.limit()?.unwrap_or(0), row.money(BALANCE)?.unwrap_or(0));
    let (name, village) = (row.name()?, row.text(VILLAGE)?);
    let (application, household) = (row.optional(APPLICATION), row.optional(HOUSEHOLD));
    Ok(Member { name, village, limit, balance, application, household, other: row.other_cells() })
}

/// Gives a name the capitals and spaces that it has on the map, or in the list of members.
fn respell(name: &mut String, spellings: &HashMap<String, String>) {
    if let Some(mapped) = spellings.get(name).or_else(|| spellings.get(&spelling(name))) {
        name.clone_from(mapped);
    }
}

fn spellings_of<'a>(names: impl Iterator<Item = &'a String> + Clone) -> HashMap<String, String> {
    let loose = names.clone().map(|it| (spelling(it), it.clone()));
    loose.chain(names.map(|it| (it.clone(), it.clone()))).collect()
}

impl Proposal {
    fn spellings(&self, kind: Kind) -> HashMap<String, String> {
        spellings_of(self.of_kind(kind).map(|it| &it.name))
    }

    pub(crate) fn respell_references(&mut self) {
        let [villages, markets] = [Kind::Village, Kind::Market].map(|kind| self.spellings(kind));
        self.members.iter_mut().for_each(|it| respell(&mut it.village, &villages));
        self.places.iter_mut().for_each(|it| respell(&mut it.market, &markets));
        respell(&mut self.terms.steward, &spellings_of(self.members.iter().map(|it| &it.name)));
    }

    /// A sentence to check against the exchange's earlier books.
    fn totals(&self) -> String {
        let total = |of: fn(&Member) -> i128| money::show(self.members.iter().map(of).sum::<i128>());
        format!(
            "In all, the limits come to {}, the credits to {} and the debts to {}.",
            total(|it| it.limit.into()),
            total(|it| it.balance.max(0).into()),
            total(|it| -i128::from(it.balance.min(0)))
        )
    }

    /// Tries an import on the plan in this folder, and saves that if it is accepted.
    pub fn import(
        folder: &Path,
        accept: bool,
        import: impl FnOnce(&mut Self) -> Result<Import>,
    ) -> Result<Import> {
        let mut proposal = Self::read(folder)?;
        let mut imported = import(&mut proposal)?;
        imported.notes.extend(imported.faults.is_empty().then(|| proposal.totals()));
        if accept {
            imported.check().and_then(|()| proposal.write(folder))?;
        }
        Ok(imported)
    }

    /// Adds the members on a sheet's sound lines. One that differs from the listed member of its name is a
    /// fault, since it may be someone else, unless the steward has asked to `update`.
    pub fn import_members(&mut self, file: &[u8], update: bool) -> Result<Import> {
        let sheet = members_sheet(file)?.in_currency(&self.terms.currency);
        sheet.require_somebody()?;
        self.merge_members(&sheet, update, |row| {
            let [has_limit, has_balance] = [LIMIT, BALANCE].map(|column| !row.optional(column).is_empty());
            Ok(Some(Line { member: read_member(row)?, has_limit, has_balance }))
        })
    }

    /// `read` gives `None` for a row that is to be left out.
    pub(crate) fn merge_members(
        &mut self,
        sheet: &Sheet,
        update: bool,
        mut read: impl FnMut(&Row) -> Result<Option<Line>>,
    ) -> Result<Import> {
        // A spreadsheet is seldom careful of capitals, so the plan's own spelling is kept.
        let listed: HashMap<_, _> = self.members.iter().map(|it| spelling(&it.name)).zip(0..).collect();
        let villages = self.spellings(Kind::Village);
        let (mut in_sheet, mut in_list) = (Names::default(), Names::default());
        self.members.iter().try_for_each(|member| member.check_name(&mut in_list))?;
        let (rows, mut imported) = sheet.convert_each(|row| {
            let Some(Line { mut member, has_limit, has_balance }) = read(row)? else { return Ok(None) };
            member.check_name(&mut in_sheet)?;
            respell(&mut member.village, &villages);
            self.check_home(&member)?;
            let Some(&place) = listed.get(&spelling(&member.name)) else {
                return member.check_name(&mut in_list).and(member.check_sums()).map(|()| Some((None, member)));
            };
            let old: &Member = &self.members[place];
            let member = updated(old, Line { member, has_limit, has_balance });
            ensure!(
                update || member == *old,
                "“{}” is listed already, in {} with a limit of {}, and this line differs under “{}”: if it is someone else, add something to tell them apart, and otherwise choose to update those who are listed",
                old.name,
                old.village,
                money::show(old.limit),
                changed_headings(old, &member).join("” and “")
            );
            member.check_sums().map(|()| Some((Some(place), member)))
        });
        for (place, member) in rows.into_iter().flatten() {
            match place {
                Some(place) if self.members[place] == member => imported.unchanged += 1,
                Some(place) => {
                    self.members[place] = member;
                    imported.updated += 1;
                }
                None => {
                    self.members.push(member);
                    imported.added += 1;
                }
            }
        }
        imported.notes.extend(self.imbalance().map(|it| format!("With these, {it} by the founding.")));
        Ok(imported)
    }
}

/// What the row leaves blank stays as it was.
fn updated(old: &Member, Line { member: new, has_limit, has_balance }: Line) -> Member {
    let or_old = |new: String, old: &String| if new.is_empty() { old.clone() } else { new };
    let mut other = old.other.clone();
    for given in new.other.into_iter().filter(|it| !it.1.is_empty() && !old.other.contains(it)) {
        match other.iter_mut().find(|kept| kept.0 == given.0) {
            Some(kept) => *kept = given,
            None => other.push(given),
        }
    }
    Member {
        name: old.name.clone(),
        village: new.village,
        limit: if has_limit { new.limit } else { old.limit },
        balance: if has_balance { new.balance } else { old.balance },
        application: or_old(new.application, &old.application),
        household: or_old(new.household, &old.household),
        other,
    }
}

fn changed_headings<'a>(old: &Member, new: &'a Member) -> Vec<&'a str> {
    let (before, after) = (member_cells(old), member_cells(new));
    let own =
        (0..after.len()).filter(|&place| before[place] != after[place]).map(|place| MEMBER_HEADINGS[place]);
    own.chain(new.other.iter().filter(|it| !old.other.contains(it)).map(|it| it.0.as_str())).collect()
}

pub(crate) fn write_places(places: &[Place]) -> Vec<u8> {
    let rows = places.iter().map(|it| {
        let kind = format!("{:?}", it.kind).to_lowercase();
        let [east, north] = [it.east_km, it.north_km].map(|km| km.to_string());
        ([it.name.clone(), kind, east, north, it.market.clone(), it.card.clone()], &it.other)
    });
    harrow_sheet::write([NAME, KIND, EAST, NORTH, MARKET, CARD].map(|column| column[0]), rows)
}

const MEMBER_HEADINGS: [&str; 6] = [NAME[0], VILLAGE[0], LIMIT[0], HOUSEHOLD[0], APPLICATION[0], BALANCE[0]];

fn member_cells(it: &Member) -> [String; MEMBER_HEADINGS.len()] {
    [&it.name, &it.village, &money::show(it.limit), &it.household, &it.application, &money::show(it.balance)]
        .map(String::clone)
}

pub(crate) fn write_members(members: &[Member]) -> Vec<u8> {
    harrow_sheet::write(MEMBER_HEADINGS, members.iter().map(|it| (member_cells(it), &it.other)))
}
