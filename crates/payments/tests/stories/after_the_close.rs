//! When a market closes, hundreds of refusals want fresh totals at once. Each thing that they need is to be sent once.

use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Record, Total};
use harrow_payments::message::{AskCheck, Draft, Message, Nonce, Request, Try};
use harrow_payments::wallet::Outcome;

use crate::exchange::*;
use crate::kinds::*;
use crate::late_payments::{be_at_home, large_market};

const HOUR: u64 = 3600;

fn after_a_sale() -> Exchange {
    let mut exchange = Exchange::with_neighbours(150);
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(300);
    exchange.said.clear();
    exchange
}

/// The vendor's try with this number.
fn ask_for_fresh_totals(exchange: &mut Exchange, seat: Address, number: u16) {
    let ward = exchange.charter.member(VENDOR).ward;
    let request = Request::Check(AskCheck {
        member: VENDOR,
        nonce: Nonce(exchange.said.len() as u32),
        age_max_s: Some(60),
        needs_fresh: true,
        is_for_one_seat: false,
    });
    exchange.say(
        handset(VENDOR),
        seat,
        Message::Ask { ward, request, attempt: Try { number, is_urgent: true } },
    );
}

fn count(exchange: &Exchange, is_meant: impl Fn(&Message) -> bool) -> usize {
    exchange.said.iter().filter(|(.., it)| is_meant(it)).count()
}

fn passes_challenge(message: &Message) -> bool {
    matches!(message, Message::Sign { draft: Draft::Challenge(_), .. })
}

#[test]
fn seats_that_miss_a_refreshs_totals_fetch_them_from_their_peer_and_not_across_the_valley() {
    let mut exchange = after_a_sale();
    let seats = exchange.witnesses(VENDOR);
    exchange.lose(move |from, _, it| seats.contains(&from) && shows_totals(it));
    seats.into_iter().for_each(|seat| ask_for_fresh_totals(&mut exchange, seat, 0));
    exchange.wait_s(300);
    exchange.heal();
    exchange.wait_s(HOUR / 2);
    assert_eq!(count(&exchange, asks_fresh_totals), 1);
    let is_between_peers = |from, to| seats.contains(from) && seats.contains(to);
    assert!(exchange.said.iter().any(|(from, to, it)| is_between_peers(from, to) && shows_totals(it)));
}

#[test]
fn of_two_challenges_that_go_round_together_only_one_leads_to_a_refresh() {
    for order in [[0, 1], [1, 0]] {
        let mut exchange = after_a_sale();
        let seats = exchange.witnesses(VENDOR);
        exchange.lose(|_, _, it| passes_challenge(it));
        [2, 5].into_iter().for_each(|seat| ask_for_fresh_totals(&mut exchange, seats[seat], 0));
        exchange.wait_s(5);
        let under_way = Vec::from_iter(exchange.said.drain(..).filter(|(.., it)| passes_challenge(it)));
        exchange.heal();
        for (from, to, challenge) in order.map(|it| under_way[it].clone()) {
            exchange.say(from, to, challenge);
            exchange.wait_s(0);
        }
        exchange.wait_s(HOUR / 2);
        assert_eq!(count(&exchange, asks_fresh_totals), 1, "{order:?}");
    }
}

/// A handset's eighth try would leave two seats out.
#[test]
fn a_first_challenge_passes_every_seat_however_long_the_handset_has_asked() {
    let mut exchange = after_a_sale();
    let seats = exchange.witnesses(VENDOR);
    ask_for_fresh_totals(&mut exchange, seats[3], 7);
    exchange.wait_s(5);
    assert_eq!(count(&exchange, passes_challenge), seats.len() - 1);
}

