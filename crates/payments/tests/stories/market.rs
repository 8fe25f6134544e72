//! Clerks, the line and receipts, in a market that is in full swing.

use harrow_base::{Duration, RequestId, Time};
use harrow_charter::{Address, MemberId};
use harrow_ledger::papers::{Certificate, Stamp};
use harrow_payments::message::{Load, Message, Queue, Spare, Ticket};
use harrow_payments::wallet::Outcome::Completed;

use crate::cheats::{chain, order, signed_by};
use crate::exchange::*;

/// Someone in the crowd who takes no other part.
pub const STRANGER: Address = GUEST;

pub fn market(scarcity: f32) -> Exchange {
    market_of(20, scarcity)
}

pub fn market_of(neighbours: u32, scarcity: f32) -> Exchange {
    let mut exchange = Exchange::with_neighbours(neighbours);
    exchange.market = Some(scarcity);
    announce(&mut exchange, VENDOR, 8);
    exchange.wait_s(1);
    exchange
}

/// A clerk says that a batch has left for this member's ward.
pub fn announce(exchange: &mut Exchange, ward_of: MemberId, orders: u8) {
    let ticket =
        Ticket { ward: exchange.charter.member(ward_of).ward, stamp: Stamp::at(exchange.now), orders };
    exchange.say(STRANGER, Address::Nearby, Message::Departed { ticket, queue: Queue::of(0.0) });
}

fn is_in_room(message: &Message) -> bool {
    matches!(message, Message::Offer { .. } | Message::Roll { .. } | Message::Handover { .. })
}

/// When each batch left in the next while, from whom, and with how many orders.
fn departures(exchange: &mut Exchange, seconds: u64) -> Vec<(Time, Address, usize)> {
    let mut departures = Vec::new();
    for _ in 0..seconds {
        let heard = exchange.said.len();
        exchange.wait_s(1);
        for (from, _, message) in &exchange.said[heard..] {
            if let Message::Submit { submission } = message {
                departures.push((exchange.now, *from, submission.batch.orders.len()));
            }
        }
    }
    departures
}

pub fn pay_in_turn(exchange: &mut Exchange, payers: &[MemberId], pause_s: u64) -> Vec<RequestId> {
    let pay = |&payer: &MemberId| {
        let request = exchange.pay(payer, VENDOR, 100);
        exchange.wait_s(pause_s);
        request
    };
    payers.iter().map(pay).collect()
}

pub fn are_completed(exchange: &Exchange, requests: &[RequestId]) -> bool {
    requests.iter().all(|&request| exchange.outcome(request) == Some(Completed))
}

#[test]
fn batches_that_are_ready_together_leave_a_gap_apart_in_the_order_that_they_came() {
    // At this scarcity the gap is 17 s. The line is told in quarters of a gap, rounded down.
    let mut exchange = market(1.44);
    exchange.lose(|_, _, message| is_in_room(message));
    let payers = [CAT, ANN, DAN, BEN];
    let requests = pay_in_turn(&mut exchange, &payers, 1);
    let left = departures(&mut exchange, 200);
    assert_eq!(Vec::from_iter(left.iter().map(|&(_, clerk, _)| clerk)), payers.map(handset));
    assert!(
        left.windows(2).all(|pair| (13..=18).contains(&pair[1].0.since(pair[0].0).as_secs())),
        "{left:?}"
    );
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn two_clerks_who_find_each_other_in_one_room_send_one_batch() {
    let mut exchange = market(0.0);
    exchange.lose(|_, _, message| is_in_room(message));
    let mut requests = pay_in_turn(&mut exchange, &[ANN, BEN], 10);
    let has_called = |clerk| {
        exchange
            .said
            .iter()
            .any(|(from, _, it)| *from == handset(clerk) && matches!(it, Message::Roll { .. }))
    };
    assert!(has_called(ANN) && has_called(BEN));

    exchange.heal();
    requests.push(exchange.pay(CAT, VENDOR, 100));
    let left = departures(&mut exchange, 200);
    assert!(matches!(left[..], [(_, _, 3)]), "{left:?}");
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_stallholder_reads_its_receipts_out_together_in_a_room() {
    let mut exchange = market(0.0);
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 5);
    exchange.wait_until_said(|message| matches!(message, Message::Cry { .. }));
    exchange.wait_s(5);
    assert!(are_completed(&exchange, &requests));
    exchange.wait_s(600);
    for (_, to, message) in &exchange.said {
        if let Message::Receipts { paid } = message {
            assert!(matches!(to, Address::Room(_)) && paid.len() == 3);
        }
        assert!(!matches!(message, Message::Receipt { .. } | Message::WantReceipt { .. }));
    }
}

#[test]
fn a_payer_who_misses_the_reading_asks_the_stallholder_and_troubles_no_relay() {
    let mut exchange = market(0.0);
    let mut has_asked = false;
    exchange.lose(move |_, to, message| {
        has_asked |= matches!(message, Message::WantReceipt { .. });
        to == handset(BEN) && matches!(message, Message::Receipts { .. }) && !has_asked
    });
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN], 5);
    exchange.wait_until_said(|message| matches!(message, Message::Cry { .. }));
    exchange.wait_s(5);
    assert_eq!((exchange.outcome(requests[0]), exchange.outcome(requests[1])), (Some(Completed), None));

    exchange.wait_s(20);
    assert!(are_completed(&exchange, &requests));
    let mut questions = exchange.said.iter().filter(|(.., it)| matches!(it, Message::WantReceipt { .. }));
    assert!(matches!((questions.next(), questions.next()), (Some((_, Address::InEarshot(_), _)), None)));
}

