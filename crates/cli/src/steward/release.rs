use std::fs;
use std::path::PathBuf;

use harrow_daemon::pins::Pins;
use harrow_daemon::{FileError, Folder, read_charter, release, write_charter};

use crate::member::handset::Handset;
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
    /// The steward, if the handset has several members. Their PIN is asked for, unless HARROW_PIN holds it
    #[arg(long)]
    member: Option<String>,
}

pub fn run(Args { package, handset, out, member }: Args) -> anyhow::Result<()> {
    let bytes = fs::read(&package).reading(&package, "name the package that scripts/package made")?;
    if !Pins::load(&Folder::at(&handset))?.is_empty() {
        // The running handset counts wrong PINs, and knows whose opens the desk.
        let mut desk = Handset::at(handset.clone(), false);
        desk.member = member;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(desk.visit(async |visit| visit.download("/v1/succession").await))?;
    }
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
