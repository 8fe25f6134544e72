//! The one program. Each subcommand has a file of its own, with its `Args` and a `run`.

mod member;
mod node;
mod steward;
mod trial;

use std::process::ExitCode;

use clap::Parser;

use crate::member::verify;
use crate::steward::{audit, directory, plan, wards};
use crate::trial::{air, bench, cluster, demo, draw, join, scale, sim, swarm};

/// Payments and texts for a valley, over LoRa alone.
#[derive(Parser)]
#[command(name = "harrow", version)]
enum Command {
    Demo(demo::Args),
    #[command(flatten)]
    Member(member::Command),
    Verify(verify::Args),
    #[command(name = "public-keys")]
    Directory(directory::Args),
    Keys(steward::keys::Args),
    Steward(steward::Args),
    /// Run a relay, behind a Semtech packet forwarder
    Relay(node::Args),
    /// Run a handset, behind a KISS modem
    Handset(node::Args),
    Audit(audit::Args),
    Air(air::Args),
    Cluster(cluster::Args),
    Join(join::Args),
    Plan(plan::Args),
    Sim(sim::Args),
    Swarm(swarm::Args),
    Bench(bench::Args),
    Scale(scale::Args),
    Draw(draw::Args),
    Wards(wards::Args),
}

fn main() -> ExitCode {
    let done = match Command::parse() {
        Command::Demo(args) => demo::run(args),
        Command::Member(command) => member::run(command),
        Command::Keys(args) => steward::keys::run(args),
        Command::Steward(args) => steward::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Directory(args) => directory::run(args),
        Command::Relay(args) => node::relay(args),
        Command::Handset(args) => node::handset(args),
        Command::Audit(args) => audit::run(args),
        Command::Air(args) => air::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Join(args) => join::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Swarm(args) => swarm::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Scale(args) => scale::run(args),
        Command::Draw(args) => draw::run(args),
        Command::Wards(args) => wards::run(args),
    };
    match done {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("harrow: {error:#}");
            ExitCode::FAILURE
        }
    }
}
