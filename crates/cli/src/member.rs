//! What a member does from the command line, through the API of a running handset.

use std::path::PathBuf;

use anyhow::{Context, Result};
use harrow_daemon::api::forms::{Balance, Incoming, NewPayment, NewText, Outgoing, Payment, State, Taking};
use harrow_daemon::{Client, Folder};
use serde::Serialize;

use crate::money;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write to a member
    Text {
        recipient: String,
        body: String,
        #[command(flatten)]
        request: Request,
    },
    /// Pay a member
    Pay {
        payee: String,
        /// Like 12.50
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: u64,
        /// Kept with the payment on this handset
        #[arg(long, default_value = "")]
        note: String,
        /// Wait until it is completed, refused or released
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        request: Request,
    },
    /// Ask to cancel a pending payment. It may be too late
    Release {
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
    /// List the texts that have arrived
    Inbox(Handset),
    /// List the payments made on this handset
    Payments(Handset),
    /// List the payments that this handset holds certificates for
    Takings(Handset),
    /// Show the household's balances
    Balance(Handset),
}

#[derive(clap::Args)]
pub struct Handset {
    /// The folder of a running handset
    #[arg(long, value_name = "FOLDER", env = "HARROW_HANDSET")]
    handset: PathBuf,
    /// Print the API's own answer
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct Request {
    /// Who does it, if the handset has several members
    #[arg(long, value_name = "MEMBER")]
    from: Option<String>,
    /// The request's number. Asking twice under one number does it once
    #[arg(long, default_value_t = Client::fresh_id(), hide_default_value = true)]
    id: u64,
    #[command(flatten)]
    handset: Handset,
}

impl Handset {
    fn client(&self) -> Client {
        Client(Folder::at(&self.handset))
    }

    fn print<T: Serialize>(&self, answer: &T, words: impl Fn(&T) -> String) -> Result<()> {
        println!("{}", if self.json { serde_json::to_string_pretty(answer)? } else { words(answer) });
        Ok(())
    }

    async fn list<T: Serialize + serde::de::DeserializeOwned>(
        &self,
        path: &str,
        words: fn(&T) -> String,
    ) -> Result<()> {
        self.print(&self.client().get(path).await?, |list: &Vec<T>| match list.as_slice() {
            [] => "nothing yet".into(),
            list => list.iter().map(words).collect::<Vec<_>>().join("\n"),
        })
    }
}

pub fn run(command: Command) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(ask(command))
}

async fn ask(command: Command) -> Result<()> {
    match command {
        Command::Text { recipient, body, request: Request { from: sender, id, handset } } => {
            handset.print(&handset.client().text(&NewText { id, sender, recipient, body }).await?, outgoing)
        }
        Command::Pay { payee, amount, note, wait, request: Request { from: payer, id, handset } } => {
            let client = handset.client();
            let made = client.pay(&NewPayment { id, payer, payee, amount, note }).await;
            let made = made
                .with_context(|| format!("payment {id} (with --id {id}, a second try cannot pay twice)"))?;
            handset.print(&if wait { outcome(&client, id).await? } else { made }, payment)
        }
        Command::Release { id, handset } => handset.print(&handset.client().release(id).await?, payment),
        Command::Inbox(handset) => handset.list("/v1/inbox", incoming).await,
        Command::Payments(handset) => handset.list("/v1/payments", payment).await,
        Command::Takings(handset) => handset.list("/v1/takings", taking).await,
        Command::Balance(handset) => handset.list("/v1/balances", balance).await,
    }
}

async fn outcome(client: &Client, id: u64) -> Result<Payment> {
    let mut last = 0;
    loop {
        let payment = client.payments().await?.into_iter().find(|payment| payment.id == id);
        match payment.with_context(|| format!("the handset has lost payment {id}: see `harrow balance`"))? {
            Payment { state: State::Pending, .. } => last = client.feed(last, 60).await?.last,
            payment => return Ok(payment),
        }
    }
}

fn outgoing(Outgoing { text, delivered, .. }: &Outgoing) -> String {
    format!("text to {}: {}", text.recipient, if *delivered { "delivered" } else { "on its way" })
}

/// A text is another member's doing, and must not be able to steer the terminal.
fn incoming(Incoming { text, .. }: &Incoming) -> String {
    let body = text.body.replace(char::is_control, " ");
    format!("{} to {}: {body}", text.sender, text.recipient)
}

fn payment(Payment { id, payer, payee, amount, state, .. }: &Payment) -> String {
    let state = match state {
        State::Pending => "pending, not yet paid",
        State::Completed => "completed",
        State::Refused => "refused",
        State::Released => "released",
    };
    format!("payment {id}: {} from {payer} to {payee}: {state}", money::show(*amount))
}

fn taking(Taking { payer, payee, amount, signers, .. }: &Taking) -> String {
    format!("{} from {payer} to {payee}, signed by {}", money::show(*amount), signers.join(", "))
}

pub fn balance(Balance { member, amount, credit_limit }: &Balance) -> String {
    let amount = amount.map_or("not known on this handset".into(), money::show);
    format!("{member}: {amount} (may go down to {})", money::show(-i128::from(*credit_limit)))
}
