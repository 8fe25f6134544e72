//! A handset's driver. The modem has one tuning for both hearing and sending, so the driver retunes
//! it for a frame or a question, and back again once nothing else follows.

use std::collections::VecDeque;
use std::io::Write;

use harrow_base::radio::{Answer, Band, Command, Tuning};
use harrow_base::{Duration, Time};

use super::energy::NoiseFloors;
use super::line::Line;
use super::{FromModem, Modulation, Port, Signal, ToModem};
use crate::{Event, Mismatch, Plan, Radio, Refusals, Region};

/// How often an idle modem is asked for its tuning. A board that restarts says nothing, and without this a
/// handset that only listens would stay deaf.
const CHECK_EVERY: Duration = Duration::from_secs(60);
/// At each set-up the modem is asked about a channel at this spreading factor, whose symbols last 33 ms. A scan
/// takes at least two of them, so a modem that says "clear" within [`SCAN_MIN`] has not listened. A slow host can
/// hide that fault, and cannot make it up.
const PROBE_SF: u8 = 12;
const SCAN_MIN: Duration = Duration::from_millis(50);
/// A line that has carried no reply for this many times the patience is opened again. That may restart the board,
/// which then has as long to come up.
const HUNG_AFTER_PATIENCES: u32 = 15;
/// The error `TxBusy`, which a modem also sends once it has dropped replies that the host was slow to take.
const REPLIES_DROPPED: u8 = 0x07;
/// No crowd keeps every channel busy for this long and this many questions.
const BUSY_MAX: Duration = Duration::from_secs(600);
const BUSY_ANSWERS_MAX: u32 = 10;

pub struct Modem {
    plan: Plan,
    band: Band,
    patience: Duration,
    line: Option<Line>,
    /// When to give up the line, unless the modem replies first.
    hung_at: Option<Time>,
    is_answering: bool,
    /// Where the node wants to listen.
    listening: Option<Tuning>,
    /// What the modem was last told. `None` if it may have been reset, and needs setting up.
    told: Option<Tuning>,
    /// What the modem last said of itself, which labels the packets that follow.
    tuned: Option<Tuning>,
    retuning: Retuning,
    /// How many questions about its tuning it has yet to answer, and when they count as lost.
    reports_owed: (usize, Time),
    /// The tunings that it has refused, and not taken since.
    refused: Vec<Tuning>,
    busy_run: Option<BusyRun>,
    /// A packet whose signal report is still to come.
    packet: Option<Vec<u8>>,
    owed: Option<Owed>,
    check_at: Time,
    /// What the modem last said its power is.
    power_dbm: Option<u8>,
    probe: Probe,
    noise_floors: NoiseFloors,
    refusals: Refusals,
    events: VecDeque<Event>,
}

/// What the modem has said of its tuning since it was last told one.
#[derive(PartialEq)]
enum Retuning {
    Unanswered,
    /// It has reported another, perhaps in answer to an earlier question.
    Contradicted,
    Confirmed,
}

/// The test of whether the modem listens before it calls a channel clear.
#[derive(Default)]
struct Probe {
    asked_at: Time,
    /// The modem answers in order, so its next word on a channel is for the probe.
    is_tuned: bool,
    has_failed: bool,
}

/// The questions about a channel since one was last called clear. A node that is told "busy" sends nothing.
struct BusyRun {
    first_at: Time,
    last_at: Time,
    answers: u32,
}

impl BusyRun {
    fn is_too_long(&self) -> bool {
        self.last_at.since(self.first_at) >= BUSY_MAX && self.answers >= BUSY_ANSWERS_MAX
    }
}

/// The answer that the node waits for.
struct Owed {
    is_sending: bool,
    /// The channel's power has shown a frame, whatever the modem goes on to say.
    is_loud: bool,
    give_up_at: Time,
}

impl Modem {
    /// `patience` is how long to wait for an answer, on top of a frame's time on air.
    pub fn open(
        port: Port,
        plan: Plan,
        band: Band,
        patience: Duration,
        signal: impl Fn(Signal) -> bool + Send + 'static,
    ) -> Self {
        port.watch(signal);
        Self {
            plan,
            band,
            patience,
            line: None,
            hung_at: None,
            is_answering: false,
            listening: None,
            told: None,
            tuned: None,
            retuning: Retuning::Unanswered,
            reports_owed: (0, Time::ZERO),
            refused: Vec::new(),
            busy_run: None,
            packet: None,
            owed: None,
            check_at: Time::ZERO,
            power_dbm: None,
            probe: Probe::default(),
            noise_floors: NoiseFloors::default(),
            refusals: Refusals::default(),
            events: VecDeque::new(),
        }
    }

