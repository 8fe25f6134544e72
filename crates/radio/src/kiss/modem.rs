//! A handset's driver. The modem has one tuning for both hearing and sending, so the driver retunes
//! it for a frame or a question, and back again once nothing else follows.

use std::collections::VecDeque;
use std::io::Write;

use harrow_base::radio::{Answer, Band, Command, Tuning};
use harrow_base::{Duration, Time};

use super::{FromModem, Modulation, Port, Signal, ToModem};
use crate::{Event, Plan, Radio};

/// How often an idle modem is asked for its tuning. A board that restarts says nothing, and without this a
/// handset that only listens would stay deaf.
const CHECK_EVERY: Duration = Duration::from_secs(60);
/// A restart does not show if the modem is retuned before the next check, so it is also set up again this often.
const SET_UP_EVERY: Duration = Duration::from_secs(600);

pub struct Modem {
    plan: Plan,
    band: Band,
    patience: Duration,
    line: Option<Box<dyn Write + Send>>,
    is_answering: bool,
    /// Where the node wants to listen.
    listening: Option<Tuning>,
    /// What the modem was last told. `None` if it may have been reset, and needs setting up.
    told: Option<Tuning>,
    /// What the modem last said of itself, which labels the packets that follow.
    tuned: Option<Tuning>,
    /// A packet whose signal report is still to come.
    packet: Option<Vec<u8>>,
    owed: Option<Owed>,
    check_at: Time,
    set_up_at: Time,
    events: VecDeque<Event>,
}

/// The answer that the node waits for.
struct Owed {
    is_sending: bool,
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
            is_answering: false,
            listening: None,
            told: None,
            tuned: None,
            packet: None,
            owed: None,
            check_at: Time::ZERO,
            set_up_at: Time::ZERO,
            events: VecDeque::new(),
        }
    }

    /// Tunes, and then says `message`. With no modem there, the words are lost like a frame in a storm.
    fn say(&mut self, now: Time, tuning: Tuning, message: Option<ToModem>) {
        let mut messages = Vec::new();
        if self.told.is_none() || self.set_up_at <= now {
            self.set_up_at = now + SET_UP_EVERY;
            // The mesh decides when to send, so the modem must neither wait nor listen first.
            let power = ToModem::SetTxPower(self.plan.power_dbm);
            messages.extend([ToModem::TxDelay(0), ToModem::FullDuplex(true), power]);
        }
        let is_retuning = self.told.replace(tuning) != Some(tuning);
        let (Some(line), Some(modulation)) = (&mut self.line, Modulation::of(tuning, &self.plan)) else {
            return;
        };
        if is_retuning {
            messages.extend([ToModem::SetRadio(modulation), ToModem::GetRadio]);
        }
        let mut bytes = Vec::new();
        messages.iter().chain(&message).for_each(|message| message.emit(&mut bytes));
        if line.write_all(&bytes).is_err() {
            self.is_answering = false;
        }
    }

    fn handle_message(&mut self, message: FromModem) {
        self.is_answering = true;
        match message {
            FromModem::Data(packet) => self.packet = Some(packet),
            FromModem::RxMeta { snr_quarter_db, .. } => {
                if let (Some(bytes), Some(tuning)) = (self.packet.take(), self.tuned) {
                    let snr_db = f32::from(snr_quarter_db) / 4.0;
                    self.events.push_back(Event::Heard { bytes, tuning, snr_db });
                }
            }
            FromModem::Radio(modulation) => self.tuned = modulation.tuning(&self.plan),
            FromModem::TxDone(_) => self.answer(Answer::Sent),
            FromModem::ChannelBusy(busy) => self.answer(if busy { Answer::Busy } else { Answer::Clear }),
            FromModem::Ok | FromModem::Error(_) => {}
        }
    }

    fn answer(&mut self, answer: Answer) {
        if self.owed.take_if(|owed| owed.is_sending == (answer == Answer::Sent)).is_some() {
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
                // This modem never heard the question.
                if let Some(owed) = &mut self.owed {
                    owed.give_up_at = now;
                }
            }
            Signal::Said(message) => self.handle_message(message),
            Signal::Unplugged => (self.line, self.is_answering) = (None, false),
        }
    }

    fn handle_command(&mut self, now: Time, command: Command) {
        match command {
            Command::Listen(tuning) => self.listening = Some(tuning),
            Command::Sense(tuning) => {
                self.owed = Some(Owed { is_sending: false, give_up_at: now + self.patience });
                self.say(now, tuning, Some(ToModem::IsChannelBusy));
            }
            Command::Send(frame) => {
                let give_up_at =
                    now + self.band.time_on_air(frame.tuning.sf, frame.bytes.len()) + self.patience;
                self.owed = Some(Owed { is_sending: true, give_up_at });
                self.say(now, frame.tuning, Some(ToModem::Data(frame.bytes)));
            }
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        if let Some(owed) = self.owed.take_if(|owed| owed.give_up_at <= now) {
            (self.told, self.is_answering) = (None, false);
            // A silent modem counts as a busy channel, so that the node keeps its frames and its airtime.
            self.events.push_back(Event::Answer(if owed.is_sending { Answer::Sent } else { Answer::Busy }));
        } else if let Some(tuning) = self.way_back() {
            self.check_at = now + CHECK_EVERY;
            self.say(now, tuning, None);
        } else if let Some(tuning) = self.told.filter(|_| self.owed.is_none() && self.check_at <= now) {
            self.check_at = now + CHECK_EVERY;
            self.told = self.tuned.filter(|&tuned| tuned == tuning);
            self.say(now, tuning, Some(ToModem::GetRadio));
        }
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        let idle = self.way_back().map(|_| Time::ZERO).or(self.told.map(|_| self.check_at));
        self.owed.as_ref().map(|owed| owed.give_up_at).or(idle)
    }

    fn owes_answer(&self) -> bool {
        self.owed.is_some()
    }

    fn is_answering(&self) -> bool {
        self.is_answering
    }
}
