//! The shelf: payments, sales and days as other disks had them.

use anyhow::Result;
use harrow_daemon::api::backups::shelves::{Contents, Waiting};
use harrow_daemon::api::forms::TillDay;
use harrow_daemon::money;

use super::handset::Handset;
use super::paying::payment;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List what backups have left on the shelf. `statement --shelf` and `till --shelf` show its lines
    Shelf(Handset),
    /// Make a payment that was waiting on a shelf, unless it was paid
    PayAgain {
        /// The shelf's id, as `harrow shelf` shows it
        shelf: u64,
        /// The payment's id
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Shelf(handset) => {
            let words = |all: &Vec<Contents>| match &all[..] {
                [] => "nothing is on the shelf".into(),
                all => Vec::from_iter(all.iter().map(contents)).join("\n"),
            };
            handset.get("/v1/shelves", words).await
        }
        Command::PayAgain { shelf, id, handset } => {
            handset.post(&format!("/v1/shelves/{shelf}/payments/{id}/again"), &(), payment).await
        }
    }
}

fn contents(Contents { id, payments, takings, days, waiting, .. }: &Contents) -> String {
    let day = |TillDay { id, count, total, refunded, .. }: &TillDay| {
        format!(
            "\n  day {id}: {} from {count} payments, {} refunded",
            money::show(*total),
            money::show(*refunded)
        )
    };
    let waiting_payment = |Waiting { payment: saved, made_again }: &Waiting| {
        let words = match made_again {
            Some(live) => format!("was waiting, and is now {}", payment(live)),
            None => {
                format!("was waiting: {}. To make it: harrow pay-again {id} {}", payment(saved), saved.id)
            }
        };
        format!("\n  {}", words.replace('\n', " "))
    };
    let lines = String::from_iter(days.iter().map(day).chain(waiting.iter().map(waiting_payment)));
    format!("shelf {id}: {payments} payments keyed in, {takings} received{lines}")
}
