//! Plays a scenario once to a given second, and forks from there a trial for each of several seeds of luck. The spread
//! of a p99 then costs one morning. Luck 0 is the run that `quick` plays.
//!
//!     cargo run --profile trial -p harrow-sim --example lucks -- SCENARIO --out RUNS --fork-at 31800 --stop 37000

use std::error::Error;
use std::fs;
use std::num::NonZero;
use std::path::{Path, PathBuf};

use clap::Parser;
use fork::Fork;
use harrow_base::Time;
use harrow_scenario::{Figures, Scenario};
use harrow_sim::{Backlog, Options, Simulation, Stopwatch, Watcher};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    #[command(flatten)]
    options: Options,
    /// The trials part at the first whole minute from this second on
    #[arg(long, value_name = "SECONDS")]
    fork_at: u64,
    /// How many trials to play
    #[arg(long, value_name = "N", default_value = "4")]
    lucks: NonZero<u64>,
    /// How many to play at once
    #[arg(long, value_name = "N", default_value = "4")]
    jobs: NonZero<u64>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let Args { scenario, options, fork_at, lucks, jobs } = Args::parse();
    let mut scenario = Scenario::load(&scenario, options.seed)?;
    options.cut_short(&mut scenario);
    if Time::from_secs(fork_at) >= scenario.end {
        return Err("the run ends before --fork-at".into());
    }
    fs::create_dir_all(&options.out)?;
    let watchers = (options.backlog(), Stopwatch::new(&scenario));
    let mut simulation = Simulation::new(&scenario, options.mischief(&scenario), watchers);
    while simulation.now().as_secs() < fork_at && simulation.advance() {}

    let mut failures = 0;
    for luck in 0..lucks.get() {
        if luck >= jobs.get() {
            failures += wait_for_one()?;
        }
        if let Fork::Child = fork::fork()? {
            return play_on(simulation, &scenario, luck, &options.out);
        }
    }
    for _ in 0..lucks.min(jobs).get() {
        failures += wait_for_one()?;
    }
    if failures > 0 { Err(format!("{failures} of the trials failed").into()) } else { Ok(()) }
}

/// 1 if the next trial to end has failed.
fn wait_for_one() -> std::io::Result<usize> {
    fork::wait_any().map(|(_, status)| usize::from(status != 0))
}

/// Prints the trial's counts, and writes its summary to `luck-N.txt`.
fn play_on(
    mut simulation: Simulation<(Backlog, Stopwatch)>,
    scenario: &Scenario,
    luck: u64,
    folder: &Path,
) -> Result<(), Box<dyn Error>> {
    simulation.change_luck(luck);
    while simulation.advance() {}
    let run = simulation.take_stock();
    let (backlog, stopwatch) = simulation.watcher();
    if backlog.gives_up(run.ended) {
        return Err(format!("luck {luck} had jammed, and was given up at {} s", run.ended.as_secs()).into());
    }
    let figures = Figures::of(scenario, &run.record);
    let (accounts, remarks) =
        (stopwatch.accounts(scenario, &run, &figures), run.remarks(scenario).join("\n"));
    fs::write(folder.join(format!("luck-{luck}.txt")), format!("{accounts}\n\n{figures}\n{remarks}\n"))?;
    println!("luck {luck}: {}", accounts.line());
    run.troubles.first().map_or(Ok(()), |trouble| Err(format!("luck {luck} met trouble: {trouble}").into()))
}
