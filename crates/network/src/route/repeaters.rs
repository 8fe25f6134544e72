//! Multicast to a ward by cooperative retransmission. A relay sends once at SF7, and up to two crowds send the
//! same packet again at spreading factors that the relay could not afford.

use alloc::vec::Vec;

use harrow_base::Duration;
use harrow_base::radio::SpreadingFactor::{self, Sf7, Sf9, Sf10};
use harrow_charter::{SiteId, WardId};

use super::paths::Router;
use crate::link::hop::Radios;
use crate::wire::Entry;

/// A repeater's copies, and how long each waits. The first is quick, the second carries furthest, and the last is
/// for seats that were sending or hearing something else.
pub const COPIES: [(SpreadingFactor, Duration); 3] =
    [(Sf9, Duration::ZERO), (Sf10, Duration::ZERO), (Sf10, Duration::from_secs(6))];
/// A crowd is asked if it is expected to reach this many more seats.
const GAIN_MIN: f32 = 0.2;
/// A seat counts as reached if it is expected to miss every copy less often than this.
const MISSED_MAX: f32 = 0.3;

impl Router<'_> {
    /// Greedily, the crowds that reach most of the seats which would miss this node's own frame.
    /// With them, the seats that will most likely hear one or the other, a bit for each.
    pub fn repeaters(&self, ward: WardId) -> (Vec<SiteId>, u8) {
        let (atlas, band) = (self.atlas, self.atlas.band());
        let seats = atlas.charter().ward(ward).seats.map(SiteId::from);
        let misses = |snr_db, sf| 1.0 - Radios::Relay.chance(band, snr_db, sf);
        let own_db = |seat| atlas.snr_db(self.site, seat) + self.bias_db(seat);
        let mut missed = seats.map(|it| if it == self.site { 0.0 } else { misses(own_db(it), Sf7) });
        let mut chosen = Vec::new();
        while chosen.len() < Entry::REPEATERS_MAX {
            let with = |crowd: SiteId| {
                let hears = self.hop_to(crowd, None).filter(|hop| hop.sf == Sf7)?.chance;
                let mut after = missed;
                for (missed, &seat) in after.iter_mut().zip(&seats) {
                    *missed *= 1.0
                        - hears
                            * (1.0
                                - COPIES
                                    .iter()
                                    .map(|&(sf, _)| misses(self.snr_db(crowd, seat), sf))
                                    .product::<f32>());
                }
                Some((after.iter().sum::<f32>(), crowd, after))
            };
            let crowds = atlas.spots().filter(|it| atlas.is_transit(*it) && !chosen.contains(it));
            let best = crowds.filter_map(with).min_by(|one, other| one.0.total_cmp(&other.0));
            let Some((_, crowd, after)) =
                best.filter(|best| best.0 < missed.iter().sum::<f32>() - harrow_base::knob(11, GAIN_MIN))
            else {
                break;
            };
            missed = after;
            chosen.push(crowd);
        }
        (
            chosen,
            (0..).zip(missed).fold(0, |reached, (seat, it)| {
                reached | u8::from(it < harrow_base::knob(18, MISSED_MAX)) << seat
            }),
        )
    }
}
