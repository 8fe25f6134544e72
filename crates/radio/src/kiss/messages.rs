//! The messages that Harrow uses, under the specification's names.

use harrow_base::radio::{SpreadingFactor, Tuning};

use super::framing::frame;
use crate::Plan;

const BANDWIDTH_HZ: u32 = 125_000;
const CODING_RATE: u8 = 5;

const DATA: u8 = 0x00;
const TX_DELAY: u8 = 0x01;
const FULL_DUPLEX: u8 = 0x05;
const SET_HARDWARE: u8 = 0x06;

const SET_RADIO: u8 = 0x09;
const SET_TX_POWER: u8 = 0x0a;
const GET_RADIO: u8 = 0x0b;
const GET_TX_POWER: u8 = 0x0c;
const GET_CURRENT_RSSI: u8 = 0x0d;
const IS_CHANNEL_BUSY: u8 = 0x0e;
const RADIO: u8 = 0x8b;
const TX_POWER: u8 = 0x8c;
const CURRENT_RSSI: u8 = 0x8d;
const CHANNEL_BUSY: u8 = 0x8e;
const OK: u8 = 0xf0;
const ERROR: u8 = 0xf1;
const TX_DONE: u8 = 0xf8;
const RX_META: u8 = 0xf9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modulation {
    pub frequency_hz: u32,
    pub bandwidth_hz: u32,
    pub sf: u8,
    /// 5 means 4/5.
    pub coding_rate: u8,
}

impl Modulation {
    pub fn of(tuning: Tuning, plan: &Plan) -> Option<Self> {
        let frequency_hz = plan.hz(tuning.channel)?;
        Some(Self { frequency_hz, bandwidth_hz: BANDWIDTH_HZ, sf: tuning.sf as u8, coding_rate: CODING_RATE })
    }

    /// `None` if the exchange does not use it.
    pub fn tuning(self, plan: &Plan) -> Option<Tuning> {
        let (channel, sf) = (plan.channel(self.frequency_hz)?, SpreadingFactor::from_number(self.sf)?);
        (self.bandwidth_hz == BANDWIDTH_HZ && self.coding_rate == CODING_RATE)
            .then_some(Tuning { channel, sf })
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        let &[f0, f1, f2, f3, b0, b1, b2, b3, sf, coding_rate] = bytes else { return None };
        let (frequency_hz, bandwidth_hz) =
            (u32::from_le_bytes([f0, f1, f2, f3]), u32::from_le_bytes([b0, b1, b2, b3]));
        Some(Self { frequency_hz, bandwidth_hz, sf, coding_rate })
    }

