//! What spares a market's common channel, and the relays round it.

use harrow_base::radio::{Answer, Command, Heard, Purpose, SpreadingFactor, Tuning};
use harrow_base::{Dice, Duration, Start, Time};
use harrow_charter::Urgency::{Payment, Text};
use harrow_charter::{Address, Class, HandsetId, Parcel, RelayId, Urgency, WardId};
use harrow_mesh::wire::{self, Body, Speaker};
use harrow_mesh::{Mesh, Port, Role};
use rand::SeedableRng;

use crate::valley::*;

/// A handset in the market has something to say, and its radio gives these answers in a round, each at once.
/// How often it senses the channel in so long, and whether it then sends.
fn speak(urgency: Urgency, answers: &[Answer], hours: u64) -> (usize, bool) {
    let mut now = Time::from_secs(86_400);
    let role = Role::Handset { id: HandsetId::at(MAX - RELAYS), secret: secret(MAX), forwards: true };
    let mut mesh = Mesh::new(ATLAS.clone(), role, Start::Founding, Dice::seed_from_u64(1), now);
    let (port, to) =
        if urgency == Text { (Port::Post, address(MEG)) } else { (Port::Ledger, Address::Nearby) };
    mesh.send(
        now,
        port,
        Parcel { to, urgency, class: Class::Plain, purpose: Purpose::Texts, bytes: b"hello".into() },
    );

    let (end, mut sensings, mut at_once) = (now + Duration::from_secs(3600 * hours), 0, 0);
    let mut beacon_at = now;
    while now < end {
        // Else it would hail, and the text would wait for that.
        if now >= beacon_at {
            let keeper = Speaker::Relay { id: RelayId(3), scarcity: Default::default() };
            let (bytes, _) = wire::seal(&ATLAS, now, keeper, &Body::default());
            let tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
            mesh.handle_frame(now, Heard { bytes: &bytes, tuning, snr_db: 14.0 });
            beacon_at = now + Duration::from_secs(300);
        }
        match mesh.poll_radio(now) {
            Some(Command::Sense(_)) => {
                mesh.handle_answer(now, answers[sensings % answers.len()]);
                (sensings, at_once) = (sensings + 1, at_once + 1);
                assert!(at_once < 10, "it senses without a pause");
            }
            Some(Command::Send(frame)) if frame.purposes[0].purpose == Purpose::Texts => {
                return (sensings, true);
            }
            Some(Command::Send(_)) => mesh.handle_answer(now, Answer::Sent),
            Some(Command::Listen(_)) => {}
            None => {
                let due = mesh.poll_timeout().unwrap_or(end).min(beacon_at);
                (now, at_once) = (due.max(now + Duration::from_millis(1)), 0);
                mesh.handle_timeout(now);
            }
        }
    }
    (sensings, false)
}

#[test]
fn a_text_must_find_the_channel_clear_four_times_and_a_payment_once() {
    assert_eq!(speak(Text, &[Answer::Clear], 1), (4, true));
    assert_eq!(speak(Payment, &[Answer::Clear], 1), (1, true));
}

#[test]
fn a_text_keeps_off_a_jammed_channel_on_which_no_frame_can_be_made_out() {
    let jam = [Answer::Busy, Answer::Busy, Answer::Clear];
    assert!(!speak(Text, &jam, 1).1 && speak(Payment, &jam, 1).1);
}

#[test]
fn a_text_that_has_waited_for_hours_still_pauses_on_a_busy_channel() {
    let (sensings, is_sent) = speak(Text, &[Answer::Busy], 6);
    assert!(!is_sent && sensings < 6 * 3600 / 10, "{sensings}");
}

#[test]
fn the_relays_stop_offering_a_seal_that_its_clerk_has_had_and_still_carry_others() {
    nearly_always(|valley| {
        let spend = |valley: &mut Valley| {
            (2..6).for_each(|relay| _ = valley.with(relay, |mesh, now| mesh.drop_answers(now, *b"seal")))
        };
        valley.switch_off(MAX);
        valley.send(3, address(MAX), Payment, b"seal, held");
        valley.run(1);
        spend(valley);
        valley.switch_on(MAX);
        valley.send(0, address(MAX), Payment, b"seal, on its way");
        valley.send(0, address(MAX), Payment, b"another");
        valley.run(120);
        valley.assert_arrived(0, MAX, Payment, b"another");
        assert!(!valley.has(MAX, b"seal, held") && !valley.has(MAX, b"seal, on its way"));
    });
}

/// The last two bits of a seal's fourth byte can say which seats voted.
#[test]
fn they_also_stop_offering_a_seal_of_the_same_batch_from_other_voters() {
    let mut valley = Valley::new(1);
    (2..6).for_each(|relay| _ = valley.with(relay, |mesh, now| mesh.drop_answers(now, [1, 2, 3, 0b111])));
    let (other_voters, other_batch) = ([1, 2, 3, 0b100], [1, 2, 3, 0b011]);
    valley.send(3, address(MAX), Payment, &other_voters);
    valley.send(3, address(MAX), Payment, &other_batch);
    valley.run(120);
    assert!(valley.has(MAX, &other_batch) && !valley.has(MAX, &other_voters));
}

