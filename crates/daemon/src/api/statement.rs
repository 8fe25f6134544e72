//! A member's statement, drawn up from the wallet's takings and payments.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use aide::axum::ApiRouter;
use aide::axum::routing::get;
use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use harrow_base::Time;
use harrow_charter::MemberId;
use harrow_charter::stewardship::Closure;
use harrow_ledger::papers::Order;
use harrow_ledger::wallet::Held;
use harrow_node::pairing::{Booking, Entry, Source};
use harrow_node::{Handset, Payment, Taking};

use super::account::{is_spent, payments_of, sum};
use super::backups::shelves;
use super::forms::{State, made_s, stamped_s};
use super::till::{Listing, Period, load_till, reading_s};
use super::{Caller, Household, Problem};
use crate::dates::Almanac;
use crate::driver::Turn;
use crate::statement::balances::{Balances, Movement, Place};
use crate::statement::dating;
use crate::statement::{Kind, Line, Statement, local_time, newest_first};

/// A till archives no taking while it has fewer than this, nor any that is younger than that.
const TAKINGS_ALWAYS_KEPT: usize = 200;
const TAKINGS_KEPT_S: f64 = 40.0 * 86_400.0;

pub fn routes() -> ApiRouter<Arc<Household>> {
    ApiRouter::new()
        .api_route("/v1/statement", get(async |caller, listing| statement(&caller, listing).await.map(Json)))
        .api_route("/v1/statement.csv", get(csv))
}

/// Since when the handset has a line for every payment, given that it lacks some.
fn listed_from_s(turn: &mut Turn<Handset>, own: MemberId) -> f64 {
    if turn.node.may_lack_orders(own) || !turn.node.is_balance_checked(own) {
        return f64::INFINITY;
    }
    let lost = turn.node.day_book(own, turn.now).and_then(|book| book.whole_from);
    let has_archived = turn.node.held_takings().len() >= TAKINGS_ALWAYS_KEPT;
    let archived_s =
        has_archived.then(|| turn.now.max(turn.node.date(turn.now)).as_secs_f64() - TAKINGS_KEPT_S);
    lost.map(|date| dating::unless_near(reading_s(turn, date), date).unwrap_or(reading_s(turn, date)))
        .into_iter()
        .chain(archived_s)
        .reduce(f64::max)
        .unwrap_or(f64::INFINITY)
}

/// `made` has the times of the lines that bear another than their own.
fn balances(turn: &mut Turn<Handset>, own: MemberId, made: &BTreeMap<Place, f64>) -> Balances {
    let takings = turn.node.held_takings().into_iter().filter(|held| held.taking.payee == own);
    let ins = takings.map(|held @ Held { taking: it, .. }| Movement {
        at_s: it.received_at.as_secs_f64(),
        latest_s: dating::latest_s(held),
        place: Place::Taking(it.payer, it.seq),
        amount: it.amount.into(),
    });
    let outs = payments_of(turn.node, own).into_iter().filter(is_spent).map(|it| Movement {
        at_s: it.keyed_at.as_secs_f64(),
        latest_s: None,
        place: Place::Paid(Source::Request(it.request)),
        amount: -i128::from(it.purchase.amount),
    });
    let past = past_lines(turn, own).into_iter();
    let past = past.map(|(_, source, it)| Movement {
        at_s: it.dated_s(),
        latest_s: None,
        place: Place::Paid(source),
        amount: it.amount,
    });
    let closures = closure_lines(turn, own).into_iter();
    let closures = closures.map(|(_, place, it)| Movement {
        at_s: it.dated_s(),
        latest_s: None,
        place,
        amount: it.amount,
    });
    let dated = |it: Movement| Movement { at_s: made.get(&it.place).copied().unwrap_or(it.at_s), ..it };
    let movements = Vec::from_iter(past.chain(outs).chain(ins).chain(closures).map(dated));
    let (founded_with, now) =
        (turn.node.charter().founding_balance(own), turn.node.balance(own).unwrap_or_default());
    Balances::new(founded_with, movements, now, || listed_from_s(turn, own))
}

