use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use harrow_daemon::{FileError, Folder, release};

use crate::output;
use crate::saving::save;

/// Sign a handset's package, so that members can install it from their phones
///
/// It will run with every right on their handsets, so sign only a package that you built, or trust as much.
#[derive(clap::Args)]
pub struct Args {
    /// The harrow-handset package, for the handsets' processor
    package: PathBuf,
    /// The folder of the steward's handset
    #[arg(long, value_name = "FOLDER", env = "HARROW_HANDSET")]
    handset: PathBuf,
    /// The file to write, and give to the members
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(Args { package, handset, out }: Args) -> anyhow::Result<()> {
    let folder = Folder::at(handset);
    let charter = folder.charter()?;
    // The charter's file may be older than a handover, and then the newest key is the steward's.
    let named = charter.steward().map(|steward| &steward.key);
    let key = (folder.steward_keys()?.into_iter().max_by_key(|key| Some(&key.enrol().key) == named))
        .context("that handset has no steward's key: name the folder of the steward's own")?;
    let bytes = fs::read(&package).reading(&package, "name the package that scripts/package made")?;
    save(&out, &release::sign(&bytes, &key, &charter)?, "an upgrade file", release::is_release)?;
    output::report(&format!("signed; members install {} under More, Upgrade\n", out.display()));
    Ok(())
}
