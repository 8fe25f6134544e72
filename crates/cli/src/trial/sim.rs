use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;
use std::{panic, thread};

use harrow_scenario::{Record, Scenario};
use harrow_sim::{Options, Simulation, Stopwatch, Trace, Watcher};
use indicatif::{ProgressBar, ProgressStyle};

use crate::trial::summary::{Summary, Unsettled, title};

/// Play a scenario with every node in this process, on virtual time
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
    #[command(flatten)]
    options: Options,
    /// How many threads a crowd's handsets are shared among. The record is the same for any number
    #[arg(long, value_name = "N", default_value = "2")]
    threads: NonZero<usize>,
    #[command(flatten)]
    trace: TraceArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Debugging")]
pub struct TraceArgs {
    /// Print all that these nodes hear, send, save and show. Name nodes, members, `relays` or `all`
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    trace: Vec<String>,
    /// Start tracing at this second of the scenario
    #[arg(long, value_name = "SECONDS", default_value_t = 0.0, requires = "trace")]
    from: f64,
    /// Stop tracing at this second of the scenario
    #[arg(long, value_name = "SECONDS", requires = "trace")]
    until: Option<f64>,
}

impl TraceArgs {
    pub fn is_on(&self) -> bool {
        !self.trace.is_empty()
    }

    pub fn of<'a>(&self, scenario: &'a Scenario) -> anyhow::Result<Trace<'a>> {
        Trace::new(scenario, &self.trace, self.from..self.until.unwrap_or(f64::INFINITY))
            .map_err(anyhow::Error::msg)
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads.get()).build()?;
    let is_over = AtomicBool::new(false);
    let part = |thread: rayon::BroadcastContext| {
        if thread.index() == 0 {
            let played = panic::catch_unwind(|| play(&args));
            is_over.store(true, Relaxed);
            return played.unwrap_or_else(|panic| panic::resume_unwind(panic));
        }
        // The helpers stay awake, since waking one takes about as long as its share of a frame.
        while !is_over.load(Relaxed) {
            rayon::yield_now();
            thread::yield_now();
        }
        Ok(())
    };
    pool.broadcast(part).into_iter().collect()
}

fn play(args: &Args) -> anyhow::Result<()> {
    // A trace is often piped to `head`, and should then end quietly.
    sigpipe::reset();
    let began = Instant::now();
    let bar = if args.trace.is_on() { ProgressBar::hidden() } else { progress_bar(1) };
    bar.set_message("making keys");
    let mut draft = harrow_founding::read_draft(&args.scenario)?;
    draft.settings.seed = args.options.seed.unwrap_or(draft.settings.seed);
    let mut scenario = Scenario::found(&draft)?;
    drop(draft);
    args.options.cut_short(&mut scenario);
    // Better to learn now than after the run that its record has nowhere to go.
    Record::default().write(&scenario, &args.options.out)?;

    bar.set_length(scenario.end.as_secs());
    let (mut stopwatch, mut backlog) = (Stopwatch::new(&scenario), args.options.backlog());
    let watchers = (args.trace.of(&scenario)?, (&mut stopwatch, &mut backlog));
    let mut simulation = Simulation::new(&scenario, args.options.mischief(&scenario), watchers);
    while simulation.advance() {
        let seconds = simulation.now().as_secs();
        bar.set_position(seconds);
        bar.set_message(format!("{} h {:02} min played", seconds / 3600, seconds / 60 % 60));
    }
    let run = simulation.finish();
    let is_jammed = backlog.gives_up(run.ended);
    if is_jammed {
        scenario.give_up_at(run.ended);
    }
    let summary = Summary::write(&title(&args.scenario), &scenario, &run.record, &args.options.out)?;
    bar.finish_and_clear();

    let hours = run.ended.as_secs_f64() / 3600.0;
    println!(
        "played {hours:.1} h in {:.1?}; the record and report.html are in {}\n",
        began.elapsed(),
        args.options.out.display()
    );
    println!("{}\n\n{summary}", stopwatch.accounts(&scenario, &run, &summary.figures));
    run.remarks(&scenario).iter().for_each(|line| println!("{line}"));
    if args.options.stop == Some(run.ended.as_secs()) && !summary.breaches.is_empty() {
        println!("STOPPED early: whatever was still on its way counts above as lost, or as never arriving");
    }
    anyhow::ensure!(!is_jammed, "the run had jammed, and was given up");
    summary.verdict(&run.troubles)?;
    anyhow::ensure!(run.unsettled.is_empty(), Unsettled);
    Ok(())
}

pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:40} {percent:>3}% {elapsed:>4}  {msg}");
    ProgressBar::new(length).with_style(style.expect("the template is well formed"))
}
