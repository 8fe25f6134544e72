//! The pocket handset on a Pimoroni Pico Plus 2. docs/handset.md lists its parts and wires.
//!
//! **It has been built, and has never run.**
#![no_std]
#![no_main]

extern crate alloc;

mod clock;
mod memory;
mod sleep;
mod tasks;

use alloc::boxed::Box;
use alloc::rc::Rc;
use core::cell::RefCell;
use core::sync::atomic::Ordering::Relaxed;

use embassy_executor::InterruptExecutor;
use embassy_rp::adc::{self, Adc};
use embassy_rp::gpio::{Input as Pin, Level, Output, Pull};
use embassy_rp::i2c::{self, I2c};
use embassy_rp::interrupt::{InterruptExt, Priority};
use embassy_rp::peripherals::{I2C1, SPI0, TRNG};
use embassy_rp::pwm::Pwm;
use embassy_rp::spi::{self, Spi};
use embassy_rp::trng::{self, Trng};
use embassy_rp::{bind_interrupts, interrupt};
use embassy_time::{Delay, Instant};
use embedded_hal_bus::spi::{ExclusiveDevice, NoDelay};
use harrow_base::radio::Command;
use harrow_base::{Duration, Time};
use harrow_pocket::{Board, Canvas, DiskMark, Exchange, HEIGHT, Input, Pocket, Tune, Unfit, View, WIDTH};
use mipidsi::interface::SpiInterface;
use mipidsi::models::ST7789;
use mipidsi::options::{ColorInversion, Orientation, Rotation};

use crate::clock::Clock;
use crate::tasks::{ALARM, COMMANDS, INPUTS, IS_BUZZING, IS_LIT, LIGHT_CHANGED, RadioWires, TUNES};

const RADIO_HZ: u32 = 8_000_000;
const SCREEN_HZ: u32 = 37_500_000;
/// The radio's board divides the cell's voltage by three.
const CELL_MV_AT_FULL_SCALE: u32 = 3 * 3300;
const CELL_MV: core::ops::Range<u32> = 3400..4100;
const WAIT_MAX: Duration = Duration::from_secs(3600);

bind_interrupts!(struct Irqs {
    I2C1_IRQ => i2c::InterruptHandler<I2C1>;
    TRNG_IRQ => trng::InterruptHandler<TRNG>;
});

static TASKS: InterruptExecutor = InterruptExecutor::new();

#[interrupt]
unsafe fn SWI_IRQ_1() {
    // SAFETY: this is the interrupt that it was started on.
    unsafe { TASKS.on_interrupt() }
}

/// To the store and the exchange, a restart is a power cut.
#[panic_handler]
fn restart(_: &core::panic::PanicInfo) -> ! {
    cortex_m::peripheral::SCB::sys_reset()
}

type ScreenBus = ExclusiveDevice<Spi<'static, SPI0, spi::Blocking>, Output<'static>, NoDelay>;

struct Parts {
    clock: Clock,
    random: Trng<'static, TRNG>,
    screen: mipidsi::Display<SpiInterface<'static, ScreenBus, Output<'static>>, ST7789, Output<'static>>,
    light: Output<'static>,
    cell: (Adc<'static, adc::Blocking>, adc::Channel<'static>),
}

#[derive(Clone)]
struct Pico(Rc<RefCell<Parts>>);

impl Board for Pico {
    fn now(&mut self) -> Time {
        self.0.borrow().clock.now()
    }

    fn set_clock(&mut self, to: Time) {
        self.0.borrow_mut().clock.set(to);
    }

    fn mark(&mut self) -> Option<DiskMark> {
        self.0.borrow_mut().clock.mark()
    }

    fn keep_mark(&mut self, mark: DiskMark) {
        self.0.borrow_mut().clock.keep_mark(mark);
    }

    fn entropy(&mut self) -> [u8; 32] {
        let mut raw = [0; 96];
        self.0.borrow_mut().random.blocking_fill_bytes(&mut raw);
        blake3::hash(&raw).into()
    }

    fn command_radio(&mut self, command: Command) {
        embassy_futures::block_on(COMMANDS.send(command));
    }

    fn show(&mut self, view: Option<&View>) {
        let Parts { screen, light, .. } = &mut *self.0.borrow_mut();
        // The screen's bus cannot report an error.
        if let Some(view) = view {
            let _ = screen.is_sleeping().then(|| screen.wake(&mut Delay));
            let _ =
                screen.set_pixels(0, 0, WIDTH as u16 - 1, HEIGHT as u16 - 1, Canvas::of(view).colours_565());
        }
        light.set_level(view.is_some().into());
        let _ = view.is_none().then(|| screen.sleep(&mut Delay));
        if IS_LIT.swap(view.is_some(), Relaxed) != view.is_some() {
            LIGHT_CHANGED.signal(());
        }
    }

    fn buzz(&mut self, tune: Tune) {
        TUNES.signal(tune);
    }