    /// Tunes, and then says `message`. With no modem there, the words are lost like a frame in a storm.
    fn say(&mut self, now: Time, tuning: Tuning, message: Option<ToModem>) {
        let needs_setting_up = self.told.is_none();
        let is_retuning = self.told.replace(tuning) != Some(tuning);
        let (Some(line), Some(modulation)) = (&mut self.line, Modulation::of(tuning, &self.plan)) else {
            return;
        };
        let mut messages = Vec::new();
        // A board may have restarted unseen since the last frame, and it starts at its highest power.
        if needs_setting_up || matches!(message, Some(ToModem::Data(_))) {
            // The mesh decides when to send, so the modem must neither wait nor listen first.
            let power = ToModem::SetTxPower(self.plan.power_dbm);
            messages.extend([ToModem::TxDelay(0), ToModem::FullDuplex(true), power]);
        }
        if needs_setting_up {
            messages.push(ToModem::GetTxPower);
        }
        if needs_setting_up && self.plan.region != Region::Simulated {
            self.probe.asked_at = now;
            let slow = ToModem::SetRadio(Modulation { sf: PROBE_SF, ..modulation });
            messages.extend([slow, ToModem::GetRadio, ToModem::IsChannelBusy]);
        }
        if is_retuning {
            self.retuning = Retuning::Unanswered;
            messages.extend([ToModem::SetRadio(modulation), ToModem::GetRadio]);
        }
        if self.probe.has_failed && message == Some(ToModem::IsChannelBusy) {
            messages.push(ToModem::GetCurrentRssi);
        }
        let asked = messages.iter().chain(&message).filter(|it| **it == ToModem::GetRadio).count();
        if asked > 0 {
            let (open, lost_at) = self.reports_owed;
            let open = if now < lost_at { open } else { 0 };
            self.reports_owed = (open + asked, now + self.patience * HUNG_AFTER_PATIENCES);
        }
        let mut bytes = Vec::new();
        messages.iter().chain(&message).for_each(|message| message.emit(&mut bytes));
        self.hung_at.get_or_insert(now + self.patience * HUNG_AFTER_PATIENCES);
        if line.writer.write_all(&bytes).is_err() {
            self.is_answering = false;
        }
    }

    fn handle_message(&mut self, now: Time, message: FromModem) {
        if !matches!(message, FromModem::Data(_) | FromModem::RxMeta { .. }) {
            (self.is_answering, self.hung_at) = (self.line.is_some(), None);
        }
        match message {
            FromModem::Data(packet) => self.packet = Some(packet),
            FromModem::RxMeta { snr_quarter_db, .. } => {
                if let (Some(bytes), Some(tuning)) = (self.packet.take(), self.tuned) {
                    let snr_db = f32::from(snr_quarter_db) / 4.0;
                    self.events.push_back(Event::Heard { bytes, tuning, snr_db });
                }
            }
            FromModem::Radio(modulation) => {
                (self.tuned, self.probe.is_tuned) =
                    (modulation.tuning(&self.plan), modulation.sf == PROBE_SF);
                self.reports_owed.0 = self.reports_owed.0.saturating_sub(1);
                if self.tuned == self.told {
                    self.retuning = Retuning::Confirmed;
                } else if self.retuning == Retuning::Unanswered && self.reports_owed.0 == 0 {
                    self.retuning = Retuning::Contradicted;
                }
                self.refused.retain(|&it| Some(it) != self.tuned);
            }
            FromModem::TxPower(dbm) => self.power_dbm = Some(dbm),
            FromModem::TxDone(is_sent) => {
                if !is_sent {
                    self.refusals.add("the modem failed to send");
                }
                self.answer(now, Answer::Sent);
            }
            FromModem::ChannelBusy(busy) if self.probe.is_tuned => {
                self.probe.is_tuned = false;
                self.probe.has_failed = !busy && now.since(self.probe.asked_at) < SCAN_MIN;
            }
            FromModem::CurrentRssi(dbm) => {
                if let (Some(owed), Some(tuning)) = (&mut self.owed, self.tuned) {
                    owed.is_loud = self.noise_floors.is_busy(tuning.channel, dbm.into());
                }
            }
            FromModem::ChannelBusy(busy) => {
                let is_loud = self.owed.as_ref().is_some_and(|owed| owed.is_loud);
                self.answer(now, if busy || is_loud { Answer::Busy } else { Answer::Clear });
            }
            FromModem::Error(REPLIES_DROPPED) => {
                (self.tuned, self.probe.is_tuned, self.retuning) = (None, false, Retuning::Unanswered);
                self.reports_owed.0 = 0;
                if let Some(tuning) = self.told {
                    self.say(now, tuning, Some(ToModem::GetRadio));
                }
            }
            FromModem::Ok | FromModem::Error(_) => {}
        }
    }

    /// For when the modem, which answers in order, has answered all that it was asked.
    fn judge_tuning(&mut self) {
        let refused = self.told.filter(|_| self.retuning == Retuning::Contradicted);
        self.refused.extend(refused.filter(|it| !self.refused.contains(it)));
    }

    fn drop_line(&mut self) {
        (self.line, self.hung_at, self.is_answering) = (None, None, false);
    }

    fn note_busy(&mut self, now: Time) {
        let run = self.busy_run.get_or_insert(BusyRun { first_at: now, last_at: now, answers: 0 });
        (run.last_at, run.answers) = (now, run.answers.saturating_add(1));
    }

