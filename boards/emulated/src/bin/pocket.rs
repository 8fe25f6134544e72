//! The pocket handset on QEMU. The machine that runs it lends it all but its processor and memory, through semihosting:
//! the files `flash`, `mark` and `/dev/urandom`, and by the `link` on its standard input and output a clock, a radio, keys and a screen.
#![no_std]
#![no_main]

extern crate alloc;

use alloc::boxed::Box;
use alloc::rc::Rc;
use core::cell::RefCell;

use harrow_base::Time;
use harrow_base::radio::Command;
use harrow_emulated::{FlashFile, Meter, open};
use harrow_pocket::link::{self, Call, Reply};
use harrow_pocket::{Board, Canvas, DiskMark, Input, Key, Pocket, Tune, View};
use semihosting::fs::{File, OpenOptions};
use semihosting::io::{Read, Write};

struct Link {
    from_host: File,
    to_host: File,
    random: File,
    /// How far the board's clock has been set ahead of the host's.
    ahead_us: i64,
}

#[derive(Clone)]
struct Host(Rc<RefCell<Link>>);

impl Host {
    fn tell(&self, call: &Call) {
        self.0.borrow_mut().to_host.write_all(&link::emit(call)).expect("the host is listening");
    }

    fn ask(&self, call: &Call) -> Reply {
        self.tell(call);
        let reply = link::read(|buffer| self.0.borrow_mut().from_host.read_exact(buffer).is_ok());
        reply.unwrap_or_else(|| semihosting::process::exit(0))
    }

    fn wait(&self, until: Time) -> Option<Input> {
        let until = Time::from_micros(until.as_micros().saturating_sub_signed(self.0.borrow().ahead_us));
        self.ask(&Call::Wait(until)).input
    }
}

impl Board for Host {
    fn now(&mut self) -> Time {
        Time::from_micros(
            self.ask(&Call::Now).now.as_micros().saturating_add_signed(self.0.borrow().ahead_us),
        )
    }

    fn set_clock(&mut self, to: Time) {
        let step_us = to.as_micros().cast_signed() - self.now().as_micros().cast_signed();
        self.0.borrow_mut().ahead_us += step_us;
    }

    fn mark(&mut self) -> Option<DiskMark> {
        let mut bytes = [0; 16];
        open("mark", OpenOptions::new().read(true)).read_exact(&mut bytes).ok().map(|()| DiskMark(bytes))
    }

    fn keep_mark(&mut self, mark: DiskMark) {
        open("mark", OpenOptions::new().read(true).write(true))
            .write_all(&mark.0)
            .expect("the host has room");
    }

    fn entropy(&mut self) -> [u8; 32] {
        let mut bytes = [0; 32];
        self.0.borrow_mut().random.read_exact(&mut bytes).expect("the host has a random source");
        bytes
    }

    fn command_radio(&mut self, command: Command) {
        self.tell(&match command {
            Command::Send(frame) => Call::Send(frame.tuning, frame.bytes),
            Command::Listen(tuning) => Call::Listen(tuning),
            Command::Sense(tuning) => Call::Sense(tuning),
        });
    }

    fn show(&mut self, view: Option<&View>) {
        self.tell(&Call::Show(view.cloned()));
        // As they are, since encoding them would be most of what the emulator counts.
        let canvas = view.map(Canvas::of);
        canvas
            .iter()
            .for_each(|it| self.0.borrow_mut().to_host.write_all(&it.0).expect("the host is listening"));
    }

    fn buzz(&mut self, tune: Tune) {
        self.tell(&Call::Buzz(tune));
    }

    fn battery_percent(&mut self) -> Option<u8> {
        None
    }
}

#[cortex_m_rt::entry]
fn main() -> ! {
    let mut meter = Meter::start();
    let [from_host, random] =
        ["/dev/stdin", "/dev/urandom"].map(|it| open(it, OpenOptions::new().read(true)));
    let to_host = open("/dev/stdout", OpenOptions::new().write(true).create(true).truncate(true));
    let mut host = Host(Rc::new(Link { from_host, to_host, random, ahead_us: 0 }.into()));

    let start =
        || Pocket::start(Box::new(host.clone()), Box::new(FlashFile::open()), harrow_emulated::exchange()?);
    let (mut pocket, _) = meter.count(start);
    if let Err(why) = &pocket {
        host.show(Some(&View::halt(why)));
    }
    loop {
        let input = host.wait(pocket.as_ref().map_or(Time::NEVER, Pocket::poll_timeout));
        let is_woken = input == Some(Input::Key(Key::Wake));
        meter.count(|| pocket.as_mut().map(|pocket| pocket.handle(input)).is_ok());
        if is_woken {
            host.tell(&Call::Usage(meter.usage()));
        }
    }
}
