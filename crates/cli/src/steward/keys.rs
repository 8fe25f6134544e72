//! Keys are made by those who will hold them. The steward sees only the slips that these commands print.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_charter::keys::{Card, Secret, Words};
use harrow_charter::stewardship::{Move, Slip};
use harrow_daemon::{Folder, entropy, read_charter, words};
use serde_json::json;

use crate::member::handset::secret;

/// Make keys, and the slip to hand to the steward
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Make recovery words, and an application to join
    Apply,
    /// Prove, from your recovery words (or HARROW_WORDS), that your account is to have a new key
    Move {
        /// Today's charter, from the steward or any member
        #[arg(long, value_name = "FILE")]
        charter: PathBuf,
    },
    /// Give a relay its key
    Relay {
        /// Its folder, which holds its settings.toml and no keys yet
        folder: PathBuf,
        /// The name of its site
        name: String,
    },
}

pub fn run(args: Args) -> Result<()> {
    let (slip, words) = match args.command {
        Command::Apply => {
            let made = Words(entropy());
            (made.apply().to_slip(), Some(words::of(&made)))
        }
        Command::Move { charter } => {
            let charter = read_charter(&charter)?;
            let typed = words::read(&secret("HARROW_WORDS", "Recovery words")?)?;
            let (member, _) =
                words::holder(&typed, &charter).context("those words are no member's: check them")?;
            (Move::sign(member, charter.generation(member) + 1, &typed, &charter).to_slip(), None)
        }
        Command::Relay { folder, name } => {
            let (folder, seed) = (Folder::at(folder), entropy());
            ensure!(
                folder.exists(),
                "{} has no settings.toml: copy one from deploy/relay",
                folder.path().display()
            );
            ensure!(folder.is_blank()?, "{} has a key already: use a new folder", folder.path().display());
            folder.recover(&[(name, seed)].into_iter().collect())?;
            (Card::of(&Secret::from_seed(&seed)).to_slip(), None)
        }
    };
    if args.json {
        println!("{:#}", json!({ "words": words, "slip": slip }));
        return Ok(());
    }
    if let Some(words) = words {
        println!(
            "Write these words on paper, and show them to nobody. They are kept nowhere else:\n\n{words}\n"
        );
    }
    println!("Hand this to the steward. There is nothing secret in it:\n\n{slip}");
    Ok(())
}
