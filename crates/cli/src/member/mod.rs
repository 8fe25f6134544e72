//! What a member does from the command line, through the API of a running handset.

pub mod handset;
mod keeping;
mod monthly;
mod neighbours;
mod pairing;
mod paying;
mod selling;
mod shelves;
pub mod statement;
mod texting;
pub mod verify;

use anyhow::Result;

pub use self::paying::Unpaid;

#[derive(clap::Subcommand)]
pub enum Command {
    #[command(flatten)]
    Paying(paying::Command),
    Statement(statement::Args),
    #[command(flatten)]
    Monthly(monthly::Command),
    #[command(flatten)]
    Texting(texting::Command),
    #[command(flatten)]
    Neighbours(neighbours::Command),
    #[command(flatten)]
    Selling(selling::Command),
    #[command(flatten)]
    Keeping(keeping::Command),
    #[command(flatten)]
    Shelves(shelves::Command),
    #[command(flatten)]
    Pairing(pairing::Command),
}

pub fn run(command: Command) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        match command {
            Command::Paying(command) => paying::run(command).await,
            Command::Statement(args) => statement::run(args).await,
            Command::Monthly(command) => monthly::run(command).await,
            Command::Texting(command) => texting::run(command).await,
            Command::Neighbours(command) => neighbours::run(command).await,
            Command::Selling(command) => selling::run(command).await,
            Command::Keeping(command) => keeping::run(command).await,
            Command::Shelves(command) => shelves::run(command).await,
            Command::Pairing(command) => pairing::run(command).await,
        }
    })
}
