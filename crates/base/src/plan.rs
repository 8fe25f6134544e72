//! The channel plan, which turns the mesh's channel numbers into frequencies.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::region::{DIPOLE_GAIN_DBI, Region};

/// Forwarders print frequencies as decimal megahertz, which can be a few hertz out.
const TOLERANCE_HZ: u32 = 1_000;

/// Which frequency each channel number means, and how loudly to send. The channels are the same on every node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Whose rules it must keep.
    #[serde(default)]
    pub region: Region,
    pub channels_hz: Vec<u32>,
    /// At the radio's connector.
    pub power_dbm: u8,
    /// Less what the cable loses.
    #[serde(default = "dipole")]
    pub antenna_gain_dbi: f32,
}

fn dipole() -> f32 {
    DIPOLE_GAIN_DBI
}

impl Plan {
    /// The eight channels that EU868 concentrators are built for, at the 25 mW that the band allows.
    pub fn eu868() -> Self {
        let khz = [868_100, 868_300, 868_500, 867_100, 867_300, 867_500, 867_700, 867_900];
        let channels_hz = khz.iter().map(|khz| khz * 1_000).collect();
        Self { region: Region::Eu868, channels_hz, power_dbm: 14, antenna_gain_dbi: DIPOLE_GAIN_DBI }
    }

    pub fn hz(&self, channel: u8) -> Option<u32> {
        self.channels_hz.get(usize::from(channel)).copied()
    }

    pub fn channel(&self, hz: u32) -> Option<u8> {
        self.channels_hz.iter().position(|centre| centre.abs_diff(hz) <= TOLERANCE_HZ)?.try_into().ok()
    }
}
