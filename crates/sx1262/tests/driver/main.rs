//! The driver against a model of the chip.

mod model;

use std::cell::RefMut;

use harrow_base::radio::{Answer, Band, Command, Frame, Preamble, SpreadingFactor, TURNAROUND, Tuning};
use harrow_base::{Dice, Illegal, Plan, Time};
use harrow_pocket::Input;
use harrow_sx1262::Sx1262;
use model::{Fault, Mode, Model, Wave, Wires};
use rand::{Rng, SeedableRng};

const HOME: Tuning = Tuning { channel: 0, sf: SpreadingFactor::Sf7 };
const ROOM: Tuning = Tuning { channel: 5, sf: SpreadingFactor::Sf9 };
const STEP_US: u64 = 100;
const SECOND_US: u64 = 1_000_000;
const PRIVATE: [u8; 2] = [0x14, 0x24];

struct Bench(Wires, Sx1262);

impl Bench {
    fn with(plan: Plan, band: Band) -> Self {
        let wires = Wires::default();
        let mut bench = Self(wires.clone(), Sx1262::new(wires, plan, band).unwrap());
        bench.command(Command::Listen(HOME));
        assert_eq!(bench.run(SECOND_US / 10), []);
        bench
    }

    fn new() -> Self {
        Self::with(Plan::eu868(), Band::EU868)
    }

    fn model(&self) -> RefMut<'_, Model> {
        self.0.0.borrow_mut()
    }

    fn now(&self) -> Time {
        Time::from_micros(self.model().now_us)
    }

    fn command(&mut self, command: Command) {
        self.1.handle_command(self.now(), command);
    }

    fn send(&mut self, tuning: Tuning, bytes: &[u8]) {
        self.command(Command::Send(Frame { tuning, bytes: bytes.into(), purposes: Vec::new() }));
    }

    /// The next input, if one comes in so long.
    fn next(&mut self, us: u64) -> Option<Input> {
        let until_us = self.model().now_us + us;
        while self.model().now_us < until_us {
            if self.model().dio1() || self.1.poll_timeout() <= self.now() {
                self.1.service(self.now());
            }
            if let Some(input) = self.1.poll_input() {
                return Some(input);
            }
            self.model().pass(STEP_US);
        }
        None
    }

    /// Every input, until there has been none for so long.
    fn run(&mut self, us: u64) -> Vec<Input> {
        std::iter::from_fn(|| self.next(us)).collect()
    }

    /// Puts a frame on the air, and returns what hearing it would give.
    fn transmit(&mut self, tuning: Tuning, bytes: &[u8]) -> Input {
        let (hz, from_us) = (Plan::eu868().hz(tuning.channel).unwrap(), self.model().now_us);
        let wave = Wave {
            hz,
            sf: tuning.sf as u8,
            sync_word: PRIVATE,
            preamble: 8,
            bytes: bytes.into(),
            from_us,
            db: -6.25,
            is_spoilt: false,
        };
        self.model().air.push(wave);
        Input::Heard { bytes: bytes.into(), tuning, snr_db: -6.25 }
    }

    #[track_caller]
    fn assert_hears_at_home(&mut self) {
        self.run(SECOND_US / 100);
        let heard = self.transmit(HOME, b"still there?");
        assert_eq!(self.run(SECOND_US), [heard]);
    }
}

#[test]
fn a_frame_goes_out_as_the_node_has_counted_it_and_the_chip_listens_again() {
    for band in [Band::EU868, Band { preamble_symbols: Preamble::MESHCORE, ..Band::EU868 }] {
        let mut bench = Bench::with(Plan::eu868(), band);
        for (channel, sf) in (0..8).zip(SpreadingFactor::ALL.into_iter().cycle()) {
            let bytes = Vec::from_iter(0..=channel * 28);
            bench.send(Tuning { channel, sf }, &bytes);
            assert_eq!(bench.next(3 * SECOND_US), Some(Input::Answer(Answer::Sent)));
            let wave = bench.model().sent.pop().unwrap();
            assert_eq!(
                (Some(wave.hz), wave.sf, wave.db, wave.sync_word),
                (Plan::eu868().hz(channel), sf as u8, 14.0, PRIVATE)
            );
            assert_eq!(
                u128::from(wave.until_us() - wave.from_us),
                band.time_on_air(sf, bytes.len()).as_micros()
            );
            assert_eq!(wave.bytes, bytes);
            assert!(bench.model().now_us - wave.until_us() < 1000 && bench.model().mode == Mode::Rx);
        }
        bench.assert_hears_at_home();
    }
}

#[test]
fn it_hears_only_whole_frames_on_its_tuning() {
    let mut bench = Bench::new();
    bench.transmit(ROOM, b"elsewhere");
    bench.transmit(HOME, b"spoilt");
    bench.model().air[1].is_spoilt = true;
    assert_eq!(bench.run(SECOND_US), []);

    // One that has come in is not lost to a retuning, nor given the new tuning.
    let heard = bench.transmit(HOME, &[7; 255]);
    bench.model().pass(SECOND_US);
    bench.command(Command::Listen(ROOM));
    let later = bench.transmit(ROOM, b"here");
    assert_eq!(bench.run(SECOND_US), [heard, later]);
}

#[test]
fn a_frame_follows_a_clear_channel_within_the_turnaround() {
    for sf in SpreadingFactor::ALL {
        let (mut bench, tuning) = (Bench::new(), Tuning { sf, ..ROOM });
        let asked = bench.now();
        bench.command(Command::Sense(tuning));
        assert_eq!(bench.next(SECOND_US), Some(Input::Answer(Answer::Clear)));
        let cleared = bench.now();
        assert!(cleared.since(asked) < 5 * sf.symbol_time());
        bench.send(tuning, &[1; 200]);
        let began = Time::from_micros(bench.model().sent[0].from_us);
        assert!(began.since(cleared) < TURNAROUND * 2 / 3, "{:?}", began.since(cleared));
    }
}

