//! An exchange before it is founded, and the files that hold it.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use harrow_base::radio::Band;
use harrow_charter::Amount;
use harrow_charter::stewardship::{AmendmentError, is_fit_name};
use harrow_daemon::names::{NameError, Names};
use harrow_daemon::{FileError, money, write_durably};
use harrow_sheet::OtherCells;
use serde::{Deserialize, Serialize};

use crate::tables;

pub(crate) const TERMS: &str = "exchange.toml";
const PLACES: &str = "places.csv";
const MEMBERS: &str = "members.csv";

const ROOM_MAX: usize = 1000;
const PLACES_MAX: usize = 2000;
/// Further than any place on Earth is from another.
const KM_MAX: f64 = 40_000.0;

/// It may be unfinished. [`Proposal::obstacles`] says what keeps it from being founded.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    pub terms: Terms,
    pub places: Vec<Place>,
    pub members: Vec<Member>,
    /// Texts in the valley's language. Its file is only ever read.
    #[serde(skip)]
    pub sample: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Terms {
    pub name: String,
    pub currency: String,
    /// The member on whose handset the steward's desk runs.
    pub steward: String,
    /// Vacancies in each village, beyond those for the listed members.
    pub room_per_village: usize,
    /// How far from home a member's witnesses may stand.
    pub nearby_km: f64,
    /// That of the slowest modem in any handset, as `harrow link-test` prints it.
    pub turnaround_ms: u16,
    pub radio: Band,
}

