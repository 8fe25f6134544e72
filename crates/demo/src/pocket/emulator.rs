//! One run of the emulated board, from its power's coming on until it is cut. A thread answers the board's calls.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Child, Command as Process, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use harrow_base::Time;
use harrow_base::radio::{Band, Command, Frame};
use harrow_daemon::settings::Settings;
use harrow_daemon::{Clock, hold};
use harrow_pocket::link::{self, Call, Reply, Usage};
use harrow_pocket::{Canvas, HEIGHT, Input, Key, Tune, View, WIDTH};
use harrow_radio::kiss::{Modem, Signal};
use harrow_radio::{Event, Radio};

pub const EXCHANGE_FILE: &str = "exchange.bin";
pub const FLASH_FILE: &str = "flash";
pub const MARK_FILE: &str = "mark";
pub const LOG: &str = "emulator.log";
/// The air is a thread of this process, so only a busy machine makes it late.
const RADIO_PATIENCE: Duration = Duration::from_secs(5);
const SLEEP_MAX: Duration = Duration::from_secs(60);

/// What someone who holds the handset sees and hears.
#[derive(Default)]
pub struct Face {
    pub screen: Option<(View, Canvas)>,
    /// How often the screen has changed.
    pub changes: u64,
    pub tunes: Vec<Tune>,
    pub usage: Usage,
}

pub enum Order {
    Radio(Signal),
    /// The sender is dropped once the handset has dealt with it. If it has one, a dark screen is lit first.
    Press(Key, Option<mpsc::Sender<()>>),
    /// The power fails once the next frame has gone to the radio.
    CutAtNextFrame,
    Cut,
}

pub struct Emulator {
    pub orders: mpsc::Sender<Order>,
    qemu: Child,
    thread: Option<JoinHandle<()>>,
}

impl Emulator {
    /// `settings` are those that a Linux handset would have on the same radio.
    pub fn start(
        firmware: &Path,
        folder: &Path,
        settings: Settings,
        band: Band,
        face: Arc<Mutex<Face>>,
    ) -> Result<Self> {
        let port = settings.handset.context("only a handset's radio will do")?.modem;
        let mut qemu = Process::new("qemu-system-arm")
            .args("-M mps2-an505 -display none -serial none -monitor none -nic none -icount shift=0 -semihosting".split(' '))
            .args(["-device", &format!("loader,file={EXCHANGE_FILE},addr=0x80800000,force-raw=on"), "-kernel"])
            .arg(firmware)
            .current_dir(folder)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(File::create(folder.join(LOG))?)
            .spawn()
            .context("cannot start qemu-system-arm: run `scripts/pocket`, which installs it")?;
        let (to_board, from_board) = qemu.stdin.take().zip(qemu.stdout.take()).context("it has no pipes")?;
        let (orders, queue) = mpsc::channel();
        let (signals, clock) = (orders.clone(), settings.clock);
        let patience = RADIO_PATIENCE.mul_f64(clock.speed);
        let modem = Modem::open(port, settings.plan, band, patience, move |it| {
            signals.send(Order::Radio(it)).is_ok()
        });
        let thread = std::thread::spawn(move || {
            let (inputs, pressers) = Default::default();
            let mut host =
                Host { modem, clock, queue, face, inputs, pressers, is_sensing: false, is_doomed: false };
            host.serve(from_board, to_board);
            host.show(None);
        });
        Ok(Self { orders, qemu, thread: Some(thread) })
    }

    pub fn is_on(&self) -> bool {
        self.thread.as_ref().is_some_and(|it| !it.is_finished())
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        // Each fails only if what it would end has ended.
        let _ = (self.qemu.kill(), self.qemu.wait(), self.orders.send(Order::Cut));
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Host {
    modem: Modem,
    clock: Clock,
    queue: mpsc::Receiver<Order>,
    face: Arc<Mutex<Face>>,
    inputs: VecDeque<Input>,
    /// Those who wait to see what their key has done.
    pressers: Vec<mpsc::Sender<()>>,
    /// The firmware draws nothing meanwhile.
    is_sensing: bool,
    is_doomed: bool,
}

impl Host {
    /// Returns when the power is gone.
    fn serve(&mut self, mut from_board: impl Read, mut to_board: impl Write) -> Option<()> {
        loop {
            let call = link::read(|buffer| from_board.read_exact(buffer).is_ok())?;
            let mut reply = |now, input| to_board.write_all(&link::emit(&Reply { now, input })).ok();
            match call {
                Call::Now => reply(self.clock.now(), None)?,
                Call::Wait(until) => self.wait(until).and_then(|input| reply(self.clock.now(), input))?,
                Call::Listen(tuning) => self.modem.handle_command(self.clock.now(), Command::Listen(tuning)),
                Call::Sense(tuning) => {
                    self.is_sensing = true;
                    self.modem.handle_command(self.clock.now(), Command::Sense(tuning));
                }
                Call::Send(tuning, bytes) => {
                    let frame = Frame { tuning, bytes, purposes: Vec::new() };
                    self.modem.handle_command(self.clock.now(), Command::Send(frame));
                }
                Call::Show(None) => self.show(None),
                Call::Show(Some(view)) => {
                    let mut canvas = Canvas(vec![0; WIDTH * HEIGHT].into());
                    from_board.read_exact(&mut canvas.0).ok()?;
                    self.show(Some((view, canvas)));
                }
                Call::Buzz(tune) => hold(&self.face).tunes.push(tune),
                Call::Usage(usage) => hold(&self.face).usage = usage,
            }
        }
    }

    fn show(&self, screen: Option<(View, Canvas)>) {
        let mut face = hold(&self.face);
        (face.screen, face.changes) = (screen, face.changes + 1);
    }

    /// The board's next input, if one comes by then. `None` if the power is cut.
    fn wait(&mut self, until: Time) -> Option<Option<Input>> {
        loop {
            if let Some(input) = self.inputs.pop_front() {
                return Some(Some(input));
            } else if !self.is_sensing {
                self.pressers.clear();
            }
            let wake_at = self.modem.poll_timeout().map_or(until, |it| it.min(until));
            match self.queue.recv_timeout(self.clock.until(wake_at).min(SLEEP_MAX)) {
                Ok(Order::Radio(signal)) => self.modem.handle_signal(self.clock.now(), signal),
                Ok(Order::Press(key, presser)) => {
                    let is_dark = presser.is_some() && hold(&self.face).screen.is_none();
                    self.inputs.extend(is_dark.then_some(Key::Wake).into_iter().chain([key]).map(Input::Key));
                    self.pressers.extend(presser);
                }
                Ok(Order::CutAtNextFrame) => self.is_doomed = true,
                Ok(Order::Cut) | Err(mpsc::RecvTimeoutError::Disconnected) => return None,
                Err(mpsc::RecvTimeoutError::Timeout) => self.modem.handle_timeout(self.clock.now()),
            }
            while let Some(event) = self.modem.poll_event() {
                self.inputs.push_back(match event {
                    Event::Heard { bytes, tuning, snr_db } => Input::Heard { bytes, tuning, snr_db },
                    Event::Answer(_) if self.is_doomed && !self.is_sensing => return None,
                    Event::Answer(answer) => {
                        self.is_sensing = false;
                        Input::Answer(answer)
                    }
                });
            }
            if self.inputs.is_empty() && until <= self.clock.now() {
                return Some(None);
            }
        }
    }
}
