//! What every run leaves and prints, whichever way it was played.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, ensure};
use harrow_plan::Roofline;
use harrow_scenario::promises::{self, Breach};
use harrow_scenario::verdict::Verdict;
use harrow_scenario::{Figures, Record, Scenario};

/// How many cases of one broken promise are named.
const CASES_LISTED_MAX: usize = 8;

/// The end of a run that broke no promise, and did not come to rest. It has an exit status of its own.
#[derive(Debug)]
pub struct Unsettled;

impl Unsettled {
    pub const STATUS: u8 = 3;
}

impl fmt::Display for Unsettled {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "no promise was broken, but the run ended before all was settled: see the lines above")
    }
}

pub struct Summary {
    pub figures: Figures,
    pub breaches: Vec<Breach>,
    roofline: Option<Roofline>,
    coping: Verdict,
    /// The names of those whose balances were still unchecked at the end.
    unchecked: Vec<String>,
}

impl Summary {
    /// Writes the record and its `report.html`.
    pub fn write(title: &str, scenario: &Scenario, record: &Record, out: &Path) -> anyhow::Result<Self> {
        record.write(scenario, out)?;
        let (figures, breaches) = (Figures::of(scenario, record), promises::check(scenario, record));
        let (path, page) =
            (out.join("report.html"), harrow_report::of_run(title, scenario, record, &figures, &breaches));
        fs::write(&path, page).with_context(|| format!("cannot write {}", path.display()))?;
        let unchecked =
            record.unchecked().map(|member| scenario.charter.member(member).name.to_owned()).collect();
        let coping = Verdict::of_run(scenario, &figures);
        Ok(Self { figures, breaches, coping, roofline: Roofline::of(scenario, record), unchecked })
    }

    /// An error if a promise was broken, a balance was left unchecked, or the run met `troubles`, such as an audit's findings.
    pub fn verdict(&self, troubles: &[String]) -> anyhow::Result<()> {
        ensure!(self.breaches.is_empty(), "a promise was broken: see BROKEN above");
        ensure!(troubles.is_empty(), "the run met trouble: {}", troubles[0]);
        ensure!(self.unchecked.is_empty(), Unsettled);
        Ok(())
    }
}

/// What to call the scenario in this folder.
pub fn title(folder: &Path) -> String {
    folder.file_name().unwrap_or(folder.as_os_str()).to_string_lossy().into()
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.figures)?;
        self.roofline.iter().try_for_each(|roofline| write!(f, "\n{roofline}"))?;
        write!(f, "\n{}", self.coping)?;
        let mut cases = BTreeMap::<_, Vec<_>>::new();
        for breach in &self.breaches {
            cases.entry(breach.promise).or_default().push(breach.case.as_str());
        }
        if cases.is_empty() {
            write!(f, "\nevery promise was kept")?;
        }
        for (promise, cases) in cases {
            let listed = cases[..cases.len().min(CASES_LISTED_MAX)].join(", ");
            write!(f, "\nBROKEN {} times: {promise} ({listed})", cases.len())?;
        }
        if !self.unchecked.is_empty() {
            let listed = self.unchecked[..self.unchecked.len().min(CASES_LISTED_MAX)].join(", ");
            write!(f, "\nUNCHECKED at the end: {} balances ({listed})", self.unchecked.len())?;
        }
        Ok(())
    }
}
