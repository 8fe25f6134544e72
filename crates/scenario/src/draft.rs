//! A scenario as its files have it: all names, and nothing checked but the spelling.

use std::fs;
use std::path::Path;

use harrow_air::Hardware;
use harrow_base::radio::Band;
use serde::{Deserialize, Serialize};

use crate::error::{Placed, ScenarioError};
use crate::sample::{SAMPLE, read_sample};
use crate::tables::{self, read_text};

#[derive(Clone, Debug, PartialEq)]
pub struct Draft {
    pub settings: Settings,
    pub sites: Vec<SiteRow>,
    /// The links as they truly are.
    pub links: Vec<LinkRow>,
    /// The links as the steward believes them to be, if that differs. With no rows, there is only the map.
    pub survey: Option<Vec<LinkRow>>,
    pub handsets: Vec<HandsetRow>,
    pub members: Vec<MemberRow>,
    pub events: Vec<Line>,
    /// Texts in the valley's language, one to a line, unless that is English.
    pub sample: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    pub seed: u64,
    pub start_hour: f64,
    pub end_s: f64,
    pub nearby_km: f64,
    /// Each clock gains or loses at a steady rate of its own, up to this.
    #[serde(default)]
    pub clock_drift_ppm: f64,
    pub radio: Band,
    #[serde(default)]
    pub hardware: Hardware,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SiteKind {
    Relay,
    Spot,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteRow {
    pub site: String,
    pub kind: SiteKind,
    pub village: String,
    pub x_km: f64,
    pub y_km: f64,
    /// The village whose market its residents use. The column may be left out.
    #[serde(default)]
    pub market: Option<String>,
}

impl SiteRow {
    pub fn is_market(&self) -> bool {
        self.kind == SiteKind::Spot && self.site.starts_with("market")
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkRow {
    pub from: String,
    pub to: String,
    pub snr_db: f32,
    pub loss: f32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandsetRow {
    pub handset: String,
    pub home: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRow {
    pub member: String,
    pub handset: String,
    pub credit_limit: u64,
}

/// One line of `events.jsonl`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub t: f64,
    #[serde(flatten)]
    pub verb: Verb,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "lowercase")]
pub enum Verb {
    Text {
        id: String,
        sender: String,
        recipient: String,
        body: String,
    },
    Pay {
        id: String,
        payer: String,
        payee: String,
        amount: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        handset: Option<String>,
    },
    /// As a line of a sheet or a standing order pays: by name, with a note, and under an id that another disk may have had.
    Remit {
        id: String,
        payer: String,
        payee: String,
        amount: u64,
        note: String,
    },
    Release {
        id: String,
    },
    Move {
        handset: String,
        spot: String,
    },
    Off {
        node: String,
    },
    On {
        node: String,
    },
    Clock {
        node: String,
        error_s: f64,
    },
    Pause {
        node: String,
    },
    Resume {
        node: String,
    },
    Backup {
        node: String,
    },
    Restore {
        node: String,
    },
    Wipe {
        node: String,
    },
    Destroy {
        node: String,
    },
    Recover {
        handset: String,
    },
    Clone {
        member: String,
        handset: String,
        spot: String,
    },
    Lie {
        node: String,
    },
    Cut {
        sites: Vec<String>,
    },
    Heal,
    Fade {
        db: f32,
    },
    Audit,
}

pub(crate) const SETTINGS: &str = "scenario.toml";
pub(crate) const SITES: &str = "sites.csv";
pub(crate) const LINKS: &str = "links.csv";
pub(crate) const SURVEY: &str = "survey.csv";
pub(crate) const HANDSETS: &str = "handsets.csv";
pub(crate) const MEMBERS: &str = "members.csv";
pub(crate) const EVENTS: &str = "events.jsonl";

impl Draft {
    pub fn read(folder: &Path) -> Result<Self, ScenarioError> {
        let settings = toml::from_str(&read_text(folder, SETTINGS)?).at(SETTINGS)?;
        let events = (read_text(folder, EVENTS)?.trim_end().lines().zip(1..))
            .map(|(text, line)| {
                let problem =
                    |error: serde_json::Error| error.to_string().replace(" at line 1 column", " at column");
                serde_json::from_str(text).map_err(problem).at_line(EVENTS, line)
            })
            .collect::<Result<_, _>>()?;
        Ok(Self {
            settings,
            sites: tables::sites(folder)?,
            links: tables::links(folder, LINKS)?,
            survey: folder.join(SURVEY).exists().then(|| tables::links(folder, SURVEY)).transpose()?,
            handsets: tables::handsets(folder)?,
            members: tables::members(folder)?,
            events,
            sample: read_sample(folder)?,
        })
    }

    pub fn write(&self, folder: &Path) -> Result<(), ScenarioError> {
        fs::create_dir_all(folder).at(folder.display())?;
        fs::write(folder.join(SETTINGS), toml::to_string(&self.settings).at(SETTINGS)?).at(SETTINGS)?;
        let link_headings = "from,to,snr_db,loss";
        write_table(&folder.join(SITES), "site,kind,village,x_km,y_km", &self.sites)?;
        write_table(&folder.join(LINKS), link_headings, &self.links)?;
        let survey = folder.join(SURVEY);
        match self.survey.as_deref() {
            Some(rows) => write_table(&survey, link_headings, rows)?,
            None if survey.exists() => fs::remove_file(survey).at(SURVEY)?,
            None => {}
        }
        let sample = folder.join(SAMPLE);
        match &self.sample {
            Some(texts) => fs::write(sample, texts).at(SAMPLE)?,
            None if sample.exists() => fs::remove_file(sample).at(SAMPLE)?,
            None => {}
        }
        write_table(&folder.join(HANDSETS), "handset,home", &self.handsets)?;
        write_table(&folder.join(MEMBERS), "member,handset,credit_limit", &self.members)?;
        let lines = self.events.iter().map(|line| Ok(serde_json::to_string(line)? + "\n"));
        fs::write(folder.join(EVENTS), lines.collect::<serde_json::Result<String>>().at(EVENTS)?).at(EVENTS)
    }

    /// Puts the events in time order. Ties stay as they were.
    pub fn sort_events(&mut self) {
        self.events.sort_by(|one, other| one.t.total_cmp(&other.t));
    }
}

fn write_table(path: &Path, headings: &str, rows: &[impl Serialize]) -> Result<(), ScenarioError> {
    // The CSV writer takes the headings from the first row.
    if rows.is_empty() {
        return fs::write(path, format!("{headings}\n")).at(path.display());
    }
    let mut table = csv::Writer::from_path(path).at(path.display())?;
    rows.iter().try_for_each(|row| table.serialize(row)).at(path.display())?;
    table.flush().at(path.display())
}
