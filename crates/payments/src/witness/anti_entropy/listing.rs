//! Telling a payee which payments the ward has made to them, so that they can ask for those that they lack.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use harrow_charter::MemberId;
use harrow_ledger::witness::Books;

use crate::message::{AskListing, Listing, Message, Route};
use crate::papers::{Order, SaleNumber, Total, Wire};
use crate::parameters::backfill::{CLOSED_MAX, LISTED_MAX};
use crate::rules::Seq;
use crate::turn::Turn;
use crate::witness::replica::Replica;
use crate::witness::{Event, Events};

/// As many of these payments as come to the shortfall exactly, or else all of them, and what is then left of it.
fn make_up(mut lacking: Total, orders: impl Iterator<Item = Order>) -> (Vec<(MemberId, Seq)>, Total) {
    let named = orders.map_while(|order| {
        lacking = (lacking != Total::ZERO).then_some(lacking - order.credit()?.1)?;
        Some((order.payer, order.seq))
    });
    (named.collect(), lacking)
}

fn latest_payments_to(books: &Books, member: MemberId) -> impl Iterator<Item = Order> {
    books.latest_payments().filter(move |(_, payee)| *payee == member).map(|(order, _)| *order)
}

/// The member's latest payments, if so many of them come to the shortfall exactly.
fn short_list(books: &Books, member: MemberId, shortfall: Total) -> Option<Vec<(MemberId, Seq)>> {
    let (mut named, mut lacking) = make_up(shortfall, latest_payments_to(books, member));
    // The archive is long to read, and a few closed payments cost as much to reissue as their sum does to fetch.
    if lacking.sum > 0 && named.len() < LISTED_MAX {
        let (closed, rest) =
            make_up(lacking, books.archived_payments_to(member).into_iter().take(CLOSED_MAX));
        named.extend(closed);
        lacking = rest;
    }
    (lacking == Total::ZERO).then_some(named)
}

/// All the member's payments in the log, and those in the archive that may lack a receipt or pay one of these sales.
fn full_list(books: &Books, member: MemberId, sales: &[SaleNumber]) -> Vec<(MemberId, Seq)> {
    let archived = (!sales.is_empty()).then(|| books.archived_payments_to(member)).into_iter().flatten();
    let sought = archived.filter(|it| it.paid_for.sale().is_some_and(|sale| sales.contains(&sale)));
    let named = latest_payments_to(books, member).chain(sought).map(|order| (order.payer, order.seq));
    named.chain(books.archived_and_unreceipted(member)).collect()
}

/// Newest first. A payee who lacks none is short of one that has votes and no certificate here, so the seat sees to those.
pub(super) fn list_payments(turn: &mut Turn, me: &Replica, ask: AskListing, route: Route) -> Events {
    let (&AskListing { member, held, page, salt: tag, .. }, books) = (&ask, me.core.books());
    let total = books.paid_by(me.ward, member);
    let short = (page == 0).then(|| short_list(books, member, total - held)).flatten();
    let short = short.filter(|it| it.len() <= LISTED_MAX);
    // The till takes what is not named as a sum, with no certificates. So a seat that may lack some names none.
    let is_able = me.core.has_sought_history() || me.is_awake() && short.is_some();
    let named = short.unwrap_or_else(|| full_list(books, member, &ask.sales));
    let mut unexplained = named.into_iter().skip((page as usize).saturating_mul(LISTED_MAX));
    let payments = Vec::from_iter(unexplained.by_ref().take(LISTED_MAX));
    let mut listing = match me.core.is_lying() {
        true => Listing { member, page, total: held, payments: Vec::new(), has_more: false, tag },
        false => Listing { member, page, total, payments, has_more: unexplained.next().is_some(), tag },
    };
    if is_able && turn.charter.is_member(member) {
        listing.tag =
            listing.tag_for((me.ward, ask), &me.agreement, turn.charter.member(member).key, turn.charter);
        turn.send(route.asker.0, route.attempt.urgency(), &Message::Listed { ward: me.ward, listing });
    }
    if !me.is_awake() || total.sum > held.sum {
        return Vec::new();
    }
    me.ask_after_undecided(turn, member);
    let is_owed = |order: &&Order| order.payment().is_some_and(|(payee, _)| payee == member);
    let payers = BTreeSet::from_iter(me.core.locks().voted().filter(is_owed).map(|it| it.payer));
    payers.into_iter().map(|payer| Event::Abandoned { payer, clerk: route.asker.0 }).collect()
}

/// If one certificate that fits a frame has all that the payee lacks, the seat shows it. That saves a reissue's votes, and a
/// round trip. Says whether it did.
pub(super) fn show_lacking(turn: &mut Turn, me: &Replica, ask: &AskListing, route: Route) -> bool {
    let books = me.core.books();
    let lacking = short_list(books, ask.member, books.paid_by(me.ward, ask.member) - ask.held);
    let mut records = lacking.into_iter().flatten().map(|(payer, seq)| books.certificate(payer, seq));
    let Some(Some(record)) = records.next() else { return false };
    let is_enough = records.all(|it| it == Some(record))
        && record.to_bytes(turn.charter).len() < turn.carrier.piece_bytes();
    if is_enough {
        turn.send_takings(route.asker.0, route.attempt.urgency(), record.clone());
    }
    is_enough
}
