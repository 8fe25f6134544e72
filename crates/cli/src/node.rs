use std::path::PathBuf;

use harrow_daemon::Folder;

#[derive(clap::Args)]
pub struct Args {
    /// The node's folder, with its settings.toml and keys.toml
    folder: PathBuf,
}

/// A node logs its changes of state to standard error, whose keeper adds the time.
fn begin() {
    #[cfg(feature = "trials")]
    harrow_cluster::process::follow_parent();
    tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .log_internal_errors(false)
        .without_time()
        .with_target(false)
        .init();
}

pub fn relay(args: Args) -> anyhow::Result<()> {
    begin();
    harrow_daemon::run_relay(&Folder::at(args.folder))
}

pub fn handset(args: Args) -> anyhow::Result<()> {
    begin();
    harrow_daemon::run_handset(&Folder::at(args.folder))
}

pub fn access_point(args: Args) -> anyhow::Result<()> {
    print!("{}", harrow_daemon::wifi::profile(&Folder::at(args.folder))?);
    Ok(())
}
