use std::path::{Path, PathBuf};

use anyhow::Result;
use harrow_cluster::process;
use harrow_daemon::FileError;
use harrow_demo::{Demo, Options};

/// Start a small valley of real processes, and print the address at which to watch it and join in
#[derive(clap::Args)]
pub struct Args {
    /// How many times faster than life
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    speed: f64,
    /// Have nobody pay or text but you
    #[arg(long)]
    quiet: bool,
    /// Bring one more member to the market
    #[arg(long, value_name = "NAME")]
    visitor: Vec<String>,
    /// Bring a pocket handset too, running this program on an emulated board. `scripts/pocket` builds and passes it
    #[arg(long, value_name = "FIRMWARE")]
    pocket: Option<PathBuf>,
    /// Serve no page: have a newcomer join, pay, write and lose power on the pocket handset, and fail if anything is amiss
    #[arg(long, requires = "pocket")]
    check: bool,
    /// Keep pictures of the check's screens in this folder
    #[arg(long, value_name = "FOLDER", requires = "check")]
    pictures: Option<PathBuf>,
    /// Serve its page on this port of 127.0.0.1 [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// Make the nodes' folders under this one. They are removed at the end
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    folder: PathBuf,
}

fn for_shell(path: &Path) -> Result<String> {
    Ok(shlex::try_quote(&path.to_string_lossy())?.into())
}

pub fn run(args: Args) -> Result<()> {
    let scratch = tempfile::Builder::new().prefix("harrow").tempdir_in(&args.folder).writing(&args.folder)?;
    let options = Options {
        speed: args.speed,
        is_quiet: args.quiet,
        visitors: args.visitor,
        pocket: args.pocket,
        port: args.port.unwrap_or(0),
    };
    process::runtime()?.block_on(async {
        let interrupted = harrow_daemon::interruption()?;
        let demo = Demo::start(options, scratch.path()).await?;
        if args.check {
            return tokio::select! {
                () = interrupted => Err(anyhow::anyhow!("the check was interrupted")),
                checked = demo.check_pocket(args.pictures) => checked,
            };
        }
        println!("A valley is running, each relay and handset as a process of its own, over simulated LoRa.");
        println!("Open this address in a browser. Ctrl-C ends it all.\n\n    {}\n", demo.link());
        println!(
            "Or in another terminal:\n\n    export HARROW_HANDSET={}",
            for_shell(demo.shopper().path())?
        );
        println!("    {} pay Bruno 3.20 --wait", for_shell(&std::env::current_exe()?)?);
        tokio::select! {
            biased;
            () = interrupted => Ok(()),
            failed = demo.run() => failed,
        }
    })
}
