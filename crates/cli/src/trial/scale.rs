use std::path::PathBuf;

use harrow_scenario::Draft;
use harrow_scenario::draft::Verb;

use super::draw::Hardships;

/// Copy a scenario with fewer or more payments and texts, dropped or added at random, or with a storm or other hardships
#[derive(clap::Args)]
pub struct Args {
    /// The scenario's folder
    scenario: PathBuf,
    /// The folder to write the copy to
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// How many times as many payments: 0.1 keeps a tenth, and 2 doubles them
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = factor)]
    payments: f64,
    /// How many times as many texts
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = factor)]
    texts: f64,
    /// Add this many faults during the rush
    #[arg(long, value_name = "FAULTS")]
    storm: Option<usize>,
    #[command(flatten)]
    hardships: Hardships,
}

pub fn factor(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|factor| (0.0..=100.0).contains(factor)).ok_or("give a number from 0 to 100")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut draft = Draft::read(&args.scenario)?;
    draft.scale(args.payments, args.texts);
    if let Some(faults) = args.storm {
        draft = draft.with_storm_in_the_rush(faults)?;
    }
    args.hardships.inflict(&mut draft)?;
    draft.write(&args.out)?;
    let payments = draft.events.iter().filter(|line| matches!(line.verb, Verb::Pay { .. })).count();
    let texts = draft.events.iter().filter(|line| matches!(line.verb, Verb::Text { .. })).count();
    println!("{} has {payments} payments and {texts} texts", args.out.display());
    Ok(())
}