#[test]
fn a_round_up_for_one_payer_who_missed_a_rushs_reading_answers_the_others_too() {
    let mut exchange = market(0.0);
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT], 5);
    while exchange.takings(VENDOR).is_empty() {
        (40..50).for_each(|orders| announce(&mut exchange, VENDOR, orders));
        exchange.wait_s(30);
    }
    // Nobody hears the reading, and only Ann is heard to ask.
    let mut has_asked = false;
    exchange.lose(move |from, _, message| {
        let is_question = matches!(message, Message::WantReceipt { .. });
        has_asked |= is_question && from == handset(ANN);
        is_question && from != handset(ANN) || matches!(message, Message::Receipts { .. }) && !has_asked
    });
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_stall_that_is_short_of_airtime_reads_once_and_answers_later_questions_together() {
    let mut exchange = market(0.0);
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT, DAN], 5);
    exchange.reserve = Duration::from_secs(4);
    let mut has_asked = false;
    exchange.lose(move |_, _, message| {
        has_asked |= matches!(message, Message::WantReceipt { .. });
        matches!(message, Message::Receipts { .. }) && !has_asked
    });
    exchange.wait_s(300);
    assert!(are_completed(&exchange, &requests));
    let frames = exchange.said.iter().filter(|(from, ..)| *from == handset(VENDOR)).map(|&(_, to, _)| to);
    assert!(matches!(Vec::from_iter(frames)[..], [Address::Room(_), Address::Nearby, Address::Nearby]));
}

#[test]
fn batches_save_airtime_for_a_rush_only_until_the_market_ebbs() {
    let [full, ebbing] = [false, true].map(|is_ebbing| {
        departure_after(|exchange| {
            exchange.is_market_ebbing = is_ebbing;
            cry_spare(exchange, 7);
        })
    });
    assert!(ebbing * 3 / 2 < full, "{full:?} against {ebbing:?}");
}

/// The batch that Ann has gathered is lost four times. How long she then waits before sending it again.
fn wait_for_lost_batch(later_payers: &[MemberId], luck: u64) -> Duration {
    let mut exchange = market(0.0);
    // Each turn draws on the story's dice.
    (0..luck).for_each(|_| exchange.say(STRANGER, handset(DAN), Message::Missed { payer: DAN, seq: 9 }));
    // With less, the later batch's seal would also lengthen the interval.
    exchange.reserve = Duration::from_secs(14);
    exchange.lose(|from, _, message| from == handset(ANN) && matches!(message, Message::Submit { .. }));
    pay_in_turn(&mut exchange, &[ANN, CAT], 5);
    (0..4).for_each(|_| exchange.wait_until_said(|it| matches!(it, Message::Submit { .. })));
    let sent_at = exchange.now;
    pay_in_turn(&mut exchange, later_payers, 0);
    let left = departures(&mut exchange, 400);
    let again = left.iter().find(|&&(_, clerk, orders)| clerk == handset(ANN) && orders == 2);
    again.unwrap().0.since(sent_at)
}

