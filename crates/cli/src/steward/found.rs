use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use harrow_charter::keys::Words;
use harrow_daemon::{Clock, FileError, entropy, words};
use harrow_founding::komunitin::Export;
use harrow_founding::{Founded, Proposal, found, pages};
use harrow_sheet::Import;

use crate::member::handset::lines;
use crate::output;

/// Plan, rehearse and found an exchange, in a browser
#[derive(clap::Args)]
pub struct Args {
    /// The exchange's folder. It is made if it is not there
    folder: PathBuf,
    /// How many times faster than life a rehearsal runs
    #[arg(long, value_name = "N", default_value_t = 10.0)]
    speed: f64,
    /// Open no pages, and found the exchange from the folder's files as they are
    #[arg(long)]
    now: bool,
    /// With --now: the exchange's last midnight in Unix time, if it is not in this computer's time zone
    #[arg(long, value_name = "SECONDS", requires = "now")]
    midnight: Option<u64>,
    /// Add to the plan the members in this folder's members.csv and accounts.csv, which Komunitin has exported, and update
    /// those who are listed. Without --accept it only says what it would do
    #[arg(long, value_name = "FOLDER", conflicts_with = "now")]
    komunitin: Option<PathBuf>,
    /// With --komunitin: the village of whoever lives in a place that is not on the map
    #[arg(long, requires = "komunitin")]
    village: Option<String>,
    /// With --komunitin: add them
    #[arg(long, requires = "komunitin")]
    accept: bool,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(exported) = args.komunitin {
        let read = |name| {
            std::fs::read_to_string(exported.join(name)).reading(&exported.join(name), "export it again")
        };
        let export =
            Export { members: read("members.csv")?, accounts: read("accounts.csv")?, village: args.village };
        ensure!(Proposal::is_in(&args.folder), "{} holds no plan: draw its map first", args.folder.display());
        let import = Proposal::import(&args.folder, args.accept, |it| it.import_komunitin(&export, true))?;
        let (verb, Import { added, updated, unchanged, .. }) =
            (if args.accept { "listed" } else { "with --accept it would list" }, &import);
        let outcome = import
            .faults
            .is_empty()
            .then(|| format!("{verb} {added} members, with {updated} changed and {unchanged} unchanged"));
        let words = Vec::from_iter(outcome.iter().chain(&import.notes).chain(&import.faults));
        output::report(&(lines(&words, |it| it.to_string()) + "\n"));
        return import.check().map_err(|_| anyhow!("nothing can be imported until those lines are mended"));
    } else if args.now {
        return at_once(&args.folder, args.midnight.map_or_else(Clock::local_midnight_s, Ok)?);
    }
    let serving = pages::serve(args.folder, args.speed, |link| {
        println!(
            "Open this address in a browser on this computer. Ctrl-C ends it, and the plan is kept.\n\n    {link}\n"
        );
    });
    until_interrupted(serving)
}

/// A rehearsal's folders are removed on the way out.
#[cfg(feature = "trials")]
fn until_interrupted(serving: impl Future<Output = Result<()>>) -> Result<()> {
    use harrow_cluster::process;
    process::runtime()?.block_on(async {
        tokio::select! {
            () = harrow_daemon::interruption()? => Ok(()),
            failed = serving => failed,
        }
    })
}

#[cfg(not(feature = "trials"))]
fn until_interrupted(serving: impl Future<Output = Result<()>>) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serving)
}

fn at_once(folder: &Path, start_unix_s: u64) -> Result<()> {
    ensure!(
        Proposal::is_in(folder),
        "{} holds no plan: check its name, or leave out --now to make one in a browser",
        folder.display()
    );
    let ((proposal, notes), out) = (Proposal::read_with_notes(folder)?, Founded::path_in(folder));
    for note in notes {
        output::report(&format!("{note}\n"));
    }
    let made = proposal.check_ready()?.application.is_empty().then(|| Words(entropy()));
    found(&proposal, made.as_ref(), start_unix_s, &out)?;
    output::report(&format!(
        "Founded {}. Each node's folder is in {}.\n",
        proposal.terms.name,
        out.display()
    ));
    for relay in proposal.weak_links() {
        output::report(&format!(
            "If {relay} fails, a ward cannot return by itself from a power cut: add a relay near it.\n"
        ));
    }
    if let Some(made) = made {
        let (steward, made) = (&proposal.terms.steward, words::of(&made));
        output::print(&format!(
            "These are the recovery words of {steward}. Write them on paper. They are kept nowhere else:\n\n{made}\n"
        ))
        .with_context(|| format!("the steward's recovery words are lost, so remove {} and found it again", out.display()))?;
    }
    Ok(())
}
