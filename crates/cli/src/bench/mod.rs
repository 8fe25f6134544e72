mod outage;
mod table;
mod targets;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use harrow_scenario::{Draft, Scenario};
use harrow_sim::Simulation;
use harrow_sim::mischief::Mischief;
use indicatif::{MultiProgress, ProgressBar};
use rayon::prelude::*;

use self::targets::{MARKET_DAY, OUTAGE, kind_of};
use crate::sim::progress_bar;
use crate::summary::{Summary, title};

/// Simulate several scenarios at once, and print their waits against the targets
///
/// A folder's name says which targets apply: it begins with market-day, market-day-storm,
/// market-day-one-channel, ordinary-day or hamlet-rush. Each plain market-day is played a second time with
/// an outage: its busiest relay and two witnesses of one ward are off from the rush until the market closes.
#[derive(clap::Args)]
pub struct Args {
    /// The scenarios' folders
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// The folder for the table, and for each run's record and report
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// Also play the first scenario with this many times its payments, and plot completed against offered
    #[arg(long, value_name = "FACTORS", value_delimiter = ',', value_parser = crate::scale::factor)]
    loads: Vec<f64>,
    /// Leave out the runs with an outage
    #[arg(long)]
    no_outage: bool,
    /// How many to play at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
}

struct Outcome {
    name: String,
    /// What its payments were multiplied by.
    load: Option<f64>,
    summary: Summary,
    troubles: usize,
    took: Duration,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let names: BTreeSet<_> = args.scenarios.iter().map(|folder| title(folder)).collect();
    ensure!(names.len() == args.scenarios.len(), "two scenarios' folders have the same name: rename one");
    let plain = args.scenarios.iter().map(|folder| (folder, None));
    let jobs: Vec<_> = plain.chain(args.loads.iter().map(|&load| (&args.scenarios[0], Some(load)))).collect();
    let bench = Bench { args: &args, bars: MultiProgress::new() };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs.unwrap_or(0)).build()?;
    let outcomes: anyhow::Result<Vec<_>> = pool.install(|| {
        jobs.par_iter().with_max_len(1).map(|&(folder, load)| bench.measure(folder, load)).collect()
    });
    let outcomes: Vec<_> = outcomes?.into_iter().flatten().collect();

    let table = table::of(&outcomes)?;
    print!("{table}");
    fs::write(args.out.join("table.md"), table)?;
    if !args.loads.is_empty() {
        let first = &outcomes[0].name;
        let runs = outcomes
            .iter()
            .filter(|run| run.load.is_some() || run.name == *first)
            .map(|run| &run.summary.figures);
        let mut points: Vec<_> = runs
            .map(|run| (run.most_offered_in_an_hour as f64, run.most_completed_in_an_hour as f64))
            .collect();
        points.sort_by(|one, other| one.0.total_cmp(&other.0));
        fs::write(args.out.join("loads.html"), harrow_report::of_loads(first, &points))?;
    }
    Ok(())
}

struct Bench<'a> {
    args: &'a Args,
    bars: MultiProgress,
}

impl Bench<'_> {
    fn measure(&self, folder: &Path, load: Option<f64>) -> anyhow::Result<Vec<Outcome>> {
        let (mut name, mut draft) = (title(folder), Draft::read(folder)?);
        if let Some(load) = load {
            name = format!("{name}-at-{load}");
            draft.scale(load, 1.0);
            self.keep(&name, &draft)?;
        }
        let (scenario, outcome) = self.play(name, &draft, load)?;
        if self.args.no_outage || load.is_some() || kind_of(&outcome.name).name != MARKET_DAY {
            return Ok(vec![outcome]);
        }
        let name = format!("{OUTAGE}-{}", outcome.name);
        outage::add(&mut draft, &scenario, &outcome.summary.figures);
        self.keep(&name, &draft)?;
        Ok(vec![outcome, self.play(name, &draft, None)?.1])
    }

    /// A scenario that was made here is kept beside its record, so that it can be checked and played again.
    fn keep(&self, name: &str, draft: &Draft) -> anyhow::Result<()> {
        Ok(draft.write(&self.args.out.join(name).join("scenario"))?)
    }

    fn play(&self, name: String, draft: &Draft, load: Option<f64>) -> anyhow::Result<(Scenario, Outcome)> {
        let began = Instant::now();
        let bar: ProgressBar =
            self.bars.add(progress_bar(draft.settings.end_s as u64).with_message(name.clone()));
        let scenario = Scenario::found(draft).with_context(|| name.clone())?;
        let mut simulation = Simulation::new(&scenario, Mischief::default(), ());
        while simulation.advance() {
            bar.set_position(simulation.now().as_secs());
        }
        let run = simulation.finish();
        let summary = Summary::write(&name, &scenario, &run.record, &self.args.out.join(&name))?;
        bar.finish_and_clear();
        Ok((scenario, Outcome { name, load, summary, troubles: run.troubles.len(), took: began.elapsed() }))
    }
}
