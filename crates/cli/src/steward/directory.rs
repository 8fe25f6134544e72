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
    anyhow::ensure!(
        !source.is_dir() || source.join("scenario.toml").exists(),
        "{} holds no scenario: name a charter's file, such as the charter.bin in a node's folder",
        source.display()
    );
    let directory = if source.is_dir() {
        Directory::of(&Scenario::load(&source, None)?.charter)
    } else {
        Directory::of(&read_charter(&source)?)
    };
    println!("{}", serde_json::to_string_pretty(&directory)?);
    Ok(())
}
