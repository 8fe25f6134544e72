//! A pocket handset's driver for Semtech's SX1262. It has run only against a model of the chip.
//!
//! A board passes on the node's commands, calls [`Sx1262::service`] when DIO1 is high or the timeout has come, and hands
//! each input to the firmware. The driver keeps the region's channels and power, and the node its duty cycle.
#![no_std]

extern crate alloc;

mod bus;
mod chip;

use alloc::collections::VecDeque;

pub use bus::Wiring;
use chip::{
    CAD_DETECTED, CAD_DONE, CRC_ERR, Chip, FRAME_BYTES_MAX, HEADER_ERR, HEADER_VALID, PREAMBLE_DETECTED,
    RX_DONE, TIMEOUT, TX_DONE,
};
use harrow_base::radio::{Answer, Band, Command, Tuning};
use harrow_base::{Duration, Illegal, Plan, Time};
use harrow_pocket::Input;
use lora_phy::mod_params::RadioError;

/// How long the chip may take, on top of a frame's time on air.
const PATIENCE: Duration = Duration::from_millis(100);
/// How often a chip that hears nothing is asked whether it still listens. One that has been reset says nothing.
const CHECK_GAP: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// It is reset when the timeout comes.
    Down,
    /// The node has not said where to listen.
    Idle,
    /// With the time until which a frame may be coming in.
    Listening(Tuning, Time),
    Scanning,
    Sending,
}

pub struct Sx1262 {
    chip: Chip,
    band: Band,
    state: State,
    /// Where the node wants to listen.
    listening: Option<Tuning>,
    timeout: Time,
    is_answering: bool,
    inputs: VecDeque<Input>,
}

impl Sx1262 {
    pub fn new(wiring: impl Wiring + 'static, plan: Plan, band: Band) -> Result<Self, Illegal> {
        plan.check(&band)?;
        let chip = Chip::new(bus::Bus::new(wiring), plan, band);
        let (state, timeout, inputs) = (State::Down, Time::ZERO, VecDeque::new());
        Ok(Self { chip, band, state, listening: None, timeout, is_answering: true, inputs })
    }

    pub fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    pub fn poll_timeout(&self) -> Time {
        self.timeout
    }

    /// DIO1 means nothing meanwhile, and may be stuck high.
    pub fn is_down(&self) -> bool {
        self.state == State::Down
    }

    pub fn service(&mut self, now: Time) {
        let done = match self.state {
            State::Down if now < self.timeout => Ok(()),
            State::Down => self.chip.reset().and_then(|()| self.rest(now)),
            _ => self.take_irqs(now).and_then(|()| self.take_timeout(now)),
        };
        self.note(now, done);
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        // A frame that has just come in is read before the chip is retuned.
        self.service(now);
        let is_free = matches!(self.state, State::Idle | State::Listening(..));
        let done = match command {
            Command::Listen(tuning) => {
                self.listening = self.chip.hz(tuning).map(|_| tuning).ok().or(self.listening);
                let is_there = matches!(self.state, State::Listening(it, _) if Some(it) == self.listening);
                if is_free && !is_there { self.rest(now) } else { Ok(()) }
            }
            Command::Sense(tuning) => match self.state {
                // A scan would lose the frame that is coming in.
                State::Listening(it, until) if it == tuning && now < until => self.answer(Answer::Busy),
                _ if !is_free || self.chip.hz(tuning).is_err() => self.answer(Answer::Busy),
                _ => {
                    (self.state, self.timeout) = (State::Scanning, now + PATIENCE);
                    self.chip.scan(tuning)
                }
            },
            Command::Send(frame) => {
                let is_fit =
                    (1..=self.band.max_frame_bytes.min(FRAME_BYTES_MAX)).contains(&frame.bytes.len());
                if is_free && is_fit && self.chip.hz(frame.tuning).is_ok() {
                    let limit = self.band.time_on_air(frame.tuning.sf, frame.bytes.len()) + PATIENCE / 2;
                    (self.state, self.timeout) = (State::Sending, now + limit + PATIENCE / 2);
                    self.chip.send(frame.tuning, &frame.bytes, limit)
                } else {
                    self.answer(Answer::Sent)
                }
            }
        };
        self.note(now, done);
    }

    fn answer(&mut self, answer: Answer) -> Result<(), RadioError> {
        self.inputs.push_back(Input::Answer(answer));
        Ok(())
    }

    fn take_irqs(&mut self, now: Time) -> Result<(), RadioError> {
        let irqs = self.chip.take_irqs()?;
        let has = |irq| irqs & irq != 0;
        match self.state {
            State::Listening(tuning, _) if has(RX_DONE | HEADER_ERR) => {
                self.state = State::Listening(tuning, Time::ZERO);
                if has(RX_DONE) && !has(CRC_ERR) {
                    let (bytes, snr_db) = self.chip.read_frame(tuning)?;
                    self.inputs.push_back(Input::Heard { bytes, tuning, snr_db });
                }
            }
            // Noise can pass for a preamble, which then counts only until its header would have ended.
            State::Listening(tuning, _) if has(PREAMBLE_DETECTED | HEADER_VALID) => {
                let bytes = if has(HEADER_VALID) { FRAME_BYTES_MAX } else { 0 };
                self.state = State::Listening(tuning, now + self.band.time_on_air(tuning.sf, bytes));
            }
            State::Scanning if has(CAD_DONE) => {
                self.rest(now)?;
                self.answer(if has(CAD_DETECTED) { Answer::Busy } else { Answer::Clear })?;
            }
            State::Sending if has(TX_DONE) => self.rest(now).and_then(|()| self.answer(Answer::Sent))?,
            State::Sending if has(TIMEOUT) => return Err(RadioError::TransmitTimeout),
            _ => {}
        }
        Ok(())
    }

    fn take_timeout(&mut self, now: Time) -> Result<(), RadioError> {
        match self.state {
            _ if now < self.timeout => return Ok(()),
            State::Idle => drop(self.chip.check()?),
            State::Listening(..) if self.chip.check()? => {}
            _ => return Err(RadioError::Irq),
        }
        self.timeout = now + CHECK_GAP;
        Ok(())
    }

    /// Goes back to where the node listens.
    fn rest(&mut self, now: Time) -> Result<(), RadioError> {
        self.listening.map(|tuning| self.chip.listen(tuning)).transpose()?;
        self.state = self.listening.map_or(State::Idle, |tuning| State::Listening(tuning, Time::ZERO));
        self.timeout = now + CHECK_GAP;
        Ok(())
    }

    /// After a fault the chip is reset at once. Only one that stays down is reported.
    fn note(&mut self, now: Time, done: Result<(), RadioError>) {
        let was_down = self.state == State::Down;
        if let Err(error) = &done {
            tracing::warn!(?error, state = ?self.state, "the radio has failed");
            // A silent radio counts as a busy channel, so that the node keeps its frames and its airtime.
            match self.state {
                State::Scanning => self.inputs.push_back(Input::Answer(Answer::Busy)),
                State::Sending => self.inputs.push_back(Input::Answer(Answer::Sent)),
                _ => {}
            }
            (self.state, self.timeout) = (State::Down, if was_down { now + RETRY_GAP } else { now });
        }
        let is_answering = self.state != State::Down || self.is_answering && !(was_down && done.is_err());
        if core::mem::replace(&mut self.is_answering, is_answering) != is_answering {
            self.inputs.push_back(Input::Radio { is_answering });
        }
    }
}
