use std::fs;
use std::path::PathBuf;

use harrow_daemon::{FileError, Folder, read_charter, release, write_charter};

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
    let bytes = fs::read(&package).reading(&package, "name the package that scripts/package made")?;
    save(&out, &release::sign_on(&Folder::at(handset), &bytes)?, "an upgrade file", release::is_release)?;
    output::report(&format!("signed; members install {} under More, Upgrade\n", out.display()));
    Ok(())
}

/// Check, for the installer, that the steward has signed the package that a handset has taken
#[derive(clap::Args)]
pub struct Check {
    /// The handset's folder
    handset: PathBuf,
    /// A copy of its charter that the handset cannot write to
    trusted: PathBuf,
    /// With none, that copy is made if it is missing
    package: Option<PathBuf>,
}

pub fn check(Check { handset, trusted, package }: Check) -> anyhow::Result<()> {
    let folder = Folder::at(handset);
    match package {
        Some(path) => release::check(
            &folder,
            &fs::read(&path).reading(&path, "check its name")?,
            read_charter(&trusted)?,
        ),
        None if trusted.exists() => Ok(()),
        None => write_charter(&trusted, &folder.charter()?),
    }
}
