//! What the exchange traded in some days, from the same books as its journal.

use std::collections::BTreeMap;

use harrow_charter::stewardship::Membership;
use harrow_charter::{Charter, MemberId};
use harrow_steward::desk::{Books, Transaction};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::dates::{Almanac, Dates, Month};
use crate::journal::gaps_among;
use crate::money;
use crate::statement::{inert, sheet};

/// A longer span is charted by months.
const CHARTED_DAYS_MAX: usize = 62;
const COLUMNS: [&str; 10] = [
    "name",
    "opening",
    "paid in",
    "paid out",
    "by totals",
    "closing",
    "limit",
    "last trade",
    "in arrears",
    "idle",
];

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Report {
    pub first_day: String,
    /// No later than the day of the audit.
    pub last_day: String,
    /// A complete audit was made after the last day, so these figures will not change.
    pub closed: bool,
    pub payments: usize,
    /// What those came to. Payments to oneself are left out.
    pub turnover: i128,
    /// The least that came on top of that in payments which no audit saw.
    pub unseen: i128,
    /// No audit saw some payments that may be of these days, and their totals are booked on this later day.
    #[serde(default)]
    pub unseen_booked_on: Option<String>,
    /// How many accounts paid or were paid.
    pub traders: usize,
    /// For each day or month, oldest first.
    pub chart: Vec<Bar>,
    /// The balances sum to zero, both those that open and those that close.
    pub accounts: Vec<Standing>,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Bar {
    pub date: String,
    pub turnover: i128,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, JsonSchema)]
pub struct Standing {
    pub member: String,
    pub opening: i128,
    pub paid_in: i128,
    pub paid_out: i128,
    /// What the payments that no audit saw have added, or below zero have taken.
    pub by_totals: i128,
    pub closing: i128,
    /// Today's.
    pub limit: u64,
    /// The last day of trade up to the report's.
    pub last_trade: Option<String>,
    /// They were in debt at the start, and have earned nothing since.
    pub in_arrears: bool,
    /// A present member who has neither paid nor been paid.
    pub idle: bool,
}

impl Report {
    /// `as_of_s` is the time of the audit that the books reach.
    pub fn new(books: &Books, as_of_s: f64, dates: Dates, charter: &Charter, almanac: &Almanac) -> Self {
        let (founded, audited) = (almanac.day(0.0), almanac.day(as_of_s));
        let (first, last) = (dates.from.unwrap_or(founded), dates.to.unwrap_or(audited).min(audited));
        let mut accounts = BTreeMap::from_iter(charter.directory().map(|(id, _)| (id, Standing::default())));
        let (mut last_trades, mut by_day) = (BTreeMap::new(), BTreeMap::<_, i128>::new());
        let (mut payments, mut unseen) = (0, 0);
        for (at, transaction) in &books.transactions {
            let day = almanac.day(at.as_secs_f64());
            let mut post =
                |member: MemberId, sum: i128, column: fn(&mut Standing) -> &mut i128, sign: i128| {
                    let account = accounts.entry(member).or_default();
                    account.closing += sum * sign;
                    match day < first || matches!(transaction, Transaction::Opening(_)) {
                        true => account.opening += sum * sign,
                        false => *column(account) += sum,
                    }
                };
            match transaction {
                Transaction::Opening(sums) => {
                    sums.iter().for_each(|(&id, &sum)| post(id, sum, |it| &mut it.opening, 1))
                }
                _ if day > last => break,
                Transaction::Payment(it) if it.payer == it.payee => {}
                Transaction::Payment(it) => {
                    post(it.payer, it.amount.into(), |it| &mut it.paid_out, -1);
                    post(it.payee, it.amount.into(), |it| &mut it.paid_in, 1);
                    last_trades.extend([(it.payer, day), (it.payee, day)]);
                    if day >= first {
                        *by_day.entry(day).or_default() += i128::from(it.amount);
                        payments += 1;
                    }
                }
                Transaction::Closure(sums) | Transaction::Correction(sums) => {
                    sums.iter().for_each(|(&id, &sum)| match sum > 0 {
                        true => post(id, sum, |it| &mut it.paid_in, 1),
                        false => post(id, -sum, |it| &mut it.paid_out, -1),
                    })
                }
                Transaction::Totals(sums) => {
                    sums.iter().for_each(|(&id, &sum)| post(id, sum, |it| &mut it.by_totals, 1));
                    last_trades.extend(sums.keys().map(|&id| (id, day)));
                    unseen += sums.values().filter(|&&sum| sum > 0 && day >= first).sum::<i128>();
                }
            }
        }
        let has_traded = |id| last_trades.get(&id).is_some_and(|&day| day >= first);
        let describe = |(id, it): (MemberId, Standing)| {
            let is_present = charter.is_member(id) && charter.membership(id) != Membership::Left;
            let is_listed = id.index() < charter.members.len();
            (is_present || has_traded(id) || [it.opening, it.paid_out, it.closing] != [0; 3]).then(|| {
                Standing {
                    member: if is_listed { charter.account_name(id) } else { format!("account {}", id.0) },
                    limit: if is_listed { charter.member(id).credit_limit.hundredths() } else { 0 },
                    last_trade: last_trades.get(&id).map(ToString::to_string),
                    in_arrears: it.opening < 0 && it.paid_in == 0 && it.by_totals <= 0,
                    idle: is_present && !has_traded(id),
                    ..it
                }
            })
        };
        let traders = accounts.keys().filter(|&&id| has_traded(id)).count();
        let mut accounts = Vec::from_iter(accounts.into_iter().filter_map(describe));
        accounts.sort_by(|one, other| one.member.cmp(&other.member));

        let days = std::iter::successors(Some(first.max(founded)), |day| day.tomorrow().ok());
        let days = Vec::from_iter(days.take_while(|&day| day <= last));
        let mut chart = BTreeMap::<_, i128>::new();
        for &day in &days {
            let date =
                if days.len() > CHARTED_DAYS_MAX { Month::of(day).to_string() } else { day.to_string() };
            *chart.entry(date).or_default() += by_day.get(&day).unwrap_or(&0);
        }
        Self {
            first_day: first.to_string(),
            last_day: last.to_string(),
            closed: last < almanac.day(books.closed_until.as_secs_f64()),
            payments,
            turnover: by_day.values().sum(),
            unseen,
            unseen_booked_on: (gaps_among(books, dates, almanac).pop())
                .and_then(|(_, booked)| (booked > last).then(|| booked.to_string())),
            traders,
            chart: chart.into_iter().map(|(date, turnover)| Bar { date, turnover }).collect(),
            accounts,
        }
    }

    pub fn to_csv(&self) -> String {
        let row = |it: &Standing| {
            let sums = [it.opening, it.paid_in, it.paid_out, it.by_totals, it.closing, it.limit.into()];
            let marks = [it.in_arrears, it.idle].map(|is_so| if is_so { "yes" } else { "" });
            (inert(&it.member), sums.map(money::show), it.last_trade.clone(), marks)
        };
        sheet(&COLUMNS, self.accounts.iter().map(row))
    }
}