#[test]
fn an_aggregator_stops_backing_off_once_the_ward_has_answered_another() {
    let mean = |payers| (0..8).map(|luck| wait_for_lost_batch(payers, luck)).sum::<Duration>() / 8;
    let (alone, overtaken) = (mean(&[]), mean(&[BEN]));
    assert!(overtaken + Duration::from_secs(8) < alone, "{alone:?}, {overtaken:?}");
}

/// How long Ann's batch takes to leave, after `hear` has had its say.
fn departure_after(hear: impl FnOnce(&mut Exchange)) -> Duration {
    let mut exchange = market(0.0);
    hear(&mut exchange);
    exchange.wait_s(1);
    let paid_at = exchange.now;
    exchange.pay(ANN, BEN, 100);
    departures(&mut exchange, 400)[0].0.since(paid_at)
}

#[test]
fn a_queue_holds_up_only_its_own_ward() {
    let behind_queue_of = |member| {
        departure_after(|exchange| {
            let (ward, queue) = (exchange.charter.member(member).ward, Queue::of(40.0));
            exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
        })
    };
    let usual = departure_after(|_| ());
    assert_eq!(behind_queue_of(VENDOR).as_secs(), usual.as_secs());
    assert!(behind_queue_of(ANN) > usual + Duration::from_secs(30));
}

#[test]
fn the_interval_grows_with_the_congestion_that_the_last_batch_met() {
    let after_strain = |strain| {
        departure_after(|exchange| {
            let certificate = signed_by(exchange, order(DAN, 0, BEN, 100), 5);
            let load = Some(Load::new(Spare::PLENTY, strain));
            announce(exchange, ANN, 8);
            exchange.say(STRANGER, Address::Nearby, Message::Cry { certificate, load });
            let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(8.0));
            exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
        })
    };
    let intervals = [0.0, 2.0, 3.0].map(after_strain);
    assert!(intervals.is_sorted_by(|a, b| *a + Duration::from_secs(10) < *b), "{intervals:?}");
}

#[test]
fn nearly_dry_relays_slow_only_the_ward_whose_batch_met_them() {
    let after = |payer, in_hand_s| {
        departure_after(|exchange| {
            let certificate = signed_by(exchange, order(payer, 0, CAT, 100), 5);
            let load = Some(Load::new(Spare::of(Duration::from_secs(in_hand_s)), 0.0));
            exchange.say(STRANGER, Address::Nearby, Message::Cry { certificate, load });
            let (ward, queue) = (exchange.charter.member(ANN).ward, Queue::of(2.0));
            exchange.say(STRANGER, Address::Nearby, Message::Delayed { ward, queue });
        })
    };
    let usual = after(VENDOR, 14);
    assert_eq!(after(VENDOR, 0).as_secs(), usual.as_secs());
    let waits = [9, 6, 0].map(|in_hand_s| after(BEN, in_hand_s).as_secs());
    assert!(usual.as_secs() < waits[0] && waits.is_sorted_by(|a, b| a * 6 / 5 < *b), "{usual:?}, {waits:?}");
    assert!(waits[0] < 50 && waits[1] < 65 && (3 * waits[0]..200).contains(&waits[2]), "{waits:?}");
}

#[test]
fn one_low_reading_lengthens_the_interval_less_than_several() {
    let after = |readings_s: [u64; 3]| {
        departure_after(|exchange| {
            for in_hand_s in readings_s {
                cry_spare(exchange, in_hand_s);
                exchange.wait_s(20);
            }
        })
    };
    let [once, always] = [[14, 14, 6], [6, 6, 6]].map(after);
    assert!(once * 5 / 4 < always, "{once:?}, {always:?}");
}

#[test]
fn strain_that_is_overheard_counts_though_the_last_batch_met_none() {
    let [idle, strained] = [0.0, 1.5].map(|scarcity| {
        departure_after(|exchange| {
            cry_spare(exchange, 14);
            exchange.market = Some(scarcity);
        })
    });
    assert!(idle + Duration::from_secs(5) < strained, "{idle:?}, {strained:?}");
}

fn announce_rush(exchange: &mut Exchange) {
    (60..75).for_each(|orders| announce(exchange, VENDOR, orders));
}

#[test]
fn the_relays_are_asked_to_save_less_only_once_a_rush_is_over() {
    let [during, after] = [0, 400].map(|pause_s| {
        departure_after(|exchange| {
            announce_rush(exchange);
            exchange.wait_s(pause_s);
            cry_spare(exchange, 7);
        })
    });
    assert!(after * 3 / 2 < during, "{during:?} against {after:?}");
}

