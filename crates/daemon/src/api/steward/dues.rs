//! Who owes their dues, by the books. The desk sees no notes, so every payment to the dues' account counts, less its refunds.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_charter::stewardship::{Change, Membership};
use harrow_steward::desk::Transaction;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use super::books::{Choice, Chosen, choose};
use crate::api::handset::amount;
use crate::api::{Caller, Problem, Reply};
use crate::dates::Month;
use crate::{expected, money};

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Terms {
    payee: String,
    amount: u64,
    first_month: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Dues {
    /// The day of the last audit. Its month is the last that is counted.
    pub as_of: String,
    pub collected: i128,
    pub paid_up: usize,
    /// The largest debt first.
    pub owing: Vec<Debtor>,
    /// To broadcast. A member's page puts a button under it, which sets up the standing order.
    pub notice: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, JsonSchema)]
pub struct Debtor {
    pub member: String,
    pub months: u32,
    pub paid: i128,
    pub owes: i128,
    /// The part of that which is not this month's.
    pub overdue: i128,
    /// The payee was paid while no audit was made, and the member traded then.
    pub may_have_paid: bool,
}

pub(super) async fn list(caller: Caller, terms: Result<Query<Terms>, QueryRejection>) -> Reply<Dues> {
    let Chosen { audit, books, almanac, .. } = choose(&caller, Choice::default()).await?;
    let Query(terms) = terms?;
    let (payee, monthly) = (caller.anyone("payee", &terms.payee)?, i128::from(amount(terms.amount)?));
    let (first, as_of) =
        (Month::read("first_month", &terms.first_month)?, almanac.day(audit.as_of.as_secs_f64()));
    if monthly == 0 {
        return Err(Problem::invalid("amount: enter what each member pays a month"));
    }
    let (mut paid, mut first_trades, mut unseen) =
        (BTreeMap::<_, i128>::new(), BTreeMap::new(), BTreeSet::new());
    let (first_s, mut counted) = (almanac.start_s(first.first_day()), BTreeSet::new());
    for (at, transaction) in &books.transactions {
        let counts = at.as_secs_f64() >= first_s;
        let traders = match transaction {
            Transaction::Payment(it) => {
                if counts && it.payee == payee && it.payer != payee {
                    *paid.entry(it.payer).or_default() += i128::from(it.amount);
                    counted.insert((it.payer, it.seq));
                }
                vec![it.payer, it.payee]
            }
            Transaction::Totals(sums) => {
                unseen.extend(sums.keys().copied().filter(|_| counts && sums.contains_key(&payee)));
                sums.keys().copied().collect()
            }
            Transaction::Opening(_) | Transaction::Closure(_) | Transaction::Correction(_) => continue,
        };
        traders.into_iter().for_each(|member| _ = first_trades.entry(member).or_insert(*at));
    }
    for (_, transaction) in &books.transactions {
        if let Transaction::Payment(it) = transaction
            && it.payer == payee
            && books.refunds.get(&(payee, it.seq)).is_some_and(|&of| counted.contains(&(it.payee, of)))
        {
            *paid.entry(it.payee).or_default() -= i128::from(it.amount);
        }
    }
    // An admission bears no date, so whoever was not on the founding's list is taken to have joined as they began to trade.
    let charter = caller.charter();
    let listed = expected::listed_members(&caller.folder, &charter)?;
    let newcomers = BTreeSet::from_iter(charter.amendments().iter().filter_map(|it| match it.change {
        Change::Admit { member, .. } | Change::Join { member, .. } if !listed.contains(&member) => {
            Some(member)
        }
        _ => None,
    }));
    let members =
        charter.directory().filter(|&(id, _)| id != payee && charter.membership(id) != Membership::Left);
    let all = members.map(|(id, member)| {
        let began = first_trades.get(&id).map(|at| Month::of(almanac.day(at.as_secs_f64())));
        let from = if newcomers.contains(&id) { began.map(|it| first.max(it)) } else { Some(first) };
        let months = from.map_or(0, |from| (Month::of(as_of).0 + 1).saturating_sub(from.0));
        let paid = *paid.get(&id).unwrap_or(&0);
        let owes = monthly * i128::from(months) - paid;
        let (overdue, may_have_paid) = ((owes - monthly).max(0), unseen.contains(&id));
        Debtor { member: member.name.into(), months, paid, owes, overdue, may_have_paid }
    });
    let (mut owing, paid_up): (Vec<_>, Vec<_>) = all.partition(|it| it.owes > 0);
    owing.sort_by(|one, other| (other.owes, &one.member).cmp(&(one.owes, &other.member)));
    let notice = format!("Dues from {first}: {} a month to {}", money::show(monthly), caller.name(payee));
    Ok(Json(Dues {
        as_of: as_of.to_string(),
        collected: paid.values().sum(),
        paid_up: paid_up.len(),
        owing,
        notice,
    }))
}