impl Default for Terms {
    fn default() -> Self {
        let [name, currency, steward] = Default::default();
        Self {
            name,
            currency,
            steward,
            room_per_village: 10,
            nearby_km: 6.0,
            turnaround_ms: harrow_base::radio::TURNAROUND_MS,
            radio: Band::EU868,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Relay,
    Village,
    Market,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub name: String,
    pub kind: Kind,
    pub east_km: f64,
    pub north_km: f64,
    /// The market that a village uses. If empty, the nearest.
    #[serde(default)]
    pub market: String,
    /// The slip of a relay that has made its own key. If empty, the founding makes one.
    #[serde(default)]
    pub card: String,
    /// The steward's own columns in the file.
    #[serde(default)]
    pub other: OtherCells,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub village: String,
    /// In hundredths.
    pub limit: u64,
    /// What they bring from the exchange's earlier books.
    #[serde(default)]
    pub balance: i64,
    /// The slip of a founding member. Without one they get a vacancy, and join by code afterwards.
    #[serde(default)]
    pub application: String,
    /// Founding members who give the same word here share a handset.
    #[serde(default)]
    pub household: String,
    /// The steward's own columns in the file.
    #[serde(default)]
    pub other: OtherCells,
}

impl Proposal {
    /// Whether the folder is an exchange's, and not a scenario's.
    pub fn is_in(folder: &Path) -> bool {
        [TERMS, PLACES].iter().any(|file| folder.join(file).exists())
    }

    /// A file that is missing counts as empty.
    pub fn read(folder: &Path) -> Result<Self> {
        Self::read_with_notes(folder).map(|it| it.0)
    }

    /// With sentences on what was left out of the list of members.
    pub fn read_with_notes(folder: &Path) -> Result<(Self, Vec<String>)> {
        let bytes = |file| match fs::read(folder.join(file)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            read => read.reading(&folder.join(file), "check that it is a file that you can read"),
        };
        let terms = String::from_utf8(bytes(TERMS)?)
            .reading(&folder.join(TERMS), "save it as plain text in UTF-8")?;
        let members = bytes(MEMBERS)?;
        let terms: Terms = toml::from_str(&terms).context(TERMS)?;
        let mut proposal = Self {
            places: tables::read_places(&bytes(PLACES)?).context(PLACES)?,
            members: tables::read_members(&members, &terms.currency).context(MEMBERS)?,
            terms,
            sample: harrow_scenario::sample::read_sample(folder)?,
        };
        let notes =
            tables::members_sheet(&members)?.notes().iter().map(|it| format!("{MEMBERS}: {it}")).collect();
        proposal.respell_references();
        proposal.check().map(|()| (proposal, notes))
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        self.check()?;
        write_durably(&folder.join(PLACES), &tables::write_places(&self.places))?;
        write_durably(&folder.join(MEMBERS), &tables::write_members(&self.members))?;
        write_durably(&folder.join(TERMS), toml::to_string(&self.terms)?.as_bytes())
    }

    /// Says by how much the balances miss zero, if they do.
    pub(crate) fn imbalance(&self) -> Option<String> {
        let sum: i128 = self.members.iter().map(|it| i128::from(it.balance)).sum();
        (sum != 0).then(|| format!("the balances sum to {}, and must sum to zero", money::show(sum)))
    }

    pub fn of_kind(&self, kind: Kind) -> impl Iterator<Item = &Place> + Clone {
        self.places.iter().filter(move |place| place.kind == kind)
    }

    /// What must hold even of an unfinished one: that its names are fit, and each refers to something.
    pub fn check(&self) -> Result<()> {
        ensure!(self.terms.room_per_village <= ROOM_MAX, "keep the room in each village to {ROOM_MAX}");
        ensure!(self.places.len() <= PLACES_MAX, "keep the map to {PLACES_MAX} places");
        let mut sites = BTreeSet::new();
        for place @ Place { name, kind, east_km, north_km, market, .. } in &self.places {
            ensure!(is_fit_name(name), "“{name}” cannot name a place: {}", AmendmentError::BadName);
            let is_plain = !name.contains('/') && !name.starts_with('.');
            ensure!(
                is_plain,
                "“{name}” cannot name a folder: leave out any slash, and any point at the start"
            );
            let is_mistakable = *kind == Kind::Village && name.starts_with("market");
            ensure!(!is_mistakable, "the village “{name}” would be taken for a market: give it a capital M");
            // Each relay gets a folder of its name, and a memory stick does not tell capitals apart.
            ensure!(
                sites.insert(place.site_name().to_lowercase()),
                "two places are called “{name}”: add a word to one, such as “roof”"
            );
            ensure!(
                east_km.abs() < KM_MAX && north_km.abs() < KM_MAX,
                "“{name}” is off the map: give its place in kilometres"
            );
            ensure!(
                market.is_empty() || self.has_place(Kind::Market, market),
                "“{name}” uses the market “{market}”, which is not on the map: put it there, or choose another"
            );
        }
        let mut names = Names::default();
        for member in &self.members {
            member.check_name(&mut names)?;
            member.check_sums()?;
            self.check_home(member)?;
        }
        Ok(())
    }

    pub(crate) fn check_home(&self, Member { name, village, .. }: &Member) -> Result<()> {
        ensure!(
            self.has_place(Kind::Village, village),
            "“{name}” lives in “{village}”, so the map needs a village of that name: have one there, or change their village"
        );
        Ok(())
    }

    fn has_place(&self, kind: Kind, name: &str) -> bool {
        self.of_kind(kind).any(|place| place.name == name)
    }
}

impl Member {
    pub(crate) fn check_sums(&self) -> Result<()> {
        let Self { ref name, limit, balance, .. } = *self;
        for (what, sum) in [("limit", limit), ("balance", balance.unsigned_abs())] {
            ensure!(
                Amount::try_from(sum).is_ok(),
                "the {what} of “{name}” is more than an account can hold: lower it"
            );
        }
        ensure!(
            limit.checked_add_signed(balance).is_some(),
            "“{name}” stands at {}, and may only go {} below zero: raise their limit. It can be lowered after the founding",
            money::show(balance),
            money::show(limit)
        );
        Ok(())
    }

    /// Adds their name to those of the members before them.
    pub(crate) fn check_name(&self, names: &mut Names) -> Result<()> {
        let name = &self.name;
        ensure!(is_fit_name(name), "“{name}” cannot name a member: {}", AmendmentError::BadName);
        match names.add(name) {
            Err(NameError::Taken) => bail!(
                "two members are called “{name}”, or look as if they were: add something to tell them apart"
            ),
            Err(error) => bail!("“{name}” cannot name a member: {error}"),
            Ok(()) => Ok(()),
        }
    }
}

impl Place {
    /// Its name in the charter and in a scenario, where a market's must begin with `market`.
    pub(crate) fn site_name(&self) -> String {
        let needs_word = self.kind == Kind::Market && !self.name.starts_with("market");
        if needs_word { format!("market ({})", self.name) } else { self.name.clone() }
    }

    pub(crate) fn km_to(&self, other: &Self) -> f64 {
        (self.east_km - other.east_km).hypot(self.north_km - other.north_km)
    }
}
