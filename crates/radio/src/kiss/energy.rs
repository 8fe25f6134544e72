//! Energy detection, for a modem that cannot scan. Such a modem reports only a frame whose start it heard, but the
//! channel's power shows any that is well above the noise. In a crowd they all are.

use std::collections::BTreeMap;

use harrow_base::radio::BUSY_ABOVE_NOISE_DB;

use crate::rssi_dbm;

/// Each reading may lift a channel's noise floor by this much. Steady interference so silences a handset only for a
/// while, and one quiet reading undoes what a run of frames has added.
const FLOOR_RISE_DB: f32 = 0.25;

/// By channel, in dBm.
#[derive(Default)]
pub struct NoiseFloors(BTreeMap<u8, f32>);

impl NoiseFloors {
    /// Takes a reading, and says whether it shows a frame.
    pub fn is_busy(&mut self, channel: u8, dbm: f32) -> bool {
        let thermal = rssi_dbm(0.0);
        let floor = self.0.entry(channel).or_insert(thermal);
        let is_busy = dbm >= *floor + f32::from(BUSY_ABOVE_NOISE_DB);
        *floor = dbm.clamp(thermal, *floor + FLOOR_RISE_DB);
        is_busy
    }
}
