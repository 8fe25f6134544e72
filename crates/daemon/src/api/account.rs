//! Where one member stands, and their statement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::routing::{get, post};
use axum::{Json, Router};
use harrow_base::{Duration, Time};
use harrow_charter::MemberId;
use harrow_charter::stewardship::Membership;
use harrow_ledger::papers::Order;
use harrow_ledger::wallet::Held;
use harrow_member::account::Funds;
pub(super) use harrow_member::account::{is_spent, payments_of, sum};
use harrow_node::pairing::{Booking, Entry, Source};
use harrow_node::{Handset, Notice, Outcome, Payment, Request, Taking};
use serde::{Deserialize, Serialize};

use super::backups::shelves;
use super::forms::{State, made_s, stamped_s};
use super::till::{Listing, Period, load_till, times_made};
use super::{Caller, Household, Problem, Reply};
use crate::driver::Turn;
use crate::statement::{Kind, Line, Statement, newest_first};

/// With less than one part in this many of the credit limit left, the member is warned.
const NEAR_LIMIT_PARTS: i128 = 5;
/// The usual wait is the middle one of this many payments, which must be among the newest notices.
const RECENT_PAYMENTS: usize = 5;
const RECENT_NOTICES: u64 = 200;
/// Yesterday's payment from home says nothing of today's market.
const RECENT: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Account {
    pub member: String,
    pub balance: i128,
    /// After a start the handset checks its balance with the witnesses. Until then it may be wrong either way.
    pub checked: bool,
    /// If it is checked, it has every payment that was final by then, and those since that the handset has heard of.
    pub checked_s: Option<f64>,
    /// A check is under way, or waits for the air to be quiet.
    pub checking: bool,
    /// Another handset has taken the account over.
    pub stood_down: bool,
    /// What the money is called. It may be empty.
    pub currency: String,
    pub credit_limit: u64,
    /// By the steward. Then there is no room to spend.
    pub frozen: bool,
    /// `leaving` or `left`, if they are or have. Then too there is no room.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departure: Option<String>,
    /// What pending payments would still take from the balance.
    pub pending: i128,
    /// The part of that which the funds cover. The other payments will be refused, unless more comes in.
    pub set_aside: i128,
    pub room: i128,
    pub near_limit: bool,
    pub usual_wait_s: Option<f64>,
    pub radio_answering: bool,
    /// False once it has heard no relay for 25 minutes.
    pub hears_relay: bool,
    pub troubles: Vec<String>,
    /// The one among the troubles that lasts until it is dismissed.
    pub loss: Option<String>,
    pub now_s: f64,
    pub last_notice: u64,
}

pub fn routes() -> Router<Arc<Household>> {
    Router::new()
        .route("/v1/account", get(async |caller, listing| account(caller, listing, Wish::Look).await))
        .route("/v1/account/check", post(async |caller, listing| account(caller, listing, Wish::Check).await))
        .route(
            "/v1/account/take-back",
            post(async |caller, listing| account(caller, listing, Wish::TakeBack).await),
        )
        .route("/v1/statement", get(async |caller, listing| statement(&caller, listing).await.map(Json)))
        .route("/v1/statement.csv", get(csv))
}

enum Wish {
    Look,
    Check,
    TakeBack,
}

async fn account(
    caller: Caller,
    listing: Result<Query<Listing>, QueryRejection>,
    wish: Wish,
) -> Reply<Account> {
    let own = caller.own("member", listing?.member.as_deref())?;
    let ask = move |turn: Turn<Handset>| {
        match wish {
            Wish::Look => turn.node.note_balance_shown(own, turn.now),
            Wish::Check => turn.node.check_balance(own, turn.now),
            Wish::TakeBack => (turn.node.handle_request(turn.now, Request::TakeBack(own)))
                .map_err(|error| Problem::invalid(error.to_string()))?,
        }
        let charter = turn.node.charter();
        let (limit, frozen) = (charter.credit_limit(own), charter.is_frozen(own));
        let payments = payments_of(turn.node, own);
        let Funds { balance, pending, set_aside, room } = Funds::of(turn.node, own, &payments);
        let departure = match charter.membership(own) {
            Membership::Staying => None,
            Membership::Leaving => Some("leaving".to_owned()),
            Membership::Left => Some("left".to_owned()),
        };
        Ok(Account {
            member: charter.member(own).name.to_owned(),
            currency: charter.stewardship.currency.clone(),
            frozen,
            departure,
            balance,
            checked: turn.node.is_balance_checked(own),
            checked_s: turn.node.balance_checked_at(own).map(|at| at.as_secs_f64()),
            stood_down: super::tenure::has_stood_down(turn.node, own),
            checking: turn.node.is_checking_balance(own),
            credit_limit: limit.hundredths(),
            pending,
            set_aside,
            room,
            near_limit: room * NEAR_LIMIT_PARTS <= i128::from(limit),
            usual_wait_s: usual_wait_s(&turn, &payments)?,
            radio_answering: turn.is_radio_answering,
            hears_relay: turn.node.hears_relay(turn.now),
            troubles: turn.troubles(),
            loss: turn.folder.loss(),
            now_s: turn.now.as_secs_f64(),
            last_notice: turn.store.last_notice(),
        })
    };
    caller.handle.ask(ask).await?.map(Json)
}

