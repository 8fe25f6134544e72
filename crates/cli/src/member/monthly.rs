//! Wages, rent and bills.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use harrow_daemon::api::bills::{Bill, Bills};
use harrow_daemon::api::forms::NewSale;
use harrow_daemon::api::pay_sheet::{Line, PaySheet};
use harrow_daemon::api::standing::{NewOrder, Order};
use harrow_daemon::{FileError, Visit, money};

use super::handset::{AGAIN, Handset, Request, lines, with_query};
use super::paying::{payment, state};
use super::selling::sale;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Pay many members from a spreadsheet. Without --accept it only says what it would pay
    PaySheet {
        /// An .xlsx or CSV file with the columns name and amount, and maybe note
        file: PathBuf,
        /// Like "Wages, March 2027". Under one name no line is paid twice
        #[arg(long)]
        name: String,
        /// Pay it
        #[arg(long)]
        accept: bool,
        /// Pay even the lines that seem to have been paid already, by hand or under another name
        #[arg(long)]
        again: bool,
        #[command(flatten)]
        handset: Handset,
    },
    /// Pay a member every month
    #[command(subcommand)]
    StandingOrder(Standing),
    /// Send a bill, which stays until it is paid. `harrow cancel-sale` withdraws it
    Bill {
        /// The member who is to pay it
        customer: String,
        /// Like 12.50
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: u64,
        /// What it is for. The customer sees it
        #[arg(long, default_value = "")]
        note: String,
        #[command(flatten)]
        request: Request,
    },
    /// List the bills that you have yet to pay, and those that you have sent and are not paid
    Bills(Handset),
}

