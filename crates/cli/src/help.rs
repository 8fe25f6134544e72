//! `harrow --help`, with the commands in groups. Clap itself lists them under one heading.

use std::fmt::Write;

use clap::Command;
use clap::builder::StyledStr;
use clap::error::{ContextKind, ContextValue, ErrorKind};

/// A command that is not named here comes last, under "Other". One that this build lacks is left out.
const GROUPS: [(&str, &str); 11] = [
    ("Paying", "pay confirm release payments takings balance account statement witnesses"),
    ("Wages, rent and bills", "pay-sheet standing-order bill bills"),
    ("Texts", "text confirm-text inbox sent archive delete-texts directory refresh notices"),
    ("Offers and groups", "offer want offers village withdraw group groups"),
    ("Urgent calls", "wardens call calls close-call"),
    ("Keeping a stall", "sell code cancel-sale till end-day refund receipt verify"),
    ("Your handset", "open pair phones unpair pin backup recover borrow hand-back shelf pay-again"),
    ("Running a node", "keys relay handset status link-test"),
    ("For the steward", "found plan wards steward audit public-keys sign-release pocket-file"),
    ("Trying it out", "demo"),
    ("Simulating and testing", "draw scale join sim bench swarm cluster air"),
];

pub fn grouped(program: Command) -> Command {
    let (heading, literal) = (*program.get_styles().get_header(), *program.get_styles().get_literal());
    let mut left: Vec<_> = program.get_subcommands().filter(|command| !command.is_hide_set()).collect();
    let width = left.iter().map(|command| command.get_name().len()).max().unwrap_or_default();
    let mut groups = Vec::new();
    for (title, names) in GROUPS {
        let take = |name| left.iter().position(|it| it.get_name() == name).map(|place| left.remove(place));
        groups.push((title, names.split(' ').filter_map(take).collect()));
    }
    groups.push(("Other", left));

    let mut list = StyledStr::new();
    for (title, commands) in groups.into_iter().filter(|(_, commands)| !commands.is_empty()) {
        let _ = writeln!(list, "{heading}{title}:{heading:#}");
        for command in commands {
            let about = command.get_about().map(ToString::to_string).unwrap_or_default();
            let summary = about.split(". ").next().unwrap_or_default();
            let _ = writeln!(list, "  {literal}{:width$}{literal:#}  {summary}", command.get_name());
        }
        let _ = writeln!(list);
    }
    let _ = write!(
        list,
        "`harrow help COMMAND` says more of each, and `harrow --version` which version this is."
    );
    program.help_template("{about}\n\n{usage-heading} {usage}{after-help}").after_help(list)
}

/// Adds the likely cure to the two mistakes that the parser can describe and not explain.
pub fn with_tip(mut error: clap::Error) -> clap::Error {
    let culprit = error.get(ContextKind::InvalidArg).map(ToString::to_string).unwrap_or_default();
    let tip = match error.kind() {
        ErrorKind::UnknownArgument if !culprit.starts_with('-') => {
            "if a name or a text has spaces, put it in quotation marks, as in \"Ann Lee\""
        }
        ErrorKind::MissingRequiredArgument if culprit.contains("--handset") => {
            "an installed handset's folder is /var/lib/harrow. Set HARROW_HANDSET to name it once for all commands"
        }
        _ => return error,
    };
    error.insert(ContextKind::Suggested, ContextValue::StyledStrs(vec![tip.into()]));
    error
}
