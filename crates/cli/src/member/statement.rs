use anyhow::Result;
use harrow_daemon::money;
use harrow_daemon::statement::balances::Summary;
use harrow_daemon::statement::{Line, Statement};

use super::handset::{Handset, lines, with_query};
use super::paying::state;
use crate::output;

/// A month, or any days.
#[derive(clap::Args)]
pub struct Dates {
    /// Like 2027-01
    #[arg(long, conflicts_with_all = ["first_day", "last_day"])]
    month: Option<String>,
    /// Only this day and later ones, as in 2027-01-01
    #[arg(long, value_name = "DATE")]
    first_day: Option<String>,
    /// Only this day and earlier ones
    #[arg(long, value_name = "DATE")]
    last_day: Option<String>,
}

impl Dates {
    pub fn is_given(&self) -> bool {
        self.month.is_some() || self.first_day.is_some() || self.last_day.is_some()
    }

    pub fn query(self) -> [(&'static str, Option<String>); 3] {
        [("month", self.month), ("first_day", self.first_day), ("last_day", self.last_day)]
    }
}

/// List one member's payments in and out, each with the balance after it. A month also has its opening and closing balances
#[derive(clap::Args)]
pub struct Args {
    /// Print it for a spreadsheet
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    dates: Dates,
    /// Only the lines with this sum or date, or with these words in their name or note
    #[arg(long, value_name = "WORDS", allow_hyphen_values = true)]
    find: Option<String>,
    /// Only from this date on, or from this many seconds as the API counts them
    #[arg(long, value_name = "TIME", conflicts_with_all = ["month", "first_day"])]
    since: Option<String>,
    /// That of a shelf, by the id that `harrow shelf` shows
    #[arg(long, value_name = "ID")]
    shelf: Option<String>,
    #[command(flatten)]
    handset: Handset,
}

pub async fn run(Args { csv, mut dates, find, mut since, shelf, handset }: Args) -> Result<()> {
    dates.first_day = dates.first_day.or(since.take_if(|it| it.parse::<f64>().is_err()));
    let query = dates.query().into_iter().chain([("find", find), ("since_s", since), ("shelf", shelf)]);
    if !csv {
        return handset.get(&with_query("/v1/statement", query), statement).await;
    }
    let path = with_query("/v1/statement.csv", query);
    output::print(&String::from_utf8_lossy(&handset.visit(async |visit| visit.download(&path).await).await?))
}

/// Its lines add up to the balance.
fn statement(statement: &Statement) -> String {
    let undated =
        statement.undated().rev().map(|(words, sum)| format!("\n{:>28}  {words}", money::show(sum)));
    let summary = statement.summary.iter().map(summary);
    lines(&statement.lines, line) + &String::from_iter(undated.chain(summary))
}

fn summary(&Summary { opening, paid_in, paid_out, closing }: &Summary) -> String {
    let [first, last] = [opening, closing].map(|it| it.map_or("not known".into(), money::show));
    let doubt = match opening {
        Some(_) => "",
        None => {
            "\nthis handset lacks the lines of some payments, so these may be short: the steward's report has them all"
        }
    };
    let [paid_in, paid_out] = [paid_in, paid_out].map(money::show);
    format!(
        "\nopening balance {first}, paid in {paid_in}, paid out {paid_out}, closing balance {last}{doubt}"
    )
}

fn line(line @ Line { with, note, .. }: &Line) -> String {
    let late = line
        .stamped_s
        .map(|it| format!(" (certificate dated {} before it came)", super::texting::hours(line.at_s - it)))
        .unwrap_or_default();
    let (time, state) = (line.local_time.as_deref().unwrap_or_default(), state(line.state, line.moved));
    let (amount, balance) = (money::show(line.amount), line.balance.map(money::show).unwrap_or_default());
    format!("{time:16.16}  {amount:>10}  {balance:>10}  {with}: {state}{late}  {note}")
}
