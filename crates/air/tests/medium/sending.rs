//! What a radio may send, and what becomes of a frame whose sender goes down.

use harrow_air::{Kind, RadioId, Refusal};
use harrow_base::radio::{Answer, Band, Command, Preamble, Tuning};

use crate::bench::{Bench, HEARER, SF7, STILL};

const SENDER: RadioId = RadioId(1);

#[test]
fn an_hour_holds_113_full_frames_and_a_restart_does_not_renew_it() {
    let mut bench = Bench::new(Kind::Relay, &[10.0]);
    for frame in 0..113 {
        bench.try_send(1, Tuning { channel: frame % 8, ..SF7 }, 200).unwrap();
        bench.wait_ms(10_000);
    }
    bench.medium.switch_off(SENDER);
    bench.medium.switch_on(bench.now, SENDER);
    assert_eq!(bench.try_send(1, SF7, 200), Err(Refusal::OverBudget));

    bench.wait_ms(3_599_000 - 1_130_000);
    assert_eq!(bench.try_send(1, SF7, 200), Err(Refusal::OverBudget));
    bench.wait_ms(1000);
    assert_eq!(bench.try_send(1, SF7, 200), Ok(()), "the first frame has left the window");
    bench.wait_ms(1000);
    assert_eq!(bench.try_send(1, SF7, 200), Err(Refusal::OverBudget), "the second has not");
}

/// Semtech's formula gives 342.272 ms for 200 bytes at SF7 behind 32 symbols.
#[test]
fn with_meshcores_preamble_an_hour_holds_only_105() {
    let band = Band { preamble_symbols: Preamble::MESHCORE, ..STILL };
    assert_eq!(band.time_on_air(SF7.sf, 200).as_micros(), 342_272);
    let mut bench = Bench::with(band, 0.0, Kind::Relay, &[10.0]);
    for _ in 0..105 {
        bench.try_send(1, SF7, 200).unwrap();
        bench.wait_ms(10_000);
    }
    assert_eq!(bench.try_send(1, SF7, 200), Err(Refusal::OverBudget));
}

#[test]
fn a_refused_frame_is_answered_and_never_goes_on_the_air() {
    let mut bench = Bench::new(Kind::Relay, &[10.0]);
    for (channel, bytes, refusal) in
        [(0, 201, Refusal::BadLength), (0, 0, Refusal::BadLength), (8, 1, Refusal::NoSuchChannel)]
    {
        assert_eq!(bench.try_send(1, Tuning { channel, ..SF7 }, bytes), Err(refusal));
        bench.wait_ms(100);
    }
    assert_eq!((bench.began, bench.answers), (0, vec![(SENDER, Answer::Sent); 3]));
}

#[test]
fn a_radio_sends_one_frame_at_a_time_and_a_relay_cannot_sense() {
    let mut bench = Bench::new(Kind::Relay, &[10.0]);
    bench.send(1, SF7);
    assert_eq!(bench.try_send(1, SF7, 10), Err(Refusal::NotReady));
    assert_eq!(bench.command(HEARER, Command::Sense(SF7)), Err(Refusal::NotAHandset));
}

#[test]
fn a_power_cut_ends_a_frame_unheard_and_unanswered() {
    for (after_ms, began) in [(5, 0), (30, 1)] {
        let mut bench = Bench::new(Kind::Relay, &[10.0]);
        bench.send(1, SF7);
        bench.wait_ms(after_ms);
        bench.medium.switch_off(SENDER);
        bench.medium.switch_on(bench.now, SENDER);
        assert!(bench.senders_heard().is_empty());
        assert_eq!((bench.began, bench.answers), (began, vec![]));
    }
}

#[test]
fn a_paused_node_begins_no_frame_but_finishes_one_and_is_answered_when_it_wakes() {
    for (after_ms, heard) in [(5, 0), (30, 1)] {
        let mut bench = Bench::new(Kind::Relay, &[10.0]);
        bench.send(1, SF7);
        bench.wait_ms(after_ms);
        bench.medium.pause(SENDER);
        assert_eq!(bench.senders_heard().len(), heard);
        assert!(bench.answers.is_empty());
        bench.medium.switch_on(bench.now, SENDER);
        bench.wait_ms(0);
        assert_eq!(bench.answers, [(SENDER, Answer::Sent)]);
    }
}
