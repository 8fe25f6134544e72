//! A ward signs its totals as trade goes on, whatever the date, so that a wiped witness has little to fetch.

use std::collections::BTreeMap;

use harrow_base::Duration;
use harrow_base::disk::{Disk, Table};
use harrow_charter::{Address, QUORUM};
use harrow_ledger::audit::{certificates, remembers};
use harrow_ledger::papers::{Checkpoint, ClosedBooks, Height, Record, Stamp, Totals};
use harrow_payments::message::{Asker, Draft, Message, Request, Route, Try};
use harrow_payments::wallet::Outcome::Completed;

use crate::closing_the_books::{DAY_S, WEEK_S, assert_can_spend, closed, held, put_row, set_clocks, trade};
use crate::exchange::*;
use crate::kinds::{drafts_checkpoint, is_page};

pub fn sign(exchange: &Exchange, checkpoint: &mut Checkpoint, witnesses: &[Address]) {
    for (seat, &relay) in exchange.charter.witnesses(ANN).iter().enumerate() {
        if witnesses.contains(&Address::Relay(relay)) {
            checkpoint.sign(seat, &relay_secret(relay), &exchange.charter);
        }
    }
}

/// These witnesses restart with the totals as 0.3 wrote and signed them.
pub fn put_dated_closing(exchange: &mut Exchange, witnesses: &[Address], midnight: Stamp, totals: &Totals) {
    let accounts =
        Vec::from_iter(totals.accounts.iter().map(|(payer, it)| (payer, it.next, it.spent, it.heeded)));
    let (paid, digests): (BTreeMap<_, _>, BTreeMap<_, _>) =
        totals.paid.iter().map(|(&payee, it)| ((payee, it.sum), (payee, it.digest as u16))).unzip();
    let bytes = postcard::to_allocvec(&(accounts, paid, [0u8; 3], digests)).unwrap();
    let ward = exchange.charter.member(ANN).ward;
    let mut closing = Checkpoint::of(ward, Height::Midnight(midnight), &bytes);
    sign(exchange, &mut closing, &exchange.witnesses(ANN)[..QUORUM]);
    let books = ClosedBooks::try_from((closing, bytes)).unwrap();
    witnesses.iter().for_each(|&witness| put_row(exchange, witness, Table::new(0x13), &ward, &books));
}

/// Ann's ward has made no checkpoint, and will make none until the exchange is healed.
fn without_checkpoints() -> Exchange {
    let mut exchange = Exchange::new();
    exchange.lose(|_, _, it| drafts_checkpoint(it));
    exchange
}

/// Of the certificates at these places in the first witness's log.
fn totals_of(exchange: &Exchange, places: impl IntoIterator<Item = usize>) -> Totals {
    let held = certificates(&exchange.disks[&exchange.witnesses(ANN)[0]]).unwrap();
    let mut log = Vec::from_iter(held.into_iter().map(Record::Certificate));
    log.sort_by_key(Record::key);
    Totals::default().after(&Vec::from_iter(places.into_iter().map(|place| &log[place])))
}

fn draft(exchange: &Exchange, totals: Totals) -> Checkpoint {
    ClosedBooks::unsigned(exchange.charter.member(ANN).ward, totals).checkpoint
}

/// The last witness asks this one, and hears whether it signs.
fn signs(exchange: &mut Exchange, witness: Address, checkpoint: Checkpoint) -> bool {
    let (liar, said) = (exchange.witnesses(ANN)[6], exchange.said.len());
    exchange.lose(move |from, _, it| drafts_checkpoint(it) && from != liar);
    let route = Route::new(Asker(liar), Try::default());
    exchange.say(
        liar,
        witness,
        Message::Sign { ward: checkpoint.ward, draft: Draft::Checkpoint(checkpoint), route },
    );
    exchange.wait_s(1);
    let is_signed = |it: &Message| matches!(it, Message::Sign { draft, .. } if draft.signers().count() > 0);
    exchange.said[said..].iter().any(|(from, _, it)| *from == witness && is_signed(it))
}

fn spent_by_checkpoints(exchange: &Exchange) -> [i128; 7] {
    exchange.witnesses(ANN).map(|it| closed(exchange, it).map_or(0, |it| it.totals().account(ANN).spent))
}

