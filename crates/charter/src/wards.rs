//! Which seven relays witness for whom.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use harrow_base::radio::Band;

use crate::{MemberId, RelayId, SEATS, SiteId, Survey, Ward};

/// Where fewer relays than this stand within reach of a home, the nearest ones count as nearby.
const CHOICES_MIN: usize = 14;

/// Puts each member, given by their home, into a ward whose relays all stand near that home.
pub fn draw(survey: &Survey, _band: &Band, relays: usize, nearby_km: f64, homes: &[SiteId]) -> Vec<Ward> {
    let mut choices = BTreeMap::new();
    let mut wards: Vec<Ward> = Vec::new();
    for (member, &home) in homes.iter().enumerate() {
        let nearby = choices.entry(home).or_insert_with(|| nearby(survey, relays, nearby_km, home));
        let fitting = wards.iter().position(|ward| ward.seats.iter().all(|seat| nearby.contains(seat)));
        let ward = fitting.unwrap_or_else(|| {
            wards.push(Ward {
                seats: core::array::from_fn::<_, SEATS, _>(|seat| nearby[seat]),
                members: Vec::new(),
            });
            wards.len() - 1
        });
        wards[ward].members.push(MemberId::at(member));
    }
    wards
}

/// The relays that may witness for `home`, nearest first.
fn nearby(survey: &Survey, relays: usize, nearby_km: f64, home: SiteId) -> Vec<RelayId> {
    let km = |relay: &RelayId| survey.km(home, (*relay).into());
    let mut all: Vec<_> = (0..relays).map(RelayId::at).collect();
    all.sort_by(|a, b| km(a).total_cmp(&km(b)));
    all.truncate(all.partition_point(|relay| km(relay) <= nearby_km).max(CHOICES_MIN));
    all
}
