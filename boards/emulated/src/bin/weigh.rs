//! Starts the firmware on the flash of a long life, goes through its longest lists, and says what that took.
//! `scripts/pocket --years` runs it. It has no radio, and its clock stands still.
#![no_std]
#![no_main]

extern crate alloc;

use alloc::boxed::Box;
use alloc::rc::Rc;
use core::cell::RefCell;

use harrow_base::Time;
use harrow_base::radio::Command;
use harrow_emulated::{FlashFile, Meter};
use harrow_pocket::hand::{Hand, Stuck};
use harrow_pocket::{Board, Canvas, DiskMark, Input, Key, Pocket, Tune, View};
use semihosting::println;

const MILLION: u64 = 1_000_000;
const PIN: &str = "2468";

#[derive(Clone, Default)]
struct Screen(Rc<RefCell<View>>);

impl Board for Screen {
    fn now(&mut self) -> Time {
        Time::ZERO
    }

    fn set_clock(&mut self, _: Time) {}

    fn mark(&mut self) -> Option<DiskMark> {
        None
    }

    fn keep_mark(&mut self, _: DiskMark) {}

    fn entropy(&mut self) -> [u8; 32] {
        [1; 32]
    }

    fn command_radio(&mut self, _: Command) {}

    fn show(&mut self, view: Option<&View>) {
        core::hint::black_box(view.map(Canvas::of));
        self.0.replace(view.cloned().unwrap_or_default());
    }

    fn buzz(&mut self, _: Tune) {}

    fn battery_percent(&mut self) -> Option<u8> {
        None
    }
}

struct Timed {
    pocket: Pocket,
    screen: Screen,
    meter: Meter,
    slowest: u64,
}

impl Hand for Timed {
    fn press(&mut self, key: Key) -> Result<View, Stuck> {
        self.slowest = self.slowest.max(self.meter.count(|| self.pocket.handle(Some(Input::Key(key)))).1);
        Ok(self.screen.0.borrow().clone())
    }

    fn pause(&mut self) -> Result<(), Stuck> {
        Err(Stuck("no time passes here".into()))
    }
}

impl Timed {
    fn time(&mut self, name: &str, job: impl FnOnce(&mut Self) -> Result<View, Stuck>) {
        self.slowest = 0;
        job(self).expect("the screens are as the job expects");
        println!("  {name}: {} million instructions for its slowest key", self.slowest.div_ceil(MILLION));
    }
}

#[cortex_m_rt::entry]
fn main() -> ! {
    let (mut meter, screen) = (Meter::start(), Screen::default());
    let start =
        || Pocket::start(Box::new(screen.clone()), Box::new(FlashFile::open()), harrow_emulated::exchange()?);
    let (pocket, starting) = meter.count(start);
    println!("  start: {} million instructions", starting / MILLION);
    let mut hand = Timed { pocket: pocket.expect("it starts"), screen, meter, slowest: 0 };
    hand.time("PIN", |it| it.enter(PIN));
    hand.time("home", |it| it.go_home());
    hand.time("search", |it| it.choose("Pay").and_then(|_| it.type_in("ember 39")));
    hand.time("payments", |it| {
        it.go_home().and_then(|_| {
            it.choose("Payments")?.rows.iter().try_fold(View::default(), |_, _| it.press(Key::Down))
        })
    });
    hand.time("texts", |it| it.go_home().and_then(|_| it.choose("Texts")).and_then(|_| it.choose("Bruno")));
    hand.time("writing", |it| it.choose("Write").and_then(|_| it.type_in("Hello")));
    hand.time("deleting", |it| {
        ["More", "Delete old", "Delete them"].iter().try_fold(it.go_home()?, |_, choice| it.choose(choice))
    });
    let usage = hand.meter.usage();
    println!(
        "  kB: heap {} at its peak, stack {}",
        usage.heap_peak_bytes / 1000,
        usage.stack_peak_bytes / 1000
    );
    semihosting::process::exit(0)
}
