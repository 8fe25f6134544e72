//! Offers and wants, groups and urgent calls.

use anyhow::{Context, Result, ensure};
use harrow_daemon::api::bulletin::{Line, Lines, NewOffer, NewTalk};
use harrow_daemon::api::calls::{Call, Calls, NewCall, Wardens, Which};
use harrow_daemon::api::groups::{Conversation, GroupText, NewGroupText};

use super::handset::{Handset, Request, lines, with_query};

const NO_RESCUE: &str = "This is no rescue service: a call may come late, or to nobody who is awake.";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Offer something to the exchange, in one line. The same words again renew it
    Offer(Posting),
    /// Ask the exchange for something, in one line
    Want(Posting),
    /// List the offers and wants that this handset has heard
    Offers {
        /// Only those with these words, in the line or in its author's name or village
        find: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Say a line to your village, or with none, list what has been said. Nobody confirms that they have heard it
    Village {
        /// Up to 100 bytes, in quotation marks
        body: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Take down an offer, a want or a line to the village
    Withdraw {
        /// As `harrow offers` or `harrow village` shows it
        id: u64,
        /// Another member's, as the steward
        #[arg(long)]
        as_steward: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Send a text to each member of a group
    Group {
        /// The group's name
        name: String,
        /// The text, in quotation marks
        body: String,
        /// Each of the other members, to begin a group [default: those of your only group with this name]
        #[arg(long, value_name = "MEMBER")]
        with: Vec<String>,
        #[command(flatten)]
        request: Request,
    },
    /// List your groups, with their texts
    Groups(Handset),
    /// Choose up to four members who get your urgent calls. Ask them first
    Wardens {
        /// They replace those whom you had. `harrow calls` lists those
        #[arg(required_unless_present = "none")]
        names: Vec<String>,
        /// Have no wardens
        #[arg(long, conflicts_with = "names")]
        none: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Call your wardens, ahead of all texts and until one answers. It is no rescue service
    Call {
        /// Where you are, and what is wrong
        body: String,
        #[command(flatten)]
        request: Request,
    },
    /// List your wardens, and the urgent calls that you have made and received
    Calls(Handset),
    /// Tell a caller that you have seen their call or, with your own name, stop repeating yours
    CloseCall {
        /// The member who made it
        caller: String,
        /// As `harrow calls` shows it
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
}

#[derive(clap::Args)]
pub struct Posting {
    /// Up to 100 bytes, in quotation marks
    body: String,
    /// For how long it is shown, up to 60 [default: 30]
    #[arg(long)]
    days: Option<u8>,
    #[command(flatten)]
    handset: Handset,
}

impl Posting {
    async fn post(self, want: bool) -> Result<()> {
        let form = NewOffer { author: None, want, body: self.body, days: self.days };
        self.handset.post("/v1/offers", &form, offer).await
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Offer(posting) => posting.post(false).await,
        Command::Want(posting) => posting.post(true).await,
        Command::Offers { find, handset } => {
            handset.get(&with_query("/v1/offers", [("find", find)]), |all| dated(all, offer)).await
        }
        Command::Village { body: None, handset } => handset.get("/v1/village", |all| dated(all, talk)).await,
        Command::Village { body: Some(body), handset } => {
            handset.post("/v1/village", &NewTalk { author: None, body }, talk).await
        }
        Command::Withdraw { id, as_steward, handset } => {
            let path = if as_steward {
                format!("/v1/steward/lines/{id}/remove")
            } else {
                format!("/v1/lines/{id}/withdraw")
            };
            handset
                .post(&path, &(), |()| {
                    "it is down here, and goes from other handsets as they hear of that".into()
                })
                .await
        }
        Command::Group { name, body, with, request } => {
            let members = if with.is_empty() { members_of(&name, &request.handset).await? } else { with };
            let (id, start) = (request.id(), request.start().await?);
            let form = NewGroupText { id, sender: None, name, members, body, start };
            request
                .post("/v1/groups", &form, |_: &u64| {
                    "a text to each is on its way: `harrow groups` shows who has it".into()
                })
                .await
        }
        Command::Groups(handset) => handset.get("/v1/groups", |all: &Vec<_>| groups(all)).await,
        Command::Wardens { names, handset, .. } => {
            handset.post("/v1/calls/wardens", &Wardens { member: None, wardens: names }, calls).await
        }
        Command::Call { body, request } => {
            request.post("/v1/calls", &NewCall { id: request.id(), member: None, body }, calls).await
        }
        Command::Calls(handset) => handset.get("/v1/calls", calls).await,
        Command::CloseCall { caller, id, handset } => {
            handset.post("/v1/calls/close", &Which { member: None, caller, id }, calls).await
        }
    }
}

async fn members_of(name: &str, handset: &Handset) -> Result<Vec<String>> {
    let mut all: Vec<Conversation> =
        handset.visit(async |visit| visit.get("/v1/groups?last=0").await).await?;
    all.retain(|it| it.name == name);
    ensure!(all.len() < 2, "several groups are called {name:?}: name each member with --with");
    Ok(all
        .pop()
        .with_context(|| format!("no group is called {name:?}: name each member with --with"))?
        .members)
}

fn dated(all: &Lines, words: fn(&Line) -> String) -> String {
    if all.dated {
        lines(&all.lines, words)
    } else {
        "no relay has given the date yet: try again in a few minutes".into()
    }
}

fn offer(Line { id, author, village, want, body, .. }: &Line) -> String {
    format!("{id:>16}  {author}, of {village}, {}: {body}", if *want { "wants" } else { "offers" })
}

fn talk(Line { id, author, body, .. }: &Line) -> String {
    format!("{id:>16}  {author}: {body}")
}

fn groups(all: &[Conversation]) -> String {
    let text = |GroupText { sender, body, copies, .. }: &GroupText| {
        let lacking =
            Vec::from_iter(copies.iter().filter(|it| !it.delivered).map(|it| &*it.text.recipient)).join(", ");
        let progress = match (copies.is_empty(), lacking.is_empty()) {
            (true, _) => String::new(),
            (false, true) => " (delivered)".into(),
            (false, false) => format!(" (not delivered to {lacking})"),
        };
        format!("  {sender}{progress}: {body}")
    };
    let group = |it: &Conversation| {
        Vec::from_iter(
            [format!("{}, with {}", it.name, it.members.join(", "))]
                .into_iter()
                .chain(it.texts.iter().map(text)),
        )
    };
    lines(&Vec::from_iter(all.iter().flat_map(group)), String::clone)
}

fn calls(Calls { wardens, left_today, made, received }: &Calls) -> String {
    let own = |Call { id, body, open, calling, stored, answered, .. }: &Call| {
        let stages = [
            ("answered by", answered),
            ("stored, not answered, by", stored),
            ("not known to have reached", calling),
        ];
        let told = stages
            .iter()
            .filter(|it| !it.1.is_empty())
            .map(|(stage, all)| format!("{stage} {}", all.join(", ")));
        format!(
            "{id:>16}  {}; {}: {body}",
            if *open { "calling" } else { "ended" },
            Vec::from_iter(told).join("; ")
        )
    };
    let theirs = |Call { id, caller, body, open, .. }: &Call| {
        format!(
            "{id:>16}  {} from {caller}: {body}",
            if *open { "URGENT, not answered," } else { "answered," }
        )
    };
    let wardens = lines(&Vec::from_iter((!wardens.is_empty()).then(|| wardens.join(", "))), String::clone);
    let (made, received) = (lines(made, own), lines(received, theirs));
    format!(
        "wardens: {wardens}\nmade, with {left_today} left today:\n{made}\nreceived:\n{received}\n{NO_RESCUE}"
    )
}
