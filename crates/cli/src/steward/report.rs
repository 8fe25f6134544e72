use std::path::PathBuf;

use anyhow::Result;
use harrow_daemon::money;
use harrow_daemon::trade_report::{Bar, Report, Standing};

use super::{export, report_saved};
use crate::member::handset::{Handset, lines, with_query};
use crate::member::statement::Dates;

const BAR_LETTERS_MAX: i128 = 40;

/// Show the turnover of a month or of any days, with the accounts that are in arrears or idle
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    dates: Dates,
    /// Save every account's figures as a sheet
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    desk: Handset,
}

pub async fn run(Args { dates, csv, desk }: Args) -> Result<()> {
    let Some(file) = csv else {
        return desk.get(&with_query("/v1/steward/report", dates.query()), report).await;
    };
    let path = with_query("/v1/steward/report.csv", dates.query());
    desk.visit(async |visit| export(visit, &path, &file, "a report").await).await?;
    report_saved(&desk, &file)
}

fn report(report @ Report { first_day, last_day, payments, traders, chart, .. }: &Report) -> String {
    let highest = chart.iter().map(|it| it.turnover).fold(1, i128::max);
    let bar = |Bar { date, turnover }: &Bar| {
        let length = (turnover * BAR_LETTERS_MAX + highest - 1) / highest;
        format!("{date}  {:>10}  {}", money::show(*turnover), "#".repeat(length as usize))
    };
    let list = |title: &str, is_listed: fn(&&Standing) -> bool| {
        let listed = Vec::from_iter(report.accounts.iter().filter(is_listed));
        let line = |it: &&Standing| {
            let last = it.last_trade.as_deref().unwrap_or("never");
            format!("{:>10}  {}, last trade {last}", money::show(it.closing), it.member)
        };
        if listed.is_empty() {
            format!("{title}: none")
        } else {
            format!("{title}:\n{}", lines(&listed, line))
        }
    };
    let turnover = money::show(report.turnover);
    let parts = [
        Some(format!(
            "{first_day} to {last_day}: a turnover of {turnover} in {payments} payments among {traders} accounts"
        )),
        (report.unseen > 0).then(|| format!("and at least {} that no audit saw", money::show(report.unseen))),
        (report.unseen_booked_on.as_ref()).map(|day| {
            format!("no audit saw some payments that may be of these days: their totals are booked on {day}")
        }),
        (!report.closed).then(|| "no complete audit has closed the last day, so more may come".into()),
        Some(lines(chart, bar)),
        Some(list("in arrears", |it| it.in_arrears)),
        Some(list("idle", |it| it.idle)),
    ];
    Vec::from_iter(parts.into_iter().flatten()).join("\n")
}
