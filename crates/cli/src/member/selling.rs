use anyhow::Result;
use harrow_daemon::api::forms::{
    Code, NewRefund, NewSale, Receipt, Refund, Sale, SaleState, ServerTotal, Till,
};
use harrow_daemon::{Client, money};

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
    Till {
        /// An earlier day, like 2027-03-21
        #[arg(long)]
        date: Option<String>,
        #[command(flatten)]
        handset: Handset,
    },
    /// Show the day's total and its sales, and begin a new day
    EndDay(Handset),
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
        Command::Till { date, handset } => {
            handset
                .get(&with_query("/v1/till", [("date", date.clone())]), |it| {
                    till(date.as_deref().unwrap_or("today"), it)
                })
                .await
        }
        Command::EndDay(handset) => handset.post("/v1/till/end-day", &(), |it| till("today", it)).await,
        Command::Refund { taking: Taking { payer, seq, handset }, amount, id } => {
            // A refund of all that is left is safe to repeat without an id.
            let form = NewRefund { payer, seq, amount, id: id.or(amount.map(|_| Client::fresh_id())) };
            match form.id {
                Some(id) => Request { id, handset }.post("/v1/refunds", &form, refund).await,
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

fn sale(sale: &Sale) -> String {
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
            format!("paid earlier today by {customer} (number {seq})")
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
    let asked: u64 = sale.refunding.refunds.iter().map(|refund| refund.amount).sum();
    let price = sale.price.map_or(String::new(), |price| format!(" of {}", money::show(price)));
    let remarks = [
        is_odd.then(|| format!(", {} has come for this sale{price}", money::show(come))),
        (is_payment && sale.was_cancelled).then(|| ", after the sale was cancelled or had lapsed".into()),
        (refunded > 0).then(|| format!(", {} refunded", money::show(refunded))),
        (asked > refunded).then(|| format!(", a refund of {} not confirmed", money::show(asked - refunded))),
    ];
    remarks.into_iter().flatten().collect()
}

fn till(
    day: &str,
    Till { count, total, refunded, by_server, may_be_incomplete, waiting, paid, .. }: &Till,
) -> String {
    let (sales, total, refunded) =
        ([&waiting[..], paid].concat(), money::show(*total), money::show(*refunded));
    let doubt = if *may_be_incomplete {
        "\nthis may be short: the handset may lack some of today's payments or refunds"
    } else {
        ""
    };
    let served = |it: &ServerTotal| {
        Some(format!("\n{}: {} from {} payments", it.server.as_ref()?, money::show(it.total), it.count))
    };
    let servers = String::from_iter(by_server.iter().filter_map(served));
    format!(
        "{}{servers}\n{day}: {total} from {count} payments, {refunded} refunded{doubt}",
        lines(&sales, sale)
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