    /// In tenths, since a cell's voltage says no more than that.
    fn battery_percent(&mut self) -> Option<u8> {
        let (converter, pin) = &mut self.0.borrow_mut().cell;
        let cell_mv = u32::from(converter.blocking_read(pin).ok()?) * CELL_MV_AT_FULL_SCALE / 4096;
        Some((cell_mv.saturating_sub(CELL_MV.start) * 10 / (CELL_MV.end - CELL_MV.start)).min(10) as u8 * 10)
    }
}

fn wait(span: Duration) -> Option<Input> {
    let until = Instant::now() + embassy_time::Duration::from_micros(span.min(WAIT_MAX).as_micros() as u64);
    ALARM.signal(until);
    while INPUTS.is_empty() && Instant::now() < until {
        // An interrupt that comes between the look and the sleep stays pending, and ends the sleep.
        cortex_m::interrupt::free(|_| match INPUTS.is_empty() && Instant::now() < until {
            true if IS_LIT.load(Relaxed) || IS_BUZZING.load(Relaxed) => cortex_m::asm::wfi(),
            true => sleep::deeply(),
            false => {}
        });
    }
    INPUTS.try_receive().ok()
}

fn at_speed(frequency: u32) -> spi::Config {
    let mut config = spi::Config::default();
    config.frequency = frequency;
    config
}

#[cortex_m_rt::entry]
fn main() -> ! {
    let pins = embassy_rp::init(embassy_rp::config::Config::new(sleep::clocks()));
    memory::start_heap(pins.QMI_CS1, pins.PIN_47);

    let bus = Spi::new_blocking_txonly(pins.SPI0, pins.PIN_18, pins.PIN_19, at_speed(SCREEN_HZ));
    let Ok(bus) = ExclusiveDevice::new_no_delay(bus, Output::new(pins.PIN_17, Level::High));
    let buffer = cortex_m::singleton!(: [u8; 512] = [0; 512]).expect("main runs once");
    let screen =
        mipidsi::Builder::new(ST7789, SpiInterface::new(bus, Output::new(pins.PIN_16, Level::Low), buffer))
            .reset_pin(Output::new(pins.PIN_21, Level::High))
            .orientation(Orientation::new().rotate(Rotation::Deg90))
            .invert_colors(ColorInversion::Inverted)
            .init(&mut Delay);
    let mut board = Pico(Rc::new(RefCell::new(Parts {
        clock: Clock::start(I2c::new_blocking(pins.I2C0, pins.PIN_5, pins.PIN_4, Default::default())),
        random: Trng::new(pins.TRNG, Irqs, Default::default()),
        screen: screen.unwrap_or_else(|_| panic!("the screen's settings fit it")),
        light: Output::new(pins.PIN_22, Level::Low),
        cell: (
            Adc::new_blocking(pins.ADC, Default::default()),
            // The board ties this to the header's GP26.
            adc::Channel::new_pin(pins.PIN_40, Pull::None),
        ),
    })));
    board.show(Some(&View { title: "Starting".into(), ..View::default() }));

    interrupt::SWI_IRQ_1.set_priority(Priority::P3);
    let (spawner, once) = (TASKS.start(interrupt::SWI_IRQ_1), "each task is started once");
    let keyboard = I2c::new_async(pins.I2C1, pins.PIN_7, pins.PIN_6, Irqs, Default::default());
    spawner.spawn(
        tasks::keys(keyboard, Output::new(pins.PIN_8, Level::Low), Pin::new(pins.PIN_9, Pull::Up))
            .expect(once),
    );
    spawner.spawn(
        tasks::buzzer(Pwm::new_output_a(pins.PWM_SLICE7, pins.PIN_14, Default::default())).expect(once),
    );
    spawner.spawn(tasks::alarm().expect(once));

    let pocket = Exchange::in_place(memory::exchange_file()).map_err(Unfit::from).and_then(|exchange| {
        let wires = RadioWires {
            spi: Spi::new_blocking(pins.SPI1, pins.PIN_10, pins.PIN_11, pins.PIN_12, at_speed(RADIO_HZ)),
            select: Output::new(pins.PIN_3, Level::High),
            reset: Output::new(pins.PIN_15, Level::High),
            busy: Pin::new(pins.PIN_2, Pull::None),
        };
        let (dio1, band) = (Pin::new(pins.PIN_20, Pull::None), exchange.atlas.charter().band);
        spawner.spawn(tasks::radio(wires, dio1, exchange.plan.clone(), band).expect(once));
        Pocket::start(Box::new(board.clone()), Box::new(memory::Store::new(pins.FLASH)), exchange)
    });
    match pocket {
        Ok(mut pocket) => loop {
            pocket.handle(wait(pocket.poll_timeout().since(board.now())));
        },
        Err(why) => loop {
            board.show(Some(&View::halt(&why)));
            wait(WAIT_MAX);
        },
    }
}
