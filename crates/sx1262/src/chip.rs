//! What the driver has the chip do. `lora-phy` sets it up, with the data sheet's workarounds. The few commands here are
//! those where its choices do not fit: `journal/pocket-radio.md` lists them.

use alloc::vec;
use alloc::vec::Vec;

use embassy_futures::block_on;
use harrow_base::radio::{Band, SpreadingFactor, Tuning};
use harrow_base::{Duration, Plan};
use lora_phy::RxMode;
use lora_phy::mod_params::{self, Bandwidth, CodingRate, ModulationParams, PacketParams, RadioError};
use lora_phy::mod_traits::RadioKind;
use lora_phy::sx126x::{self, Sx126x, TcxoCtrlVoltage};

use crate::bus::Bus;

const CLEAR_IRQ_STATUS: u8 = 0x02;
const SET_DIO_IRQ_PARAMS: u8 = 0x08;
const GET_PACKET_TYPE: u8 = 0x11;
const GET_IRQ_STATUS: u8 = 0x12;
const GET_PACKET_STATUS: u8 = 0x14;
const SET_STANDBY: u8 = 0x80;
const SET_TX: u8 = 0x83;
const SET_CAD_PARAMS: u8 = 0x88;
const SET_RX_TX_FALLBACK_MODE: u8 = 0x93;
const SET_DIO3_AS_TCXO_CTRL: u8 = 0x97;
const SET_CAD: u8 = 0xc5;

const STDBY_XOSC: u8 = 1;
const FALLBACK_STDBY_XOSC: u8 = 0x30;
const PACKET_TYPE_LORA: u8 = 1;
const STATUS_MODE_STDBY_RC: u8 = 2;
const STATUS_MODE_RX: u8 = 5;

pub const TX_DONE: u16 = 1 << 0;
pub const RX_DONE: u16 = 1 << 1;
pub const PREAMBLE_DETECTED: u16 = 1 << 2;
pub const HEADER_VALID: u16 = 1 << 4;
pub const HEADER_ERR: u16 = 1 << 5;
pub const CRC_ERR: u16 = 1 << 6;
pub const CAD_DONE: u16 = 1 << 7;
pub const CAD_DETECTED: u16 = 1 << 8;
pub const TIMEOUT: u16 = 1 << 9;
/// The others are only read when one of these, or a command, has woken the processor.
const ON_DIO1: u16 = TX_DONE | RX_DONE | HEADER_ERR | CAD_DONE | TIMEOUT;
const ALL_IRQS: u16 = 0x3ff;

const TCXO_VOLTAGE: TcxoCtrlVoltage = TcxoCtrlVoltage::Ctrl1V7;
/// A scan ends with the oscillator off, so this much of the turnaround goes on starting it.
const TCXO_START: Duration = Duration::from_millis(5);
pub const FRAME_BYTES_MAX: usize = 255;

fn mode(status: u8) -> u8 {
    status >> 4 & 7
}

/// Three bytes, in steps of 15.625 µs.
fn ticks(span: Duration) -> [u8; 3] {
    let [_, high, middle, low] = ((span.as_micros() * 64 / 1000) as u32).to_be_bytes();
    [high, middle, low]
}

pub struct Chip {
    bus: Bus,
    phy: Sx126x<Bus, Bus, sx126x::Sx1262>,
    plan: Plan,
    band: Band,
}

impl Chip {
    pub fn new(bus: Bus, plan: Plan, band: Band) -> Self {
        let config = sx126x::Config {
            chip: sx126x::Sx1262,
            tcxo_ctrl: Some(TCXO_VOLTAGE),
            use_dcdc: true,
            rx_boost: true,
        };
        Self { phy: Sx126x::new(bus.clone(), bus.clone(), config), bus, plan, band }
    }

    /// With the private sync word, as the relays have it.
    pub fn reset(&mut self) -> Result<(), RadioError> {
        block_on(self.phy.reset(&mut self.bus))?;
        // lora-phy panics on what it reads from a chip that is not there.
        let (status, _) = self.bus.read::<1>(GET_PACKET_TYPE)?;
        (mode(status) == STATUS_MODE_STDBY_RC).then_some(()).ok_or(RadioError::OpError(status))?;
        block_on(self.phy.init_lora(false))?;
        block_on(self.phy.calibrate_image(self.plan.hz(0).ok_or(RadioError::InvalidConfiguration)?))?;
        self.bus.write(SET_DIO3_AS_TCXO_CTRL, &[&[TCXO_VOLTAGE.value()][..], &ticks(TCXO_START)].concat())?;
        self.bus.write(SET_RX_TX_FALLBACK_MODE, &[FALLBACK_STDBY_XOSC])?;
        self.bus.write(SET_DIO_IRQ_PARAMS, [ALL_IRQS, ON_DIO1, 0, 0].map(u16::to_be_bytes).as_flattened())?;
        self.check().map(drop)
    }

