use std::fs;
use std::path::PathBuf;

use harrow_daemon::{FileError, Folder, read_charter, release, write_charter};

use crate::member::handset::Handset;
use crate::output;
use crate::saving::save;

/// Sign a handset's package, so that members can install it from their phones
///
/// It will run with every right on their handsets, so sign only a package that you built, or trust as much.
/// The relays of the first ward countersign it over the radio, so the handset must be running.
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
    let (hash, (key, charter)) = (release::hash(&bytes)?, release::key_in(&Folder::at(&handset))?);
    let mut desk = Handset::at(handset, false);
    desk.member = member;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (countersignatures, missing) = runtime.block_on(desk.visit(async |visit| {
        output::report("asking the relays to countersign, which takes some minutes if one is off\n");
        release::countersign(visit, hash).await
    }))?;
    let file = release::sign(&bytes, &countersignatures, &key, &charter);
    save(&out, &file, "an upgrade file", release::is_release)?;
    if !missing.is_empty() {
        output::report(&format!(
            "{} did not countersign; if a handset refuses the file, sign it again once all seven answer\n",
            missing.join(" and ")
        ));
    }
    output::report(&format!("signed; members install {} under More, Upgrade\n", out.display()));
    Ok(())
}

/// Check, for the installer, that the steward and the relays have signed the package that a handset has taken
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
        Some(path) => {
            let package = fs::read(&path).reading(&path, "check its name")?;
            let later = release::check(&folder, &package, read_charter(&trusted)?)?;
            later.map_or(Ok(()), |charter| write_charter(&trusted, &charter))
        }
        None if trusted.exists() => Ok(()),
        None => write_charter(&trusted, &folder.charter()?),
    }
}