#[test]
fn a_wiped_witness_votes_on_few_records_however_long_the_history_and_fetches_the_rest_afterwards() {
    let mut exchange = Exchange::new();
    (0..10).for_each(|_| trade(&mut exchange, ANN, BEN));
    let witnesses = exchange.witnesses(ANN);
    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.lose(|_, _, it| matches!(it, Message::Fetch { is_waking: false, .. }));
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.wait_s(300);
    let request = exchange.pay(ANN, BEN, 10);
    exchange.wait_s(60);
    assert_eq!(exchange.outcome(request), Some(Completed));
    assert!(held(&exchange, witnesses[0]) <= 40);

    exchange.settle();
    assert_eq!(held(&exchange, witnesses[0]), 301);
    assert_can_spend(&mut exchange, ANN, LIMIT - 3010);
}

#[test]
fn a_certificate_that_a_payee_is_owed_outlives_the_wiping_of_every_witness_in_turn() {
    let mut exchange = Exchange::new();
    exchange.switch_off(handset(CAT));
    exchange.pay(ANN, CAT, 77);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    for witness in exchange.witnesses(ANN) {
        exchange.restart_from(witness, Disk::new());
        exchange.wait_s(3600);
    }
    for witness in exchange.witnesses(ANN) {
        assert!(
            certificates(&exchange.disks[&witness]).unwrap().iter().any(|it| it.order_of(ANN, 0).is_some())
        );
    }
}

/// Without the claim's round it would turn down the epoch's first order, and could vote in an earlier round.
#[test]
fn a_wiped_witness_knows_a_claim_by_the_checkpoint_alone() {
    let mut exchange = Exchange::new();
    exchange.switch_on(handset(CAT));
    exchange
        .lose(|from, _, it| from == handset(CAT) && matches!(it, Message::Submit { .. }) && !is_claim(it));
    let request = exchange.pay(CAT, DAN, 5);
    exchange.wait_s(10);
    let cat = exchange.pause(handset(CAT));
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(3600);
    let witnesses = exchange.witnesses(ANN);
    assert_eq!(closed(&exchange, witnesses[1]).unwrap().totals().head(CAT), (0, 1));

    witnesses[5..].iter().for_each(|&witness| exchange.switch_off(witness));
    exchange.lose(move |_, to, it| to == witnesses[0] && matches!(it, Message::Show { record: Record::Certificate(it) } if it.batch.orders[0].is_claim()));
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.wait_s(300);
    exchange.resume(cat);
    exchange.wait_s(120);
    assert_eq!(exchange.outcome(request), Some(Completed));
}

#[test]
fn no_sound_witness_signs_or_believes_a_liars_totals() {
    let mut exchange = without_checkpoints();
    trade(&mut exchange, ANN, BEN);
    let (witnesses, totals) = (exchange.witnesses(ANN), totals_of(&exchange, 0..30));
    let diverted = Totals { paid: [(DAN, totals.paid[&BEN])].into(), ..totals.clone() };
    let [sound, mut forged] = [totals, diverted].map(|it| draft(&exchange, it));
    for &witness in &witnesses[..6] {
        assert!(
            !signs(&mut exchange, witness, forged.clone()) && signs(&mut exchange, witness, sound.clone())
        );
    }
    sign(&exchange, &mut forged, &witnesses[3..]);
    for &witness in &witnesses[..6] {
        exchange.say(
            witnesses[6],
            witness,
            Message::Closed { ward: forged.ward, checkpoint: Some(forged.clone()) },
        );
    }
    exchange.wait_s(60);
    assert!(
        !exchange.said.iter().any(|(.., it)| matches!(it, Message::Ask { request: Request::Page(_), .. }))
    );
}

#[test]
fn a_witness_signs_no_totals_that_count_less_than_it_has_signed_for_even_after_a_restart() {
    let mut exchange = without_checkpoints();
    for _ in 0..3 {
        exchange.pay(ANN, BEN, 1);
        exchange.wait_s(100);
    }
    let witness = exchange.witnesses(ANN)[0];
    for (count, is_signed) in [(2, true), (1, false), (3, true)] {
        let checkpoint = draft(&exchange, totals_of(&exchange, 0..count));
        assert_eq!(signs(&mut exchange, witness, checkpoint), is_signed, "{count}");
        exchange.switch_on(witness);
        exchange.wait_s(300);
    }
}

