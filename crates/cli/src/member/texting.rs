use std::collections::BTreeSet;

use anyhow::Result;
use harrow_daemon::Visit;
use harrow_daemon::api::forms::{Incoming, NewText, Outgoing};
use harrow_daemon::api::names::Named;
use harrow_daemon::api::recent::Recent;
use harrow_daemon::api::steward::forms::Notice;
use harrow_daemon::api::texts::{Move, Moved};
use harrow_node::TextFolder;

use super::handset::{Handset, Request, with_query};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write to a member
    Text {
        /// The member's name
        recipient: String,
        /// Up to 1,000 bytes, in quotation marks
        body: String,
        #[command(flatten)]
        request: Request,
    },
    /// List the texts that have arrived
    Inbox(Listing),
    /// List the texts that were written here, and how far each has got
    Sent(Listing),
    /// Send a text that is held, and those behind it. On a handset that was replaced, this takes the account back
    ConfirmText {
        /// As `harrow sent` shows it
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
    /// Move the texts to and from a member into the archive
    Archive {
        /// The member's name
        with: String,
        /// Bring them back instead
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Delete the texts to and from a member, on this handset. Any that are not yet delivered are kept
    DeleteTexts {
        /// The member's name
        with: String,
        #[command(flatten)]
        listing: Listing,
    },
    /// List every member's name
    Directory {
        /// Only those lately paid, texted or sold to, the latest first
        #[arg(long)]
        recent: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Ask a relay for any changes to the directory that this handset has missed
    Refresh(Handset),
    /// List the steward's notices
    Notices(Handset),
}

#[derive(clap::Args)]
pub struct Listing {
    /// The archived texts, instead of the current ones
    #[arg(long)]
    archived: bool,
    #[command(flatten)]
    handset: Handset,
}

impl Listing {
    fn path(&self, list: &str) -> String {
        format!("/v1/{list}?archived={}", self.archived)
    }

    async fn move_conversation(&self, with: &str, to: TextFolder) -> Result<()> {
        let work = async |visit: &Visit| {
            let Named { member: with } =
                visit.get(&with_query("/v1/member", [("name", Some(with.to_owned()))])).await?;
            let received: Vec<Incoming> = visit.get(&self.path("inbox")).await?;
            let sent: Vec<Outgoing> = visit.get(&self.path("texts")).await?;
            let received: BTreeSet<_> =
                received.iter().filter(|it| it.text.sender == with).map(|it| it.number).collect();
            let sent: BTreeSet<_> =
                sent.iter().filter(|it| it.text.recipient == with).map(|it| it.id).collect();
            visit.post("/v1/texts/move", &Move { to, received, sent }).await
        };
        let done = match to {
            TextFolder::Current => "brought back",
            TextFolder::Archived => "archived",
            TextFolder::Deleted => "deleted",
        };
        self.handset.report(
            &self.handset.visit(work).await?,
            |Moved { moved, undelivered }| match undelivered {
                0 => format!("texts {done}: {moved}"),
                _ => format!("texts {done}: {moved}; kept until they are delivered: {undelivered}"),
            },
        )
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Text { recipient, body, request } => {
            request
                .post(
                    "/v1/texts",
                    &NewText { id: request.id(), sender: None, recipient, body, start: None },
                    outgoing,
                )
                .await
        }
        Command::Inbox(listing) => listing.handset.list(&listing.path("inbox"), incoming).await,
        Command::Sent(listing) => listing.handset.list(&listing.path("texts"), outgoing).await,
        Command::ConfirmText { id, handset } => {
            handset.post(&format!("/v1/texts/{id}/confirm"), &(), outgoing).await
        }
        Command::Archive { with, undo, handset } => {
            let to = if undo { TextFolder::Current } else { TextFolder::Archived };
            Listing { archived: undo, handset }.move_conversation(&with, to).await
        }
        Command::DeleteTexts { with, listing } => listing.move_conversation(&with, TextFolder::Deleted).await,
        Command::Directory { recent: true, handset } => handset.get("/v1/recent", recent).await,
        Command::Directory { recent: false, handset } => handset.list("/v1/directory", String::clone).await,
        Command::Refresh(handset) => handset.post("/v1/directory/refresh", &(), |()| "asked".into()).await,
        Command::Notices(handset) => handset.list("/v1/notices", |it: &Notice| it.body.clone()).await,
    }
}

fn recent(Recent { paid, texted, customers }: &Recent) -> String {
    format!("paid: {}\ntexted: {}\ncustomers: {}", paid.join(", "), texted.join(", "), customers.join(", "))
}

fn outgoing(
    Outgoing { id, text, on_its_way, delivered, overtaken, held, recipient_left, .. }: &Outgoing,
) -> String {
    let confirm = format!(
        "held, since they may have a later text: if it still matters, run `harrow confirm-text {id}`"
    );
    let state = match (delivered, on_its_way) {
        _ if *overtaken => {
            "given up before it was confirmed, since it can no longer arrive in order: write it again if it still matters"
        }
        _ if *recipient_left => "not confirmed, and its recipient has left the exchange",
        _ if *held => &confirm,
        (true, _) => "delivered",
        (false, true) => "on its way",
        (false, false) => "waiting",
    };
    format!("text to {} ({state}): {}", text.recipient, text.body)
}

fn incoming(Incoming { text, stored_s, written_s, unordered, .. }: &Incoming) -> String {
    let doubt = if *unordered { " (may be out of order, or a repeat)" } else { "" };
    let late = written_s
        .map(|it| format!(" (written about {} before it came)", hours(stored_s - it)))
        .unwrap_or_default();
    format!("{} to {}{late}{doubt}: {}", text.sender, text.recipient, text.body)
}

pub(super) fn hours(seconds: f64) -> String {
    format!("{:.1} hours", seconds / 3600.0)
}