    fn bytes(self) -> Vec<u8> {
        [&self.frequency_hz.to_le_bytes()[..], &self.bandwidth_hz.to_le_bytes(), &[self.sf, self.coding_rate]]
            .concat()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ToModem {
    Data(Vec<u8>),
    /// In units of 10 ms.
    TxDelay(u8),
    /// Turns off the modem's own listening before it sends.
    FullDuplex(bool),
    SetRadio(Modulation),
    /// In dBm.
    SetTxPower(u8),
    GetRadio,
    GetTxPower,
    GetCurrentRssi,
    IsChannelBusy,
}

impl ToModem {
    pub fn parse(frame: &[u8]) -> Option<Self> {
        Some(match *frame {
            [DATA, ref packet @ ..] => Self::Data(packet.into()),
            [TX_DELAY, delay] => Self::TxDelay(delay),
            [FULL_DUPLEX, mode] => Self::FullDuplex(mode != 0),
            [SET_HARDWARE, SET_RADIO, ref rest @ ..] => Self::SetRadio(Modulation::parse(rest)?),
            [SET_HARDWARE, SET_TX_POWER, dbm] => Self::SetTxPower(dbm),
            [SET_HARDWARE, GET_RADIO] => Self::GetRadio,
            [SET_HARDWARE, GET_TX_POWER] => Self::GetTxPower,
            [SET_HARDWARE, GET_CURRENT_RSSI] => Self::GetCurrentRssi,
            [SET_HARDWARE, IS_CHANNEL_BUSY] => Self::IsChannelBusy,
            _ => return None,
        })
    }

    pub fn emit(&self, out: &mut Vec<u8>) {
        match self {
            Self::Data(packet) => frame(&[DATA], packet, out),
            Self::TxDelay(delay) => frame(&[TX_DELAY], &[*delay], out),
            Self::FullDuplex(on) => frame(&[FULL_DUPLEX], &[u8::from(*on)], out),
            Self::SetRadio(modulation) => frame(&[SET_HARDWARE, SET_RADIO], &modulation.bytes(), out),
            Self::SetTxPower(dbm) => frame(&[SET_HARDWARE, SET_TX_POWER], &[*dbm], out),
            Self::GetRadio => frame(&[SET_HARDWARE, GET_RADIO], &[], out),
            Self::GetTxPower => frame(&[SET_HARDWARE, GET_TX_POWER], &[], out),
            Self::GetCurrentRssi => frame(&[SET_HARDWARE, GET_CURRENT_RSSI], &[], out),
            Self::IsChannelBusy => frame(&[SET_HARDWARE, IS_CHANNEL_BUSY], &[], out),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FromModem {
    Data(Vec<u8>),
    /// Follows each `Data`.
    RxMeta {
        snr_quarter_db: i8,
        rssi_dbm: i8,
    },
    /// Whether the packet was sent.
    TxDone(bool),
    /// The channel's power, in dBm.
    CurrentRssi(i8),
    ChannelBusy(bool),
    Radio(Modulation),
    /// In dBm.
    TxPower(u8),
    Ok,
    Error(u8),
}

impl FromModem {
    pub fn parse(frame: &[u8]) -> Option<Self> {
        Some(match *frame {
            [DATA, ref packet @ ..] => Self::Data(packet.into()),
            [SET_HARDWARE, RX_META, snr, rssi] => {
                Self::RxMeta { snr_quarter_db: snr.cast_signed(), rssi_dbm: rssi.cast_signed() }
            }
            [SET_HARDWARE, TX_DONE, result] => Self::TxDone(result != 0),
            [SET_HARDWARE, CURRENT_RSSI, dbm] => Self::CurrentRssi(dbm.cast_signed()),
            [SET_HARDWARE, CHANNEL_BUSY, result] => Self::ChannelBusy(result != 0),
            [SET_HARDWARE, RADIO, ref rest @ ..] => Self::Radio(Modulation::parse(rest)?),
            [SET_HARDWARE, TX_POWER, dbm] => Self::TxPower(dbm),
            [SET_HARDWARE, OK] => Self::Ok,
            [SET_HARDWARE, ERROR, code] => Self::Error(code),
            _ => return None,
        })
    }

    pub fn emit(&self, out: &mut Vec<u8>) {
        match self {
            Self::Data(packet) => frame(&[DATA], packet, out),
            Self::RxMeta { snr_quarter_db: snr, rssi_dbm: rssi } => {
                frame(&[SET_HARDWARE, RX_META], &[snr.cast_unsigned(), rssi.cast_unsigned()], out);
            }
            Self::TxDone(sent) => frame(&[SET_HARDWARE, TX_DONE], &[u8::from(*sent)], out),
            Self::CurrentRssi(dbm) => frame(&[SET_HARDWARE, CURRENT_RSSI], &[dbm.cast_unsigned()], out),
            Self::ChannelBusy(busy) => frame(&[SET_HARDWARE, CHANNEL_BUSY], &[u8::from(*busy)], out),
            Self::Radio(modulation) => frame(&[SET_HARDWARE, RADIO], &modulation.bytes(), out),
            Self::TxPower(dbm) => frame(&[SET_HARDWARE, TX_POWER], &[*dbm], out),
            Self::Ok => frame(&[SET_HARDWARE, OK], &[], out),
            Self::Error(code) => frame(&[SET_HARDWARE, ERROR], &[*code], out),
        }
    }
}
