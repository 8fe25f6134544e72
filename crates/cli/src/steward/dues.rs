use anyhow::Result;
use harrow_daemon::api::steward::dues::{Debtor, Dues};
use harrow_daemon::money;

use crate::member::handset::{Handset, lines, with_query};

/// List who owes their dues, as of the last audit
#[derive(clap::Args)]
pub struct Args {
    /// The account that they are paid to. Every payment to it counts
    payee: String,
    /// For each month, like 2.00
    #[arg(value_parser = money::parse, allow_negative_numbers = true)]
    amount: u64,
    /// Like 2027-01
    #[arg(long, value_name = "MONTH")]
    first_month: String,
    #[command(flatten)]
    desk: Handset,
}

pub async fn run(Args { payee, amount, first_month, desk }: Args) -> Result<()> {
    let terms = [("payee", payee), ("amount", amount.to_string()), ("first_month", first_month)];
    desk.get(&with_query("/v1/steward/dues", terms.map(|(name, value)| (name, Some(value)))), dues).await
}

fn dues(Dues { as_of, collected, paid_up, owing, notice }: &Dues) -> String {
    let debtor = |it: &Debtor| {
        let [owes, overdue] = [it.owes, it.overdue].map(money::show);
        let doubt = if it.may_have_paid { ", unless they paid while no audit was made" } else { "" };
        format!("{owes:>10}  {}: {overdue} overdue{doubt}", it.member)
    };
    let total = format!(
        "as of {as_of}, {} has been collected: {paid_up} are paid up, and {} owe",
        money::show(*collected),
        owing.len()
    );
    let advice = format!("to announce them, give these words to `harrow steward notice`: {notice}");
    lines(&Vec::from_iter(owing.iter().map(debtor).chain([total, advice])), String::clone)
}
