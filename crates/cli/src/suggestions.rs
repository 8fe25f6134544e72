//! Every `harrow …` that an error, a page, a service or a guide suggests must be a command that exists, with
//! options that it has. A suggestion may leave arguments out, and may have a placeholder for a value.

use std::fs;
use std::path::{Path, PathBuf};

use clap::CommandFactory;

use crate::Command;

/// The journal is left out, since it tells of commands as they once were.
const SOURCES: [&str; 5] = ["README.md", "docs", "crates", "deploy", "scripts"];

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// What follows `harrow` between quotation marks, or on a line that is a command.
fn suggestions(line: &str) -> Vec<&str> {
    let quoted = |(open, close)| line.split(open).skip(1).filter_map(move |rest| rest.split(close).next());
    let mut found: Vec<_> = [("`harrow ", '`'), ("“harrow ", '”')].into_iter().flat_map(quoted).collect();
    let typed = line.trim_start().trim_start_matches("sudo ").trim_start_matches("ExecStart=/usr/bin/");
    // Two spaces part a command from the remark beside it.
    found.extend(typed.strip_prefix("harrow ").and_then(|rest| rest.split("  ").next()));
    found
}

fn check(program: &clap::Command, suggestion: &str) -> Result<(), String> {
    let mut command = program;
    for word in suggestion.split_whitespace().map(|word| word.trim_matches(['[', ']'])) {
        let is_placeholder = !word.starts_with(|letter: char| letter.is_ascii_lowercase());
        if let Some(option) = word.strip_prefix("--") {
            let is_it =
                |it: &clap::Arg| it.get_long_and_visible_aliases().is_some_and(|all| all.contains(&option));
            if !command.get_arguments().any(is_it) {
                return Err(format!("{} has no {word}", command.get_name()));
            }
        } else if command.has_subcommands() && is_placeholder {
            break;
        } else if command.has_subcommands() {
            command = command.find_subcommand(word).ok_or(format!("there is no command {word}"))?;
        }
    }
    Ok(())
}

fn program() -> clap::Command {
    let mut program = Command::command();
    program.build();
    program
}

#[test]
fn every_suggested_command_exists() {
    let (root, program) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."), program());
    let (mut count, mut wrong) = (0, Vec::new());
    let files = SOURCES.into_iter().flat_map(|source| files_under(root.join(source)));
    for file in files.filter(|file| !file.ends_with(file!())) {
        let Ok(text) = fs::read_to_string(&file) else { continue };
        for suggestion in text.lines().flat_map(suggestions) {
            count += 1;
            if let Err(why) = check(&program, suggestion) {
                wrong.push(format!("{}: harrow {suggestion}: {why}", file.display()));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(count > 100, "only {count} suggestions were found");
}

#[test]
fn a_wrong_suggestion_is_caught() {
    let found = suggestions("run `harrow refesh`, “harrow keys rely” or `harrow pin --forgot`");
    assert_eq!(found.len(), 3);
    assert!(found.iter().all(|suggestion| check(&program(), suggestion).is_err()));
}
