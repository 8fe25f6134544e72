use std::path::PathBuf;

use anyhow::ensure;
use harrow_scenario::draw::Recipe;

/// Draw a small valley and a spell of trade in it, as a scenario folder
#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the scenario to
    scenario: PathBuf,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = Recipe::HAMLET.relays)]
    relays: usize,
    #[arg(long, default_value_t = Recipe::HAMLET.members)]
    members: usize,
    #[arg(long, default_value_t = Recipe::HAMLET.channels)]
    channels: u8,
    /// How long members pay and text for
    #[arg(long, default_value_t = Recipe::HAMLET.minutes)]
    minutes: u32,
    #[arg(long, default_value_t = Recipe::HAMLET.payments)]
    payments: usize,
    #[arg(long, default_value_t = Recipe::HAMLET.texts)]
    texts: usize,
    /// How many things go wrong: power cuts, old backups, lost handsets, partitions and the like
    #[arg(long, default_value_t = Recipe::HAMLET.faults)]
    faults: usize,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { scenario, seed, relays, members, channels, minutes, payments, texts, faults } = args;
    ensure!(relays >= 7, "an account has seven witnesses: set --relays to 7 or more");
    ensure!(members >= 2, "it takes two to trade: set --members to 2 or more");
    ensure!(channels >= 1, "set --channels to 1 or more");
    let handsets = members - members / 5;
    Recipe { relays, handsets, members, channels, minutes, payments, texts, faults }
        .draw(seed)
        .write(&scenario)?;
    println!("drawn; play it with `harrow sim {} --out RUN`", scenario.display());
    Ok(())
}
