use anyhow::Result;
use harrow_daemon::api::forms::{Incoming, NewText, Outgoing};
use harrow_daemon::api::steward::forms::Notice;

use super::handset::{Handset, Request};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write to a member
    Text {
        recipient: String,
        body: String,
        #[command(flatten)]
        request: Request,
    },
    /// List the texts that have arrived
    Inbox(Handset),
    /// List the texts that were written here, and how far each has got
    Sent(Handset),
    /// List every member's name
    Directory(Handset),
    /// Ask a relay for any changes to the directory that this handset has missed
    Refresh(Handset),
    /// List the steward's notices
    Notices(Handset),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Text { recipient, body, request: Request { id, handset } } => {
            handset.post("/v1/texts", &NewText { id, sender: None, recipient, body }, outgoing).await
        }
        Command::Inbox(handset) => handset.list("/v1/inbox", incoming).await,
        Command::Sent(handset) => handset.list("/v1/texts", outgoing).await,
        Command::Directory(handset) => handset.list("/v1/directory", String::clone).await,
        Command::Refresh(handset) => handset.post("/v1/directory/refresh", &(), |()| "asked".into()).await,
        Command::Notices(handset) => handset.list("/v1/notices", |it: &Notice| it.body.clone()).await,
    }
}

fn outgoing(Outgoing { text, on_its_way, delivered, .. }: &Outgoing) -> String {
    let state = match (delivered, on_its_way) {
        (true, _) => "delivered",
        (false, true) => "on its way",
        (false, false) => "waiting",
    };
    format!("text to {} ({state}): {}", text.recipient, text.body)
}

fn incoming(Incoming { text, .. }: &Incoming) -> String {
    format!("{} to {}: {}", text.sender, text.recipient, text.body)
}
