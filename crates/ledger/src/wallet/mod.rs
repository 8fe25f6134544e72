//! The rules that a member's device keeps: what it may sign, and what it may show as paid.
//!
//! A [`Payer`] holds the member's signing key and the account. [`Takings`] hold the certificates that pay the member.
//! Their state is private, and changes only on a verified paper or at the member's wish. They say what they need
//! ([`Payer::verdict`], [`Payer::poll_need`], [`Payer::deliveries`]), and the caller decides when to ask for it, whom, and
//! how often. `docs/safety.md` lists the invariants.

mod checks;
pub mod crossing;
mod deliveries;
mod epoch;
mod history;
mod leases;
pub mod native;
mod payer;
mod payments;
mod proposer;
mod purchase;
mod receipts;
pub mod restoring;
mod sales;
pub mod standing;
mod subsets;
mod takings;
mod title;

use harrow_base::RequestId;

pub use self::checks::{Doubt, Finding, Views};
pub use self::deliveries::{Deliveries, Delivery, Receipted};
pub use self::epoch::{Binding, Epoch};
pub use self::history::HistoryReader;
pub use self::leases::Leases;
pub use self::payer::{
    Account, CaughtUp, DeviceState, Inquiry, Need, Payer, Settled, TakingsBounds, Verdict, open_account,
};
pub use self::payments::{Keyed, Payments, Stage};
pub use self::proposer::{Proposer, Step};
pub use self::purchase::{Novelty, Outcome, Purchase};
pub use self::receipts::Counted;
pub use self::sales::{Origin, SaleOpening, Tender};
pub use self::subsets::Subsets;
pub use self::takings::{Arrival, FLOORS, Held, Labels, NewTaking, Taking, Takings, Tick};
pub use self::title::{Passed, Title};
use crate::Context;
use crate::rules::Seq;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    Signed { request: RequestId, seq: Seq },
    Received(Taking),
    Shown { request: RequestId, outcome: Outcome },
}
