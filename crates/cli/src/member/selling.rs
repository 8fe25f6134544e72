use anyhow::{Context, Result, anyhow};
use harrow_daemon::api::forms::{
    Code, NewRefund, NewSale, Receipt, Refund, Sale, SaleState, ServerTotal, Till,
};
use harrow_daemon::{Client, ClientError, Visit, money};

use super::handset::{Handset, Request, json, lines, unless_interrupted, with_query};
use super::paying::payment;

/// A reader needs this many light squares all round a code.
pub const CODE_MARGIN: usize = 4;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Ring up a sale at the till. The customer pays it with `pay --sale NUMBER`, or from its code
    Sell {
        /// Like 12.50
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: u64,
        /// Ask this member to pay it, by radio
        #[arg(long, value_name = "MEMBER")]
        customer: Option<String>,
        /// What is sold. The customer sees it
        #[arg(long, default_value = "")]
        note: String,
        #[command(flatten)]
        request: Request,
    },
    /// Stop waiting for a sale to be paid
    CancelSale {
        /// As `harrow till` shows it
        id: u64,
        #[command(flatten)]
        handset: Handset,
    },
    /// Show a QR code that asks for a payment
    Code {
        /// Like 12.50 [default: the customer keys it in]
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: Option<u64>,
        /// The number of the sale that it is for, as `harrow sell` prints it
        #[arg(long, value_name = "NUMBER", requires = "amount")]
        sale: Option<u64>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Show the day's total, and its sales
    Till {
        /// The trade of a date, like 2027-03-21
        #[arg(long)]
        date: Option<String>,
        /// One day, by the id that this command shows
        #[arg(long, value_name = "ID", conflicts_with = "date")]
        day: Option<u64>,
        /// That of a shelf, by the id that `harrow shelf` shows
        #[arg(long, value_name = "ID")]
        shelf: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Show the day's total and its sales, and begin a new day
    EndDay {
        /// The day to end. If it has ended already, it is only shown
        #[arg(long, value_name = "ID")]
        day: Option<u64>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Pay a taking back. Its refunds can add up to its sum
    Refund {
        #[command(flatten)]
        taking: Taking,
        /// If not all that is left of it
        #[arg(long, value_parser = money::parse, allow_negative_numbers = true)]
        amount: Option<u64>,
        /// The request's number. Asking twice under one number does it once
        #[arg(long)]
        id: Option<u64>,
    },
    /// Print a taking's receipt, to save in a file for `harrow verify`
    Receipt(Taking),
}

#[derive(clap::Args)]
pub struct Taking {
    /// The member who paid it
    payer: String,
    /// The payer's number for it, as `harrow takings` shows
    seq: u32,
    #[command(flatten)]
    handset: Handset,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Sell { amount, customer, note, request } => {
            let start = if customer.is_some() { request.start().await? } else { None };
            let form = NewSale { id: request.id(), seller: None, amount, customer, note, start };
            request.post("/v1/sales", &form, sale).await
        }
        Command::CancelSale { id, handset } => {
            handset.post(&format!("/v1/sales/{id}/cancel"), &(), sale).await
        }
        Command::Code { amount, sale, handset } => {
            let price = [
                ("amount", amount.map(|sum| sum.to_string())),
                ("sale", sale.map(|number| number.to_string())),
            ];
            handset.get(&with_query("/v1/code", price), code).await
        }
        Command::Till { date, day, shelf, handset } => {
            let name = date.clone().or(day.map(|id| format!("day {id}")));
            let name = match &shelf {
                Some(_) => Some(format!(
                    "{} on the shelf, in no live total",
                    name.as_deref().unwrap_or("the last day")
                )),
                None => name,
            };
            let path = with_query(
                "/v1/till",
                [("date", date), ("day", day.map(|id| id.to_string())), ("shelf", shelf)],
            );
            handset.get(&path, |it| till(name.as_deref().unwrap_or("today"), it)).await
        }
        Command::EndDay { day, handset } => {
            let end = async |visit: &Visit| {
                let today: Till = visit.get("/v1/till?limit=0").await?;
                let day =
                    day.or(today.days.last().map(|open| open.id)).context("the till has no open day")?;
                // A repeat would name another day under the same key, so only the day makes it safe.
                let visit = Visit { key: None, ..visit.clone() };
                let ended = async { Ok(visit.post(&format!("/v1/till/end-day?day={day}"), &()).await?) };
                unless_interrupted(ended).await.map_err(|error| match error.downcast_ref() {
                    Some(ClientError::Refused { status: 400..500, .. }) => error,
                    _ => anyhow!("{error}. The day may have ended: try again with --day {day}, which cannot end another"),
                })
            };
            handset.report(&handset.visit(end).await?, |it| till("today", it))
        }
        Command::Refund { taking: Taking { payer, seq, handset }, amount, id } => {
            // A refund of all that is left is safe to repeat without an id.
            let form = NewRefund { payer, seq, amount, id: id.or(amount.map(|_| Client::fresh_id())) };
            match form.id {
                Some(id) => Request::with_id(id, handset).post("/v1/refunds", &form, refund).await,
                None => handset.post("/v1/refunds", &form, refund).await,
            }
        }
        Command::Receipt(Taking { payer, seq, handset }) => {
            let path = with_query("/v1/receipt", [("payer", Some(payer)), ("seq", Some(seq.to_string()))]);
            let file = |receipt: &Receipt| json(receipt).expect("it is plain data");
            handset.get(&path, file).await
        }
    }
}

fn refund(refund: &Refund) -> String {
    let remark = if refund.repeated {
        "\nthis refund had been asked for already, so nothing more is paid"
    } else {
        ""
    };
    payment(&refund.payment) + remark
}

pub fn sale(sale: &Sale) -> String {
    let (customer, id, seq) = (
        sale.customer.as_deref().unwrap_or("anyone"),
        sale.id.unwrap_or_default(),
        sale.seq.unwrap_or_default(),
    );
    let name = sale.number.or(sale.for_sale).map_or("no sale".into(), |number| format!("sale {number}"));
    let state = match (sale.state, &sale.order_from) {
        (SaleState::Received, _) => {
            format!("received from {customer} (number {seq}), though the till cannot prove that it is new")
        }
        _ if sale.may_be_paid => format!("may have been paid: check before asking again (id {id})"),
        (SaleState::Waiting, Some(payer)) => format!("order in hand from {payer}, not yet paid (id {id})"),
        (SaleState::Waiting, None) => format!("not paid, waiting for {customer} (id {id})"),
        (SaleState::Paid, _) if sale.recovered => {
            format!("an earlier payment by {customer}, recovered (number {seq})")
        }
        (SaleState::Paid, _) if sale.made_s.is_some() => {
            format!("paid earlier by {customer} (number {seq})")
        }
        (SaleState::Paid, _) => format!("paid by {customer} (number {seq})"),
        (SaleState::Cancelled, _) => "cancelled, not paid".into(),
    };
    format!("{:>10}  {name}: {state}{}  {}", money::show(sale.amount), remarks(sale), sale.note)
}

/// Whatever makes it other than one payment of the price, which stands.
fn remarks(sale: &Sale) -> String {
    let come: u64 = sale.payments.iter().map(|payment| payment.amount).sum();
    let is_odd = !sale.payments.is_empty() && (sale.payments.len() > 1 || sale.price != Some(come));
    let (refunded, is_payment) = (sale.refunding.refunded, sale.seq.is_some());
    let asked: u64 = sale.refunding.refunds.iter().filter_map(|refund| refund.amount).sum();
    let price = sale.price.map_or(String::new(), |price| format!(" of {}", money::show(price)));
    let remarks = [
        is_odd.then(|| format!(", {} has come for this sale{price}", money::show(come))),
        (come > 0 && sale.owed > 0).then(|| format!(", {} is owed", money::show(sale.owed))),
        (sale.over > 0).then(|| format!(", {} over its price", money::show(sale.over))),
        (is_payment && sale.was_cancelled).then(|| ", after the sale was cancelled or had lapsed".into()),
        (refunded > 0).then(|| format!(", {} refunded", money::show(refunded))),
        (asked > refunded).then(|| format!(", a refund of {} not confirmed", money::show(asked - refunded))),
    ];
    remarks.into_iter().flatten().collect()
}

fn till(
    day: &str,
    Till {
        days, count, total, refunded, earlier, by_server, may_be_incomplete, waiting, paid, refunds, ..
    }: &Till,
) -> String {
    let (sales, total, refunded) =
        ([&waiting[..], paid].concat(), money::show(*total), money::show(*refunded));
    let doubt = if *may_be_incomplete {
        "\nthis may be short: the handset may lack some of the day's payments or refunds"
    } else {
        ""
    };
    let sums = |count, total: i128, refunded: i128| {
        let less = (refunded > 0).then(|| format!(", {} refunded", money::show(refunded)));
        format!("{} from {count} payments{}", money::show(total), less.unwrap_or_default())
    };
    let given_back = refunds.iter().map(|it| {
        let name = it.for_sale.map_or("no sale".into(), |number| format!("sale {number}"));
        let (sum, what) = (
            money::show(-i128::from(it.amount)),
            if it.recovered { "an earlier refund" } else { "given back" },
        );
        format!("\n{sum:>10}  {name}: {what} to {} (number {})", it.customer, it.seq)
    });
    let served = |it: &ServerTotal| {
        Some(format!("\n{}: {}", it.server.as_ref()?, sums(it.count, it.total, it.refunded)))
    };
    let parts = (days.iter().filter(|_| days.len() > 1))
        .map(|it| format!("\nday {}: {}", it.id, sums(it.count, it.total, it.refunded)));
    let earlier =
        (*earlier != 0).then(|| format!("\nearlier payments, not counted: {}", money::show(*earlier)));
    let more = given_back.chain(by_server.iter().filter_map(served)).chain(parts).chain(earlier);
    format!(
        "{}{}\n{day}: {total} from {count} payments, {refunded} refunded{doubt}",
        lines(&sales, sale),
        String::from_iter(more)
    )
}

/// The light squares are the ones drawn, for a dark terminal.
pub fn code(Code { link, rows }: &Code) -> String {
    let (margin, edge) = (" ".repeat(CODE_MARGIN), vec![" ".repeat(rows.len()); CODE_MARGIN]);
    let draw = |row: &String| {
        [&margin, row, &margin].map(|part| part.replace(' ', "██").replace('#', "  ")).concat()
    };
    edge.iter().chain(rows).chain(&edge).map(|row| draw(row) + "\n").collect::<String>() + link
}
