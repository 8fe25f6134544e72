use anyhow::Result;
use harrow_daemon::api::forms::{Code, NewRefund, NewSale, Receipt, Sale, SaleState, Till};
use harrow_daemon::money;

use super::handset::{Handset, Request, json, lines, with_query};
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
        #[arg(value_parser = money::parse, allow_negative_numbers = true)]
        amount: Option<u64>,
        /// The number of the sale that it is for, as `harrow sell` prints it
        #[arg(long, value_name = "NUMBER", requires = "amount")]
        sale: Option<u16>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Show the day's total, and its sales
    Till(Handset),
    /// Pay a taking back, once
    Refund {
        #[command(flatten)]
        taking: Taking,
        /// If not all of it
        #[arg(long, value_parser = money::parse, allow_negative_numbers = true)]
        amount: Option<u64>,
    },
    /// Print a taking's receipt, to save in a file for `harrow verify`
    Receipt(Taking),
}

#[derive(clap::Args)]
pub struct Taking {
    payer: String,
    /// The payer's number for it, as `harrow takings` shows
    seq: u32,
    #[command(flatten)]
    handset: Handset,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Sell { amount, customer, note, request } => {
            request
                .post("/v1/sales", &NewSale { id: request.id, seller: None, amount, customer, note }, sale)
                .await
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
        Command::Till(handset) => handset.get("/v1/till", till).await,
        Command::Refund { taking: Taking { payer, seq, handset }, amount } => {
            handset.post("/v1/refunds", &NewRefund { payer, seq, amount }, payment).await
        }
        Command::Receipt(Taking { payer, seq, handset }) => {
            let path = with_query("/v1/receipt", [("payer", Some(payer)), ("seq", Some(seq.to_string()))]);
            let file = |receipt: &Receipt| json(receipt).expect("it is plain data");
            handset.get(&path, file).await
        }
    }
}

fn sale(
    Sale { id, number, amount, customer, note, state, order_from, may_be_paid, recovered, seq, .. }: &Sale,
) -> String {
    let (customer, id, seq) =
        (customer.as_deref().unwrap_or("anyone"), id.unwrap_or_default(), seq.unwrap_or_default());
    let name = number.map_or("no sale".into(), |number| format!("sale {number}"));
    let state = match (state, order_from) {
        _ if *may_be_paid => format!("may have been paid: check before asking again (id {id})"),
        (SaleState::Waiting, Some(payer)) => format!("order in hand from {payer}, not yet paid (id {id})"),
        (SaleState::Waiting, None) => format!("not paid, waiting for {customer} (id {id})"),
        (SaleState::Paid, _) if *recovered => {
            format!("an earlier payment by {customer}, recovered (number {seq})")
        }
        (SaleState::Paid, _) => format!("paid by {customer} (number {seq})"),
        (SaleState::Cancelled, _) => "cancelled, not paid".into(),
    };
    format!("{:>10}  {name}: {state}  {note}", money::show(*amount))
}

fn till(Till { count, total, refunded, waiting, paid, .. }: &Till) -> String {
    let (sales, total, refunded) =
        ([&waiting[..], paid].concat(), money::show(*total), money::show(*refunded));
    format!("{}\ntoday: {total} from {count} payments, {refunded} refunded", lines(&sales, sale))
}

/// The light squares are the ones drawn, for a dark terminal.
pub fn code(Code { link, rows }: &Code) -> String {
    let (margin, edge) = (" ".repeat(CODE_MARGIN), vec![" ".repeat(rows.len()); CODE_MARGIN]);
    let draw = |row: &String| {
        [&margin, row, &margin].map(|part| part.replace(' ', "██").replace('#', "  ")).concat()
    };
    edge.iter().chain(rows).chain(&edge).map(|row| draw(row) + "\n").collect::<String>() + link
}
