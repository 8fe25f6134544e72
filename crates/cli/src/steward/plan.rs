use std::num::NonZeroU8;
use std::path::PathBuf;

use anyhow::ensure;
use harrow_plan::{Plan, Room};
use harrow_scenario::verdict::Outlook;

/// Find the bottleneck, the relays that nobody can do without, how far the trade can grow, and where one more would help most
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
    /// Write the scenario with the best new relay to this folder, to try the advice with `harrow sim`
    #[arg(long, value_name = "FOLDER")]
    add_relay: Option<PathBuf>,
    /// How many relays to add, each where it helps most once those before it stand
    #[arg(long, value_name = "N", default_value = "1", requires = "add_relay")]
    relays: NonZeroU8,
    // A plan that can work is small, and has this measured unasked. journal/planning.md has the times.
    /// Play the day with more payments even if the plan is tight. With thousands of members that takes an hour
    #[arg(long)]
    room: bool,
    /// Print the plan as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut draft = harrow_founding::read_draft(&args.scenario)?;
    let mut plan = Plan::make(&draft)?;
    if args.room || plan.verdict.outlook == Outlook::Copes {
        plan.room = Room::measure(&draft)?;
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&plan)?);
    } else {
        print!("{plan}");
    }
    if let Some(folder) = args.add_relay {
        ensure!(!plan.sitings.is_empty(), "no new relay would help, so nothing was written");
        let (mut first, mut names) = (Some(plan), Vec::new());
        for _ in 0..args.relays.get() {
            let plan = first.take().map_or_else(|| Plan::estimate(&draft), Ok)?;
            let Some(best) = plan.sitings.first() else { break };
            names.push(best.add_to(&mut draft));
        }
        draft.write(&folder)?;
        let relays = if names.len() == 1 { "relay" } else { "relays" };
        eprintln!("\nWrote {}, with the {relays} {}.", folder.display(), names.join(", "));
    }
    Ok(())
}