fn usual_wait_s(turn: &Turn<Handset>, payments: &[Payment]) -> Result<Option<f64>, Problem> {
    let keyed: BTreeMap<_, _> = payments.iter().map(|payment| (payment.request, payment.keyed_at)).collect();
    let notices =
        turn.store.notices_after(turn.store.last_notice().saturating_sub(RECENT_NOTICES), usize::MAX)?;
    let recent = notices.iter().rev().take_while(|dated| turn.now.since(dated.at) < RECENT);
    // Nobody has waited here for a payment that a lost disk made.
    let is_own =
        |id| notices.iter().any(|it| matches!(it.notice, Notice::Signed { request, .. } if request == id));
    let waits = recent.filter_map(|dated| match dated.notice {
        Notice::Shown { request, outcome: Outcome::Completed } if is_own(request) => {
            Some(dated.at.since(*keyed.get(&request)?))
        }
        _ => None,
    });
    let mut waits: Vec<_> = waits.take(RECENT_PAYMENTS).collect();
    waits.sort();
    Ok(waits.get(waits.len().saturating_sub(1) / 2).map(|wait| wait.as_secs_f64()))
}

/// The payments that another device made, or a handset that this one has replaced, each with its payee and number.
fn past_lines(turn: &Turn<Handset>, member: MemberId) -> Vec<(MemberId, Source, Line)> {
    let (charter, today) = (turn.node.charter(), turn.node.date(turn.now));
    let line = |(order, date): (Order, Time)| {
        let (payee, amount) = order.payment().filter(|_| order.is_listed(charter))?;
        let line = Line {
            server: None,
            at_s: (turn.now - today.since(date)).as_secs_f64(),
            made_s: None,
            stamped_s: None,
            with: charter.member(payee).name.to_owned(),
            amount: -i128::from(amount),
            // The other device may have had the receipt, and shown it as completed.
            state: match turn.node.awaits_receipt(member, order.seq) {
                true => State::Unreceipted,
                false => State::Completed,
            },
            moved: true,
            kind: order.paid_for.refund_of().map_or(Kind::Payment, |_| Kind::RefundGiven),
            sale: order.paid_for.sale().map(|number| number.0),
            note: "(from another handset)".into(),
            id: None,
            seq: None,
            own_seq: Some(order.seq),
        };
        Some((payee, Source::Past(order.seq), line))
    };
    turn.node.past_payments(member).into_iter().filter_map(line).collect()
}

async fn statement(
    caller: &Caller,
    listing: Result<Query<Listing>, QueryRejection>,
) -> Result<Statement, Problem> {
    let Query(listing) = listing?;
    let (own, span_s) = (caller.own("member", listing.member.as_deref())?, listing.span_s(caller)?);
    shelves::ask(caller, own, listing.shelf, move |mut turn| draw_up(&mut turn, own, &listing, span_s)).await
}