#[derive(clap::Subcommand)]
pub enum Standing {
    /// Set one up, or change the one that has this payee and note
    Set {
        /// The member's name
        payee: String,
        /// Like 12.50
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: u64,
        /// What it is for. The payee sees it
        #[arg(long, default_value = "")]
        note: String,
        /// Of the month, or `any` for a quiet night that the handset picks, as suits dues [default: as it was, or any]
        #[arg(long)]
        day: Option<String>,
        /// Like 2027-03 [default: this month, or the next if the day has passed]
        #[arg(long, value_name = "MONTH")]
        first_month: Option<String>,
        /// Like 2027-12, or `none` to go on until it is stopped [default: as it was, or none]
        #[arg(long, value_name = "MONTH")]
        last_month: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// List them, with each month's payment
    List(Handset),
    /// Say that one which a restore has paused is still wanted
    Keep {
        /// As `harrow standing-order list` shows it
        id: u64,
        /// Today's, like 2027-03-01, if the order waits because the handset's clock and the relays disagree
        #[arg(long)]
        date: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Pay no more months
    Stop {
        /// As `harrow standing-order list` shows it
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::PaySheet { file, name, accept, again, handset } => {
            let bytes = std::fs::read(&file).reading(&file, "check its name")?;
            let path = with_query(
                "/v1/pay-sheet",
                [
                    ("name", Some(name)),
                    ("accept", Some(accept.to_string())),
                    ("again", Some(again.to_string())),
                ],
            );
            let upload = async |visit: &Visit| visit.upload(&path, bytes).await;
            let sheet: PaySheet =
                if accept { handset.change(AGAIN, upload).await } else { handset.visit(upload).await }?;
            handset.report(&sheet, |it| pay_sheet(it, accept))?;
            ensure!(sheet.faults.is_empty(), "nobody can be paid until that is mended");
            Ok(())
        }
        Command::StandingOrder(Standing::Set {
            payee,
            amount,
            note,
            day,
            first_month,
            last_month,
            handset,
        }) => {
            let day = day.map(|it| (it != "any").then(|| it.parse()).transpose()).transpose();
            let day = day.ok().context("--day: give a day of the month, from 1 to 31, or `any`")?;
            let last_month = last_month.map(|it| (it != "none").then_some(it));
            let form = NewOrder { payer: None, payee, amount, note, day, first_month, last_month };
            handset.post("/v1/standing-orders", &form, order).await
        }
        Command::StandingOrder(Standing::List(handset)) => {
            let with_months = |it: &Order| {
                let months =
                    it.instalments.iter().map(|it| format!("  {}  {}", it.month, payment(&it.payment)));
                Vec::from_iter([order(it)].into_iter().chain(months))
            };
            let words =
                |all: &Vec<Order>| lines(&Vec::from_iter(all.iter().flat_map(with_months)), String::clone);
            handset.get("/v1/standing-orders", words).await
        }
        Command::StandingOrder(Standing::Keep { id, date, handset }) => {
            handset
                .post(&with_query(&format!("/v1/standing-orders/{id}/keep"), [("date", date)]), &(), order)
                .await
        }
        Command::StandingOrder(Standing::Stop { id, handset }) => {
            handset.post(&format!("/v1/standing-orders/{id}/stop"), &(), order).await
        }
        Command::Bill { customer, amount, note, request } => {
            let (customer, start) = (Some(customer), request.start().await?);
            let form = NewSale { id: request.id(), seller: None, amount, customer, note, start };
            request.post("/v1/bills", &form, sale).await
        }
        Command::Bills(handset) => handset.get("/v1/bills", bills).await,
    }
}

fn pay_sheet(sheet @ PaySheet { count, unused, notes, faults, .. }: &PaySheet, is_accepted: bool) -> String {
    let line = |Line { payee, amount, note, earlier, .. }: &Line| {
        let earlier = earlier.map(|it| format!(" (not again: {})", state(it, false))).unwrap_or_default();
        format!("{:>10}  {payee}{earlier}  {note}", money::show(*amount))
    };
    let unused = (!unused.is_empty()).then(|| format!("columns that are not used: {}", unused.join(", ")));
    let [total, room] = [sheet.total, sheet.room].map(money::show);
    let s = if *count == 1 { "" } else { "s" };
    let outcome = faults.is_empty().then(|| match is_accepted {
        true => format!(
            "{count} payment{s} of {total} in all, on the way: `harrow payments` shows how each stands"
        ),
        false => format!(
            "it would make {count} payment{s} of {total} in all, with {room} left to spend: add --accept to pay"
        ),
    });
    let all =
        sheet.lines.iter().map(line).chain(unused).chain(notes.iter().chain(faults).cloned()).chain(outcome);
    lines(&Vec::from_iter(all), String::clone)
}

fn order(
    Order { id, payee, amount, note, next, next_amount, paused, last_month, relays_date, .. }: &Order,
) -> String {
    let outlook = match (next, relays_date) {
        (None, _) => "it pays no more".into(),
        (Some(_), Some(date)) if !paused => format!(
            "it waits, since the relays say that it is {date} and this handset's clock does not: \
             if they are right, run `harrow standing-order keep {id} --date {date}`"
        ),
        (Some(_), _) if *paused => format!(
            "paused, since it may have been stopped on another disk: run `harrow standing-order keep {id}` if it is still wanted"
        ),
        (Some(date), _) => format!(
            "next on {date}{}{}",
            next_amount
                .filter(|it| it != amount)
                .map(|it| format!(", still at {}", money::show(it)))
                .unwrap_or_default(),
            last_month.as_ref().map(|it| format!(", until {it}")).unwrap_or_default()
        ),
    };
    format!("standing order {id}: {} a month to {payee}: {outlook}  {note}", money::show(*amount))
}

fn bills(Bills { sent, to_pay }: &Bills) -> String {
    let bill = |Bill { payee, sale, owed, note, paid_by_name_s, .. }: &Bill| {
        let doubt = paid_by_name_s.map_or("", |_| ", unless your payment of this sum by name has settled it");
        format!("{:>10}  to {payee}, with --sale {sale}{doubt}  {note}", money::show(*owed))
    };
    format!("to pay:\n{}\nsent, and not paid:\n{}", lines(to_pay, bill), lines(sent, sale))
}
