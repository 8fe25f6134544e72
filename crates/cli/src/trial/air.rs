use std::path::PathBuf;

use harrow_cluster::{Layout, Stretch, diary};
use harrow_scenario::Scenario;

use crate::saving::check_kind;

/// Play the radios and the hills between them, for relays and handsets that run as real processes
#[derive(clap::Args)]
pub struct Args {
    /// The folder of a scenario, or of an exchange as `harrow found` keeps it
    scenario: PathBuf,
    /// The file to note every frame in
    #[arg(long, value_name = "FILE")]
    diary: PathBuf,
    /// When the scenario starts, as `date +%s` counts
    #[arg(long, value_name = "SECONDS")]
    start_at: u64,
    /// How many times faster than life
    #[arg(long, value_name = "N", default_value_t = 1.0)]
    speed: f64,
    /// As for `harrow cluster`
    #[arg(long, value_name = "FROM..UNTIL")]
    real_time: Option<Stretch>,
    /// Node n's radio is at this port plus n, counting the relays first
    #[arg(long)]
    port: u16,
    /// As for `harrow cluster`
    #[arg(long, value_name = "HOSTS", value_delimiter = ',')]
    machines: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    harrow_cluster::process::follow_parent();
    check_kind(&args.diary, "a diary", diary::is_diary)?;
    let layout = Layout {
        has_marks: true,
        start_unix_s: args.start_at,
        speed: args.speed,
        real_time: args.real_time,
        machines: args.machines,
        first_port: args.port,
    };
    harrow_cluster::air::run(
        &Scenario::found(&harrow_founding::read_draft(&args.scenario)?)?,
        &layout,
        &args.diary,
    )
}
