//! Wards drawn for small made-up valleys, where the right answer can be seen by eye.

use std::collections::BTreeSet;

use harrow_base::radio::Band;
use harrow_charter::{Link, MemberId, RelayId, Site, SiteId, Survey, Ward, wards};

const BAND: Band = Band::EU868;
const NEARBY_KM: f64 = 6.0;

type Place = (f64, f64);

struct Valley {
    survey: Survey,
    relays: usize,
    /// One member lives at each.
    homes: Vec<SiteId>,
}

impl Valley {
    fn new(relays: &[Place], homes: &[Place], markets: &[Place]) -> Self {
        let places = [relays, homes, markets].concat();
        let sites = places.iter().enumerate().map(|(index, &(x_km, y_km))| {
            let links = places.iter().enumerate().filter_map(|(other, (x, y))| {
                let snr_db = (8.0 - 35.0 * (x - x_km).hypot(y - y_km).max(0.15).log10()) as f32;
                (other != index && snr_db > -20.0).then_some(Link {
                    to: SiteId::at(other),
                    snr_db,
                    loss: 0.05,
                })
            });
            let is_market = index >= relays.len() + homes.len();
            Site {
                name: index.to_string(),
                village: index.to_string(),
                x_km,
                y_km,
                is_market,
                links: links.collect(),
                market: None,
            }
        });
        let homes = (0..homes.len()).map(|home| SiteId::at(relays.len() + home)).collect();
        Self { survey: Survey { sites: sites.collect() }, relays: relays.len(), homes }
    }

    fn silence(&mut self, relay: RelayId) {
        self.survey.sites[relay.index()].links.to_mut().clear();
        for site in &mut self.survey.sites {
            site.links.to_mut().retain(|link| link.to != relay.into());
        }
    }

    /// Draws the wards, and holds them to the rule.
    fn wards(&self) -> Vec<Ward> {
        let wards = wards::draw(&self.survey, &BAND, self.relays, NEARBY_KM, &self.homes);
        let mut members: Vec<_> = wards.iter().flat_map(|ward| ward.members.to_vec()).collect();
        members.sort();
        assert_eq!(members, (0..self.homes.len()).map(MemberId::at).collect::<Vec<_>>());
        for ward in &wards {
            assert_eq!(BTreeSet::from(ward.seats).len(), 7);
            for home in ward.members.iter().map(|member| self.homes[member.index()]) {
                for km in ward.seats.map(|seat| self.survey.km(home, seat.into())) {
                    let nearer =
                        (0..self.relays).filter(|&relay| self.survey.km(home, SiteId::at(relay)) < km);
                    assert!(km <= NEARBY_KM || nearer.count() < 14);
                }
            }
        }
        wards
    }
}

/// `count` places along the valley floor, `step_km` apart.
fn row(count: usize, step_km: f64) -> Vec<Place> {
    (0..count).map(|place| (place as f64 * step_km, 0.0)).collect()
}

#[test]
fn seven_relays_witness_for_everyone_however_far() {
    let wards = Valley::new(&row(7, 9.0), &row(20, 3.0), &[]).wards();
    assert_eq!(wards.len(), 1);
}

#[test]
fn an_exchange_without_members_has_no_wards() {
    assert!(Valley::new(&row(9, 1.0), &[], &[(0.0, 0.0)]).wards().is_empty());
}

#[test]
fn a_long_valley_gets_the_fewest_wards_and_no_relay_sits_in_two() {
    // Seven seats span 3 km, so one ward serves 9 km of homes and the 40 km need five.
    for markets in [&[(18.0, 0.1)][..], &[]] {
        let wards = Valley::new(&row(81, 0.5), &row(58, 0.7), markets).wards();
        assert_eq!(wards.len(), 5);
        assert_eq!(wards.iter().flat_map(|ward| ward.seats).collect::<BTreeSet<_>>().len(), 35);
    }
}

/// A 40 km valley with a market in the middle, and so many more members at some of its 58 homes.
fn crowded(homes: std::ops::Range<usize>, members: usize) -> Vec<Ward> {
    let mut valley = Valley::new(&row(81, 0.5), &row(58, 0.7), &[(18.0, 0.1)]);
    let more: Vec<_> = valley.homes[homes].iter().copied().cycle().take(members).collect();
    valley.homes.extend(more);
    valley.wards()
}

#[test]
fn a_large_town_is_split_into_wards_with_seats_of_their_own() {
    let wards = crowded(22..30, 2800);
    assert!(wards.iter().all(|ward| ward.members.len() <= 1250));
    assert_eq!(wards.iter().flat_map(|ward| ward.seats).collect::<BTreeSet<_>>().len(), 7 * wards.len());
}

#[test]
fn a_crowded_stretch_is_shared_between_neighbours_before_a_ward_is_added() {
    let wards = crowded(20..32, 1400);
    assert_eq!(wards.len(), 5);
    assert!(wards.iter().all(|ward| ward.members.len() <= 1000));
}

