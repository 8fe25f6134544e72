//! A frame in the air, and whether it survives the others.

use harrow_base::Time;
use harrow_base::radio::{Frame, SpreadingFactor};
use harrow_charter::SiteId;

use crate::RadioId;
use crate::radio::Radio;
use crate::terrain::Terrain;

/// How far a frame must stand above the summed power of the others on its spreading factor.
const CAPTURE_DB: f32 = 6.0;

/// How far a frame may lie below the summed power of those on other spreading factors.
fn rejection_db(sf: SpreadingFactor) -> f32 {
    match sf {
        SpreadingFactor::Sf7 => 8.0,
        SpreadingFactor::Sf8 => 11.0,
        SpreadingFactor::Sf9 => 13.0,
        SpreadingFactor::Sf10 => 17.0,
    }
}

fn power(db: f32) -> f32 {
    (db * (std::f32::consts::LOG2_10 / 10.0)).exp2()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reception {
    pub radio: RadioId,
    pub snr_db: f32,
}

/// All that matters about a frame to the frames that it overlaps.
#[derive(Clone, Copy)]
pub struct Signal {
    pub serial: u64,
    pub site: SiteId,
    pub sf: SpreadingFactor,
}

pub struct Transmission {
    pub signal: Signal,
    pub sender: RadioId,
    pub frame: Frame,
    pub began: Time,
    /// The radios that locked on to it and did not lose it by chance, site by site.
    pub receptions: Vec<Reception>,
    pub overlaps: Vec<Signal>,
}

impl Transmission {
    /// Keeps the receptions at radios that listened throughout, and where the frame was not drowned.
    pub fn keep_survivors(&mut self, terrain: &Terrain, radios: &[Radio]) {
        let Signal { site: origin, sf, .. } = self.signal;
        let (mut site, mut is_linked, mut rivals) = (None, false, Vec::new());
        self.receptions.retain(|reception| {
            let radio = &radios[reception.radio.index()];
            if radio.listening_from > self.began {
                return false;
            }
            if site.replace(radio.site) != Some(radio.site) {
                is_linked = terrain.link(origin, radio.site).is_some();
                rivals.clear();
                rivals.extend(
                    (self.overlaps.iter())
                        .filter_map(|rival| Some((rival, terrain.link(rival.site, radio.site)?))),
                );
            }
            let (mut alike, mut unlike) = (0.0, 0.0);
            is_linked
                && rivals.iter().all(|(rival, link)| {
                    let above =
                        terrain.arrival(link, rival.serial, reception.radio).snr_db - reception.snr_db;
                    let (sum, margin_db) = if rival.sf == sf {
                        (&mut alike, CAPTURE_DB)
                    } else {
                        (&mut unlike, -rejection_db(sf))
                    };
                    *sum += power(above + margin_db);
                    *sum <= 1.0
                })
        });
    }
}
