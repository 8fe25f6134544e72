use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{bail, ensure};
use harrow_sim::swarm::{Business, Coverage, Trial, replay_command};
use rayon::prelude::*;

use crate::trial::sim::{TraceArgs, progress_bar};

/// How many seeds are named for each kind of failure.
const SEEDS_LISTED_MAX: usize = 10;

/// Test the promises on many small valleys, each with its own storm of faults
#[derive(clap::Args)]
pub struct Args {
    /// One seed, or the first and the last, as in 1..10000
    #[arg(long, value_name = "A..B", default_value = "1..200", value_parser = seeds)]
    seeds: RangeInclusive<u64>,
    /// How many seeds to play at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,

    // Each switch from here to `marks` adds a kind of fault or trade. They are off because most exclude each
    // other, and because each changes what a seed draws. Play every one before a release, and after a change
    // to the ledger, the mesh or a retry. What each has found is beside it.

    // Seeds 192 and 20416 showed a handset that was never reached: journal/bugs/41-never-reached.md.
    /// Have a steward admit, curb, move and replace in the middle of each storm
    #[arg(long, group = "business")]
    steward: bool,
    // It failed the first design in 22 of 600 seeds: journal/growing-the-exchange.md.
    /// Have a steward add a relay, make room, join a household, let a member leave and hand over
    #[arg(long, group = "business", conflicts_with_all = ["steward", "deaths"])]
    growth: bool,
    // With 12 days, three seeds showed an audit that did not finish: journal/bugs/36-partial-audits.md.
    /// Let each storm last so many days. Wards close their books from the seventh on
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=365))]
    days: Option<u32>,
    // It failed the first rules in 241 of 1,000 seeds: journal/dead-witnesses.md.
    /// Have one or two witnesses die for good in the middle of a payment, before each storm
    #[arg(long, conflicts_with_all = ["steward", "days"])]
    deaths: bool,
    // Seed 7013 showed a fault in the first fix of journal/bugs/82-wandering-handsets.md.
    /// With --deaths: also have old copies of handsets come back, and cheats ignore their limits
    #[arg(long, requires = "deaths")]
    rivals: bool,
    // Three seeds showed journal/bugs/108-replays-and-the-time.md.
    /// With --steward or --growth: start every node as a real one starts, and later restart, restore or lose the desk
    #[arg(long, requires = "business", conflicts_with = "days")]
    cold: bool,
    // Two of 200 seeds left a payment pending: journal/bugs/01-forgetful-wards.md.
    /// After each storm, have several relays of a ward lose their disks while others are away for days
    #[arg(long, conflicts_with_all = ["steward", "growth", "days", "deaths"])]
    calamities: bool,
    // With `--tills`, 20 of 200 seeds showed journal/bugs/77-paid-sales-left-unpaid.md.
    /// Give relays and handsets clocks that are up to a month out, and are never put right
    #[arg(long, conflicts_with_all = ["steward", "growth", "days", "deaths", "calamities"])]
    wrong_clocks: bool,
    // In 14 of 40 seeds two orders could be certified: journal/bugs/02-two-faulty-witnesses.md.
    /// Have two witnesses of one ward lie, and an old copy of a handset sign a rival order after each storm
    #[arg(long, conflicts_with_all = ["steward", "growth", "days", "deaths", "calamities", "wrong_clocks"])]
    liars: bool,
    /// Have cheats sign without a claim, and so split the votes of honest witnesses
    #[arg(long, conflicts_with_all = ["business", "days", "deaths", "calamities", "wrong_clocks", "liars", "crowd"])]
    splits: bool,
    // No gain was measured, since its first 200 seeds passed: journal/bugs/62-blind-spots.md.
    /// Play a longer storm in a ward of over a hundred members, which shares claims and is seldom scrubbed
    #[arg(long, conflicts_with_all = ["business", "days", "deaths", "calamities", "wrong_clocks", "liars"])]
    crowd: bool,
    // It showed journal/bugs/77-paid-sales-left-unpaid.md in 14 of 200 seeds.
    /// Have each payment pay a sale at its payee's till, and have some refunded
    #[arg(long, conflicts_with_all = ["steward", "growth"])]
    tills: bool,
    /// Give all the nodes, or about half of them, the memory that proves a disk current
    #[arg(long)]
    marks: bool,
    /// With one seed: write its scenario and its record to this folder
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
    #[command(flatten)]
    trace: TraceArgs,
}

