use std::path::PathBuf;

use harrow_charter::Directory;
use harrow_daemon::read_charter;
use harrow_scenario::Scenario;

/// Print an exchange's id, wards and public keys as JSON, for verifying certificates with other software
#[derive(clap::Args)]
pub struct Args {
    /// A charter file, or a scenario's folder
    source: PathBuf,
}

pub fn run(Args { source }: Args) -> anyhow::Result<()> {
    let directory = if source.is_dir() {
        Directory::of(&Scenario::load(&source, None)?.charter)
    } else {
        Directory::of(&read_charter(&source)?)
    };
    println!("{}", serde_json::to_string_pretty(&directory)?);
    Ok(())
}
