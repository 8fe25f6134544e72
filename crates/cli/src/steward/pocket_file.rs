use std::path::PathBuf;

use anyhow::{Context, ensure};
use harrow_daemon::{Folder, read_charter};
use harrow_pocket::{EXCHANGE_BYTES_MAX, Exchange};
use harrow_radio::Region;

use crate::output;
use crate::saving::save;

/// Make the file that ties a pocket handset to this exchange. It holds no member's key, and serves for any number of them
#[derive(clap::Args)]
pub struct Args {
    /// A handset's folder, such as the founding's blank-handset, whose radio settings they are to have
    folder: PathBuf,
    /// Today's charter, in place of that folder's
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// The file to write, and load into their flash
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn run(Args { folder, charter, out }: Args) -> anyhow::Result<()> {
    let (place, folder) = (folder.display().to_string(), Folder::at(folder));
    let (plan, own) = (folder.settings()?.plan, folder.charter()?);
    let (id, charter) = (own.id, charter.map_or(Ok(own), |path| read_charter(&path))?);
    ensure!(
        charter.id == id,
        "--charter: it is of another exchange than {place}: get this one's from its steward"
    );
    ensure!(
        plan.region != Region::Simulated,
        "{place}: plan.region is \"simulated\", which sets no limits, and a pocket handset has a real radio: name your region in settings.toml"
    );
    let file =
        Exchange::new(plan, charter.into()).with_context(|| format!("{place}: settings.toml"))?.to_file();
    let (kb, kb_max) = (file.len() / 1000, EXCHANGE_BYTES_MAX / 1000);
    ensure!(
        file.len() <= EXCHANGE_BYTES_MAX,
        "this exchange takes {kb} kB, and a pocket handset has room for {kb_max}"
    );
    save(&out, &file, "a pocket handset's file", Exchange::is_file)?;
    output::report(&format!("{} has {kb} kB; docs/handset.md says how to load it\n", out.display()));
    Ok(())
}
