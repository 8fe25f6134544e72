//! The exchange's books as a journal for hledger.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use harrow_base::Time;
use harrow_charter::stewardship::Change;
use harrow_charter::{Charter, MemberId};
use harrow_steward::desk::{Audit, Books, Transaction};
use jiff::civil::Date;
use jiff::tz::TimeZone;

use crate::dates::{Almanac, Dates};
use crate::{Clock, money};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DatesError {
    #[error("last_day: that is before the first day: swap the two")]
    Reversed,
    #[error(
        "last_day: no complete audit was made after {0}, so payments could be missing: audit after that day"
    )]
    NotClosed(Date),
}

/// Journals of dates that do not overlap add up. One of the whole books ends with an assertion of every balance, so
/// that `hledger check` adds it all up afresh.
pub fn journal(
    (audit, books): (&Audit, &Books),
    dates @ Dates { from, to }: Dates,
    charter: &Charter,
    (clock, zone): (&Clock, &TimeZone),
) -> Result<String, DatesError> {
    let almanac = Almanac { clock: *clock, zone: zone.clone() };
    let day = |at: Time| almanac.day(at.as_secs_f64());
    match to {
        Some(to) if from > Some(to) => return Err(DatesError::Reversed),
        Some(to) if to >= day(books.closed_until) => return Err(DatesError::NotClosed(to)),
        _ => {}
    }
    let dated = books.transactions.iter().map(|(at, transaction)| (day(*at), transaction));
    let listed = Vec::from_iter(dated.filter(|&(day, _)| dates.contains(day)));
    let is_whole = dates.is_whole();

    let currency = &charter.stewardship.currency;
    let unit = if currency.contains(' ') { format!("\"{currency}\"") } else { currency.clone() };
    let first = from.map_or("its founding".into(), |it| it.to_string());
    let last = to.map_or_else(|| format!("the audit of {}", day(audit.as_of)), |it| it.to_string());
    let mut lines = format!("; {}: the books from {first} to {last}\n", plain(&charter.name));
    let mut line = |words: String| writeln!(lines, "{words}").expect("memory takes any write");
    line(match is_whole {
        true => "; This file holds all that any earlier journal does, and takes its place.".into(),
        false => "; Read it with the journals of the other dates, which add up to the balances.".into(),
    });
    line(format!("; Dates are in the time zone {}", zone.iana_name().unwrap_or("of the steward's handset")));
    if !audit.is_complete && to.is_none() {
        line("; INCOMPLETE: too few witnesses agreed, so payments may be missing and balances wrong".into());
    }
    for (began, booked) in gaps_among(books, dates, &almanac) {
        line(format!(
            "; INCOMPLETE: no audit saw some payments from {began} on. Their totals are booked on {booked}"
        ));
    }
    line(format!("\ncommodity 1000.00 {unit}\n"));
    let (names, is_asserted) = (first_names(charter), is_whole && audit.is_complete);
    let account =
        |member| account(member, names.get(&member).map_or(charter.member(member).name, String::as_str));
    let mut members = BTreeSet::from_iter(audit.balances.keys().copied().filter(|_| is_whole));
    for (_, transaction) in &listed {
        match transaction {
            Transaction::Payment(it) => members.extend([it.payer, it.payee]),
            Transaction::Opening(sums)
            | Transaction::Totals(sums)
            | Transaction::Closure(sums)
            | Transaction::Correction(sums) => members.extend(sums.keys()),
        }
    }
    for member in members {
        // Only a file that will be replaced may say what can change.
        let name = Some(charter.account_name(member))
            .filter(|it| to.is_none() && names.get(&member).is_some_and(|first| first != it));
        line(format!(
            "account {}{}",
            account(member),
            name.map(|it| format!("  ; now {}", plain(&it))).unwrap_or_default()
        ));
    }

    let posting = |member, sum: i128| format!("    {}  {} {unit}", account(member), money::show(sum));
    for (booked, transaction) in listed {
        let (title, sums) = match transaction {
            Transaction::Opening(sums) => ("opening balances", sums),
            Transaction::Totals(sums) => ("payments that no audit saw, by their totals", sums),
            Transaction::Closure(sums) => ("account closed by the steward and the deputy", sums),
            Transaction::Correction(sums) => ("opening balance corrected by the steward", sums),
            Transaction::Payment(payment) => {
                let (made, sum) = (day(payment.at), i128::from(payment.amount));
                let remark = if made == booked { String::new() } else { format!("  ; stamped {made}") };
                line(format!("\n{booked} * ({}/{}) payment{remark}", payment.payer.0, payment.seq));
                line(format!("{}\n{}", posting(payment.payee, sum), posting(payment.payer, -sum)));
                continue;
            }
        };
        line(format!("\n{booked} * {title}"));
        sums.iter().for_each(|(&member, &sum)| line(posting(member, sum)));
    }
    if is_asserted {
        line(format!("\n{} * balances at the audit", day(audit.as_of)));
        for (&member, &balance) in &audit.balances {
            line(format!("{} = {} {unit}", posting(member, 0), money::show(balance)));
        }
    }
    Ok(lines)
}

/// The first day and the last of each of the books' gaps that touches these dates.
pub(crate) fn gaps_among(books: &Books, Dates { from, to }: Dates, almanac: &Almanac) -> Vec<(Date, Date)> {
    let days = books.gaps.iter().map(|gap| [gap.start(), gap.end()].map(|it| almanac.day(it.as_secs_f64())));
    days.filter(|&[began, booked]| from <= Some(booked) && to.is_none_or(|to| began <= to))
        .map(Into::into)
        .collect()
}

/// What each account was first called, by the founding's list or by an amendment. No later one changes that. A founder who
/// has never been renamed is left out.
fn first_names(charter: &Charter) -> BTreeMap<MemberId, String> {
    let listed = charter.listed_balances().map(|(holder, name)| (charter.first_holder(holder), name));
    let mut holders = BTreeMap::from_iter(listed);
    let mut names = holders.clone();
    for amendment in charter.amendments() {
        let (member, name) = match &amendment.change {
            Change::Admit { member, name, .. } | Change::Join { member, name, .. } => (*member, name.clone()),
            Change::Rename { member, former, .. } => (*member, former.clone()),
            Change::Reassign { from, to } => {
                let name = holders.remove(from).unwrap_or_default();
                holders.insert(*to, name.clone());
                (*to, name)
            }
            _ => continue,
        };
        names.entry(member).or_insert(name);
    }
    names
}

/// The number keeps apart names that are alike once made plain.
fn account(member: MemberId, name: &str) -> String {
    let name = plain(&format!("{name} {}", member.0));
    format!("members:{}", name.split_whitespace().collect::<Vec<_>>().join(" "))
}

/// Names are other people's doing, and much punctuation means something to hledger.
fn plain(words: &str) -> String {
    words.replace(|c: char| !c.is_alphanumeric() && !"-'.".contains(c), " ")
}