#[test]
fn the_lines_of_a_refresh_go_round_their_signers_as_bare_names() {
    let mut exchange = after_a_sale();
    let seat = exchange.witnesses(VENDOR)[0];
    ask_for_fresh_totals(&mut exchange, seat, 0);
    exchange.wait_s(5);
    let is_bare = |it: &Message| matches!(it, Message::Sign { draft: Draft::Totals((it, _)), .. } if it.body.lines == [(VENDOR, Total::ZERO)]);
    assert_eq!(count(&exchange, is_bare), 4);
    let is_whole = |it: &Message| matches!(it, Message::Show { record: Record::Totals(it) } if it.body.lines[0].1.sum == 20);
    assert_eq!(count(&exchange, is_whole), 2, "to the seat that asked, and from there to its peers");
}

#[test]
fn a_seat_that_lacks_a_payment_passes_such_lines_on_with_their_signatures() {
    let mut exchange = Exchange::with_neighbours(150);
    let laggard = exchange.witnesses(ANN)[2];
    exchange.lose(move |from, to, _| [from, to].contains(&laggard));
    let paused = exchange.pause(laggard);
    exchange.pay(ANN, VENDOR, 20);
    exchange.wait_s(300);
    exchange.resume(paused);
    let is_draft = |it: &Message| matches!(it, Message::Sign { draft: Draft::Totals(_), .. });
    exchange.lose(move |_, to, it| is_draft(it) || to == laggard);
    let seat = exchange.witnesses(VENDOR)[0];
    ask_for_fresh_totals(&mut exchange, seat, 0);
    exchange.wait_s(5);
    let (from, _, draft) = exchange.said.drain(..).find(|(.., it)| is_draft(it)).unwrap();
    exchange.lose(move |from, _, it| from == laggard && !is_draft(it));
    exchange.say(from, laggard, draft);
    exchange.wait_s(0);
    let passed_on = exchange.said.iter().find(|(from, _, it)| *from == laggard && is_draft(it));
    assert!(matches!(passed_on, Some((.., Message::Sign { draft, .. })) if draft.signers().count() == 1));
    assert!(count(&exchange, shows_totals) > 0);
}

const SHOPPERS: [MemberId; 3] = [ANN, BEN, CAT];

/// Each has keyed in more than they have, and has been home for two hours when word of the market dies. Texts are jammed.
fn close_on_three_refusals() -> (Exchange, [harrow_base::RequestId; 3]) {
    let mut exchange = large_market();
    (exchange.is_market_day, exchange.are_texts_jammed, exchange.market) = (true, true, Some(0.9));
    let requests = SHOPPERS.map(|payer| exchange.pay(payer, VENDOR, LIMIT + 1));
    be_at_home(&mut exchange, &SHOPPERS);
    exchange.wait_s(2 * HOUR);
    (exchange.is_market_day, exchange.market) = (false, None);
    exchange.said.clear();
    (exchange, requests)
}

#[test]
fn in_a_jam_the_refusals_that_a_market_leaves_are_asked_about_once_and_share_one_draft() {
    let (mut exchange, requests) = close_on_three_refusals();
    exchange.wait_s(HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Refused); 3]);
    assert_eq!(count(&exchange, asks_check), 3);
    assert_eq!(count(&exchange, |it| matches!(it, Message::Sign { draft: Draft::Check(_), .. })), 0);
    assert_eq!(count(&exchange, |it| matches!(it, Message::Sign { draft: Draft::Checks(_), .. })), 4);
}

#[test]
fn in_a_jam_no_left_over_refusal_is_answered_each_hour_from_totals_that_are_too_old() {
    let (mut exchange, requests) = close_on_three_refusals();
    exchange.lose(|_, _, it| shows_totals(it));
    exchange.wait_s(10 * HOUR);
    let answers = count(&exchange, answers_check);
    assert!(answers <= 3, "{answers} answers");
    exchange.heal();
    exchange.wait_s(3 * HOUR);
    assert_eq!(requests.map(|it| exchange.outcome(it)), [Some(Outcome::Refused); 3], "the jam goes on");
}
