//! What must go on while the node checks a signature: the radio, the keys and the buzzer. These run in an interrupt.

use core::sync::atomic::{AtomicBool, Ordering::Relaxed};

use embassy_futures::select::{Either3, select, select3};
use embassy_rp::gpio::{Input as Pin, Output};
use embassy_rp::i2c::{Async, I2c};
use embassy_rp::peripherals::{I2C1, SPI1};
use embassy_rp::pwm::{self, Pwm};
use embassy_rp::spi::{Blocking, Spi};
use embassy_sync::blocking_mutex::raw::CriticalSectionRawMutex as Shared;
use embassy_sync::channel::Channel;
use embassy_sync::signal::Signal;
use embassy_time::{Duration, Instant, Timer, with_timeout};
use harrow_base::radio::{Band, Command};
use harrow_base::{Plan, Time};
use harrow_pocket::{Input, Key, Tune};
use harrow_sx1262::{Sx1262, Wiring};

const CARDKB_ADDRESS: u8 = 0x5f;
const KEY_LOOK_GAP: Duration = Duration::from_millis(20);
const BUZZER_DIVIDER: u8 = 16;
/// Frames are dropped when so few places are left, so that a slow node loses no answer or key.
const PLACES_KEPT: usize = 16;

pub static INPUTS: Channel<Shared, Input, 64> = Channel::new();
/// The radio's task takes each at once.
pub static COMMANDS: Channel<Shared, Command, 4> = Channel::new();
pub static TUNES: Signal<Shared, Tune> = Signal::new();
/// When to wake the main loop.
pub static ALARM: Signal<Shared, Instant> = Signal::new();
pub static LIGHT_CHANGED: Signal<Shared, ()> = Signal::new();
pub static IS_LIT: AtomicBool = AtomicBool::new(false);
pub static IS_BUZZING: AtomicBool = AtomicBool::new(false);

pub struct RadioWires {
    pub spi: Spi<'static, SPI1, Blocking>,
    pub select: Output<'static>,
    pub reset: Output<'static>,
    pub busy: Pin<'static>,
}

impl Wiring for RadioWires {
    fn transfer(&mut self, bytes: &mut [u8]) {
        self.select.set_low();
        // This bus has no errors.
        let _ = self.spi.blocking_transfer_in_place(bytes);
        self.select.set_high();
    }

    fn is_busy(&mut self) -> bool {
        self.busy.is_high()
    }

    fn hold_in_reset(&mut self, is_held: bool) {
        self.reset.set_level((!is_held).into());
    }

    fn delay_us(&mut self, us: u32) {
        embassy_time::block_for(Duration::from_micros(us.into()));
    }
}

#[embassy_executor::task]
pub async fn radio(wires: RadioWires, mut dio1: Pin<'static>, plan: Plan, band: Band) {
    let mut driver = Sx1262::new(wires, plan, band).expect("the exchange's file has been checked");
    let now = || Time::from_micros(Instant::now().as_micros());
    loop {
        let (is_down, timeout) = (driver.is_down(), Instant::from_micros(driver.poll_timeout().as_micros()));
        let irq = async { if is_down { core::future::pending().await } else { dio1.wait_for_high().await } };
        match select3(COMMANDS.receive(), irq, Timer::at(timeout)).await {
            Either3::First(command) => driver.handle_command(now(), command),
            _ => driver.service(now()),
        }
        while let Some(input) = driver.poll_input() {
            if !matches!(input, Input::Heard { .. }) || INPUTS.free_capacity() > PLACES_KEPT {
                INPUTS.send(input).await;
            }
        }
    }
}

/// The keyboard has a processor of its own, and gets power only while the screen does.
#[embassy_executor::task]
pub async fn keys(mut bus: I2c<'static, I2C1, Async>, mut power: Output<'static>, mut button: Pin<'static>) {
    loop {
        power.set_level(IS_LIT.load(Relaxed).into());
        let mut code = [0];
        let key = if IS_LIT.load(Relaxed) {
            let _ = with_timeout(KEY_LOOK_GAP, bus.read_async(CARDKB_ADDRESS, &mut code)).await;
            match code[0] {
                0x08 => Some(Key::Delete),
                0x0d => Some(Key::Enter),
                0x1b | 0xb4 => Some(Key::Back),
                0xb5 => Some(Key::Up),
                0xb6 => Some(Key::Down),
                letter @ b' '..=b'~' => Some(Key::Char(letter.into())),
                _ => None,
            }
        } else {
            select(button.wait_for_falling_edge(), LIGHT_CHANGED.wait()).await.is_first().then_some(Key::Wake)
        };
        if let Some(key) = key.filter(|_| INPUTS.free_capacity() > PLACES_KEPT / 2) {
            INPUTS.send(Input::Key(key)).await;
        }
        Timer::after(KEY_LOOK_GAP).await;
    }
}

#[embassy_executor::task]
pub async fn buzzer(mut output: Pwm<'static>) {
    let mut config = pwm::Config::default();
    config.divider = BUZZER_DIVIDER.into();
    loop {
        let tune = TUNES.wait().await;
        IS_BUZZING.store(true, Relaxed);
        for &(hertz, ms) in tune.notes() {
            config.top =
                (embassy_rp::clocks::clk_sys_freq() / u32::from(BUZZER_DIVIDER) / u32::from(hertz)) as u16;
            config.compare_a = config.top / 2;
            output.set_config(&config);
            Timer::after_millis(ms.into()).await;
        }
        config.compare_a = 0;
        output.set_config(&config);
        IS_BUZZING.store(false, Relaxed);
    }
}

/// Any interrupt wakes the main loop, so this need only wait.
#[embassy_executor::task]
pub async fn alarm() {
    let mut at = Instant::MAX;
    loop {
        at = match select(ALARM.wait(), Timer::at(at)).await {
            embassy_futures::select::Either::First(next) => next,
            embassy_futures::select::Either::Second(()) => Instant::MAX,
        };
    }
}
