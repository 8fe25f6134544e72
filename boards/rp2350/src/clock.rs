//! The exchange's time. An MCP7940N keeps it while the power is off, as a date that counts from 2000. Its memory keeps the mark.

use chrono::{NaiveDate, NaiveDateTime, TimeDelta};
use embassy_rp::i2c::{Blocking, I2c};
use embassy_rp::peripherals::I2C0;
use embassy_time::Instant;
use harrow_base::{Duration, Time};
use harrow_pocket::DiskMark;
use mcp794xx::interface::I2cInterface;
use mcp794xx::{DateTimeAccess, Mcp794xx, ic};

type Bus = I2c<'static, I2C0, Blocking>;

const FOUNDING: NaiveDateTime = NaiveDate::from_ymd_opt(2000, 1, 1).unwrap().and_hms_opt(0, 0, 0).unwrap();

const MEMORY_START: u8 = 0x20;

/// With a check, since memory that has lost its power holds anything.
fn stored(mark: DiskMark) -> [u8; 20] {
    let mut bytes = [0; 20];
    bytes[..16].copy_from_slice(&mark.0);
    bytes[16..].copy_from_slice(&blake3::hash(&mark.0).as_bytes()[..4]);
    bytes
}

pub struct Clock {
    chip: Mcp794xx<I2cInterface<Bus>, ic::Mcp7940n>,
    /// What it read at some moment since the start.
    anchor: (Instant, Time),
    is_fitted: bool,
}

impl Clock {
    /// With a chip that has lost its cell, or with none, it starts from zero.
    pub fn start(bus: Bus) -> Self {
        let mut chip = Mcp794xx::new_mcp7940n(bus);
        let date = chip.datetime().ok().filter(|_| chip.is_oscillator_running().unwrap_or(false));
        let kept = date.and_then(|date| (date - FOUNDING).to_std().ok());
        let mut clock = Self {
            is_fitted: chip.is_oscillator_running().is_ok(),
            chip,
            anchor: (Instant::now(), Time::ZERO + kept.unwrap_or_default()),
        };
        if kept.is_none() {
            clock.set(Time::ZERO);
        }
        clock
    }

    pub fn mark(&mut self) -> Option<DiskMark> {
        let mut bytes = [0; 20];
        self.chip.read_sram_data(MEMORY_START, &mut bytes).ok()?;
        bytes.first_chunk().copied().map(DiskMark).filter(|&mark| stored(mark) == bytes)
    }

    pub fn keep_mark(&mut self, mark: DiskMark) {
        assert!(!self.is_fitted || self.chip.write_sram_data(MEMORY_START, &stored(mark)).is_ok());
    }

    pub fn now(&self) -> Time {
        self.anchor.1 + Duration::from_micros(self.anchor.0.elapsed().as_micros())
    }

    pub fn set(&mut self, to: Time) {
        self.anchor = (Instant::now(), to);
        let date =
            TimeDelta::from_std(to.since(Time::ZERO)).ok().and_then(|it| FOUNDING.checked_add_signed(it));
        // If the chip does not take it, the relays give the date again after the next start.
        let _ = date.map(|date| {
            (self.chip.enable(), self.chip.set_datetime(&date), self.chip.enable_backup_battery_power())
        });
    }
}
