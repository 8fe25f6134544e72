//! The JSON objects that describe a LoRa packet, with the specification's names for their fields.

use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_STANDARD_NO_PAD};
use harrow_base::Time;
use harrow_base::radio::{Frame, Heard, Preamble, SpreadingFactor, Tuning};
use serde::{Deserialize, Serialize};

use crate::{Plan, rssi_dbm};

const LORA: &str = "LORA";
const CODING_RATE: &str = "4/5";
const CRC_OK: i8 = 1;

/// A packet that the concentrator heard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Rxpk {
    pub tmst: u32,
    pub chan: u8,
    pub rfch: u8,
    pub freq: f64,
    pub stat: i8,
    pub modu: String,
    pub datr: String,
    pub codr: String,
    pub rssi: i16,
    pub lsnr: f32,
    pub size: usize,
    pub data: String,
}

impl Rxpk {
    pub fn new(now: Time, heard: Heard, plan: &Plan) -> Option<Self> {
        Some(Self {
            tmst: now.as_micros() as u32,
            chan: heard.tuning.channel,
            rfch: 0,
            freq: megahertz(heard.tuning, plan)?,
            stat: CRC_OK,
            modu: LORA.into(),
            datr: data_rate(heard.tuning.sf),
            codr: CODING_RATE.into(),
            rssi: rssi_dbm(heard.snr_db) as i16,
            lsnr: (heard.snr_db * 10.0).round() / 10.0,
            size: heard.bytes.len(),
            data: BASE64_STANDARD.encode(heard.bytes),
        })
    }

    /// `None` if it is damaged, or was heard with a tuning that the exchange does not use.
    pub fn frame(&self, plan: &Plan) -> Option<(Tuning, Vec<u8>)> {
        unpack(self.freq, &self.datr, &self.data, plan).filter(|_| self.stat == CRC_OK)
    }
}

/// A packet for the concentrator to send.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Txpk {
    pub imme: bool,
    pub freq: f64,
    pub rfch: u8,
    pub powe: u8,
    pub modu: String,
    pub datr: String,
    pub codr: String,
    pub ipol: bool,
    /// Preamble symbols. Without it a forwarder sends eight.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prea: Option<u8>,
    pub size: usize,
    pub data: String,
}

impl Txpk {
    pub fn new(frame: &Frame, plan: &Plan, preamble: Preamble) -> Option<Self> {
        Some(Self {
            imme: true,
            freq: megahertz(frame.tuning, plan)?,
            rfch: 0,
            powe: plan.power_dbm,
            modu: LORA.into(),
            datr: data_rate(frame.tuning.sf),
            codr: CODING_RATE.into(),
            ipol: false,
            prea: (preamble != Preamble::STANDARD).then(|| preamble.symbols(frame.tuning.sf)),
            size: frame.bytes.len(),
            data: BASE64_STANDARD.encode(&frame.bytes),
        })
    }

    /// `None` if no node of the exchange could hear it.
    pub fn frame(&self, plan: &Plan) -> Option<(Tuning, Vec<u8>)> {
        unpack(self.freq, &self.datr, &self.data, plan).filter(|_| !self.ipol && self.codr == CODING_RATE)
    }
}

fn megahertz(tuning: Tuning, plan: &Plan) -> Option<f64> {
    Some(f64::from(plan.hz(tuning.channel)?) / 1e6)
}

fn data_rate(sf: SpreadingFactor) -> String {
    format!("SF{}BW125", sf as u8)
}

fn unpack(megahertz: f64, data_rate: &str, data: &str, plan: &Plan) -> Option<(Tuning, Vec<u8>)> {
    let channel = plan.channel((megahertz * 1e6) as u32)?;
    let sf =
        SpreadingFactor::from_number(data_rate.strip_prefix("SF")?.strip_suffix("BW125")?.parse().ok()?)?;
    Some((Tuning { channel, sf }, BASE64_STANDARD_NO_PAD.decode(data.trim_end_matches('=')).ok()?))
}
