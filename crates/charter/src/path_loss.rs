//! A first guess at a link from the map alone, by a log-distance path loss model that knows of no hills.

/// The mean SNR at one kilometre, by how many of the link's two ends stand on a roof.
const SNR_AT_1_KM_DB: [f64; 3] = [-13.0, -1.0, 8.0];
/// A path loss exponent of 3.5, as is usual for low antennas in open country.
const LOSS_PER_DECADE_DB: f64 = 35.0;
/// Radios at one site are taken to be this far apart.
const DISTANCE_MIN_KM: f64 = 0.15;

/// The mean SNR to expect over `km`, where `roofs` (0, 1 or 2) of the ends are relays.
///
/// Hills put a real link several decibels to either side of this.
pub fn estimate_snr_db(km: f64, roofs: usize) -> f32 {
    (SNR_AT_1_KM_DB[roofs] - LOSS_PER_DECADE_DB * libm::log10(km.max(DISTANCE_MIN_KM))) as f32
}