impl Args {
    fn draw(&self, seed: u64) -> Trial {
        let trial = if self.rivals {
            Trial::draw_with_deaths_and_rivals(seed)
        } else if self.cold {
            Trial::draw_cold(seed, self.business().0)
        } else if self.deaths {
            Trial::draw_with_deaths(seed)
        } else if self.calamities {
            Trial::draw_with_calamity(seed)
        } else if self.wrong_clocks {
            Trial::draw_with_wrong_clocks(seed)
        } else if self.liars {
            Trial::draw_with_liars(seed)
        } else if self.splits {
            Trial::draw_with_splits(seed)
        } else if self.crowd {
            Trial::draw_in_a_crowd(seed)
        } else {
            Trial::draw_for(seed, self.business().0, self.days)
        };
        let trial = if self.marks { trial.with_marks() } else { trial };
        if self.tills { trial.with_tills() } else { trial }
    }

    /// With the flag that asks for it.
    fn business(&self) -> (Business, &'static str) {
        match (self.steward, self.growth) {
            (true, _) => (Business::Keeping, " --steward"),
            (_, true) => (Business::Growing, " --growth"),
            _ => (Business::None, ""),
        }
    }
}

fn seeds(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("give one seed, or the first and the last, as in 1..200"),
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    sigpipe::reset();
    if args.seeds.start() == args.seeds.end() {
        return replay(&args);
    }
    ensure!(args.out.is_none() && !args.trace.is_on(), "--out and --trace go with one seed: give only one");
    let (began, count) = (Instant::now(), (args.seeds.end() - args.seeds.start()).saturating_add(1));
    let (bar, coverage) = (progress_bar(count), Mutex::new(Coverage::default()));
    let play = |seed| {
        let verdict = args.draw(seed).play(());
        *coverage.lock().expect("adding does not panic") += verdict.coverage;
        let failure = verdict.failures.into_iter().next();
        bar.inc(1);
        failure
            .inspect(|failure| bar.suspend(|| println!("seed {seed}: {failure}")))
            .map(|failure| (seed, failure))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs.unwrap_or(0)).build()?;
    let mut failed: Vec<_> = pool.install(|| args.seeds.clone().par_bridge().filter_map(play).collect());
    bar.finish_and_clear();

    failed.sort();
    println!("{} of {count} seeds passed, in {:.0?}", count - failed.len() as u64, began.elapsed());
    let Coverage { numbers, split, unlocked, claimed, closings, sales_paid, sales_in_doubt, refunds } =
        coverage.into_inner()?;
    println!(
        "witnesses voted on {numbers} numbers, split over {split}, went to a later round on {unlocked}, and backed claims at {claimed}"
    );
    if args.days.is_some() {
        println!("wards closed their books {closings} times");
    }
    if args.tills {
        println!(
            "tills showed {sales_paid} sales as paid, could not tell of {sales_in_doubt}, and tried {refunds} refunds"
        );
    }
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (seed, failure) in &failed {
        kinds.entry(failure.split(" (").next().unwrap_or(failure)).or_default().push(seed);
    }
    for (kind, seeds) in kinds {
        println!("{:>6}  {kind}: seeds {:?}", seeds.len(), &seeds[..seeds.len().min(SEEDS_LISTED_MAX)]);
    }
    match failed.first() {
        Some(&(seed, _)) => {
            let flag = match args {
                Args { rivals: true, .. } => " --deaths --rivals",
                Args { cold: true, steward: true, .. } => " --steward --cold",
                Args { cold: true, .. } => " --growth --cold",
                Args { deaths: true, .. } => " --deaths",
                Args { calamities: true, .. } => " --calamities",
                Args { wrong_clocks: true, .. } => " --wrong-clocks",
                Args { liars: true, .. } => " --liars",
                Args { splits: true, .. } => " --splits",
                Args { crowd: true, .. } => " --crowd",
                _ => args.business().1,
            };
            let days = args.days.map(|days| format!(" --days {days}")).unwrap_or_default();
            let tills = if args.tills { " --tills" } else { "" };
            let marks = if args.marks { " --marks" } else { "" };
            bail!("replay the first failure with `{}{flag}{days}{tills}{marks}`", replay_command(seed))
        }
        None => Ok(()),
    }
}

fn replay(args: &Args) -> anyhow::Result<()> {
    let trial = args.draw(*args.seeds.start());
    let verdict = trial.play(args.trace.of(&trial.scenario)?);
    if let Some(folder) = &args.out {
        trial.draft.write(folder)?;
        verdict.run.map(|run| run.record.write(&trial.scenario, folder)).transpose()?;
    }
    verdict.failures.iter().for_each(|failure| println!("{failure}"));
    ensure!(verdict.failures.is_empty(), "seed {} failed", args.seeds.start());
    println!("seed {} passed", args.seeds.start());
    Ok(())
}
