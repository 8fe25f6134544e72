//! The steward's commands that change the exchange's size, or who keeps it.

use anyhow::{Result, ensure};
use harrow_daemon::api::steward::closing::Terms;
use harrow_daemon::api::steward::forms::Named;
use harrow_daemon::api::steward::growth::{Leave, Lodger, Relocation, Roof, Room};
use harrow_daemon::api::steward::succession::{Appointment, Offer, Offered, Standing};
use harrow_daemon::money;

use super::wording;
use crate::member::handset::Handset;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Admit a member who will share a handset that is in use
    Join {
        /// The newcomer's name
        name: String,
        /// What `harrow keys apply` printed for them
        application: String,
        /// Any member of the household
        #[arg(long, value_name = "MEMBER")]
        household: String,
        /// How far below zero they may go, like 50.00
        #[arg(long, value_parser = money::parse, allow_negative_numbers = true, default_value = "0")]
        limit: u64,
        #[command(flatten)]
        desk: Handset,
    },
    /// Make room for more members at a spot
    Room {
        /// A village, or a market as in "market (The Green)"
        spot: String,
        /// How many more members
        count: u16,
        #[command(flatten)]
        desk: Handset,
    },
    /// Let a member leave. It stops their payments, and they have left once every ward shows a balance of zero
    Leave {
        /// The member's name
        name: String,
        /// Let them stay, or come back
        #[arg(long)]
        undo: bool,
        #[command(flatten)]
        desk: Handset,
    },
    /// Give a household that has moved house its new home. Its members keep their witnesses
    Relocate {
        /// Any member of the household
        name: String,
        /// The village that they have moved to
        spot: String,
        #[command(flatten)]
        desk: Handset,
    },
    /// On the deputy's handset: agree to close the account of a member who has died or vanished. It prints a slip for the steward
    Consent {
        #[command(flatten)]
        terms: Closing,
        #[command(flatten)]
        desk: Handset,
    },
    /// Close the account of a member who has died or vanished, and give its balance to another
    ///
    /// First run `harrow steward leave`, and read the balance in `harrow steward members`. Then have the deputy run `harrow steward consent`.
    Close {
        #[command(flatten)]
        terms: Closing,
        /// What `harrow steward consent` printed
        #[arg(long)]
        slip: String,
        #[command(flatten)]
        desk: Handset,
    },
    /// Add a relay on a new roof
    AddRelay {
        /// A name for the new relay
        name: String,
        /// What `harrow keys relay` printed for it
        card: String,
        /// How far east it is on the exchange's map
        #[arg(long, allow_negative_numbers = true)]
        x_km: f64,
        /// And how far north
        #[arg(long, allow_negative_numbers = true)]
        y_km: f64,
        #[command(flatten)]
        desk: Handset,
    },
    /// Hand the stewardship to a new key. Only that key can hand it back
    HandOver {
        /// The successor's name, as a check
        name: String,
        /// What `harrow keys steward` printed for them
        slip: String,
        #[command(flatten)]
        desk: Handset,
    },
    /// Name a deputy, who can take the stewardship over at any time without your key
    Deputy {
        /// The deputy's name, as a check
        name: String,
        /// What `harrow keys steward` printed for them
        slip: String,
        #[command(flatten)]
        desk: Handset,
    },
    /// Dismiss the deputy
    DismissDeputy(Handset),
    /// On the deputy's handset: become the steward. The present steward's key then signs nothing more
    TakeOver(Handset),
}

#[derive(clap::Args)]
pub struct Closing {
    /// The member whose account it is
    name: String,
    /// Their whole balance, like 12.50
    #[arg(value_parser = money::parse, allow_negative_numbers = true)]
    amount: u64,
    /// Who gets it: a relative, say, or the exchange's fund
    #[arg(long, value_name = "MEMBER")]
    heir: String,
}

impl From<Closing> for Terms {
    fn from(Closing { name, amount, heir }: Closing) -> Self {
        Self { member: name, heir, amount }
    }
}

pub async fn work(command: Command) -> Result<()> {
    match command {
        Command::Join { name, application, household, limit, desk } => {
            desk.post("/v1/steward/join", &Lodger { name, household, limit, application }, wording::entry)
                .await
        }
        Command::Room { spot, count, desk } => {
            desk.post("/v1/steward/room", &Room { home: spot, count }, wording::entry).await
        }
        Command::Leave { name, undo, desk } => {
            desk.post("/v1/steward/leave", &Leave { member: name, leaving: !undo }, wording::entry).await
        }
        Command::Relocate { name, spot, desk } => {
            desk.post("/v1/steward/relocate", &Relocation { member: name, home: spot }, wording::entry).await
        }
        Command::Consent { terms, desk } => {
            desk.post("/v1/succession/consent", &Terms::from(terms), |it: &Offered| it.slip.clone()).await
        }
        Command::Close { terms, slip, desk } => close(terms.into(), Offer { slip }, &desk).await,
        Command::AddRelay { name, card, x_km, y_km, desk } => {
            desk.post("/v1/steward/add-relay", &Roof { name, x_km, y_km, card }, wording::entry).await
        }
        Command::HandOver { name, slip, desk } => appoint("/v1/steward/hand-over", &name, slip, &desk).await,
        Command::Deputy { name, slip, desk } => appoint("/v1/steward/deputy", &name, slip, &desk).await,
        Command::DismissDeputy(desk) => {
            desk.post("/v1/steward/deputy", &Appointment { slip: None }, wording::entry).await
        }
        Command::TakeOver(desk) => {
            let words = |standing: &Standing| {
                match standing.steward {
                true => "you are the steward".into(),
                false => "the wards are being asked, which can take half an hour: keep the handset on until `harrow steward log` works".into(),
            }
            };
            desk.post("/v1/succession/take-over", &(), words).await
        }
    }
}

async fn close(meant: Terms, offer: Offer, desk: &Handset) -> Result<()> {
    let close = async |visit: &harrow_daemon::Visit| {
        let signed: Terms = visit.post("/v1/steward/closure", &offer).await?;
        let Terms { member, heir, amount } = &signed;
        ensure!(
            signed == meant,
            "that slip gives {} of {member:?} to {heir:?}: get another from the deputy",
            money::show(*amount)
        );
        Ok(visit.post("/v1/steward/close", &offer).await?)
    };
    desk.report(&desk.visit(close).await?, wording::entry)
}

async fn appoint(path: &str, name: &str, slip: String, desk: &Handset) -> Result<()> {
    let offer = Offer { slip };
    let appoint = async |visit: &harrow_daemon::Visit| {
        let Named { member } = visit.post("/v1/steward/successor", &offer).await?;
        ensure!(member == name, "that slip is from the handset of {member:?}: get one from {name:?}");
        Ok(visit.post(path, &offer).await?)
    };
    desk.report(&desk.visit(appoint).await?, wording::entry)
}