#[test]
fn a_witness_that_finds_its_own_signature_on_totals_that_it_has_forgotten_knows_that_its_disk_is_old() {
    let mut exchange = Exchange::new();
    let (witness, ward) = (exchange.witnesses(ANN)[0], exchange.charter.member(ANN).ward);
    let image = exchange.disks[&witness].clone();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(3600);
    exchange.lose(|_, _, it| matches!(it, Message::Compared { .. }));
    exchange.restart_from(witness, image);
    assert!(remembers(&exchange.disks[&witness], ward, false));
    exchange.wait_s(60);
    assert!(!remembers(&exchange.disks[&witness], ward, false));
}

#[test]
fn a_witness_that_has_missed_a_certificate_fetches_that_and_not_the_totals() {
    let mut exchange = Exchange::new();
    let deaf = exchange.witnesses(ANN)[6];
    exchange.lose(move |_, to, it| to == deaf || drafts_checkpoint(it));
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(600);
    exchange.settle();
    assert_eq!(spent_by_checkpoints(&exchange), [300; 7]);
    assert!(!exchange.said.iter().any(|(.., it)| is_page(it)));
}

#[test]
fn two_witnesses_that_swallow_every_draft_do_not_stop_checkpoints() {
    for pair in [[0, 1], [2, 5], [5, 6]] {
        let mut exchange = Exchange::new();
        let liars = pair.map(|seat| exchange.witnesses(ANN)[seat]);
        exchange.lose(move |from, _, it| liars.contains(&from) && drafts_checkpoint(it));
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(DAY_S);
        assert_eq!(spent_by_checkpoints(&exchange), [300; 7], "{pair:?}");
    }
}

/// Only four sign under the false date, and what they sign counts Cat's orders. Cat then signs no more.
#[test]
fn checkpoints_go_on_though_a_member_has_paid_only_under_a_false_date() {
    let mut exchange = Exchange::new();
    let deaf = exchange.witnesses(ANN)[4..].to_vec();
    exchange.lose(move |from, to, it| drafts_checkpoint(it) && (deaf.contains(&to) || deaf.contains(&from)));
    trade(&mut exchange, ANN, BEN);
    let true_time = exchange.now;
    set_clocks(&mut exchange, true_time + Duration::from_secs(60 * DAY_S));
    for _ in 0..2 {
        exchange.pay(CAT, BEN, 1);
        exchange.wait_s(600);
    }
    exchange.wait_s(WEEK_S);
    assert_eq!(spent_by_checkpoints(&exchange), [0; 7]);

    exchange.heal();
    set_clocks(&mut exchange, true_time);
    exchange.switch_off(handset(CAT));
    for weeks in 2..5 {
        trade(&mut exchange, ANN, BEN);
        exchange.wait_s(WEEK_S);
        assert_eq!(spent_by_checkpoints(&exchange), [300 * weeks; 7]);
    }
}

/// An earlier release has closed the books twice, and one witness has been off since the first time. The first midnight
/// was false: it is the same as the second, or later.
#[test]
fn a_witness_with_an_earlier_releases_false_closing_wakes_with_every_payment_since() {
    for days_ahead in [0, 14] {
        let mut exchange = without_checkpoints();
        let witnesses = exchange.witnesses(ANN);
        trade(&mut exchange, ANN, BEN);
        let (first, away) = (totals_of(&exchange, 0..29), exchange.disks[&witnesses[6]].clone());
        trade(&mut exchange, ANN, BEN);
        let second = totals_of(&exchange, 0..59);
        exchange.switch_off(witnesses[6]);
        exchange.wait_s(WEEK_S);
        let [midnight, false_one] =
            [0, days_ahead].map(|days| Stamp::horizon(exchange.now + Duration::from_secs(days * DAY_S)));
        put_dated_closing(&mut exchange, &witnesses[..6], midnight, &second);
        exchange.wait_s(3600);
        assert_eq!(held(&exchange, witnesses[0]), 2);

        exchange.disks.insert(witnesses[6], away);
        put_dated_closing(&mut exchange, &witnesses[6..], false_one, &first);
        exchange.wait_s(600);
        assert!(exchange.is_awake(witnesses[6]));
        assert_eq!(spent_by_checkpoints(&exchange), [590; 7]);

        exchange.settle();
        assert!(witnesses.iter().all(|&it| !closed(&exchange, it).unwrap().checkpoint.is_dated()));
        assert_can_spend(&mut exchange, BEN, LIMIT + 600);
    }
}