/// The closed accounts whose balances the member has been given, and their own if that was closed. Each has the other party.
fn closure_lines(turn: &Turn<Handset>, own: MemberId) -> Vec<(MemberId, Place, Line)> {
    let charter = turn.node.charter();
    let line = |(place, (date_s, closure)): (usize, (u32, &Closure))| {
        let (_, amount) = closure.postings().into_iter().find(|it| it.0 == own)?;
        let with = if closure.heir == own { closure.member } else { closure.heir };
        let date = Time::from_secs(date_s.into());
        let at_s = reading_s(turn, date);
        let line = Line {
            at_s,
            made_s: dating::unless_near(at_s, date),
            stamped_s: None,
            local_time: None,
            balance: None,
            with: charter.member(with).name.to_owned(),
            amount,
            state: State::Completed,
            moved: true,
            kind: Kind::Payment,
            sale: None,
            server: None,
            note: "(account closed)".into(),
            id: None,
            seq: None,
            own_seq: None,
        };
        Some((with, Place::Closure(place), line))
    };
    charter.closures().enumerate().filter_map(line).collect()
}

/// The payments that another device made, or a handset that this one has replaced, each with its payee and number.
fn past_lines(turn: &Turn<Handset>, member: MemberId) -> Vec<(MemberId, Source, Line)> {
    let (charter, today) = (turn.node.charter(), turn.node.date(turn.now));
    let line = |(order, date): (Order, Time)| {
        let (payee, amount) = order.payment().filter(|_| order.is_listed(charter))?;
        let at_s = (turn.now - today.since(date)).as_secs_f64();
        let line = Line {
            server: None,
            local_time: None,
            balance: None,
            at_s,
            made_s: dating::unless_near(at_s, date.min(today)),
            stamped_s: None,
            with: charter.member(payee).name.to_owned(),
            amount: -i128::from(amount),
            state: State::of_past(turn.node, member, order.seq),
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
    let (almanac, shelf) = (listing.almanac(caller)?, listing.shelf);
    shelves::ask(caller, own, shelf, move |mut turn| draw_up(&mut turn, own, &listing, span_s, &almanac))
        .await
}

fn draw_up(
    turn: &mut Turn<Handset>,
    own: MemberId,
    listing: &Listing,
    span_s: Option<Range<f64>>,
    almanac: &Almanac,
) -> Result<Statement, Problem> {
    let is_tills = listing.is_tills();
    let (tills_span_s, span_s) = if is_tills && !listing.today { (span_s, None) } else { (None, span_s) };
    let period =
        is_tills.then(|| Period::new(turn, own, listing, tills_span_s.as_ref(), false)).transpose()?;
    let dates = listing.dates()?;
    let made = {
        let takings =
            Vec::from_iter(turn.node.held_takings().into_iter().filter(|it| it.taking.payee == own));
        dating::of(&takings, &payments_of(turn.node, own))
    };
    let taking_made_s = |it: &Taking| made.get(&Place::Taking(it.payer, it.seq)).copied();
    let payment_made_s = |it: &Payment| made.get(&Place::Paid(Source::Request(it.request))).copied();
    let balances = (!is_tills).then(|| balances(turn, own, &made));
    let balance_after = |place| balances.as_ref()?.after(place);
    let refunds = BTreeMap::from_iter(turn.node.given_back(own).into_iter().map(|it| (it.source, it)));
    let (charter, mut takings) = (turn.node.charter(), turn.node.held_takings());
    let (mut payments, mut past) = (payments_of(turn.node, own), past_lines(turn, own));
    // One that is repeated on another disk goes back to its order's date.
    payments.sort_by_key(|it| it.keyed_at);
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
    // A date has the lines that bear it. `since_s` goes by arrival, so that whoever follows by it misses none.
    let is_by_date = listing.date.is_some() || !dates.is_whole();
    let mut is_wanted = |with, seq, at_s: f64, made_s: Option<f64>| {
        span_s.as_ref().is_none_or(|span_s| span_s.contains(&made_s.filter(|_| is_by_date).unwrap_or(at_s)))
            && (finds(with) || of_sale.contains(&(with, seq)))
    };
    let refunded_by = |source| refunds.get(&source).map(|it| it.entry.seq);
    takings.retain(|Held { taking: it, .. }| {
        is_wanted(it.payer, Some(it.seq), it.received_at.as_secs_f64(), taking_made_s(it))
    });
    payments.retain(|it| {
        let seq = refunded_by(Source::Request(it.request));
        is_wanted(it.purchase.payee, seq, it.keyed_at.as_secs_f64(), payment_made_s(it))
    });
    past.retain(|(with, source, line)| is_wanted(*with, refunded_by(*source), line.at_s, line.made_s));
    let mut closures = closure_lines(turn, own);
    closures.retain(|(with, _, line)| !is_tills && is_wanted(*with, None, line.at_s, line.made_s));
    // Otherwise what was paid since the clock went back would be listed last.
    let was_clock_wrong = payments.iter().any(|it| payment_made_s(it).is_some())
        || takings.iter().any(|it| !it.is_recovered && taking_made_s(&it.taking).is_some());
    let inherited: i128 = closures.iter().map(|(.., line)| line.amount).sum();
    let mut count = takings.len() + payments.len() + past.len() + closures.len();
    // Notes take long to work out, so a line that cannot be listed is not made.
    let limit = listing
        .limit
        .filter(|_| listing.find.is_empty() && (made.is_empty() || !is_by_date))
        .unwrap_or(usize::MAX);

    let newest =
        BTreeSet::from_iter(takings.iter().rev().take(limit).map(|it| (it.taking.payer, it.taking.seq)));
    let is_newest = |taking: &Taking| newest.contains(&(taking.payer, taking.seq));
    let refunded = BTreeSet::from_iter(refunds.values().map(|it| (it.entry.customer, it.entry.seq)));
    let is_refunded = |taking: &Taking| refunded.contains(&(taking.payer, taking.seq));
    let till = load_till(turn, own, |held| is_newest(&held.taking) || is_refunded(&held.taking))?;
    let name = |member| charter.member(member).name.to_owned();
    let paid_in = till.paid.iter().filter(|paid| is_newest(&paid.taking)).map(|paid| Line {
        at_s: paid.taking.received_at.as_secs_f64(),
        local_time: None,
        balance: balance_after(Place::Taking(paid.taking.payer, paid.taking.seq)),
        made_s: match is_tills {
            true => made_s(turn.node, paid),
            false => taking_made_s(&paid.taking),
        },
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
        let (server, balance) = (paid.and_then(|it| it.server.clone()), balance_after(Place::Paid(source)));
        Line { sale: line.sale.or(sale), server, balance, ..line }
    };
    let line_of = |payment: Payment| Line {
        at_s: payment.keyed_at.as_secs_f64(),
        local_time: None,
        balance: None,
        made_s: payment_made_s(&payment),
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
    for (_, place, line) in closures {
        let later = lines.iter().take_while(|it| it.at_s > line.at_s).count();
        lines.insert(later, Line { balance: balance_after(place), ..line });
    }
    if !dates.is_whole() && lines.iter().any(|it| it.made_s.is_some()) || was_clock_wrong && !is_tills {
        lines.sort_by(|one, other| other.dated_s().total_cmp(&one.dated_s()));
    }
    if !listing.find.is_empty() {
        lines.retain(Line::finder(&listing.find, charter, almanac));
        count = lines.len();
    }
    lines.truncate(listing.limit.unwrap_or(usize::MAX));
    lines.iter_mut().for_each(|it| it.local_time = local_time(&almanac.clock, &almanac.zone, it.dated_s()));
    let is_whole =
        span_s.is_none() && listing.search.is_empty() && listing.find.is_empty() && lines.len() == count;
    let opening = if is_whole && !is_tills { charter.founding_balance(own) } else { 0 };
    let due = match period.map(|period| period.sums()) {
        Some(sums) => Some(sums.total - sums.refunded + sums.earlier),
        None => turn.node.balance(own),
    };
    let unlisted = due.filter(|_| is_whole).map_or(0, |due| due - opening - inherited - taken + spent);
    let summary = balances.zip(span_s).filter(|_| !dates.is_whole()).map(|(it, span_s)| it.summary(span_s));
    Ok(Statement { lines, count, opening, unlisted, summary })
}

async fn csv(caller: Caller, listing: Result<Query<Listing>, QueryRejection>) -> Result<String, Problem> {
    let listing = listing?;
    let (zone, is_tills) = (listing.almanac(&caller)?.zone, listing.is_tills());
    Ok(statement(&caller, Ok(listing)).await?.to_csv(&caller.clock, &zone, is_tills))
}
