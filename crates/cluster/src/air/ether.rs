//! Keeps the medium in step with the clock, and plays what the scenario does to the radios.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};

use anyhow::Result;
use harrow_air::{Event, Kind, Medium, RadioId, Refusal};
use harrow_base::radio::{Answer, Command, Tuning};
use harrow_base::{Duration, Time};
use harrow_daemon::Clock;
use harrow_scenario::{Action, NodeId, Part, Scenario};
use tokio::sync::mpsc::Sender;

use super::{Delivery, Input, Onlooker};
use crate::diary::{Diary, Line};

pub struct Ether<'a> {
    medium: Medium,
    clock: Clock,
    now: Time,
    events: &'a [harrow_scenario::Event],
    radios: Vec<Sender<(Time, Delivery)>>,
    /// What each modem was last told, which may have been while the medium had it down.
    tunings: Vec<Option<Tuning>>,
    /// When each modem found a channel clear, if it has been told nothing since.
    found_clear: Vec<Option<Time>>,
    diary: &'a mut Diary,
    onlooker: Option<Onlooker>,
}

impl<'a> Ether<'a> {
    pub fn new(
        scenario: &'a Scenario,
        clock: Clock,
        radios: Vec<Sender<(Time, Delivery)>>,
        diary: &'a mut Diary,
        onlooker: Option<Onlooker>,
    ) -> Self {
        let mut medium = Medium::new(&scenario.terrain, scenario.charter.band, scenario.seed);
        medium.set_hardware(scenario.hardware);
        for node in &scenario.nodes {
            let kind = if matches!(node.part, Part::Relay(_)) { Kind::Relay } else { Kind::Handset };
            let radio = medium.add_radio(kind, node.site);
            if !matches!(node.part, Part::Clone(_)) {
                medium.switch_on(Time::ZERO, radio);
            }
        }
        let (tunings, found_clear) = (vec![None; radios.len()], vec![None; radios.len()]);
        Self {
            medium,
            clock,
            now: Time::ZERO,
            events: &scenario.events,
            radios,
            tunings,
            found_clear,
            diary,
            onlooker,
        }
    }

    pub fn run(mut self, inputs: &Receiver<Input>) -> Result<()> {
        loop {
            let next = [self.medium.poll_timeout(), self.events.first().map(|event| event.at)];
            let wait = next.into_iter().flatten().min().map_or(Duration::MAX, |at| self.clock.until(at));
            match inputs.recv_timeout(wait) {
                Ok(Input::Command(at, radio, command)) => {
                    self.advance(at)?;
                    self.handle_command(radio, command)?;
                }
                Ok(Input::Befall(at, action)) => {
                    self.advance(at)?;
                    self.befall(&action);
                }
                Err(RecvTimeoutError::Timeout) => self.advance(self.clock.now())?,
                Ok(Input::Stop) | Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    /// Everything happens at its own time, however late this thread comes to it.
    fn advance(&mut self, to: Time) -> Result<()> {
        while let [event, rest @ ..] = self.events
            && event.at <= to
        {
            self.run_medium(event.at)?;
            self.events = rest;
            self.befall(&event.action);
        }
        self.run_medium(to)
    }

    fn run_medium(&mut self, to: Time) -> Result<()> {
        self.now = self.now.max(to);
        while let Some((at, event)) = self.medium.poll(self.now) {
            match event {
                Event::Began { sender, frame } => {
                    let bytes = frame.bytes.len() as u16;
                    self.diary.write(&Line::Sent { at, node: sender.0, tuning: frame.tuning, bytes })?;
                }
                Event::Ended { sender, frame, receptions } => {
                    if let Some(onlooker) = &mut self.onlooker {
                        let hearers = receptions.iter().map(|reception| NodeId(reception.radio.0));
                        onlooker(NodeId(sender.0), hearers.collect(), frame.bytes.len());
                    }
                    let frame = Arc::new(frame);
                    for reception in receptions {
                        self.deliver(at, reception.radio, Delivery::Heard(frame.clone(), reception.snr_db));
                    }
                }
                Event::Answered { radio, answer } => {
                    self.found_clear[radio.index()] = (answer == Answer::Clear).then_some(at);
                    self.deliver(at, radio, Delivery::Answered(answer));
                }
            }
        }
        Ok(())
    }

    fn befall(&mut self, action: &Action) {
        match *action {
            Action::Move(node, site) => self.medium.carry(self.now, RadioId(node.0), site),
            Action::Off(node) | Action::Destroy(node) => self.medium.switch_off(RadioId(node.0)),
            Action::Pause(node) => self.medium.pause(RadioId(node.0)),
            Action::On(node) | Action::Resume(node) | Action::Recover(node) | Action::Clone(node) => {
                let radio = RadioId(node.0);
                self.medium.switch_on(self.now, radio);
                if let Some(tuning) = self.tunings[radio.index()] {
                    // If an answer is still owed, the modem cannot have been retuned.
                    let _ = self.medium.handle_command(self.now, radio, Command::Listen(tuning));
                }
                self.deliver(self.now, radio, Delivery::PowerOn);
            }
            Action::Cut(ref sites) => self.medium.cut(sites),
            Action::Fade(db) => self.medium.fade(db),
            _ => {}
        }
    }

    fn handle_command(&mut self, radio: RadioId, command: Command) -> Result<()> {
        let is_send = matches!(command, Command::Send(_));
        if let Some(at) =
            self.found_clear[radio.index()].take().filter(|&at| is_send && !self.clock.hurries_at(at))
        {
            self.diary.write(&Line::Reacted { at, after: self.now.since(at) })?;
        }
        if let Command::Listen(tuning) = command {
            self.tunings[radio.index()] = Some(tuning);
        }
        let taken = self.medium.handle_command(self.now, radio, command);
        if is_send {
            self.deliver(self.now, radio, Delivery::Taken(taken));
        }
        match taken {
            // A node that is about to be killed does not know that its radio is down.
            Ok(()) | Err(Refusal::NotReady) => Ok(()),
            Err(_) => self.diary.write(&Line::Refused),
        }
    }

    fn deliver(&self, due: Time, radio: RadioId, delivery: Delivery) {
        let _ = self.radios[radio.index()].try_send((due, delivery));
    }
}
