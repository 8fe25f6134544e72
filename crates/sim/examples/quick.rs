//! The simulator as a program of its own, for design work. It writes the record that `harrow sim` writes, but builds
//! without the daemons, and so with stand-in curves too, and says hour by hour how the run stands.
//!
//!     cargo run --release -p harrow-sim --example quick -- SCENARIO --out RUN --give-up 200

use std::error::Error;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use harrow_base::Time;
use harrow_plan::Roofline;
use harrow_scenario::{Figures, Scenario};
use harrow_sim::mischief::Mischief;
use harrow_sim::{Backlog, Simulation, Watcher};

/// Only here, since it nearly doubles the memory of a real handset's process.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    scenario: PathBuf,
    /// The folder to write the run's record to
    #[arg(long, value_name = "RUN")]
    out: PathBuf,
    /// Use this seed for keys and chance, instead of the scenario's own
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// End at this second of the scenario
    #[arg(long, value_name = "SECONDS")]
    stop: Option<u64>,
    /// Fail as soon as so many payments have each waited for over 15 minutes
    #[arg(long, value_name = "PAYMENTS")]
    give_up: Option<NonZero<usize>>,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (args, began) = (Args::parse(), Instant::now());
    let mut scenario = Scenario::load(&args.scenario, args.seed)?;
    if let Some(stop) = args.stop.map(Time::from_secs) {
        scenario.stop_at(stop);
    }
    let mut simulation = Simulation::new(&scenario, Mischief::default(), Backlog::giving_up_at(args.give_up));
    let mut overdue_max = 0;
    while simulation.advance() {
        let (seconds, overdue) = (simulation.now().as_secs(), simulation.watcher().overdue(simulation.now()));
        overdue_max = overdue_max.max(overdue);
        if seconds.is_multiple_of(3600) || simulation.watcher().gives_up(simulation.now()) {
            let (hour, minute) = (seconds / 3600, seconds / 60 % 60);
            println!("{hour:02}:{minute:02} after {:.1?}, {overdue} payments overdue", began.elapsed());
        }
    }
    let (is_jammed, run) = (simulation.watcher().gives_up(simulation.now()), simulation.finish());
    scenario.stop_at(run.ended);
    run.record.write(&scenario, &args.out)?;
    println!("\n{}", Figures::of(&scenario, &run.record));
    Roofline::of(&scenario, &run.record).inspect(|roofline| println!("{roofline}"));
    run.remarks(&scenario).iter().for_each(|line| println!("{line}"));
    println!(
        "{} frames in {:.1?}, at most {overdue_max} payments overdue",
        run.record.frames.len(),
        began.elapsed()
    );
    match run.troubles.first() {
        Some(trouble) => Err(format!("the run met trouble: {trouble}").into()),
        None if is_jammed => Err("the run had jammed, and was given up".into()),
        None => Ok(()),
    }
}
