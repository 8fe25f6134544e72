//! What a region's rules for licence-exempt radios allow, and whether a node's settings keep to them.
//!
//! Harrow does not hop between channels or listen before it talks in the sense of those rules, so the
//! limits here are the ones for a radio that keeps to a duty cycle.

use serde::{Deserialize, Serialize};

use crate::Plan;
use crate::radio::Band;

/// Limits are on effective radiated power (ERP), which is measured against a dipole.
pub const DIPOLE_GAIN_DBI: f32 = 2.15;
const CHANNEL_WIDTH_HZ: u32 = 125_000;
/// The rules count the duty cycle over any hour.
const DUTY_WINDOW_S: u32 = 3600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Region {
    /// 863 to 870 MHz in the countries that follow ERC Recommendation 70-03, annex 1.
    #[default]
    Eu868,
    /// 433 MHz under the same recommendation.
    Eu433,
    /// For a node behind `harrow air`, which radiates nothing. It has no limits.
    Simulated,
}

struct SubBand {
    from_khz: u32,
    to_khz: u32,
    erp_dbm_max: f32,
    duty_cycle_max: f64,
}

const fn sub_band(from_khz: u32, to_khz: u32, erp_dbm_max: f32, duty_cycle_max: f64) -> SubBand {
    SubBand { from_khz, to_khz, erp_dbm_max, duty_cycle_max }
}

/// The gaps are kept for alarms.
const EU868: &[SubBand] = &[
    sub_band(863_000, 865_000, 14.0, 0.001),
    sub_band(865_000, 868_000, 14.0, 0.01),
    sub_band(868_000, 868_600, 14.0, 0.01),
    sub_band(868_700, 869_200, 14.0, 0.001),
    sub_band(869_400, 869_650, 27.0, 0.1),
    sub_band(869_700, 870_000, 14.0, 0.01),
];
const EU433: &[SubBand] = &[sub_band(433_050, 434_790, 10.0, 0.1)];

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Illegal {
    #[error(
        "plan.channels_hz: a channel of 125 kHz at {hz} Hz is not allowed in this region: move it, or correct plan.region"
    )]
    Frequency { hz: u32 },
    #[error(
        "plan.power_dbm: with this antenna it gives {erp_dbm:.1} dBm ERP, and {hz} Hz allows {allowed_dbm}: lower it"
    )]
    Power { hz: u32, erp_dbm: f32, allowed_dbm: f32 },
    #[error(
        "the exchange's duty cycle is {duty_cycle}, and {hz} Hz allows {allowed}: \
         use other channels, or found the exchange with a lower duty_cycle"
    )]
    DutyCycle { hz: u32, duty_cycle: f64, allowed: f64 },
    #[error(
        "the exchange counts airtime over {window_s} s, and the rules over an hour: found it with duty_window_s = 3600"
    )]
    DutyWindow { window_s: u32 },
}

impl Plan {
    /// Whether a radio that sends at this power, and not at the plan's, breaks the limit.
    pub fn is_too_loud_at(&self, power_dbm: u8, band: &Band) -> bool {
        matches!(Self { power_dbm, ..self.clone() }.check(band), Err(Illegal::Power { .. }))
    }

    /// The duty cycle is one budget for all channels, and a node may spend all of it on one. So every channel
    /// that the exchange uses must allow the whole of it.
    pub fn check(&self, band: &Band) -> Result<(), Illegal> {
        let sub_bands = match self.region {
            Region::Eu868 => EU868,
            Region::Eu433 => EU433,
            Region::Simulated => return Ok(()),
        };
        if !DUTY_WINDOW_S.is_multiple_of(band.duty_window_s) {
            return Err(Illegal::DutyWindow { window_s: band.duty_window_s });
        }
        let erp_dbm = f32::from(self.power_dbm) + (self.antenna_gain_dbi - DIPOLE_GAIN_DBI);
        for &hz in self.channels_hz.iter().take(band.channels.into()) {
            let holds = |it: &&SubBand| {
                (it.from_khz * 1000 + CHANNEL_WIDTH_HZ / 2..=it.to_khz * 1000 - CHANNEL_WIDTH_HZ / 2)
                    .contains(&hz)
            };
            let limits = sub_bands.iter().find(holds).ok_or(Illegal::Frequency { hz })?;
            if !(..=limits.erp_dbm_max).contains(&erp_dbm) {
                return Err(Illegal::Power { hz, erp_dbm, allowed_dbm: limits.erp_dbm_max });
            }
            if !(..=limits.duty_cycle_max).contains(&band.duty_cycle) {
                return Err(Illegal::DutyCycle {
                    hz,
                    duty_cycle: band.duty_cycle,
                    allowed: limits.duty_cycle_max,
                });
            }
        }
        Ok(())
    }
}