/// Five did sign it, and the liar that shows it gives none of its totals.
#[test]
fn a_checkpoint_whose_totals_nobody_gives_holds_no_witness_up() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let (witnesses, ward) = (exchange.witnesses(ANN), exchange.charter.member(ANN).ward);
    let mut hidden = Checkpoint::of(ward, Height::Count { numbers: 1000, rounds: 0 }, b"withheld");
    sign(&exchange, &mut hidden, &witnesses[..QUORUM]);
    exchange.wait_s(3600);
    exchange.restart_from(witnesses[0], Disk::new());
    exchange.say(witnesses[6], witnesses[0], Message::Closed { ward, checkpoint: Some(hidden) });
    exchange.wait_s(1800);
    assert!(exchange.is_awake(witnesses[0]));
    exchange.settle();
}

/// Liars have kept it to themselves until the ward has gone further. The one that is higher lacks some of Ann's orders.
#[test]
fn a_ward_does_not_go_back_to_a_checkpoint_that_five_signed_and_that_counts_less() {
    let mut exchange = Exchange::new();
    trade(&mut exchange, ANN, BEN);
    let earlier = totals_of(&exchange, 0..20);
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let (witnesses, mut higher) = (exchange.witnesses(ANN), earlier.clone());
    higher.accounts.entry(CAT).or_default().next = 100;
    let later = closed(&exchange, witnesses[0]);

    for totals in [earlier, higher] {
        let (bytes, mut hidden) = (totals.to_stored(), draft(&exchange, totals));
        sign(&exchange, &mut hidden, &witnesses[..QUORUM]);
        let (ward, name) = (hidden.ward, hidden.body.totals.name());
        for &witness in &witnesses[..6] {
            exchange.say(witnesses[6], witness, Message::Closed { ward, checkpoint: Some(hidden.clone()) });
            for peer in witnesses {
                exchange.say(peer, witness, Message::Page { ward, name, page: 0, bytes: bytes.clone() });
            }
        }
        for wait_s in [1, DAY_S] {
            exchange.wait_s(wait_s);
            assert!(witnesses.iter().all(|&it| closed(&exchange, it) == later));
        }
    }
    assert_can_spend(&mut exchange, BEN, LIMIT + 600);
}

/// These witnesses restart with the totals as 0.6 signed them, with no history.
pub fn put_earlier_checkpoint(exchange: &mut Exchange, witnesses: &[Address], totals: Totals) {
    put_checkpoint(exchange, witnesses, Totals { histories: BTreeMap::new(), ..totals });
}

fn put_checkpoint(exchange: &mut Exchange, witnesses: &[Address], totals: Totals) {
    let ward = exchange.charter.member(ANN).ward;
    let mut books = ClosedBooks::unsigned(ward, totals);
    sign(exchange, &mut books.checkpoint, &exchange.witnesses(ANN)[..QUORUM]);
    witnesses.iter().for_each(|&witness| put_row(exchange, witness, Table::new(0x13), &ward, &books));
}

/// Three took up the last checkpoint before the upgrade, and the rest have made their own at that height.
#[test]
fn a_ward_with_two_checkpoints_of_one_height_goes_on_from_the_one_that_signs_its_history() {
    let mut exchange = without_checkpoints();
    exchange.pay(ANN, BEN, 1);
    exchange.wait_s(60);
    let (witnesses, totals) = (exchange.witnesses(ANN), totals_of(&exchange, [0]));
    put_earlier_checkpoint(&mut exchange, &witnesses[..3], totals.clone());
    put_checkpoint(&mut exchange, &witnesses[3..], totals.clone());
    exchange.wait_s(3600);
    for witness in witnesses {
        assert!(exchange.is_awake(witness));
        assert_eq!(*closed(&exchange, witness).unwrap().totals(), totals);
    }
}

#[test]
fn a_ward_goes_on_from_a_checkpoint_that_signs_no_history_and_signs_that_of_its_later_orders() {
    let mut exchange = without_checkpoints();
    exchange.pay(ANN, BEN, 1);
    exchange.wait_s(60);
    let (witnesses, totals) = (exchange.witnesses(ANN), totals_of(&exchange, [0]));
    put_earlier_checkpoint(&mut exchange, &witnesses, totals);
    exchange.heal();
    trade(&mut exchange, ANN, BEN);
    exchange.wait_s(WEEK_S);
    let since = witnesses.map(|it| closed(&exchange, it).unwrap().totals().histories[&ANN].since);
    assert_eq!(since, [1; 7]);
}
