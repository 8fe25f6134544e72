use std::path::PathBuf;

use harrow_plan::Reach;
use harrow_scenario::Scenario;

/// Check a plan, and list the wards that its exchange would be founded with
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let charter = Scenario::found(&harrow_founding::read_draft(&args.scenario)?)?.charter;
    Reach::of(&charter).check()?;
    for (number, ward) in charter.wards.iter().enumerate() {
        let seats = ward.seats.map(|relay| charter.relay_name(relay)).join(", ");
        println!("ward {number}: {} members, witnessed by {seats}", ward.members.len());
    }
    Ok(())
}
