//! An audit as a journal for hledger.

use std::fmt::Write;

use harrow_charter::{Charter, MemberId};
use harrow_steward::desk::Audit;
use jiff::tz::TimeZone;

use crate::statement::local_time;
use crate::{Clock, money};

/// What was brought forward, every payment since, and last an assertion of every balance, so that `hledger check` adds it all up afresh.
pub fn journal(audit: &Audit, charter: &Charter, clock: &Clock, zone: &TimeZone) -> String {
    let currency = &charter.stewardship.currency;
    let unit = if currency.contains(' ') { format!("\"{currency}\"") } else { currency.clone() };
    let day =
        |reading_s| local_time(clock, zone, reading_s).map_or("9999-12-31".into(), |it| it[..10].to_string());
    let mut lines =
        format!("; {}: every certified payment\n\ncommodity 1000.00 {unit}\n", plain(&charter.name));
    let mut line = |words: String| writeln!(lines, "{words}").expect("memory takes any write");
    line(format!(
        "; Dates are in the time zone {}\n",
        zone.iana_name().unwrap_or("of the steward's handset")
    ));
    if !audit.is_complete {
        line(
            "; INCOMPLETE: too few witnesses agreed, so payments may be missing and balances wrong\n".into(),
        );
    }
    audit.balances.keys().for_each(|&member| line(format!("account {}", account(member, charter))));

    if !audit.brought_forward.is_empty() {
        line(format!("\n{} * brought forward", day(0.0)));
    }
    for (&member, &balance) in &audit.brought_forward {
        line(format!("    {}  {} {unit}", account(member, charter), money::show(balance)));
    }

    // A clerk's stamp may say anything, and hledger checks assertions in the order of their dates.
    let last_s = audit.as_of.as_secs_f64();
    for payment in &audit.payments {
        let (payer, payee) = (account(payment.payer, charter), account(payment.payee, charter));
        let (day, sum) = (day(payment.at.as_secs_f64().min(last_s)), money::show(payment.amount));
        line(format!("\n{day} * ({}/{}) payment", payment.payer.0, payment.seq));
        line(format!("    {payee}  {sum} {unit}\n    {payer}  -{sum} {unit}"));
    }
    line(format!("\n{} * balances at the audit", day(last_s)));
    for (&member, &balance) in &audit.balances {
        line(format!("    {}  0.00 {unit} = {} {unit}", account(member, charter), money::show(balance)));
    }
    lines
}

/// The number keeps apart names that are alike once made plain.
fn account(member: MemberId, charter: &Charter) -> String {
    let name = plain(&format!("{} {}", charter.account_name(member), member.0));
    format!("members:{}", name.split_whitespace().collect::<Vec<_>>().join(" "))
}

/// Names are other people's doing, and much punctuation means something to hledger.
fn plain(words: &str) -> String {
    words.replace(|c: char| !c.is_alphanumeric() && !"-'.".contains(c), " ")
}
