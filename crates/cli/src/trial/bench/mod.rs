mod losses;
mod outage;
mod suite;
mod table;
mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, ensure};
use harrow_scenario::{Draft, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Simulation, Workload};
use indicatif::{MultiProgress, ProgressBar};

use self::targets::{LOSSES, MARKET_DAY, ORDINARY_DAY, OUTAGE, kind_of};
use crate::trial::sim::progress_bar;
use crate::trial::summary::{Summary, title};

/// Simulate several scenarios at once, and print their waits against the targets
///
/// A folder's name says which targets apply: it begins with the name of a day that `harrow draw --day`
/// knows, such as market-day-storm. Each plain market-day is played a second time with
/// an outage: its busiest relay and two witnesses of one ward are off from the rush until the market closes.
/// Each ordinary-day is played again with up to a hundred handsets lost.
#[derive(clap::Args)]
pub struct Args {
    /// The scenarios' folders [default: draw each kind, in three valleys]
    scenarios: Vec<PathBuf>,
    /// A file of texts, one to a line, for the drawn scenarios to use in place of made-up ones
    #[arg(long, value_name = "FILE", conflicts_with = "scenarios")]
    corpus: Option<PathBuf>,
    /// The folder for the table, and for each run's record and report
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// Also play the first scenario with this many times its payments, and plot completed against offered
    #[arg(long, value_name = "FACTORS", value_delimiter = ',', value_parser = crate::trial::scale::factor)]
    loads: Vec<f64>,
    // It saves the time of those runs, which was not measured. It is off because the faults are where a
    // market jams (journal/market-storms.md). Turn it on only for a quick look at the plain days.
    /// Leave out the runs with an outage or with lost handsets
    #[arg(long)]
    no_faults: bool,
    /// How many to play at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZero<usize>>,
}

struct Outcome {
    name: String,
    /// What its payments were multiplied by.
    load: Option<f64>,
    summary: Summary,
    troubles: usize,
    /// In the busiest hour of the busiest handset.
    workload: Workload,
    took: Duration,
}

pub fn run(mut args: Args) -> anyhow::Result<()> {
    if args.scenarios.is_empty() {
        args.scenarios = suite::draw(&args.out.join("scenarios"), args.corpus.as_deref())?;
    }
    let names: BTreeSet<_> = args.scenarios.iter().map(|folder| title(folder)).collect();
    ensure!(names.len() == args.scenarios.len(), "two scenarios' folders have the same name: rename one");
    // The heaviest loads take longest, so they start first.
    let loads = args.loads.iter().rev().map(|&load| (&args.scenarios[0], Some(load)));
    let jobs: Vec<_> = loads.chain(args.scenarios.iter().map(|folder| (folder, None))).collect();
    let bench = Bench { args: &args, bars: MultiProgress::new() };
    let threads = args.jobs.map_or_else(thread::available_parallelism, Ok)?;
    let measured = side_by_side(threads, &jobs, |&(folder, load)| bench.measure(folder, load));
    let mut outcomes: Vec<_> = measured.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect();
    outcomes.sort_by(|one, other| one.load.unwrap_or(-1.0).total_cmp(&other.load.unwrap_or(-1.0)));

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

/// Not on a `rayon` pool, where a simulation would share its crowds out and then pick up a whole other job.
fn side_by_side<Job: Sync, Done: Send>(
    threads: NonZero<usize>,
    jobs: &[Job],
    work: impl Fn(&Job) -> Done + Sync,
) -> impl Iterator<Item = Done> {
    let (taken, done) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    thread::scope(|scope| {
        for _ in 0..threads.get().min(jobs.len()) {
            scope.spawn(|| {
                while let Some((place, job)) = jobs.iter().enumerate().nth(taken.fetch_add(1, Relaxed)) {
                    let result = work(job);
                    done.lock().expect("nothing panics while it is held").insert(place, result);
                }
            });
        }
    });
    done.into_inner().expect("nothing panics while it is held").into_values()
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
        let kind = match kind_of(&outcome.name).name {
            _ if self.args.no_faults || load.is_some() => return Ok(vec![outcome]),
            MARKET_DAY => {
                outage::add(&mut draft, &scenario, &outcome.summary.figures);
                OUTAGE
            }
            ORDINARY_DAY => {
                losses::add(&mut draft);
                LOSSES
            }
            _ => return Ok(vec![outcome]),
        };
        let name = format!("{kind}-{}", outcome.name);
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
        let mut simulation = Simulation::new(&scenario, Mischief::none_with_marks(&scenario), ());
        while simulation.advance() {
            bar.set_position(simulation.now().as_secs());
        }
        let run = simulation.finish();
        let summary = Summary::write(&name, &scenario, &run.record, &self.args.out.join(&name))?;
        bar.finish_and_clear();
        let (troubles, (_, workload)) = (run.troubles.len(), run.busiest_handset.unzip());
        let workload = workload.unwrap_or_default();
        Ok((scenario, Outcome { name, load, summary, troubles, workload, took: began.elapsed() }))
    }
}