/// Two villages of 800 are 18 km apart, and the market is in the first. A farm lies beyond the second.
#[test]
fn a_stray_farm_gets_a_ward_of_its_own_and_does_not_draw_a_villages_seats_away_from_the_market() {
    let mut valley = Valley::new(&row(61, 0.5), &[(0.1, 0.0), (18.1, 0.0), (26.1, 0.0)], &[(0.0, 0.1)]);
    let villages = Vec::from_iter(valley.homes[..2].iter().copied().cycle().take(1600));
    valley.homes.extend(villages);
    let wards = valley.wards();
    let ward_of = |member| wards.iter().find(|it| it.members.contains(&MemberId(member))).unwrap();
    assert_eq!((ward_of(2).members.len(), ward_of(1).seats[0]), (1, RelayId(25)));
}

#[test]
fn a_far_village_is_witnessed_from_the_side_of_the_market() {
    let valley = Valley::new(&row(61, 0.5), &[(20.1, 0.0)], &[(0.0, 0.1)]);
    let seats = valley.wards()[0].seats;
    assert_eq!(seats[0], RelayId(29), "the first relay within 6 km of the village");
    assert!(seats.iter().all(|seat| seat.0 < 40));
}

#[test]
fn a_relay_that_nobody_hears_gets_no_seat() {
    let mut valley = Valley::new(&row(20, 0.5), &[(5.0, 0.1)], &[(5.0, 0.2)]);
    let favourite = valley.wards()[0].seats[0];
    valley.silence(favourite);
    assert!(!valley.wards()[0].seats.contains(&favourite));
}

#[test]
fn the_steward_can_say_that_a_home_uses_a_market_which_is_not_its_nearest() {
    let mut valley = Valley::new(&row(81, 0.5), &row(58, 0.7), &[(10.0, 0.1), (30.0, 0.1)]);
    let market_of_member = |valley: &Valley| {
        let is_theirs = |ward: &Ward| ward.members.iter().any(|member| member.0 == 30);
        valley.wards().into_iter().find(is_theirs).and_then(|ward| ward.market)
    };
    assert_eq!(market_of_member(&valley), Some(SiteId(140)));
    valley.survey.sites[valley.homes[30].index()].market = Some("139".into());
    assert_eq!(market_of_member(&valley), Some(SiteId(139)));
}

#[test]
fn no_ward_serves_two_markets() {
    let wards = Valley::new(&row(81, 0.5), &row(58, 0.7), &[(10.0, 0.1), (30.0, 0.1)]).wards();
    for ward in wards {
        let sides: BTreeSet<_> = ward.members.iter().map(|member| member.0 as f64 * 0.7 < 20.0).collect();
        assert_eq!(sides.len(), 1);
        assert_eq!(ward.market, Some(SiteId(if sides.contains(&true) { 139 } else { 140 })));
    }
}

#[test]
fn a_plain_is_covered_as_a_valley_is() {
    let grid = |side: usize, step_km: f64| -> Vec<Place> {
        (0..side * side)
            .map(|place| ((place % side) as f64 * step_km, (place / side) as f64 * step_km))
            .collect()
    };
    let wards = Valley::new(&grid(11, 1.7), &grid(9, 2.1), &[(8.0, 8.0)]).wards();
    assert!(wards.len() <= 9, "three by three squares of homes would do, and this has {}", wards.len());
}

/// The market's four relays are the cheapest to seat, and one relay joins them to the seven in the village.
#[test]
fn no_ward_hangs_on_one_relay_where_other_seats_are_to_be_had() {
    let village = [(0.0, 0.0), (-1.5, 0.0), (-1.0, 1.5), (-1.0, -1.5), (0.5, 1.5), (0.5, -1.5), (-2.5, 1.0)];
    let road = [(2.5, 0.0), (5.5, 0.0), (5.7, 0.2), (5.7, -0.2), (5.9, 0.0)];
    let valley = Valley::new(&[&village[..], &road].concat(), &[(0.2, 0.2)], &[(6.0, 0.2)]);
    let backbone = wards::Backbone::of(&valley.survey, &BAND, valley.relays);
    let [ward] = &valley.wards()[..] else { panic!("one home has one ward") };
    assert_eq!(Vec::from_iter(backbone.weak_links(&ward.seats)), [], "{:?}", ward.seats);
}

#[test]
fn a_hamlet_on_a_chain_has_a_ward_and_its_weak_links_are_named() {
    let chain = Vec::from_iter((0..7).map(|place| (3.0 * f64::from(place), 0.0)));
    let valley = Valley::new(&chain, &[(9.0, 0.2)], &[]);
    let backbone = wards::Backbone::of(&valley.survey, &BAND, valley.relays);
    let weak_links = Vec::from_iter(backbone.weak_links(&valley.wards()[0].seats));
    assert_eq!(weak_links, [1, 2, 3, 4, 5].map(RelayId::at));
}