#[test]
fn a_frame_on_the_air_is_sensed_and_one_that_is_coming_in_is_not_lost() {
    let mut bench = Bench::new();
    bench.transmit(ROOM, &[1; 50]);
    bench.run(SECOND_US / 10);
    bench.command(Command::Sense(ROOM));
    assert_eq!(bench.run(SECOND_US), [Input::Answer(Answer::Busy)]);

    let heard = bench.transmit(HOME, &[2; 200]);
    for wait_us in [8000, 20_000, 100_000, 100_000] {
        bench.run(wait_us);
        bench.command(Command::Listen(HOME));
        bench.command(Command::Sense(HOME));
        assert_eq!(bench.next(1), Some(Input::Answer(Answer::Busy)));
    }
    assert_eq!(bench.run(SECOND_US), [heard]);

    // Noise that passes for a preamble does not keep the channel busy.
    bench.model().raise(2);
    for answer in [Answer::Busy, Answer::Clear] {
        bench.command(Command::Sense(HOME));
        assert_eq!(bench.run(SECOND_US / 20), [Input::Answer(answer)]);
    }
}

#[test]
fn the_regions_limits_are_kept() {
    let loud = Sx1262::new(Wires::default(), Plan { power_dbm: 15, ..Plan::eu868() }, Band::EU868);
    assert!(matches!(loud, Err(Illegal::Power { .. })));

    let mut bench = Bench::with(Plan::eu868(), Band { channels: 3, ..Band::EU868 });
    for (tuning, length) in [(ROOM, 10), (HOME, 201), (HOME, 0)] {
        bench.send(tuning, &vec![1; length]);
        assert_eq!(bench.run(SECOND_US), [Input::Answer(Answer::Sent)]);
    }
    assert_eq!(bench.model().sent, []);

    for power_dbm in 0..=27 {
        let plan = Plan { channels_hz: vec![869_525_000], power_dbm, ..Plan::eu868() };
        let mut bench = Bench::with(plan, Band { channels: 1, ..Band::EU868 });
        bench.send(HOME, b"x");
        let (sent_dbm, asked_dbm) = (bench.model().sent[0].db, f32::from(power_dbm));
        assert!(sent_dbm <= asked_dbm && sent_dbm >= asked_dbm.min(22.0) - 1.0, "{sent_dbm} for {power_dbm}");
    }
}

#[test]
fn a_chip_that_was_reset_unseen_sends_nothing_wrong_and_is_set_up_again() {
    let mut bench = Bench::new();
    bench.model().reset();
    bench.send(HOME, b"lost");
    assert_eq!(bench.run(SECOND_US), [Input::Answer(Answer::Sent)]);
    assert_eq!(bench.model().sent, []);
    bench.assert_hears_at_home();

    bench.model().reset();
    assert_eq!(bench.run(11 * SECOND_US), []);
    bench.assert_hears_at_home();
}

#[test]
fn a_chip_that_hangs_while_sending_stops_by_its_own_timer() {
    let mut bench = Bench::new();
    bench.model().fault = Some(Fault::StuckSending);
    bench.send(HOME, b"for ever");
    bench.model().pass(SECOND_US / 5);
    assert_ne!(bench.model().mode, Mode::Tx);
    assert_eq!(bench.run(SECOND_US), [Input::Answer(Answer::Sent)]);
    bench.assert_hears_at_home();
}

#[test]
fn a_chip_that_is_gone_counts_as_a_busy_channel_and_is_reported() {
    for fault in [Fault::Unplugged(0), Fault::Unplugged(0xff), Fault::StuckBusy] {
        let mut bench = Bench::new();
        bench.model().fault = Some(fault);
        bench.command(Command::Sense(HOME));
        assert_eq!(
            bench.run(5 * SECOND_US),
            [Input::Answer(Answer::Busy), Input::Radio { is_answering: false }],
            "{fault:?}"
        );
        bench.model().fault = None;
        assert_eq!(bench.run(3 * SECOND_US), [Input::Radio { is_answering: true }]);
        bench.assert_hears_at_home();
    }
}

#[test]
fn each_command_gets_one_answer_whatever_befalls_the_chip() {
    let (mut bench, mut dice) = (Bench::new(), Dice::seed_from_u64(1));
    let faults = [Fault::Unplugged(0), Fault::Unplugged(0xff), Fault::StuckBusy, Fault::StuckSending];
    for _ in 0..6000 {
        let (tuning, is_send) = (if dice.random() { HOME } else { ROOM }, dice.random());
        bench.model().air.clear();
        bench.transmit(tuning, b"chatter");
        assert!(!bench.run(dice.random_range(1..50_000)).iter().any(|it| matches!(it, Input::Answer(_))));
        if is_send {
            bench.send(tuning, b"frame")
        } else {
            bench.command(Command::Sense(tuning))
        }
        match dice.random_range(0..40) {
            fault @ 0..4 => bench.model().fault = Some(faults[fault]),
            4 => bench.model().reset(),
            5..25 => bench.model().fault = None,
            _ => bench.command(Command::Listen(tuning)),
        }
        let answer = std::iter::from_fn(|| bench.next(SECOND_US)).find(|it| matches!(it, Input::Answer(_)));
        assert_eq!(answer.map(|it| it == Input::Answer(Answer::Sent)), Some(is_send));
    }
    let sent = bench.model().sent.clone();
    assert!(sent.iter().all(|it| it.db == 14.0 && it.bytes == b"frame"));
    assert!(sent.len() > 100, "only {} frames met a chip that worked", sent.len());
}