fn draw_up(
    turn: &mut Turn<Handset>,
    own: MemberId,
    listing: &Listing,
    span_s: Option<Range<f64>>,
) -> Result<Statement, Problem> {
    let is_tills = listing.is_tills();
    let (tills_span_s, span_s) = if is_tills && !listing.today { (span_s, None) } else { (None, span_s) };
    let period =
        is_tills.then(|| Period::new(turn, own, listing, tills_span_s.as_ref(), false)).transpose()?;
    let refunds = BTreeMap::from_iter(turn.node.given_back(own).into_iter().map(|it| (it.source, it)));
    let (charter, mut takings) = (turn.node.charter(), turn.node.held_takings());
    let (mut payments, mut past) = (payments_of(turn.node, own), past_lines(turn, own));
    takings.retain(|held| held.taking.payee == own);
    if let Some(Period { trade, .. }) = &period {
        let line_of = |source| trade.get(&refunds.get(&source).filter(|it| it.ticks.moved.is_some())?.entry);
        takings.retain(|held| trade.contains_key(&Entry::of(&held.taking)));
        payments.retain(|payment| line_of(Source::Request(payment.request)).is_some());
        past.retain(|(_, source, _)| line_of(*source).is_some());
        for (_, source, line) in &mut past {
            if line_of(*source).is_some_and(|it| it.booking == Booking::Earlier) {
                line.kind = Kind::EarlierRefund;
            }
        }
    }
    let taken: i128 = takings.iter().map(|held| i128::from(held.taking.amount)).sum();
    let spent = sum(payments.iter().filter(|payment| is_spent(payment)))
        - past.iter().map(|(.., line)| line.amount).sum::<i128>();

    let mut finds = listing.finder(charter);
    let mut of_sale = BTreeSet::new();
    if let Some(number) = listing.sale_number().filter(|_| is_tills) {
        let paid = load_till(turn, own, |_| true)?.paid.into_iter();
        let paid = paid.filter(|it| it.for_sale.is_some_and(|sale| sale.0 == number));
        of_sale.extend(paid.map(|it| (it.taking.payer, Some(it.taking.seq))));
    }
    let mut is_wanted = |with, seq, at_s: f64| {
        span_s.as_ref().is_none_or(|span_s| span_s.contains(&at_s))
            && (finds(with) || of_sale.contains(&(with, seq)))
    };
    let refunded_by = |source| refunds.get(&source).map(|it| it.entry.seq);
    // A date has the lines that bear it. `since_s` goes by arrival, so that whoever follows by it misses none.
    let made = if listing.date.is_some() { times_made(turn, own)? } else { BTreeMap::new() };
    takings.retain(|Held { taking: it, .. }| {
        let at_s = made.get(&(it.payer, it.seq)).copied().unwrap_or(it.received_at.as_secs_f64());
        is_wanted(it.payer, Some(it.seq), at_s)
    });
    payments.retain(|it| {
        is_wanted(it.purchase.payee, refunded_by(Source::Request(it.request)), it.keyed_at.as_secs_f64())
    });
    past.retain(|(with, source, line)| is_wanted(*with, refunded_by(*source), line.at_s));
    let (count, limit) = (takings.len() + payments.len() + past.len(), listing.limit.unwrap_or(usize::MAX));

    let newest =
        BTreeSet::from_iter(takings.iter().rev().take(limit).map(|it| (it.taking.payer, it.taking.seq)));
    let is_newest = |taking: &Taking| newest.contains(&(taking.payer, taking.seq));
    let refunded = BTreeSet::from_iter(refunds.values().map(|it| (it.entry.customer, it.entry.seq)));
    let is_refunded = |taking: &Taking| refunded.contains(&(taking.payer, taking.seq));
    let till = load_till(turn, own, |held| is_newest(&held.taking) || is_refunded(&held.taking))?;
    let name = |member| charter.member(member).name.to_owned();
    let paid_in = till.paid.iter().filter(|paid| is_newest(&paid.taking)).map(|paid| Line {
        at_s: paid.taking.received_at.as_secs_f64(),
        made_s: made_s(turn.node, paid),
        stamped_s: stamped_s(turn.node, paid),
        with: name(paid.taking.payer),
        amount: paid.taking.amount.into(),
        state: State::Completed,
        moved: true,
        kind: match paid.refund_of {
            Some(_) => Kind::RefundReceived,
            None if !paid.is_trade() => Kind::Payment,
            None if paid.is_recovered => Kind::EarlierTaking,
            None => Kind::Taking,
        },
        sale: paid.for_sale.map(|number| number.0),
        server: paid.server.clone(),
        note: if paid.is_recovered {
            format!("(earlier payment) {}", paid.note()).trim_end().into()
        } else {
            paid.note()
        },
        id: None,
        seq: Some(paid.taking.seq),
        own_seq: paid.refund_of,
    });
    let by_number = BTreeMap::from_iter(till.paid.iter().map(|it| ((it.taking.payer, it.taking.seq), it)));
    let name_sale = |source, line: Line| {
        let refund = refunds.get(&source).filter(|_| is_tills);
        let paid = refund.and_then(|it| by_number.get(&(it.entry.customer, it.entry.seq)));
        let sale = paid.and_then(|it| it.for_sale).map(|number| number.0);
        Line { sale: line.sale.or(sale), server: paid.and_then(|it| it.server.clone()), ..line }
    };
    let line_of = |payment: Payment| Line {
        at_s: payment.keyed_at.as_secs_f64(),
        made_s: None,
        stamped_s: None,
        with: name(payment.purchase.payee),
        amount: if payment.is_sum_known { -i128::from(payment.purchase.amount) } else { 0 },
        state: State::of(&payment),
        moved: is_spent(&payment),
        kind: payment.purchase.paid_for.refund_of().map_or(Kind::Payment, |_| Kind::RefundGiven),
        sale: payment.purchase.sale().map(|number| number.0),
        server: None,
        note: payment.purchase.note,
        id: Some(payment.request.0),
        seq: None,
        own_seq: payment.seq,
    };
    let paid_out = payments.into_iter().map(|it| name_sale(Source::Request(it.request), line_of(it)));
    let past = past.into_iter().map(|(_, source, line)| name_sale(source, line));
    let paid_out = newest_first(past, paid_out).into_iter().rev();
    let mut lines = newest_first(paid_in, paid_out);
    lines.truncate(limit);
    let is_whole = span_s.is_none() && listing.search.is_empty() && lines.len() == count;
    let opening = if is_whole && !is_tills { charter.opening_balance(own) } else { 0 };
    let due = match period.map(|period| period.sums()) {
        Some(sums) => Some(sums.total - sums.refunded + sums.earlier),
        None => turn.node.balance(own),
    };
    let unlisted = due.filter(|_| is_whole).map_or(0, |due| due - opening - taken + spent);
    Ok(Statement { lines, count, opening, unlisted })
}

async fn csv(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Result<String, Problem> {
    let listing = listing?;
    let (zone, is_tills) = (listing.zone(&caller)?, listing.is_tills());
    Ok(statement(&caller, Ok(listing)).await?.to_csv(&caller.clock, &zone, is_tills))
}
