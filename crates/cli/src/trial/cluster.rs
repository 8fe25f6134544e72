use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use harrow_base::Time;
use harrow_cluster::{Cluster, Layout, Skew, Stretch, process};
use harrow_daemon::Clock;
use harrow_founding::read_draft;
use harrow_scenario::Scenario;

use crate::trial::sim::progress_bar;
use crate::trial::summary::{Summary, title};

/// What machines that cannot look at each other's ports agree on.
const SPREAD_PORT: u16 = 17_000;

/// Play a scenario with every node its own process, on real sockets and disks
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
    /// The folder for the nodes' disks and the run's record
    #[arg(long, value_name = "RUN")]
    out: PathBuf,
    /// How many times faster than life
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    speed: f64,
    /// Play these seconds of the scenario in real time, and only the rest at --speed. A crowd needs that
    #[arg(long, value_name = "FROM..UNTIL")]
    real_time: Option<Stretch>,
    /// Stop at this second of the scenario, if that is before its end
    #[arg(long, value_name = "SECONDS")]
    until: Option<u64>,
    /// Add this many faults during the rush: kills, freezes, wiped and restored disks, cuts. The scenario
    /// that is then played is kept in RUN/scenario
    #[arg(long, value_name = "FAULTS")]
    storm: Option<usize>,
    /// Give no node the memory beside its clock, so that none can prove its disk current after a restart
    #[arg(long)]
    no_marks: bool,
    /// The first of as many ports as there are nodes
    #[arg(long)]
    port: Option<u16>,
    #[command(flatten)]
    spread: Spread,
}

#[derive(clap::Args)]
#[command(next_help_heading = "On several machines")]
struct Spread {
    /// Every machine's address. The first runs the air, and the others share the nodes
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires_all = ["me", "start_at"])]
    machines: Vec<String>,
    /// Which of them this is. After a power cut, the same command carries on
    #[arg(long, value_name = "HOST", requires = "machines")]
    me: Option<String>,
    /// When the scenario starts, as `date +%s` counts
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Play nothing, and make one record from every machine's RUN/diaries
    #[arg(long, value_name = "FOLDER", num_args = 1.., conflicts_with = "machines")]
    merge: Vec<PathBuf>,
}

pub fn run(mut args: Args) -> Result<()> {
    if let Some(faults) = args.storm {
        let stormy = read_draft(&args.scenario)?.with_storm_in_the_rush(faults)?;
        args.scenario = args.out.join("scenario");
        stormy.write(&args.scenario)?;
    }
    let began = Instant::now();
    let scenario = Scenario::found(&read_draft(&args.scenario)?)?;
    let Spread { machines, me, start_at, merge } = args.spread;
    if !merge.is_empty() {
        return report(&scenario, &merge, &args.out);
    }
    let machine =
        me.map(|me| machines.iter().position(|host| *host == me).context("--me: name one of --machines"));
    let machine = machine.transpose()?.unwrap_or(0);
    let layout = Layout {
        start_unix_s: start_at.unwrap_or_else(|| Layout::soonest_start(&scenario, began.elapsed())),
        speed: args.speed,
        real_time: args.real_time,
        first_port: match args.port {
            Some(port) => port,
            None if machines.is_empty() => Layout::free_ports(scenario.nodes.len())?,
            None => SPREAD_PORT,
        },
        machines,
        has_marks: !args.no_marks,
    };
    let end = args.until.map_or(scenario.end, |until| scenario.end.min(Time::from_secs(until)));

    let rehearsal = async {
        let starting = Instant::now();
        let mut cluster =
            Cluster::start(scenario.clone(), &args.scenario, layout.clone(), machine, &args.out).await?;
        println!("{} processes were up in {:.1?}", cluster.processes(), starting.elapsed());
        let mut skew = Skew::default();
        let is_settled = tokio::select! {
            played = cluster.play(end) => played?,
            Err(error) = skew.watch(&scenario, &layout, machine) => return Err(error),
            () = show_progress(layout.clock(), end) => false,
        };
        let hours = layout.clock().now().as_secs_f64() / 3600.0;
        let state = match (is_settled, end < scenario.end) {
            (true, _) => ", until all was settled",
            (false, true) => ", and stopped early: whatever was unfinished will count as broken",
            // One of several machines cannot see whether all is settled.
            (false, false) if layout.is_spread() => "",
            (false, false) => ", to the scenario's end, with some node still UNSETTLED",
        };
        println!("played {hours:.1} h in {:.1?}{state}", began.elapsed());
        if !skew.is_harmless() {
            println!("{skew}");
        }
        cluster.finish().await
    };
    let diaries = until_interrupted(rehearsal)?;
    if layout.is_spread() {
        println!("gather {} from every machine, and give them to --merge", diaries.display());
        return Ok(());
    }
    report(&scenario, &[diaries], &args.out)
}

/// Every process that `work` started is dead or dying when this returns.
pub fn until_interrupted<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    process::runtime()?.block_on(async {
        tokio::select! {
            biased;
            () = harrow_daemon::interruption()? => bail!("interrupted"),
            done = work => done,
        }
    })
}

async fn show_progress(clock: Clock, end: Time) {
    let bar = progress_bar(end.as_secs()).with_finish(indicatif::ProgressFinish::AndClear);
    loop {
        let seconds = clock.now().as_secs();
        bar.set_position(seconds);
        bar.set_message(format!("{} h {:02} min played", seconds / 3600, seconds / 60 % 60));
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
}

fn report(scenario: &Scenario, diaries: &[PathBuf], out: &Path) -> Result<()> {
    let (record, health) = harrow_cluster::merge(scenario, diaries)?;
    let summary = Summary::write(&title(out), scenario, &record, out)?;
    println!("the record and report.html are in {}\n\n{summary}\n{health}", out.display());
    summary.verdict(&health.findings)
}
