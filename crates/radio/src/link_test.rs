//! Signal and loss between two radios, with no charter and no keys. One end calls, and the other answers each call
//! that it hears with all that it has heard so far, so a lost answer loses nothing about the way out.
//!
//! Either end earns its airtime from nothing before it sends. It therefore keeps the duty cycle however often it is run.

use harrow_base::radio::{Answer, Band, Command, Frame, Preamble, Tuning};
use harrow_base::{Duration, Time};

use crate::Event;

const MAGIC: [u8; 3] = *b"HLT";
const FRAME_BYTES: usize = 12;
/// The shares of the duty cycle that the two ends use. The answerer's is the larger, so that it is always ready.
const CALLER_SHARE: f64 = 0.8;
const ANSWERER_SHARE: f64 = 0.95;
/// How long an answer may take, beside its time on air.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// What one end has heard of the other.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Tally {
    pub frames: u16,
    pub mean_snr_db: f32,
}

impl Tally {
    fn add(&mut self, snr_db: f32) {
        self.frames = self.frames.saturating_add(1);
        self.mean_snr_db += (snr_db - self.mean_snr_db) / f32::from(self.frames);
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings {
    pub calls: u16,
    /// The calls up to the last that was answered. Of any later, nobody knows which way it was lost.
    pub calls_accounted: u16,
    /// Of those calls. Each was answered.
    pub out: Tally,
    pub back: Tally,
    /// For each call, from handing it to the radio to being told that it has gone, less its time on air.
    pub turnarounds: Vec<Duration>,
}

/// `HLT ‖ is_answer:1 ‖ test:2 ‖ call:2 ‖ frames heard:2 ‖ their mean SNR in tenths:2`, big end first.
#[derive(Clone, Copy, Default)]
struct Probe {
    is_answer: bool,
    test: u16,
    call: u16,
    heard: Tally,
}

impl Probe {
    fn parse(bytes: &[u8]) -> Option<Self> {
        let &[kind @ (0 | 1), t0, t1, c0, c1, f0, f1, s0, s1] = bytes.strip_prefix(&MAGIC)? else {
            return None;
        };
        let [test, call, frames] = [[t0, t1], [c0, c1], [f0, f1]].map(u16::from_be_bytes);
        let mean_snr_db = f32::from(i16::from_be_bytes([s0, s1])) / 10.0;
        Some(Self { is_answer: kind == 1, test, call, heard: Tally { frames, mean_snr_db } })
    }

    fn emit(self) -> Vec<u8> {
        let tenths = ((10.0 * self.heard.mean_snr_db).round() as i16).cast_unsigned();
        let numbers = [self.test, self.call, self.heard.frames, tenths].map(u16::to_be_bytes);
        [&MAGIC[..], &[self.is_answer.into()], numbers.as_flattened()].concat()
    }
}

/// One end of the test. Its driver first tells the radio to listen at the same tuning.
pub struct LinkTest {
    tuning: Tuning,
    /// Before each frame.
    rest: Duration,
    rested_at: Time,
    /// The latest frame that it sent, or is about to.
    own: Probe,
    /// How many more it has to send.
    owed: u16,
    time_on_air: Duration,
    sending_since: Option<Time>,
    pub findings: Findings,
}

impl LinkTest {
    /// `test` is a random number, by which the answerer tells one caller from the next.
    pub fn caller(now: Time, band: &Band, tuning: Tuning, test: u16, calls: u16) -> Self {
        // The answerer's modem may have the longest preamble, whatever this one has.
        let longest = Band { preamble_symbols: Preamble::MESHCORE, ..*band };
        let airtime =
            longest.time_on_air(tuning.sf, FRAME_BYTES).max(band.time_on_air(tuning.sf, FRAME_BYTES));
        let rest = airtime.div_f64(CALLER_SHARE * band.duty_cycle).max(2 * airtime + ANSWER_WAIT);
        let own = Probe { test, ..Probe::default() };
        Self { rest, rested_at: now + rest, own, owed: calls, ..Self::answerer(now, band, tuning) }
    }

    pub fn answerer(now: Time, band: &Band, tuning: Tuning) -> Self {
        let time_on_air = band.time_on_air(tuning.sf, FRAME_BYTES);
        let rest = time_on_air.div_f64(ANSWERER_SHARE * band.duty_cycle);
        let (own, findings) = (Probe { is_answer: true, ..Probe::default() }, Findings::default());
        Self { tuning, rest, rested_at: now + rest, own, owed: 0, time_on_air, sending_since: None, findings }
    }

    /// Between two calls.
    pub fn rest(&self) -> Duration {
        self.rest
    }

    /// Gives the SNR, if this was a frame from the other end.
    pub fn handle_event(&mut self, now: Time, event: Event) -> Option<f32> {
        let (probe, snr_db) = match event {
            Event::Heard { bytes, tuning, snr_db } if tuning == self.tuning => {
                (Probe::parse(&bytes)?, snr_db)
            }
            Event::Answer(Answer::Sent) => {
                let took = now.since(self.sending_since.take().filter(|_| !self.own.is_answer)?);
                self.findings.turnarounds.push(took.saturating_sub(self.time_on_air));
                return None;
            }
            _ => return None,
        };
        match (self.own.is_answer, probe.is_answer) {
            // A call that cannot be answered at once is not counted, or its answer would seem to have been lost.
            (true, false) if self.rested_at <= now => {
                let heard = if probe.test == self.own.test { self.own.heard } else { Tally::default() };
                (self.own, self.owed) = (Probe { is_answer: true, heard, ..probe }, 1);
                self.own.heard.add(snr_db);
            }
            (false, true) if probe.test == self.own.test && probe.call > self.findings.calls_accounted => {
                (self.findings.calls_accounted, self.findings.out) = (probe.call, probe.heard);
                self.findings.back.add(snr_db);
            }
            _ => return None,
        }
        Some(snr_db)
    }

    pub fn poll_command(&mut self, now: Time) -> Option<Command> {
        if self.owed == 0 || now < self.rested_at || self.sending_since.is_some() {
            return None;
        }
        (self.owed, self.rested_at, self.sending_since) = (self.owed - 1, now + self.rest, Some(now));
        if !self.own.is_answer {
            self.own.call += 1;
            self.findings.calls += 1;
        }
        Some(Command::Send(Frame { tuning: self.tuning, bytes: self.own.emit(), purposes: Vec::new() }))
    }

    /// When a caller next sends, or is done. An answerer only ever waits for the radio.
    pub fn poll_timeout(&self) -> Option<Time> {
        Some(self.rested_at).filter(|_| !self.own.is_answer && self.sending_since.is_none())
    }

    pub fn is_done(&self, now: Time) -> bool {
        self.owed == 0 && self.poll_timeout().is_some_and(|at| at <= now)
    }
}
