//! The phones that are a handset's screen.

use std::path::PathBuf;

use anyhow::Result;
use harrow_daemon::api::forms::Code;
use harrow_daemon::api::phones::{Invitation, NewInvitation, Phone};
use maud::{DOCTYPE, Markup, html};

use super::handset::Handset;
use super::selling::{CODE_MARGIN, code};
use crate::saving::save;

const CARD_TITLE: &str = "Your Harrow handset";
const WARNING: &str = "The browser warns that it does not know the handset’s certificate. Whenever it does, view the \
    certificate, and go on only if its SHA-256 fingerprint (the certificate’s, and not the public key’s) is this:";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the codes that pair one phone with a running handset
    Pair {
        /// Write them as a page to print, which stays good for 90 days
        #[arg(long, value_name = "FILE.html")]
        card: Option<PathBuf>,
        /// Let that phone ring up sales at the till, and do nothing else
        #[arg(long)]
        sell_only: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// List the phones that are paired
    Phones(Handset),
    /// Shut a phone out
    Unpair {
        /// As `harrow phones` gives it
        #[arg(value_parser = phone_number)]
        number: u32,
        #[command(flatten)]
        handset: Handset,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Pair { card, sell_only, handset } => {
            let form = NewInvitation { printed: card.is_some(), sell_only };
            let invitation: Invitation =
                handset.visit(async |visit| visit.post("/v1/phones/invitation", &form).await).await?;
            let Some(file) = card else { return handset.print(&invitation, on_screen) };
            let is_card = |old: &[u8]| str::from_utf8(old).is_ok_and(|old| old.contains(CARD_TITLE));
            save(&file, on_paper(&invitation).into_string().as_bytes(), "a pairing card", is_card)?;
            handset.report(&invitation, |_| format!("print {}, and keep it with the handset", file.display()))
        }
        Command::Phones(handset) => {
            let line = |it: &Phone| {
                format!("{}  {}{}", it.number, it.name, if it.sell_only { " (sells only)" } else { "" })
            };
            handset.list("/v1/phones", line).await
        }
        Command::Unpair { number, handset } => {
            let words = |phone: &Phone| format!("{} is unpaired", phone.name);
            handset.post(&format!("/v1/phones/{number}/unpair"), &(), words).await
        }
    }
}

fn on_screen(Invitation { join, pair, valid_s, fingerprint, .. }: &Invitation) -> String {
    let (join, pair, minutes) = (code(join), code(pair), valid_s / 60);
    let check = String::from_iter(fingerprint.iter().map(|it| format!("\n\n{WARNING}\n{}", spaced(it))));
    format!(
        "1. Scan this to join the handset's Wi-Fi.\n{join}\n\n2. Scan this to pair. It works once, within {minutes} minutes.\n{pair}{check}"
    )
}

fn on_paper(Invitation { network, join, pair, valid_s, fingerprint }: &Invitation) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            title { (CARD_TITLE) }
            body style="max-width: 36rem; margin: 2rem auto; font-family: sans-serif" {
                h1 { (CARD_TITLE) }
                p { "Switch it on and wait a minute. Then scan these with your phone’s camera. Keep this card to yourself." }
                h2 { "1. Join its Wi-Fi" }
                (picture(join))
                p { "Network " code { (network.name) } ", password " code { (network.passphrase) } "." }
                p { "If the phone warns that this network has no internet, choose to stay connected, and tick “Don’t ask again” if it offers that. Otherwise Android stops rejoining." }
                h2 { "2. Pair the phone" }
                (picture(pair))
                p { code { (pair.link) } }
                p { "This one works once, within " (valid_s / 86_400) " days. Pair further phones from the first, under More." }
                @if let Some(fingerprint) = fingerprint {
                    h2 { "3. Check that it is yours" }
                    p { (WARNING) }
                    p { code { (spaced(fingerprint)) } }
                }
            }
        }
    }
}

fn spaced(fingerprint: &str) -> String {
    Vec::from_iter(fingerprint.as_bytes().chunks(4).map(String::from_utf8_lossy)).join(" ")
}

fn picture(Code { rows, .. }: &Code) -> Markup {
    let squares = rows.iter().enumerate().flat_map(|(y, row)| {
        row.match_indices('#').map(move |(x, _)| format!("M{} {}h1v1h-1z", x + CODE_MARGIN, y + CODE_MARGIN))
    });
    let side = rows.len() + 2 * CODE_MARGIN;
    html! {
        svg viewBox={ "0 0 " (side) " " (side) } width="220" role="img" aria-label="Code to scan" shape-rendering="crispEdges" {
            path d=(squares.collect::<String>()) {}
        }
    }
}

fn phone_number(typed: &str) -> Result<u32, &'static str> {
    typed.parse().map_err(|_| "give the number that `harrow phones` lists beside it")
}