/// A certificate of Ann's ward is called out, with word that a relay on its way had so much airtime in hand.
pub fn cry_spare(exchange: &mut Exchange, in_hand_s: u64) {
    // Ben's handset did not make this order, and its catching up would bring fresh word.
    exchange.lose(|from, _, _| from == handset(BEN));
    let certificate = signed_by(exchange, order(BEN, 0, CAT, 100), 5);
    let load = Some(Load::new(Spare::of(Duration::from_secs(in_hand_s)), 0.0));
    exchange.say(STRANGER, Address::Nearby, Message::Cry { certificate, load });
}

#[test]
fn a_dry_way_is_not_forgotten_while_its_batches_go_unanswered() {
    let after = |in_hand_s| {
        departure_after(|exchange| {
            cry_spare(exchange, in_hand_s);
            exchange.wait_s(700);
            announce(exchange, ANN, 8);
        })
    };
    let [dry, idle] = [0, 14].map(after);
    assert!(dry > 2 * idle, "{dry:?}, {idle:?}");
}

#[test]
fn each_loss_among_dry_relays_lengthens_the_gap_and_a_loss_among_others_does_not() {
    let gap = |in_hand_s, losses| {
        let mut exchange = market(0.0);
        cry_spare(&mut exchange, in_hand_s);
        let (ward, stamp) = (exchange.charter.member(ANN).ward, Stamp::at(exchange.now));
        for _ in 0..=losses {
            let departed =
                Message::Departed { ticket: Ticket { ward, stamp, orders: 8 }, queue: Queue::of(0.0) };
            exchange.say(STRANGER, Address::Nearby, departed);
            exchange.wait_s(6);
        }
        let since = exchange.now;
        exchange.pay(ANN, VENDOR, 100);
        departures(&mut exchange, 600)[0].0.since(since).as_secs()
    };
    let (dry, ample) = ([0, 2, 5].map(|losses| gap(0, losses)), gap(14, 5));
    assert!(dry.is_sorted_by(|a, b| a * 6 / 5 < *b) && ample < 60, "{dry:?}, {ample}");
}

#[test]
fn airtime_that_a_rush_has_spent_lengthens_the_interval_less() {
    let after = |full_batches| {
        departure_after(|exchange| {
            (0..full_batches).for_each(|more| announce(exchange, VENDOR, 30 + more));
            exchange.wait_s(900);
            announce(exchange, VENDOR, 8);
            cry_spare(exchange, 7);
        })
    };
    assert!(after(12) * 3 / 2 < after(1) && after(1) < Duration::from_secs(80));
}

/// The vendor's ward has not seen Ann's payment, without which the vendor cannot afford this one.
#[test]
fn a_payment_that_one_certificate_proves_does_not_wait_for_the_end_of_a_rush() {
    let mut exchange = market(0.0);
    exchange.pay(ANN, VENDOR, 900);
    exchange.wait_s(200);
    (1..12).for_each(|orders| announce(&mut exchange, ANN, 30 + orders));
    exchange.wait_s(1);
    exchange.pay(VENDOR, CAT, 800);
    for _ in 0..15 {
        announce(&mut exchange, ANN, 40);
        exchange.wait_s(10);
    }
    assert_eq!(exchange.takings(CAT).len(), 1);
}

