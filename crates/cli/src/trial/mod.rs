//! Trying Harrow out: making scenarios, and playing them on virtual time or with real processes.

pub mod air;
pub mod bench;
pub mod cluster;
pub mod demo;
pub mod draw;
pub mod join;
pub mod scale;
pub mod sim;
mod summary;
pub mod swarm;

pub use self::summary::Unsettled;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Air(air::Args),
    Cluster(cluster::Args),
    Join(join::Args),
    Sim(sim::Args),
    Swarm(swarm::Args),
    Bench(bench::Args),
    Scale(scale::Args),
    Draw(draw::Args),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(args) => demo::run(args),
        Command::Air(args) => air::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Join(args) => join::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Swarm(args) => swarm::run(args),
        Command::Bench(args) => bench::run(args),
        Command::Scale(args) => scale::run(args),
        Command::Draw(args) => draw::run(args),
    }
}
