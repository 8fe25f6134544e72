//! Keys are made by those who will hold them. The steward sees only the slips that these commands print.

use std::io::IsTerminal;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_charter::keys::{Card, Secret, Words};
use harrow_charter::stewardship::{Move, Slip};
use harrow_daemon::api::blank::Claim;
use harrow_daemon::api::locks::Door;
use harrow_daemon::api::lodger::Lodged;
use harrow_daemon::api::steward::succession::{KeySource, Offered};
use harrow_daemon::{Folder, entropy, read_charter, words};
use serde_json::json;

use crate::member::handset::{Handset, secret};
use crate::output;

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
    /// Make a key to take over the stewardship with, on the handset that will be the steward's
    ///
    /// It is made from your recovery words (or HARROW_WORDS). Without them it is random, so save a backup afterwards.
    Steward {
        #[command(flatten)]
        place: Place,
        /// Who will be the steward, if not the handset's first member. Their PIN is asked for
        #[arg(long)]
        member: Option<String>,
    },
    /// Put your key on the handset of the household that you have joined, from your words (or HARROW_WORDS)
    Enter(Place),
    /// Give a relay its key
    Relay {
        /// Its folder, which holds its settings.toml and no keys yet
        folder: PathBuf,
        /// The name of its site
        name: String,
    },
}

#[derive(clap::Args)]
struct Place {
    /// The folder of a running handset
    #[arg(long, value_name = "FOLDER", env = "HARROW_HANDSET")]
    handset: PathBuf,
}

fn wait<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work)
}

async fn offer(folder: PathBuf, member: Option<String>) -> Result<String> {
    let mut handset = Handset::at(folder, false);
    let Door { members, .. } = handset.door().get("/v1/household").await?;
    handset.member = member.or(members.into_iter().next().map(|first| first.member));
    let prompt = "Recovery words, so that they can bring the key back (or nothing, to rely on backups)";
    let is_given = std::env::var_os("HARROW_WORDS").is_some() || std::io::stdin().is_terminal();
    let source = KeySource { words: is_given.then(|| secret("HARROW_WORDS", prompt)).transpose()? };
    Ok(handset.visit(async |visit| visit.post::<Offered>("/v1/succession", &source).await).await?.slip)
}

async fn enter(handset: Handset) -> Result<()> {
    let claim = Claim {
        words: secret("HARROW_WORDS", "Recovery words")?,
        new_pin: secret("HARROW_NEW_PIN", "New PIN")?,
    };
    let lodged: Lodged = handset.door().post("/v1/household/words", &claim).await?;
    handset.report(&lodged, |lodged| format!("{} is on this handset now", lodged.member))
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
            let (member, _) = words::holder(&typed, &charter)
                .context("no member in that charter has those words: get today's charter from the steward")?;
            (Move::sign(member, charter.generation(member) + 1, &typed, &charter).to_slip(), None)
        }
        Command::Steward { place, member } => (wait(offer(place.handset, member))?, None),
        Command::Enter(place) => return wait(enter(Handset::at(place.handset, args.json))),
        Command::Relay { folder, name } => {
            let (folder, seed) = (Folder::at(folder), entropy());
            // If the folder is someone else's, reading its settings says so.
            let is_missing = matches!(folder.path().join("settings.toml").try_exists(), Ok(false));
            ensure!(
                !is_missing,
                "{} has no settings.toml: copy one from /usr/share/doc/harrow/examples, or from deploy/relay in the source, and give it the start_unix_s that the other nodes have",
                folder.path().display()
            );
            let place = folder.path().display();
            ensure!(
                folder.settings()?.relay.is_some(),
                "{place} has no [relay] in its settings.toml: name a relay's folder, or for a member use `harrow keys apply`"
            );
            ensure!(
                folder.is_blank()?,
                "{place} has a key already: use a new folder, or remove its keys.toml if that key was never used"
            );
            folder.mark_as_new_relay()?;
            folder.recover(&[(name, seed)].into_iter().collect())?;
            (Card::of(&Secret::from_seed(&seed)).to_slip(), None)
        }
    };
    if args.json {
        return output::print(&format!("{:#}\n", json!({ "words": words, "slip": slip })));
    }
    if let Some(words) = words {
        output::print(&format!(
            "Write these words on paper, and show them to nobody. They are kept nowhere else:\n\n{words}\n\n"
        ))?;
    }
    output::print(&format!("Hand this to the steward. There is nothing secret in it:\n\n{slip}\n"))
}
