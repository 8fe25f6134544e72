use std::path::PathBuf;

use anyhow::Context;
use harrow_plan::Plan;

/// Find the bottleneck, the relays that nobody can do without, and where one more would help most
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
    /// Write the scenario with the best new relay to this folder, to try the advice with `harrow sim`
    #[arg(long, value_name = "FOLDER")]
    add_relay: Option<PathBuf>,
    /// Print the plan as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut draft = harrow_founding::read_draft(&args.scenario)?;
    let plan = Plan::make(&draft)?;
    if args.json {
        println!("{}", serde_json::to_string_pretty(&plan)?);
    } else {
        print!("{plan}");
    }
    if let Some(folder) = args.add_relay {
        let best = plan.sitings.first().context("no new relay would help, so nothing was written")?;
        let name = best.add_to(&mut draft);
        draft.write(&folder)?;
        eprintln!("\nWrote {}, with the relay {name}.", folder.display());
    }
    Ok(())
}