    /// Drops a frame that would not go out as the node has reckoned, and sets the modem up again.
    fn withhold(&mut self, now: Time, tuning: Tuning, reason: &str) {
        self.refusals.add(reason);
        self.events.push_back(Event::Answer(Answer::Sent));
        self.told = None;
        self.say(now, tuning, None);
    }

    fn answer(&mut self, now: Time, answer: Answer) {
        if self.owed.take_if(|owed| owed.is_sending == (answer == Answer::Sent)).is_some() {
            self.judge_tuning();
            match answer {
                Answer::Busy => self.note_busy(now),
                Answer::Clear => self.busy_run = None,
                Answer::Sent => {}
            }
            self.events.push_back(Event::Answer(answer));
        }
    }

    /// Where to tune back to, if the modem is free and tuned elsewhere.
    fn way_back(&self) -> Option<Tuning> {
        self.listening.filter(|&tuning| self.owed.is_none() && self.told != Some(tuning))
    }
}

impl Radio for Modem {
    type Signal = Signal;

    fn handle_signal(&mut self, now: Time, signal: Signal) {
        match signal {
            Signal::Plugged(line) => {
                (self.line, self.told, self.tuned) = (Some(line), None, None);
                (self.power_dbm, self.probe) = (None, Probe::default());
                (self.refused, self.busy_run, self.reports_owed.0) = (Vec::new(), None, 0);
                // This modem never heard the question.
                if let Some(owed) = &mut self.owed {
                    owed.give_up_at = now;
                }
            }
            Signal::Said(message) => self.handle_message(now, message),
            Signal::Unplugged => self.drop_line(),
        }
    }

    fn handle_command(&mut self, now: Time, command: Command) {
        match command {
            Command::Listen(tuning) => self.listening = Some(tuning),
            Command::Sense(tuning) => {
                self.owed = Some(Owed { is_sending: false, is_loud: false, give_up_at: now + self.patience });
                self.say(now, tuning, Some(ToModem::IsChannelBusy));
            }
            Command::Send(frame) if self.line.is_some() && self.power_dbm != Some(self.plan.power_dbm) => {
                self.withhold(now, frame.tuning, "the modem has not confirmed its power");
            }
            Command::Send(frame) if self.refused.contains(&frame.tuning) => {
                self.withhold(now, frame.tuning, "the modem has refused the frame's tuning");
            }
            Command::Send(frame) => {
                let give_up_at =
                    now + self.band.time_on_air(frame.tuning.sf, frame.bytes.len()) + self.patience;
                self.owed = Some(Owed { is_sending: true, is_loud: false, give_up_at });
                self.say(now, frame.tuning, Some(ToModem::Data(frame.bytes)));
            }
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        if self.hung_at.is_some_and(|at| at <= now) {
            self.drop_line();
        }
        if let Some(owed) = self.owed.take_if(|owed| owed.give_up_at <= now) {
            (self.told, self.is_answering) = (None, false);
            if owed.is_sending {
                self.refusals.add("the modem did not answer");
            } else if self.line.is_some() && self.hung_at.is_none() {
                // It has replied, but not about the channel.
                self.note_busy(now);
            }
            // A silent modem counts as a busy channel, so that the node keeps its frames and its airtime.
            self.events.push_back(Event::Answer(if owed.is_sending { Answer::Sent } else { Answer::Busy }));
        } else if let Some(tuning) = self.way_back() {
            self.check_at = now + CHECK_EVERY;
            self.say(now, tuning, None);
        } else if let Some(tuning) = self.told.filter(|_| self.owed.is_none() && self.check_at <= now) {
            self.check_at = now + CHECK_EVERY;
            self.judge_tuning();
            self.told = self.tuned.filter(|&tuned| tuned == tuning);
            self.say(now, tuning, Some(ToModem::GetRadio));
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        if !self.events.is_empty() {
            return Some(Time::ZERO);
        }
        let idle = self.way_back().map(|_| Time::ZERO).or(self.told.map(|_| self.check_at));
        self.owed.as_ref().map(|owed| owed.give_up_at).or(idle).into_iter().chain(self.hung_at).min()
    }

    fn owes_answer(&self) -> bool {
        self.owed.is_some()
    }

    fn is_answering(&self) -> bool {
        self.is_answering
    }

    fn mismatch(&self) -> Option<Mismatch> {
        let wrong_power = self.power_dbm.filter(|&dbm| dbm != self.plan.power_dbm);
        wrong_power
            .map(|_| Mismatch::PowerNotSet)
            .or(self.refused.first().map(|_| Mismatch::TuningNotSet))
            .or(self.busy_run.as_ref().is_some_and(BusyRun::is_too_long).then_some(Mismatch::NeverClear))
            .or(self.probe.has_failed.then_some(Mismatch::CannotSense))
    }

    fn refusals(&self) -> Refusals {
        self.refusals.clone()
    }
}
