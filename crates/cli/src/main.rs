//! The one program. Each subcommand has a file of its own, with its `Args` and a `run`.

mod help;
mod link_test;
mod member;
mod node;
mod output;
mod saving;
mod status;
mod steward;
#[cfg(all(test, feature = "trials"))]
mod suggestions;
#[cfg(feature = "trials")]
mod trial;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

use crate::member::verify;
use crate::steward::{audit, directory, found, plan, wards};

/// Payments and texts for a valley, over LoRa alone.
#[derive(Parser)]
#[command(name = "harrow", version)]
enum Command {
    #[command(flatten)]
    Member(member::Command),
    Verify(verify::Args),
    #[command(name = "public-keys")]
    Directory(directory::Args),
    Found(found::Args),
    Keys(steward::keys::Args),
    Steward(steward::Args),
    SignRelease(steward::release::Args),
    PocketFile(steward::pocket_file::Args),
    #[command(hide = true)]
    CheckRelease(steward::release::Check),
    /// Run a relay, behind a Semtech packet forwarder
    Relay(node::Args),
    /// Run a handset, behind a KISS modem
    Handset(node::Args),
    /// Print the NetworkManager profile of a handset's Wi-Fi, for the service harrow-wifi
    #[command(hide = true)]
    AccessPoint(node::Args),
    LinkTest(link_test::Args),
    Status(status::Args),
    Audit(audit::Args),
    Plan(plan::Args),
    Wards(wards::Args),
    #[cfg(feature = "trials")]
    #[command(flatten)]
    Trial(trial::Command),
}

fn main() -> ExitCode {
    let arguments = help::grouped(Command::command())
        .try_get_matches()
        .unwrap_or_else(|error| help::with_tip(error).exit());
    let done = match Command::from_arg_matches(&arguments).unwrap_or_else(|error| error.exit()) {
        Command::Member(command) => member::run(command),
        Command::Found(args) => found::run(args),
        Command::Keys(args) => steward::keys::run(args),
        Command::Steward(args) => steward::run(args),
        Command::SignRelease(args) => steward::release::run(args),
        Command::PocketFile(args) => steward::pocket_file::run(args),
        Command::CheckRelease(args) => steward::release::check(args),
        Command::Verify(args) => verify::run(args),
        Command::Directory(args) => directory::run(args),
        Command::Relay(args) => node::relay(args),
        Command::Handset(args) => node::handset(args),
        Command::AccessPoint(args) => node::access_point(args),
        Command::LinkTest(args) => link_test::run(args),
        Command::Status(args) => status::run(args),
        Command::Audit(args) => audit::run(args),
        Command::Plan(args) => plan::run(args),
        Command::Wards(args) => wards::run(args),
        #[cfg(feature = "trials")]
        Command::Trial(command) => trial::run(command),
    };
    match done {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::warn(&format!("{error:#}"));
            if error.is::<member::Unpaid>() {
                return ExitCode::from(member::Unpaid::STATUS);
            }
            #[cfg(feature = "trials")]
            if error.is::<trial::Unsettled>() {
                return ExitCode::from(trial::Unsettled::STATUS);
            }
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    fn unexplained(command: &clap::Command) -> Vec<String> {
        let bare = command.get_arguments().filter(|it| !it.is_hide_set() && it.get_help().is_none());
        let own = bare.map(|it| it.get_id().to_string());
        let below = command.get_subcommands().filter(|it| !it.is_hide_set()).flat_map(unexplained);
        own.chain(below).map(|it| format!("{} {it}", command.get_name())).collect()
    }

    #[test]
    fn the_help_explains_every_argument() {
        assert_eq!(unexplained(&super::Command::command()), [""; 0]);
    }

    #[test]
    fn nobody_loses_their_wardens_by_naming_none() {
        let parses = |more: &[&str]| {
            super::Command::command()
                .try_get_matches_from([&["harrow", "wardens", "--handset", "h"], more].concat())
                .is_ok()
        };
        assert!(!parses(&[]) && parses(&["--none"]) && parses(&["Ann"]) && !parses(&["Ann", "--none"]));
    }
}
