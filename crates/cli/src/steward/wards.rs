use std::path::PathBuf;

use harrow_scenario::Scenario;

/// Check a scenario, and list the wards that its exchange would be founded with
#[derive(clap::Args)]
pub struct Args {
    /// The scenario's folder
    scenario: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let charter = Scenario::load(&args.scenario, None)?.charter;
    for (number, ward) in charter.wards.iter().enumerate() {
        let seats = ward.seats.map(|relay| charter.relay_name(relay)).join(", ");
        println!("ward {number}: {} members, witnessed by {seats}", ward.members.len());
    }
    Ok(())
}