    /// Says whether it is receiving. It fails if the chip is not there, or has been reset unseen and lost its settings.
    pub fn check(&self) -> Result<bool, RadioError> {
        match self.bus.read(GET_PACKET_TYPE)? {
            (status, [PACKET_TYPE_LORA]) => Ok(mode(status) == STATUS_MODE_RX),
            (status, _) => Err(RadioError::OpError(status)),
        }
    }

    pub fn take_irqs(&self) -> Result<u16, RadioError> {
        let (status, irqs) = self.bus.read(GET_IRQ_STATUS)?;
        self.bus.write(CLEAR_IRQ_STATUS, &irqs)?;
        Some(u16::from_be_bytes(irqs)).filter(|&it| it <= ALL_IRQS).ok_or(RadioError::OpError(status))
    }

    /// With its SNR.
    pub fn read_frame(&mut self, tuning: Tuning) -> Result<(Vec<u8>, f32), RadioError> {
        let (mut bytes, (_, packet)) = (vec![0; FRAME_BYTES_MAX], self.parameters(tuning, FRAME_BYTES_MAX)?);
        let length = block_on(self.phy.get_rx_payload(&packet, &mut bytes))?;
        bytes.truncate(length.into());
        let (_, [_, snr_quarter_db, _]) = self.bus.read(GET_PACKET_STATUS)?;
        Ok((bytes, f32::from(snr_quarter_db.cast_signed()) / 4.0))
    }

    pub fn listen(&mut self, tuning: Tuning) -> Result<(), RadioError> {
        self.tune(tuning, FRAME_BYTES_MAX)?;
        block_on(self.phy.do_rx(RxMode::Continuous))
    }

    /// Two symbols at SF7 and SF8 and four above, as the simulator's `scanned` has it. The thresholds are those of Semtech's AN1200.48.
    pub fn scan(&mut self, tuning: Tuning) -> Result<(), RadioError> {
        self.tune(tuning, FRAME_BYTES_MAX)?;
        let (log_symbols, peak) = match tuning.sf {
            SpreadingFactor::Sf7 | SpreadingFactor::Sf8 => (1, 22),
            SpreadingFactor::Sf9 => (2, 23),
            SpreadingFactor::Sf10 => (2, 24),
        };
        self.bus.write(SET_CAD_PARAMS, &[log_symbols, peak, 10, 0, 0, 0, 0])?;
        self.bus.write(SET_CAD, &[])
    }

    /// The chip itself stops after `limit`, whatever becomes of the processor.
    pub fn send(&mut self, tuning: Tuning, bytes: &[u8], limit: Duration) -> Result<(), RadioError> {
        let modulation = self.tune(tuning, bytes.len())?;
        // Asked for 21 dBm, lora-phy sends 22.
        let power_dbm = if self.plan.power_dbm == 21 { 20 } else { self.plan.power_dbm };
        block_on(self.phy.set_tx_power_and_ramp_time(power_dbm.into(), Some(&modulation), true))?;
        block_on(self.phy.set_payload(bytes))?;
        self.bus.write(SET_TX, &ticks(limit))
    }

    /// The oscillator stays on if it is on. If it is off it starts only with the next job, which need not be waited for.
    fn tune(&mut self, tuning: Tuning, bytes: usize) -> Result<ModulationParams, RadioError> {
        if self.check()? {
            self.bus.write(SET_STANDBY, &[STDBY_XOSC])?;
        }
        // What has ended meanwhile would be taken for the next job's.
        self.take_irqs()?;
        let (modulation, packet) = self.parameters(tuning, bytes)?;
        block_on(self.phy.set_channel(self.hz(tuning)?))?;
        block_on(self.phy.set_modulation_params(&modulation))?;
        block_on(self.phy.set_packet_params(&packet))?;
        Ok(modulation)
    }

    /// Only the channels that the exchange uses have been checked against the region's rules.
    pub fn hz(&self, Tuning { channel, .. }: Tuning) -> Result<u32, RadioError> {
        self.plan.hz(channel).filter(|_| channel < self.band.channels).ok_or(RadioError::InvalidConfiguration)
    }

    fn parameters(
        &self,
        tuning: Tuning,
        bytes: usize,
    ) -> Result<(ModulationParams, PacketParams), RadioError> {
        let sf = match tuning.sf {
            SpreadingFactor::Sf7 => mod_params::SpreadingFactor::_7,
            SpreadingFactor::Sf8 => mod_params::SpreadingFactor::_8,
            SpreadingFactor::Sf9 => mod_params::SpreadingFactor::_9,
            SpreadingFactor::Sf10 => mod_params::SpreadingFactor::_10,
        };
        let modulation =
            self.phy.create_modulation_params(sf, Bandwidth::_125KHz, CodingRate::_4_5, self.hz(tuning)?)?;
        let preamble = self.band.preamble_symbols.symbols(tuning.sf).into();
        let packet = self.phy.create_packet_params(preamble, false, bytes as u8, true, false, &modulation)?;
        Ok((modulation, packet))
    }
}