#[test]
fn a_silent_ward_is_tried_ever_more_seldom_however_many_batches_wait() {
    let mut exchange = market(0.0);
    exchange.lose(|_, _, message| is_in_room(message) || matches!(message, Message::Submit { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT, DAN], 1);
    exchange.wait_s(900);
    let left = departures(&mut exchange, 900);
    assert!((2..=5).contains(&left.len()), "{left:?}");
    exchange.heal();
    exchange.wait_s(600);
    assert!(are_completed(&exchange, &requests));
}

/// No witness votes on a batch that is stamped more than a day ahead, so it must make way for another.
#[test]
fn a_clerk_gives_up_its_batch_when_the_date_has_gone_back() {
    let mut exchange = market(0.0);
    exchange.wait_s(3 * 86_400);
    announce(&mut exchange, VENDOR, 8);
    exchange.wait_s(1);
    exchange.lose(|_, _, message| matches!(message, Message::Submit { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, BEN, CAT, DAN], 1);
    exchange.wait_until_said(
        |it| matches!(it, Message::Submit { submission } if submission.batch.orders.len() > 1),
    );
    exchange.date_set_back = Duration::from_secs(2 * 86_400);
    exchange.heal();
    for _ in 0..15 {
        announce(&mut exchange, VENDOR, 8);
        exchange.wait_s(120);
    }
    assert!(are_completed(&exchange, &requests));
}

#[test]
fn a_second_payment_is_chained_on_while_the_first_ones_batch_is_open_even_in_a_rush() {
    let longest_offer = |full_batches| {
        let mut exchange = market(0.0);
        (0..full_batches).for_each(|more| announce(&mut exchange, ANN, 30 + more));
        exchange.wait_s(1);
        let requests = pay_in_turn(&mut exchange, &[BEN, ANN, ANN], 5);
        exchange.wait_s(600);
        assert!(are_completed(&exchange, &requests));
        let offers = exchange.said.iter().filter_map(|(.., it)| match it {
            Message::Offer { order, .. } => Some(order.chain().len()),
            _ => None,
        });
        offers.max()
    };
    assert_eq!([1, 12].map(longest_offer), [Some(2), Some(2)]);
}

/// Ann's order is offered again with a second chained on, too late for its batch.
#[test]
fn an_order_that_was_chained_to_a_settled_one_is_offered_again_at_once() {
    let mut exchange = market(0.0);
    exchange.lose(|_, _, it| matches!(it, Message::Submit { .. }));
    let requests = pay_in_turn(&mut exchange, &[ANN, ANN], 1);
    let offered = exchange.said.iter().find_map(|(.., it)| match it {
        Message::Offer { order, .. } => Some(order.order),
        _ => None,
    });
    exchange.wait_until_said(
        |it| matches!(it, Message::Submit { submission } if submission.batch.orders.len() == 2),
    );
    let chained =
        exchange.said.iter().rfind(|(.., it)| matches!(it, Message::Submit { .. })).unwrap().2.clone();
    exchange.wait_s(1);
    exchange.lose(|from, _, it| from == handset(ANN) && matches!(it, Message::Submit { .. }));
    let ward = Address::Ward(exchange.charter.member(ANN).ward);
    for message in [Message::Submit { submission: chain(&exchange, &[offered.unwrap()]) }, chained] {
        let Message::Submit { submission } = message.clone() else { unreachable!() };
        exchange.say(STRANGER, ward, message);
        exchange.wait_s(2);
        let tally = exchange.said.iter().rev().find_map(|(.., it)| match it {
            Message::Seal { tally, .. } => Some(tally.clone()),
            _ => None,
        });
        let certificate = Certificate { batch: submission.batch, tally: tally.unwrap() };
        exchange.say(STRANGER, Address::Nearby, Message::Cry { certificate, load: None });
        exchange.wait_s(1);
    }
    exchange.heal();
    exchange.said.clear();
    exchange.wait_s(100);
    assert!(are_completed(&exchange, &requests));
    assert!(!exchange.said.iter().any(|(.., it)| matches!(it, Message::Missed { .. })));
}

/// The stall has missed Ann's certificate, and for so long is heard to answer only others. Returns what she sent it by relays.
fn ask_a_stall_that_is_behind(exchange: &mut Exchange, minutes: u32) -> usize {
    for _ in 0..minutes {
        announce(exchange, VENDOR, 8);
        exchange.say(handset(VENDOR), Address::Nearby, Message::Missed { payer: BEN, seq: 0 });
        exchange.wait_s(60);
    }
    exchange.said.iter().filter(|(from, to, _)| (*from, *to) == (handset(ANN), handset(VENDOR))).count()
}

#[test]
fn a_stall_that_is_heard_but_is_behind_is_given_its_certificate_with_nothing_to_ack() {
    let mut exchange = market(0.0);
    exchange.lose(|_, to, _| to == handset(VENDOR));
    exchange.pay(ANN, VENDOR, 100);
    while exchange.balance(ANN) == 0 {
        exchange.wait_s(1);
    }
    exchange.wait_s(30);
    exchange.lose(|from, _, it| from == handset(VENDOR) && !matches!(it, Message::Missed { payer: BEN, .. }));
    assert_eq!((ask_a_stall_that_is_behind(&mut exchange, 10), exchange.balance(VENDOR)), (0, 100));
    // Anyone can speak in its name.
    assert!(ask_a_stall_that_is_behind(&mut exchange, 20) > 0);
}
