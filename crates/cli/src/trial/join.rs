use std::path::PathBuf;

use anyhow::{Context, ensure};
use harrow_scenario::Draft;

/// Join scenarios end to end, from west to east, into one long valley
#[derive(clap::Args)]
pub struct Args {
    /// The scenarios' folders. Every name in the first gets `-1` after it, and so on
    #[arg(num_args = 2.., required = true)]
    scenarios: Vec<PathBuf>,
    /// The folder to write
    #[arg(long)]
    out: PathBuf,
    /// The percentage of payments and texts that go to the next valley
    #[arg(long, default_value_t = 5.0)]
    crossing: f64,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!((0.0..=100.0).contains(&args.crossing), "give --crossing from 0 to 100");
    let read = |folder: &PathBuf| Draft::read(folder).with_context(|| folder.display().to_string());
    let valleys = args.scenarios.iter().map(read).collect::<Result<_, _>>()?;
    let joined = Draft::join(valleys, args.crossing / 100.0)?;
    joined.write(&args.out)?;
    println!("Wrote {}, with {} members.", args.out.display(), joined.members.len());
    Ok(())
}
