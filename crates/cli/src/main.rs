//! The one program. Each subcommand has a file of its own, with its `Args` and a `run`.

mod draw;
mod join;
mod plan;
mod sim;
mod wards;

use std::process::ExitCode;

use clap::Parser;

/// Payments and texts for a valley, over LoRa alone.
#[derive(Parser)]
#[command(name = "harrow", version)]
enum Command {
    Join(join::Args),
    Plan(plan::Args),
    Sim(sim::Args),
    Draw(draw::Args),
    Wards(wards::Args),
}

fn main() -> ExitCode {
    let done = match Command::parse() {
        Command::Join(args) => join::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Sim(args) => sim::run(args),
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