/// For an hour of a market, each of these relays has twice as many seals for it as it has airtime for, and every tenth time
/// the relay at the west end has one too. Gives how long each of the second half hour's took, by the relay that sent it.
fn run_dry(valley: &mut Valley, relays: &[usize]) -> Vec<(usize, Option<Duration>)> {
    run_dry_with(valley, relays, Class::Batch, 160)
}

/// The same, if what leaves the market has this class and length.
fn run_dry_with(
    valley: &mut Valley,
    relays: &[usize],
    class: Class,
    bytes: usize,
) -> Vec<(usize, Option<Duration>)> {
    let mut sent = Vec::new();
    for number in 0..600u16 {
        if number % 50 == 0 {
            valley.send_as(
                class,
                MEG,
                Address::Ward(WardId(0)),
                Payment,
                &number.to_le_bytes().repeat(bytes / 2),
            );
        }
        valley.run(6);
        for &relay in relays.iter().chain((number % 10 == 0).then_some(&0)) {
            let seal = (number * 8 + relay as u16).to_le_bytes().repeat(28);
            valley.send(relay, address(MAX), Payment, &seal);
            sent.extend((number >= 300).then_some((relay, valley.now, seal)));
        }
    }
    valley.run(600);
    let wait = |at: Time, seal: &[u8]| Some(valley.arrivals(MAX, seal).first()?.0.since(at));
    sent.iter().map(|(relay, at, seal)| (*relay, wait(*at, seal))).collect()
}

#[test]
fn a_dry_relay_gives_a_market_the_answers_that_are_still_awaited_and_then_recovers() {
    let mut valley = Valley::new(1);
    let waits = run_dry(&mut valley, &[3]);
    let prompt = waits.iter().filter(|(relay, wait)| *relay == 3 && wait.is_some_and(|it| it.as_secs() < 60));
    let prompt = prompt.count();
    assert!(prompt > 40, "{prompt} of 300 came within a minute");
    assert_eq!(valley.with(3, |mesh, now| mesh.load(now).1), Some(0), "nothing stale is left to send");
}

#[test]
fn a_batch_of_any_length_tells_relays_that_a_market_trades_and_one_order_does_not() {
    let is_market = |(class, bytes)| {
        let waits = run_dry_with(&mut Valley::new(1), &[3], class, bytes);
        waits.iter().filter(|(relay, wait)| *relay == 3 && wait.is_some_and(|it| it.as_secs() < 60)).count()
            > 40
    };
    assert_eq!(
        [(Class::Batch, 80), (Class::Batch, 400), (Class::Order, 160)].map(is_market),
        [true, true, false]
    );
}

/// Bug 170. Each ack costs a third of what a seal does, and the sender then lets go of that seal.
#[test]
#[should_panic(expected = "were taken and dropped")]
fn dry_relays_beside_a_market_take_no_answer_that_they_will_drop() {
    let waits = run_dry(&mut Valley::new(1), &[3, 4]);
    let lost = waits.iter().filter(|(relay, wait)| *relay == 0 && wait.is_none()).count();
    assert!(lost < 3, "{lost} of 30 were taken and dropped");
}

#[test]
fn a_handset_in_the_square_leaves_the_common_channel_for_a_seal_and_not_for_upkeep() {
    let channel_after = |class| {
        let now = Time::from_secs(86_400);
        let role = Role::Handset { id: HandsetId::at(MAX - RELAYS), secret: secret(MAX), forwards: true };
        let mut mesh = Mesh::new(ATLAS.clone(), role, Start::Founding, Dice::seed_from_u64(1), now);
        let to = Address::Relay(RelayId(3));
        mesh.send(
            now,
            Port::Ledger,
            Parcel { to, urgency: Payment, class, purpose: Purpose::Forwarded, bytes: b"well?".into() },
        );
        let Some(Command::Listen(tuning)) = mesh.poll_radio(now) else { panic!("it tunes in first") };
        tuning.channel
    };
    assert_ne!(channel_after(Class::Order), 0);
    assert_eq!(channel_after(Class::Plain), 0);
}

#[test]
fn a_clerk_that_learns_only_after_sending_that_it_is_at_the_market_waits_where_its_seal_will_come() {
    let is_answered_at_once = |&seed: &u64| {
        let mut valley = Valley::new(seed);
        valley.carry(ANN, MARKET);
        valley.send(ANN, Address::Ward(WardId(0)), Payment, b"batch");
        valley.run(30);
        valley.send(3, address(ANN), Payment, b"seal");
        valley.run(2);
        valley.has(ANN, b"seal")
    };
    assert!((0..40).filter(is_answered_at_once).count() >= 32);
}
